//! Bodies, branches and loops.

use halocline_core::{Result, ensure, error};
use serde_json::Value as Json;

use super::{Value, Verifier, at_most, position, shown, text};
use crate::{
    code::{Condition, Flag, Instruction, Part, Type, Word},
    limits,
    operations::{Arithmetic, Logic, Test},
};

/// A block or a loop, and where lanes wait for its end and for its next turn.
pub struct Label {
    /// The whole program has none.
    number: Option<u64>,
    left: Flag,
    continued: Option<Flag>,
}

impl Verifier {
    pub(super) fn whole_body(&mut self, json: &Json) -> Result<()> {
        let left = self.registers.flag(false);
        self.labels.push(Label { number: None, left, continued: None });
        self.body(json)?;
        self.close(0);
        self.emit(Instruction::End);
        Ok(())
    }

    fn body(&mut self, json: &Json) -> Result<()> {
        let statements =
            json.as_array().ok_or_else(|| error!(Invalid, "{} is no body", shown(json)))?;
        self.body_depth += 1;
        at_most(self.body_depth, limits::BODY_DEPTH, "nested bodies")?;
        let (place, mark) = (self.place, self.registers.mark());
        for statement in statements {
            self.statement(statement)?;
            self.registers.release(mark);
        }
        (self.place, self.body_depth) = (place, self.body_depth - 1);
        Ok(())
    }

    fn statement(&mut self, json: &Json) -> Result<()> {
        match self.node(json)? {
            ("at", [place]) => {
                self.place = Some(position(place, self.program.places.len(), "place")?);
            }
            ("set", [variable, value]) => self.assign(self.variable(variable)?, value)?,
            ("store", [array, index, value]) => self.store(array, index, value)?,
            ("if", [test, yes, no]) => {
                let test = self.condition(test)?;
                self.branches(test, |this, nth| this.body([yes, no][nth]))?;
            }
            ("block", [label, body]) => {
                let (open, left) = (self.open.len(), self.enter(label, None)?);
                self.body(body)?;
                self.end_label(open, left);
            }
            ("while", [label, test, body]) => {
                let condition = |this: &mut Self| this.condition(test).map(Condition::Flag);
                self.repeat(label, condition, |this| this.body(body))?;
            }
            ("for", [label, variable, start, stop, step, body]) => {
                self.count(label, self.variable(variable)?, [start, stop, step], body)?;
            }
            ("leave", [label]) => self.emit(Instruction::Leave { park: self.label(label)?.left }),
            ("continue", [label]) => {
                let park = self.label(label)?.continued;
                let park = park.ok_or_else(|| error!(Invalid, "only a loop can be continued"))?;
                self.emit(Instruction::Leave { park });
            }
            ("return", []) => self.emit(Instruction::Leave { park: self.labels[0].left }),
            ("raise", parts) => self.raise(parts)?,
            ("allocate", [array, count]) => self.resize(array, count, false)?,
            ("resize", [array, count]) => self.resize(array, count, true)?,
            ("sort", [array]) => self.sort(array)?,
            ("argsort", [order, array]) => self.argsort(order, array)?,
            ("select", [low, high, array, rank]) => self.select([low, high], array, rank)?,
            _ => return Err(error!(Invalid, "{} is no statement", shown(json))),
        }
        Ok(())
    }

    /// Has `arm` write the instructions for the lanes whose flag is true, and then for the others.
    pub(super) fn branches(
        &mut self,
        test: Flag,
        mut arm: impl FnMut(&mut Self, usize) -> Result<()>,
    ) -> Result<()> {
        let (open, park) = (self.open.len(), self.registers.flag(false));
        self.emit(Instruction::Branch { condition: Condition::Flag(test), park });
        arm(self, 0)?;
        self.close(open);
        self.emit(Instruction::Switch { park });
        arm(self, 1)?;
        self.close(open);
        self.emit(Instruction::Join { park });
        Ok(())
    }

