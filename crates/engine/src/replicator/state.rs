//! What one pass of repair leaves for the next: which shards are whole, and which must be read.

use std::collections::{BTreeMap, BTreeSet};

use halocline_catalog::{HeldSet, ReplicaSetId, ReplicaState};
use halocline_core::ShardId;
use tokio::time::Instant;

use super::{Restorer, setbacks::Setbacks};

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
    /// The sets whose leftovers had to be read at the last pass.
    distrusted: BTreeSet<ReplicaSetId>,
    /// They last until every set is filled.
    pub restorers: Option<Restorers>,
    pub setbacks: Setbacks,
    /// Since when some set has been [coming back](HeldSet::is_returning).
    pub returning_since: Option<Instant>,
}

pub struct Restorers {
    pub of_copies: Restorer,
    pub of_places: Restorer,
}

impl RepairState {
    /// Has every brick read that is here already, in the sets that [need it](HeldSet::must_read). It may have
    /// rotted while this node was away.
    pub fn suspect_leftovers(&mut self, sets: &[HeldSet], present: &BTreeSet<ShardId>) {
        let before = std::mem::take(&mut self.distrusted);
        for set in sets.iter().filter(|set| set.must_read) {
            self.distrusted.insert(set.id);
            let is_left_over =
                |shard: &ShardId| !before.contains(&set.id) && present.contains(shard);
            for shard in set.shards.iter().map(|(shard, _)| *shard).filter(is_left_over) {
                self.whole.remove(&shard);
                self.suspect.insert(shard);
            }
        }
    }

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
