//! The brick file, and reading it.
//!
//! ```text
//! encoded tiles, in the order made | zeros | index | stamp | index length (u32) | index hash
//! ```
//!
//! The zeros make the file a whole number of blocks. Hashes cover decoded cells, so copies of a
//! brick are the same brick however each keeper compressed it.

use std::{collections::VecDeque, ops::Range, sync::Arc};

use halocline_core::{DType, Digest, Region, Result, Tiling, copy_cells, ensure, error};
use halocline_kernels::tile;
use halocline_platform::File;
use serde::{Deserialize, Serialize};

use crate::{Account, Buffer, STAMP_BYTES, after_stamp, stamp};

const KIND: &[u8; 4] = b"HLbr";
const FOOTER_BYTES: usize = STAMP_BYTES + 4 + size_of::<Digest>();
/// Far above any real index, and small enough that a damaged length cannot exhaust memory.
const INDEX_BYTES: usize = 16 << 20;
/// How far the disk is asked to read ahead, and the most in one request, which Linux would cut short.
const TILES_AHEAD: usize = 32;
const PREFETCH_BYTES: u64 = 1 << 20;

/// What a brick holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contents {
    /// The type of its cells.
    pub dtype: DType,
    /// Its cells, and how they are cut.
    pub tiling: Tiling,
    /// The hash of each tile's cells, by tile number.
    pub tiles: Vec<Digest>,
    /// For a scan's output, the hash of the total of the cells that it scanned.
    pub witness: Digest,
}

impl Contents {
    /// The brick's hash.
    pub fn hash(&self) -> Digest {
        Digest::of_value(self)
    }

    /// The number of the tile at this position.
    pub fn number(&self, position: &[u64]) -> usize {
        self.tiling.positions().place(position) as usize
    }

    /// Decodes the tile at this position into `cells`, checks it, and gives its region.
    pub fn decode(&self, position: &[u64], encoded: &[u8], cells: &mut Buffer) -> Result<Region> {
        let region = self.tiling.tile(position);
        let cells = cells.reset(region.cells() as usize * self.dtype.size());
        tile::decode(self.dtype, &region.shape(), encoded, cells)?;
        ensure!(
            tile::hash(cells) == self.tiles[self.number(position)],
            Corrupt,
            "a tile failed its checksum"
        );
        Ok(region)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Index {
    pub contents: Contents,
    /// Where each tile is in the file.
    pub extents: Vec<Range<u64>>,
}

impl Index {
    /// The index and the footer.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = postcard::to_stdvec(self).expect("plain data always serialises");
        let (len, hash) = (bytes.len() as u32, Digest::of(&bytes));
        bytes.extend(stamp(KIND).iter().chain(&len.to_le_bytes()).chain(&hash.0));
        bytes
    }

    fn read(file: &dyn File, size: u64) -> Result<Self> {
        let before = |end: u64, len: usize| -> Result<Vec<u8>> {
            let start = end.checked_sub(len as u64).filter(|_| len <= INDEX_BYTES);
            let start = start.ok_or_else(|| error!(Corrupt, "a brick is cut short"))?;
            let mut bytes = vec![0; len];
            file.read_at(&mut bytes, start)?;
            Ok(bytes)
        };
        let footer = before(size, FOOTER_BYTES)?;
        let (len, hash) =
            after_stamp(KIND, &footer)?.split_first_chunk().expect("a footer has a length");
        let bytes = before(size - FOOTER_BYTES as u64, u32::from_le_bytes(*len) as usize)?;
        ensure!(Digest::of(&bytes).0 == hash, Corrupt, "a brick's index failed its checksum");
        Ok(postcard::from_bytes(&bytes)?)
    }
}

/// An open brick. Its methods block.
pub struct Brick {
    file: Arc<dyn File>,
    index: Index,
    size: u64,
    account: Account,
    on_damage: Box<dyn Fn() + Send>,
    upcoming: VecDeque<Range<u64>>,
    tiles_ahead: usize,
    encoded: Buffer,
    whole_tile: Buffer,
}

impl Brick {
    pub(crate) fn open(
        file: Arc<dyn File>,
        hash: Digest,
        account: Account,
        on_damage: Box<dyn Fn() + Send>,
    ) -> Result<Self> {
        let size = file.size()?;
        let index = Index::read(&*file, size)?;
        ensure!(
            index.contents.hash() == hash,
            Corrupt,
            "a brick is not the one that its name says"
        );
        Ok(Self {
            file,
            index,
            size,
            account,
            on_damage,
            upcoming: VecDeque::new(),
            tiles_ahead: 0,
            encoded: Buffer::default(),
            whole_tile: Buffer::default(),
        })
    }

    /// What it holds.
    pub fn contents(&self) -> &Contents {
        &self.index.contents
    }

    /// The size of its file.
    pub fn stored_bytes(&self) -> u64 {
        self.size
    }

    /// Says in what order tiles will be read, so that the disk can keep ahead of the reads.
    pub fn read_ahead(&mut self, positions: impl Iterator<Item = Vec<u64>>) {
        let extent =
            |position: Vec<u64>| self.index.extents[self.index.contents.number(&position)].clone();
        self.upcoming = positions.map(extent).collect();
        self.tiles_ahead = 0;
    }

    /// Tops up the requests to the disk, joining those for tiles that lie side by side.
    fn prefetch(&mut self) {
        self.tiles_ahead = self.tiles_ahead.saturating_sub(1);
        while self.tiles_ahead < TILES_AHEAD
            && let Some(mut extent) = self.upcoming.pop_front()
        {
            self.tiles_ahead += 1;
            let joins = |next: &mut Range<u64>, run: &Range<u64>| {
                next.start == run.end && next.end - run.start <= PREFETCH_BYTES
            };
            while let Some(next) = self.upcoming.pop_front_if(|next| joins(next, &extent)) {
                (extent.end, self.tiles_ahead) = (next.end, self.tiles_ahead + 1);
            }
            self.file.prefetch(extent);
        }
    }

    /// Reads bytes of the file as they are, for timing the disk.
    pub fn read_unchecked(&self, buffer: &mut [u8], offset: u64) -> Result<()> {
        Ok(self.file.read_at(buffer, offset)?)
    }

    /// Reads and checks the tile at this position. Gives its region, and its stored form.
    pub fn read_tile(&mut self, position: &[u64], cells: &mut Buffer) -> Result<(Region, &[u8])> {
        self.prefetch();
        let extent = &self.index.extents[self.index.contents.number(position)];
        let encoded = self.encoded.reset((extent.end - extent.start) as usize);
        self.account.add("bytes_read", encoded.len() as u64);
        let read = self.file.read_at(encoded, extent.start).map_err(Into::into);
        let region = read.and_then(|()| self.index.contents.decode(position, encoded, cells));
        Ok((region.inspect_err(|_| (self.on_damage)())?, encoded))
    }

    /// Reads `part`, which lies in the tile at this position.
    pub fn read_part(&mut self, position: &[u64], part: &Region, cells: &mut Buffer) -> Result<()> {
        if self.contents().tiling.tile(position) == *part {
            return self.read_tile(position, cells).map(drop);
        }
        let mut whole = std::mem::take(&mut self.whole_tile);
        let (region, _) = self.read_tile(position, &mut whole)?;
        let size = self.contents().dtype.size();
        copy_cells((&region, &whole), (part, cells.reset(part.cells() as usize * size)), size);
        self.whole_tile = whole;
        Ok(())
    }
}
