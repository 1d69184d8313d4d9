//! The files of a compressed Zarr v3 store, for whoever writes them.

use std::{borrow::Cow, collections::HashMap, fmt::Display, sync::Arc};

use bytes::Bytes;
use halocline_core::{Attrs, Error, Labels, Region, Result, Schema, ensure, error, limits};
use serde_json::{Value, json};
use zarrs::{
    array::{Array, ArrayToBytesCodecTraits, CodecOptions},
    storage::store::MemoryStore,
};

use super::{
    collection::Beside,
    group::{Group, checksum_codec, plain_codec, root},
};
use crate::{FileSums, grid};

/// Smaller chunks share a file.
const LONE_CHUNK_BYTES: u64 = 1 << 20;
/// The most that a shard holds, and a part of several files.
const PART_BYTES: u64 = 16 << 20;
/// Past this many chunks, a shard's index costs a reader more than the chunk that it wants.
const SHARD_CHUNKS: u64 = 1 << 14;
/// The most that such chunks are joined to.
const JOINED_CHUNK_BYTES: u64 = 64 << 10;

/// An array and its coordinates as keys and bytes, which are the same whenever they are made.
pub struct ZarrStore {
    pub(super) group: Group,
    /// Lends its codecs, and stores nothing.
    encoder: Array<MemoryStore>,
    cell_bytes: usize,
}

/// One file of an array's cells.
pub struct ZarrFile {
    /// Its path in the store.
    pub key: String,
    /// What it holds.
    pub bytes: Bytes,
    /// What [`ZarrStore::description`] needs to know of it.
    pub sums: FileSums,
}

impl ZarrStore {
    /// Describes an array. The files of its cells do not depend on its labels.
    pub fn new(name: &str, schema: &Schema, labels: &Labels) -> Result<Self> {
        Self::among(name, schema, (labels, &Beside::default()))
    }

    /// The same, in a store that has other variables.
    pub(super) fn among(name: &str, schema: &Schema, labels: (&Labels, &Beside)) -> Result<Self> {
        let (files, codecs) = encoding(schema);
        let group = Group::new(name, schema, labels, files, codecs)?;
        let metadata = serde_json::from_value(group.array.metadata.clone()).map_err(unfit)?;
        let encoder = Array::new_with_metadata(Arc::new(MemoryStore::new()), "/", metadata);
        Ok(Self { group, encoder: encoder.map_err(unfit)?, cell_bytes: schema.dtype.size() })
    }

    /// Boxes of whole files that cover the array, none larger than [`limits::READ_BYTES`]. Where
    /// there is room they are as long as the cluster's `tile`, which is decoded whole for any of
    /// its cells.
    pub fn parts(&self, tile: &[u64]) -> Vec<Region> {
        let (array, size) = (&self.group.array, self.cell_bytes);
        let (shape, mut sides) = (array.region.shape(), array.chunks.clone());
        for (axis, tile) in grid::clip(tile, &shape).into_iter().enumerate() {
            let (wanted, room) =
                (tile.div_ceil(sides[axis]), limits::READ_BYTES / grid::bytes(&sides, size));
            sides[axis] *= if wanted <= room { wanted } else { 1 << room.ilog2() };
        }
        grid::pieces(&array.region, &grid::join(&sides, &shape, size, PART_BYTES)).collect()
    }

    /// The index of each file that a region touches.
    pub fn files(&self, region: &Region) -> impl Iterator<Item = Vec<u64>> + use<> {
        grid::touched(region, &self.group.array.chunks).points()
    }

    /// The path in the store of the file at `index`.
    pub fn key(&self, index: &[u64]) -> String {
        self.group.array.key(index)
    }

    /// One file, from one of [`Self::parts`] and its cells.
    pub fn encode(&self, index: &[u64], (part, cells): (&Region, &[u8])) -> Result<ZarrFile> {
        let (array, size, encoder) = (&self.group.array, self.cell_bytes, &self.encoder);
        let region = grid::cells(index, &array.chunks, &array.region);
        let is_whole =
            part.contains(&region) && cells.len() as u64 == grid::bytes(&part.shape(), size);
        ensure!(
            is_whole,
            Invalid,
            "{} bytes for {:?} are no part of the export",
            cells.len(),
            part.0
        );
        let lies_together = (1..part.rank()).all(|axis| part.0[axis] == region.0[axis]);
        let whole = if lies_together && region.shape() == array.chunks {
            let start = part.place(&region.start()) as usize * size;
            Cow::Borrowed(&cells[start..][..grid::bytes(&array.chunks, size) as usize])
        } else {
            grid::padded((part, cells), &region, &array.chunks, size).into()
        };
        // Callers spread the files over the cores.
        let options = CodecOptions::default().with_concurrent_target(1);
        let (shape, dtype) = (encoder.chunk_shape(index).map_err(unfit)?, encoder.data_type());
        let encoded =
            encoder.codecs().encode(whole.into(), &shape, dtype, encoder.fill_value(), &options);
        let bytes = Bytes::from(encoded.map_err(unfit)?.into_owned());
        let sums = FileSums::of(&bytes).expect("a chunk and an index end with a checksum");
        Ok(ZarrFile { key: array.key(index), bytes, sums })
    }

    /// Every other file, in the order to write them: coordinates, manifests, and last the metadata.
    /// It is refused unless `written` has the checksum of every file of cells, by its index.
    pub fn description(
        mut self,
        written: &HashMap<Vec<u64>, FileSums>,
    ) -> Result<Vec<(String, Bytes)>> {
        let mut files = self.own_description(written)?;
        files.push(root([&self.group], &Attrs::new()));
        Ok(files)
    }

    /// Those, less the root's metadata.
    pub(super) fn own_description(
        &mut self,
        written: &HashMap<Vec<u64>, FileSums>,
    ) -> Result<Vec<(String, Bytes)>> {
        let all = self.group.array.indices();
        let files: Vec<_> = all.points().filter_map(|index| written.get(&index).copied()).collect();
        let left = all.cells() - files.len() as u64;
        ensure!(left == 0, Invalid, "{left} files of the export are unwritten");
        Ok(self.group.export(&files))
    }
}

fn unfit(cause: impl Display) -> Error {
    error!(Invalid, "the array cannot be written as Zarr: {cause}")
}

/// The cells in each file, and the codecs that encode them.
fn encoding(schema: &Schema) -> (Vec<u64>, Value) {
    let (shape, size) = (schema.region.shape(), schema.dtype.size());
    let blosc = json!({"cname": "lz4", "clevel": 5, "shuffle": "shuffle", "typesize": size, "blocksize": 0});
    let codecs =
        json!([plain_codec(), {"name": "blosc", "configuration": blosc}, checksum_codec()]);
    let mut chunks = grid::divide(&grid::clip(&schema.chunks, &shape), size, limits::READ_BYTES);
    let shard_of = |chunks: &[u64]| grid::join(chunks, &shape, size, PART_BYTES);
    if grid::bytes(&shard_of(&chunks), 1) / grid::bytes(&chunks, 1) > SHARD_CHUNKS {
        chunks = grid::join(&chunks, &shape, size, JOINED_CHUNK_BYTES);
    }
    let shard = shard_of(&chunks);
    if grid::bytes(&chunks, size) >= LONE_CHUNK_BYTES || shard == chunks {
        return (chunks, codecs);
    }
    let sharding = json!({
        "chunk_shape": chunks,
        "codecs": codecs,
        "index_codecs": [plain_codec(), checksum_codec()],
        "index_location": "end",
    });
    (shard, json!([{"name": "sharding_indexed", "configuration": sharding}]))
}
