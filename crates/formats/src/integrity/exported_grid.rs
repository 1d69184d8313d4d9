//! The chunk grid of an exported array, which neither Zarr nor NetCDF can express.
//!
//! Sums of floats depend on it. It is one of an export's [records](super::records), and an import
//! sends it among the attributes, from which the cluster takes it.

use halocline_core::{Attrs, Result, Schema, ensure, limits};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

/// Where an array's chunks began and ended.
#[derive(Serialize, Deserialize)]
pub struct ExportedGrid {
    shape: Vec<u64>,
    chunks: Vec<u64>,
    origin: Vec<u64>,
}

impl ExportedGrid {
    pub(crate) const KEY: &str = "halocline:grid";

    /// The axis that an exported scalar is given, since an array stores at least one.
    pub(crate) const SCALAR_AXIS: &str = "halocline:scalar";

    pub(crate) fn record(Schema { region, chunks, .. }: &Schema) -> (String, Value) {
        let grid = Self { shape: region.shape(), chunks: chunks.clone(), origin: region.start() };
        (Self::KEY.into(), json!(grid))
    }

    /// Removes the record from some attributes.
    pub fn take(attrs: &mut Attrs) -> Option<Self> {
        serde_json::from_value(attrs.shift_remove(Self::KEY)?).ok()
    }

    /// Puts a new array on the grid that it had, if it is all of one export and nothing more. A
    /// scalar's axis is hidden again.
    pub fn restore(grid: Option<Self>, schema: Schema) -> Result<Schema> {
        let shape = schema.region.shape();
        if schema.dims == [Self::SCALAR_AXIS] && shape == [1] {
            return Ok(Schema { dropped: 1, ..schema });
        }
        let Some(Self { chunks, origin, .. }) = grid.filter(|grid| grid.shape == shape) else {
            return Ok(schema);
        };
        let schema = Schema::new(schema.dims, schema.dtype, &shape, chunks)?;
        let has_room =
            origin.iter().zip(&shape).all(|(&start, len)| start <= limits::AXIS_CELLS - len);
        ensure!(
            origin.len() == shape.len() && has_room,
            Invalid,
            "no array has the origin {origin:?}"
        );
        Ok(Schema { region: schema.region.plus(&origin), ..schema })
    }
}
