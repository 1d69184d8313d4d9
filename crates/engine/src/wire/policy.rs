//! How closely one stage is cross-checked. The coordinator decides, and tells every node.

use std::collections::{BTreeMap, BTreeSet};

use halocline_catalog::{Dispute, Sanction, Scrutiny};
use halocline_core::{JobId, NodeId};
use serde::{Deserialize, Serialize};

use super::RunId;

/// The nodes that are under suspicion.
pub type Suspects = BTreeMap<NodeId, Sanction>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Policy {
    /// Whether even the totals that the stage's balance confirms have witnesses. The balance shows
    /// that one is wrong, but not who made it.
    pub is_thorough: bool,
    pub suspects: Suspects,
    /// See [`Scrutiny::cleared`].
    pub cleared: BTreeMap<NodeId, JobId>,
}

impl Policy {
    pub fn new(scrutiny: &Scrutiny) -> Self {
        Self {
            is_thorough: scrutiny.own_restarts > 0,
            suspects: scrutiny.suspects.clone(),
            cleared: scrutiny.cleared.clone(),
        }
    }

    /// The report of a vote that these nodes lost, or that was tied if there are none.
    pub fn dispute(&self, run: RunId, outvoted: BTreeSet<NodeId>, what: String) -> Dispute {
        let is_settled = !outvoted.is_empty();
        Dispute { job: run.stage.job, attempt: run.attempt, outvoted, is_settled, what }
    }

    /// The report of a disagreement that makes the job start again, whoever was outvoted.
    pub fn tie(&self, run: RunId, mut outvoted: BTreeSet<NodeId>, what: String) -> Dispute {
        // A wrong total that no witness checked can turn two nodes against a sound third.
        if !self.is_thorough {
            outvoted.clear();
        }
        Dispute { is_settled: false, ..self.dispute(run, outvoted, what) }
    }
}
