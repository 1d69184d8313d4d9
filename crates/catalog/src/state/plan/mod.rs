//! Deciding which node copies which replica set next. Repair comes first, and then drains,
//! temporary sets, crowded racks, stripes that fit again, and new nodes.
//!
//! Data moves only for those reasons, or off a node that cannot repair it. An uneven load
//! alone moves nothing, so no job can make a cluster move data without end. Each round is planned
//! afresh from the state, does a bounded amount of work, and costs little when there is nothing to
//! do.

mod grow;
mod loads;
mod sizes;
mod stripes;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use halocline_core::{NodeId, Stripe};
use halocline_platform::Space;
use loads::Loads;
pub(super) use loads::share;
use sizes::Sizes;

use super::{State, Step, sets::ReplicaSetRecord};
use crate::{Racks, ReplicaSetId, ReplicaState, timeouts};

/// How often one round may look over every node, for each kind of work.
const CHOICES: usize = 256;
/// A node copies one replica set at a time. It is given the next early, and more only if they are
/// small.
const QUEUE_SETS: std::ops::Range<usize> = 2..16;
const QUEUE_BYTES: u64 = 256 << 20;
/// The free space that moves leave for jobs and the catalog, on all but small disks.
const MARGIN_BYTES: u64 = 2 << 30;

/// What a live node has to copy, and the room that it has.
struct Queue<'a> {
    sizes: &'a Sizes<'a>,
    sets: Vec<&'a ReplicaSetRecord>,
    /// The sum of their records' sizes, which is never less than the room that they take.
    bytes: u64,
    /// About how many bytes must come over its link.
    traffic: u64,
    /// How much more it can take.
    room: u64,
}

impl<'a> Queue<'a> {
    fn is_full(&self) -> bool {
        self.sets.len() >= if self.bytes < QUEUE_BYTES { QUEUE_SETS.end } else { QUEUE_SETS.start }
    }

    fn fits(&self, set: &ReplicaSetRecord) -> bool {
        let needed = || self.sets.iter().chain([&set]).map(|it| self.sizes.of(it)).sum::<u64>();
        self.bytes + set.bytes < self.room || needed() < self.room
    }

    fn push(&mut self, set: &'a ReplicaSetRecord) {
        self.sets.push(set);
        self.bytes += set.bytes;
        self.traffic += traffic(set);
    }
}

struct Planner<'a> {
    state: &'a State,
    racks: &'a Racks,
    queues: BTreeMap<NodeId, Queue<'a>>,
    /// Worked out when first needed, since that reads every replica set.
    loads: Option<Loads>,
    /// The members that each replica set gains in this round.
    gains: BTreeMap<ReplicaSetId, Vec<NodeId>>,
    steps: Vec<Step>,
}

impl State {
    /// The next steps, given the nodes that are alive and their disks, and those that have lately
    /// failed to fill a place.
    pub fn plan(
        &self,
        live: impl Iterator<Item = (NodeId, Space)>,
        cannot_fill: impl Fn(NodeId) -> bool,
        clock_ms: u64,
    ) -> Vec<Step> {
        let racks = &self.racks();
        let is_still =
            self.unsettled.is_empty() && self.draining.is_empty() && self.growing.is_empty();
        let has_tripled = || self.sets.values().any(|set| set.is_tripled);
        if is_still && !has_tripled() && self.crowded(racks).next().is_none() {
            return Vec::new();
        }
        let disks: Vec<_> = live.collect();
        let used = disks.iter().map(|(id, disk)| (*id, disk.total.saturating_sub(disk.free)));
        let sizes = &Sizes::new(self, used.collect());
        let queue = |(id, Space { free, total, .. }): (NodeId, Space)| {
            let margin = (total / 16).min(MARGIN_BYTES);
            let room = if cannot_fill(id) { 0 } else { free.saturating_sub(margin) };
            (id, Queue { sizes, sets: Vec::new(), bytes: 0, traffic: 0, room })
        };
        let (queues, gains) = (disks.into_iter().map(queue).collect(), BTreeMap::new());
        let mut planner =
            Planner { state: self, racks, queues, loads: None, gains, steps: Vec::new() };
        planner.review();
        planner.repair();
        planner.repair_elsewhere(cannot_fill);
        planner.drain();
        planner.move_temporary_sets();
        planner.separate();
        // Nodes that join together share out the work.
        if self.growing.values().all(|since_ms| clock_ms >= since_ms + timeouts::GROW_AFTER_MS) {
            planner.take_copies_back(clock_ms);
            planner.grow();
        }
        planner.steps
    }
}

