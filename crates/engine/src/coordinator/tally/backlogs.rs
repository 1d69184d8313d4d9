//! Which nodes are late with the passes that a stage's reductions need. It does no I/O.
//!
//! Those passes belong to no task, so no shard moves for them. Workers move them
//! [one at a time](crate::wire::Outlook::late), for as long as a node is named here.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use halocline_core::NodeId;

use super::rates::median;
use crate::{timeouts, wire::Passes};

/// A node is late if it will outlast the median node by this part of the stage. A pass that moves
/// costs both ends several times the CPU, so a closer finish would slow all the others.
const TOLERANCE: f64 = 0.25;
/// Nodes are compared once the median one has made so many passes.
const LEAST_PASSES: f64 = 8.0;
/// A late node must be slower than usual too. After one pass, chance may make it seem so by this
/// many times the usual, and less as the root of their number grows.
const CHANCE: f64 = 2.0;

#[derive(Default)]
pub struct Backlogs {
    nodes: BTreeMap<NodeId, Passes>,
    pub late: BTreeSet<NodeId>,
}

impl Backlogs {
    pub fn note(&mut self, node: NodeId, backlog: Option<Passes>) {
        self.nodes.remove(&node);
        self.nodes.extend(backlog.map(|passes| (node, passes)));
    }

    /// Decides afresh which nodes are late, in a stage of this age.
    pub fn judge(&mut self, age: Duration) {
        let usual = |of: fn(&Passes) -> f64| median(self.nodes.values().map(of)).unwrap_or(0.0);
        let (usual_left, usual_interval) = (usual(left), usual(|it| it.interval.as_secs_f64()));
        let margin = TOLERANCE * (age.as_secs_f64() + usual_left) + timeouts::HICCUP.as_secs_f64();
        let is_measured = usual(|it| it.done as f64) >= LEAST_PASSES;
        let is_late = |passes: &Passes| {
            let by_chance = 1.0 + TOLERANCE / 2.0 + CHANCE / (1.0 + passes.done as f64).sqrt();
            let is_slower = passes.interval.as_secs_f64() > by_chance * usual_interval;
            is_measured && is_slower && left(passes) > usual_left + margin
        };
        self.late = self.nodes.iter().filter(|it| is_late(it.1)).map(|it| *it.0).collect();
    }
}

/// The seconds that a node will take over those that it owes.
fn left(passes: &Passes) -> f64 {
    passes.owed as f64 * passes.interval.as_secs_f64()
}
