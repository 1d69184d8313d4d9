//! The stretches that this node has read, or is reading, until the other voters have taken them.

use bytes::Bytes;
use halocline_core::StageId;
use parking_lot::Mutex;
use tokio::sync::watch;

use super::recent::Recent;
use crate::wire::StretchName;

/// What an entry takes besides its tiles.
const ENTRY_BYTES: u64 = 1024;

pub type Promise = watch::Sender<Option<Vec<Bytes>>>;
/// Tiles that are None until they have been read.
type Promised = watch::Receiver<Option<Vec<Bytes>>>;

/// Nothing waits for room on it. When it is full, the oldest stretch goes.
pub struct Shelf(Mutex<Recent<StretchName, Shelved>>);

struct Shelved {
    tiles: Promised,
    takers_left: usize,
}

impl Shelved {
    fn is_live(&self) -> bool {
        self.tiles.has_changed().is_ok() || self.tiles.borrow().is_some()
    }
}

impl Shelf {
    pub(super) fn new(bytes: u64) -> Self {
        Self(Mutex::new(Recent::new(bytes)))
    }

    /// Makes a place for tiles that will take this much memory. Send them once they have been read.
    pub(super) fn promise(&self, name: StretchName, bytes: u64, takers: usize) -> Promise {
        let (sender, tiles) = watch::channel(None);
        self.0.lock().insert(name, Shelved { tiles, takers_left: takers }, bytes + ENTRY_BYTES);
        sender
    }

    /// Whether a stretch is there, or may still come.
    pub(super) fn has(&self, name: StretchName) -> bool {
        self.0.lock().get(&name).is_some_and(|it| it.is_live())
    }

    /// Counts a taker of a stretch that need not have been read yet. If it is the first of so many, it
    /// also gets the promise to keep.
    pub(super) fn join(
        &self,
        name: StretchName,
        bytes: u64,
        takers: usize,
    ) -> (Promised, Option<Promise>) {
        let (mut shelf, mut promise) = (self.0.lock(), None);
        let known = shelf.get(&name).filter(|it| it.is_live()).map(|it| {
            it.takers_left -= 1;
            (it.tiles.clone(), it.takers_left)
        });
        let (tiles, takers_left) = known.unwrap_or_else(|| {
            let (tiles, takers_left) = (promise.insert(Promise::default()).subscribe(), takers - 1);
            shelf.insert(name, Shelved { tiles: tiles.clone(), takers_left }, bytes + ENTRY_BYTES);
            (tiles, takers_left)
        });
        if takers_left == 0 {
            shelf.remove(&name);
        }
        (tiles, promise)
    }

    pub(super) fn shrink_to(&self, bytes: u64) {
        self.0.lock().shrink_to(bytes);
    }

    pub(super) fn withdraw(&self, name: StretchName) {
        self.0.lock().remove(&name);
    }

    pub(super) fn forget(&self, stage: StageId) {
        self.0.lock().remove_where(|name| name.stage == stage);
    }

    /// A stretch's tiles, once they have been read. None if they are not coming.
    pub async fn wait_for(&self, name: StretchName) -> Option<Vec<Bytes>> {
        let mut tiles = self.0.lock().get(&name)?.tiles.clone();
        tiles.wait_for(Option::is_some).await.ok()?.clone()
    }

    /// Gives a stretch to a taker, and drops it if that is the last.
    pub fn take(&self, name: StretchName) -> Option<Vec<Bytes>> {
        let mut shelf = self.0.lock();
        let shelved = shelf.get(&name)?;
        let tiles = shelved.tiles.borrow().clone()?;
        shelved.takers_left -= 1;
        if shelved.takers_left == 0 {
            shelf.remove(&name);
        }
        Some(tiles)
    }
}
