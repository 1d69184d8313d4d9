//! Shared reading: of the voters that compute a brick, only one reads each stretch of its tiles.
//!
//! Whichever of them comes to a stretch first is its *reader*, and leaves the stored bytes on its
//! [`Shelf`] for the *takers*. A node that is ahead thus does more of the reading, and one that is
//! behind does less, which keeps them together without either waiting. One voter, the stretch's
//! *referee*, says who came first.
//!
//! None of this can change an answer. A taker checks each tile against its own copy's index, and
//! reads its own disk whenever anything is wrong, missing or late.

mod recent;
pub mod serve;
mod shelf;
mod voters;

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use halocline_core::{NodeId, StageId};
use halocline_store::{Brick, Store};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

pub use self::voters::Voters;
use self::{recent::Recent, shelf::Shelf};
use crate::wire::{ClaimStretch, StretchName};

/// The part of a node's memory that its shelf may take.
const SHELF_DIVISOR: u64 = 8;
/// A referee remembers one reader for so many bytes of shelf, which outlasts what they have read.
const BYTES_A_CLAIM: u64 = 16 << 10;
/// Once the disk has proved not to be the limit, each core has this many bricks read in the plain
/// way before sharing is tried again.
const UNSHARED_BRICKS: usize = 16;
/// Sharing doubles a scan's CPU time, and leaves each node's page cache with a third of the source.
/// That is well worth it if the disk reads fewer bytes a second than this for each core.
const SLOW_RATE_A_CORE: u64 = 50_000_000;
/// A faster disk may do much more at once than one timed read can show.
const FASTEST_SLOW_RATE: u64 = 400_000_000;
/// The stages for which the disk's speed is remembered.
const TIMED_STAGES: u64 = 256;

/// A node's part in shared reading, for all its jobs.
pub struct SharedReading {
    shelf: Shelf,
    /// Who reads the stretches of which this node is the referee.
    readers: Mutex<Recent<StretchName, NodeId>>,
    /// A stretch is claimed only with one of these, so a slow disk claims few.
    disk_turns: Semaphore,
    /// One is taken only with one of these, so a slow link leaves the rest to the disk.
    link_turns: Semaphore,
    /// Whether each stage found the disk slow. It is locked while the disk is timed.
    is_disk_slow: Mutex<Recent<StageId, bool>>,
    /// How many more bricks will be read in the plain way.
    unshared_bricks: AtomicUsize,
    cores: usize,
}

impl SharedReading {
    pub fn new(memory_bytes: u64, cores: usize) -> Self {
        let shelf_bytes = memory_bytes / SHELF_DIVISOR;
        Self {
            shelf: Shelf::new(shelf_bytes),
            readers: Mutex::new(Recent::new(shelf_bytes / BYTES_A_CLAIM)),
            disk_turns: Semaphore::new(2 * cores + 2),
            link_turns: Semaphore::new(cores.max(2)),
            is_disk_slow: Mutex::new(Recent::new(TIMED_STAGES)),
            unshared_bricks: 0.into(),
            cores,
        }
    }

    /// Answers a claim, as its referee.
    fn reader_of(&self, ClaimStretch { name, claimant, failed }: ClaimStretch) -> NodeId {
        let mut readers = self.readers.lock();
        let earlier = readers.get(&name).copied().filter(|&reader| Some(reader) != failed);
        earlier.unwrap_or_else(|| {
            readers.insert(name, claimant, 1);
            claimant
        })
    }

    /// Drops all that was kept for a stage.
    pub fn forget(&self, stage: StageId) {
        self.shelf.forget(stage);
        self.readers.lock().remove_where(|name| name.stage == stage);
    }

    fn note_idle_disk(&self) {
        self.unshared_bricks.store(UNSHARED_BRICKS * self.cores, Relaxed);
    }

    /// Whether sharing a brick is likely to save more than it costs. It blocks.
    fn is_useful(&self, store: &Store, stage: StageId, brick: &Brick) -> bool {
        let is_known_fast = self.is_disk_slow.lock().get(&stage) == Some(&mut false);
        !is_known_fast
            && !brick.seems_cached()
            && self.is_slow(store, stage, brick)
            && self.is_due()
    }

    fn is_slow(&self, store: &Store, stage: StageId, brick: &Brick) -> bool {
        let mut known = self.is_disk_slow.lock();
        let rate = FASTEST_SLOW_RATE.min(SLOW_RATE_A_CORE * self.cores as u64);
        let is_slow = known.get(&stage).copied().or_else(|| {
            store.reads_slower_than(rate, brick).inspect(|&is_slow| known.insert(stage, is_slow, 1))
        });
        is_slow == Some(true)
    }

    /// Counts off one of the unshared bricks, and is true if none was left.
    fn is_due(&self) -> bool {
        self.unshared_bricks.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_err()
    }
}
