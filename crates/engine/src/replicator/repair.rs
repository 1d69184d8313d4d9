//! Copying the shards that this node lacks, for repair and for moves.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::{StreamExt, stream};
use halocline_catalog::{HeldSet, ReplicaState};
use halocline_core::{Digest, Error, ErrorKind, Result, ShardId};
use tokio::{sync::Semaphore, time::Instant};

use super::{
    REPAIR_USER,
    restore::{Restorer, Sound},
    setbacks::Setbacks,
};
use crate::{local::errand, replicator::Replicator};

/// Filling stops for a new snapshot after this long, so that it hears of sets in more danger.
const REPAIR_SLICE: Duration = Duration::from_secs(3);
/// Shards checked at once, and bricks copied at once. Repair leaves most memory to jobs.
const SHARDS_AT_ONCE: usize = 8;
const COPIERS: usize = 3;

/// What this process knows of its shards.
#[derive(Default)]
pub struct RepairState {
    /// Seen with every brick there and synced.
    pub whole: BTreeSet<ShardId>,
    /// Found damaged. Where there is some there may be more, so every brick is to be read.
    pub suspect: BTreeSet<ShardId>,
    sound: Sound,
    setbacks: Setbacks,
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
        for set in &filling {
            if !state.setbacks.is_due(set) {
                left = left.max(Left::Setbacks);
                continue;
            }
            let began = Instant::now();
            match self.repair_set(set, state, deadline).await {
                Ok(true) => filled.push((set.id, set.epoch)),
                Ok(false) if set.replica_state == ReplicaState::Filling => left = Left::Repairs,
                Ok(false) => left = left.max(Left::Moves),
                Err(error) => {
                    tracing::warn!("repair will try again: {error}");
                    let is_lasting = state.setbacks.note(set, began);
                    should_pass_on |= is_lasting || error.kind == ErrorKind::Full;
                    // A set whose holders are gone must not use up the time of the others.
                    (left, deadline) = (left.max(Left::Setbacks), deadline + began.elapsed());
                    continue;
                }
            }
            if began < deadline {
                state.setbacks.clear(set);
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

    /// Copies whatever this node lacks of a set's shards. False if time ran out first.
    async fn repair_set(
        &self,
        set: &HeldSet,
        state: &mut RepairState,
        deadline: Instant,
    ) -> Result<bool> {
        // Only shards of the same number can share bricks. They are filled in turn, oldest first.
        let mut lanes = BTreeMap::<u32, Vec<_>>::new();
        for &(shard, manifest) in
            set.shards.iter().filter(|(shard, _)| !state.whole.contains(shard))
        {
            lanes.entry(shard.index).or_default().push((shard, manifest));
        }
        let (turns, account, known) = (&Semaphore::new(COPIERS), &errand(REPAIR_USER), &*state);
        let repair_lane = |lane: Vec<(ShardId, Digest)>| async move {
            let mut results = Vec::new();
            for (shard, manifest) in lane.into_iter().take_while(|_| Instant::now() < deadline) {
                let (is_suspect, sound) = (known.suspect.contains(&shard), &known.sound);
                let restorer = Restorer {
                    replicator: self,
                    shard,
                    is_suspect,
                    from: &set.others,
                    sound,
                    account,
                };
                results.push((shard, self.repair_shard(restorer, manifest, turns).await));
            }
            results
        };
        let mut left: usize = lanes.values().map(Vec::len).sum();
        let lanes: Vec<_> = lanes.into_values().collect();
        let results = stream::iter(lanes).map(repair_lane).buffer_unordered(SHARDS_AT_ONCE);
        let mut failure = None;
        for (shard, result) in results.concat().await {
            match result {
                Ok(()) => {
                    state.suspect.remove(&shard);
                    left -= usize::from(state.whole.insert(shard));
                }
                Err(error) => failure = worse(failure, error),
            }
        }
        failure.map_or(Ok(left == 0), Err)
    }

    async fn repair_shard(
        &self,
        restorer: Restorer<'_>,
        hash: Digest,
        turns: &Semaphore,
    ) -> Result<()> {
        let Restorer { shard, from, account, .. } = restorer;
        let (manifest, restorer) =
            (self.fetch_manifest(shard, hash, from, account).await?, &restorer);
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
        self.local.store.seal(shard, &manifest, account).await?;
        // Readers that came before the copy was whole raised alarms, which are now answered.
        let mut damaged = self.alarms.damaged.lock();
        if manifest.0.values().all(|&entry| self.local.store.has(shard, entry)) {
            damaged.remove(&shard);
        }
        Ok(())
    }
}
