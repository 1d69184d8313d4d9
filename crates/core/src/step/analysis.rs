//! The arguments of functions by name, of steps that move cells, and of those that need whole lines.

#![allow(missing_docs, reason = "`docs/operations.md` defines each step and its arguments")]

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Operand, WrittenCoord, one};
use crate::{Closed, Edge, Fold, Label, Method, QuantileMethod};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Apply {
    pub function: String,
    #[serde(default)]
    pub others: Vec<Operand>,
    /// How many of the others come before the step's input.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub position: Option<usize>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RunProgram {
    pub program: serde_json::Value,
    #[serde(default)]
    pub output: usize,
    #[serde(default)]
    pub others: Vec<Operand>,
    /// Of the core dimensions that no input has, or of a window.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub sizes: BTreeMap<String, u64>,
    /// With these, the core dimensions are those of a window around each cell.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub edges: BTreeMap<String, Edge>,
    /// How the grid's edges meet.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seams: Option<Box<super::Seams>>,
    /// The dimensions along which a window ends at its own cell.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub trailing: Vec<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recur: Option<Recurrence>,
}

/// Makes a program a step along a dimension.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Recurrence {
    pub dim: String,
    /// How many of its last inputs take its first outputs from the step before.
    pub states: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Dot {
    pub other: Operand,
    pub dims: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Take {
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub indices: BTreeMap<String, Indices>,
    /// Lists that are found as `sel` finds one label. Each is named for its dimension.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub labels: Vec<WrittenCoord>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub method: Option<Method>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tolerance: Option<Label>,
    /// The one dimension that replaces theirs, if the lists are read side by side.
    pub points: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged, expecting = "indices are a list of whole numbers, or base64 text of int64")]
pub enum Indices {
    Base64(String),
    List(Vec<i64>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pad {
    pub dim: String,
    pub before: u64,
    pub after: u64,
    #[serde(default)]
    pub mode: PadMode,
    pub fill_value: Option<super::Literal>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PadMode {
    #[default]
    Constant,
    Edge,
    Wrap,
    Reflect,
    Symmetric,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Interp {
    /// Each is named for one of the array's dimensions. All lie along the same one of the result's.
    pub coords: Vec<WrittenCoord>,
    #[serde(default)]
    pub method: InterpMethod,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum InterpMethod {
    #[default]
    Linear,
    Nearest,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Coarsen {
    pub windows: BTreeMap<String, u64>,
    pub fold: Fold,
    /// Whether the last block may be short.
    #[serde(default)]
    pub pad: bool,
    /// Whether a short last block is left out.
    #[serde(default)]
    pub trim: bool,
    pub min_count: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Quantile {
    pub q: Vec<f64>,
    #[serde(default)]
    pub dims: Vec<String>,
    pub by: Option<String>,
    #[serde(default)]
    pub method: QuantileMethod,
    #[serde(default = "one")]
    pub window: u64,
    #[serde(default)]
    pub center: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Polyfit {
    pub dim: String,
    pub deg: usize,
    pub by: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Transform {
    pub dim: String,
    pub target_data: Operand,
    /// The levels, as the coordinate of the dimension that replaces `dim`.
    pub target: WrittenCoord,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bins {
    pub fold: Fold,
    pub keys: Vec<BinKey>,
    #[serde(default)]
    pub dims: Vec<String>,
    pub min_count: Option<u64>,
    /// Whether integers stay integers.
    #[serde(default)]
    pub exact: bool,
}

/// An array whose cells say which bin each cell is in. It has either labels or edges.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BinKey {
    pub of: Operand,
    /// The dimension of its bins.
    pub dim: String,
    pub labels: Option<Vec<f64>>,
    pub edges: Option<Vec<super::Literal>>,
    #[serde(default)]
    pub closed: Closed,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RollingExp {
    pub dim: String,
    pub alpha: f64,
    pub fold: Fold,
    #[serde(default)]
    pub min_weight: f64,
}

/// The arguments of a reduction that may weigh its cells.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Weighted {
    pub dims: Vec<String>,
    pub by: Option<String>,
    pub weights: Option<Operand>,
    pub ddof: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Regrid {
    pub dims: Vec<String>,
    pub rows: Operand,
    pub columns: Operand,
    pub weights: Operand,
    /// The name and length of each dimension that takes the place of `dims`.
    pub to: Vec<(String, u64)>,
}
