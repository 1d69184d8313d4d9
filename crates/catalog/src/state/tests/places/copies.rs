//! Places that get copies because their stripe does not fit, and lose them when it does.

use halocline_core::NodeId;
use halocline_platform::Space;

use super::{State, cluster, ids};
use crate::{Domain, ReplicaState, state::RULES};

impl State {
    fn tripled(&self) -> usize {
        self.sets.values().filter(|set| set.is_tripled).count()
    }

    fn survives_a_rack(&self) -> bool {
        self.outlasts_any(Domain::Rack, &ids(&[]))
    }

    fn assert_safe(&self) {
        self.assert_invariants();
        assert_eq!((self.backlog(&ids(&[])).1, self.survives_a_rack()), (3, true));
    }
}

#[test]
fn a_stripe_survives_a_rack_while_another_is_drained_and_is_as_before_once_that_is_undone() {
    let mut state = cluster(20);
    state.put_in_racks(1..=20, |id| id % 5);
    state.stripe("a", &Vec::from_iter(1..=10));
    let rack = [5, 10, 15, 20];
    rack.into_iter().for_each(|node| state.begin_drain(node).unwrap());
    state.settle_watching(&[], State::assert_safe);
    assert!(state.tripled() == 2 && rack.iter().all(|&node| !state.is_needed(NodeId(node))));

    for node in rack {
        state.order(node, crate::DesiredState::Stay, &[]).unwrap();
    }
    state.settle_watching(&[], State::assert_safe);
    assert_eq!(state.tripled(), 0);
}

#[test]
fn a_stripe_that_is_too_wide_for_racks_that_are_named_later_gets_copies() {
    for (racks, tripled) in [(1, 0), (2, 6), (3, 4), (6, 0)] {
        let mut state = cluster(12);
        state.stripe("a", &Vec::from_iter(1..=10));
        state.put_in_racks(1..=12, |id| id % racks);
        state.settle_watching(&[], |state| assert_eq!(state.backlog(&ids(&[])).1, 3));
        assert_eq!((state.tripled(), state.survives_a_rack()), (tripled, racks > 1));
    }
}

#[test]
fn a_place_does_not_move_into_a_rack_before_another_has_left_it() {
    let mut state = cluster(8);
    state.stripe("a", &[1, 2, 3, 4, 5, 6]);
    state.put_in_racks(1..=8, |id| if id == 8 { 3 } else { id % 3 });
    state.begin_drain(1).unwrap();
    state.repairs(&[7]);
    state.begin_drain(2).unwrap();
    state.repairs(&[]);
    state.run(state.filling_done(7)).unwrap();
    state.assert_safe();
    state.settle_watching(&[], State::assert_safe);
    assert_eq!(state.tripled(), 0);
}

#[test]
fn a_lost_place_gets_copies_rather_than_a_drained_node() {
    let mut state = cluster(8);
    state.stripe("a", &[1, 2, 3, 4, 5, 6]);
    [7, 8].into_iter().for_each(|node| state.begin_drain(node).unwrap());
    state.lose(6);
    let steps = state.settle(&[]);
    assert!(steps.iter().all(|step| step.receiver() < Some(NodeId(6))), "{steps:?}");
}

#[test]
fn a_lost_or_damaged_place_gets_copies_if_the_free_nodes_are_full() {
    for is_lost in [true, false] {
        let mut state = cluster(8);
        let version = state.stripe("a", &[6, 5, 4, 3, 2, 1]);
        match is_lost {
            true => state.lose(6),
            false => state.damaged(NodeId(6), version.cells.shard(0)),
        }
        let is_full = |node: NodeId| node.0 >= 6;
        for _ in 0..5 {
            let space = |node| Space {
                free: u64::from(!is_full(node)) << 40,
                total: 1 << 41,
                lacks_inodes: false,
            };
            let live = state.active_nodes().map(|(id, _)| (id, space(id)));
            state.plan(live, is_full, 0).into_iter().for_each(|step| state.take_step(step));
            (1..=5).for_each(|node| drop(state.run(state.filling_done(node)).unwrap()));
        }
        assert_eq!(state.backlog(&ids(&[])).1, 3);
    }
}

#[test]
fn places_are_single_again_after_an_outage() {
    let mut state = cluster(12);
    state.rules = RULES;
    state.stripe("a", &Vec::from_iter(1..=10));
    (6..=12).for_each(|node| state.lose(node));
    state.settle(&[]);
    assert_eq!(state.tripled(), 5);
    (6..=12).for_each(|node| state.start_node(node, node));
    state.settle_watching(&[], |state| assert_eq!(state.backlog(&ids(&[])).1, 3));
    assert_eq!(state.tripled(), 0);
    let replicas = Vec::from_iter((1..=12).flat_map(|node| state.replica_states(node)));
    assert_eq!(replicas, [ReplicaState::Settled; 10]);
}

#[test]
fn copies_are_taken_back_only_once_the_one_that_stays_has_been_read() {
    let mut state = cluster(12);
    state.stripe("a", &Vec::from_iter(1..=10));
    state.put_in_racks(1..=12, |id| id % 3);
    state.settle(&[]);
    state.put_in_racks(1..=12, |id| id);
    for _ in 0..5 {
        state.repairs(&[]);
        state.assert_safe();
    }
    assert_eq!(state.tripled(), 4);
    let is_asked = |&node: &u64| state.held(node).iter().any(|set| set.must_read);
    let reader = (1..=12).find(is_asked).expect("a node is asked to read its copy");
    state.run(state.filling_done(reader)).unwrap();
    state.repairs(&[]);
    assert_eq!(state.tripled(), 3);
}
