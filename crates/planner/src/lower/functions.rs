//! Functions of two cells, in the types and with the special cases that NumPy has.

use halocline_core::{
    Action, Binary, DType, Function, Operator, Result, Scan, ScanKind, Step, ensure, error,
};

use super::broadcast::Term;
use crate::{
    graph::{Frame, Id},
    types::{self, Weak},
};

/// A step with `other`.
#[derive(Clone, Copy)]
pub struct BinaryOp {
    pub function: Function,
    /// Whether the function takes the operands the other way round.
    pub swaps: bool,
    /// How Python writes it between its operands, if it can.
    pub sign: Option<&'static str>,
}

impl BinaryOp {
    pub fn of(step: &Step) -> Option<(Self, &Binary)> {
        let (function, sign, with) = match step {
            Step::Add(with) => (Function::Add, "+", with),
            Step::Subtract(with) => (Function::Subtract, "-", with),
            Step::Multiply(with) => (Function::Multiply, "*", with),
            Step::Divide(with) => (Function::Divide, "/", with),
            Step::Power(with) => (Function::Power, "**", with),
            Step::Hypot(with) => (Function::Hypot, "", with),
            Step::Minimum(with) => (Function::Minimum, "", with),
            Step::Maximum(with) => (Function::Maximum, "", with),
            Step::Equal(with) => (Function::Equal, "==", with),
            Step::NotEqual(with) => (Function::NotEqual, "!=", with),
            Step::Less(with) => (Function::Less, "<", with),
            Step::LessEqual(with) => (Function::LessEqual, "<=", with),
            Step::Greater(with) => (Function::Less, ">", with),
            Step::GreaterEqual(with) => (Function::LessEqual, ">=", with),
            Step::And(with) => (Function::And, "&", with),
            Step::Or(with) => (Function::Or, "|", with),
            Step::Xor(with) => (Function::Xor, "^", with),
            _ => return None,
        };
        let (swaps, sign) = (sign.starts_with('>'), Some(sign).filter(|sign| !sign.is_empty()));
        Some((Self { function, swaps, sign }, with))
    }
}

pub fn compares(function: Function) -> bool {
    matches!(function, Function::Equal | Function::NotEqual | Function::Less | Function::LessEqual)
}

