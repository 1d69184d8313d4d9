//! Functions of single cells. Each is told the `frame`: an array with the result's shape.
//!
//! Floats are computed in float64 and then rounded. For `+ - * /` and `sqrt` of float32, that gives
//! the same bits as float32 arithmetic.

use std::cmp::Ordering::{Equal, Greater, Less};

use crate::{
    Array, DType, Error, Result,
    dtype::Cell,
    error::require,
    number::Number::{self, Float, Integer},
    operands::Operand,
};

pub(crate) const ARITHMETIC: [&str; 8] =
    ["add", "subtract", "multiply", "divide", "power", "hypot", "minimum", "maximum"];
pub(crate) const COMPARISONS: [&str; 6] =
    ["equal", "not_equal", "less", "less_equal", "greater", "greater_equal"];
pub(crate) const BITWISE: [&str; 3] = ["and", "or", "xor"];
pub(crate) const UNARY: [&str; 6] = ["negative", "abs", "sqrt", "invert", "isnull", "notnull"];

impl Array {
    /// One of [`UNARY`].
    pub(crate) fn unary(&self, op: &str) -> Result<Self> {
        require(op != "negative" || self.dtype != DType::Bool, "bools have no negative")?;
        require(op != "invert" || !self.dtype.is_float(), "floats have no inverse")?;
        let dtype = match op {
            "sqrt" => self.dtype.common(DType::Float32),
            "isnull" | "notnull" => DType::Bool,
            _ => self.dtype,
        };
        let result = |cell: Number| match (op, cell) {
            ("negative", Integer(x)) => Integer(-x),
            ("negative", Float(x)) => Float(-x),
            ("abs", Integer(x)) => Integer(x.abs()),
            ("abs", Float(x)) => Float(x.abs()),
            ("sqrt", _) => Float(cell.float().sqrt()),
            ("invert", Integer(x)) => Integer(if dtype == DType::Bool { 1 - x } else { !x }),
            _ => (cell.is_missing() == (op == "isnull")).into(),
        };
        Ok(self.with_cells(dtype, &Vec::from_iter(self.numbers().into_iter().map(result))))
    }

    pub(crate) fn astype(&self, dtype: DType) -> Result<Self> {
        let cells = self.numbers().into_iter().map(|cell| cell.cast(dtype));
        Ok(self.with_cells(dtype, &cells.collect::<Result<Vec<_>>>()?))
    }

    /// A function of two cells, or `fillna`.
    pub(crate) fn binary(
        &self,
        op: &str,
        other: &Operand,
        reflected: bool,
        frame: &Self,
    ) -> Result<Self> {
        let common = other.common(self.dtype);
        let has_floats = self.dtype.is_float() || other.common(DType::Bool).is_float();
        let is_comparison = COMPARISONS.contains(&op);
        let exponent = match other {
            Operand::Written(number) if !reflected => Some(number.float()),
            Operand::Truth(is_so) if !reflected && common != DType::Bool => Some((*is_so).into()),
            _ => None,
        };
        let is_allowed = match op {
            "subtract" => common != DType::Bool,
            "power" if !common.is_float() => exponent.is_some_and(|exponent| exponent >= 0.0),
            _ => !(BITWISE.contains(&op) && common.is_float()),
        };
        require(is_allowed, "the function does not take these types")?;
        let dtype = match op {
            "divide" => common.or_float64(),
            "hypot" => common.common(DType::Float32),
            _ => common,
        };
        let cells = |operand: &Operand| match is_comparison && !has_floats {
            true => operand.over(frame),
            false => operand.converted(frame, dtype),
        };
        let (ours, theirs) = (cells(&Operand::Array(self.clone()))?, cells(other)?);
        let (first, second) = if reflected { (theirs, ours) } else { (ours, theirs) };
        let results = first.into_iter().zip(second).map(|(a, b)| match op {
            _ if is_comparison => compare(op, a, b).into(),
            "fillna" if a.is_missing() => b,
            "minimum" if b.is_missing() || b < a => b,
            "maximum" if b.is_missing() || b > a => b,
            "fillna" | "minimum" | "maximum" => a,
            _ => arithmetic(op, a, b, exponent),
        });
        let dtype = if is_comparison { DType::Bool } else { dtype };
        Ok(frame.with_cells(dtype, &Vec::from_iter(results)))
    }

