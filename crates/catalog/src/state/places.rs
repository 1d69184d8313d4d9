//! Stripes, and the one count from which every margin comes.
//!
//! Each place of a stripe is a replica set of one member, which lists the stripe's other places. So a
//! node's state, its bytes and its garbage belong to a place, and a node that has left one place keeps
//! those files even if it is given another. Three copies are the case of one place with three members.
//!
//! A place is *tripled* if it can have no node of its own that stays, has room and crowds no rack. It then has
//! three members like any set, which may have other places too, since no two losses can take it away. It
//! becomes single again once there is such a node.
//!
//! Stripes on the same nodes share their sets. Only a version knows which of its shards are parity.

use std::collections::{BTreeMap, BTreeSet};

use halocline_core::{NodeId, Result, StageId, Stripe, ensure};

use super::{State, Step, sets::ReplicaSetRecord};
use crate::{FinishedShard, Racks, ReplicaSetId, ReplicaState};

impl ReplicaSetRecord {
    pub(super) fn is_striped(&self) -> bool {
        !self.stripe.is_empty()
    }

    /// Whether it is a place that needs a node of its own.
    pub(super) fn is_single(&self) -> bool {
        self.is_striped() && !self.is_tripled
    }

    /// Whether its oldest shard is a parity, which one node must fold from all the rest of its stripe.
    pub(super) fn has_parity(&self) -> bool {
        self.shards.iter().next().is_some_and(|shard| Stripe::is_parity(shard.index))
    }

    /// The members that it should have, in a cluster that keeps so many copies.
    pub(super) fn size(&self, copies: u32) -> u32 {
        if self.is_single() { 1 } else { copies }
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

    /// The sets whose members must be kept apart from a set's, among which is that set.
    pub(super) fn kept_apart<'a>(
        &'a self,
        set: &'a ReplicaSetRecord,
    ) -> impl Iterator<Item = &'a ReplicaSetRecord> + Clone {
        let singles = self.places(set).filter(|place| set.is_single() && place.is_single());
        singles.chain((!set.is_single()).then_some(set))
    }

    /// The members of those sets, and the nodes that are arriving in them.
    pub(super) fn rivals<'a>(&'a self, set: &'a ReplicaSetRecord) -> impl Iterator<Item = NodeId> {
        self.kept_apart(set).flat_map(|it| it.members().chain(it.with(ReplicaState::Arriving)))
    }

    /// The members of the single places of a set's stripe.
    pub(super) fn singly_placed(&self, set: &ReplicaSetRecord) -> Vec<NodeId> {
        self.places(set).filter(|it| it.is_single()).flat_map(ReplicaSetRecord::members).collect()
    }

    /// Whether all the sets that protect a set's shards are settled.
    pub(super) fn is_whole(&self, set: &ReplicaSetRecord) -> bool {
        self.places(set).all(|place| place.is_settled(self.copies))
    }

    /// The fewest further losses, up to three, that would lose a set's shards if only some nodes count.
    pub(super) fn safe_copies_among(
        &self,
        set: &ReplicaSetRecord,
        counts: impl Fn(&NodeId) -> bool,
    ) -> u32 {
        let count = |it: &ReplicaSetRecord| it.with(ReplicaState::Settled).filter(&counts).count();
        let most = Stripe::PARITIES + 1;
        if !set.is_striped() {
            return count(set) as u32;
        }
        if self.places(set).all(ReplicaSetRecord::is_single) {
            let gone = self.places(set).filter(|place| count(place) == 0).count();
            return count(set).max(most.saturating_sub(gone)) as u32;
        }
        // It takes the loss of this place and any two others, which may have nodes in common.
        let others = Vec::from_iter(self.places(set).filter(|&it| !std::ptr::eq(it, set)));
        let pairs = (0..others.len()).flat_map(|one| (0..one).map(move |other| (one, other)));
        let losses = pairs.map(|(one, other)| {
            let places = [set, others[one], others[other]].into_iter();
            let nodes = places.flat_map(|it| it.with(ReplicaState::Settled)).filter(&counts);
            BTreeSet::from_iter(nodes).len()
        });
        losses.fold(most, usize::min) as u32
    }

    /// The same, leaving out these nodes.
    pub(super) fn safe_copies(&self, set: &ReplicaSetRecord, lost: &BTreeSet<NodeId>) -> u32 {
        self.safe_copies_among(set, |node| !lost.contains(node))
    }

    /// Whether a set is a single place, and a node has another in its stripe, or is about to.
    pub(super) fn has_other_place(&self, id: ReplicaSetId, node: NodeId) -> bool {
        let others = self.sets[&id].stripe.iter().filter(|&&other| other != id);
        let others =
            others.filter(|other| self.sets[&id].is_single() && self.sets[other].is_single());
        let mut states = others.filter_map(|other| self.sets[other].replicas.get(&node));
        states.any(|&state| state != ReplicaState::Former)
    }

    /// Whether a set is an empty place that no node is free to take.
    pub(super) fn needs_tripling(&self, id: ReplicaSetId) -> bool {
        self.sets.get(&id).is_some_and(|set| set.is_single() && set.vacancies(self.copies) > 0)
            && self.active_nodes().all(|(node, _)| self.has_other_place(id, node))
    }

    /// The first place of each stripe that has tripled places, and no trouble or move of any kind.
    pub(super) fn quiet_stripes_with_copies<'a>(
        &'a self,
        racks: &'a Racks,
    ) -> impl Iterator<Item = &'a ReplicaSetRecord> {
        let tripled = self.sets.values().filter(|set| set.is_tripled);
        let firsts = BTreeSet::from_iter(tripled.map(|set| set.stripe[0]));
        let stays = |node| {
            let is_leaving = self.draining.contains(&node) || self.is_reserved(node);
            !is_leaving && self.suspicion(node).is_none()
        };
        firsts.into_iter().map(|id| &*self.sets[&id]).filter(move |first| {
            self.is_whole(first)
                && !self.has_exposed_copies(first, racks)
                && self.places(first).all(|it| it.leaving.is_none() && it.members().all(stays))
        })
    }

    /// The step that makes one of such a stripe's places single, if a member is free to keep it.
    pub(super) fn way_to_fewer_copies(
        &self,
        first: &ReplicaSetRecord,
        racks: &Racks,
    ) -> Option<Step> {
        let taken = self.singly_placed(first);
        first.stripe.iter().find_map(|&set| {
            let keep = self.sets[&set].members().find(|&it| racks.has_place_for(it, &taken))?;
            Some(Step::TakeCopiesBack { set, epoch: self.sets[&set].epoch, keep })
        })
    }

    /// The nodes that the widest stripe needs.
    pub(super) fn widest_stripe(&self) -> usize {
        let singles = self.sets.values().filter(|set| set.is_single());
        singles.map(|set| self.kept_apart(set).count()).max().unwrap_or(0)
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
            let staying =
                self.places(set).filter(|place| place.leaving.is_none() && place.is_single());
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
