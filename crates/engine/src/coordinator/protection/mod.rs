//! Choosing between copies and parity for a job's output.

mod rule;
mod survey;

use halocline_catalog::{Overwrite, Precedent, Submission};
use halocline_core::{Protect, Region, Result, Stage, Stripe, ensure, error};

use self::rule::Demand;
pub use self::survey::{Survey, TimedLinks};
use super::{arrays::Arrays, stripes::LEAST_NODES};
use crate::{
    local::{LocalNode, Sharing, Striping},
    wire::Spec,
};

/// What an output is to get, and why.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Choice {
    Copies(String),
    Parity(String, Feed),
}

/// Where the keepers of a stripe get its source.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Feed {
    /// Each member's holder reads it once, and sends it to both. That spares the disks.
    Holders,
    /// They read what they have, and stripes are chosen so that they have much. That spares links and cores.
    OwnDisks,
}

impl Choice {
    /// `spec` is that of the job's last stage.
    pub async fn of(
        local: &LocalNode,
        job: &Submission,
        precedent: &Precedent,
        spec: &Spec,
        arrays: &Arrays,
        survey: &Survey,
    ) -> Self {
        let given =
            async |why: &str| Self::Parity(why.into(), Feed::of(local, spec, arrays, survey).await);
        match (job.protect, obstacle(local, job), local.settings.striping) {
            (Protect::Copies, ..) => Self::Copies("the job asked for them".into()),
            (_, Some(why), _) => Self::Copies(why),
            (Protect::Parity, ..) => given("the job asked for it").await,
            (.., Striping::Never) => Self::Copies("the job did not ask for parity".into()),
            (.., Striping::Always) => given("the node gives it to every output").await,
            (.., Striping::WhenFaster) => {
                Self::faster(local, job, precedent, spec, arrays, survey).await
            }
        }
    }

    async fn faster(
        local: &LocalNode,
        job: &Submission,
        precedent: &Precedent,
        spec: &Spec,
        arrays: &Arrays,
        survey: &Survey,
    ) -> Self {
        // A change of form would write again what a rerun could share.
        if job.reuse
            && let Ok(previous) = local.catalog.open(&job.output, None).await
            && previous.layout == job.layout
            && (job.input.reads_edited_version() || has_grown(&previous.schema.region, job))
        {
            let why = "a rerun keeps the protection of the version that it replaces".into();
            return if previous.striped_bytes > 0 {
                Self::Parity(why, Feed::Holders)
            } else {
                Self::Copies(why)
            };
        }
        let demand = Demand::of(spec, arrays);
        if let Some(why) = demand.reason_for_copies() {
            return Self::Copies(why.into());
        }
        if job.reuse
            && !precedent.stripes.is_empty()
            && (precedent.source == job.placed_with() || job.input.reads_edited_version())
        {
            let why = "an earlier run had it, and its work can be reused".into();
            return Self::Parity(why, Feed::Holders);
        }
        match survey.rates(local, spec, arrays, demand.source).await {
            Some(rates) => demand.choose(rates),
            None => Self::Copies("the disks and links could not be measured".into()),
        }
    }

    /// None for copies.
    pub fn feed(&self) -> Option<Feed> {
        if let &Self::Parity(_, feed) = self { Some(feed) } else { None }
    }

    /// What the job says of it, once so many of its data shards have been committed in stripes.
    pub fn outcome(&self, striped: usize, shards: usize) -> String {
        const CAUSES: &str = "too few shards were on different nodes, or a node failed or was slow";
        match self {
            Self::Copies(why) => format!("copies, because {why}"),
            Self::Parity(..) if striped == 0 => format!("copies, because {CAUSES}"),
            Self::Parity(why, _) if striped == shards => format!("parity, because {why}"),
            Self::Parity(why, _) => format!(
                "parity, because {why}; {} of {shards} shards have copies, because {CAUSES}",
                shards - striped
            ),
        }
    }
}

impl Feed {
    /// The quicker one, for an output that gets parity in any case.
    async fn of(local: &LocalNode, spec: &Spec, arrays: &Arrays, survey: &Survey) -> Self {
        let demand = Demand::of(spec, arrays);
        match local.settings.sharing {
            Sharing::Never => Self::OwnDisks,
            Sharing::WhenUseful if !demand.is_small() => {
                let rates = survey.rates(local, spec, arrays, demand.source).await;
                rates.map_or(Self::Holders, |rates| demand.with_parity(rates).1)
            }
            Sharing::WhenUseful | Sharing::Always => Self::Holders,
        }
    }
}

/// Whether a job's output is longer than `before`, as it is anywhere in a chain of jobs after an append.
fn has_grown(before: &Region, job: &Submission) -> bool {
    let after = &job.program.output.region;
    after != before && after.intersect(before).as_ref() == Some(before)
}

/// Refuses a job that asks for parity and cannot have it, or that would only convert an archive.
pub fn check(local: &LocalNode, job: &Submission) -> Result<()> {
    let only_reads = |stage: &Stage| stage.formula().is_some_and(|it| it.operators.len() == 1);
    let only_converts = !job.protect.is_auto()
        && job.overwrite == Some(Overwrite::Never)
        && job.program.stages.iter().all(only_reads);
    ensure!(
        !only_converts || job.may_be_striped(),
        Invalid,
        "{:?} is an archive, which always has copies",
        job.output
    );
    match (job.protect == Protect::Parity).then(|| obstacle(local, job)).flatten() {
        Some(why) => Err(error!(Invalid, "{:?} cannot have parity, because {why}", job.output)),
        None => Ok(()),
    }
}

/// Why a job's output cannot have parity, even with every node up.
fn obstacle(local: &LocalNode, job: &Submission) -> Option<String> {
    let (nodes, copies) = (local.catalog.members().len(), local.catalog.copies() as usize);
    if !job.may_be_striped() {
        Some(
            "parity is only for computed outputs, and not for an archive that is changed in place"
                .into(),
        )
    } else if nodes < LEAST_NODES {
        Some(format!("parity needs {LEAST_NODES} nodes, and the cluster has {nodes}"))
    } else if copies != Stripe::PARITIES + 1 {
        Some(format!("parity takes the place of three copies, and the cluster keeps {copies}"))
    } else {
        None
    }
}
