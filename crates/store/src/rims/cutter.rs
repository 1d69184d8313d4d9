//! Cutting a rim's slices from tiles as they pass.

use std::sync::Arc;

use bytes::Bytes;
use halocline_core::{DType, Packing, Rim, Tiling, copy_cells};
use halocline_kernels::tile;
use halocline_platform::Host;

use super::{Slice, Slices};
use crate::{Buffer, Store};

/// Collects the slices of one brick's tiles, in any order. It does no I/O.
pub struct RimCutter {
    rim: Rim,
    dtype: DType,
    tiling: Tiling,
    keeps_cells: bool,
    compress: bool,
    host: Arc<dyn Host>,
    slices: Slices,
    buffers: [Buffer; 2],
}

impl RimCutter {
    /// Unless it `keeps_cells`, it finds only the slices' hashes.
    pub fn new(
        store: &Store,
        rim: Rim,
        (dtype, tiling): (DType, Tiling),
        keeps_cells: bool,
    ) -> Self {
        let (compress, host) = (store.compress, store.platform.host.clone());
        let (slices, buffers) = Default::default();
        Self { rim, dtype, tiling, keeps_cells, compress, host, slices, buffers }
    }

    /// The most memory that its slices can come to.
    pub fn memory_bytes(&self) -> u64 {
        let cells: u64 = self.rim.0.iter().map(|side| side.of(&self.tiling.region).cells()).sum();
        if self.keeps_cells { cells * self.dtype.size() as u64 } else { 0 }
    }

    /// Cuts the tile at this position, whose cells some of these packings may have made.
    pub fn cut(&mut self, position: &[u64], cells: &[u8], packings: &[Packing]) {
        let ([part, scratch], size) = (&mut self.buffers, self.dtype.size());
        let whole = self.tiling.tile(position);
        for side in self.rim.sides_at(&self.tiling.region, &whole) {
            let region = side.of(&whole);
            let part = part.reset(region.cells() as usize * size);
            copy_cells((&whole, cells), (&region, part), size);
            self.host.computed("rim", part);
            let encoded = self.keeps_cells.then(|| {
                let (shape, into) = (region.shape(), scratch.reset(tile::bound(part.len())));
                let len =
                    tile::encode_with(self.dtype, &shape, part, self.compress, packings, into);
                Bytes::copy_from_slice(&into[..len])
            });
            let slice = Slice { hash: tile::hash(part), encoded: encoded.unwrap_or_default() };
            self.slices.insert((side, position.to_vec()), slice);
        }
    }

    /// The slices of all the tiles that it has cut.
    pub fn finish(self) -> Slices {
        self.slices
    }
}
