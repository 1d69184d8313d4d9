//! One replica set's moves, step by step.

use std::collections::BTreeSet;

use halocline_core::{ErrorKind::*, NodeId, Result};
use halocline_platform::Space;

use super::{Applied, State, kind};
use crate::{
    DesiredState, Outcome, Phase,
    ReplicaState::*,
    Version,
    state::change,
    tests::fixtures::{commit, committed, creation, derivation, user},
};

impl State {
    pub(super) fn order(
        &mut self,
        node: u64,
        desired_state: DesiredState,
        silent: &[u64],
    ) -> Result<Applied> {
        let silent = silent.iter().map(|&id| NodeId(id)).collect();
        self.run(change::SetDesiredState {
            node: NodeId(node),
            desired_state,
            stamp: self.roster_stamp,
            silent,
        })
    }

    fn replicas(&self, version: &Version) -> Vec<u64> {
        let replicas = self.locate(version.cells, None).unwrap().placement.replicas(0);
        replicas.iter().map(|peer| peer.id.0).collect()
    }

    fn derive(&mut self, source: &Version, output: &str, nodes: [u64; 3]) -> Version {
        let job = self.start(derivation(output, source, output)).unwrap();
        committed(self.commit_on(&job, &[nodes]))
    }
}

/// Six nodes, and an array on the first three, whose third place is on its way to the fourth.
fn moving() -> (State, Version) {
    let mut state = State::with_nodes(6);
    let version = state.create("a", &[[1, 2, 3]]);
    state.order(3, DesiredState::Drain, &[]).unwrap();
    state.repairs(&[5, 6]);
    assert_eq!((state.replica_states(3), state.replica_states(4)), (vec![Settled], vec![Arriving]));
    (state, version)
}

#[test]
fn a_moved_member_keeps_its_copy_until_the_new_one_is_whole_and_its_readers_have_ended() {
    let (mut state, version) = moving();
    let reader = state.start(derivation("early", &version, "b")).unwrap();
    assert_eq!((state.replicas(&version), state.backlog(&BTreeSet::new()).1), (vec![1, 2, 3], 3));
    state.run(state.filling_done(4)).unwrap();
    state.start(derivation("late", &version, "c")).unwrap();
    state.repairs(&[]);
    assert_eq!(
        (state.replicas(&version), state.replica_states(3)),
        (vec![1, 2, 4, 3], vec![Former])
    );
    state.run(change::Cancel { job: reader.id, user: user("ann") }).unwrap();
    state.repairs(&[]);
    assert_eq!(state.replicas(&version), [1, 2, 4]);
    assert_eq!(state.phase(NodeId(3), false), Phase::Drained);
}

#[test]
fn an_output_that_commits_during_a_move_follows_its_source() {
    let (mut state, version) = moving();
    let vouched = state.filling_done(4);
    let output = state.derive(&version, "b", [1, 2, 3]);
    state.run(vouched).unwrap();
    assert_eq!((state.replicas(&version), state.replicas(&output)), (vec![1, 2, 4], vec![1, 2, 3]));
    state.settle(&[]);
    assert_eq!((state.replicas(&output), state.replica_set_count()), (vec![1, 2, 4], 1));
}

#[test]
fn a_substitute_gives_way_once_the_replica_is_back_even_if_the_source_has_gone() {
    let mut state = State::with_nodes(5);
    let version = state.create("a", &[[1, 2, 3]]);
    let output = state.derive(&version, "b", [1, 2, 5]);
    state.derive(&output, "c", [1, 4, 5]);
    state.rm("r", "a", true).unwrap();
    assert_eq!(state.repairs(&[2, 3]), []);
    state.settle(&[]);
    assert_eq!((state.replicas(&output), state.replica_set_count()), (vec![1, 2, 3], 1));
    assert_eq!([3, 5].map(|node| state.stored_bytes(NodeId(node))), [800, 0]);
}

#[test]
fn a_move_starts_again_if_its_target_restarts_and_goes_elsewhere_if_that_is_lost() {
    let (mut state, version) = moving();
    let stale = state.filling_done(4);
    state.start_node(4, 4);
    state.run(stale).unwrap();
    assert_eq!(state.replica_states(4), [Arriving]);
    state.lose(4);
    state.settle(&[]);
    assert_eq!(state.replicas(&version), [1, 2, 5]);
}

#[test]
fn a_move_becomes_the_repair_of_a_member_that_is_lost() {
    let (mut state, _) = moving();
    state.lose(1);
    assert_eq!([1, 3, 4].map(|node| state.replica_states(node)), [[Former], [Settled], [Filling]]);
}

#[test]
fn a_move_to_a_disk_that_has_filled_is_called_off() {
    let (mut state, _) = moving();
    let space = |id| {
        (
            NodeId(id),
            Space { free: if id == 4 { 0 } else { 1 << 40 }, total: 1 << 40, lacks_inodes: false },
        )
    };
    for _ in 0..2 {
        state.run(change::ChangeReplicas(state.plan((1..=6).map(space), |_| false, 0))).unwrap();
    }
    assert_eq!((state.replica_states(4), state.replica_states(5)), (vec![], vec![Arriving]));
}

