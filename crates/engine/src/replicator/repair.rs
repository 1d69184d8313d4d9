//! Copying the shards that this node lacks, for repair and for moves.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::{StreamExt, future::ready, stream};
use halocline_catalog::{HeldSet, ReplicaSetId, ReplicaState};
use halocline_core::{Digest, Error, ErrorKind, Result, ShardId};
use halocline_store::Manifest;
use tokio::{sync::Semaphore, time::Instant};

use super::{
    REPAIR_USER,
    restore::{Restorer, Sound},
    setbacks::Setbacks,
};
use crate::{local::errand, replicator::Replicator};

/// Filling stops for a new snapshot after this long, so that it hears of sets in more danger.
const REPAIR_SLICE: Duration = Duration::from_secs(3);
/// The bricks of one shard that are copied at once.
const COPIERS: usize = 3;
/// Repair leaves most of the memory and the network to jobs.
const LARGE: Width = Width { shards: 8, bricks: COPIERS };
/// A small shard's time goes in waiting for syncs. Clients wait for many at once, so repair must
/// too, or it would take longer than they took to write what it copies.
const SMALL: Width = Width { shards: 24, bricks: 16 };
const SMALL_SHARD_BYTES: u64 = 1 << 20;
/// The most manifests that are held at a time.
const BATCH_SHARDS: usize = 256;

/// How many shards are checked, and bricks copied, at once.
#[derive(Clone, Copy)]
struct Width {
    shards: usize,
    bricks: usize,
}

/// A shard that this node is to keep, and has not seen whole.
#[derive(Clone, Copy)]
struct Lacking<'a> {
    set: &'a HeldSet,
    shard: ShardId,
    /// Its manifest's.
    hash: Digest,
    bytes: u64,
}

/// Puts the shards that may share bricks or tiles in one lane, to be filled in turn.
fn lanes<T>(oldest_first: Vec<(T, Manifest)>) -> Vec<Vec<(T, Manifest)>> {
    let (mut lanes, mut lane_of) = (Vec::<Vec<_>>::new(), BTreeMap::<u64, usize>::new());
    let kin = |manifest: &Manifest| {
        let keys = manifest.0.values().flat_map(|it| [it.key.lineage_key, it.hash.number() as u64]);
        Vec::from_iter(keys)
    };
    for (shard, manifest) in oldest_first {
        let keys = kin(&manifest);
        let mut met = BTreeSet::from_iter(keys.iter().filter_map(|key| lane_of.get(key).copied()));
        let lane = met.pop_first().unwrap_or(lanes.len());
        lanes.resize_with(lanes.len().max(lane + 1), Vec::new);
        let joined = Vec::from_iter(met.into_iter().flat_map(|it| std::mem::take(&mut lanes[it])));
        for (shard, manifest) in joined.into_iter().chain([(shard, manifest)]) {
            lane_of.extend(kin(&manifest).into_iter().map(|key| (key, lane)));
            lanes[lane].push((shard, manifest));
        }
    }
    lanes.retain(|lane| !lane.is_empty());
    lanes
}

/// What this process knows of its shards.
#[derive(Default)]
pub struct RepairState {
    /// Seen with every brick there and synced.
    pub whole: BTreeSet<ShardId>,
    /// Found damaged. Where there is some there may be more, so every brick is to be read.
    pub suspect: BTreeSet<ShardId>,
    /// Found damaged or missing while in no version. Their jobs may yet commit.
    pub uncommitted: BTreeSet<ShardId>,
    /// For each set that is being filled, its epoch and the shards that it was first seen with.
    owed: BTreeMap<(ReplicaSetId, u64), BTreeSet<ShardId>>,
    sound: Sound,
    setbacks: Setbacks,
}

