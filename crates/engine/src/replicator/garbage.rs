//! Deleting the shards that nobody needs.
//!
//! The disk is listed before the catalog is asked, and nothing that came later is touched. A shard
//! that a version was once seen to hold is not asked about again until the catalog names it.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, future::ready, stream};
use halocline_catalog::Holdings;
use halocline_core::{JobId, Result, ShardId};

use super::REPAIR_USER;
use crate::{local::errand, replicator::Replicator};

/// Shards deleted at once. Each deletion may wait its turn at a busy disk.
const DELETERS: usize = 8;

/// What is on the disk.
pub struct DiskListing {
    /// The shards that an earlier pass found in a version.
    held: BTreeSet<ShardId>,
    loose: BTreeSet<ShardId>,
    /// The jobs that have totals.
    totals: BTreeSet<JobId>,
    /// Whether a shard that was held has gone.
    pub has_shrunk: bool,
}

impl DiskListing {
    /// The jobs with work here that is in no version, as far as this node knows.
    pub fn loose_jobs(&self) -> BTreeSet<JobId> {
        let held = jobs_of(&self.held);
        &jobs_of(&self.loose) | &(&self.totals - &held)
    }
}

/// What is on the disk, sorted by one snapshot of the catalog. Kept work is in neither set.
pub struct Sorted {
    /// The shards that versions hold.
    pub held: BTreeSet<ShardId>,
    /// The shards that nobody needs.
    pub garbage: BTreeSet<ShardId>,
    pub is_space_short: bool,
}

fn jobs_of(shards: &BTreeSet<ShardId>) -> BTreeSet<JobId> {
    shards.iter().map(|shard| shard.stage.job).collect()
}

impl Replicator {
    pub(super) async fn list_disk(&self, was_held: BTreeSet<ShardId>) -> Result<DiskListing> {
        let replicator = self.clone();
        let listing = self.local.store.blocking(move |store| {
            let platform = &replicator.local.platform;
            platform.discards.retry(&*platform.disk);
            drop(store.shed_rims());
            let present = store.shards()?;
            let (held, loose) = (&present & &was_held, &present - &was_held);
            let has_shrunk = held.len() < was_held.len();
            Ok(DiskListing { held, loose, totals: replicator.local.totals.jobs(), has_shrunk })
        });
        listing.await
    }

    /// Finds the shards that the snapshot proves nobody needs, and deletes such totals and bricks at once.
    pub(super) async fn find_garbage(
        &self,
        listing_of_disk: DiskListing,
        holdings: &Holdings,
    ) -> Result<Sorted> {
        let (replicator, holdings) = (self.clone(), holdings.clone());
        let sorting = self.local.store.blocking(move |store| {
            let Holdings { sets, only, running, reusable, next_job, .. } = holdings;
            let listed = BTreeMap::from_iter(sets.into_iter().flat_map(|set| set.shards));
            for shard in store.contested_shards() {
                // What is not removed here goes with its shard.
                drop(listed.get(&shard).map(|&manifest| store.remove_rivals(shard, manifest)));
            }
            let disk = &replicator.local.platform.disk;
            // Work that is kept only for reuse is the first to go from a disk that is short of space.
            let spaces = disk.spaces()?;
            let is_space_short = spaces.iter().any(|it| it.is_short());
            let reusable =
                if spaces.iter().all(|it| it.is_short()) { BTreeMap::new() } else { reusable };
            let is_in_the_way = |shard| is_space_short && store.is_short_of_space(shard);
            let is_told = |job: &JobId| only.as_ref().is_none_or(|only| only.contains(job));
            let is_live = |job: &JobId| *job >= next_job || running.contains(job);
            let is_reusable = |shard: &ShardId| {
                reusable.get(&shard.stage.job).is_some_and(|&stages| shard.stage.index < stages)
                    && !is_in_the_way(*shard)
            };

            let DiskListing { mut held, mut loose, totals, .. } = listing_of_disk;
            loose.extend(held.extract_if(.., |shard| is_told(&shard.stage.job)));
            held.extend(loose.extract_if(.., |shard| listed.contains_key(shard)));
            loose.retain(|shard| !is_live(&shard.stage.job) && !is_reusable(shard));
            let in_versions = jobs_of(&held);
            replicator.local.totals.retain(&replicator.local.platform.discards, |job| {
                let is_needed = is_live(&job) || reusable.contains_key(&job);
                is_needed || in_versions.contains(&job) || !totals.contains(&job)
            });
            Ok(Sorted { held, garbage: loose, is_space_short })
        });
        sorting.await
    }

    /// Deletes shards until told to stop. False if some are left.
    pub(super) async fn delete_garbage(
        &self,
        garbage: &BTreeSet<ShardId>,
        must_stop: impl Fn() -> bool,
    ) -> Result<bool> {
        if !garbage.is_empty() {
            self.local.platform.host.reached("sweep.before_delete");
        }
        let remove = |shard| self.local.store.remove(shard, errand(REPAIR_USER).share, &must_stop);
        let shards = stream::iter(garbage.clone()).take_while(|_| ready(!must_stop()));
        // All deletions end before the next snapshot is taken, even if one fails.
        let removed: Vec<_> = shards.map(remove).buffer_unordered(DELETERS).collect().await;
        let removed = removed.into_iter().collect::<Result<Vec<bool>>>()?;
        Ok(removed.into_iter().filter(|&is_gone| is_gone).count() == garbage.len())
    }
}