    /// Begins a block or a loop, and gives the flag of the lanes that leave it.
    fn enter(&mut self, label: &Json, continued: Option<Flag>) -> Result<Flag> {
        let (number, left) = (label.as_u64(), self.registers.flag(false));
        let is_new = self.labels.iter().all(|it| it.number != number);
        ensure!(is_new, Invalid, "{} is no label, or is in use", shown(label));
        self.labels.push(Label { number, left, continued });
        Ok(left)
    }

    fn end_label(&mut self, open: usize, left: Flag) {
        self.labels.pop();
        self.close(open);
        self.emit(Instruction::Join { park: left });
    }

    fn label(&self, json: &Json) -> Result<&Label> {
        let found = self.labels[1..].iter().find(|it| it.number == json.as_u64());
        found.ok_or_else(|| error!(Invalid, "no enclosing statement has the label {}", shown(json)))
    }

    fn repeat(
        &mut self,
        label: &Json,
        condition: impl FnOnce(&mut Self) -> Result<Condition>,
        body: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let (open, start) = (self.open.len(), self.program.instructions.len());
        let continued = self.registers.flag(false);
        let (left, condition) = (self.enter(label, Some(continued))?, condition(self)?);
        self.emit(Instruction::Turn { condition, park: left });
        body(self)?;
        self.close(open);
        self.emit(Instruction::Repeat { park: continued, start });
        self.end_label(open, left);
        Ok(())
    }

    fn count(
        &mut self,
        label: &Json,
        variable: Value,
        range: [&Json; 3],
        body: &Json,
    ) -> Result<()> {
        let variable = variable.expect(Type::Int64)?;
        // All the lanes that are still in the loop are active when these change.
        let [counter, stop, step] = [(); 3].map(|()| self.registers.temporary());
        for (to, json) in [counter, stop, step].into_iter().zip(range) {
            let a = self.integer(json)?;
            self.emit(Instruction::Arithmetic { op: Arithmetic::Copy, to, a, b: a });
        }
        let known_step = range[2][1].as_i64().filter(|&it| range[2][0] == "int64" && it != 0);
        if known_step.is_none() {
            let zero = self.registers.constant(0);
            self.require(
                Test::NotEqual,
                [step, zero],
                vec!["a range cannot have a step of 0".into()],
            );
        }
        let condition = |this: &mut Self| {
            Ok(match known_step {
                Some(1..) => Condition::Test(Test::Less, counter, stop),
                Some(_) => Condition::Test(Test::Less, stop, counter),
                None => Condition::Flag(this.is_short_of(counter, stop, step)),
            })
        };
        self.repeat(label, condition, |this| {
            this.copy(variable, Value::of_word(Type::Int64, counter));
            let op = Arithmetic::SaturatingAdd;
            this.emit(Instruction::Arithmetic { op, to: counter, a: counter, b: step });
            this.body(body)
        })
    }

    /// Whether a counter has yet to reach `stop`, in the direction of `step`.
    fn is_short_of(&mut self, counter: Word, stop: Word, step: Word) -> Flag {
        let zero = self.registers.constant(0);
        let mut compare = |test, words| {
            let value = self.compare(test, words, self.apart());
            self.flag_of(value)
        };
        let (rises, is_below) =
            (compare(Test::Less, [zero, step]), compare(Test::Less, [counter, stop]));
        let differs = compare(Test::NotEqual, [counter, stop]);
        self.emit(Instruction::Logic { op: Logic::Equal, to: rises, a: rises, b: is_below });
        self.emit(Instruction::Logic { op: Logic::And, to: rises, a: rises, b: differs });
        rises
    }

    fn raise(&mut self, parts: &[Json]) -> Result<()> {
        at_most(parts.len(), limits::MESSAGE_PARTS, "parts in a message")?;
        let mut message = Vec::new();
        for part in parts {
            message.push(if part.is_string() {
                text(part)?.into()
            } else {
                let value = self.expression(part)?;
                Part::Value(value.kind, self.word_of(value))
            });
        }
        let zero = self.registers.constant(0);
        self.require(Test::NotEqual, [zero; 2], message);
        Ok(())
    }
}
