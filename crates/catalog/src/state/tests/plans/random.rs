//! The planner on seeded random clusters. Whatever has happened to one, it must settle, and no step and
//! no end of a move may lower any margin, whichever comes first.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;
use halocline_core::{NodeId, Peer, ShardId, Stripe};
use halocline_platform::Space;

use super::State;
use crate::{
    DesiredState, Domain, ReplicaSetId, ReplicaState,
    state::{RULES, Step, sets::ReplicaSetRecord},
};

struct Trial {
    state: State,
    rng: Rng,
    racks: u64,
    /// With none, each node has a host of its own.
    hosts: u64,
    silent: BTreeSet<NodeId>,
    full: BTreeSet<NodeId>,
    /// The moves that a loss or a restart has caused or overtaken. Their old copies stay, but are not counted.
    overtaken: BTreeSet<(NodeId, ReplicaSetId)>,
}

/// What one shard would survive: the losses that are claimed, and any one rack or host.
type Margins = BTreeMap<ShardId, [u32; 3]>;

/// Whether a set's shards could be had without some nodes. It shares nothing with the catalog's count.
fn survives(state: &State, set: &ReplicaSetRecord, is_lost: impl Fn(NodeId) -> bool) -> bool {
    let is_gone = |set: &ReplicaSetRecord| set.with(ReplicaState::Settled).all(&is_lost);
    let gone = set.stripe.iter().filter(|id| is_gone(&state.sets[id])).count();
    !is_gone(set) || (1..=Stripe::PARITIES).contains(&gone)
}

impl Trial {
    fn new(seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let (racks, hosts, nodes) = (rng.u64(..6), rng.u64(..2) * rng.u64(1..7), rng.u64(6..16));
        let state = State { rules: RULES, ..State::default() };
        let (silent, full, overtaken) = <_>::default();
        let mut it = Self { state, rng, racks, hosts, silent, full, overtaken };
        (1..=nodes).for_each(|node| it.start(NodeId(node)));
        let mut all = Vec::from_iter(1..=nodes);
        for name in ["a", "b", "c"] {
            let mut draw = |_| {
                it.rng.shuffle(&mut all);
                [all[0], all[1], all[2]]
            };
            it.state.create(name, &[0, 1].map(&mut draw));
            let width = it.rng.usize(4..=(all.len() - 2).min(10));
            it.state.stripe(&format!("{name}2"), &all[..width]);
        }
        it
    }

    /// Starts a node, in the rack that it has now.
    fn start(&mut self, id: NodeId) {
        let host = id.0.checked_rem(self.hosts).unwrap_or(id.0);
        let peer = Peer { id, addr: format!("h{host}:{}", id.0) };
        self.state.register(peer, self.rng.u64(..), 3).unwrap();
        self.state.node_mut(id).info.rack = host.checked_rem(self.racks).map(|it| it.to_string());
        self.silent.remove(&id);
    }

    fn active(&self) -> Vec<NodeId> {
        self.state.active_nodes().map(|(id, _)| id).collect()
    }

    /// Something that an operator does, or a fault.
    fn disturb(&mut self) {
        let node = self.rng.choice(self.active()).unwrap();
        let (state, count) = (&mut self.state, self.rng.u64(1..4));
        let can_go = state.staying().count() > 5 && state.backlog(&[node].into()).1 > 0;
        let event = self.rng.u8(..11);
        match event {
            0 | 1 => drop(state.begin_drain(node.0)),
            2 => drop(state.set_desired_state(node, DesiredState::Stay, u64::MAX, &[].into())),
            3 if can_go => state.retire(node, state.incarnation(node).unwrap()),
            4 => (0..count).for_each(|_| self.start(NodeId(self.state.nodes.len() as u64 + 1))),
            5 => {
                let retired = state.dead_nodes().next();
                self.start(retired.unwrap_or(node));
            }
            6 => drop(state.reservations.insert(node, u64::MAX)),
            7 => state.name_suspects(&[node].into(), &self.silent),
            8 => drop(self.silent.insert(node)),
            9 => drop(self.full.insert(node)),
            10 => {
                self.racks = self.rng.u64(..6);
                self.active().into_iter().for_each(|node| self.start(node));
                self.fill(&[ReplicaState::Filling], 1.0);
            }
            _ => {}
        }
        if matches!(event, 3 | 5 | 10) {
            let moves = self.at_work(&[ReplicaState::Arriving]).into_iter();
            let state = &self.state;
            self.overtaken.extend(moves.filter(|(_, id)| !state.is_whole(&state.sets[id])));
        }
    }

    fn at_work(&self, states: &[ReplicaState]) -> Vec<(NodeId, ReplicaSetId)> {
        let mut at_work = Vec::new();
        for (&id, set) in &self.state.sets {
            at_work.extend(states.iter().flat_map(|&it| set.with(it)).map(|node| (node, id)));
        }
        at_work
    }

