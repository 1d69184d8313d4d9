//! Runs a program's instructions for one batch of lines.

use std::{fmt::Write, mem, sync::Arc};

use super::{
    Input,
    inputs::Reader,
    mask::{LANES, Mask},
    own::Rows,
    sorting::Keys,
    turns::Turns,
    words::{Operand, Words},
};
use crate::{
    code::{Array, Condition, Flag, Instruction, Part, Program, Type, Word},
    functions::{Function, Room},
    operations::{Arithmetic, Held, Once, Test},
};

/// Why a batch has stopped.
pub enum Stop {
    /// Every lane has ended or failed.
    Ended,
    /// It has done the work that it was allowed.
    Paused,
    /// Its lanes together need too much scratch: this many rows.
    Crowded(usize),
}

/// Why an instruction has had no effect.
enum Obstacle {
    /// It fails for this lane, and for no lower one.
    Fails(usize),
    Stop(Stop),
}

pub struct Batch {
    pub program: Arc<Program>,
    pub words: Words,
    pub flags: Vec<Mask>,
    pub readers: Vec<Reader>,
    pub own: Vec<Rows>,
    pub turns: Turns,
    pub keys: Keys,
    pub room: Box<(Room, [[u64; LANES]; 3], [u64; LANES])>,
    /// The words that the scratch of all the lanes may have, which is also one line's limit.
    pub scratch_limit: usize,
    pub scratch_rows: usize,
    pub pitch: usize,
    pub next: usize,
    pub active: Mask,
    /// The lanes below any that has failed. Only the lowest failure is reported, so the others stop.
    pub alive: Mask,
    /// The lanes that a sort which has paused has yet to do.
    pub unsorted: Option<Mask>,
    pub failure: Option<(usize, String)>,
    /// A count of instructions, in which slow ones weigh more.
    pub work: u64,
}

impl Batch {
    #[inline(always)]
    pub fn run(&mut self, inputs: &[Input], most_work: u64) -> Stop {
        let program = self.program.clone();
        while self.work < most_work {
            self.work += 1;
            let at = self.next;
            self.next += 1;
            match self.execute(&program.instructions[at], inputs) {
                Ok(()) => {}
                Err(Obstacle::Fails(lane)) => {
                    let message = self.message(&program.notes[at].message, lane);
                    self.fail(lane, &message);
                    self.next = at;
                }
                Err(Obstacle::Stop(stop)) => return stop,
            }
            if self.active.is_empty() {
                self.next = program.exits[at];
            }
        }
        Stop::Paused
    }

    #[inline(always)]
    fn execute(&mut self, instruction: &Instruction, inputs: &[Input]) -> Result<(), Obstacle> {
        let active = self.active;
        match *instruction {
            Instruction::Arithmetic { op, to, a, b } => self.words.compute(op, to, [a, b], active),
            Instruction::Compare { test, to, a, b } => {
                let holds = self.words.compare(test, [a, b], active);
                *self.flag(to) = *self.flag(to) & !active | holds;
            }
            Instruction::Logic { op, to, a, b } => {
                let holds = self.flag(a).zip(*self.flag(b), |a, b| op.apply(a, b));
                *self.flag(to) = *self.flag(to) & !active | holds & active;
            }
            Instruction::Blend { to, test, a, b } => {
                self.words.blend(to, self.flags[test.0 as usize], [a, b], active);
            }
            Instruction::Call { function, to, arguments } => self.call(function, to, arguments),
            Instruction::Require { test, a, b } => self.require(test, [a, b])?,
            Instruction::Index { to, index, length } => self.index(to, index, length)?,
            Instruction::Load { to, array, index, length } => {
                self.require(Test::IsIndex, [index, length])?;
                self.load(to, array, index, inputs);
            }
            Instruction::Store { own, index, length, value } => {
                self.require(Test::IsIndex, [index, length])?;
                let (index, value) =
                    (self.words.read(index, active), self.words.read(value, active));
                self.own[own].store(index, (&mut self.words, value), active);
            }
            Instruction::Resize { own, length, new } => self.resize(own, length, new)?,
            Instruction::Charge { turns } => {
                match self.words.read(turns, active) {
                    Operand::Shared(count) => self.turns.take(count, active),
                    row => self.turns.take_each(active, |lane| self.words.lane(row, lane)),
                }
                self.check_turns();
            }
            Instruction::Sort { .. } | Instruction::Argsort { .. } | Instruction::Select { .. } => {
                let waiting = self.unsorted.take().unwrap_or(active);
                let rest = self.sort_some(*instruction, inputs, waiting);
                if !rest.is_empty() {
                    (self.unsorted, self.next) = (Some(rest), self.next - 1);
                }
            }
            Instruction::Branch { condition, park } | Instruction::Turn { condition, park } => {
                self.active = match condition {
                    Condition::Flag(test) => active & *self.flag(test),
                    Condition::Test(test, a, b) => self.words.compare(test, [a, b], active),
                };
                *self.flag(park) = *self.flag(park) | active & !self.active;
                if matches!(instruction, Instruction::Turn { .. }) {
                    self.turns.take(1, self.active);
                    self.check_turns();
                }
            }
            Instruction::Switch { park } => self.active = mem::replace(self.flag(park), active),
            Instruction::Join { park } => self.active = active | mem::take(self.flag(park)),
            Instruction::Leave { park } => {
                (*self.flag(park), self.active) = (*self.flag(park) | active, Mask::NONE);
            }
            Instruction::Repeat { park, start } => {
                (self.active, self.next) = (active | mem::take(self.flag(park)), start);
            }
            Instruction::End => return Err(Obstacle::Stop(Stop::Ended)),
        }
        Ok(())
    }

