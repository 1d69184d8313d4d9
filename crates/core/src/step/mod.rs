//! What a user asks for: the JSON form of a plan.

mod analysis;
mod operand;
mod seams;
mod select;
mod windows;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

pub use self::{
    analysis::{
        Apply, BinKey, Bins, Coarsen, Dot, Indices, Interp, InterpMethod, Pad, PadMode, Polyfit,
        Quantile, Recurrence, Regrid, RollingExp, RunProgram, Take, Transform, Weighted,
    },
    operand::{Cells, Literal, Operand, Values, WrittenCoord},
    seams::{
        CellPoint, Direction, FaceLink, FaceLinks, Names, Seams, Stagger, Staggered, Topology,
        Wrapping,
    },
    select::{IndexRange, Label, LabelRange, Lookup, Method, Pick},
    windows::{MissingTaps, Rolling, RollingVariance, RollingWindow, Weights},
};
use crate::{Attrs, DType};

/// One step of a request, such as `{"op": "cumsum", "dim": "time"}`.
/// It acts on the result of the step before, and the first on the request's source.
/// `docs/operations.md` defines each step and its arguments.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "op", rename_all = "snake_case", deny_unknown_fields)]
pub enum Step {
    /// Turns to another stored array.
    Open {
        source: String,
        version: Option<u64>,
    },
    /// Turns to the result of an earlier step.
    Recall {
        step: usize,
    },
    /// Turns to cells that come with the plan.
    Values(Values),
    Isel {
        ranges: BTreeMap<String, Pick<i64, IndexRange>>,
    },
    Sel {
        ranges: BTreeMap<String, Pick<Label, LabelRange>>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        method: Option<Method>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        tolerance: Option<Label>,
    },
    Cumsum {
        dim: String,
        #[serde(default)]
        missing: Missing,
        dtype: Option<DType>,
        #[serde(default)]
        reverse: bool,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        reset: Option<Operand>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        by: Option<String>,
    },
    Cummax {
        dim: String,
    },
    Cummin {
        dim: String,
    },
    Ffill {
        dim: String,
        limit: Option<u64>,
    },
    Bfill {
        dim: String,
        limit: Option<u64>,
    },
    Smooth {
        dims: Vec<String>,
        #[serde(default = "one")]
        passes: u32,
        #[serde(default)]
        periodic: Vec<String>,
        #[serde(default = "one")]
        center_weight: f64,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        seams: Option<Box<Seams>>,
    },
    InterpolateNa {
        dim: String,
        max_gap: Option<Label>,
        limit: Option<u64>,
        #[serde(default = "yes")]
        use_coordinate: bool,
    },
    Rolling(Rolling),
    RollingVar(RollingVariance),
    RollingStd(RollingVariance),
    Shift {
        dim: String,
        by: i64,
        fill_value: Option<Operand>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        seams: Option<Box<Seams>>,
    },
    Diff {
        dim: String,
        #[serde(default = "one")]
        n: u32,
        #[serde(default)]
        label: Side,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        seams: Option<Box<Seams>>,
    },
    Differentiate {
        coord: String,
        #[serde(default = "one")]
        edge_order: u8,
        datetime_unit: Option<String>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        seams: Option<Box<Seams>>,
    },
    Integrate(Integral),
    CumulativeIntegrate(Integral),
    /// Changes nothing, and refuses an array that is not as described.
    Expect {
        dtype: Option<DType>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        dims: Option<Vec<String>>,
        #[serde(default)]
        sizes: BTreeMap<String, u64>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        coords: Option<BTreeMap<String, Vec<String>>>,
        #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
        hashes: BTreeMap<String, String>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        attrs: Option<Attrs>,
        #[serde(default)]
        last: Vec<WrittenCoord>,
    },
    Stencil(Weights),
    Sum(Totals),
    Mean(Totals),
    Min(Totals),
    Max(Totals),
    Count(Totals),
    Add(Binary),
    Subtract(Binary),
    Multiply(Binary),
    Divide(Binary),
    Power(Binary),
    Hypot(Binary),
    Minimum(Binary),
    Maximum(Binary),
    Equal(Binary),
    NotEqual(Binary),
    Less(Binary),
    LessEqual(Binary),
    Greater(Binary),
    GreaterEqual(Binary),
    And(Binary),
    Or(Binary),
    Xor(Binary),
    Negative {},
    Abs {},
    Sqrt {},
    Invert {},
    Isnull {},
    Notnull {},
    Where {
        cond: Operand,
        other: Option<Operand>,
    },
    Fillna {
        value: Operand,
        by: Option<String>,
    },
    Clip {
        min: Option<Operand>,
        max: Option<Operand>,
    },
    Astype {
        dtype: DType,
    },
    Rename {
        names: BTreeMap<String, String>,
    },
    DropVars {
        names: Vec<String>,
    },
    AssignAttrs {
        attrs: Attrs,
    },
    DropAttrs {},
    KeepAttrs {
        of: Operand,
    },
    Apply(Apply),
    Isin {
        values: Vec<Literal>,
    },
    Coordinate {
        name: String,
    },
    Positions {},
    Size {
        dim: String,
    },
    Transpose {
        dims: Vec<String>,
    },
    Chunk {
        chunks: BTreeMap<String, i64>,
    },
    ExpandDims {
        dim: String,
        #[serde(default = "one")]
        size: u64,
    },
    Concat {
        others: Vec<Operand>,
        dim: String,
    },
    Take(Take),
    Stride {
        dim: String,
        by: i64,
    },
    Roll {
        dim: String,
        by: i64,
        #[serde(default)]
        roll_coords: bool,
    },
    Pad(Pad),
    Interp(Interp),
    Coarsen(Coarsen),
    Quantile(Quantile),
    Argmax {
        dim: String,
    },
    Argmin {
        dim: String,
    },
    Idxmax {
        dim: String,
    },
    Idxmin {
        dim: String,
    },
    Polyfit(Polyfit),
    Transform(Transform),
    Bins(Bins),
    Cumprod {
        dim: String,
        #[serde(default = "yes")]
        skipna: bool,
    },
    RollingExp(RollingExp),
    Cumidxmax {
        dim: String,
    },
    Cumidxmin {
        dim: String,
    },
    Var(Weighted),
    Std(Weighted),
    Average(Weighted),
    Regrid(Regrid),
    Run(RunProgram),
    Dot(Dot),
}

