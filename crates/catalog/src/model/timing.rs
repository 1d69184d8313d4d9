//! Where a job's time went. Its size does not depend on the number of nodes.

use serde::{Deserialize, Serialize};

/// A job's time by stage, and on a few of its nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timing {
    /// The time of each stage that began.
    pub stages_us: Vec<u64>,
    /// The nodes that had work.
    pub nodes: u32,
    /// The median one by [`NodeTime::own_us`], and then a few slower ones, the slowest last.
    pub ranked: Vec<NodeTime>,
}

/// One node's time on a job.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeTime {
    /// Its address.
    pub addr: String,
    /// The bricks that it made, in all stages.
    pub bricks: u64,
    /// The time from its assignment until it or the stage had finished, added over the stages.
    pub total_us: u64,
    /// Parts of that: summarising, computing, reading, writing, queued, and waiting for others.
    pub phases_us: [u64; 6],
    /// How long the coordinator heard nothing from it. This overlaps the phases.
    pub silent_us: u64,
}

impl NodeTime {
    /// Its time without waits for others. A node that waits for a slow one is not itself slow.
    pub fn own_us(&self) -> u64 {
        let [.., exchange] = self.phases_us;
        self.total_us.saturating_sub(exchange).max(self.silent_us)
    }
}
