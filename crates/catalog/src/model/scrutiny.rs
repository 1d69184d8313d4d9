//! What the catalog records when nodes compute different values for the same thing.

use std::collections::{BTreeMap, BTreeSet};

use halocline_core::{JobId, NodeId};
use serde::{Deserialize, Serialize};

/// What is done about a node that was outvoted by two others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sanction {
    /// It reuses none of its earlier work, and every value that it gives other nodes is checked.
    Watched,
    /// As well as that, it computes nothing for other nodes, and is drained if enough would remain.
    SetAside,
}

/// A node that was outvoted, and that no operator has cleared since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Suspicion {
    /// The job in which it was first outvoted. None if that was over a request that had no job yet.
    pub job: Option<JobId>,
    /// What is done about it.
    pub sanction: Sanction,
}

/// What one job knows about nodes that miscalculate.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scrutiny {
    /// Goes into the key of everything that the job computes. The catalog raises it when some node
    /// has miscalculated and no vote can say which, so that later jobs find no earlier work.
    pub epoch: u32,
    /// The nodes that are under suspicion.
    pub suspects: BTreeMap<NodeId, Sanction>,
    /// How often the job has started again, whichever job's dispute was the cause.
    pub attempt: u32,
    /// How many of those new starts were for a dispute in this job.
    pub own_restarts: u32,
    /// The nodes that were outvoted in this job.
    pub outvoted: BTreeSet<NodeId>,
    /// The nodes that were under suspicion once or have moved, each with the last job whose work it must not reuse.
    #[serde(default)]
    pub cleared: BTreeMap<NodeId, JobId>,
}

impl Scrutiny {
    /// The job's `disagreements`: the nodes that were outvoted, or its new starts if those are
    /// more.
    pub fn disagreements(&self) -> u64 {
        (self.outvoted.len() as u64).max(self.own_restarts.into())
    }
}

/// A report that nodes computed different values for the same thing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dispute {
    /// The job.
    pub job: JobId,
    /// Its [`Scrutiny::attempt`] at the time.
    pub attempt: u32,
    /// The nodes that lost a vote. It is empty if there was no majority.
    pub outvoted: BTreeSet<NodeId>,
    /// Whether the vote mended all the harm. Otherwise the job may have used a wrong value that
    /// nobody checked, and must start again.
    pub is_settled: bool,
    /// What differed, for the message of a job that has to fail.
    pub what: String,
}
