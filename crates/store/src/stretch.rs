//! Reading several tiles in one go, on any thread, without their brick.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use halocline_core::{Counter, Result, error};
use halocline_platform::{Account, Activity, File, Priority};

use crate::{Contents, index::Extent};

/// If a reader wants at least this much, and at least half of a file, the whole file is loaded at once.
const PRELOAD_BYTES: u64 = 4 << 20;

/// Where all the tiles of an open brick are stored. Unlike the brick, it can be shared by threads.
pub struct Extents {
    pub(crate) contents: Contents,
    pub(crate) files: Vec<Arc<dyn File>>,
    /// The path and the size of its own file.
    pub(crate) path: String,
    pub(crate) size: u64,
    /// By tile number.
    pub(crate) tiles: Vec<Extent>,
}

impl Extents {
    /// What the brick holds.
    pub fn contents(&self) -> &Contents {
        &self.contents
    }

    /// Whether its reads bypass the page cache.
    pub fn is_direct(&self) -> bool {
        self.files[0].is_direct()
    }

    /// Where the tiles with these numbers are stored.
    pub fn stretch(&self, numbers: &[u64], account: &Account) -> Result<Stretch> {
        let tiles = numbers.iter().map(|&number| self.tiles.get(number as usize).cloned());
        let tiles = tiles.collect::<Option<_>>();
        let tiles =
            tiles.ok_or_else(|| error!(Internal, "the tiles asked for are not in this brick"))?;
        let (files, path, bytes) =
            (self.files.clone(), self.path.clone(), self.stored_bytes(numbers));
        Ok(Stretch { files, path, account: account.clone(), tiles, bytes })
    }

    /// The length of the stored forms of some of its tiles.
    pub fn stored_bytes(&self, numbers: &[u64]) -> u64 {
        self.of(numbers).map(|extent| extent.bytes.end - extent.bytes.start).sum()
    }

    /// Whether whoever reads some of its tiles had best [load](Self::preload) its whole file.
    pub fn is_worth_preloading(&self, numbers: &[u64], priority: Priority) -> bool {
        is_worth_preloading(self.of(numbers), self.size, priority)
    }

    /// Starts to load all of its own file into the page cache, unless it bypasses that. It says which.
    pub fn preload(&self) -> bool {
        self.files[0].preload()
    }

    fn of(&self, numbers: &[u64]) -> impl Iterator<Item = &Extent> {
        numbers.iter().map(|&number| &self.tiles[number as usize])
    }
}

/// Whether a reader of some tiles had best load all of their brick's own file, which has this size.
pub(crate) fn is_worth_preloading<'a>(
    wanted: impl Iterator<Item = &'a Extent>,
    size: u64,
    priority: Priority,
) -> bool {
    let own = wanted.filter(|extent| extent.file == 0);
    let bytes: u64 = own.map(|it| it.bytes.end - it.bytes.start).sum();
    // A preload is large work, and would pause for the more urgent job that had asked for it.
    !priority.is_small() && !priority.is_medium() && bytes >= PRELOAD_BYTES.max(size / 2)
}

/// Where some tiles of an open brick are stored.
#[derive(Clone)]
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

    /// Reads the tiles' stored forms without checking them. It blocks.
    pub(crate) fn read(&self) -> Result<Vec<Bytes>> {
        let _reading = self.account.lap(Activity::ReadAhead);
        self.account.add(Counter::BytesRead, self.bytes);
        // A pass may cross the order in which they were written, as a stencil does.
        let mut stored = Vec::from_iter(self.tiles.iter().enumerate());
        stored.sort_by_key(|(_, extent)| (extent.file, extent.bytes.start));
        let side_by_side = |(_, left): &(_, &Extent), (_, right): &(_, &Extent)| {
            (left.file, left.bytes.end) == (right.file, right.bytes.start)
        };
        let mut tiles = vec![Bytes::new(); stored.len()];
        for joined in stored.chunk_by(side_by_side) {
            let ((_, first), (_, last)) = (joined[0], joined[joined.len() - 1]);
            let (file, range) = (&self.files[first.file], first.bytes.start..last.bytes.end);
            file.prefetch(range.clone());
            let mut bytes = file.read_range(range)?;
            for &(place, Extent { bytes: Range { start, end }, .. }) in joined {
                tiles[place] = bytes.split_to((end - start) as usize);
            }
        }
        Ok(tiles)
    }
}