    /// `where`.
    pub(crate) fn only_where(
        &self,
        cond: &Operand,
        other: Option<&Operand>,
        frame: &Self,
    ) -> Result<Self> {
        let dtype = other.map_or(self.dtype.with_gaps(), |other| other.common(self.dtype));
        let ours = Operand::Array(self.clone()).converted(frame, dtype)?;
        let theirs = other.unwrap_or(&Operand::Written(Float(f64::NAN))).converted(frame, dtype)?;
        let cond = cond.over(frame)?;
        let pick = |place: usize| if cond[place].is_true() { ours[place] } else { theirs[place] };
        Ok(frame.with_cells(dtype, &Vec::from_iter((0..frame.count()).map(pick))))
    }

    /// Cell `x` takes the value at `x - by`.
    pub(crate) fn shift(&self, axis: usize, by: i64, fill: Option<&Operand>) -> Result<Self> {
        let (dtype, fill) = match fill {
            None => (self.dtype.with_gaps(), Float(f64::NAN)),
            Some(Operand::Array(_)) => return Err(Error::Invalid("a fill is a scalar".into())),
            Some(fill) => (self.dtype, fill.converted(self, self.dtype)?[0]),
        };
        let cells = self.remake_lines(axis, |line: Vec<Number>, _| {
            let at = |x: i128| usize::try_from(x).ok().and_then(|x| line.get(x).copied());
            (0..line.len()).map(|x| at(x as i128 - i128::from(by)).unwrap_or(fill)).collect()
        });
        Ok(self.with_cells(dtype, &cells))
    }
}

pub(crate) fn compare(op: &str, a: Number, b: Number) -> bool {
    let order = a.partial_cmp(&b);
    match op {
        "equal" => order == Some(Equal),
        "not_equal" => order != Some(Equal),
        "less" => order == Some(Less),
        "less_equal" => matches!(order, Some(Less | Equal)),
        "greater" => order == Some(Greater),
        _ => matches!(order, Some(Greater | Equal)),
    }
}

/// Integers wrap at 128 bits here, and at their own width when they are stored.
pub(crate) fn arithmetic(op: &str, a: Number, b: Number, written_exponent: Option<f64>) -> Number {
    if let (Integer(a), Integer(b)) = (a, b) {
        return Integer(match op {
            "add" => a + b,
            "subtract" => a - b,
            "multiply" => a.wrapping_mul(b),
            "power" => (0..64).rev().fold(1i128, |power, bit| {
                power.wrapping_mul(power).wrapping_mul(if b >> bit & 1 == 1 { a } else { 1 })
            }),
            "and" => a & b,
            "or" => a | b,
            _ => a ^ b,
        });
    }
    let (a, b) = (a.float(), b.float());
    Float(match (op, written_exponent) {
        ("add", _) => a + b,
        ("subtract", _) => a - b,
        ("multiply", _) => a * b,
        ("divide", _) => a / b,
        ("hypot", _) => hypot(a, b),
        (_, Some(2.0)) => a * a,
        (_, Some(0.5)) => a.sqrt(),
        (_, Some(1.0)) => a,
        (_, Some(-1.0)) => 1.0 / a,
        _ => libm::pow(a, b),
    })
}

fn hypot(a: f64, b: f64) -> f64 {
    if a.is_infinite() || b.is_infinite() {
        return f64::INFINITY;
    }
    let scale = match a.abs().max(b.abs()) {
        1e100.. => libm::ldexp(1.0, -600),
        ..1e-100 => libm::ldexp(1.0, 600),
        _ => 1.0,
    };
    let (a, b) = (a * scale, b * scale);
    (a * a + b * b).sqrt() / scale
}
