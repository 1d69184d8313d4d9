//! Stripes: their commits, their margins, and who may take which place.

mod copies;

use std::{collections::BTreeSet, sync::Arc};

use halocline_core::{ErrorKind, NodeId, Result, Stripe};

use super::{State, kind, plans::cluster};
use crate::{
    DesiredState, Inquiry, Outcome, ReplicaSetId, ReplicaState, Verdict, Version,
    state::{Step, sets::ReplicaSetRecord},
    tests::fixtures::{commit, committed, creation, derivation},
};

pub(super) fn ids(nodes: &[u64]) -> BTreeSet<NodeId> {
    nodes.iter().copied().map(NodeId).collect()
}

impl State {
    /// Commits one stripe, with these nodes at its places.
    fn try_stripe(&mut self, name: &str, nodes: &[u64]) -> Result<Verdict> {
        let job = self.start(creation(name, name))?;
        let members = (0..nodes.len() as u32 - 2).collect();
        let stripe = Stripe { number: 0, members, period: 4 };
        let mut outcome = commit(nodes.iter().map(|&node| self.receipts(&[node])));
        let Outcome::Commit { shards, stripes, .. } = &mut outcome else { unreachable!() };
        *shards = stripe.shards().zip(shards.values().cloned()).collect();
        stripes.push(stripe);
        self.conclude(&job, outcome)
    }

    pub(super) fn stripe(&mut self, name: &str, nodes: &[u64]) -> Version {
        committed(self.try_stripe(name, nodes).unwrap())
    }

    fn set_of(&self, version: &Version, shard: u32) -> ReplicaSetId {
        self.shard(version.cells.shard(shard)).unwrap().set
    }

    fn shards_on(&self, node: u64) -> Vec<u32> {
        let sets = self.holdings(NodeId(node), &Inquiry::default(), &ids(&[])).sets;
        sets.iter().flat_map(|set| &set.shards).map(|(shard, _)| shard.index).collect()
    }

    pub(super) fn begin_drain(&mut self, node: u64) -> Result<()> {
        self.set_desired_state(NodeId(node), DesiredState::Drain, u64::MAX, &ids(&[]))
    }
}

#[test]
fn a_node_keeps_only_its_place_and_parity_is_not_charged() {
    let mut state = cluster(8);
    assert_eq!(state.stripe("a", &[1, 2, 3, 4, 5, 6]).stored_bytes, 4 * 400);
    state.stripe("b", &[6, 5, 4, 3, 2, 1]);
    assert_eq!(state.shards_on(2), [1, 1 << 31]);
    assert_eq!((state.replica_set_count(), state.stored_bytes(NodeId(2))), (6, 800));
    ["a", "b"].into_iter().for_each(|name| drop(state.rm(name, name, true).unwrap()));
    assert_eq!((state.replica_set_count(), state.stored_bytes(NodeId(2))), (0, 0));
}

#[test]
fn a_node_cannot_commit_two_places() {
    assert_eq!(kind(cluster(8).try_stripe("a", &[1, 2, 3, 4, 5, 1])), Some(ErrorKind::Invalid));
}

#[test]
fn each_lost_place_costs_one_copy() {
    let mut state = cluster(8);
    state.stripe("a", &[1, 2, 3, 4, 5, 6]);
    for (down, copies) in [(&[7][..], 3), (&[1], 2), (&[1, 6, 8], 1), (&[1, 2, 6], 0)] {
        assert_eq!(state.backlog(&ids(down)).1, copies);
        let survivors = &ids(&[1, 2, 3, 4, 5, 6, 7, 8]) - &ids(down);
        assert_eq!(state.salvage(&survivors, None).unkept_count, u64::from(copies == 0));
    }
    assert_eq!(state.backlog(&ids(&[1, 6])).0.repair_bytes, 2 * 400);
}

#[test]
fn two_lost_places_go_to_two_other_nodes() {
    let mut state = cluster(8);
    state.stripe("a", &[1, 2, 3, 4, 5, 6]);
    [1, 5].into_iter().for_each(|node| state.lose(node));
    let steps = state.settle_watching(&[], State::assert_invariants);
    assert_eq!(BTreeSet::from_iter(steps.iter().filter_map(Step::receiver)), ids(&[7, 8]));
}

#[test]
fn a_node_that_returns_to_another_place_keeps_what_it_had() {
    let mut state = cluster(6);
    let version = state.stripe("a", &[1, 2, 3, 4, 5, 6]);
    let [first, second] = [0, 1].map(|shard| state.set_of(&version, shard));
    [1, 2].into_iter().for_each(|node| state.lose(node));
    state.start_node(1, 1);
    for (set, to) in [(second, 3), (second, 1), (first, 1)] {
        state.take_step(Step::Refill { set, to: NodeId(to) });
    }
    state.filled(NodeId(1), second, state.sets[&second].epoch, &[].into());
    state.repairs(&[]);
    assert_eq!((state.places_of(NodeId(1)), state.shards_on(1)), (vec![second], vec![0, 1]));
    assert_eq!(state.shards_on(2), [1], "nothing goes until every place is settled");
}

