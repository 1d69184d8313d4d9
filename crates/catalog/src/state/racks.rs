//! How the replica sets lie across racks and hosts.

use std::collections::BTreeSet;

use halocline_core::{NodeId, Stripe};

use super::{State, sets::ReplicaSetRecord};
use crate::{Domain, Racks, ReplicaSetId, ReplicaState, Spot, Spread};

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
            set.target.is_none() && set.destination().any(crowds)
        })
    }

    /// Whether a move lowers no margin, whenever it ends. The `rivals` are [the set's](Self::rivals).
    pub(super) fn is_safe_move(
        &self,
        id: ReplicaSetId,
        (from, to): (NodeId, NodeId),
        rivals: impl Iterator<Item = NodeId>,
        racks: &Racks,
    ) -> bool {
        let set = &self.sets[&id];
        // Only the copy of a settled member counts.
        set.replicas.get(&from) != Some(&ReplicaState::Settled)
            || self.is_whole(set)
                && !self.would_expose(set, to, rivals.filter(|&node| node != from), racks)
    }

    /// Whether one rack or host might take a set's shards with it, if a node were a member beside these.
    pub(super) fn would_expose(
        &self,
        set: &ReplicaSetRecord,
        node: NodeId,
        fellows: impl Iterator<Item = NodeId>,
        racks: &Racks,
    ) -> bool {
        racks.endangers(node, fellows) || set.is_single() && self.has_exposed_copies(set, racks)
    }

    /// Whether a tripled place of a set's stripe would be lost with one rack or host.
    pub(super) fn has_exposed_copies(&self, set: &ReplicaSetRecord, racks: &Racks) -> bool {
        self.places(set).any(|it| it.members().any(|node| racks.endangers(node, it.members())))
    }

    /// Whether these are one node, or in one rack or host.
    pub fn fail_together(&self, domain: Domain, a: NodeId, b: NodeId) -> bool {
        a == b || self.most_together(domain, &[a, b]) == 2
    }

    /// Whether all data has safe copies that do not all fail together, while these nodes are down.
    pub fn outlasts_any(&self, domain: Domain, down: &BTreeSet<NodeId>) -> bool {
        let lost = self.as_good_as_lost(down);
        // One place answers for its stripe.
        let sets = self.sets.iter().filter(|(id, it)| it.stripe.first().is_none_or(|it| it == *id));
        sets.filter(|(_, set)| !set.shards.is_empty()).all(|(_, set)| {
            let (mut gone, mut exposed) = (0, Vec::new());
            for place in self.places(set) {
                let safe = place.with(ReplicaState::Settled).filter(|node| !lost.contains(node));
                let safe = Vec::from_iter(safe);
                gone += usize::from(safe.is_empty());
                let are_together = self.most_together(domain, &safe) == safe.len();
                exposed.extend(safe.first().filter(|_| are_together));
            }
            let spare = if set.is_striped() { Stripe::PARITIES } else { 0 };
            gone + self.most_together(domain, &exposed).min(exposed.len()) <= spare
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
