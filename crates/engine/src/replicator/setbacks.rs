//! Remembering the replica sets and shards that this node has failed to fill, so that they wait their turn.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use halocline_catalog::{HeldSet, ReplicaSetId};
use halocline_core::ShardId;
use tokio::time::Instant;

use super::RETRY_AFTER;

/// The longest pause for a set that has a safe copy, and for one that may be lost.
const LONGEST_PAUSE: Duration = Duration::from_secs(4);
const LONGEST_PAUSE_IF_LOST: Duration = Duration::from_secs(30);
/// A set that has a safe copy, and has failed here for this long, should go to another node. By
/// then the leader knows if that copy's node has died or found damage.
const LASTING: Duration = Duration::from_secs(6);

/// The sets and the shards whose last try failed.
#[derive(Default)]
pub struct Setbacks {
    sets: BTreeMap<ReplicaSetId, Setback>,
    /// When each failed.
    shards: BTreeMap<ShardId, Instant>,
}

struct Setback {
    /// The set's epoch and safe copies. If either changes, the next try may well succeed.
    situation: (u64, u32),
    since: Instant,
    tried_at: Instant,
    retry_at: Instant,
}

impl Setbacks {
    /// Forgets the failures of the sets that have changed, or are no longer to be filled.
    pub fn keep(&mut self, filling: &[&HeldSet]) {
        let now: BTreeMap<_, _> = filling.iter().map(|set| (set.id, situation(set))).collect();
        self.sets.retain(|id, setback| now.get(id) == Some(&setback.situation));
        if !self.shards.is_empty() {
            let shards = filling.iter().flat_map(|set| &set.shards);
            self.shards = shards.filter_map(|&(it, _)| Some((it, self.failed_at(it)?))).collect();
        }
    }

    /// A set that may be lost goes last, and so need not pause until each of its shards has been tried.
    pub fn is_due(&self, set: &HeldSet, whole: &BTreeSet<ShardId>) -> bool {
        let is_untried =
            |(it, _): &(ShardId, _)| !whole.contains(it) && !self.shards.contains_key(it);
        self.sets.get(&set.id).is_none_or(|setback| Instant::now() >= setback.retry_at)
            || self.may_be_lost(set) && set.shards.iter().any(is_untried)
    }

    /// The lowest goes first. Sets that keep failing take turns, so that none uses up all the time.
    pub fn rank(&self, set: &HeldSet) -> impl Ord + use<> {
        let tried_at = self.sets.get(&set.id).map(|it| it.tried_at);
        (self.may_be_lost(set), !set.is_urgent, set.safe_copies, tried_at)
    }

    pub fn failed_at(&self, shard: ShardId) -> Option<Instant> {
        self.shards.get(&shard).copied()
    }

    pub fn note_shard(&mut self, shard: ShardId) {
        self.shards.insert(shard, Instant::now());
    }

    /// Whether a set has no safe copy, and has failed already.
    fn may_be_lost(&self, set: &HeldSet) -> bool {
        set.safe_copies == 0 && self.sets.contains_key(&set.id)
    }

    pub fn clear(&mut self, set: &HeldSet) {
        self.sets.remove(&set.id);
    }

    /// Notes that a try which `began` then has failed. True if another node would do better.
    pub fn note(&mut self, set: &HeldSet, began: Instant) -> bool {
        let since = self.sets.get(&set.id).map_or_else(Instant::now, |setback| setback.since);
        let longest = if set.safe_copies > 0 { LONGEST_PAUSE } else { LONGEST_PAUSE_IF_LOST };
        // The other sets get at least as much time as this one has wasted.
        let pause = since.elapsed().clamp(RETRY_AFTER, longest).max(began.elapsed());
        let retry_at = Instant::now() + pause;
        self.sets.insert(
            set.id,
            Setback { situation: situation(set), since, tried_at: began, retry_at },
        );
        set.safe_copies > 0 && since.elapsed() >= LASTING
    }
}

fn situation(set: &HeldSet) -> (u64, u32) {
    (set.epoch, set.safe_copies)
}