    fn margins(&self) -> Margins {
        let (state, nodes) = (&self.state, self.active());
        let of_set = |set: &ReplicaSetRecord| {
            let outlasts = |domain| {
                let names =
                    BTreeSet::from_iter(nodes.iter().map(|&it| state.spot(it).name(domain)));
                let is_in = |name| move |node| state.spot(node).name(domain) == Some(name);
                // Where copies need not be kept apart, nothing is promised.
                !self.is_promised(domain)
                    || names.into_iter().flatten().all(|name| survives(state, set, is_in(name)))
            };
            // Nor is it beside another loss.
            let safe = state.safe_copies(set, &[].into());
            let [rack, host] = [Domain::Rack, Domain::Host].map(|it| safe == 3 && outlasts(it));
            [safe, rack.into(), host.into()]
        };
        let first = |set: &ReplicaSetRecord| Some((set.shards.iter().next()?, of_set(set)));
        state.sets.values().filter_map(|set| first(set)).collect()
    }

    /// Whether the nodes outside any one rack or host are enough to keep a copy of everything.
    fn is_promised(&self, domain: Domain) -> bool {
        let names = Vec::from_iter(self.state.staying().map(|it| self.state.spot(it).name(domain)));
        let outside = |name| names.iter().filter(|it| **it != Some(name)).count();
        names.iter().flatten().all(|name| 6 * outside(name) >= names.len())
    }

    fn without_harm(&mut self, what: impl std::fmt::Debug, change: impl FnOnce(&mut State)) {
        let before = self.margins();
        change(&mut self.state);
        for (shard, now) in self.margins() {
            let then = before.get(&shard).unwrap_or(&now);
            let is_kept = then.iter().zip(now).all(|(&then, now)| then <= now);
            assert!(is_kept, "{what:?} took {shard:?} from {then:?} to {now:?}");
        }
    }

    /// Lets some of the nodes that are copying finish, in any order.
    fn fill(&mut self, states: &[ReplicaState], chance: f64) {
        let mut at_work = self.at_work(states);
        self.rng.shuffle(&mut at_work);
        for (node, id) in at_work {
            let is_able = !self.silent.contains(&node) && !self.full.contains(&node);
            if let Some(epoch) = self.state.sets.get(&id).map(|set| set.epoch)
                && is_able
                && self.rng.f64() < chance
            {
                match self.overtaken.remove(&(node, id)) {
                    true => self.state.filled(node, id, epoch, &[].into()),
                    false => self.without_harm((node, id), |state| {
                        state.filled(node, id, epoch, &[].into())
                    }),
                }
            }
        }
    }

    /// Gives the number of steps that were planned.
    fn round(&mut self, chance: f64) -> usize {
        self.state.clock_ms += 60_000;
        for (id, set) in self.state.sets.clone() {
            if let Some(node) = set.proving().filter(|node| !self.silent.contains(node)) {
                self.without_harm((node, id), |state| {
                    state.filled(node, id, set.epoch, &[].into())
                });
            }
        }
        let is_full = |node| self.full.contains(&node);
        let space = |node| Space {
            free: u64::from(!is_full(node)) << 40,
            total: 1 << 41,
            lacks_inodes: false,
        };
        let live = self.active().into_iter().filter(|node| !self.silent.contains(node));
        let steps = self.state.plan(live.map(|it| (it, space(it))), is_full, self.state.clock_ms);
        for &step in &steps {
            self.without_harm(step, |state| state.take_step(step));
            if let Step::Move { set, from, to, .. } = step
                && self.state.sets[&set].replicas[&from] == ReplicaState::Filling
            {
                self.overtaken.insert((to, set));
            }
        }
        self.fill(&[ReplicaState::Filling, ReplicaState::Arriving], chance);
        self.state.assert_invariants();
        steps.len()
    }

    fn assert_claims_hold(&self) {
        let (state, nodes) = (&self.state, self.active());
        for set in state.sets.values().filter(|set| set.is_striped()) {
            let pairs = nodes.iter().flat_map(|&a| nodes.iter().map(move |&b| [a, b]));
            let fatal = pairs.filter(|it| !survives(state, set, |node| it.contains(&node)));
            let fewest = fatal.map(|[a, b]| 1 + u32::from(a != b)).min().unwrap_or(3);
            assert!(state.safe_copies(set, &[].into()) <= fewest);
        }
    }

    fn run(mut self) {
        for _ in 0..self.rng.u8(1..10) {
            self.disturb();
            for _ in 0..self.rng.u8(1..3) {
                self.round(0.4);
            }
            self.assert_claims_hold();
        }
        (self.silent, self.full, self.state.reservations) = <_>::default();
        let is_over = (0..200).any(|_| self.state.unsettled.is_empty() & (self.round(0.7) == 0));
        assert!(is_over && self.state.backlog(&[].into()).0.is_clear, "it never settled");
        assert!(self.margins().values().all(|margins| *margins == [3, 1, 1]));
        for domain in [Domain::Rack, Domain::Host].into_iter().filter(|&it| self.is_promised(it)) {
            let has_suspects = !self.state.as_good_as_lost(&[].into()).is_empty();
            assert!(has_suspects || self.state.outlasts_any(domain, &[].into()));
        }
    }
}

#[test]
fn any_cluster_settles_and_no_step_lowers_a_margin() {
    for seed in 0..320 {
        println!("seed {seed}");
        Trial::new(seed).run();
    }
}
