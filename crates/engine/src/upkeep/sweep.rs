//! Deleting the shards that nobody needs.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use halocline_catalog::Holdings;
use halocline_core::{JobId, Result, ShardId};

use super::REPAIR_USER;
use crate::{Engine, node::errand};

/// Shards deleted at once. Each deletion may wait its turn at a busy disk.
const DELETERS: usize = 8;

impl Engine {
    /// Deletes what the snapshot proves that nobody needs, and gives the shards that remain.
    pub(super) async fn sweep(&self, holdings: &Holdings) -> Result<BTreeSet<ShardId>> {
        let held: BTreeSet<ShardId> = holdings
            .groups
            .iter()
            .flat_map(|group| &group.shards)
            .map(|(shard, _)| *shard)
            .collect();
        let (running, next_job, reusable) =
            (holdings.running.clone(), holdings.next_job, holdings.reusable.clone());
        let engine = self.clone();
        let sweeping = self.store.blocking(move |store| {
            let space = engine.platform.disk.space()?;
            // Work that is kept only for reuse is the first to go when space is short.
            let reusable = if space.free < space.total / 16 { BTreeMap::new() } else { reusable };
            let is_live = |job: JobId| job >= next_job || running.contains(&job);
            let is_reusable = |shard: &ShardId| {
                reusable.get(&shard.stage.job).is_some_and(|&stages| shard.stage.index < stages)
            };
            let (kept, unwanted): (BTreeSet<_>, _) =
                store.shards()?.into_iter().partition(|shard| {
                    held.contains(shard) || is_live(shard.stage.job) || is_reusable(shard)
                });
            let jobs: BTreeSet<JobId> = kept.iter().map(|shard| shard.stage.job).collect();
            engine
                .totals
                .retain(|job| is_live(job) || jobs.contains(&job) || reusable.contains_key(&job));
            Ok((kept, unwanted))
        });
        let (kept, unwanted) = sweeping.await?;
        let remove = |shard| self.store.remove(shard, errand(REPAIR_USER).share);
        if !unwanted.is_empty() {
            self.platform.host.reached("sweep.before_delete");
        }
        // All deletions end before the next snapshot is taken, even if one fails.
        let removed: Vec<_> =
            stream::iter(unwanted).map(remove).buffer_unordered(DELETERS).collect().await;
        removed.into_iter().collect::<Result<()>>().map(|()| kept)
    }
}
