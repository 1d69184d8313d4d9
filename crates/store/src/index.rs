//! The layout of a brick's file, and its index.
//!
//! ```text
//! encoded tiles, in the order made | zeros | index | stamp | index length (u32) | index hash
//! ```
//!
//! The zeros make the file a whole number of blocks. Hashes cover decoded cells, so copies of a
//! brick are the same brick however each keeper compressed it.

use std::{ops::Range, sync::Arc};

use halocline_core::{Digest, Result, ensure, error};
use halocline_platform::{File, Stat};
use serde::{Deserialize, Serialize};

use crate::{Contents, STAMP_BYTES, after_stamp, stamp};

const KIND: &[u8; 4] = b"HLbr";
const FOOTER_BYTES: usize = STAMP_BYTES + 4 + size_of::<Digest>();
/// Far above any real index, and small enough that a damaged length cannot exhaust memory.
const INDEX_BYTES: usize = 16 << 20;

/// Where a tile is.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Extent {
    /// 0 for the brick's own file, and from 1 its layers.
    pub file: usize,
    pub bytes: Range<u64>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Index {
    pub contents: Contents,
    pub extents: Vec<Extent>,
    /// The index hashes of the earlier files that hold some of its tiles, newest first.
    pub layers: Vec<Digest>,
}

impl Index {
    /// The index and the footer.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = postcard::to_stdvec(self).expect("plain data always serialises");
        let (len, hash) = (bytes.len() as u32, Digest::of(&bytes));
        bytes.extend(stamp(KIND).iter().chain(&len.to_le_bytes()).chain(&hash.0));
        bytes
    }

    fn read(part: &Part) -> Result<Self> {
        let bytes =
            bytes_before(&*part.file, part.stat.size - FOOTER_BYTES as u64, part.index_len)?;
        ensure!(Digest::of(&bytes) == part.id, Corrupt, "a brick's index failed its checksum");
        Ok(postcard::from_bytes(&bytes)?)
    }
}

fn bytes_before(file: &dyn File, end: u64, len: usize) -> Result<Vec<u8>> {
    let start = end.checked_sub(len as u64).filter(|_| len <= INDEX_BYTES);
    let start = start.ok_or_else(|| error!(Corrupt, "a brick is cut short"))?;
    let mut bytes = vec![0; len];
    file.read_at(&mut bytes, start)?;
    Ok(bytes)
}

/// One of an open brick's files.
pub(crate) struct Part {
    pub path: String,
    pub file: Arc<dyn File>,
    /// As it was when the file was opened.
    pub stat: Stat,
    index_len: usize,
    /// The hash of its index.
    pub id: Digest,
}

impl Part {
    pub fn open(path: String, file: Arc<dyn File>) -> Result<Self> {
        let stat = file.stat()?;
        let footer = bytes_before(&*file, stat.size, FOOTER_BYTES)?;
        let (len, id) =
            after_stamp(KIND, &footer)?.split_first_chunk().expect("a footer has a length");
        let id = Digest(id.try_into().expect("a footer ends in a hash"));
        Ok(Self { path, file, stat, index_len: u32::from_le_bytes(*len) as usize, id })
    }

    /// Opens a file with its index.
    pub fn open_indexed(path: String, file: Arc<dyn File>) -> Result<(Self, Index)> {
        let part = Self::open(path, file)?;
        let index = Index::read(&part)?;
        let are_counted = index.extents.len() == index.contents.tiles.len();
        let is_placed = |extent: &Extent| match extent.file {
            0 => part.holds(extent),
            layer => layer <= index.layers.len(),
        };
        ensure!(
            are_counted && index.extents.iter().all(is_placed),
            Corrupt,
            "a brick's index does not fit its file"
        );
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
        ensure!(extents.all(|extent| layer.holds(extent)), Corrupt, "a layer is cut short");
        Ok(layer)
    }

    fn holds(&self, Extent { bytes, .. }: &Extent) -> bool {
        bytes.start <= bytes.end && bytes.end <= self.stat.size
    }
}
