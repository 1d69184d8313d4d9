//! Giving new nodes their share.

use std::collections::VecDeque;

use halocline_core::NodeId;

use super::{CHOICES, Planner, Queue, Step};
use crate::GroupId;

/// Nodes tend to be added together, and the first must not take the others' shares.
const GROW_AFTER_MS: u64 = 3000;

impl Planner<'_> {
    /// Has new nodes take places in turn, each until no move is worth making.
    pub fn grow(&mut self, clock_ms: u64) {
        let state = self.state;
        if state.growing.values().any(|since_ms| clock_ms < since_ms + GROW_AFTER_MS) {
            return;
        }
        let mut waiting: Vec<_> = state.growing.keys().copied().collect();
        waiting.sort_by_key(|node| state.nodes[node].bytes);
        let (mut waiting, mut choices) = (VecDeque::from(waiting), 0);
        while let Some(to) = waiting.pop_front().filter(|_| choices < CHOICES) {
            if self.queues.get(&to).is_none_or(Queue::is_full) {
                continue;
            }
            // The nodes with the most in all nearly always have something to give.
            let measures = (0..self.loads().measures()).inspect(|_| choices += 1);
            let mut offers = measures.map(|measure| self.offers(measure, to));
            match offers.find(|offers| !offers.is_empty()) {
                Some(offers) => {
                    let has_begun = offers.into_iter().any(|(id, from)| {
                        self.is_healthy(&state.groups[&id]) && self.try_move(id, from, to)
                    });
                    waiting.extend(has_begun.then_some(to));
                }
                None if self.queues[&to].groups == 0 => self.steps.push(Step::Grown(to)),
                None => {}
            }
        }
    }

    /// The places that are worth taking from the nodes that are fullest by a measure, best first.
    fn offers(&mut self, measure: usize, to: NodeId) -> Vec<(GroupId, NodeId)> {
        let (state, mut offers) = (self.state, Vec::new());
        for from in self.loads().donors(measure) {
            for &id in &state.nodes[&from].groups {
                let group = &state.groups[&id];
                let is_its = group.home.is_none() && group.destination().any(|it| it == from);
                if is_its && self.queues[&to].fits(group) && !self.members(id).any(|it| it == to) {
                    offers.extend(self.loads().gain(id, from, to).map(|gain| (gain, id, from)));
                }
            }
        }
        offers.sort_by(|a, b| b.0.total_cmp(&a.0));
        offers.into_iter().map(|(_, id, from)| (id, from)).collect()
    }
}
