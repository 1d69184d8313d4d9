//! Stripes, and the one count from which every margin comes.
//!
//! Each place of a stripe is a replica set of one member, which lists the stripe's other places. So a
//! node's state, its bytes and its garbage belong to a place, and a node that has left one place keeps
//! those files even if it is given another. Three copies are the case of one place with three members.
//!
//! Stripes on the same nodes share their sets. Only a version knows which of its shards are parity.

use std::collections::{BTreeMap, BTreeSet};

use halocline_core::{NodeId, Result, StageId, Stripe, ensure};

use super::{State, sets::ReplicaSetRecord};
use crate::{FinishedShard, ReplicaSetId, ReplicaState};

impl ReplicaSetRecord {
    pub(super) fn is_striped(&self) -> bool {
        !self.stripe.is_empty()
    }

    /// The members that it should have, in a cluster that keeps so many copies.
    pub(super) fn size(&self, copies: u32) -> u32 {
        if self.is_striped() { 1 } else { copies }
    }

    /// How many members, of all its places, can give every shard.
    pub(super) fn enough(&self) -> usize {
        self.stripe.len().saturating_sub(Stripe::PARITIES).max(1)
    }
}

impl State {
    /// The sets that protect a set's shards, among which is that set.
    pub(super) fn places<'a>(
        &'a self,
        set: &'a ReplicaSetRecord,
    ) -> impl Iterator<Item = &'a ReplicaSetRecord> + Clone {
        let stripe = set.stripe.iter().map(|id| &*self.sets[id]);
        stripe.chain((!set.is_striped()).then_some(set))
    }

    /// The settled members of all a set's places.
    pub(super) fn settled<'a>(&'a self, set: &'a ReplicaSetRecord) -> impl Iterator<Item = NodeId> {
        self.places(set).flat_map(|place| place.with(ReplicaState::Settled))
    }

    /// The fewest further losses that would lose a set's shards, if only some nodes count.
    pub(super) fn safe_copies_among(
        &self,
        set: &ReplicaSetRecord,
        counts: impl Fn(&NodeId) -> bool,
    ) -> u32 {
        let own = set.with(ReplicaState::Settled).filter(&counts).count();
        own.max((self.settled(set).filter(counts).count() + 1).saturating_sub(set.enough())) as u32
    }

    /// The same, leaving out these nodes.
    pub(super) fn safe_copies(&self, set: &ReplicaSetRecord, lost: &BTreeSet<NodeId>) -> u32 {
        self.safe_copies_among(set, |node| !lost.contains(node))
    }

    /// Whether a node has another place in a set's stripe, or is about to.
    pub(super) fn has_other_place(&self, id: ReplicaSetId, node: NodeId) -> bool {
        let others = self.sets[&id].stripe.iter().filter(|&&other| other != id);
        let mut states = others.filter_map(|other| self.sets[other].replicas.get(&node));
        states.any(|&state| state != ReplicaState::Former)
    }

    /// The nodes that the widest stripe needs.
    pub(super) fn widest_stripe(&self) -> usize {
        self.sets.values().map(|set| set.stripe.len()).max().unwrap_or(0)
    }

    /// Whether a new stripe has a place on a draining node, and more places than there will be nodes.
    /// Those drains were accepted while it was being made.
    pub(super) fn would_strand_a_drain(
        &self,
        shards: &BTreeMap<u32, FinishedShard>,
        stripes: &[Stripe],
    ) -> bool {
        stripes.iter().any(|stripe| {
            let nodes = nodes_of(stripe.shards().map(|index| &shards[&index]));
            !nodes.is_disjoint(&self.draining) && self.staying().count() < nodes.len()
        })
    }

    /// Fails unless each shard has all its copies, or one place in a whole stripe.
    pub(super) fn check_protection(
        &self,
        shards: &BTreeMap<u32, FinishedShard>,
        stripes: &[Stripe],
    ) -> Result<()> {
        let mut striped = BTreeSet::new();
        for stripe in stripes {
            let places = stripe.shards().count();
            ensure!(
                stripe.members.len() > 1
                    && self.copies as usize == Stripe::PARITIES + 1
                    && stripe.shards().all(|index| striped.insert(index))
                    && nodes_of(stripe.shards().filter_map(|it| shards.get(&it))).len() == places,
                Invalid,
                "stripe {} needs shards of its own, on {places} different nodes",
                stripe.number
            );
        }
        for (&index, shard) in shards {
            let is_striped = striped.contains(&index);
            ensure!(is_striped || !Stripe::is_parity(index), Invalid, "a parity has no stripe");
            let copies = if is_striped { 1 } else { self.copies as usize };
            ensure!(
                shard.receipts.len() == copies && nodes_of([shard]).len() == copies,
                Invalid,
                "shard {index} needs receipts from exactly {copies} different nodes"
            );
        }
        Ok(())
    }

    /// Adds each of a stripe's shards to the set of its place, and gives those sets by shard.
    pub(super) fn attach_stripe(
        &mut self,
        cells: StageId,
        stripe: &Stripe,
        shards: &BTreeMap<u32, FinishedShard>,
    ) -> Vec<(u32, ReplicaSetId)> {
        let places = self.places_on(&nodes_of(stripe.shards().map(|index| &shards[&index])));
        let attach = |index| {
            let FinishedShard { receipts, stored_bytes, .. } = &shards[&index];
            let place = places.iter().find(|id| self.sets[id].has_member(receipts[0].node));
            let place = *place.expect("each node has a place");
            self.add_shard(place, cells.shard(index), *stored_bytes);
            (index, place)
        };
        stripe.shards().map(attach).collect()
    }

    /// Finds or creates the places whose members are exactly these nodes, and are not moving.
    fn places_on(&mut self, nodes: &BTreeSet<NodeId>) -> Vec<ReplicaSetId> {
        let first = nodes.first().expect("a stripe has places");
        let is_it = |set: &&ReplicaSetRecord| {
            let staying = self.places(set).filter(|place| place.leaving.is_none());
            set.stripe.len() == nodes.len()
                && *nodes == staying.flat_map(ReplicaSetRecord::members).collect()
        };
        if let Some(set) = self.nodes[first].sets.iter().map(|id| &*self.sets[id]).find(is_it) {
            return set.stripe.clone();
        }
        let places =
            Vec::from_iter(nodes.iter().map(|&node| self.create_set(&[node].into(), None)));
        places.iter().for_each(|&id| self.replica_set_mut(id).stripe.clone_from(&places));
        places
    }
}

/// The nodes that have given receipts for some shards.
pub(super) fn nodes_of<'a>(
    shards: impl IntoIterator<Item = &'a FinishedShard>,
) -> BTreeSet<NodeId> {
    shards.into_iter().flat_map(|shard| &shard.receipts).map(|receipt| receipt.node).collect()
}