impl Frame<'_> {
    /// A function of two terms of any types.
    pub fn binary(&mut self, function: Function, a: Term, b: Term) -> Result<Id> {
        let common = self.common(a, b);
        let (function, dtype) = match (function, common) {
            _ if compares(function) => return self.compare(function, a, b),
            (Function::Power, _) => return self.power(a, b),
            (Function::Add, DType::Bool) => (Function::Or, common),
            (Function::Multiply, DType::Bool) => (Function::And, common),
            (Function::Subtract, DType::Bool) => {
                return Err(error!(Invalid, "bools cannot be subtracted; use xor, or astype"));
            }
            (Function::And | Function::Or | Function::Xor, _) if common.is_float() => {
                return Err(error!(
                    Invalid,
                    "and, or and xor take bools or integers, not {common}; in Python, put each \
                     comparison in brackets"
                ));
            }
            (Function::Divide, _) => (function, types::fractional(common)),
            (Function::Hypot, _) => (function, types::inexact(common)),
            _ => (function, common),
        };
        self.apply(function, a, b, dtype)
    }

    /// A result that does not need an operand's cells. The operand is still computed if the plan
    /// has a running total of integers, which must fail the job if it overflows.
    pub fn despite(&mut self, operand: Term, result: Id) -> Result<Id> {
        let may_fail = |operator: &Operator| {
            matches!(operator.action, Action::Scan(Scan { kind: ScanKind::Sum { .. }, .. }))
                && !operator.dtype.is_float()
        };
        if !self.graph.operators.iter().any(may_fail) {
            return Ok(result);
        }
        let either = self.truth(operand)?;
        self.map(Function::Where, &[either, result, result])
    }

    fn apply(&mut self, function: Function, a: Term, b: Term, dtype: DType) -> Result<Id> {
        let arguments = [self.convert(a, dtype)?, self.convert(b, dtype)?];
        self.map(function, &arguments)
    }

    /// Two integers are compared exactly, even where no type holds both.
    fn compare(&mut self, function: Function, a: Term, b: Term) -> Result<Id> {
        let common = self.common(a, b);
        let answer = |a: i128, b: i128| {
            Weak::Bool(match function {
                Function::Equal => a == b,
                Function::NotEqual => a != b,
                Function::Less => a < b,
                _ => a <= b,
            })
        };
        let is_outside = |number| Weak::Integer(number).cell(common).is_none();
        match (a, b) {
            (Term::Number(Weak::Integer(a)), _) if is_outside(a) => {
                let known = self.number(answer(a, 0), DType::Bool)?;
                self.despite(b, known)
            }
            (_, Term::Number(Weak::Integer(b))) if is_outside(b) => {
                let known = self.number(answer(0, b), DType::Bool)?;
                self.despite(a, known)
            }
            (Term::Cells(x), Term::Cells(y))
                if common.is_float() && !self.dtype(x).is_float() && !self.dtype(y).is_float() =>
            {
                let (signed, if_negative) = if self.dtype(y).is_unsigned() {
                    (a, answer(-1, 0))
                } else {
                    (b, answer(0, -1))
                };
                let arguments = [
                    self.compare(Function::Less, signed, Term::Number(Weak::Integer(0)))?,
                    self.number(if_negative, DType::Bool)?,
                    self.apply(function, a, b, DType::UInt64)?,
                ];
                self.map(Function::Where, &arguments)
            }
            _ => self.apply(function, a, b, common),
        }
    }

    fn power(&mut self, base: Term, exponent: Term) -> Result<Id> {
        let dtype = self.common(base, exponent);
        ensure!(dtype != DType::Bool, Invalid, "bools have no powers; convert them with astype");
        let x = self.convert(base, dtype)?;
        let written = match exponent {
            Term::Number(number) => Some(number),
            Term::Cells(_) => None,
        };
        if !dtype.is_float() {
            let count = written.and_then(|count| u64::try_from(count.whole()?).ok());
            let count = count.ok_or_else(|| {
                error!(
                    Invalid,
                    "the exponent of an integer must be a number that is not negative; convert \
                     the array to a float with astype"
                )
            })?;
            self.convert(exponent, dtype)?;
            return self.product(x, count);
        }
        match written.map(Weak::float) {
            Some(1.0) => Ok(x),
            Some(2.0) => self.map(Function::Multiply, &[x, x]),
            Some(0.5) => self.map(Function::Sqrt, &[x]),
            Some(-1.0) => {
                self.apply(Function::Divide, Term::Number(Weak::Integer(1)), Term::Cells(x), dtype)
            }
            _ => self.apply(Function::Power, Term::Cells(x), exponent, dtype),
        }
    }

    /// The product of `count` factors, by repeated squaring.
    fn product(&mut self, factor: Id, count: u64) -> Result<Id> {
        match count {
            0 => {
                let one = self.number(Weak::Integer(1), self.dtype(factor))?;
                self.despite(Term::Cells(factor), one)
            }
            1 => Ok(factor),
            _ => {
                let half = self.product(factor, count / 2)?;
                let even = self.map(Function::Multiply, &[half, half])?;
                if count % 2 == 1 {
                    self.map(Function::Multiply, &[even, factor])
                } else {
                    Ok(even)
                }
            }
        }
    }

    /// `cells` where `cond` is true, and missing elsewhere.
    pub fn mask(&mut self, cond: Id, cells: Id) -> Result<Id> {
        let dtype = types::with_missing(self.dtype(cells));
        let arguments = [cond, self.cast(cells, dtype)?, self.number(Weak::MISSING, dtype)?];
        self.map(Function::Where, &arguments)
    }
}
