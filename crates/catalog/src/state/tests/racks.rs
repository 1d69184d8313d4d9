//! Repair and moves keep a replica set's members in different racks, and on different hosts.

use std::{collections::BTreeSet, ops::RangeInclusive};

use halocline_core::NodeId;

use super::{State, plans::cluster};
use crate::{DesiredState, Domain};

impl State {
    pub(super) fn put_in_racks(&mut self, nodes: RangeInclusive<u64>, rack: impl Fn(u64) -> u64) {
        nodes.for_each(|id| self.node_mut(NodeId(id)).info.rack = Some(rack(id).to_string()));
    }

    fn most_copies(&self) -> u32 {
        self.spread_over(Domain::Rack, &BTreeSet::new()).unwrap().most_copies
    }

    /// The least and the most that these nodes keep, as shares of what is fair.
    fn shares(&self, nodes: RangeInclusive<u64>) -> (f64, f64) {
        let total: u64 = self.staying().map(|node| self.stored_bytes(node)).sum();
        let fair = total as f64 / self.staying().count() as f64;
        let shares = nodes.map(|id| self.stored_bytes(NodeId(id)) as f64 / fair);
        shares.fold((f64::MAX, 0.0), |(least, most), it| (least.min(it), most.max(it)))
    }
}

/// An array that was placed with no racks, and then moved apart.
fn racked(nodes: u64, racks: u64) -> State {
    let mut state = cluster(nodes);
    state.spread("a", 1);
    state.put_in_racks(1..=nodes, |id| id % racks);
    assert!(state.most_copies() > 1);
    state.settle(&[]);
    state
}

#[test]
fn crowded_sets_move_apart_and_stay_even() {
    for (nodes, racks) in [(12, 3), (30, 3), (32, 4), (300, 3)] {
        let mut state = racked(nodes, racks);
        let (least, most) = state.shares(1..=nodes);
        assert!(least > 0.7 && most < 1.2, "{least} to {most} on {nodes} nodes");
        assert_eq!((state.most_copies(), state.settle(&[])), (1, vec![]));
    }
}

#[test]
fn a_repair_or_a_drain_copies_each_place_once_and_within_its_rack() {
    let mut state = racked(30, 3);
    let places = [4, 8].map(|id| state.places_of(NodeId(id)).len());
    state.lose(4);
    assert_eq!((state.settle(&[]).len(), state.most_copies()), (places[0], 1));
    state.order(8, DesiredState::Drain, &[]).unwrap();
    assert_eq!((state.settle(&[]).len(), state.most_copies()), (places[1], 1));
}

#[test]
fn new_nodes_take_their_share_without_crowding_a_rack() {
    let mut state = racked(30, 3);
    state.add_nodes(31..=33);
    state.put_in_racks(31..=33, |id| id % 3);
    assert!(state.settle(&[]).iter().all(|step| step.receiver().unwrap().0 > 30));
    assert_eq!(state.most_copies(), 1);
    assert!(state.shares(31..=33).0 > 0.8, "{:?}", state.shares(31..=33));
}

#[test]
fn the_first_node_of_a_third_rack_is_not_given_a_copy_of_everything() {
    let mut state = racked(20, 2);
    state.add_nodes(21..=21);
    state.put_in_racks(21..=21, |_| 2);
    state.settle(&[]);
    assert_eq!(state.most_copies(), 2);
    assert!(state.shares(21..=21).1 < 1.1);
}

#[test]
fn a_lost_rack_is_repaired_in_the_others_and_takes_its_copies_back() {
    let mut state = racked(12, 3);
    [3, 6, 9, 12].into_iter().for_each(|id| state.lose(id));
    state.settle(&[]);
    assert_eq!(state.most_copies(), 2);
    state.add_nodes(13..=16);
    state.put_in_racks(13..=16, |_| 0);
    state.settle(&[]);
    assert_eq!(state.most_copies(), 1);
}

#[test]
fn drains_in_both_racks_never_put_all_copies_in_one() {
    for (first, step) in (0..10).flat_map(|first| [(first, 1), (first, 3)]) {
        let mut state = racked(10, 2);
        for turn in 0..4 {
            state.order((first + turn * step) % 10 + 1, DesiredState::Drain, &[]).unwrap();
        }
        state.settle_watching(&[], |state| assert_eq!(state.most_copies(), 2));
    }
}

#[test]
fn copies_move_to_different_hosts_with_no_rack_one_or_two_and_repair_keeps_them_so() {
    for racks in 0..=2 {
        let mut state = cluster(16);
        state.spread("a", 1);
        (1..=16).for_each(|id| state.node_mut(NodeId(id)).addr = format!("h{}:{id}", id % 4));
        if racks > 0 {
            state.put_in_racks(1..=16, |id| id % racks);
        }
        let most = |it: &State| it.spread_over(Domain::Host, &BTreeSet::new()).unwrap().most_copies;
        assert!(most(&state) > 1);
        state.settle(&[]);
        assert_eq!((most(&state), state.settle(&[])), (1, vec![]), "{racks} racks");
        state.lose(4);
        state.settle(&[]);
        assert_eq!(most(&state), 1, "{racks} racks");
    }
}

#[test]
fn a_member_of_a_crowded_set_can_be_drained() {
    let mut state = racked(11, 2);
    state.add_nodes(12..=13);
    state.put_in_racks(12..=13, |_| 2);
    state.order(1, DesiredState::Drain, &[]).unwrap();
    state.settle(&[]);
    assert_eq!((state.most_copies(), state.is_needed(NodeId(1))), (1, false));
}
