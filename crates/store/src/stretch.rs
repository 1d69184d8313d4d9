//! Reading several tiles in one go, on any thread, without their brick.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use halocline_core::{Counter, Result};
use halocline_platform::{Account, Activity, File};

use crate::index::Extent;

/// Whether the operating system may read on, past the bytes that are asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    /// No, since another node may read those that follow.
    Exact,
    /// Yes, since the whole file is being loaded.
    Onward,
}

/// Where some tiles of an open brick are stored.
pub struct Stretch {
    pub(crate) files: Vec<Arc<dyn File>>,
    /// The path of one of the files, which are all on one disk.
    pub(crate) path: String,
    pub(crate) account: Account,
    pub(crate) tiles: Vec<Extent>,
    pub(crate) bytes: u64,
}

impl Stretch {
    /// The memory that the tiles take once they have been read.
    pub fn memory_bytes(&self) -> u64 {
        self.bytes + (self.tiles.len() * size_of::<Bytes>()) as u64
    }

    /// Starts to load all of its brick's own file into the page cache. False if it bypasses that.
    pub fn preload_brick(&self) -> bool {
        self.files[0].preload()
    }

    /// Reads the tiles' stored forms without checking them. It blocks.
    pub(crate) fn read(&self, reach: Reach) -> Result<Vec<Bytes>> {
        let (_reading, mut tiles) = (self.account.lap(Activity::ReadAhead), Vec::new());
        let length = |range: &Range<u64>| (range.end - range.start) as usize;
        self.account.add(Counter::BytesRead, self.bytes);
        let side_by_side = |left: &Extent, right: &Extent| {
            (left.file, left.bytes.end) == (right.file, right.bytes.start)
        };
        for joined in self.tiles.chunk_by(side_by_side) {
            let range = joined[0].bytes.start..joined[joined.len() - 1].bytes.end;
            let file = &self.files[joined[0].file];
            if reach == Reach::Exact {
                file.expect_only(range.clone());
            }
            let mut bytes = file.read_range(range)?;
            tiles.extend(joined.iter().map(|extent| bytes.split_to(length(&extent.bytes))));
        }
        Ok(tiles)
    }
}
