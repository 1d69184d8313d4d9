//! The bricks that a run *borrows*, so as to vote on a shard whose source this node lacks.
//!
//! No room was set aside for them, so only a few are kept at a time. They are in a folder of the
//! job's own, and so go when the job ends.

use std::{collections::VecDeque, sync::Arc};

use futures::future::join_all;
use halocline_core::{ShardId, StageId};
use halocline_platform::Account;
use halocline_store::Store;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::StoredBrick;
use crate::replicator::Replicator;

/// The output's bricks that are made from borrowed ones at a time.
const AT_ONCE: usize = 4;

/// Keeps a borrowed brick on the disk until it is dropped.
pub type Hold = Arc<()>;

pub struct Borrower {
    pub replicator: Replicator,
    pub account: Account,
    store: Store,
    /// A stage that no job has, and whose work is therefore never kept.
    home: StageId,
    /// Those that were used longest ago come first.
    bricks: Mutex<VecDeque<(StoredBrick, Hold)>>,
    turns: Semaphore,
}

impl Borrower {
    pub fn new(stage: StageId, store: Store, replicator: Replicator, account: Account) -> Self {
        let home = StageId { index: u32::MAX - stage.index, ..stage };
        let (bricks, turns) = (Mutex::default(), Semaphore::new(AT_ONCE));
        Self { replicator, account, store, home, bricks, turns }
    }

    /// Where the bricks of the shards with this number go.
    pub fn home(&self, index: u32) -> ShardId {
        self.home.shard(index)
    }

    /// Waits for a turn at making one of the output's bricks.
    pub async fn turn(&self) -> SemaphorePermit<'_> {
        self.turns.acquire().await.expect("turns are never closed")
    }

    /// Keeps a brick until it has been opened. It may be given back after that.
    pub fn hold(&self, brick: StoredBrick) -> Hold {
        let mut bricks = self.bricks.lock();
        let known = bricks.iter().position(|(other, _)| *other == brick);
        let hold = known.and_then(|place| bricks.remove(place)).map(|it| it.1).unwrap_or_default();
        if brick.shard.stage == self.home {
            bricks.push_back((brick, hold.clone()));
        }
        hold
    }

    /// Deletes the bricks that are no longer held, but for the last few, which may be wanted again.
    pub async fn give_back(&self, spared: usize) {
        let mut deletions = Vec::new();
        {
            let mut bricks = self.bricks.lock();
            let is_idle = |hold: &Hold| Arc::strong_count(hold) == 1;
            let idle = bricks.iter().filter(|(_, hold)| is_idle(hold)).count();
            bricks.retain(|(brick, hold)| {
                let goes = is_idle(hold) && deletions.len() + spared < idle;
                deletions.extend(goes.then(|| self.store.discard(brick.shard, brick.entry)));
                !goes
            });
        }
        // One that cannot be deleted now goes with its folder.
        drop(join_all(deletions).await);
    }
}
