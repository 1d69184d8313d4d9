//! A brick's *boundary*: the bands along its edges that other bricks' windows reach.

use halocline_core::{DType, Digest, Region, Result, copy_cells, ensure};
use halocline_kernels::tile;
use halocline_platform::DIRECT_ALIGN;
use halocline_store::Buffer;

use crate::wire::{EncodedCells, Fingerprints, StoredTile};

pub struct Boundary {
    /// Those of the whole brick.
    pub fingerprints: Fingerprints,
    pub bands: Vec<Band>,
}

pub struct Band {
    pub region: Region,
    pub cells: Buffer,
    /// The hash that the cells had when they were made.
    hash: Digest,
}

impl Band {
    /// Cells that have just been made.
    pub fn new(region: Region, cells: Buffer) -> Self {
        Self { hash: tile::hash(&cells), region, cells }
    }

    /// Its cells under the hash that they were made with, so that changed ones cannot be unpacked.
    pub fn pack(&self, dtype: DType, compress: bool) -> EncodedCells {
        let packed = EncodedCells::pack(dtype, &self.region, &self.cells, compress);
        EncodedCells { hash: self.hash, ..packed }
    }

    pub fn unpack(packed: &EncodedCells, dtype: DType, region: Region) -> Result<Self> {
        let mut cells = Buffer::default();
        packed.unpack(dtype, &region, &mut cells)?;
        Ok(Self { region, cells, hash: packed.hash })
    }

    /// A copy of some of its cells.
    pub fn cut(&self, region: &Region, dtype: DType) -> Buffer {
        let mut part = blank(region, dtype);
        copy_cells((&self.region, &self.cells), (region, &mut part), dtype.size());
        part
    }

    /// Whether these of its cells had this hash when they were made, and so when they were checked.
    pub fn confirms(&self, region: &Region, dtype: DType, hash: Digest) -> bool {
        if *region == self.region {
            return hash == self.hash;
        }
        tile::hash(&self.cut(region, dtype)) == hash && tile::hash(&self.cells) == self.hash
    }
}

/// Room for a region's cells.
pub fn blank(region: &Region, dtype: DType) -> Buffer {
    Buffer::new(region.cells() as usize * dtype.size())
}

/// The cells of a region, from boxes that together make it up.
pub fn assemble(boxes: &[StoredTile], region: &Region, dtype: DType) -> Result<Buffer> {
    let inside = boxes.iter().filter(|it| region.contains(&it.region));
    let is_whole = inside.map(|it| it.region.cells()).sum::<u64>() == region.cells();
    ensure!(is_whole, Corrupt, "a halo from another node lacks some cells");
    let mut part = Buffer::default();
    if let [only] = boxes {
        return only.cells.unpack(dtype, region, &mut part).map(|()| part);
    }
    let mut whole = blank(region, dtype);
    for it in boxes {
        it.cells.unpack(dtype, &it.region, &mut part)?;
        copy_cells((&it.region, &part), (region, &mut whole), dtype.size());
    }
    Ok(whole)
}

impl Boundary {
    /// The hash that its cells had when they were made.
    pub fn hash(&self) -> Digest {
        Digest::of_value(&Vec::from_iter(self.bands.iter().map(|band| band.hash)))
    }

    /// The memory that it takes. Even a tiny band's buffer has room to be aligned in.
    pub fn bytes(&self) -> usize {
        let cells: usize = self.bands.iter().map(|band| band.cells.len() + DIRECT_ALIGN).sum();
        cells + size_of_val(&self.fingerprints.0[..])
    }

    /// The band in which all of a region lies.
    pub fn band_of(&self, region: &Region) -> Option<&Band> {
        self.bands.iter().find(|band| band.region.contains(region))
    }
}
