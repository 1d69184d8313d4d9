//! How closely one stage is cross-checked. The coordinator decides, and tells every node.

use std::collections::{BTreeMap, BTreeSet};

use halocline_catalog::{Dispute, Sanction, Scrutiny};
use halocline_core::{Action, Layout, NodeId, Op, Stage};
use serde::{Deserialize, Serialize};

use super::RunId;

/// The nodes that are under suspicion.
pub type Suspects = BTreeMap<NodeId, Sanction>;

/// A stage with no more bricks than this for each node is checked in full. Sampling would check
/// nearly as much, and later.
const FEW_BRICKS: u64 = 2;

/// How much of what one node computes alone is computed again by another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Coverage {
    /// All that is cheap to repeat, and a sample of the passes over bricks.
    Sample,
    /// All, but for the totals that the stage's balance confirms.
    Full,
    /// Those totals too. The balance shows that one is wrong, but not who made it.
    Thorough,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Policy {
    pub coverage: Coverage,
    /// Whether this stage or an earlier one of the job may have used a value that nobody checked.
    pub has_unchecked: bool,
    pub suspects: Suspects,
}

impl Policy {
    /// The policy for a stage that runs on this many `nodes`.
    pub fn new(
        scrutiny: &Scrutiny,
        stage: &Stage,
        layout: &Layout,
        nodes: usize,
        earlier_has_unchecked: bool,
    ) -> Self {
        let coverage = if scrutiny.own_restarts > 0 {
            Coverage::Thorough
        } else if layout.positions(&stage.extent()).cells() <= FEW_BRICKS * nodes as u64 {
            Coverage::Full
        } else {
            Coverage::Sample
        };
        let samples = coverage == Coverage::Sample && has_lone_passes(stage, layout);
        let suspects = scrutiny.suspects.clone();
        Self { coverage, has_unchecked: earlier_has_unchecked || samples, suspects }
    }

    /// The report of a vote that these nodes lost, or that was tied if there are none.
    pub fn dispute(&self, run: RunId, outvoted: BTreeSet<NodeId>, what: String) -> Dispute {
        // Nothing that a suspect computes goes unchecked.
        let was_all_checked = |node| !self.has_unchecked || self.suspects.contains_key(node);
        let is_settled = !outvoted.is_empty() && outvoted.iter().all(was_all_checked);
        Dispute { job: run.stage.job, attempt: run.attempt, outvoted, is_settled, what }
    }

    /// The report of a disagreement that makes the job start again, whoever was outvoted.
    pub fn tie(&self, run: RunId, mut outvoted: BTreeSet<NodeId>, what: String) -> Dispute {
        // A wrong total that nobody checked can turn two nodes against a sound third.
        if self.coverage != Coverage::Thorough {
            outvoted.clear();
        }
        Dispute { is_settled: false, ..self.dispute(run, outvoted, what) }
    }
}

/// Whether the stage uses passes over bricks or files that only one node makes.
///
/// A scan's summaries do not count if the replicas find the same totals while making the output.
fn has_lone_passes(stage: &Stage, layout: &Layout) -> bool {
    let formula = match &stage.op {
        Op::Formula(formula) => formula,
        Op::Import { .. } => return true,
        _ => return false,
    };
    formula.operators.iter().any(|operator| match operator.action {
        Action::Stencil(_) | Action::Reduce(_) => true,
        Action::Scan(_) => layout.positions(&operator.reads()) != layout.positions(&stage.output),
        _ => false,
    })
}