impl RepairState {
    /// Counts as whole the shards that have joined a set since this node began to fill it. Each came
    /// with this node's receipt. If they were all checked, clients could add them faster than that.
    pub fn trust_newcomers(&mut self, sets: &[HeldSet], present: &BTreeSet<ShardId>) {
        let mut before = std::mem::take(&mut self.owed);
        for set in sets.iter().filter(|set| set.replica_state == ReplicaState::Filling) {
            let shards = || set.shards.iter().map(|(shard, _)| *shard);
            let owed = before.remove(&(set.id, set.epoch)).unwrap_or_else(|| shards().collect());
            let is_sound =
                |shard: &ShardId| present.contains(shard) && !self.suspect.contains(shard);
            self.whole.extend(shards().filter(|shard| !owed.contains(shard) && is_sound(shard)));
            // One that is not sound is repaired like any other, and may then be half there.
            let owed =
                shards().filter(|it| owed.contains(it) || !self.whole.contains(it)).collect();
            self.owed.insert((set.id, set.epoch), owed);
        }
    }
}

/// What a spell of filling has left to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Left {
    Nothing,
    /// Only sets that have failed, and are to be tried again after a pause.
    Setbacks,
    /// Only sets that are being moved here, which have all their copies meanwhile.
    Moves,
    /// Replica sets that lack this node's copy.
    Repairs,
}

/// Of two failures, the one to report. Lack of room comes first, since the leader can act on it.
fn worse(first: Option<Error>, second: Error) -> Option<Error> {
    first.filter(|error| error.kind == ErrorKind::Full).or(Some(second))
}

impl Replicator {
    /// Fills sets for a while, the most endangered first.
    pub(super) async fn repair_sets(
        &self,
        sets: &[HeldSet],
        state: &mut RepairState,
    ) -> Result<Left> {
        let mut filling: Vec<_> = sets
            .iter()
            .filter(|set| {
                matches!(set.replica_state, ReplicaState::Filling | ReplicaState::Arriving)
            })
            .collect();
        filling.sort_by_key(|set| set.safe_copies);
        state.setbacks.keep(&filling);
        let (mut deadline, mut filled) = (Instant::now() + REPAIR_SLICE, Vec::new());
        let (mut left, mut should_pass_on) = (Left::Nothing, false);
        for alike in filling.chunk_by(|a, b| a.safe_copies == b.safe_copies) {
            let due =
                Vec::from_iter(alike.iter().copied().filter(|set| state.setbacks.is_due(set)));
            let began = Instant::now();
            let failures = self.repair_alike(&due, state, deadline).await;
            for set in &due {
                if let Some(error) = failures.get(&set.id) {
                    tracing::warn!("repair will try again: {error}");
                    let is_lasting = state.setbacks.note(set, began);
                    should_pass_on |= is_lasting || error.kind == ErrorKind::Full;
                    continue;
                }
                match set.shards.iter().all(|(shard, _)| state.whole.contains(shard)) {
                    true => filled.push((set.id, set.epoch)),
                    false if set.replica_state == ReplicaState::Filling => left = Left::Repairs,
                    false => left = left.max(Left::Moves),
                }
                if Instant::now() < deadline {
                    state.setbacks.clear(set);
                }
            }
            if due.len() < alike.len() || !failures.is_empty() {
                left = left.max(Left::Setbacks);
            }
            // A set whose holders are gone must not use up the time of the others.
            if !failures.is_empty() {
                deadline += began.elapsed();
            }
        }
        let (has_filled, is_all_filled) = (!filled.is_empty(), filled.len() == filling.len());
        if is_all_filled {
            state.sound = Sound::default();
        }
        if has_filled {
            self.local.platform.host.reached("repair.before_filled");
            self.local.catalog.filled(filled).await?;
        }
        // Only now, or the leader would also move the sets that needed no more than a check.
        if should_pass_on || (has_filled && is_all_filled) {
            self.local.catalog.report_failure_to_fill(should_pass_on);
        }
        Ok(left)
    }

