//! Shared reading: of the voters that compute a brick, only one reads each stretch of its tiles.
//!
//! A brick's stretches are dealt out among its voters. The one that gets a stretch is its *referee*,
//! and as a rule also its *reader*, which leaves the stored bytes on its [`Shelf`] for the *takers*.
//! But any voter whose disk has time to spare may claim a stretch from a referee that has not come to
//! it yet. A node that is ahead thus does more of the reading, and one that is behind does less,
//! which keeps them together without either waiting. Each run's [`agenda`] decides what the disk and
//! the link do next.
//!
//! None of this can change an answer. A taker checks each tile against its own copy's index, and
//! reads its own disk whenever anything is wrong, missing or late.

mod agenda;
mod claims;
mod need;
mod recent;
mod scheduler;
pub mod serve;
mod shelf;
mod thrift;
mod voters;

use std::sync::Arc;

use bytes::Bytes;
use halocline_core::{Result, StageId};

use self::{claims::Claims, shelf::Shelf};
pub use self::{scheduler::Scheduler, voters::Voters};
use crate::{crosscheck::vote::QUORUM, local::Memory, wire::StretchName};

/// The part of a node's memory that its shelf may take for each run, of up to so many.
const SHELF_DIVISOR: u64 = 8;
const SHELF_RUNS: u64 = 3;
/// A referee remembers one reader for so many bytes of shelf, which outlasts what they have read.
const BYTES_A_CLAIM: u64 = 16 << 10;

/// A node's part in shared reading, for all its jobs.
pub struct SharedReading {
    shelf: Shelf,
    claims: Claims,
    bytes_a_run: u64,
    /// Each run that is reading holds this too.
    runs: Arc<()>,
}

impl SharedReading {
    pub fn new(memory_bytes: u64) -> Self {
        let bytes_a_run = memory_bytes / SHELF_DIVISOR;
        let shelf_bytes = SHELF_RUNS * bytes_a_run;
        Self {
            bytes_a_run,
            runs: Arc::default(),
            shelf: Shelf::new(shelf_bytes),
            claims: Claims::new(shelf_bytes / BYTES_A_CLAIM),
        }
    }

    /// Fits the shelf into the memory that is `unreserved`, but leaves it half of one run's room.
    fn trim_shelf(&self, unreserved: u64) {
        let runs = (Arc::strong_count(&self.runs) as u64 - 1).max(1);
        self.shelf.shrink_to(unreserved.min(runs * self.bytes_a_run).max(self.bytes_a_run / 2));
    }

    /// Gives one of a stretch's voters its tiles, which take about so many bytes. Only the first to
    /// ask runs its `getting`, unless the shelf has dropped them since. None if that fails.
    pub async fn get_once(
        &self,
        name: StretchName,
        bytes: u64,
        memory: &Memory,
        getting: impl Future<Output = Result<Vec<Bytes>>> + Send + 'static,
    ) -> Option<Vec<Bytes>> {
        let (mut tiles, promise) = self.shelf.join(name, bytes, QUORUM);
        if let Some(promise) = promise {
            self.trim_shelf(memory.unreserved());
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    () = promise.closed() => {}
                    tiles = getting => drop(promise.send_replace(tiles.ok())),
                }
            });
        }
        tiles.wait_for(Option::is_some).await.ok()?.clone()
    }

    /// Drops all that was kept for a stage.
    pub fn forget(&self, stage: StageId) {
        self.shelf.forget(stage);
        self.claims.forget(stage);
    }
}