    #[inline(always)]
    fn flag(&mut self, flag: Flag) -> &mut Mask {
        &mut self.flags[flag.0 as usize]
    }

    #[inline(always)]
    fn require(&mut self, test: Test, operands: [Word; 2]) -> Result<(), Obstacle> {
        let fails = self.active & !self.words.compare(test, operands, self.active);
        if fails.is_empty() { Ok(()) } else { Err(Obstacle::Fails(fails.first().unwrap_or(0))) }
    }

    #[inline(always)]
    fn check_turns(&mut self) {
        if let Some(lane) = self.turns.first_past_limit(self.alive) {
            let limit = self.turns.limit();
            self.fail(lane, &format!("it has not ended after {limit} turns of its loops"));
        }
    }

    #[inline(always)]
    fn index(&mut self, to: Word, index: Word, length: Word) -> Result<(), Obstacle> {
        let (words, active) = (&mut self.words, self.active);
        if let (Operand::Shared(index), Operand::Shared(length)) =
            (words.read(index, active), words.read(length, active))
        {
            let index = Arithmetic::FromEnd.apply(Once(index, length));
            if (0..length as i64).contains(&(index as i64)) {
                words.share(to, index, active);
                return Ok(());
            }
        }
        self.require(Test::IsIndexFromEnd, [index, length])?;
        self.words.compute(Arithmetic::FromEnd, to, [index, length], active);
        Ok(())
    }

    #[inline(always)]
    fn load(&mut self, to: Word, array: Array, index: Word, inputs: &[Input]) {
        let (words, active) = (&mut self.words, self.active);
        match (array, words.read(index, active)) {
            (Array::Input(nth), index) => {
                self.readers[nth].load(inputs[nth], index, (words, to), active)
            }
            (Array::Own(nth), index) => self.own[nth].load(index, (words, to), active),
            (Array::Table(nth), Operand::Shared(index)) => {
                words.share(to, self.program.tables[nth][index as usize], active);
            }
            (Array::Table(nth), Operand::Row(first)) => {
                let (table, indices) = (&self.program.tables[nth], *words.row(first));
                let row = words.row_to_write(to, active);
                active.each_lane(|lane| row[lane] = table[indices[lane] as usize]);
            }
        }
    }

