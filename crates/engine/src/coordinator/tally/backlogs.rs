//! Which nodes are late with the passes that a stage's reductions need. It does no I/O.
//!
//! Those passes belong to no task, so no shard moves for them. Workers move them
//! [one at a time](crate::wire::Outlook::late). A pass that moves costs both ends several times the
//! CPU of one that stays, so each node gives up only the part that it is late by.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use halocline_core::NodeId;

use super::rates::median;
use crate::{
    timeouts,
    wire::{Late, Passes},
};

/// A node is late if it will outlast the median node by this part of the stage.
const TOLERANCE: f64 = 0.25;
/// It then gives up passes until it is left with this part of that lag, since those take time to move.
const AIM: f64 = 0.3;
/// At most this part of all the passes moves, or else those of so many nodes. More would slow the nodes
/// that lend and borrow until they were late too.
const MOST_MOVED: (f64, f64) = (0.006, 2.0);
/// The part that may move for nodes that would double the stage.
const MOST_MOVED_IN_NEED: f64 = 0.02;
/// Nodes are compared once the median one has made so many passes.
const LEAST_PASSES: f64 = 8.0;
/// A late node must be slower than usual too. After one pass, chance may make it seem so by this
/// many times the usual, and less as the root of their number grows.
const CHANCE: f64 = 2.0;

#[derive(Default)]
pub struct Backlogs {
    nodes: BTreeMap<NodeId, Passes>,
    pub late: Late,
}

impl Backlogs {
    pub fn note(&mut self, node: NodeId, backlog: Option<Passes>) {
        self.nodes.remove(&node);
        self.nodes.extend(backlog.map(|passes| (node, passes)));
    }

    /// Whether no node has been asked for any pass.
    pub fn is_empty(&self) -> bool {
        self.nodes.is_empty()
    }

    /// Decides afresh which nodes are late, in a stage of this age. Until it can tell, the `slow` ones are.
    pub fn judge(&mut self, age: Duration, slow: BTreeSet<NodeId>) {
        let usual = |of: fn(&Passes) -> f64| median(self.nodes.values().map(of)).unwrap_or(0.0);
        let (usual_left, usual_interval) = (usual(left), usual(|it| it.interval.as_secs_f64()));
        if usual(|it| it.done as f64) < LEAST_PASSES {
            let slow = slow.into_iter().filter(|node| self.nodes.contains_key(node));
            self.late = slow.map(|node| (node, u8::MAX)).collect();
            return;
        }
        let is_slower = |passes: &Passes| {
            let by_chance = 1.0 + TOLERANCE / 2.0 + CHANCE / (1.0 + passes.done as f64).sqrt();
            passes.interval.as_secs_f64() > by_chance * usual_interval
        };
        let margin = TOLERANCE * (age.as_secs_f64() + usual_left) + timeouts::HICCUP.as_secs_f64();
        let margin = margin.max(timeouts::worker_silence(0).as_secs_f64());
        let is_late = |&(node, passes): &(&NodeId, &Passes)| {
            is_slower(passes)
                && (self.late.contains_key(node) || left(passes) > usual_left + margin)
        };
        let late = Vec::from_iter(self.nodes.iter().filter(is_late));
        let parts = |end: f64| {
            let parts = late.iter().map(move |&(&node, passes)| (node, 1.0 - end / left(passes)));
            parts.filter(|&(_, part)| part > 0.0)
        };
        let mut end = usual_left + AIM * margin;
        let doubled = age.as_secs_f64() + 2.0 * usual_left;
        let most = |end: f64| {
            let part = if end < doubled { MOST_MOVED.0 } else { MOST_MOVED_IN_NEED };
            MOST_MOVED.1.max(part * self.nodes.len() as f64)
        };
        while parts(end).map(|(_, part)| part).sum::<f64>() > most(end) {
            end *= 1.05;
        }
        self.late = parts(end).map(|(node, part)| (node, (256.0 * part) as u8)).collect();
    }
}

/// The seconds that a node will take over those that it owes.
fn left(passes: &Passes) -> f64 {
    passes.owed as f64 * passes.interval.as_secs_f64()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The parts that move, among 300 nodes with four seconds left, of which some take longer.
    fn parts(slownesses: &[f64]) -> Vec<f64> {
        let mut backlogs = Backlogs::default();
        for node in 0..300 {
            let interval = Duration::from_secs_f64(0.01 * slownesses.get(node).unwrap_or(&1.0));
            backlogs.note(NodeId(node as u64), Some(Passes { owed: 400, done: 100, interval }));
        }
        backlogs.judge(Duration::from_secs(1), BTreeSet::new());
        backlogs.late.values().map(|&part| (f64::from(part) + 1.0) / 256.0).collect()
    }

    #[test]
    fn a_node_gives_up_only_the_part_that_it_is_late_by() {
        let parts = parts(&[1.5, 3.0, 100.0, 1.2]);
        assert_eq!(Vec::from_iter(parts.iter().map(|it| (it * 10.0).round())), [3.0, 6.0, 10.0]);
    }

    #[test]
    fn little_moves_for_nodes_that_are_not_very_late() {
        assert!(parts(&[1.8; 30]).iter().sum::<f64>() < 2.2);
        assert!(parts(&[20.0; 6]).iter().all(|&part| part > 0.85));
    }

    #[test]
    fn the_latest_come_first_when_many_are_late() {
        let parts = parts(&[&[10.0][..], &[2.0; 60]].concat());
        assert!(parts[0] > 0.8 && parts.iter().sum::<f64>() < 6.3, "{parts:?}");
    }
}
