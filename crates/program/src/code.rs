//! A verified program: flat instructions over numbered registers.
//!
//! A *word* register holds a number in each lane: an int64, or the bits of a float64. A float32 is
//! held as the float64 that equals it. A *flag* register holds a bool in each lane, as one bit.
//!
//! An instruction acts on the *active* lanes. Those that take another path are *parked* in a flag
//! register, until the instruction where the paths meet.

use std::fmt;

use halocline_core::{DType, Digest};
use serde::{Deserialize, Serialize};

use crate::{
    functions::Function,
    operations::{Arithmetic, Logic, Test},
};

/// The type of a value.
#[allow(missing_docs)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Type {
    Bool,
    Int64,
    Float32,
    Float64,
}

impl Type {
    /// The cells that hold it.
    pub fn dtype(self) -> DType {
        match self {
            Self::Bool => DType::Bool,
            Self::Int64 => DType::Int64,
            Self::Float32 => DType::Float32,
            Self::Float64 => DType::Float64,
        }
    }

    pub(crate) fn is_float(self) -> bool {
        self.dtype().is_float()
    }
}

impl fmt::Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.dtype().fmt(f)
    }
}

/// An input or an output.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameter {
    /// What errors call it.
    #[serde(default, skip_serializing)]
    pub name: String,
    /// The type of its cells.
    #[serde(rename = "type")]
    pub kind: Type,
    /// Its core dimensions, as places among the program's.
    #[serde(default)]
    pub dims: Vec<usize>,
}

/// A program that has been verified. What it serialises is what its [key](Self::key) hashes.
#[derive(Debug, Default, Serialize)]
pub struct Program {
    /// The names of its core dimensions.
    #[serde(skip)]
    pub dims: Vec<String>,
    /// Its inputs.
    pub inputs: Vec<Parameter>,
    /// Its outputs.
    pub outputs: Vec<Parameter>,
    pub(crate) tables: Vec<Vec<u64>>,
    /// The registers that hold the size of each dimension, and the length of each array.
    pub(crate) sizes: Vec<Word>,
    pub(crate) input_lengths: Vec<Word>,
    pub(crate) own_lengths: Vec<Word>,
    /// What each register holds when a line starts.
    pub(crate) words: Vec<Start>,
    pub(crate) flags: Vec<bool>,
    pub(crate) instructions: Vec<Instruction>,
    /// For each instruction, where to go if it leaves no lane active: the end of its body.
    pub(crate) exits: Vec<usize>,
    /// For each instruction, what to say if it fails.
    #[serde(skip)]
    pub(crate) notes: Vec<Note>,
    #[serde(skip)]
    pub(crate) places: Vec<String>,
    #[serde(skip)]
    pub(crate) key: Option<Digest>,
}

/// Raise it when any instruction gives other results, so that stored work is not reused.
const REVISION: u32 = 1;

impl Program {
    /// A hash of what it computes. Names, places and messages are left out.
    pub fn key(&self) -> Digest {
        self.key.unwrap_or_else(|| Digest::by_names(&(REVISION, self)))
    }

    /// About the nanoseconds that it takes to go once through its instructions, for one line.
    pub fn cost(&self) -> u64 {
        let cost = |instruction: &Instruction| match instruction {
            Instruction::Call { .. } => 100,
            _ => 1,
        };
        self.instructions.iter().map(cost).sum::<u64>().div_ceil(10)
    }

    /// Whether a line may go through any instruction more than once.
    pub fn loops(&self) -> bool {
        self.instructions.iter().any(|it| matches!(it, Instruction::Repeat { .. }))
    }
}

/// A register of numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Word(pub u32);

/// A register of bools.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Flag(pub u32);

/// How a word register starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Start {
    /// It is never written.
    Constant(u64),
    /// The same, but it is known only once the sizes are.
    Size,
    /// A variable, which starts as 0.
    Zero,
    /// It is written before it is read, and no lane reads it after waiting for others.
    Temporary,
}

/// An array, by its place among those of its kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Array {
    Input(usize),
    Table(usize),
    /// The outputs, and then the scratch arrays. Their cells are words, and a bool is 0 or 1.
    Own(usize),
}

/// Where it gives a result, the inactive lanes keep what they had, unless that is a temporary word.
#[derive(Clone, Copy, Debug, Serialize)]
pub enum Instruction {
    Arithmetic {
        op: Arithmetic,
        to: Word,
        a: Word,
        b: Word,
    },
    Compare {
        test: Test,
        to: Flag,
        a: Word,
        b: Word,
    },
    Logic {
        op: Logic,
        to: Flag,
        a: Flag,
        b: Flag,
    },
    Blend {
        to: Word,
        test: Flag,
        a: Word,
        b: Word,
    },
    Call {
        function: Function,
        to: Word,
        arguments: [Word; 3],
    },
    /// Fails the lanes for which the test does not hold.
    Require {
        test: Test,
        a: Word,
        b: Word,
    },
    /// Python's rule for an index.
    Index {
        to: Word,
        index: Word,
        length: Word,
    },
    Load {
        to: Word,
        array: Array,
        index: Word,
        length: Word,
    },
    Store {
        own: usize,
        index: Word,
        length: Word,
        value: Word,
    },
    /// Changes an array's length, which is not to be negative, and clears the new cells.
    Resize {
        own: usize,
        length: Word,
        new: Word,
    },
    /// Takes this many turns.
    Charge {
        turns: Word,
    },
    Sort {
        own: usize,
        length: Word,
        is_float: bool,
    },
    Argsort {
        own: usize,
        array: Array,
        length: Word,
        is_float: bool,
    },
    Select {
        to: [Word; 2],
        array: Array,
        length: Word,
        rank: Word,
        is_float: bool,
    },
    /// Parks the lanes for which a condition does not hold.
    Branch {
        condition: Condition,
        park: Flag,
    },
    /// Exchanges the active lanes with the parked ones.
    Switch {
        park: Flag,
    },
    /// Makes the parked lanes active too.
    Join {
        park: Flag,
    },
    /// Parks the active lanes.
    Leave {
        park: Flag,
    },
    /// Parks the lanes for which a loop's condition does not hold. The others take a turn.
    Turn {
        condition: Condition,
        park: Flag,
    },
    /// Joins the lanes that have continued, and goes to a loop's start if any lane is active.
    Repeat {
        park: Flag,
        start: usize,
    },
    End,
}

/// Whether a branch is taken, or a loop goes on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Condition {
    Flag(Flag),
    Test(Test, Word, Word),
}

/// What an instruction says if it fails.
#[derive(Debug, Default)]
pub struct Note {
    pub place: Option<usize>,
    pub message: Vec<Part>,
}

#[derive(Clone, Debug)]
pub enum Part {
    Text(std::sync::Arc<str>),
    Value(Type, Word),
}

impl From<&str> for Part {
    fn from(text: &str) -> Self {
        Self::Text(text.into())
    }
}