    #[inline(always)]
    fn call(&mut self, function: Function, to: Word, arguments: [Word; 3]) {
        let (words, active, (room, packed, results)) =
            (&mut self.words, self.active, &mut *self.room);
        let mut operands = [Operand::Shared(0); 3];
        for (operand, word) in operands.iter_mut().zip(arguments) {
            *operand = words.read(word, active);
        }
        if let [Operand::Shared(a), Operand::Shared(b), Operand::Shared(c)] = operands {
            (packed[0][0], packed[1][0], packed[2][0]) = (a, b, c);
            function.apply(room, packed, &mut results[..1]);
            self.work += 4;
            return words.share(to, results[0], active);
        }
        let count = active.count();
        let is_dense = active.is_within(Mask::below(count));
        for (packed, &operand) in packed.iter_mut().zip(&operands[..function.arity()]) {
            match operand {
                Operand::Shared(word) => packed[..count].fill(word),
                Operand::Row(first) if is_dense => {
                    packed[..count].copy_from_slice(&words.row(first)[..count])
                }
                Operand::Row(first) => {
                    let (row, mut nth) = (words.row(first), 0);
                    active.each_lane(|lane| (packed[nth % LANES], nth) = (row[lane], nth + 1));
                }
            }
        }
        let (row, mut nth) = (words.row_to_write(to, active), 0);
        if is_dense {
            function.apply(room, packed, &mut row[..count]);
        } else {
            function.apply(room, packed, &mut results[..count]);
            active.each_lane(|lane| (row[lane], nth) = (results[nth % LANES], nth + 1));
        }
        self.work += count as u64;
    }

    #[inline(always)]
    fn resize(&mut self, own: usize, length: Word, new: Word) -> Result<(), Obstacle> {
        let active = self.active;
        let lengths = [self.words.read(length, active), self.words.read(new, active)];
        let mut longest = 0;
        match lengths[1] {
            Operand::Shared(length) => longest = length,
            row => active.each_lane(|lane| longest = longest.max(self.words.lane(row, lane))),
        }
        let longest = longest.min(self.scratch_limit as u64 + 1) as usize;
        if longest > self.own[own].count() && !self.grow(own, longest).map_err(Obstacle::Stop)? {
            return Ok(());
        }
        self.own[own].clear_gains(&self.words, lengths, longest, active);
        self.work += longest as u64
            - self.words.lane(lengths[0], active.first().unwrap_or(0)).min(longest as u64);
        self.words.compute(Arithmetic::Copy, length, [new; 2], active);
        Ok(())
    }

    /// Gives a scratch array more rows, or fails the only lane.
    ///
    /// An array has as many rows as any lane has needed. While they all fit together, so does each
    /// lane. Otherwise the lines are run again in fewer lanes, and so only a lone line can fail.
    fn grow(&mut self, own: usize, count: usize) -> Result<bool, Stop> {
        let (rows, limit) = (self.scratch_rows + count - self.own[own].count(), self.scratch_limit);
        if rows * self.pitch > limit {
            if self.pitch > 1 {
                return Err(Stop::Crowded(rows));
            }
            self.fail(0, &format!("its arrays need more than the limit of {limit} cells"));
            return Ok(false);
        }
        if self.own[own].words_for(count) > self.own[own].capacity() {
            let scratch = &mut self.own[self.program.outputs.len()..];
            let spare = |it: &Rows| it.capacity().saturating_sub(it.words_for(it.count()));
            if scratch.iter().map(spare).sum::<usize>() > limit / 4 {
                scratch.iter_mut().for_each(Rows::shrink);
            }
        }
        self.own[own].grow(count);
        self.scratch_rows = rows;
        Ok(true)
    }

    /// Notes that a lane has failed at the present instruction, and stops it and all higher lanes.
    #[cold]
    fn fail(&mut self, lane: usize, message: &str) {
        let place = self.program.notes[self.next - 1].place.map(|it| &self.program.places[it]);
        let message = place.map_or_else(|| message.into(), |place| format!("{place}: {message}"));
        (self.failure, self.alive) = (Some((lane, message)), Mask::below(lane));
        for lanes in self.flags.iter_mut().chain([&mut self.active]) {
            *lanes = *lanes & self.alive;
        }
    }

    #[cold]
    fn message(&self, parts: &[Part], lane: usize) -> String {
        let mut message = String::new();
        for part in parts {
            let (kind, word) = match part {
                Part::Text(text) => {
                    message.push_str(text);
                    continue;
                }
                &Part::Value(kind, word) => (kind, self.words.get(word, lane)),
            };
            let written = match kind {
                Type::Bool => write!(message, "{}", if word == 0 { "False" } else { "True" }),
                Type::Int64 => write!(message, "{}", i64::of(word)),
                _ if f64::of(word).is_nan() => write!(message, "nan"),
                Type::Float32 => write!(message, "{:?}", f32::of(word)),
                Type::Float64 => write!(message, "{:?}", f64::of(word)),
            };
            written.expect("a string takes any text");
        }
        message
    }
}
