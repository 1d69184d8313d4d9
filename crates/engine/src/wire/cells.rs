//! Stored cells on their way between nodes.

use std::ops::Range;

use bytes::Bytes;
use halocline_catalog::Version;
use halocline_core::{BrickId, DType, Digest, Region, Result, TILE_CELLS, Tiling, ensure};
use halocline_kernels::tile;
use halocline_store::{Buffer, Contents, Entry, Manifest};
use serde::{Deserialize, Serialize};

/// Whole tiles in one request: a millisecond or two of work, and at most 8 MiB.
const BATCH_TILES: u64 = 16;
pub const BATCH_BYTES: u64 = BATCH_TILES * TILE_CELLS * 4;

/// The tiles of a stored brick that `cells` touches, in runs that one request can carry.
pub fn batches(stored: &Tiling, cells: &Region) -> impl Iterator<Item = Range<u64>> + use<> {
    // A thin array has tiles of a few cells, and must not cost a round trip for every sixteen.
    let run = (BATCH_TILES * TILE_CELLS / stored.largest_tile()).min(64 * BATCH_TILES);
    let count = stored.touching(cells).cells();
    (0..count).step_by(run as usize).map(move |first| first..count.min(first + run))
}

/// A manifest, and each of its bricks with all its tiles.
pub type WholeShard = (Manifest, Vec<(Contents, Vec<EncodedCells>)>);

/// A piece of work that any node can do, any number of times.
#[derive(Clone, Serialize, Deserialize)]
pub struct Chore {
    /// What [`Outside::perform`](crate::Outside::perform) is to do.
    pub work: Bytes,
    /// The cells that it needs: no more than one read may have.
    pub cells: Option<(Box<Version>, Region)>,
}

/// A way to name a stored brick.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Named {
    Entry(Entry),
    InManifest { manifest: Digest, brick: BrickId },
}

/// A box of cells, compressed for the network.
#[derive(Clone, Serialize, Deserialize)]
pub struct EncodedCells {
    pub hash: Digest,
    pub encoded: Bytes,
}

impl EncodedCells {
    pub fn pack(dtype: DType, region: &Region, cells: &[u8], compress: bool) -> Self {
        let encoded = encode(dtype, &region.shape(), cells, compress);
        Self { hash: tile::hash(cells), encoded }
    }

    pub fn unpack(&self, dtype: DType, region: &Region, cells: &mut Buffer) -> Result<()> {
        let cells = cells.reset(region.cells() as usize * dtype.size());
        tile::decode(dtype, &region.shape(), &self.encoded, cells)?;
        ensure!(
            tile::hash(cells) == self.hash,
            Corrupt,
            "cells from another node failed their checksum"
        );
        Ok(())
    }
}

pub(super) fn encode(dtype: DType, shape: &[u64], cells: &[u8], compress: bool) -> Bytes {
    let mut encoded = vec![0; tile::bound(cells.len())];
    let len = tile::encode(dtype, shape, cells, compress, &mut encoded);
    encoded.truncate(len);
    encoded.into()
}