#[test]
fn versions_that_share_their_bricks_need_room_for_one() {
    let mut state = State::with_nodes(6);
    (0..50).for_each(|_| drop(state.create("a", &[[1, 2, 3]])));
    state.order(3, DesiredState::Drain, &[]).unwrap();
    let space = |id| {
        (
            NodeId(id),
            Space { free: if id > 3 { 2000 } else { 1600 }, total: 2000, lacks_inodes: false },
        )
    };
    state.run(change::ChangeReplicas(state.plan((1..=6).map(space), |_| false, 0))).unwrap();
    assert_eq!(state.replica_states(4), [Arriving]);
}

#[test]
fn an_array_of_many_appends_needs_room_for_what_it_does_not_share() {
    for (shared_bytes, arriving) in [(390, vec![Arriving]), (0, vec![])] {
        let mut state = State::with_nodes(6);
        for number in 0..50 {
            let job = state.start(creation(&format!("append {number}"), "a")).unwrap();
            let mut outcome = commit([state.receipts(&[1, 2, 3])]);
            let Outcome::Commit { shards, .. } = &mut outcome else { unreachable!() };
            shards.values_mut().for_each(|shard| shard.shared_bytes = shared_bytes);
            state.conclude(&job, outcome).unwrap();
        }
        state.order(3, DesiredState::Drain, &[]).unwrap();
        // Other data takes most of each disk.
        let space = |id| (NodeId(id), Space { free: 10_000, total: 100_000, lacks_inodes: false });
        state.run(change::ChangeReplicas(state.plan((1..=6).map(space), |_| false, 0))).unwrap();
        assert_eq!(state.replica_states(4), arriving);
    }
}

#[test]
fn no_node_is_removed_with_data_that_needs_it_or_from_too_few() {
    let (mut state, _) = moving();
    let refusal = |answer: Result<Applied>| answer.unwrap_err().message;
    assert!(refusal(state.order(3, DesiredState::Remove, &[])).contains("2 of its 3 copies"));
    assert!(refusal(state.order(6, DesiredState::Drain, &[])).contains("would have 4 live nodes"));
    (7..=9).for_each(|node| state.start_node(node, node));
    assert!(refusal(state.order(3, DesiredState::Remove, &[1, 2, 3])).contains("the last copy"));
    state.order(3, DesiredState::Remove, &[3]).unwrap();
    assert_eq!(kind(state.order(3, DesiredState::Stay, &[])), Some(Conflict));
}

#[test]
fn a_removed_node_may_return_only_while_it_is_needed() {
    let (mut state, _) = moving();
    state.order(3, DesiredState::Remove, &[3]).unwrap();
    state.lose(3);
    state.start_node(3, 3);
    state.run(change::Dismiss { node: NodeId(3) }).unwrap();
    assert_eq!(state.phase(NodeId(3), false), Phase::Leaving);
    state.settle(&[]);
    state.run(change::Dismiss { node: NodeId(3) }).unwrap();
    let peer = state.peer(NodeId(3));
    assert_eq!(
        kind(state.run(change::Register {
            peer,
            attempt: 0,
            copies: 3,
            info: <_>::default(),
            tenure: None,
            is_copy: false
        })),
        Some(Gone)
    );
}

#[test]
fn a_late_copy_of_a_drain_does_not_undo_its_undoing() {
    let mut state = State::with_nodes(6);
    let (node, stamp) = (state.find_node("n3:1").unwrap(), state.roster_stamp());
    let drain = change::SetDesiredState {
        node,
        desired_state: DesiredState::Drain,
        stamp,
        silent: BTreeSet::new(),
    };
    state.run(drain.clone()).unwrap();
    state.order(3, DesiredState::Stay, &[]).unwrap();
    assert_eq!((kind(state.run(drain)), state.draining().len()), (Some(Conflict), 0));
}

#[test]
fn a_moved_member_keeps_its_copy_while_another_member_is_silent() {
    for has_reader in [false, true] {
        let (mut state, version) = moving();
        let reader = has_reader.then(|| state.start(derivation("early", &version, "b")).unwrap());
        let sets = state.held(4).iter().map(|set| (set.id, set.epoch)).collect();
        let silent = BTreeSet::from_iter((!has_reader).then_some(NodeId(1)));
        state.run(change::Filled { node: NodeId(4), sets, silent }).unwrap();
        if let Some(reader) = reader {
            committed(state.commit_on(&reader, &[[1, 2, 4]]));
        }
        state.repairs(&[1]);
        assert_eq!(state.replica_states(3), [Former]);
        state.repairs(&[]);
        assert_eq!(state.replica_states(3), []);
    }
}