#[test]
fn a_drain_must_leave_a_node_for_each_place() {
    let mut state = cluster(8);
    state.stripe("a", &[1, 2, 3, 4, 5, 6]);
    [1, 2].into_iter().for_each(|node| state.begin_drain(node).unwrap());
    assert_eq!(kind(state.begin_drain(7)), Some(ErrorKind::Conflict));
    state.settle_watching(&[], |state| {
        state.assert_invariants();
        assert_eq!(state.backlog(&ids(&[])).1, 3);
    });
    assert!(!state.is_needed(NodeId(1)) && !state.is_needed(NodeId(2)));
}

#[test]
fn a_third_place_leaves_its_rack() {
    let mut state = cluster(9);
    state.stripe("a", &[1, 4, 7, 2, 5, 3]);
    (1..=9).for_each(|id| state.node_mut(NodeId(id)).info.rack = Some((id % 3).to_string()));
    assert!(!state.outlasts_any(crate::Domain::Rack, &ids(&[])));
    assert_eq!(state.settle(&[]).len(), 1);
    assert!(state.outlasts_any(crate::Domain::Rack, &ids(&[])));
    assert!(!state.outlasts_any(crate::Domain::Rack, &ids(&[2])));
}

#[test]
fn copies_that_are_made_from_a_stripe_stay_where_they_are() {
    let mut state = cluster(8);
    let source = state.stripe("a", &[1, 2, 3, 4, 5, 6]);
    let job = state.start(derivation("b", &source, "b")).unwrap();
    committed(state.commit_on(&job, &[[1, 2, 4]]));
    assert_eq!(state.settle(&[]), []);
}

/// Whether some place's shards could not be had without these nodes.
fn loses_data(state: &State, down: &BTreeSet<NodeId>) -> bool {
    let is_gone =
        |set: &&Arc<ReplicaSetRecord>| set.with(ReplicaState::Settled).all(|it| down.contains(&it));
    state.sets.values().filter(is_gone).count() > Stripe::PARITIES
}

/// Checks the margin that is claimed against every pair of further losses.
fn assert_margin_holds(state: &State) {
    state.assert_invariants();
    let (_, safe) = state.backlog(&ids(&[]));
    for down in (1..=8).flat_map(|first| (1..=first).map(move |second| ids(&[first, second]))) {
        assert!(down.len() >= safe as usize || !loses_data(state, &down), "{safe}, {down:?}");
        assert_eq!(state.backlog(&down).1 == 0, loses_data(state, &down), "{down:?}");
    }
}

#[test]
fn a_place_that_no_node_is_free_for_gets_three_members() {
    let mut state = cluster(8);
    let version = state.stripe("a", &[1, 2, 3, 4, 5, 6, 7, 8]);
    for losses in 1..=5 {
        state.lose(9 - losses);
        state.settle_watching(&[], assert_margin_holds);
        let (backlog, safe) = state.backlog(&ids(&[]));
        assert_eq!((backlog.is_clear, safe), (true, 3));
        let members = state.sets.values().map(|set| set.members().count() as u64);
        assert_eq!(members.sum::<u64>(), 8 + 2 * losses);
    }
    // Copies on the same three nodes do not join a tripled place.
    let job = state.start(derivation("b", &version, "b")).unwrap();
    committed(state.commit_on(&job, &[[1, 2, 3]]));
    assert_eq!(state.replica_set_count(), 9);
}

#[test]
fn one_copy_of_what_has_no_margin_goes_ahead_of_all_other_repair() {
    let mut state = cluster(12);
    let striped = state.stripe("a", &[1, 2, 3, 4, 5, 6]);
    let copies = state.create("b", &[[1, 3, 4]]);
    let [member, parity] = [0, 1 << 31].map(|shard| state.set_of(&striped, shard));
    let other = state.set_of(&copies, 0);
    [1, 5].into_iter().for_each(|node| state.lose(node));
    for (set, to) in [(member, 7), (parity, 8), (other, 9)] {
        state.take_step(Step::Refill { set, to: NodeId(to) });
    }
    let urgent = |state: &State, silent: &[u64]| {
        let sets = |node| state.holdings(NodeId(node), &Inquiry::default(), &ids(silent)).sets;
        Vec::from_iter((7..=9).filter(|&node| sets(node).iter().any(|set| set.is_urgent)))
    };
    assert_eq!((urgent(&state, &[]), urgent(&state, &[7])), (vec![7], vec![8]));
    state.filled(NodeId(7), member, state.sets[&member].epoch, &[].into());
    assert_eq!(urgent(&state, &[]), [8, 9]);
}
