//! Hands out registers. Temporaries are a stack, so a long program needs few.

use std::collections::BTreeMap;

use super::Value;
use crate::code::{Flag, Start, Type, Word};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Register {
    Word(Word),
    Flag(Flag),
}

#[derive(Default)]
pub struct Allocator {
    pub words: Vec<Start>,
    pub flags: Vec<bool>,
    constants: BTreeMap<u64, Word>,
    truths: [Option<Flag>; 2],
    /// Temporaries, words that keep their inactive lanes, and flags.
    stacks: [Vec<u32>; 3],
    taken: Mark,
}

/// How many registers of each stack are in use.
#[derive(Clone, Copy, Default)]
pub struct Mark([usize; 3]);

impl Allocator {
    pub fn word(&mut self, start: Start) -> Word {
        self.words.push(start);
        Word(self.words.len() as u32 - 1)
    }

    /// A flag that has no other use.
    pub fn flag(&mut self, start: bool) -> Flag {
        self.flags.push(start);
        Flag(self.flags.len() as u32 - 1)
    }

    pub fn constant(&mut self, word: u64) -> Word {
        if !self.constants.contains_key(&word) {
            let register = self.word(Start::Constant(word));
            self.constants.insert(word, register);
        }
        self.constants[&word]
    }

    pub fn truth(&mut self, truth: bool) -> Flag {
        let flag = self.truths[usize::from(truth)].unwrap_or_else(|| self.flag(truth));
        *self.truths[usize::from(truth)].insert(flag)
    }

    pub fn variable(&mut self, kind: Type) -> Value {
        let register = match kind {
            Type::Bool => Register::Flag(self.flag(false)),
            _ => Register::Word(self.word(Start::Zero)),
        };
        Value { kind, register }
    }

    pub fn temporary(&mut self) -> Word {
        Word(self.take(0, |this| this.word(Start::Temporary).0))
    }

    /// A temporary that can be written in several branches.
    pub fn shared_temporary(&mut self) -> Word {
        Word(self.take(1, |this| this.word(Start::Zero).0))
    }

    pub fn temporary_flag(&mut self) -> Flag {
        Flag(self.take(2, |this| this.flag(false).0))
    }

    pub fn temporary_flags(&self) -> Vec<Flag> {
        self.stacks[2].iter().copied().map(Flag).collect()
    }

    fn take(&mut self, stack: usize, new: impl FnOnce(&mut Self) -> u32) -> u32 {
        let nth = self.taken.0[stack];
        if nth == self.stacks[stack].len() {
            let register = new(self);
            self.stacks[stack].push(register);
        }
        self.taken.0[stack] += 1;
        self.stacks[stack][nth]
    }

    pub fn mark(&self) -> Mark {
        self.taken
    }

    /// Frees the temporaries that were taken since the mark.
    pub fn release(&mut self, mark: Mark) {
        self.taken = mark;
    }
}
