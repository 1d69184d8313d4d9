//! A brick's *boundary*: the bands along its edges that other bricks' windows reach.

use halocline_core::{DType, Digest, Region, copy_cells};
use halocline_kernels::tile;
use halocline_store::Buffer;

use crate::wire::Fingerprints;

pub struct Boundary {
    /// Those of the whole brick.
    pub fingerprints: Fingerprints,
    pub bands: Vec<Band>,
}

pub struct Band {
    pub region: Region,
    pub cells: Buffer,
}

impl Band {
    pub fn blank(region: Region, dtype: DType) -> Self {
        Self { cells: Buffer::new(region.cells() as usize * dtype.size()), region }
    }
}

impl Boundary {
    /// The hash of its cells.
    pub fn hash(&self) -> Digest {
        Digest::of_value(&Vec::from_iter(self.bands.iter().map(|band| tile::hash(&band.cells))))
    }

    pub fn bytes(&self) -> usize {
        let cells: usize = self.bands.iter().map(|band| band.cells.len()).sum();
        cells + size_of_val(&self.fingerprints.0[..])
    }

    /// A copy of some cells. None unless they all lie in one band.
    pub fn cut(&self, region: &Region, dtype: DType) -> Option<Buffer> {
        let band = self.bands.iter().find(|band| band.region.contains(region))?;
        let mut part = Band::blank(region.clone(), dtype);
        copy_cells((&band.region, &band.cells), (region, &mut part.cells), dtype.size());
        Some(part.cells)
    }
}
