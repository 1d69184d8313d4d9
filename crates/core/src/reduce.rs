//! Totals along an axis: the upward half of a scan's tree.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::DType;

/// A reduction. Group `g`'s result lies `g` cells from the start of the domain on the axis. There are
/// never more groups than cells, so it lies in a brick of the input.
///
/// A mean of floats with no groups has two more results, which only a planner asks for: its
/// [sum](Self::SUM) and its [count](Self::COUNT). So one reading gives both.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reduce {
    /// What it gives.
    pub fold: ReduceKind,
    /// The type that it gives.
    pub output: DType,
    /// The axis.
    pub axis: usize,
    /// A result is missing unless it has this many values. Only a float result can be.
    pub min_count: u64,
    /// The group of each cell of the domain along the axis. With none, all are in group 0.
    pub groups: Option<Arc<[u32]>>,
}

impl Reduce {
    /// How many cells past a mean its sum lies.
    pub const SUM: u64 = 1;
    /// How many cells past a mean its count lies.
    pub const COUNT: u64 = 2;
}

/// A [`Fold`], or several sums that one reading gives.
#[allow(missing_docs)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReduceKind {
    Sum,
    Mean,
    Min,
    Max,
    Count,
    Joint(Joint),
}

impl From<Fold> for ReduceKind {
    fn from(fold: Fold) -> Self {
        match fold {
            Fold::Sum => Self::Sum,
            Fold::Mean => Self::Mean,
            Fold::Min => Self::Min,
            Fold::Max => Self::Max,
            Fold::Count => Self::Count,
        }
    }
}

/// A reduction whose total has several *parts*. Its inputs have one float type, and it gives float64.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Joint {
    /// What the parts are for.
    pub statistic: Statistic,
    /// Whether its inputs are the parts of earlier totals. Otherwise they are values, and any weights.
    pub takes_parts: bool,
    /// What it makes of a total.
    pub gives: Gives,
}

/// `docs/operations/reductions.md` defines each, with its parts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Statistic {
    /// A weighted mean.
    Average,
    /// A variance.
    Variance {
        /// The bits of the float64 that is taken from the count.
        ddof: u64,
    },
}

impl Statistic {
    /// How many parts its total has.
    pub fn parts(self) -> u8 {
        if self == Self::Average { 2 } else { 4 }
    }
}

/// The results of a [`Joint`] reduction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Gives {
    /// The statistic. With no groups, part `n` also lies `n + 1` cells past that.
    Statistic,
    /// One part alone.
    Part(u8),
}

/// What a reduction or a rolling window gives. Missing cells are left out.
#[allow(missing_docs)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fold {
    Sum,
    Mean,
    Min,
    Max,
    Count,
}
