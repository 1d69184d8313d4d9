//! Expressions, other than the [operators](super::operators).

use halocline_core::{DType, Result, ensure, error};
use serde::Deserialize;
use serde_json::Value as Json;

use super::{
    Value, Verifier, at_most, number, position,
    registers::{Mark, Register},
    shown, text,
};
use crate::{
    code::{Flag, Instruction, Part, Type, Word},
    limits,
    operations::{Arithmetic, Held, Logic, Test},
};

/// Where an expression's last instruction puts its result.
#[derive(Clone, Copy)]
pub struct Target {
    /// A variable that is to have the result, if the types agree.
    variable: Option<Value>,
    /// Otherwise the result may take the place of the temporaries that were taken since this.
    mark: Mark,
}

impl Value {
    pub fn of_word(kind: Type, word: Word) -> Self {
        Self { kind, register: Register::Word(word) }
    }

    pub fn of_flag(flag: Flag) -> Self {
        Self { kind: Type::Bool, register: Register::Flag(flag) }
    }

    pub fn expect(self, kind: Type) -> Result<Self> {
        ensure!(self.kind == kind, Invalid, "it has {} where {kind} is needed", self.kind);
        Ok(self)
    }
}

impl Verifier {
    pub(super) fn expression(&mut self, json: &Json) -> Result<Value> {
        self.expression_for(json, None)
    }

    /// Gives a variable an expression's value.
    pub(super) fn assign(&mut self, variable: Value, json: &Json) -> Result<()> {
        let value = self.expression_for(json, Some(variable))?.expect(variable.kind)?;
        self.copy(variable, value);
        Ok(())
    }

    pub(super) fn integer(&mut self, json: &Json) -> Result<Word> {
        let value = self.expression(json)?.expect(Type::Int64)?;
        Ok(self.word_of(value))
    }

    pub(super) fn condition(&mut self, json: &Json) -> Result<Flag> {
        let value = self.expression(json)?.expect(Type::Bool)?;
        Ok(self.flag_of(value))
    }

    pub(super) fn variable(&self, json: &Json) -> Result<Value> {
        Ok(self.variables[position(json, self.variables.len(), "variable")?])
    }

    fn expression_for(&mut self, json: &Json, variable: Option<Value>) -> Result<Value> {
        self.expression_depth += 1;
        at_most(self.expression_depth, limits::EXPRESSION_DEPTH, "nested expressions")?;
        let target = Target { variable, mark: self.registers.mark() };
        let value = match self.node(json)? {
            ("bool", [it]) => Value::of_flag(self.registers.truth(number(Type::Bool, it)? != 0)),
            ("int64", [it]) => self.constant(Type::Int64, it)?,
            ("float32", [it]) => self.constant(Type::Float32, it)?,
            ("float64", [it]) => self.constant(Type::Float64, it)?,
            ("get", [variable]) => self.variable(variable)?,
            ("size", [dim]) => {
                let sizes = &self.program.sizes;
                Value::of_word(Type::Int64, sizes[position(dim, sizes.len(), "dimension")?])
            }
            ("length", [array]) => Value::of_word(Type::Int64, self.array(array)?.length),
            ("load", [array, index]) => self.load(array, index, target)?,
            ("index", [index, length, name]) => self.index(index, length, text(name)?, target)?,
            ("choose", [test, a, b]) => self.choose(test, [a, b], target)?,
            ("cast", [kind, x]) => {
                let kind = Type::deserialize(kind).map_err(|cause| error!(Invalid, "{cause}"))?;
                let x = self.expression(x)?;
                self.cast(x, kind, target)
            }
            ("wrap", [dtype, x]) => self.wrap(dtype, x, target)?,
            ("call", [name, arguments @ ..]) if arguments.len() <= 3 => {
                let arguments = arguments.iter().map(|it| self.expression(it));
                let arguments = arguments.collect::<Result<Vec<_>>>()?;
                self.call(text(name)?, &arguments, target)?
            }
            (name, [x]) => {
                let x = self.expression(x)?;
                self.unary(name, x, target)?
            }
            (name, [a, b]) => {
                let (a, b) = (self.expression(a)?, self.expression(b)?);
                self.binary(name, a, b.expect(a.kind)?, target)?
            }
            _ => return Err(error!(Invalid, "{} is no expression", shown(json))),
        };
        self.expression_depth -= 1;
        Ok(value)
    }

    fn constant(&mut self, kind: Type, json: &Json) -> Result<Value> {
        Ok(Value::of_word(kind, self.registers.constant(number(kind, json)?)))
    }

    /// A new temporary, which overwrites no operand.
    pub(super) fn apart(&self) -> Target {
        Target { variable: None, mark: self.registers.mark() }
    }

    pub(super) fn word_for(&mut self, kind: Type, target: Target) -> Word {
        self.registers.release(target.mark);
        match target.variable {
            Some(Value { kind: own, register: Register::Word(word) }) if own == kind => word,
            _ => self.registers.temporary(),
        }
    }

    fn flag_for(&mut self, target: Target) -> Flag {
        self.registers.release(target.mark);
        match target.variable {
            Some(Value { register: Register::Flag(flag), .. }) => flag,
            _ => self.registers.temporary_flag(),
        }
    }

    /// A value as a word, in which a bool is 0 or 1.
    pub(super) fn word_of(&mut self, value: Value) -> Word {
        match value.register {
            Register::Word(word) => word,
            Register::Flag(test) => {
                let [a, b] = [1, 0].map(|it| self.registers.constant(it));
                let to = self.registers.temporary();
                self.emit(Instruction::Blend { to, test, a, b });
                to
            }
        }
    }

