//! The insides of a job.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{JobState, Progress};

/// A stage's bricks by phase.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Bricks {
    /// How the job stands.
    pub state: JobState,
    /// False if the job failed or was cancelled, or if no coordinator answers for it. `progress` and
    /// `phases` are then of the output, and say nothing of how far the job came.
    pub is_stage_known: bool,
    /// The stage that is shown: the running one, or else the last.
    pub progress: Progress,
    /// The dimensions of the grid of bricks. It has those that the job drops, too.
    pub dims: Vec<String>,
    /// The bricks that are shown along each. Past 4,096 in all, they are an even sample.
    pub shape: Vec<u64>,
    /// A letter for each, in C order: `q`ueued, `s`ummarising, e`x`changing, `c`omputing, cop`y`ing,
    /// `p`artial, `d`one, `r`eused or `f`ailed.
    pub phases: String,
}

/// Where a job's time went, or has gone so far.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Explanation {
    /// The job.
    pub id: u64,
    /// How it stands.
    pub state: JobState,
    /// The time since it was submitted, until it ended.
    pub seconds: f64,
    /// The parts of that, in order. Empty if no coordinator has timed it.
    pub timeline: Vec<Span>,
    /// The nodes that had work.
    pub nodes: u32,
    /// The median one.
    pub median: Option<NodeTime>,
    /// Up to five slower ones, the slowest first. A wait for other nodes does not make one slow.
    pub slowest: Vec<NodeTime>,
}

/// Some of a job's time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Span {
    /// What it went to.
    pub name: String,
    /// How much.
    pub seconds: f64,
}

/// One node's time on a job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeTime {
    /// The node.
    pub url: String,
    /// The bricks that it made.
    pub bricks: u64,
    /// Its time on all stages.
    pub seconds: f64,
    /// The parts of that: `summarise`, `compute`, `read`, `write`, `queue`, `exchange` and `other`.
    pub phases: Vec<Span>,
    /// How long it did not answer. This overlaps the phases.
    pub silent_seconds: f64,
    /// What set it apart from the median node.
    pub why: String,
}
