//! The layout of a brick's file, and its index.
//!
//! ```text
//! encoded tiles, in the order made | zeros | hashes of the encoded tiles | index | footer
//! ```
//!
//! The zeros make the file a whole number of blocks. A brick's hash covers its decoded cells, so
//! copies of a brick are the same brick however each replica compressed it.
//!
//! Releases before 0.4.0 wrote no hashes of encoded tiles, and take them for more of the zeros.

use std::{ops::Range, sync::Arc};

use halocline_core::{Digest, Result, ensure, error};
use halocline_platform::{File, Stat};

use crate::{
    Contents,
    record::v1::{self, Footer},
};

/// Far above any real index, and small enough that a damaged length cannot exhaust memory.
const INDEX_BYTES: usize = 16 << 20;

/// Where a tile is stored.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Extent {
    /// 0 for the brick's own file. Its layers are counted from 1.
    pub file: usize,
    pub bytes: Range<u64>,
}

/// What a brick holds, and where each of its tiles is.
#[derive(Debug, PartialEq)]
pub(crate) struct Index {
    pub contents: Contents,
    /// One for each tile, by tile number.
    pub extents: Vec<Extent>,
    /// The index hashes of the earlier files that hold some of its tiles, newest first.
    pub layers: Vec<Digest>,
}

impl Index {
    /// The end of a file whose tiles take `tile_bytes`: the index, and then the footer.
    pub fn encode(&self, tile_bytes: u64) -> Vec<u8> {
        if let Err(fault) = self.check(tile_bytes) {
            panic!("a brick was about to be written wrongly: {fault}");
        }
        let mut bytes = v1::encode_index(self);
        assert!(bytes.len() <= INDEX_BYTES, "an index must be small enough to read back");
        let footer = Footer { index_bytes: bytes.len() as u32, index_hash: Digest::of(&bytes) };
        bytes.extend(footer.encode());
        bytes
    }

    fn read(part: &Part) -> Result<Self> {
        let bytes =
            bytes_before(&*part.file, part.tile_bytes + part.index_bytes, part.index_bytes)?;
        ensure!(Digest::of(&bytes) == part.id, Corrupt, "a brick's index failed its checksum");
        let index = v1::decode_index(&bytes)?;
        index.check(part.tile_bytes)?;
        Ok(index)
    }

    /// The invariants of an index, which are checked both before it is written and after it is read.
    pub fn check(&self, tile_bytes: u64) -> Result<()> {
        let tiles = self.contents.tiling.positions().cells();
        let is_counted = [self.contents.tiles.len(), self.extents.len()] == [tiles as usize; 2];
        ensure!(is_counted, Corrupt, "a brick's index does not list each of its {tiles} tiles");
        for (number, Extent { file, bytes }) in self.extents.iter().enumerate() {
            ensure!(!bytes.is_empty(), Corrupt, "tile {number} of a brick has no bytes");
            let is_placed = match file {
                0 => bytes.end <= tile_bytes,
                layer => *layer <= self.layers.len(),
            };
            ensure!(is_placed, Corrupt, "tile {number} of a brick lies outside its files");
        }
        Ok(())
    }
}

fn cut_short() -> halocline_core::Error {
    error!(Corrupt, "a brick is cut short")
}

fn bytes_before(file: &dyn File, end: u64, len: u64) -> Result<Vec<u8>> {
    let start = end.checked_sub(len).filter(|_| len <= INDEX_BYTES as u64).ok_or_else(cut_short)?;
    let mut bytes = vec![0; len as usize];
    file.read_at(&mut bytes, start)?;
    Ok(bytes)
}

/// One of an open brick's files.
pub(crate) struct Part {
    pub path: String,
    pub file: Arc<dyn File>,
    /// As it was when the file was opened.
    pub stat: Stat,
    /// The length of all that precedes its index.
    tile_bytes: u64,
    index_bytes: u64,
    /// The hash of its index.
    pub id: Digest,
}

impl Part {
    fn open(path: String, file: Arc<dyn File>) -> Result<Self> {
        let stat = file.stat()?;
        let footer = bytes_before(&*file, stat.size, Footer::BYTES as u64)?;
        let footer = Footer::decode(footer.first_chunk().expect("that much was read"))?;
        let index_bytes = u64::from(footer.index_bytes);
        let tile_bytes = stat.size.checked_sub(Footer::BYTES as u64 + index_bytes);
        let tile_bytes = tile_bytes.ok_or_else(cut_short)?;
        Ok(Self { path, file, stat, tile_bytes, index_bytes, id: footer.index_hash })
    }

    /// Reads the hash of each tile's bytes, given the file's own index. They are zeros if it has none.
    pub fn read_stored_hashes(&self, index: &Index) -> Result<Vec<Digest>> {
        let own = index.extents.iter().filter(|extent| extent.file == 0);
        let gap = self.tile_bytes - own.map(|extent| extent.bytes.end).max().unwrap_or(0);
        let len = gap.min(v1::stored_hashes_bytes(index.extents.len()) as u64);
        let bytes = bytes_before(&*self.file, self.tile_bytes, len)?;
        v1::decode_stored_hashes(&bytes, index.extents.len())
    }

    /// Opens a file and reads its index.
    pub fn open_indexed(path: String, file: Arc<dyn File>) -> Result<(Self, Index)> {
        let part = Self::open(path, file)?;
        let index = Index::read(&part)?;
        Ok((part, index))
    }

    /// Opens the file that has this place among a brick's layers, counted from 1.
    pub fn open_layer(path: String, file: Arc<dyn File>, of: &Index, place: usize) -> Result<Self> {
        let layer = Self::open(path, file)?;
        ensure!(
            layer.id == of.layers[place - 1],
            Corrupt,
            "a layer is not the one that its name says"
        );
        let mut extents = of.extents.iter().filter(|extent| extent.file == place);
        ensure!(
            extents.all(|it| it.bytes.end <= layer.tile_bytes),
            Corrupt,
            "a layer is cut short"
        );
        Ok(layer)
    }
}
