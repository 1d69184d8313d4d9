//! What parity needs of a packer: encoding tiles that are not stored, and adding a row's slots.

use std::iter::repeat_n;

use halocline_core::{DType, Digest, Tiling};
use halocline_kernels::tile;
use halocline_platform::Buffer;

use super::Packer;
use crate::{Contents, index::Extent, parity::StoredForm};

impl Packer {
    /// A packer that belongs to no draft. It has room for one tile, until that is [taken](Self::take_latest).
    pub fn detached(dtype: DType, tiling: Tiling, compress: bool) -> Self {
        let buffer = Buffer::take(tile::bound(tiling.largest_tile() as usize * dtype.size()));
        Self::new(dtype, tiling, compress, buffer)
    }

    /// Gives the [latest](Self::latest) tile of a [detached](Self::detached) packer, only once.
    pub fn take_latest(&mut self) -> Option<(usize, &[u8])> {
        let len = std::mem::take(&mut self.len);
        Some((self.latest.take()?, &self.buffer[..len]))
    }

    /// What the brick holds so far.
    pub fn contents(&self) -> &Contents {
        &self.index.contents
    }

    /// The number and the stored form of the tile that has just been added.
    pub fn latest(&self) -> (usize, &[u8]) {
        let number = self.latest.expect("a tile has been added");
        let start = self.index.extents[number].bytes.start - self.offset;
        (number, &self.buffer[start as usize..self.len])
    }

    /// The number of that tile, and what identifies its bytes.
    pub fn latest_form(&self) -> (usize, StoredForm) {
        let (number, encoded) = self.latest();
        (number, StoredForm { len: encoded.len(), hash: self.stored_hashes[number] })
    }

    /// Adds the tile of bytes that starts with these and goes on with zeros. Gives them as they will
    /// go to the disk.
    pub(crate) fn add_trimmed(&mut self, number: usize, start: &[u8]) -> &[u8] {
        let tiling = &self.index.contents.tiling;
        let position = tiling.positions().point(number as u64);
        let room = tile::bound(tiling.tile(&position).cells() as usize);
        let whole = &mut self.buffer[self.len..][..room];
        let len = tile::encode_trimmed(start, whole);
        // The zeros are only hashed. The next tile takes their place.
        whole[len..].fill(0);
        let hash = tile::hash(&whole[1..]);
        self.record(&position, len, hash);
        &self.latest().1[1..]
    }

    /// Changes to a tiling that has other tiles in place of so many first ones, which it has yet to be
    /// given. The rest become the last ones.
    pub(crate) fn replace_first(&mut self, first: usize, tiling: Tiling) {
        let more = tiling.positions().cells() as usize + first - self.index.extents.len();
        let room = more * tile::bound(tiling.largest_tile() as usize);
        // A small brick's buffer has room for just the tiles that it was to have.
        let needed = super::buffer_bytes().min(self.len + room);
        if self.buffer.len() < needed {
            self.buffer.resize(needed);
        }
        self.index.extents.splice(..first, repeat_n(Extent::default(), more));
        self.index.contents.tiles.splice(..first, repeat_n(Digest::default(), more));
        self.stored_hashes.splice(..first, repeat_n(Digest::default(), more));
        self.index.contents.tiling = tiling;
    }
}
