use std::collections::BTreeSet;

use halocline_core::{NodeId, Peer};
use halocline_platform::Space;

use super::{Change, State};
use crate::{
    HeldSet, ReplicaState,
    ReplicaState::*,
    state::{Step, change},
    view::Members,
    wire::Roster,
};

impl State {
    pub(super) fn held(&self, node: u64) -> Vec<HeldSet> {
        self.holdings(NodeId(node), &<_>::default(), &BTreeSet::new()).sets
    }

    pub(super) fn replica_states(&self, node: u64) -> Vec<ReplicaState> {
        self.held(node).iter().map(|set| set.replica_state).collect()
    }

    pub(super) fn filling_done(&self, node: u64) -> Change {
        let sets = self.held(node).iter().map(|set| (set.id, set.epoch)).collect();
        change::Filled { node: NodeId(node), sets, silent: [].into() }.into()
    }

    /// One round of the background loop, a minute on, with these nodes silent.
    pub(super) fn repairs(&mut self, silent: &[u64]) -> Vec<Step> {
        self.clock_ms += 60_000;
        let live = self.active_nodes().filter(|(id, _)| !silent.contains(&id.0));
        let space = Space { free: 1 << 50, total: 1 << 50, lacks_inodes: false };
        let steps = self.plan(live.map(|(id, _)| (id, space)), |_| false, self.clock_ms);
        steps.iter().for_each(|&step| self.take_step(step));
        steps
    }

    pub(super) fn lose(&mut self, id: u64) {
        let node = NodeId(id);
        self.run(change::Retire { node, incarnation: self.incarnation(node).unwrap() }).unwrap();
    }
}

#[test]
fn shards_with_the_same_replicas_share_a_set() {
    let mut state = State::with_nodes(4);
    state.create("a", &[[1, 2, 3], [3, 2, 1], [1, 2, 4]]);
    state.create("b", &[[1, 2, 3]]);
    let sizes =
        |state: &State| state.held(1).iter().map(|set| set.shards.len()).collect::<Vec<_>>();
    assert_eq!(sizes(&state), [3, 1]);
    state.rm("r", "a", true).unwrap();
    assert_eq!((sizes(&state), state.held(4)), (vec![1], vec![]));
}

#[test]
fn a_check_made_before_a_restart_or_damage_settles_nothing() {
    let mut state = State::with_nodes(3);
    let shard = state.create("a", &[[1, 2, 3]]).cells.shard(0);
    state.run(change::Damaged { node: NodeId(2), shard }).unwrap();
    let stale = state.filling_done(2);
    state.start_node(2, 2);
    state.run(stale).unwrap();
    assert_eq!((state.replica_states(2), state.held(1)[0].safe_copies), (vec![Filling], 2));
    state.run(state.filling_done(2)).unwrap();
    assert_eq!(state.replica_states(2), [Settled]);
}

#[test]
fn a_repeated_registration_or_a_late_retirement_changes_nothing() {
    let mut state = State::with_nodes(3);
    let register = change::Register {
        tenure: None,
        is_copy: false,
        peer: state.peer(NodeId(1)),
        attempt: 99,
        copies: 3,
        info: <_>::default(),
    };
    let first = state.run(register.clone());
    state.run(change::Retire { node: NodeId(1), incarnation: 1 }).unwrap();
    assert_eq!((state.run(register), state.active_nodes().count()), (first, 3));
}

#[test]
fn the_least_loaded_live_node_replaces_a_replica_which_is_let_go_only_afterwards() {
    let mut state = State::with_nodes(6);
    state.create("a", &[[1, 2, 3], [1, 2, 4]]);
    state.lose(3);
    state.repairs(&[5]);
    assert_eq!(
        [3, 5, 6].map(|node| state.replica_states(node)),
        [vec![Former], vec![], vec![Filling]]
    );
    let clock = state.directives(NodeId(6)).unwrap().sets_clock;
    assert!(clock > state.directives(NodeId(4)).unwrap().sets_clock);
    state.run(state.filling_done(6)).unwrap();
    assert!(state.held(3).is_empty() && state.unsettled.is_empty());
}

#[test]
fn an_empty_place_waits_for_a_node_and_former_replicas_stay_meanwhile() {
    let mut state = State::with_nodes(3);
    state.create("a", &[[1, 2, 3]]);
    state.lose(3);
    state.run(state.filling_done(1)).unwrap();
    assert!(state.repairs(&[]).is_empty() && state.replica_states(3) == [Former]);
    state.start_node(4, 4);
    state.repairs(&[]);
    assert_eq!(state.replica_states(4), [Filling]);
}

#[test]
fn an_emptied_node_takes_the_places_of_its_predecessor() {
    let mut state = State::with_nodes(4);
    state.create("a", &[[1, 2, 3]]);
    state.start_node(9, 3);
    assert_eq!([3, 9].map(|node| state.replica_states(node)), [[Former], [Filling]]);
    assert_eq!(state.incarnation(NodeId(3)), None);
}

#[test]
fn a_replica_that_returns_is_a_source_after_all_three_were_lost() {
    let mut state = State::with_nodes(6);
    let version = state.create("a", &[[1, 2, 3]]);
    (1..=3).for_each(|node| state.lose(node));
    state.repairs(&[]);
    state.start_node(2, 20);
    let returned = Peer { id: NodeId(2), addr: "n20:1".into() };
    assert!(state.held(4)[0].others.contains(&returned));
    assert!(state.locate(version.cells, None).unwrap().placement.replicas(0).contains(&returned));
    assert_eq!(state.replica_states(2), [Filling], "it has its place back, but is yet to check it");
}

#[test]
fn a_list_of_members_follows_by_differences_even_past_forgotten_nodes() {
    let (mut state, members) = (State::with_nodes(3), Members::default());
    for replacements in [0, 1, 1100] {
        for _ in 0..replacements {
            let peer = Peer { id: NodeId(100 + state.roster_stamp), addr: "n3:1".into() };
            state.register(peer, 1, 3).unwrap();
        }
        members.update(Roster { update: state.roster_since(members.stamp()), silent: [].into() });
        let listed: Vec<_> = members.list().iter().map(|member| member.peer.id).collect();
        assert_eq!(listed, state.active_nodes().map(|(id, _)| id).collect::<Vec<_>>());
    }
    assert_eq!(state.nodes().count(), 1003);
}

#[test]
fn a_shard_adds_at_most_thirty_bytes_to_a_snapshot() {
    let size_with = |shards| {
        let mut state = State::with_nodes(3);
        state.create("sst", &vec![[1, 2, 3]; shards]);
        crate::codec::encode(&state).len()
    };
    let each = (size_with(4001) - size_with(1)) / 4000;
    assert!(each <= 30, "a shard takes {each} bytes");
}
