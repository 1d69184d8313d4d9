//! The arguments of windows and stencils.

use serde::{Deserialize, Serialize};

use crate::{Edge, Fold, Seams};

/// The arguments of a rolling window.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rolling {
    /// The dimension that it moves along.
    pub dim: String,
    /// Its width in cells.
    pub window: u64,
    /// What it gives.
    pub fold: Fold,
    /// Whether it lies around its cell, rather than ending there.
    #[serde(default)]
    pub center: bool,
    /// A result is missing unless it has this many values: all, unless given.
    pub min_periods: Option<u64>,
    /// Whether the dimension wraps round.
    #[serde(default)]
    pub periodic: bool,
    /// How the grid's edges meet.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seams: Option<Box<Seams>>,
}

/// The arguments of a rolling variance or standard deviation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RollingVariance {
    /// The window along each of its dimensions.
    pub windows: Vec<RollingWindow>,
    /// A result is missing unless it has this many values: all, unless given.
    pub min_periods: Option<u64>,
    /// What is taken from the number of values before it divides.
    #[serde(default)]
    pub ddof: f64,
    /// How the grid's edges meet.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seams: Option<Box<Seams>>,
}

/// A window along one dimension, with the same fields as in [`Rolling`].
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RollingWindow {
    pub dim: String,
    pub window: u64,
    #[serde(default)]
    pub center: bool,
    #[serde(default)]
    pub periodic: bool,
}

/// The arguments of a weighted sum of neighbours.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Weights {
    /// The dimensions of the weights.
    pub dims: Vec<String>,
    /// Their odd length on each.
    pub shape: Vec<u64>,
    /// The weights, in C order.
    pub weights: Vec<f64>,
    /// What lies beyond the edges of each dimension.
    pub edges: Vec<Edge>,
    /// Whether missing neighbours are left out. Without `missing`, that means rescaling.
    #[serde(default)]
    pub skipna: bool,
    /// What missing neighbours do.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub missing: Option<MissingTaps>,
    /// How the grid's edges meet.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seams: Option<Box<Seams>>,
}

/// What a weighted sum of neighbours does with those that are missing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MissingTaps {
    /// They make the result missing.
    Propagate,
    /// The weights of the others are scaled back to the sum of all.
    Rescale,
    /// They take the value of the cell at the centre.
    Center,
    /// They count as zero.
    Zero,
}
