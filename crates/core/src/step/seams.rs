//! How a grid's edges meet, as a step describes it. `docs/operations/seams.md` defines each field.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Operand;

/// The names that one dimension has in a model's arrays, such as `xt` and `xu`. An array has one.
pub type Names = Vec<String>;

/// The edges of a grid, and the place of an array on it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Seams {
    /// How the edges meet.
    pub grid: Topology,
    /// The lengths of the dimensions that have seams. One that a selection has cut must be here.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub sizes: BTreeMap<String, u64>,
    /// Where on its cells the array lies, which a fold needs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub point: Option<CellPoint>,
    /// The direction of the vector's component that the array is, if it is one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub component: Option<Direction>,
    /// The other component, which takes its place beyond a rotated seam.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub other: Option<Operand>,
}

/// A kind of grid.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Topology {
    /// Dimensions that wrap round.
    Periodic(Vec<Wrapping>),
    /// `x` wraps round, and the last row of `y` is folded onto itself about a `T` or an `F` point.
    Tripolar { y: Names, x: Names, pivot: CellPoint },
    /// The faces along `dim`, each with its neighbours.
    Faces { dim: String, y: Staggered, x: Staggered, links: Vec<FaceLinks> },
}

/// The name of a face's dimension, for each place on a cell at which arrays lie along it.
pub type Staggered = BTreeMap<Stagger, String>;

/// A place on a cell along one dimension, in half cells from its start.
#[allow(missing_docs)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stagger {
    Left,
    Center,
    Right,
}

/// A dimension that wraps round.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Wrapping {
    /// Its names.
    pub dim: Names,
    /// How far its coordinate goes in one round, which a derivative needs unless its steps are equal.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub period: Option<f64>,
}

/// A place on a cell: its centre, the middle of its east or north side, or its north-east corner.
#[allow(missing_docs)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CellPoint {
    T,
    U,
    V,
    F,
}

/// One of a face's two directions.
#[allow(missing_docs)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    Y,
    X,
}

/// A neighbour as xgcm has it: its number, its direction that crosses the seam, and whether that is
/// reversed, so that two starts or two ends meet.
pub type FaceLink = (usize, Direction, bool);

/// A face's neighbours at the start and at the end of each direction.
#[allow(missing_docs)]
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FaceLinks {
    pub y: [Option<FaceLink>; 2],
    pub x: [Option<FaceLink>; 2],
}
