//! Deciding whether an earlier brick is sound enough to be linked into a stage's output.
//!
//! A brick that is known to be damaged never is. Rot that nobody has noticed shows only when the
//! tiles are read, so the question is which tiles to read. The [`ReuseCheck`] answers it.

use std::{collections::BTreeMap, sync::Arc};

use halocline_core::{Result, StageId};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::{
    replicator::Replicator,
    wire::ReuseCheck,
    worker::context::{Context, StoredBrick},
};

/// How many of a lineage's newest bricks are looked through for one that is committed.
const CANDIDATES: usize = 32;

/// Applies one run's [`ReuseCheck`].
pub struct Inspector {
    context: Arc<Context>,
    replicator: Replicator,
    check: ReuseCheck,
    /// Whether each stage is committed. A run asks once, and not once for each brick.
    answers: Mutex<BTreeMap<StageId, Arc<OnceCell<bool>>>>,
}

impl Inspector {
    pub fn new(context: Arc<Context>, replicator: Replicator, check: ReuseCheck) -> Self {
        Self { context, replicator, check, answers: Mutex::default() }
    }

    /// Whether an earlier brick may go into the run's brick with this lineage key.
    pub async fn approves(&self, earlier: StoredBrick, lineage_key: u64) -> bool {
        let committed = match self.check {
            ReuseCheck::NoTile => return true,
            ReuseCheck::UncommittedTiles if self.is_committed(earlier).await => return true,
            ReuseCheck::UncommittedTiles => self.latest_committed(lineage_key).await,
            ReuseCheck::EveryTile => None,
        };
        let _turn = self.context.resources.output_turn().await;
        self.read_unshared_tiles(earlier, committed).await.is_ok()
    }

    async fn is_committed(&self, brick: StoredBrick) -> bool {
        let stage = brick.shard.stage;
        let answer = self.answers.lock().entry(stage).or_default().clone();
        *answer.get_or_init(|| self.replicator.is_committed(stage)).await
    }

    /// Uncommitted work often shares most of its files with this brick, such as last night's output.
    async fn latest_committed(&self, lineage_key: u64) -> Option<StoredBrick> {
        let bricks = self.context.local.store.all_in(lineage_key);
        for (entry, shard) in bricks.into_iter().rev().take(CANDIDATES) {
            let brick = StoredBrick { shard, entry };
            if self.is_committed(brick).await {
                return Some(brick);
            }
        }
        None
    }

    /// Reads and checks a brick's tiles, except those that it shares with a committed one.
    async fn read_unshared_tiles(
        &self,
        earlier: StoredBrick,
        committed: Option<StoredBrick>,
    ) -> Result<()> {
        let Context { local, resources, .. } = &*self.context;
        let account = resources.output_account().clone();
        let opening = local.store.blocking(move |store| {
            let brick = store.brick_uncached(earlier.shard, earlier.entry, &account)?;
            let tiles =
                match committed.and_then(|it| store.brick(it.shard, it.entry, &account).ok()) {
                    Some(committed) => brick.tiles_not_shared_with(&committed),
                    None => brick.tiles(),
                };
            Ok((brick, tiles))
        });
        let (brick, tiles) = opening.await?;
        local.check_tiles(brick, tiles, resources.output_account()).await.map(drop)
    }
}
