//! The expressions and statements that use arrays.

use halocline_core::{Result, ensure, error};
use serde_json::Value as Json;

use super::{Declared, Value, Verifier, expressions::Target, position, shown};
use crate::{
    code::{Array, Instruction, Part, Type, Word},
    operations::{Arithmetic, Test},
};

impl Verifier {
    pub(super) fn array(&self, json: &Json) -> Result<Declared> {
        let kinds = ["input", "output", "scratch", "table"];
        if let Some([Json::String(kind), nth]) = json.as_array().map(Vec::as_slice)
            && let Some(list) = kinds.iter().position(|it| it == kind)
        {
            let list = &self.arrays[list];
            return Ok(list[position(nth, list.len(), kind)?].clone());
        }
        Err(error!(Invalid, "{} is no array", shown(json)))
    }

    /// An array that may be changed, and its place among those.
    fn own_array(&self, json: &Json) -> Result<(usize, Declared)> {
        match self.array(json)? {
            declared @ Declared { array: Array::Own(own), .. } => Ok((own, declared)),
            _ => Err(error!(Invalid, "{} cannot be changed", shown(json))),
        }
    }

    fn scratch_array(&self, json: &Json) -> Result<(usize, Declared)> {
        ensure!(json[0] == "scratch", Invalid, "{} is no scratch array", shown(json));
        self.own_array(json)
    }

    pub(super) fn load(&mut self, array: &Json, index: &Json, target: Target) -> Result<Value> {
        let Declared { array, kind, name, length } = self.array(array)?;
        let index = self.integer(index)?;
        let to = self.word_for(kind, target);
        let message = outside(index, Part::Text(name), length);
        self.emit_fallible(Instruction::Load { to, array, index, length }, message);
        let cell = Value::of_word(kind, to);
        Ok(if kind == Type::Bool { Value::of_flag(self.flag_of(cell)) } else { cell })
    }

    pub(super) fn index(
        &mut self,
        index: &Json,
        length: &Json,
        name: &str,
        target: Target,
    ) -> Result<Value> {
        let (index, length) = (self.integer(index)?, self.integer(length)?);
        let to = self.word_for(Type::Int64, target);
        let message = outside(index, name.into(), length);
        self.emit_fallible(Instruction::Index { to, index, length }, message);
        Ok(Value::of_word(Type::Int64, to))
    }

    pub(super) fn store(&mut self, array: &Json, index: &Json, value: &Json) -> Result<()> {
        let (own, Declared { kind, name, length, .. }) = self.own_array(array)?;
        let (index, value) = (self.integer(index)?, self.expression(value)?.expect(kind)?);
        let (value, message) = (self.word_of(value), outside(index, Part::Text(name), length));
        self.emit_fallible(Instruction::Store { own, index, length, value }, message);
        Ok(())
    }

    pub(super) fn resize(&mut self, array: &Json, count: &Json, keeps_cells: bool) -> Result<()> {
        let (own, Declared { name, length, .. }) = self.scratch_array(array)?;
        // The count may be the array's own length, which is about to change.
        let (count, zero) = (self.integer(count)?, self.registers.constant(0));
        let new = self.temporary_of(Arithmetic::Copy, [count; 2]);
        let message =
            [Part::Text(name), " cannot have the length ".into(), Part::Value(Type::Int64, new)];
        self.require(Test::LessEqual, [zero, new], message.into());
        let turns = if keeps_cells {
            let growth = self.temporary_of(Arithmetic::Subtract, [new, length]);
            self.temporary_of(Arithmetic::Maximum, [growth, zero])
        } else {
            self.emit(Instruction::Arithmetic {
                op: Arithmetic::Copy,
                to: length,
                a: zero,
                b: zero,
            });
            new
        };
        self.emit(Instruction::Resize { own, length, new });
        self.emit(Instruction::Charge { turns });
        Ok(())
    }

    pub(super) fn temporary_of(&mut self, op: Arithmetic, operands: [Word; 2]) -> Word {
        let value = self.compute(op, operands, Type::Int64, self.apart());
        self.word_of(value)
    }

    pub(super) fn sort(&mut self, array: &Json) -> Result<()> {
        let (own, Declared { kind, length, .. }) = self.own_array(array)?;
        self.emit(Instruction::Charge { turns: length });
        self.emit(Instruction::Sort { own, length, is_float: kind.is_float() });
        Ok(())
    }

    pub(super) fn argsort(&mut self, order: &Json, array: &Json) -> Result<()> {
        let (own, order) = self.scratch_array(order)?;
        let Declared { array, kind, length, .. } = self.array(array)?;
        let is_sound = order.kind == Type::Int64 && order.array != array;
        ensure!(is_sound, Invalid, "argsort needs another array, of int64, for its positions");
        self.emit(Instruction::Resize { own, length: order.length, new: length });
        self.emit(Instruction::Charge { turns: length });
        self.emit(Instruction::Argsort { own, array, length, is_float: kind.is_float() });
        Ok(())
    }

    pub(super) fn select(
        &mut self,
        variables: [&Json; 2],
        array: &Json,
        rank: &Json,
    ) -> Result<()> {
        let Declared { array, kind, name, length } = self.array(array)?;
        let rank = self.integer(rank)?;
        self.require(Test::IsIndex, [rank, length], outside(rank, Part::Text(name), length));
        self.emit(Instruction::Charge { turns: length });
        let to = [(); 2].map(|()| self.registers.shared_temporary());
        self.emit(Instruction::Select { to, array, length, rank, is_float: kind.is_float() });
        for (variable, word) in variables.into_iter().zip(to) {
            let variable = self.variable(variable)?.expect(kind)?;
            self.copy(variable, Value::of_word(kind, word));
        }
        Ok(())
    }
}

fn outside(index: Word, name: Part, length: Word) -> Vec<Part> {
    let [index, length] = [index, length].map(|word| Part::Value(Type::Int64, word));
    vec![
        "index ".into(),
        index,
        " is outside ".into(),
        name,
        " (length ".into(),
        length,
        ")".into(),
    ]
}
