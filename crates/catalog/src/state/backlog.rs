//! How much repair and moving is left. Working that out takes time in proportion to what is left,
//! except that it looks over every replica set for crowded racks and tripled places.

use std::collections::BTreeSet;

use halocline_core::NodeId;

use super::{State, plan::share, sets::ReplicaSetRecord};
use crate::{Backlog, ReplicaState};

impl State {
    /// What is left to do, and the fewest safe copies that any data has, while these nodes are
    /// down.
    pub fn backlog(&self, down: &BTreeSet<NodeId>) -> (Backlog, u32) {
        let troubled = down.iter().chain(&self.draining).flat_map(|node| &self.nodes[node].sets);
        let sets: BTreeSet<_> = troubled.chain(&self.unsettled).collect();
        let lost = self.as_good_as_lost(down);
        let mut fewest = self.fewest_copies_with(&lost, down).unwrap_or(self.copies);
        let mut backlog = Backlog::default();
        for set in sets.iter().map(|id| &self.sets[id]) {
            let safe =
                if set.shards.is_empty() { self.copies } else { self.safe_copies(set, down) };
            fewest = fewest.min(safe);
            backlog.groups_filling += u64::from(!set.is_settled(self.copies));
            backlog.groups_unavailable += u64::from(safe == 0);
            let whole = set.with(ReplicaState::Settled).filter(|it| !down.contains(it)).count();
            backlog.repair_bytes += (u64::from(set.size(self.copies)) - whole as u64) * set.bytes;
            backlog.groups_moving += u64::from(set.leaving.is_some());
            backlog.move_bytes += self.moves_left(set) as u64 * set.bytes;
        }
        if !self.growing.is_empty() {
            let total: u64 = self.active_nodes().map(|(_, node)| node.bytes).sum();
            let share = share(self);
            for &id in self.growing.keys() {
                let fair = (total as f64 * share(id)) as u64;
                backlog.move_bytes += fair.saturating_sub(self.nodes[&id].bytes);
            }
        }
        let racks = &self.racks();
        let crowded: Vec<_> = self.crowded(racks).map(|(_, set)| set.bytes).collect();
        backlog.move_bytes += crowded.iter().sum::<u64>();
        let mut tripled = self.quiet_stripes_with_copies(racks);
        backlog.is_clear = sets.is_empty()
            && self.growing.is_empty()
            && crowded.is_empty()
            && tripled.all(|first| self.way_to_fewer_copies(first, racks).is_none());
        (backlog, fewest)
    }

    /// The fewest safe copies, while those nodes are `down`, of any data that these nodes may have.
    pub fn fewest_copies_with(
        &self,
        nodes: &BTreeSet<NodeId>,
        down: &BTreeSet<NodeId>,
    ) -> Option<u32> {
        let sets = nodes.iter().flat_map(|node| &self.nodes[node].sets).map(|id| &self.sets[id]);
        let lost = self.as_good_as_lost(down);
        sets.filter(|set| !set.shards.is_empty()).map(|set| self.safe_copies(set, &lost)).min()
    }

    /// The number of members that are being moved off, are draining, or are not in the set's
    /// target.
    fn moves_left(&self, set: &ReplicaSetRecord) -> usize {
        let is_off_target = |node| {
            set.target.is_some_and(|target| !self.sets[&target].destination().any(|it| it == node))
        };
        let must_go = |&node: &NodeId| {
            set.leaving == Some(node) || self.draining.contains(&node) || is_off_target(node)
        };
        set.members().filter(must_go).count()
    }

    pub fn replica_set_count(&self) -> usize {
        self.sets.len()
    }

    /// The size of the replica sets that a node keeps, or is copying.
    pub fn stored_bytes(&self, node: NodeId) -> u64 {
        self.nodes[&node].bytes
    }
}
