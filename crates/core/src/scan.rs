//! Running totals, fills and extremes.

use serde::{Deserialize, Serialize};

use crate::{DType, Missing};

/// A scan along one axis.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scan {
    /// What it accumulates.
    pub kind: ScanKind,
    /// The axis.
    pub axis: usize,
    /// Whether it runs from the axis's end to its start.
    pub reverse: bool,
}

/// The way that a scan or a user's step with states goes through an array.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Course {
    /// The axis.
    pub axis: usize,
    /// Whether it runs from the axis's end to its start.
    pub reverse: bool,
}

/// What a scan accumulates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ScanKind {
    /// A running total.
    Sum {
        /// The rule for missing cells.
        missing: Missing,
        /// A float type for floats, uint64 for unsigned integers, and otherwise int64.
        output: DType,
        /// Whether a second input, of bools, marks the cells that start a new sum.
        resets: bool,
    },
    /// The greatest value so far.
    Max,
    /// The least value so far.
    Min,
    /// The nearest value. Floats only.
    Fill {
        /// How many cells away it may be.
        limit: Option<u64>,
    },
    /// A running product. Floats only.
    Product {
        /// Whether missing cells are left out. Otherwise all after one is missing.
        skipna: bool,
    },
    /// A running total of float64 that shrinks at each step.
    Decay {
        /// The bits of the float64 that it is multiplied by.
        factor: u64,
    },
}

impl ScanKind {
    /// Whether each result is one of its input's cells.
    pub fn only_moves(self) -> bool {
        matches!(self, Self::Max | Self::Min | Self::Fill { .. })
    }
}
