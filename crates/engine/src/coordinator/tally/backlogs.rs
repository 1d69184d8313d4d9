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
use crate::timeouts;

/// A node is late if it will outlast the median node by this part of the stage. A pass that moves
/// costs both ends several times the CPU, so a closer finish would slow all the others.
const TOLERANCE: f64 = 0.25;
/// Until this part of the stage has passed, a node's first few bricks would decide.
const EARLIEST: f64 = 0.1;

#[derive(Default)]
pub struct Backlogs {
    /// Each node's [backlog](crate::wire::Report::backlog), in seconds.
    left: BTreeMap<NodeId, f64>,
    pub late: BTreeSet<NodeId>,
}

impl Backlogs {
    pub fn note(&mut self, node: NodeId, backlog: Option<Duration>) {
        self.left.remove(&node);
        self.left.extend(backlog.map(|time| (node, time.as_secs_f64())));
    }

    /// Decides afresh which nodes are late, in a stage of this age.
    pub fn judge(&mut self, age: Duration) {
        let (age, usual) = (age.as_secs_f64(), median(self.left.values().copied()).unwrap_or(0.0));
        let most = usual + TOLERANCE * (age + usual) + timeouts::HICCUP.as_secs_f64();
        let is_time = age >= EARLIEST * (age + usual);
        let late = self.left.iter().filter(|&(_, &left)| is_time && left > most);
        self.late = late.map(|(&node, _)| node).collect();
    }
}
