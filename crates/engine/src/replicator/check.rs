//! Reading one shard only to check it: when another node asks, or something has raised an alarm.

use std::collections::{BTreeMap, BTreeSet};

use futures::{
    StreamExt, TryStreamExt,
    future::{self, join_all},
    stream,
};
use halocline_catalog::Holdings;
use halocline_core::{BrickId, Digest, Result, ShardId};
use halocline_store::{Entry, Manifest, is_shortage};

use super::{REPAIR_USER, Replicator, fit::find_misfits};
use crate::{local::errand, wire::Check};

/// One brick of a shard is read while the next is opened, or the check of the last is recorded.
const BRICKS_AT_ONCE: usize = 2;

/// What a check has read, or None if it has found damage.
fn unless_damaged<T>(checked: Result<T>) -> Result<Option<T>> {
    match checked {
        Err(error) if is_shortage(&error) => Err(error),
        checked => Ok(checked.ok()),
    }
}

impl Replicator {
    /// Has the holders of a parity's stripe check their shards, and so mend what it does not cover.
    pub(super) async fn check_members(&self, parity: ShardId) -> Result<()> {
        let (catalog, peers) = (&self.local.catalog, &self.local.peers);
        let located = catalog.locate_recent(parity.stage, &[parity.index]).await?;
        let members = located.stripe_of(parity.index).map(|stripe| stripe.members.clone());
        let located = catalog.locate(parity.stage, Some(members.unwrap_or_default())).await?;
        let mut checks = Vec::new();
        for (&index, &manifest) in &located.manifests {
            for holder in located.placement.replicas(index) {
                let call = Check { shard: parity.stage.shard(index), manifest, is_member: true };
                checks.push(async move {
                    peers.while_alive(&holder, peers.send(&holder, call, None)).await
                });
            }
        }
        join_all(checks).await;
        Ok(())
    }

    /// The shard's bricks that are sound here. The store raises the alarm about the others.
    pub(crate) async fn check(&self, call: Check) -> Result<Vec<BrickId>> {
        let Check { shard, manifest, is_member } = call;
        let reading =
            self.local.store.blocking(move |store| store.manifest_uncached(shard, manifest));
        let check = async |(brick, entry)| -> Result<_> {
            let checked = self.local.check_brick(shard, entry, &errand(REPAIR_USER)).await;
            Ok(unless_damaged(checked)?.map(|_| (brick, entry)))
        };
        let checks = stream::iter(unless_damaged(reading.await)?.unwrap_or_default().0).map(check);
        let mut sound: BTreeMap<BrickId, Entry> =
            checks.buffered(BRICKS_AT_ONCE).try_filter_map(future::ok).try_collect().await?;
        if is_member {
            let misfits = find_misfits(&self.local, shard, sound.values().copied().collect()).await;
            sound.retain(|_, entry| !misfits.contains(entry));
        }
        Ok(sound.into_keys().collect())
    }

    /// The alarms that are true. One is also raised by a request for a brick that has yet to arrive.
    pub(super) async fn confirm(
        &self,
        alarms: &BTreeSet<ShardId>,
        holdings: &Holdings,
    ) -> BTreeSet<ShardId> {
        let mut damaged = alarms.clone();
        let kept = holdings.sets.iter().flat_map(|set| &set.shards);
        for &(shard, manifest) in kept.filter(|(shard, _)| alarms.contains(shard)) {
            // An alarm from now on is a new one.
            self.alarms.damaged.lock().remove(&shard);
            if self.is_sound(shard, manifest).await {
                damaged.remove(&shard);
            } else {
                self.alarms.damaged.lock().insert(shard);
            }
        }
        damaged
    }

    /// A brick that has failed a read is no longer had, so real damage is seldom read again.
    async fn is_sound(&self, shard: ShardId, manifest: Digest) -> bool {
        let found =
            self.local.store.blocking(move |store| store.find_manifest(shard, manifest)).await;
        let Ok(Manifest(bricks)) = found else { return false };
        bricks.values().all(|&entry| self.local.store.has(shard, entry))
            && self
                .check(Check { shard, manifest, is_member: false })
                .await
                .is_ok_and(|it| it.len() == bricks.len())
    }
}
