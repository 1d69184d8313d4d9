//! Each expression is computed exactly, or in float64, and is then wrapped or rounded to its type.

use serde_json::Value;

use super::{Exit, FAIL, Line, constant, dtype_of, list, place};
use crate::{
    DType,
    dtype::Cell,
    elementwise::{COMPARISONS, arithmetic, compare},
    named::{of_floats, of_integers},
    number::Number::{self, Float, Integer},
};

impl Line<'_> {
    /// An int64 or a bool.
    pub(super) fn integer(&mut self, it: &Value) -> Result<i128, Exit> {
        match self.value(it)?.1 {
            Integer(value) => Ok(value),
            Float(_) => panic!("{it} is a float"),
        }
    }

    pub(super) fn value(&mut self, it: &Value) -> Result<(DType, Number), Exit> {
        let (dtype, number) = match it[0].as_str().expect("an expression's name") {
            "bool" | "int64" | "float32" | "float64" => {
                (dtype_of(&it[0]), constant(dtype_of(&it[0]), &it[1]))
            }
            "get" => self.variables[place(&it[1])],
            "size" => (DType::Int64, Integer(self.sizes[place(&it[1])].into())),
            "length" => (DType::Int64, Integer(self.array(&it[1]).cells.len() as i128)),
            "load" => {
                let index = self.integer(&it[2])?;
                (self.array(&it[1]).dtype, *self.cell(&it[1], index)?)
            }
            "index" => match (self.integer(&it[1])?, self.integer(&it[2])?) {
                (i, n) if (-n..n).contains(&i) => (DType::Int64, Integer(i.rem_euclid(n))),
                _ => return Err(FAIL),
            },
            "choose" if self.integer(&it[1])? == 1 => self.value(&it[2])?,
            "choose" => self.value(&it[3])?,
            "cast" => (dtype_of(&it[1]), self.value(&it[2])?.1),
            "wrap" => {
                let wrapped = self.value(&it[2])?.1.cast(dtype_of(&it[1]));
                (DType::Int64, wrapped.expect("an integer wraps"))
            }
            name => {
                let (name, operands) = match name {
                    "call" => (it[1].as_str().expect("a function's name"), &list(it)[2..]),
                    _ => (name, &list(it)[1..]),
                };
                let values: Vec<_> =
                    operands.iter().map(|it| self.value(it)).collect::<Result<_, _>>()?;
                operate(name, values[0].0, &Vec::from_iter(values.iter().map(|it| it.1)))?
            }
        };
        Ok((dtype, number.cast(dtype).map_err(|_| FAIL)?))
    }
}

fn operate(name: &str, dtype: DType, operands: &[Number]) -> Result<(DType, Number), Exit> {
    let truth = |is_so: bool| Ok((DType::Bool, is_so.into()));
    let number = match (name, operands) {
        (_, &[a, b]) if COMPARISONS.contains(&name) => return truth(compare(name, a, b)),
        ("isnan", &[Float(x)]) => return truth(x.is_nan()),
        ("isinf", &[Float(x)]) => return truth(x.is_infinite()),
        ("isfinite", &[Float(x)]) => return truth(x.is_finite()),
        ("negative", &[Integer(x)]) => Integer(-x),
        ("negative", &[Float(x)]) => Float(-x),
        ("abs", &[Integer(x)]) => Integer(x.abs()),
        ("abs", &[Float(x)]) => Float(x.abs()),
        ("sqrt", &[Float(x)]) => Float(x.sqrt()),
        ("invert", &[Integer(x)]) => Integer(if dtype == DType::Bool { 1 - x } else { -1 - x }),
        ("minimum", &[a, b]) if b.is_missing() || b < a => b,
        ("maximum", &[a, b]) if b.is_missing() || b > a => b,
        ("minimum" | "maximum", &[a, _]) => a,
        ("left_shift", &[Integer(a), Integer(b @ 0..64)]) => Integer(a << b),
        ("left_shift", _) => Integer(0),
        ("right_shift", &[Integer(a), Integer(b @ 0..64)]) => Integer(a >> b),
        ("right_shift", &[Integer(a), _]) => Integer(-i128::from(a < 0)),
        ("power", [_, Integer(..0)]) => return Err(FAIL),
        (
            "add" | "subtract" | "multiply" | "divide" | "power" | "hypot" | "and" | "or" | "xor",
            &[a, b],
        ) => arithmetic(name, a, b, None),
        ("checked_add" | "checked_subtract" | "checked_multiply", &[a, b]) => {
            let exact = arithmetic(&name["checked_".len()..], a, b, None);
            Some(exact).filter(|&it| it.cast(dtype) == Ok(it)).ok_or(FAIL)?
        }
        (_, [Integer(_), ..]) => Integer(of_integers(name, operands).expect("a known function")),
        _ => Float(function(name, dtype, &Vec::from_iter(operands.iter().map(|it| it.float())))),
    };
    Ok((dtype, number))
}

fn function(name: &str, dtype: DType, operands: &[f64]) -> f64 {
    match (name, operands) {
        ("erf", &[x]) => libm::erf(x),
        ("erfc", &[x]) => libm::erfc(x),
        ("gamma", &[x]) => libm::tgamma(x),
        ("lgamma", &[x]) => libm::lgamma(x),
        ("j0", &[x]) => libm::j0(x),
        ("j1", &[x]) => libm::j1(x),
        ("y0", &[x]) => libm::y0(x),
        ("y1", &[x]) => libm::y1(x),
        ("nextafter", &[x, y]) if dtype == DType::Float32 => {
            libm::nextafterf(x as f32, y as f32).into()
        }
        ("nextafter", &[x, y]) => libm::nextafter(x, y),
        _ => of_floats(name, operands).expect("a known function"),
    }
}
