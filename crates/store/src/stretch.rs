//! Reading several tiles in one go, on any thread, without their brick.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use halocline_core::{Counter, Result};
use halocline_platform::{Account, Activity, File};

use crate::index::Extent;

/// Where some tiles of an open brick are stored.
pub struct Stretch {
    pub(crate) files: Arc<[Arc<dyn File>]>,
    pub(crate) account: Account,
    /// Each tile's number, and its place in the files.
    pub(crate) tiles: Vec<(u64, Extent)>,
    pub(crate) bytes: u64,
}

impl Stretch {
    /// The tiles' numbers.
    pub fn numbers(&self) -> Vec<u64> {
        self.tiles.iter().map(|&(number, _)| number).collect()
    }

    /// The memory that they take once they have been read.
    pub fn memory_bytes(&self) -> u64 {
        self.bytes + (self.tiles.len() * size_of::<Bytes>()) as u64
    }

    /// Reads the tiles' stored forms without checking them. It blocks.
    pub fn read(&self) -> Result<Vec<Bytes>> {
        let (_reading, mut tiles) = (self.account.lap(Activity::Read), Vec::new());
        let length = |range: &Range<u64>| (range.end - range.start) as usize;
        self.account.add(Counter::BytesRead, self.bytes);
        let side_by_side = self.tiles.chunk_by(|(_, left), (_, right)| {
            (left.file, left.bytes.end) == (right.file, right.bytes.start)
        });
        for joined in side_by_side {
            let (first, last) = (&joined[0].1, &joined[joined.len() - 1].1);
            let (file, range) = (&self.files[first.file], first.bytes.start..last.bytes.end);
            let mut bytes = vec![0; length(&range)];
            // Left to guess, the kernel would read on into the tiles that follow.
            file.expect_only(range);
            file.read_at(&mut bytes, first.bytes.start)?;
            let mut bytes = Bytes::from(bytes);
            tiles.extend(joined.iter().map(|(_, extent)| bytes.split_to(length(&extent.bytes))));
        }
        Ok(tiles)
    }
}
