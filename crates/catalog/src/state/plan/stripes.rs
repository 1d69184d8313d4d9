//! Giving copies to the places of a stripe that does not fit, and taking them back once it does.

use halocline_core::NodeId;

use super::{CHOICES, Planner, ReplicaSetRecord, Step, takes};
use crate::{ReplicaSetId, ReplicaState};

/// The stripes for which one round looks for free nodes. Some may never find any, so they take turns.
const SEARCHES: usize = 32;

impl Planner<'_> {
    /// Gives a single place room for copies, unless it is changing or too few nodes could take them.
    pub fn give_copies(&mut self, id: ReplicaSetId) -> bool {
        let (state, set) = (self.state, &self.state.sets[&id]);
        let kept = set.with(ReplicaState::Settled).filter(|node| !state.draining.contains(node));
        let outside = self.queues.iter().filter(|(node, _)| !set.has_member(**node));
        let takers = outside.filter(|(node, queue)| takes(state, **node, queue, set));
        let can_start = set.is_single()
            && set.leaving.is_none()
            && !self.gains.contains_key(&id)
            && kept.count() + takers.count() >= state.copies as usize;
        if can_start {
            self.gains.entry(id).or_default();
            self.steps.push(Step::GiveCopies { set: id, epoch: set.epoch });
        }
        can_start
    }

    /// The same for a place that should leave a node. It waits instead if it can go elsewhere once the
    /// stripe's other moves have ended, or a silent node is back.
    pub fn give_copies_if_stuck(&mut self, id: ReplicaSetId, from: NodeId) {
        let (state, set) = (self.state, &self.state.sets[&id]);
        let others = state.kept_apart(set).flat_map(ReplicaSetRecord::destination);
        let others = Vec::from_iter(others.filter(|&node| node != from));
        let may_take = |node| {
            node != from
                && !state.is_reserved(node)
                && self.racks.has_place_for(node, &others)
                && self.queues.get(&node).is_none_or(|queue| queue.fits(set))
        };
        if set.is_single() && !state.staying().any(may_take) {
            self.give_copies(id);
        }
    }

    /// Makes tripled places single. One that has no member which is free for that first moves a copy to
    /// a node that is.
    pub fn take_copies_back(&mut self, clock_ms: u64) {
        let (state, racks) = (self.state, self.racks);
        let mut waiting = Vec::new();
        for first in state.quiet_stripes_with_copies(racks) {
            let is_changing = first.stripe.iter().any(|place| self.gains.contains_key(place))
                || state.places(first).any(|place| place.proving().is_some());
            if is_changing || !state.places(first).all(|place| self.is_healthy(place)) {
                continue;
            }
            match state.way_to_fewer_copies(first, racks) {
                Some(step) if self.steps.len() < CHOICES => {
                    self.gains.extend(first.stripe.iter().map(|&place| (place, Vec::new())));
                    self.steps.push(step);
                }
                Some(_) => {}
                None => waiting.push(first),
            }
        }
        let turn = (clock_ms / 1000) as usize * SEARCHES % waiting.len().max(1);
        waiting.rotate_left(turn);
        waiting.into_iter().take(SEARCHES).for_each(|first| self.move_to_free_nodes(first));
    }

    fn move_to_free_nodes(&mut self, first: &ReplicaSetRecord) {
        let (state, racks) = (self.state, self.racks);
        let mut taken = state.singly_placed(first);
        for &id in first.stripe.iter().filter(|id| state.sets[id].is_tripled) {
            let set = &state.sets[&id];
            let is_free = |node| racks.has_place_for(node, &taken);
            if !self.queues.keys().copied().any(is_free) {
                return;
            }
            let found = set.members().find_map(|from| {
                let to = self.cheapest(id, Some(from), |node, queue, crowds| {
                    let is_fit = !crowds && is_free(node) && takes(state, node, queue, set);
                    is_fit.then(|| queue.is_full())
                });
                Some((from, to?))
            });
            if let Some((from, to)) = found
                && self.try_move(id, from, to)
            {
                taken.push(to);
            }
        }
    }
}
