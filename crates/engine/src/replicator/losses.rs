//! Telling the catalog of a loss as soon as anything has found it.
//!
//! The loop that repairs may be busy with one shard for minutes, and until the catalog is told, it
//! counts the lost copies.

use std::collections::{BTreeMap, BTreeSet};

use halocline_catalog::{HeldSet, Inquiry, ReplicaSetId};
use halocline_core::{Counter, Digest, Result, ShardId};
use halocline_store::Store;
use parking_lot::Mutex;
use tokio::{sync::Notify, time::sleep};

use super::{RETRY_AFTER, Replicator};

/// The alarms that the catalog may have to be told of.
#[derive(Default)]
pub struct Losses {
    unreported: Mutex<BTreeSet<ShardId>>,
    bell: Notify,
    /// Held while some are being reported.
    turn: tokio::sync::Mutex<()>,
    /// The epoch at which each set was last reported, so that one loss is counted once.
    counted: Mutex<BTreeMap<ReplicaSetId, u64>>,
}

impl Losses {
    pub fn suspect(&self, shards: impl IntoIterator<Item = ShardId>) {
        for shard in shards {
            self.unreported.lock().insert(shard);
            self.bell.notify_one();
        }
    }
}

impl Replicator {
    pub(super) async fn report_losses_forever(self) {
        loop {
            self.alarms.losses.bell.notified().await;
            let reported = async {
                self.report_losses().await?;
                // Other shards may share a damaged file.
                self.local.store.blocking(|store| store.spread_damage()).await
            };
            if let Err(error) = reported.await {
                tracing::warn!("a loss will be reported again: {error}");
            }
            sleep(RETRY_AFTER).await;
        }
    }

    /// Returns once the catalog counts no copy that is known to be missing or damaged.
    pub(super) async fn report_losses(&self) -> Result<()> {
        let losses = &self.alarms.losses;
        let _turn = losses.turn.lock().await;
        let mut shards = std::mem::take(&mut *losses.unreported.lock());
        let result = self.report_each(&mut shards).await;
        losses.suspect(shards);
        result
    }

    /// Leaves the shards whose jobs may yet commit.
    async fn report_each(&self, shards: &mut BTreeSet<ShardId>) -> Result<()> {
        while !shards.is_empty() {
            let jobs = shards.iter().map(|shard| shard.stage.job).collect();
            let since = self.local.catalog.directives().borrow().as_ref().map(|it| it.discards);
            let holdings = self.local.catalog.holdings(Inquiry { jobs, since }).await?;
            let mut has_reported = false;
            for set in &holdings.sets {
                for (shard, manifest) in set.counted().filter(|it| shards.contains(&it.0)) {
                    if !self.has_all(shard, manifest).await {
                        self.report_loss(set, shard).await?;
                        has_reported = true;
                        break;
                    }
                }
            }
            // The catalog ignores a shard that has just gone, so it is asked again.
            if !has_reported {
                let is_live = |job| job >= holdings.next_job || holdings.running.contains(&job);
                shards.retain(|shard| is_live(shard.stage.job));
                break;
            }
        }
        Ok(())
    }

    pub(super) async fn report_loss(&self, set: &HeldSet, shard: ShardId) -> Result<()> {
        self.local.platform.host.reached("repair.before_damaged");
        self.local.catalog.damaged(shard).await?;
        if self.alarms.losses.counted.lock().insert(set.id, set.epoch) != Some(set.epoch) {
            tracing::warn!(?shard, "found damage, and will repair it");
            self.local.lifetime.add(Counter::DamagedShards, 1);
        }
        Ok(())
    }

    /// Whether a shard has its manifest, and every brick with no known damage. It reads no brick.
    async fn has_all(&self, shard: ShardId, manifest: Digest) -> bool {
        let look = move |store: &Store| {
            store.check_has(shard, store.manifest_uncached(shard, manifest)?.0.values())
        };
        self.local.store.blocking(look).await.is_ok()
    }
}
