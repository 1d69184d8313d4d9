//! Arrays and their versions.

use std::{collections::BTreeMap, fmt, str::FromStr};

use halocline_core::{Attrs, DType, Error, Field, Keys, Protect, Region, Schema, Step, error};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Labels;

/// An array's dimensions, type and chunk grid.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ArraySchema {
    /// The name of each axis.
    pub dims: Vec<String>,
    /// The length of each axis.
    pub shape: Vec<u64>,
    /// The type of a cell, by NumPy's name.
    #[schema(value_type = String, example = "float32")]
    pub dtype: DType,
    /// The chunk length on each axis.
    pub chunks: Vec<u64>,
    /// Cell `x` is in chunk `(grid_origin + x) / chunk`.
    pub grid_origin: Vec<u64>,
}

impl From<&Schema> for ArraySchema {
    fn from(schema: &Schema) -> Self {
        let Schema { dims, dtype, region, chunks, .. } = schema.shown();
        Self { dims, shape: region.shape(), dtype, chunks, grid_origin: region.start() }
    }
}

impl From<&ArraySchema> for Schema {
    fn from(schema: &ArraySchema) -> Self {
        Self {
            dims: schema.dims.clone(),
            dtype: schema.dtype,
            region: Region::of_shape(&schema.shape).plus(&schema.grid_origin),
            chunks: schema.chunks.clone(),
            dropped: 0,
        }
    }
}

/// The array that some steps would make.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Planned {
    /// What it would be.
    #[serde(flatten)]
    pub schema: ArraySchema,
    /// The cells that it lies over, of the array whose grid it has. A dimension that it drops has one.
    pub source_box: Ranges,
    /// The stages of its job, in order.
    pub stages: Vec<PlannedStage>,
    /// Its coordinates and attributes, if they were asked for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub labels: Option<Labels>,
    /// The hash of each coordinate, for an `expect` step, if they were asked for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hashes: Option<BTreeMap<String, String>>,
}

/// One pass over the bricks. Sizes are estimates, before compression, for one copy of its output.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PlannedStage {
    /// What it reads, then the steps that it computes.
    pub operations: Vec<String>,
    /// Cells read from disks.
    pub bytes_read: u64,
    /// Cells written to disks.
    pub bytes_written: u64,
    /// Carries, halos and other arrays' cells that pass between bricks.
    pub bytes_sent: u64,
}

/// One version of an array.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ArrayInfo {
    /// The array's name.
    pub name: String,
    /// Counted from 1 for each name, and never reused.
    pub version: u64,
    /// What it is.
    #[serde(flatten)]
    pub schema: ArraySchema,
    /// The size of its cells, uncompressed.
    pub bytes: u64,
    /// The size of one copy on disk.
    pub stored_bytes: u64,
    /// `parity` if any of it has that, and otherwise `copies`.
    #[serde(default = "copies")]
    #[schema(value_type = String)]
    pub protection: Protect,
    /// What its copies and parity take on all disks, without rims. Left out of lists and jobs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub disk_bytes: Option<u64>,
    /// About what its rims add to all its copies, once it has them. Left out of lists and jobs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rim_bytes: Option<u64>,
    /// The lengths of a whole brick, which is kept in one file.
    pub brick_shape: Vec<u64>,
    /// The lengths of a whole tile, which is the least that a read decodes.
    pub tile_shape: Vec<u64>,
    /// Who made it.
    pub user: String,
    /// When it was committed.
    pub created_ms: u64,
    /// How it was made.
    pub made_by: Origin,
    /// The version whose cells it brought back, if a restore made it.
    pub restored_from: Option<u64>,
    /// Its attributes. Left out of lists and jobs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub attrs: Option<Attrs>,
    /// The key of each dimension that has one. Left out of lists and jobs.
    #[serde(default, skip_serializing_if = "Keys::is_empty")]
    #[schema(value_type = Object, example = json!({"obs": {"labels": ["time", "station"], "given": true}}))]
    pub keys: Keys,
}

fn copies() -> Protect {
    Protect::Copies
}

/// Where a version's cells come from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Origin {
    /// A client sent them.
    Upload,
    /// The nodes read them from files.
    Import {
        /// The first few of the URLs or patterns that were given.
        sources: Vec<String>,
        /// The number of files.
        files: u64,
        /// The variable, if one was named.
        variable: Option<String>,
        /// Whether the files have a valid range that was applied.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        has_valid_range: bool,
        /// The chunks that the files were found not to store, if there are any.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        absent_chunks: Option<u64>,
    },
    /// The nodes made synthetic sea temperatures.
    Generate {
        /// The same seed and shape give the same cells.
        seed: u64,
        /// The kind of data. It is left out if it is `simple`.
        #[serde(default, skip_serializing_if = "Field::is_default")]
        #[schema(value_type = Option<String>)]
        field: Field,
    },
    /// Some were appended to the version before, or replaced its own.
    Edit {
        /// That version.
        version: u64,
        /// Where the new cells are.
        ranges: Ranges,
    },
    /// A job computed them.
    Derive {
        /// The array that it read.
        source: String,
        /// The version that it read.
        version: u64,
        /// What it did. Each `open` has the version that it read.
        #[schema(value_type = Vec<Object>)]
        steps: Vec<Step>,
        /// Whether `steps` is empty only because they are too large to show here.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        steps_left_out: bool,
    },
}

/// A box: `[start, stop]`, half-open, on each axis. In a URL it is written `0:10,5:8`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Ranges(pub Vec<[u64; 2]>);

impl From<&Region> for Ranges {
    fn from(region: &Region) -> Self {
        Self(region.0.iter().map(|range| [range.start, range.end]).collect())
    }
}

impl From<&Ranges> for Region {
    fn from(ranges: &Ranges) -> Self {
        ranges.0.iter().map(|&[start, stop]| start..stop).collect()
    }
}

impl fmt::Display for Ranges {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let axes: Vec<_> = self.0.iter().map(|[start, stop]| format!("{start}:{stop}")).collect();
        f.write_str(&axes.join(","))
    }
}

impl FromStr for Ranges {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let range = |axis: &str| {
            let (start, stop) = axis.split_once(':')?;
            Some([start.parse().ok()?, stop.parse().ok()?])
        };
        let ranges = text.split_terminator(',').map(range).collect::<Option<_>>();
        ranges.map(Self).ok_or_else(|| error!(Invalid, "write box {text:?} like 0:10,5:8"))
    }
}

/// Asks for a Zarr URL.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct UrlRequest {
    /// How long it works: a day unless given, and at most 30 days.
    pub expires_in_seconds: Option<u64>,
}

/// What re-reading every copy of a version found.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Verification {
    /// The version's bricks.
    pub bricks: u64,
    /// Copies that match their hashes.
    pub copies_good: u64,
    /// Copies that are missing or do not match. They are queued for repair.
    pub copies_damaged: u64,
    /// Copies on nodes that did not answer.
    pub copies_unreachable: u64,
    /// Bricks with no good copy.
    pub bricks_lost: u64,
}
