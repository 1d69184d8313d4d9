//! An array as a read-only Zarr group, for serving over HTTP.

use bytes::Bytes;
use halocline_core::{Labels, Region, Result, Schema};
use serde_json::json;

use super::{
    collection::Beside,
    group::{Group, plain_codec},
};
use crate::grid;

/// Enough that a request is worth its round trip, and little enough to fetch for one cell.
const CHUNK_BYTES: u64 = 4 << 20;

/// Answers the keys of a Zarr v3 group that holds one array, uncompressed, and its coordinates.
pub struct ZarrView {
    group: Group,
    cell_bytes: usize,
}

/// What a key holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ZarrItem {
    /// Metadata, or a chunk of a coordinate.
    Bytes(Bytes),
    /// These cells of the array, counted from 0. Read them, then [`ZarrView::pad`] them.
    Cells(Region),
}

impl ZarrView {
    /// Describes an array. `labels` are `schema`'s.
    pub fn new(name: &str, schema: &Schema, labels: &Labels) -> Result<Self> {
        let (shape, size) = (schema.region.shape(), schema.dtype.size());
        let divided = grid::divide(&grid::clip(&schema.chunks, &shape), size, CHUNK_BYTES);
        let chunks = grid::clip(&grid::join(&divided, &shape, size, CHUNK_BYTES), &shape);
        let labels = (labels, &Beside::default());
        let group = Group::new(name, schema, labels, chunks, json!([plain_codec()]))?;
        Ok(Self { group, cell_bytes: size })
    }

    /// What is under a key such as `zarr.json` or `sst/c/0/1/0`, if anything.
    pub fn get(&self, key: &str) -> Option<ZarrItem> {
        let cells = self.group.array.chunk(key).map(ZarrItem::Cells);
        cells.or_else(|| self.group.get(key).map(ZarrItem::Bytes))
    }

    /// The chunk for the cells of a [`ZarrItem::Cells`]. Zarr's chunks are whole even at the edges.
    pub fn pad(&self, region: &Region, cells: Bytes) -> Bytes {
        let chunks = &self.group.array.chunks;
        if region.shape() == *chunks {
            return cells;
        }
        grid::padded((region, &cells), region, chunks, self.cell_bytes).into()
    }
}
