//! How the replica sets lie across racks and hosts.

use std::collections::BTreeSet;

use halocline_core::NodeId;

use super::{State, sets::ReplicaSetRecord};
use crate::{Domain, Racks, ReplicaSetId, Spot, Spread};

impl State {
    pub fn spot(&self, id: NodeId) -> Spot<'_> {
        let node = self.nodes.get(&id);
        node.map_or(None.into(), |node| Spot::new(node.info.rack.as_deref(), &node.addr))
    }

    /// The racks of all active nodes, with the limit of those that take data.
    pub(super) fn racks(&self) -> Racks {
        let (racked, copies) = (|id| (id, self.spot(id)), self.copies as usize);
        let staying = Racks::for_replicas(self.staying().map(racked), copies);
        Racks::for_replicas(self.active_nodes().map(|(id, _)| racked(id)), copies)
            .with_limit_of(&staying)
    }

    /// The target sets that will have more members in one rack or host than they need, once their
    /// moves are over. This reads every replica set, but only where nodes are to be kept apart.
    pub(super) fn crowded<'a>(
        &'a self,
        racks: &'a Racks,
    ) -> impl Iterator<Item = (ReplicaSetId, &'a ReplicaSetRecord)> {
        let sets = self.sets.iter().take_while(|_| !racks.is_empty());
        sets.map(|(&id, set)| (id, set.as_ref())).filter(|(_, set)| {
            let nodes = || self.kept_apart(set).flat_map(ReplicaSetRecord::destination);
            let crowds = |node| racks.crowds_set(set.is_single(), node, nodes());
            // The limit for copies can always be met, and the one for stripes may not.
            let has_room = |node| !crowds(node) && nodes().all(|other| other != node);
            set.target.is_none()
                && set.destination().any(crowds)
                && (!set.is_single() || self.staying().any(has_room))
        })
    }

    /// Whether these are one node, or in one rack or host.
    pub fn fail_together(&self, domain: Domain, a: NodeId, b: NodeId) -> bool {
        a == b || self.most_together(domain, &[a, b]) == 2
    }

    /// Whether all data has safe copies that do not all fail together, while these nodes are down.
    pub fn outlasts_any(&self, domain: Domain, down: &BTreeSet<NodeId>) -> bool {
        let lost = self.as_good_as_lost(down);
        self.sets.values().filter(|set| !set.shards.is_empty()).all(|set| {
            let safe = Vec::from_iter(self.settled(set).filter(|node| !lost.contains(node)));
            safe.len() >= self.most_together(domain, &safe) + self.enough(set)
        })
    }

    /// The most of these nodes that fail together.
    fn most_together(&self, domain: Domain, nodes: &[NodeId]) -> usize {
        let racks: Vec<_> = nodes.iter().filter_map(|&id| self.spot(id).name(domain)).collect();
        let counts = racks.iter().map(|rack| racks.iter().filter(|it| *it == rack).count());
        counts.max().unwrap_or(1)
    }

    /// The most that any one rack or host has, unless no node has one.
    pub fn spread_over(&self, domain: Domain, voters: &BTreeSet<NodeId>) -> Option<Spread> {
        let racks: BTreeSet<_> =
            self.active_nodes().filter_map(|(id, _)| self.spot(id).name(domain)).collect();
        if racks.is_empty() {
            return None;
        }
        let most_together = |nodes: Vec<NodeId>| self.most_together(domain, &nodes) as u32;
        let members = |set| self.kept_apart(set).flat_map(ReplicaSetRecord::members).collect();
        let sets = self.sets.values().filter(|set| !set.shards.is_empty());
        let copies = sets.map(|set| most_together(members(set)));
        Some(Spread {
            racks: racks.len() as u32,
            most_copies: copies.max().unwrap_or(0),
            most_voters: most_together(voters.iter().copied().collect()),
        })
    }
}
