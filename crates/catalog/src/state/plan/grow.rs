//! Giving new nodes their share.

use std::collections::VecDeque;

use halocline_core::{NodeId, ShardId};

use super::{CHOICES, Planner, Queue, Step};
use crate::ReplicaSetId;

const FAR_SHORT: f64 = 0.8;

impl Planner<'_> {
    /// Lets the new nodes take turns at taking over replicas, until no move to them is worth
    /// making.
    pub fn grow(&mut self) {
        let state = self.state;
        let mut waiting: Vec<_> = state.growing.keys().copied().collect();
        waiting.sort_by_key(|node| state.nodes[node].bytes);
        let (mut waiting, mut choices) = (VecDeque::from(waiting), 0);
        while let Some(to) = waiting.pop_front().filter(|_| choices < CHOICES) {
            if self.queues.get(&to).is_none_or(Queue::is_full) || state.is_reserved(to) {
                continue;
            }
            // The first measure is the total, and the nodes that are fullest by it nearly always
            // have something to give.
            let measures = (0..self.loads().measures()).inspect(|_| choices += 1);
            let mut offers = measures.map(|measure| self.offers(measure, to));
            match offers.find(|offers| !offers.is_empty()) {
                Some(offers) => {
                    let has_begun = offers.into_iter().any(|(id, from)| {
                        self.is_healthy(&state.sets[&id]) && self.try_move(id, from, to)
                    });
                    if has_begun {
                        waiting.push_back(to);
                    }
                }
                None if self.queues[&to].sets.is_empty() => {
                    let step = self.split_for(to).unwrap_or(Step::Grown(to));
                    self.steps.push(step);
                }
                None => {}
            }
        }
    }

    /// Splits the largest replica set of the fullest nodes, if a node that is far short of its
    /// share could take half. A small cluster has few sets of nodes, and so only a few large
    /// replica sets.
    fn split_for(&mut self, to: NodeId) -> Option<Step> {
        let (state, room) = (self.state, self.queues[&to].room);
        let sizes = self.queues[&to].sizes;
        let places = self.donors(0, to).into_iter().flat_map(|from| {
            state.places_of(from).into_iter().map(move |id| (from, id, &state.sets[&id]))
        });
        let places: Vec<_> =
            places.filter(|&(from, id, _)| !self.crowds(id, Some(from), to)).collect();
        let loads = self.loads();
        let (_, id, set) = places
            .into_iter()
            .filter(|(from, _, set)| {
                let gap = loads.bytes(*from) - loads.bytes(to);
                let is_useful = set.bytes / 2 < gap as u64 && !set.has_member(to);
                is_useful && state.can_split(set) && sizes.of(set) / 2 < room
            })
            .max_by_key(|(.., set)| set.bytes)?;
        (loads.fullness(to)(0, 0.0) < FAR_SHORT)
            .then_some(Step::Split { set: id, epoch: set.epoch })
    }

    /// The fullest nodes by a measure, and the fullest in the new node's rack: with three racks,
    /// it can take only their places.
    fn donors(&mut self, measure: usize, to: NodeId) -> Vec<NodeId> {
        let (racks, loads) = (self.racks, self.loads());
        let mut donors = loads.donors(measure, |_| true);
        let is_near = |node| node != to && racks.are_together(node, to) && !donors.contains(&node);
        let near = loads.donors(measure, is_near);
        donors.extend(near);
        donors
    }

    /// The places that are worth taking from the nodes that are fullest by a measure, best first.
    fn offers(&mut self, measure: usize, to: NodeId) -> Vec<(ReplicaSetId, NodeId)> {
        let (state, mut offers) = (self.state, Vec::new());
        for from in self.donors(measure, to) {
            for &id in &state.nodes[&from].sets {
                let set = &state.sets[&id];
                let is_its = set.target.is_none() && set.destination().any(|it| it == from);
                let is_welcome =
                    !self.members(id).any(|it| it == to) && !self.crowds(id, Some(from), to);
                // Later stripes were planned with the new node. Each has sets of its own, so evening
                // those out too would never end while clients keep making them.
                let is_earlier = |it: ShardId| it.stage.job.0 <= state.nodes[&to].last_job_before;
                let is_owed = !set.is_striped() || set.shards.iter().next().is_some_and(is_earlier);
                if is_its && is_welcome && is_owed && self.queues[&to].fits(set) {
                    offers.extend(self.loads().gain(id, from, to).map(|gain| (gain, id, from)));
                }
            }
        }
        offers.sort_by(|a, b| b.0.total_cmp(&a.0));
        offers.into_iter().map(|(_, id, from)| (id, from)).collect()
    }
}
