//! Deciding whether an earlier brick is sound enough to be linked into a stage's output.
//!
//! A brick that is known to be damaged never is. Rot that nobody has noticed shows only when the
//! tiles are read, so the question is which tiles to read. The [`ReuseCheck`] answers it.

use std::{collections::BTreeMap, sync::Arc};

use halocline_core::{Result, StageId};
use halocline_store::Brick;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::run::{Run, Source};
use crate::wire::ReuseCheck;

/// How many of a line's newest bricks are looked through for one that is committed.
const CANDIDATES: usize = 32;

/// Applies one run's [`ReuseCheck`].
pub struct Inspector {
    check: ReuseCheck,
    /// Whether each stage is committed. A run asks once, and not once for each brick.
    answers: Mutex<BTreeMap<StageId, Arc<OnceCell<bool>>>>,
}

impl Inspector {
    pub fn new(check: ReuseCheck) -> Self {
        Self { check, answers: Mutex::default() }
    }

    /// Whether an earlier brick may go into the run's brick of this line, whole or in part.
    pub async fn approves(&self, run: &Run, earlier: Source, line: u64) -> bool {
        let committed = match self.check {
            ReuseCheck::NoTile => return true,
            ReuseCheck::UncommittedTiles if self.is_committed(run, earlier).await => return true,
            ReuseCheck::UncommittedTiles => self.latest_committed(run, line).await,
            ReuseCheck::EveryTile => None,
        };
        let _turn = run.apply_turns.acquire().await;
        read_unshared_tiles(run, earlier, committed).await.is_ok()
    }

    async fn is_committed(&self, run: &Run, brick: Source) -> bool {
        let stage = brick.shard.stage;
        let answer = self.answers.lock().entry(stage).or_default().clone();
        *answer.get_or_init(|| run.worker.replicator.is_committed(stage)).await
    }

    /// Kept work often shares most of its files with this brick, such as last night's output.
    async fn latest_committed(&self, run: &Run, line: u64) -> Option<Source> {
        for (entry, shard) in run.local.store.all_in(line).into_iter().rev().take(CANDIDATES) {
            let brick = Source { shard, entry };
            if self.is_committed(run, brick).await {
                return Some(brick);
            }
        }
        None
    }
}

/// Reads and checks a brick's tiles, except those that it shares with a committed one.
async fn read_unshared_tiles(run: &Run, earlier: Source, committed: Option<Source>) -> Result<()> {
    let account = run.account.clone();
    let opening = run.local.store.blocking(move |store| {
        let brick = store.brick_uncached(earlier.shard, earlier.entry, &account)?;
        let open = |it: Source| store.brick(it.shard, it.entry, &account).ok();
        let committed: Option<Brick> = committed.and_then(open);
        let tiles = committed.map_or_else(|| brick.tiles(), |it| brick.tiles_not_shared_with(&it));
        Ok((brick, tiles))
    });
    let (brick, tiles) = opening.await?;
    run.local.check_tiles(brick, tiles, &run.account).await.map(drop)
}