impl Step {
    /// Its description of the grid's edges, if it has one.
    pub fn seams(&self) -> Option<&Seams> {
        match self {
            Self::Smooth { seams, .. }
            | Self::Shift { seams, .. }
            | Self::Diff { seams, .. }
            | Self::Differentiate { seams, .. }
            | Self::Rolling(Rolling { seams, .. })
            | Self::RollingVar(RollingVariance { seams, .. })
            | Self::RollingStd(RollingVariance { seams, .. })
            | Self::Stencil(Weights { seams, .. })
            | Self::Run(RunProgram { seams, .. }) => seams.as_deref(),
            _ => None,
        }
    }
}

/// The trapezoidal rule along a coordinate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Integral {
    /// A coordinate of one dimension, or a dimension that has none.
    pub coord: String,
    /// What times are measured in. Seconds, unless given.
    pub datetime_unit: Option<String>,
}

fn one<T: From<u8>>() -> T {
    T::from(1)
}

fn yes() -> bool {
    true
}

/// The arguments of a function of two cells.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Binary {
    /// The second argument.
    pub other: Operand,
    /// Whether `other` comes first instead.
    #[serde(default)]
    pub reflected: bool,
    /// Groups, such as `time.month`. Each cell meets the cell of `other` that has its group's label.
    pub by: Option<String>,
}

/// The arguments of a reduction.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Totals {
    /// The dimensions that go. With none, all do, or with `by` that of the groups.
    pub dims: Vec<String>,
    /// Groups, such as `time.month`, which each get a result.
    pub by: Option<String>,
    /// A sum is missing unless it has this many values: 1 unless given.
    pub min_count: Option<u64>,
}

/// Which of two neighbours gives their difference its label.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Side {
    /// The later.
    #[default]
    Upper,
    /// The earlier.
    Lower,
}

/// What a running total does with missing cells.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Missing {
    /// They add nothing. The output is missing until the first value.
    #[default]
    Skip,
    /// They add nothing, and stay missing.
    Keep,
    /// They count as zero.
    Zero,
    /// Everything after one is missing.
    Propagate,
}
