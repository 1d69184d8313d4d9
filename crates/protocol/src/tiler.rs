//! An upload's parts as tiles in their stored form.
//!
//! A client then holds and sends only compressed cells, and a node need not encode them.

use halocline_core::{DType, Layout, Packing, Region, Result, copy_cells, ensure};
use halocline_kernels::tile;
use serde::{Deserialize, Serialize};

use crate::Buffer;

/// A slab is joined from tiles until it has this many cells.
const SLAB_CELLS: u64 = 1 << 18;

/// Cuts and encodes the cells of one upload. Regions count from the first cell that is sent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tiler {
    /// How the array is cut into bricks and tiles.
    pub layout: Layout,
    /// Where in the array the first cell that is sent belongs.
    pub origin: Vec<u64>,
    /// The type of a cell.
    pub dtype: DType,
    /// Whether the cluster stores tiles compressed.
    pub compress: bool,
}

impl Tiler {
    /// The bytes of a region's cells.
    pub fn bytes(&self, region: &Region) -> u64 {
        region.cells() * self.dtype.size() as u64
    }

    /// Cuts a part between tiles, along the axis that gives the most slabs no thinner than `grain`.
    pub fn slabs(&self, part: &Region, grain: &[u64]) -> Vec<Region> {
        let tiling = self.layout.tiling(&part.plus(&self.origin));
        let along = |axis: usize| {
            let least = grain[axis].max(SLAB_CELLS.div_ceil(part.cells() / part.len(axis)));
            let step = least.div_ceil(self.layout.cuts[axis].tile);
            let tiles = tiling.positions().0[axis].clone();
            let slab = |first: u64| {
                let last = tiles.end.min(first + step) - 1;
                let cells = tiling.span(axis, first).start..tiling.span(axis, last).end;
                tiling.region.with(axis, cells).minus(&self.origin)
            };
            tiles.clone().step_by(step as usize).map(slab).collect()
        };
        (0..part.rank()).rev().map(along).max_by_key(Vec::len).unwrap_or_else(|| vec![part.clone()])
    }

    /// The tiles of one of a part's slabs, from cells that hold it. Those of all its slabs, in any
    /// order, make the part.
    pub fn encode(
        &self,
        part: &Region,
        slab: &Region,
        (held, cells): (&Region, &[u8]),
        packings: &[Packing],
    ) -> Result<Vec<u8>> {
        let (wanted, got) = (self.bytes(held), cells.len() as u64);
        ensure!(got == wanted, Invalid, "cells {:?} must have {wanted} bytes, not {got}", held.0);
        ensure!(held.contains(slab), Invalid, "cells {:?} lack {:?}", held.0, slab.0);
        let (room, held) = (self.bytes(slab) as usize / 2, held.plus(&self.origin));
        let (tiling, slab) =
            (self.layout.tiling(&part.plus(&self.origin)), slab.plus(&self.origin));
        let (dtype, mut sent) = (self.dtype, Vec::with_capacity(room));
        let (mut plain, mut scratch) = (Buffer::default(), Buffer::default());
        for position in tiling.touching(&slab).points() {
            let tile = tiling.tile(&position);
            let own = plain.reset(self.bytes(&tile) as usize);
            copy_cells((&held, cells), (&tile, own), dtype.size());
            normalise(dtype, own);
            let room = scratch.reset(tile::bound(own.len()));
            let len = tile::encode_with(dtype, &tile.shape(), own, self.compress, packings, room);
            let (hash, encoded) = (tile::hash(own), &room[..len]);
            // Bytes are their length and then themselves, and serde would copy them one by one.
            let head = (tiling.positions().place(&position), hash, encoded.len());
            sent = postcard::to_extend(&head, sent)?;
            sent.extend_from_slice(encoded);
        }
        Ok(sent)
    }
}

/// Makes every true cell of a boolean array 1, since any byte but 0 means true.
pub fn normalise(dtype: DType, cells: &mut [u8]) {
    if dtype == DType::Bool {
        cells.iter_mut().for_each(|cell| *cell = 1.min(*cell));
    }
}
