//! Samples of an array, ready to draw.

use halocline_core::DType;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Some of a version's cells on a grid, with all that labels them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Sample {
    /// The array's name.
    pub name: String,
    /// Its version.
    pub version: u64,
    /// Its `long_name` attribute, or nothing.
    pub long_name: String,
    /// Its `units` attribute, or nothing.
    pub units: String,
    /// The columns, from the left.
    pub x: Axis,
    /// The rows, from the top. A history has one.
    pub y: Axis,
    /// Where it is on every other dimension.
    pub fixed: Vec<Fixed>,
    /// The type of a cell.
    #[schema(value_type = String)]
    pub dtype: DType,
    /// Base64 of the cells, row after row.
    pub cells: String,
}

/// A sample in colour.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Map {
    /// The cells.
    #[serde(flatten)]
    pub sample: Sample,
    /// What the colours mean.
    pub scale: Scale,
    /// Base64 of a byte for each cell: its place among the scale's colours, or 255 if it is missing.
    pub shades: String,
}

/// One side of a picture.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Axis {
    /// The dimension. Null if the picture has one cell here, for want of a dimension.
    pub dim: Option<String>,
    /// The units of its coordinate, unless that has dates.
    pub units: String,
    /// How many cells the box has along it.
    pub length: u64,
    /// Those that were sampled.
    pub indices: Vec<u64>,
    /// The coordinate of each, or else its index.
    pub labels: Vec<String>,
    /// Round values to mark.
    pub ticks: Vec<Tick>,
}

/// A mark on an axis or a scale.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Tick {
    /// How far along it is, from 0 to 1.
    pub at: f64,
    /// Its text.
    pub label: String,
}

/// A dimension that a picture does not span.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Fixed {
    /// Its name.
    pub dim: String,
    /// The index that is shown.
    pub index: u64,
    /// Its coordinate there with any units, or else the index.
    pub label: String,
}

/// Colours for values. Those beyond an end take that end's colour.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Scale {
    /// The value of the first colour.
    pub min: f64,
    /// That of the last.
    pub max: f64,
    /// The least and the greatest finite value in the sample, if it has any.
    pub extremes: Option<[f64; 2]>,
    /// Red, green and blue.
    pub colours: Vec<[u8; 3]>,
    /// Round values to mark.
    pub ticks: Vec<Tick>,
}
