//! Reading stored bricks only to check them: when a user asks, or something has raised an alarm.

use std::collections::BTreeSet;

use futures::{StreamExt, future::join_all, stream};
use halocline_catalog::{Holdings, Version};
use halocline_core::{BrickId, Digest, Peer, Result, ShardId};
use halocline_store::Manifest;
use serde::{Deserialize, Serialize};

use super::REPAIR_USER;
use crate::{local::errand, replicator::Replicator, wire::Check};

/// What reading every copy of a version found.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verification {
    /// The version's bricks.
    pub bricks: u64,
    /// Copies of bricks that are sound.
    pub copies_good: u64,
    /// Copies that are missing or wrong. Their replicas are repairing them.
    pub copies_damaged: u64,
    /// Copies whose replicas did not answer.
    pub copies_unreachable: u64,
    /// Bricks with no sound copy.
    pub bricks_lost: u64,
}

impl Replicator {
    /// Has every replica read its copies of a version.
    pub async fn verify(&self, version: &Version) -> Result<Verification> {
        let located = self.local.catalog.locate(version.cells, None).await?;
        let (copies, window) =
            (self.local.catalog.copies() as usize, located.placement.nodes().len());
        let check = |(index, bricks): (u32, Vec<BrickId>)| {
            let call = Check {
                shard: version.cells.shard(index),
                manifest: located.manifests.get(&index).copied().unwrap_or_default(),
            };
            let replicas = located.placement.replicas(index);
            async move { (bricks.len() as u64, self.check_copies(call, replicas, bricks.len()).await) }
        };
        let mut shards = stream::iter(version.layout.deal(&version.schema.region))
            .map(check)
            .buffer_unordered(window.max(1));
        let mut found = Verification::default();
        while let Some((bricks, answers)) = shards.next().await {
            // A former replica's copy keeps a brick from being lost, but is not one of its copies.
            let sound: Vec<u64> =
                answers.iter().take(copies).flatten().map(|sound| sound.len() as u64).collect();
            found.bricks += bricks;
            found.copies_good += sound.iter().sum::<u64>();
            found.copies_damaged += sound.iter().map(|sound| bricks - sound).sum::<u64>();
            found.copies_unreachable += bricks * (copies - sound.len()) as u64;
            found.bricks_lost +=
                bricks - answers.iter().flatten().flatten().collect::<BTreeSet<_>>().len() as u64;
        }
        Ok(found)
    }

    /// What each of a shard's replicas finds sound, of so many bricks.
    async fn check_copies(
        &self,
        call: Check,
        mut replicas: Vec<Peer>,
        bricks: usize,
    ) -> Vec<Result<Vec<BrickId>>> {
        let (shard, copies) = (call.shard, self.local.catalog.copies() as usize);
        loop {
            let ask = |replica| {
                self.local
                    .peers
                    .while_alive(replica, self.local.peers.send(replica, call.clone(), None))
            };
            let answers = join_all(replicas.iter().map(ask)).await;
            let members = replicas.iter().zip(&answers).take(copies);
            let short =
                members.filter(|(_, sound)| sound.as_ref().is_ok_and(|it| it.len() < bricks));
            let short: Vec<_> = short.map(|(replica, _)| replica.clone()).collect();
            if short.is_empty() {
                return answers;
            }
            // The shard may have moved meanwhile, and its old replica rightly have deleted it.
            let Ok(located) = self.local.catalog.locate(shard.stage, Some(vec![shard.index])).await
            else {
                return answers;
            };
            replicas = located.placement.replicas(shard.index);
            if short.iter().all(|replica| replicas.contains(replica)) {
                return answers;
            }
        }
    }

    /// The shard's bricks that are sound here. The store raises the alarm about the others.
    pub(crate) async fn check(&self, Check { shard, manifest }: Check) -> Result<Vec<BrickId>> {
        let manifest = self
            .local
            .store
            .blocking(move |store| store.manifest(shard, manifest))
            .await
            .unwrap_or_default();
        let mut sound = Vec::new();
        for (brick, entry) in manifest.0 {
            sound.extend(
                self.local.check_brick(shard, entry, &errand(REPAIR_USER)).await.map(|_| brick),
            );
        }
        Ok(sound)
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
            && self.check(Check { shard, manifest }).await.is_ok_and(|it| it.len() == bricks.len())
    }
}
