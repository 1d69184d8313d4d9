//! Which instruction each operator is, for each type.

use halocline_core::{Error, Result, ensure, error};

use super::{Value, Verifier, expressions::Target};
use crate::{
    code::{Instruction, Part, Type, Word},
    functions::{Function, Own},
    operations::{Arithmetic, Logic, Test},
};

impl Verifier {
    pub(super) fn unary(&mut self, name: &str, x: Value, target: Target) -> Result<Value> {
        use {Arithmetic::*, Type::*};
        if (name, x.kind) == ("invert", Bool) {
            let flags = [self.flag_of(x), self.registers.truth(true)];
            return Ok(self.logic(Logic::Xor, flags, target));
        }
        let words = [self.word_of(x); 2];
        let op = match (name, x.kind) {
            ("negative", Int64) => Negative,
            ("abs", Int64) => Abs,
            ("invert", Int64) => Invert,
            (_, Bool | Int64) => return Err(unknown(name, 1, x.kind)),
            ("negative", _) => NegativeFloat,
            ("abs", _) => AbsFloat,
            ("sqrt", Float32) => Sqrt32,
            ("sqrt", _) => Sqrt64,
            ("floor", _) => Floor,
            ("ceil", _) => Ceil,
            ("trunc", _) => Trunc,
            ("rint", _) => Rint,
            ("isnan", _) => return Ok(self.compare(Test::NotEqualFloat, words, target)),
            ("isinf", _) => return Ok(self.compare(Test::IsInfinite, words, target)),
            ("isfinite", _) => return Ok(self.compare(Test::IsFinite, words, target)),
            _ => return Err(unknown(name, 1, x.kind)),
        };
        Ok(self.compute(op, words, x.kind, target))
    }

    /// Both operands have one type.
    pub(super) fn binary(
        &mut self,
        name: &str,
        a: Value,
        b: Value,
        target: Target,
    ) -> Result<Value> {
        let (own, a, b) = match name {
            "greater" => ("less", b, a),
            "greater_equal" => ("less_equal", b, a),
            _ => (name, a, b),
        };
        let value = match a.kind {
            Type::Bool => self.of_bools(own, a, b, target),
            Type::Int64 => self.of_integers(own, a, b, target),
            _ => self.of_floats(own, a, b, target),
        };
        value.ok_or_else(|| unknown(name, 2, a.kind))
    }

    fn of_bools(&mut self, name: &str, a: Value, b: Value, target: Target) -> Option<Value> {
        let op = match name {
            "and" => Logic::And,
            "or" => Logic::Or,
            "xor" | "not_equal" => Logic::Xor,
            "equal" => Logic::Equal,
            "less" => Logic::Less,
            "less_equal" => Logic::LessEqual,
            _ => return None,
        };
        let flags = [self.flag_of(a), self.flag_of(b)];
        Some(self.logic(op, flags, target))
    }

    fn of_integers(&mut self, name: &str, a: Value, b: Value, target: Target) -> Option<Value> {
        use Arithmetic::*;
        let words = [self.word_of(a), self.word_of(b)];
        let [first, second] = words.map(|word| Part::Value(Type::Int64, word));
        let mut checked = |op, test, sign: &str| {
            let message = [first.clone(), sign.into(), second.clone(), " overflows int64".into()];
            self.require(test, words, message.into());
            op
        };
        let op = match name {
            "add" => Add,
            "subtract" => Subtract,
            "multiply" => Multiply,
            "checked_add" => checked(Add, Test::SumFits, " + "),
            "checked_subtract" => checked(Subtract, Test::DifferenceFits, " - "),
            "checked_multiply" => checked(Multiply, Test::ProductFits, " * "),
            "minimum" => Minimum,
            "maximum" => Maximum,
            "and" => And,
            "or" => Or,
            "xor" => Xor,
            "left_shift" => LeftShift,
            "right_shift" => RightShift,
            "equal" => return Some(self.compare(Test::Equal, words, target)),
            "not_equal" => return Some(self.compare(Test::NotEqual, words, target)),
            "less" => return Some(self.compare(Test::Less, words, target)),
            "less_equal" => return Some(self.compare(Test::LessEqual, words, target)),
            _ => {
                let own = match name {
                    "floor_divide" => Own::FloorDivide,
                    "remainder" => Own::Remainder,
                    "fmod" => Own::Fmod,
                    "power" => {
                        let zero = self.registers.constant(0);
                        let text = "an integer cannot be raised to the power ";
                        self.require(Test::LessEqual, [zero, words[1]], vec![text.into(), second]);
                        Own::Power
                    }
                    _ => return None,
                };
                return Some(self.invoke(Function::Own(own), &words, Type::Int64, target));
            }
        };
        Some(self.compute(op, words, Type::Int64, target))
    }

    fn of_floats(&mut self, name: &str, a: Value, b: Value, target: Target) -> Option<Value> {
        use Arithmetic::*;
        let words = [self.word_of(a), self.word_of(b)];
        let by_width = |narrow, wide| if a.kind == Type::Float32 { narrow } else { wide };
        let op = match name {
            "add" => by_width(Add32, Add64),
            "subtract" => by_width(Subtract32, Subtract64),
            "multiply" => by_width(Multiply32, Multiply64),
            "divide" => by_width(Divide32, Divide64),
            "minimum" => MinimumFloat,
            "maximum" => MaximumFloat,
            "equal" => return Some(self.compare(Test::EqualFloat, words, target)),
            "not_equal" => return Some(self.compare(Test::NotEqualFloat, words, target)),
            "less" => return Some(self.compare(Test::LessFloat, words, target)),
            "less_equal" => return Some(self.compare(Test::LessEqualFloat, words, target)),
            "floor_divide" | "remainder" | "fmod" | "power" => {
                return self.call(name, &[a, b], target).ok();
            }
            _ => return None,
        };
        Some(self.compute(op, words, a.kind, target))
    }

    pub(super) fn call(
        &mut self,
        name: &str,
        arguments: &[Value],
        target: Target,
    ) -> Result<Value> {
        let (count, kind) =
            (arguments.len(), arguments.first().map_or(Type::Float64, |it| it.kind));
        let function = Function::of_floats(name, kind).filter(|it| it.arity() == count);
        let function =
            function.filter(|_| kind.is_float()).ok_or_else(|| unknown(name, count, kind))?;
        let are_alike = arguments.iter().all(|it| it.kind == kind);
        ensure!(are_alike, Invalid, "the operands of {name} differ in type");
        let words = Vec::from_iter(arguments.iter().map(|&it| self.word_of(it)));
        if kind == Type::Float64 || function.is_rounded() {
            return Ok(self.invoke(function, &words, kind, target));
        }
        let wide = self.invoke(function, &words, Type::Float64, self.apart());
        let wide = self.word_of(wide);
        Ok(self.compute(Arithmetic::FloatTo32, [wide; 2], kind, target))
    }

    fn invoke(&mut self, function: Function, words: &[Word], kind: Type, target: Target) -> Value {
        let arguments = std::array::from_fn(|nth| words[nth.min(words.len() - 1)]);
        let to = self.word_for(kind, target);
        self.emit(Instruction::Call { function, to, arguments });
        Value::of_word(kind, to)
    }
}

fn unknown(name: &str, count: usize, kind: Type) -> Error {
    error!(Invalid, "there is no operation {name:?} of {count} {kind}")
}
