//! Remembering the replica sets that this node has failed to fill, so that they wait their turn.

use std::{collections::BTreeMap, time::Duration};

use halocline_catalog::{HeldSet, ReplicaSetId};
use tokio::time::Instant;

use super::RETRY_AFTER;

/// The longest pause for a set that has a safe copy, and for one that may be lost.
const LONGEST_PAUSE: Duration = Duration::from_secs(4);
const LONGEST_PAUSE_IF_LOST: Duration = Duration::from_secs(30);
/// A set that has a safe copy, and has failed here for this long, should go to another node. By
/// then the leader knows if that copy's node has died or found damage.
const LASTING: Duration = Duration::from_secs(6);

/// The sets whose last try failed.
#[derive(Default)]
pub struct Setbacks(BTreeMap<ReplicaSetId, Setback>);

struct Setback {
    /// The set's epoch and safe copies. If either changes, the next try may well succeed.
    situation: (u64, u32),
    since: Instant,
    retry_at: Instant,
}

impl Setbacks {
    /// Forgets the failures of the sets that have changed, or are no longer to be filled.
    pub fn keep(&mut self, filling: &[&HeldSet]) {
        let now: BTreeMap<_, _> = filling.iter().map(|set| (set.id, situation(set))).collect();
        self.0.retain(|id, setback| now.get(id) == Some(&setback.situation));
    }

    pub fn is_due(&self, set: &HeldSet) -> bool {
        self.0.get(&set.id).is_none_or(|setback| Instant::now() >= setback.retry_at)
    }

    /// Whether a set has no safe copy, and has failed already.
    pub fn may_be_lost(&self, set: &HeldSet) -> bool {
        set.safe_copies == 0 && self.0.contains_key(&set.id)
    }

    pub fn clear(&mut self, set: &HeldSet) {
        self.0.remove(&set.id);
    }

    /// Notes that a try which `began` then has failed. True if another node would do better.
    pub fn note(&mut self, set: &HeldSet, began: Instant) -> bool {
        let since = self.0.get(&set.id).map_or_else(Instant::now, |setback| setback.since);
        let longest = if set.safe_copies > 0 { LONGEST_PAUSE } else { LONGEST_PAUSE_IF_LOST };
        // The other sets get at least as much time as this one has wasted.
        let pause = since.elapsed().clamp(RETRY_AFTER, longest).max(began.elapsed());
        let retry_at = Instant::now() + pause;
        self.0.insert(set.id, Setback { situation: situation(set), since, retry_at });
        set.safe_copies > 0 && since.elapsed() >= LASTING
    }
}

fn situation(set: &HeldSet) -> (u64, u32) {
    (set.epoch, set.safe_copies)
}
