//! Whole clusters that grow, shrink and lose nodes.

mod random;

use std::collections::{BTreeMap, BTreeSet};

use halocline_core::{NodeId, Peer};

use super::{FIRST_NODE, State};
use crate::{
    DesiredState, ReplicaState, Version,
    state::Step,
    tests::fixtures::{commit, committed, creation},
};

/// Shorthand that takes no snapshots, since these states are large.
impl State {
    pub(super) fn add_nodes(&mut self, ids: std::ops::RangeInclusive<u64>) {
        for id in ids {
            self.register(Peer { id: NodeId(id), addr: format!("n{id}:1") }, 1, 3).unwrap();
        }
    }

    /// An array with four shards a node, on a ring that takes every `stride`th node in turn.
    pub(super) fn spread(&mut self, name: &str, stride: u64) -> Version {
        let count = self.active_nodes().count() as u64;
        let spacings = [[0, 1, 3], [0, 4, 9], [0, 5, 7], [0, 2, 8]];
        let sets = spacings.iter().flat_map(|spacing| {
            (0..count).map(move |first| spacing.map(|step| 1 + (first + step) * stride % count))
        });
        let outcome = commit(sets.map(|nodes| self.receipts(&nodes)));
        let job = self.submit(creation(name, name), FIRST_NODE, None, 0).unwrap();
        committed(self.finish(job.id, job.fence, outcome, <_>::default(), 0).unwrap())
    }

    /// Plans and fills until nothing is left, and gives the steps that copied something.
    pub(super) fn settle(&mut self, silent: &[u64]) -> Vec<Step> {
        self.settle_watching(silent, |_| {})
    }

    /// The same, calling `watch` after each round.
    pub(super) fn settle_watching(&mut self, silent: &[u64], watch: impl Fn(&Self)) -> Vec<Step> {
        let mut copies = Vec::new();
        for _ in 0..100 {
            copies
                .extend(self.repairs(silent).into_iter().filter(|step| step.receiver().is_some()));
            for id in self.unsettled.clone() {
                let Some(set) = self.sets.get(&id).cloned() else { continue };
                for node in set.with(ReplicaState::Filling).chain(set.with(ReplicaState::Arriving))
                {
                    self.filled(node, id, set.epoch, &[].into());
                }
            }
            for (id, set) in self.sets.clone() {
                set.proving()
                    .into_iter()
                    .for_each(|node| self.filled(node, id, set.epoch, &[].into()));
            }
            watch(self);
            if self.backlog(&BTreeSet::new()).0.is_clear {
                return copies;
            }
        }
        panic!("the cluster never settled: {:?}", self.backlog(&BTreeSet::new()));
    }

    /// The most shards of a version that any node has.
    fn most_shards(&self, version: &Version) -> usize {
        let placement = self.locate(version.cells, None).unwrap().placement;
        let mut counts = BTreeMap::<_, usize>::new();
        for replica in placement.shards().flat_map(|shard| placement.replicas(shard)) {
            *counts.entry(replica.id).or_default() += 1;
        }
        counts.into_values().max().unwrap()
    }
}

pub(super) fn cluster(nodes: u64) -> State {
    let mut state = State::default();
    state.add_nodes(1..=nodes);
    state
}

#[test]
fn new_nodes_take_their_share_of_each_array_and_nothing_else_moves() {
    for (before, after) in [(12, 13), (12, 18), (12, 24), (100, 110), (1000, 1010)] {
        let mut state = cluster(before);
        let arrays = [state.spread("a", 1), state.spread("b", 7)];
        state.add_nodes(before + 1..=after);
        let moves = state.settle(&[]);
        assert!(moves.iter().all(|step| step.receiver().unwrap().0 > before));
        let total: u64 = (1..=after).map(|node| state.stored_bytes(NodeId(node))).sum();
        for node in before + 1..=after {
            let part = (state.stored_bytes(NodeId(node)) * after) as f64 / total as f64;
            assert!((0.8..1.1).contains(&part), "node {node} of {after} has {part} of a share");
        }
        for array in &arrays {
            let (most, fair) = (state.most_shards(array), (12 * before).div_ceil(after) as usize);
            assert!(most <= fair + 1, "{most} shards, against {fair}, on {after} nodes");
        }
    }
}

#[test]
fn a_small_cluster_s_sets_are_split_until_its_new_nodes_have_their_share() {
    let mut state = cluster(3);
    let array = state.create("a", &[[1, 2, 3]; 12]);
    state.add_nodes(4..=12);
    state.settle(&[]);
    assert!((1..=12).all(|node| state.stored_bytes(NodeId(node)) == 3 * 400));
    assert_eq!((state.most_shards(&array), state.replica_set_count()), (3, 4));
}

#[test]
fn a_node_with_small_disks_is_the_first_to_give_data_up() {
    let mut state = cluster(12);
    state.spread("a", 1);
    for (id, node) in &mut state.nodes {
        node.info.capacity = if id.0 == 5 { 500 } else { 1000 + 10 * id.0 }.try_into().ok();
    }
    assert!((1..=12).all(|id| state.data_shares()(NodeId(id)) == if id == 5 { 47 } else { 100 }));
    state.add_nodes(13..=13);
    state.settle(&[]);
    assert!(state.places_of(NodeId(5)).len() <= 7);
}

#[test]
fn an_uneven_load_alone_moves_nothing() {
    let mut state = cluster(12);
    state.spread("a", 1);
    state.add_nodes(13..=13);
    state.settle(&[]);
    state.create("heap", &[[1, 2, 3]; 50]);
    state.start_node(5, 5);
    assert_eq!(state.settle(&[]), []);
}

#[test]
fn a_node_that_joins_while_an_array_is_being_made_takes_its_share_afterwards() {
    let mut state = cluster(3);
    let job = state.start(creation("a", "a")).unwrap();
    state.add_nodes(4..=4);
    state.settle(&[]);
    state.commit_on(&job, &[[1, 2, 3]; 4]);
    assert!(state.growing.keys().eq([&NodeId(4)]));
}

#[test]
fn a_drain_moves_only_that_node_s_places_and_leaves_each_array_even() {
    let mut state = cluster(13);
    let arrays = [state.spread("a", 1), state.spread("b", 7)];
    let places = state.places_of(NodeId(5)).len();
    state.order(5, DesiredState::Drain, &[]).unwrap();
    assert_eq!((state.settle(&[]).len(), state.stored_bytes(NodeId(5))), (places, 0));
    assert!(arrays.iter().all(|array| state.most_shards(array) <= 14));
}

#[test]
fn each_lost_place_is_repaired_on_another_node_the_most_endangered_first() {
    let mut state = cluster(1000);
    let strides = [1, 3, 7, 9, 11, 13, 17, 19];
    strides.iter().for_each(|&stride| drop(state.spread(&format!("a{stride}"), stride)));
    [1, 2].into_iter().for_each(|node| state.retire(NodeId(node), node));
    let (backlog, fewest) = state.backlog(&BTreeSet::new());
    assert_eq!((backlog.repair_bytes, fewest), (2 * 12 * 8 * 400, 1));

    let places: u64 = [1, 2].map(|id| state.nodes[&NodeId(id)].sets.len() as u64).iter().sum();
    let steps = state.repairs(&[]);
    let targets: BTreeSet<_> = steps.iter().filter_map(Step::receiver).collect();
    assert_eq!(targets.len() as u64, places);
    let Step::Refill { set, .. } = steps[0] else { panic!("{steps:?}") };
    assert_eq!(state.safe_copies(&state.sets[&set], &BTreeSet::new()), 1);
}