    /// Whether a value is not 0.
    pub(super) fn flag_of(&mut self, value: Value) -> Flag {
        match value.register {
            Register::Flag(flag) => flag,
            Register::Word(a) => {
                let test = if value.kind.is_float() { Test::NotEqualFloat } else { Test::NotEqual };
                let (b, to) = (self.registers.constant(0), self.registers.temporary_flag());
                self.emit(Instruction::Compare { test, to, a, b });
                to
            }
        }
    }

    pub(super) fn copy(&mut self, to: Value, from: Value) {
        match to.register {
            register if register == from.register => {}
            Register::Word(to) => {
                let a = self.word_of(from);
                self.emit(Instruction::Arithmetic { op: Arithmetic::Copy, to, a, b: a });
            }
            Register::Flag(to) => {
                let a = self.flag_of(from);
                self.emit(Instruction::Logic { op: Logic::And, to, a, b: a });
            }
        }
    }

    pub(super) fn compute(
        &mut self,
        op: Arithmetic,
        [a, b]: [Word; 2],
        kind: Type,
        target: Target,
    ) -> Value {
        let to = self.word_for(kind, target);
        self.emit(Instruction::Arithmetic { op, to, a, b });
        Value::of_word(kind, to)
    }

    pub(super) fn compare(&mut self, test: Test, [a, b]: [Word; 2], target: Target) -> Value {
        let to = self.flag_for(target);
        self.emit(Instruction::Compare { test, to, a, b });
        Value::of_flag(to)
    }

    pub(super) fn logic(&mut self, op: Logic, [a, b]: [Flag; 2], target: Target) -> Value {
        let to = self.flag_for(target);
        self.emit(Instruction::Logic { op, to, a, b });
        Value::of_flag(to)
    }

    pub(super) fn require(&mut self, test: Test, [a, b]: [Word; 2], message: Vec<Part>) {
        self.emit_fallible(Instruction::Require { test, a, b }, message);
    }

    fn choose(&mut self, test: &Json, arms: [&Json; 2], target: Target) -> Result<Value> {
        let test = self.condition(test)?;
        let is_plain = |arm: &Json| match arm[0].as_str() {
            Some("get") => self.variable(&arm[1]).is_ok_and(|it| it.kind != Type::Bool),
            name => matches!(name, Some("int64" | "float32" | "float64")),
        };
        if arms.into_iter().all(is_plain) {
            let first = self.expression(arms[0])?;
            let second = self.expression(arms[1])?.expect(first.kind)?;
            let (a, b) = (self.word_of(first), self.word_of(second));
            let to = self.word_for(first.kind, target);
            self.emit(Instruction::Blend { to, test, a, b });
            return Ok(Value::of_word(first.kind, to));
        }
        // The type is not yet known, so there is a register for either kind of result.
        let (word, flag) = (self.registers.shared_temporary(), self.registers.temporary_flag());
        let (mark, mut result) = (self.registers.mark(), target.variable);
        self.branches(test, |this, nth| {
            let value = this.expression_for(arms[nth], result)?;
            let own = match value.kind {
                Type::Bool => Value::of_flag(flag),
                kind => Value::of_word(kind, word),
            };
            let result = *result.get_or_insert(own);
            this.copy(result, value.expect(result.kind)?);
            this.registers.release(mark);
            Ok(())
        })?;
        Ok(result.expect("both arms have been read"))
    }

    fn cast(&mut self, x: Value, kind: Type, target: Target) -> Value {
        let op = match (x.kind, kind) {
            (from, to) if from == to => return x,
            (Type::Float32, Type::Float64) => return Value { kind, ..x },
            (_, Type::Bool) => return Value::of_flag(self.flag_of(x)),
            (Type::Bool, _) => {
                let one = if kind.is_float() { 1f64.word() } else { 1 };
                let [a, b] = [one, 0].map(|it| self.registers.constant(it));
                let (test, to) = (self.flag_of(x), self.word_for(kind, target));
                self.emit(Instruction::Blend { to, test, a, b });
                return Value::of_word(kind, to);
            }
            (Type::Int64, Type::Float32) => Arithmetic::IntegerTo32,
            (Type::Int64, _) => Arithmetic::IntegerTo64,
            (_, Type::Int64) => Arithmetic::FloatToInteger,
            _ => Arithmetic::FloatTo32,
        };
        let word = self.word_of(x);
        if op == Arithmetic::FloatToInteger {
            let message = vec![Part::Value(x.kind, word), " cannot be made an integer".into()];
            self.require(Test::FitsInteger, [word; 2], message);
        }
        self.compute(op, [word; 2], kind, target)
    }

    fn wrap(&mut self, dtype: &Json, x: &Json, target: Target) -> Result<Value> {
        let dtype: DType = text(dtype)?.parse()?;
        let is_narrow = dtype.size() < 8 && !dtype.is_float() && dtype != DType::Bool;
        ensure!(is_narrow, Invalid, "wrap takes an integer type of under 64 bits, not {dtype}");
        let (x, spare_bits) = (self.integer(x)?, 64 - 8 * dtype.size() as u64);
        if dtype.is_unsigned() {
            let mask = self.registers.constant(u64::MAX >> spare_bits);
            return Ok(self.compute(Arithmetic::And, [x, mask], Type::Int64, target));
        }
        let count = self.registers.constant(spare_bits);
        let raised = self.compute(Arithmetic::LeftShift, [x, count], Type::Int64, self.apart());
        let raised = self.word_of(raised);
        Ok(self.compute(Arithmetic::RightShift, [raised, count], Type::Int64, target))
    }
}
