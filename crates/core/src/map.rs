//! Functions of single cells.

use arrayvec::ArrayString;
use serde::{Deserialize, Serialize};

use crate::DType;

/// One function, applied to every cell.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Map {
    /// Which.
    pub function: Function,
    /// The type of its arguments, but for the bool that comes first in [`Function::Where`].
    pub input: DType,
    /// Its arguments. Each that is not a constant is the operator's next input.
    pub constants: Vec<Option<Scalar>>,
}

/// One function of a [chain](crate::Action::Chain).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Link {
    /// What it does.
    pub map: Map,
    /// The places of its inputs among the chain's inputs, followed by its links.
    pub inputs: Vec<usize>,
}

/// One cell's little-endian bytes, followed by zeros.
pub type Scalar = [u8; 8];

/// `docs/operations/elementwise.md` defines each. Comparisons and `IsNull` give bools, and all others but `Cast`
/// give their arguments' type.
#[allow(missing_docs)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Function {
    /// Not of bools. Integers wrap.
    Add,
    Subtract,
    Multiply,
    Negative,
    Abs,
    /// Of floats only.
    Divide,
    Sqrt,
    Hypot,
    Power,
    IsNull,
    /// Missing if either is.
    Minimum,
    Maximum,
    Equal,
    NotEqual,
    Less,
    LessEqual,
    /// Of bools and integers.
    And,
    Or,
    Xor,
    Invert,
    /// The second argument where the first is true, and elsewhere the third.
    Where,
    /// The first argument, or the second where that is missing. Of floats only.
    FillNa,
    Cast(DType),
    /// Given `[v0, v1, x0, x1, x]`, the value at `x` on the line through two points, unless they are
    /// further apart than the float64 with these bits. Of floats only.
    Interpolate {
        widest: u64,
    },
    /// One of the kernels' table of functions, of float64, int64 or uint64.
    Named {
        name: ArrayString<24>,
        revision: u32,
    },
    /// An int64 or a uint64 as a float64. It fails if that would round it.
    Unrounded,
    /// Given a value and a float that is no greater, a digit of how many floats lie between them. It is
    /// missing unless all higher digits are 0. Of float64 only.
    Digit(Digit),
    /// Given a float and a count, the float that lies so many of these digits above it. Of float64 only.
    AddDigits(Digit),
}

/// A digit of a float's place among all floats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digit {
    /// The bits below it.
    pub shift: u8,
    /// Whether only the values of float32 count.
    pub is_narrow: bool,
}

impl Digit {
    /// Its width.
    pub const BITS: u8 = 16;
}

impl Map {
    /// The type that it gives.
    pub fn output(&self) -> DType {
        use Function::*;
        match self.function {
            IsNull | Equal | NotEqual | Less | LessEqual => DType::Bool,
            Cast(dtype) => dtype,
            Unrounded => DType::Float64,
            _ => self.input,
        }
    }
}