impl<'a> Planner<'a> {
    fn unsettled(&self) -> impl Iterator<Item = (ReplicaSetId, &'a ReplicaSetRecord)> + use<'a> {
        let state = self.state;
        state.unsettled.iter().map(|&id| (id, state.sets[&id].as_ref()))
    }

    fn loads(&mut self) -> &mut Loads {
        self.loads.get_or_insert_with(|| Loads::of(self.state))
    }

    /// Counts what is under way, and ends what is over or cannot finish.
    fn review(&mut self) {
        for (id, set) in self.unsettled() {
            for node in set.with(ReplicaState::Filling).chain(set.with(ReplicaState::Arriving)) {
                self.queues.entry(node).and_modify(|queue| queue.push(set));
            }
            let is_unfit = |node| {
                self.state.draining.contains(&node)
                    || self.state.is_reserved(node)
                    || self.queues.get(&node).is_some_and(|queue| queue.room == 0)
            };
            // The racks may have changed since it began.
            let is_harmful = |node| {
                set.with(ReplicaState::Settled).any(|it| Some(it) == set.leaving)
                    && self.state.would_expose(set, node, self.fellows(id, set.leaving), self.racks)
            };
            if set.with(ReplicaState::Arriving).any(|node| is_unfit(node) || is_harmful(node)) {
                self.steps.push(Step::Abandon { set: id, epoch: set.epoch });
            } else if self.state.needs_review(set)
                && !self.state.needs_formers(set, |node| !self.queues.contains_key(&node))
            {
                self.steps.push(Step::Review(id));
            }
        }
    }

    /// Fills empty places, the most endangered first, each on the node that has the least to copy.
    fn repair(&mut self) {
        let state = self.state;
        let mut short: Vec<_> =
            self.unsettled().filter(|(_, set)| set.vacancies(state.copies) > 0).collect();
        short.sort_by_cached_key(|(_, set)| {
            let safe = state.safe_copies_among(set, |node| self.queues.contains_key(node));
            (safe, set.target.is_some(), Reverse(traffic(set)))
        });
        let senders: BTreeSet<_> = short.iter().flat_map(|(_, set)| set.members()).collect();
        let places =
            short.into_iter().flat_map(|it| std::iter::repeat_n(it, it.1.vacancies(state.copies)));
        for (id, set) in places.take(CHOICES) {
            let target: Vec<_> =
                set.target.iter().flat_map(|&target| self.members(target)).collect();
            let to = self.cheapest(id, None, |node, queue, crowds| {
                // If it fits nowhere, the node with the most room has the best chance.
                let shortage = (!queue.fits(set)).then_some(Reverse(queue.room));
                let is_poor = (state.draining.contains(&node) || state.is_reserved(node), shortage);
                // A former member that has come back probably has the shards already.
                let is_strange = (!set.replicas.contains_key(&node), !target.contains(&node));
                Some((is_poor, crowds, is_strange, queue.traffic, senders.contains(&node)))
            });
            let is_fit =
                |to| takes(state, to, &self.queues[&to], set) && !self.crowds(id, None, to);
            if !to.is_some_and(is_fit) && self.give_copies(id) {
                continue;
            }
            if let Some(to) = to {
                self.assign(id, None, to);
            } else if state.needs_tripling(id) {
                self.steps.push(Step::Triple(id));
            }
        }
    }

    /// Moves the place of each member that cannot fill it to a node that can, or else gives it back
    /// to a former member, or gives it copies. The member's good bricks stay readable until the set is
    /// repaired.
    fn repair_elsewhere(&mut self, cannot_fill: impl Fn(NodeId) -> bool) {
        let state = self.state;
        let stuck =
            self.unsettled().filter(|(_, it)| it.leaving.is_none()).filter_map(|(id, it)| {
                Some((id, it, it.with(ReplicaState::Filling).find(|&node| cannot_fill(node))?))
            });
        for (id, set, from) in stuck.take(CHOICES) {
            let to = self.cheapest(id, Some(from), |node, queue, crowds| {
                takes(state, node, queue, set).then_some((crowds, queue.bytes))
            });
            // A former member probably has most of the shards, so it needs little room.
            let is_back = |node: &NodeId| self.queues.contains_key(node) && !cannot_fill(*node);
            let is_free = |node: &NodeId| !state.has_other_place(id, *node);
            let former = set.with(ReplicaState::Former).filter(is_free).find(is_back);
            match (to, former) {
                (Some(to), _) => drop(self.try_move(id, from, to)),
                (None, Some(to)) => {
                    self.steps.push(Step::Reinstate { set: id, epoch: set.epoch, from, to });
                }
                (None, None) => drop(self.give_copies(id)),
            }
        }
    }

    /// Moves the replicas on draining nodes to the least loaded nodes. A temporary set moves to a
    /// member of its target instead.
    fn drain(&mut self) {
        let state = self.state;
        let places = |&node| state.places_of(node).into_iter().map(move |id| (id, node));
        let is_free = |(id, from): &(ReplicaSetId, NodeId)| {
            let set = &state.sets[id];
            let follows = |target| state.sets[&target].has_member(*from);
            set.leaving.is_none() && !set.target.is_some_and(follows)
        };
        for (id, from) in state.draining.iter().flat_map(places).filter(is_free).take(CHOICES) {
            let set = &state.sets[&id];
            let onward = self.next_move_to_target(set).map(|(_, to)| to);
            let to = onward.filter(|&to| !self.crowds(id, Some(from), to)).or_else(|| {
                self.cheapest(id, Some(from), |node, queue, crowds| {
                    takes(state, node, queue, set).then_some(crowds)
                })
            });
            if !to.is_some_and(|to| self.try_move(id, from, to)) {
                self.give_copies_if_stuck(id, from);
            }
        }
    }

    /// Moves temporary sets to the members of their targets, one member at a time.
    fn move_temporary_sets(&mut self) {
        for (id, set) in self.unsettled() {
            if let Some((from, to)) = self.next_move_to_target(set).filter(|_| self.is_healthy(set))
            {
                self.try_move(id, from, to);
            }
        }
    }

    /// Moves one member of each crowded replica set, from its fullest node, to a rack that has
    /// room. A drain goes first, since it may be enough.
    fn separate(&mut self) {
        let (state, racks) = (self.state, self.racks);
        let members = |set| state.kept_apart(set).flat_map(ReplicaSetRecord::members);
        let ready = state.crowded(racks).filter(|&(_, set)| {
            let is_draining = members(set).any(|node| state.draining.contains(&node));
            set.leaving.is_none() && self.is_healthy(set) && !is_draining
        });
        for (id, set) in ready.take(CHOICES).collect::<Vec<_>>() {
            // One move may be enough for all the places of a stripe.
            if set.stripe.iter().any(|place| self.gains.contains_key(place)) {
                continue;
            }
            let surplus =
                set.members().filter(|&it| racks.crowds_set(set.is_single(), it, members(set)));
            let loads = self.loads();
            let from = surplus.max_by(|&a, &b| loads.bytes(a).total_cmp(&loads.bytes(b)));
            let Some(from) = from else { continue };
            let to = self.cheapest(id, Some(from), |node, queue, crowds| {
                (!crowds && takes(state, node, queue, set)).then_some(())
            });
            match to {
                Some(to) => drop(self.try_move(id, from, to)),
                None => self.give_copies_if_stuck(id, from),
            }
        }
    }

    /// The next move of a temporary set: from one of its members that the target lacks, to a
    /// settled member of the target.
    fn next_move_to_target(&self, set: &ReplicaSetRecord) -> Option<(NodeId, NodeId)> {
        let target = &self.state.sets[&set.target?];
        let is_ready = |node: &NodeId| {
            let queue = self.queues.get(node).filter(|_| target.leaving != Some(*node));
            !set.replicas.contains_key(node)
                && queue.is_some_and(|it| takes(self.state, *node, it, set))
        };
        let to = target.with(ReplicaState::Settled).find(is_ready)?;
        let off_target = set.members().filter(|&node| !target.has_member(node));
        Some((off_target.min_by_key(|&node| !self.racks.are_together(node, to))?, to))
    }

    /// The members of a set and of the places that are kept apart from it, and those that are about to be.
    fn members(&self, id: ReplicaSetId) -> impl Iterator<Item = NodeId> {
        let set = &self.state.sets[&id];
        let is_rival = move |it: &ReplicaSetId| {
            *it != id && set.is_single() && self.state.sets[it].is_single()
        };
        let ids = set.stripe.iter().copied().filter(is_rival).chain([id]);
        let gains = ids.filter_map(|place| self.gains.get(&place)).flatten().copied();
        self.state.rivals(set).chain(gains)
    }

    /// Those of them that may be beside a node which takes the place that `from` has. Each place of a
    /// stripe moves by itself, so any other move may end later than this one.
    fn fellows(&self, id: ReplicaSetId, from: Option<NodeId>) -> impl Iterator<Item = NodeId> {
        self.members(id).filter(move |&node| Some(node) != from)
    }

    /// Whether a node would be one too many for its rack, in the place that `from` has.
    fn crowds(&self, id: ReplicaSetId, from: Option<NodeId>, to: NodeId) -> bool {
        self.racks.crowds_set(self.state.sets[&id].is_single(), to, self.fellows(id, from))
    }

    fn is_healthy(&self, set: &ReplicaSetRecord) -> bool {
        set.is_settled(self.state.copies)
            && set.members().all(|node| self.queues.contains_key(&node))
    }

    /// Chooses a live node that is not in the set. It takes the lowest `rank`, and among equals the
    /// node that keeps the loads most even. `rank` is also told whether the node
    /// [`crowds`](Self::crowds) its rack.
    fn cheapest<R: Ord>(
        &mut self,
        id: ReplicaSetId,
        from: Option<NodeId>,
        rank: impl Fn(NodeId, &Queue, bool) -> Option<R>,
    ) -> Option<NodeId> {
        let members: Vec<_> = self.members(id).collect();
        // A former member can take an empty place, but nothing can be moved to it.
        let is_barred = |node| from.is_some() && self.state.sets[&id].replicas.contains_key(node);
        let outside = self.queues.iter().filter(|(it, _)| !members.contains(it) && !is_barred(it));
        let crowds = |node| !self.racks.is_empty() && self.crowds(id, from, node);
        let ranked: Vec<_> = outside
            .filter_map(|(&node, queue)| Some((rank(node, queue, crowds(node))?, node)))
            .collect();
        let best = ranked.iter().map(|(rank, _)| rank).min()?;
        let (target, loads) = (self.state.sets[&id].target.unwrap_or(id), self.loads());
        let level = ranked.iter().filter(|(rank, _)| rank == best);
        let priced = level.map(|&(_, node)| (loads.price(target, node, 1.0), node));
        priced.min_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, node)| node)
    }

    /// Starts a move, unless it has to wait for the replica set or for the node that is to receive
    /// it, or might leave the set less safe.
    fn try_move(&mut self, id: ReplicaSetId, from: NodeId, to: NodeId) -> bool {
        let is_free = !self.gains.contains_key(&id) && !self.queues[&to].is_full();
        let can_start = is_free
            && self.state.can_move(id, from, to)
            && self.state.is_safe_move(id, (from, to), self.members(id), self.racks);
        if can_start {
            self.assign(id, Some(from), to);
        }
        can_start
    }

    fn assign(&mut self, id: ReplicaSetId, from: Option<NodeId>, to: NodeId) {
        let set = self.state.sets[&id].as_ref();
        self.queues.entry(to).and_modify(|queue| queue.push(set));
        self.gains.entry(id).or_default().push(to);
        // The loads already count a temporary set as if it were on its target's nodes.
        if set.target.is_none() {
            self.loads().add(id, to, 1.0);
            from.inspect(|&from| self.loads().add(id, from, -1.0));
        }
        self.steps.push(match from {
            Some(from) => Step::Move { set: id, epoch: set.epoch, from, to },
            None => Step::Refill { set: id, to },
        });
    }
}

/// About how many bytes a node takes in to fill an empty place.
fn traffic(set: &ReplicaSetRecord) -> u64 {
    let is_folded = set.is_single() && set.has_parity();
    set.bytes * if is_folded { (set.stripe.len() - Stripe::PARITIES) as u64 } else { 1 }
}

/// Whether a replica set may be moved to a node.
fn takes(state: &State, node: NodeId, queue: &Queue, set: &ReplicaSetRecord) -> bool {
    !state.draining.contains(&node) && !state.is_reserved(node) && queue.fits(set)
}
