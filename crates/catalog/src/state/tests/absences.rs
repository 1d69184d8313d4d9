//! Nodes that are reserved for a stop, and nodes that come back late.

use halocline_core::{ErrorKind::*, NodeId, Result};

use super::{Applied, HOUR_MS, State, kind, plans::cluster};
use crate::{DesiredState, ReplicaState::*, state::change};

impl State {
    fn reserve_node(&mut self, node: u64, hours: u64, stamp: u64) -> Result<Applied> {
        self.run(change::Reserve {
            nodes: [NodeId(node)].into(),
            period_ms: hours * HOUR_MS,
            stamp,
        })
    }
}

#[test]
fn of_two_reservations_that_were_judged_at_once_only_one_is_made() {
    let mut state = State::with_nodes(6);
    let stamp = state.roster_stamp;
    state.reserve_node(1, 2, stamp).unwrap();
    assert_eq!(kind(state.reserve_node(2, 2, stamp)), Some(Conflict));
    assert_eq!(state.roster_since(stamp).reserved, [NodeId(1)].into());

    state.reserve_node(1, 0, state.roster_stamp).unwrap();
    assert_eq!(kind(state.reserve_node(1, 2, stamp)), Some(Conflict), "a late copy of the first");
    assert!(state.reserved().is_empty());
}

#[test]
fn a_reserved_node_is_not_counted_on_until_its_time_is_up() {
    let mut state = State::with_nodes(6);
    state.reserve_node(6, 2, state.roster_stamp).unwrap();
    state.pass_hours(1);
    assert_eq!(kind(state.order(1, DesiredState::Drain, &[])), Some(Conflict));
    state.pass_hours(1);
    state.order(1, DesiredState::Drain, &[]).unwrap();
}

#[test]
fn repair_passes_reserved_nodes_by_and_a_dead_one_cannot_be_reserved() {
    let mut state = State::with_nodes(6);
    state.create("a", &[[1, 2, 3]]);
    for node in [4, 6] {
        state.reserve_node(node, 1, state.roster_stamp).unwrap();
    }
    state.retire(NodeId(3), 3);
    assert_eq!(state.repairs(&[])[0].receiver(), Some(NodeId(5)));
    assert_eq!(kind(state.reserve_node(3, 1, state.roster_stamp)), Some(Invalid));
}

#[test]
fn nodes_that_return_late_get_their_own_places_back_and_copy_no_others() {
    // The first pair shares a set. A settled set makes one move at a time, so the second does not.
    for (late, is_repaired, meanwhile, fewest_copies) in
        [([5, 6], false, Filling, 1), ([5, 20], true, Arriving, 3)]
    {
        let mut state = cluster(30);
        state.rules = crate::state::RULES;
        state.spread("a", 1);
        let places = |state: &State| late.map(|node| state.places_of(NodeId(node)));
        let before = places(&state);
        late.into_iter().for_each(|node| state.retire(NodeId(node), node));
        if is_repaired {
            state.settle(&[])
        } else {
            state.repairs(&[])
        };
        for node in late {
            state.start_node(node, node);
            assert_eq!(state.replica_states(node), [meanwhile; 12]);
        }
        assert_eq!(state.backlog(&<_>::default()).1, fewest_copies);
        assert_eq!((state.settle(&[]), places(&state)), (vec![], before));
    }
}

#[test]
fn a_move_to_a_node_is_called_off_when_that_is_reserved() {
    let mut state = State::with_nodes(7);
    state.create("a", &[[1, 2, 3]]);
    state.order(3, DesiredState::Drain, &[]).unwrap();
    let receiver = state.repairs(&[])[0].receiver().unwrap().0;
    state.reserve_node(receiver, 9, state.roster_stamp).unwrap();
    state.settle(&[]);
    assert_eq!([3, receiver].map(|node| state.replica_states(node)), [[], []]);
}