    /// Copies whatever this node lacks of some sets that are in equal danger, until time runs out.
    /// It gives the worst failure of each set that had any.
    async fn repair_alike(
        &self,
        sets: &[&HeldSet],
        state: &mut RepairState,
        deadline: Instant,
    ) -> BTreeMap<ReplicaSetId, Error> {
        let lacking = sets.iter().flat_map(|&set| {
            let shards = set.shards.iter().zip(&set.sizes);
            shards.map(move |(&(shard, hash), &bytes)| Lacking { set, shard, hash, bytes })
        });
        let (mut small, large): (Vec<_>, Vec<_>) = lacking
            .filter(|it| !state.whole.contains(&it.shard))
            .partition(|it| it.bytes <= SMALL_SHARD_BYTES);
        small.sort_by_key(|it| it.shard);
        let small = small.chunks(BATCH_SHARDS).map(|batch| (batch, SMALL));
        let large = large.chunk_by(|a, b| a.set.id == b.set.id);
        let large = large.flat_map(|set| set.chunks(BATCH_SHARDS)).map(|batch| (batch, LARGE));
        let mut failures = BTreeMap::new();
        for (batch, width) in Vec::from_iter(small.chain(large)) {
            for (Lacking { set, shard, .. }, result) in
                self.repair_batch(batch, width, state, deadline).await
            {
                match result {
                    Ok(()) => {
                        state.suspect.remove(&shard);
                        state.whole.insert(shard);
                    }
                    Err(error) => {
                        let worst = worse(failures.remove(&set.id), error);
                        failures.extend(worst.map(|error| (set.id, error)));
                    }
                }
            }
        }
        failures
    }

    /// Says what came of each shard that there was time for.
    async fn repair_batch<'a>(
        &self,
        batch: &[Lacking<'a>],
        width: Width,
        known: &RepairState,
        deadline: Instant,
    ) -> Vec<(Lacking<'a>, Result<()>)> {
        let (turns, account) = (&Semaphore::new(width.bricks), &errand(REPAIR_USER));
        let began = Instant::now();
        let fetch = |place: usize| async move {
            let Lacking { set, shard, hash, .. } = batch[place];
            self.fetch_manifest(shard, hash, &set.others, account).await
        };
        let places = stream::iter(0..batch.len()).take_while(|_| ready(Instant::now() < deadline));
        let manifests: Vec<_> = places.map(fetch).buffered(width.shards).collect().await;
        let (mut results, mut found) = (Vec::new(), Vec::new());
        for (&lacking, manifest) in batch.iter().zip(manifests) {
            match manifest {
                Ok(manifest) => found.push((lacking, manifest)),
                Err(error) => results.push((lacking, Err(error))),
            }
        }
        // The manifests that go unused are fetched again, which must not take most of the time.
        let (lanes, deadline) = (&lanes(found), deadline.max(began + 5 * began.elapsed()));
        let repair_lane = |lane: usize| async move {
            let mut results = Vec::new();
            for (lacking, manifest) in &lanes[lane] {
                if Instant::now() >= deadline {
                    break;
                }
                let restorer = Restorer {
                    replicator: self,
                    shard: lacking.shard,
                    is_suspect: known.suspect.contains(&lacking.shard),
                    from: &lacking.set.others,
                    sound: &known.sound,
                    account,
                };
                results.push((*lacking, self.repair_shard(restorer, manifest, turns).await));
            }
            results
        };
        let repairs = stream::iter(0..lanes.len()).map(repair_lane).buffer_unordered(width.shards);
        results.extend(repairs.concat().await);
        results
    }

    async fn repair_shard(
        &self,
        restorer: Restorer<'_>,
        manifest: &Manifest,
        turns: &Semaphore,
    ) -> Result<()> {
        let (&Restorer { shard, account, .. }, restorer) = (&restorer, &restorer);
        let mend = |entry| async move {
            let _turn = turns.acquire().await;
            restorer.restore(entry).await
        };
        // One brick that nobody has must not keep the rest from being copied.
        let bricks = stream::iter(manifest.0.values().copied()).map(mend).buffer_unordered(COPIERS);
        let failures = bricks.collect::<Vec<_>>().await.into_iter().filter_map(Result::err);
        if let Some(error) = failures.fold(None, worse) {
            return Err(error);
        }
        self.local.store.seal(shard, manifest, account).await?;
        // Readers that came before the copy was whole raised alarms, which are now answered.
        let mut damaged = self.alarms.damaged.lock();
        if manifest.0.values().all(|&entry| self.local.store.has(shard, entry)) {
            damaged.remove(&shard);
        }
        Ok(())
    }
}
