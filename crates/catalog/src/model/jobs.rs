//! Jobs: what is submitted, what is recorded, and how a job ends.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use halocline_core::{
    Action, Digest, Error, Formula, JobId, Layout, NodeId, Operator, Peer, Placement, Program,
    Protect, Reduce, Region, Stage, StageId, Stripe,
};
use serde::{Deserialize, Serialize};

use crate::{Attempts, LabelsRef, Scrutiny, Ttl, User, Version};

/// Where a job's cells come from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Input {
    /// Versions, which stay readable to the job until it ends.
    Versions(Vec<Source>),
    /// The job reads no version, and makes a new array on these replicas. The placement is emptied
    /// when the job ends.
    Fresh(Placement),
    /// The job lays new cells over the current version of its output, or appends them to it.
    Edit {
        /// That version, which stays readable to the job until the job ends.
        base: Box<Version>,
        /// The replicas for the new cells. The placement is emptied when the job ends.
        placement: Placement,
    },
}

/// What a job needs to know of a [`Version`] that it reads.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Source {
    pub name: String,
    pub number: u64,
    pub cells: StageId,
    pub is_edited: bool,
    pub layout: Layout,
    pub region: Region,
}

impl From<Version> for Source {
    fn from(Version { name, number, cells, is_edited, layout, schema, .. }: Version) -> Self {
        Self { name, number, cells, is_edited, layout, region: schema.region }
    }
}

impl Input {
    /// The versions that its formulas read.
    pub fn sources(&self) -> &[Source] {
        match self {
            Self::Versions(sources) => sources,
            Self::Fresh(_) | Self::Edit { .. } => &[],
        }
    }

    /// The name, number and cells of each version that the job reads.
    pub fn versions(&self) -> impl Iterator<Item = (&str, u64, StageId)> {
        let base = match self {
            Self::Edit { base, .. } => Some((&*base.name, base.number, base.cells)),
            _ => None,
        };
        self.sources().iter().map(|it| (&*it.name, it.number, it.cells)).chain(base)
    }

    /// Whether an append or a region write made any version that its formulas read.
    pub fn reads_edited_version(&self) -> bool {
        self.sources().iter().any(|source| source.is_edited)
    }

    /// The replicas that were chosen for its new cells.
    pub fn placement(&self) -> Option<&Placement> {
        match self {
            Self::Fresh(placement) | Self::Edit { placement, .. } => Some(placement),
            Self::Versions(_) => None,
        }
    }
}

/// A job, as it is handed in.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Submission {
    /// Submitting the same user's same id again returns the first job.
    pub request_id: String,
    /// The user who submits it.
    pub user: String,
    /// Whether they ask as an administrator.
    pub is_admin: bool,
    /// The name to commit to.
    pub output: String,
    /// The request as JSON, for people and for resubmitting.
    pub description: String,
    /// What it reads.
    pub input: Input,
    /// What it runs. Its formulas are emptied when the job ends.
    pub program: Program,
    /// The layout of its output.
    pub layout: Layout,
    /// The output's labels.
    pub labels: LabelsRef,
    /// Whether it may use earlier work.
    pub reuse: bool,
    /// How long its output is to stay, unless that is left to the policy.
    pub ttl: Option<Ttl>,
    /// The archives that it may replace. Jobs of 0.3.0 and earlier releases do not say.
    #[serde(default)]
    pub overwrite: Option<Overwrite>,
    /// What those releases recorded instead.
    #[serde(default)]
    pub replacing: Option<Replacing>,
    /// A hash of the request as its user sent it, which tells a repeat from another with its id.
    #[serde(default)]
    pub body: Option<Digest>,
    /// How lately a file must have been checked to be shared unread, unless that is left to each node.
    #[serde(default)]
    pub trust_checks_within: Option<Duration>,
    /// The protection that its user asked for.
    #[serde(default)]
    pub protect: Protect,
    /// What its output was, if that comes from a backup.
    #[serde(default)]
    pub revival: Option<Box<crate::Revival>>,
    /// The same for jobs that may be each other's [`Precedent`](crate::Precedent). Its coordinator
    /// works it out, so that no voter's state depends on how its release hashes an operator.
    #[serde(default)]
    pub precedent_key: Option<Digest>,
    /// The batch that it is a part of. Its commit then makes a *draft*, which has no name until
    /// a [`Publication`](crate::Publication) gives it one.
    #[serde(default)]
    pub batch: Option<Digest>,
    /// The sources whose versions its user asked for by number. Its batch does not need those to be
    /// current.
    #[serde(default)]
    pub chosen: Vec<String>,
    /// The hashes of the pieces in which the catalog keeps its formulas' long
    /// [lists](halocline_core::Lists) while it runs. Only its coordinator puts those back.
    #[serde(default)]
    pub lists: Vec<Digest>,
}

/// Which [archives](Version::is_archive) a job has its user's leave to replace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Overwrite {
    /// None.
    Never,
    /// Any.
    Always,
    /// Those that this job or an earlier one wrote.
    UpTo(JobId),
}

impl Overwrite {
    /// What a request's `overwrite` allows.
    pub fn asked(overwrite: bool) -> Self {
        if overwrite { Self::Always } else { Self::Never }
    }

    /// What a resubmit of a job may replace. Its user knew of no archive that came later.
    pub fn repeating(job: &Job) -> Self {
        match job.submission.overwrite {
            Some(Self::Always) => Self::UpTo(job.id),
            given => given.unwrap_or(Self::Never),
        }
    }

    pub(crate) fn covers(self, archive: &Version) -> bool {
        match self {
            Self::Never => false,
            Self::Always => true,
            Self::UpTo(job) => archive.cells.job <= job,
        }
    }
}

/// An earlier release's record that a new array had every time of its name's current version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replacing {
    /// The version that was compared, unless the name had none.
    pub version: Option<u64>,
    /// A hash of the new array's times. Another job's output with the same may be replaced too.
    pub times: Digest,
}

impl Submission {
    pub(crate) fn by(&self) -> User {
        User { name: self.user.clone(), admin: self.is_admin }
    }

    /// The layout of a stage's output.
    pub fn layout_of(&self, stage: usize) -> &Layout {
        let formula = self.program.stages[stage].formula();
        formula.map_or(&self.layout, |formula| self.layout_for(formula))
    }

    fn layout_for<'a>(&'a self, formula: &'a Formula) -> &'a Layout {
        formula.layout.as_deref().unwrap_or(&self.input.sources()[formula.grid].layout)
    }

    /// The version whose replicas the output goes on, unless the output has another layout.
    pub fn placed_with(&self) -> Option<StageId> {
        let formula = self.program.stages.last().and_then(Stage::formula);
        self.input.versions().nth(formula.map_or(0, |it| it.grid)).map(|(.., cells)| cells)
    }

    /// A stage's lineage key. It is the same for the same stage of the same steps on any versions
    /// of the same names, whatever span of time they select.
    pub fn lineage(&self, stage: u32) -> u64 {
        let Input::Versions(sources) = &self.input else {
            return Digest::of_value(&self.output).number() as u64;
        };
        let formulas = self.program.stages[..=stage as usize].iter().filter_map(Stage::formula);
        let operators = formulas.clone().flat_map(|formula| {
            let across = |it: &Region| it.with(self.layout_for(formula).time_axis, 0..0);
            formula
                .operators
                .iter()
                .map(move |it| (it.outline(), across(&it.domain), across(&it.wanted)))
        });
        let names: Vec<_> = sources.iter().map(|source| &source.name).collect();
        let key = Digest::of_value(&(names, operators.collect::<Vec<_>>()));
        let groupings = formulas.flat_map(|formula| &formula.operators).filter_map(grouping);
        groupings.fold(key, |key, it| Digest::of_value(&(key, it))).number() as u64
    }
}

/// What tells a reduction's groups from others, and stays as its axis grows: whether they are periods,
/// and the lengths of their first two runs.
fn grouping(operator: &Operator) -> Option<(bool, Vec<usize>)> {
    let Action::Reduce(Reduce { groups: Some(groups), .. }) = &operator.action else { return None };
    let mut runs = Vec::from_iter(groups.chunk_by(u32::eq).take(3).map(<[_]>::len));
    runs.pop();
    Some((groups.is_sorted(), runs))
}

/// A job's record.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Job {
    /// Its id.
    pub id: JobId,
    /// What was asked.
    pub submission: Submission,
    /// When it was submitted.
    pub submitted_ms: u64,
    /// When it ended.
    pub ended_ms: Option<u64>,
    /// The node that coordinates it. An upload has none until all its cells are in.
    pub coordinator: Option<Peer>,
    /// Raised at each change of coordinator, and when the job must start again. Only the holder of
    /// the current one can end the job.
    pub fence: u64,
    /// What it knows about nodes that miscalculate.
    #[serde(default)]
    pub scrutiny: Scrutiny,
    /// How much of its budget it has spent without making progress.
    #[serde(default)]
    pub attempts: Attempts,
    /// Whether it is known to be waiting for its turn. A lost coordinator then costs it no attempt.
    #[serde(default)]
    pub is_waiting: bool,
    /// The earlier job whose [`Precedent`](crate::Precedent) it is to follow.
    #[serde(default)]
    pub precedent: Option<JobId>,
    /// Whether it is running, or how it ended.
    pub state: JobState,
    /// What it cost. Filled in when it ends.
    pub stats: Stats,
}

/// A job leaves `Running` once, and never changes again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum JobState {
    /// It may still commit.
    Running,
    /// It made this version of its output.
    Committed(Box<Version>),
    /// It can no longer commit.
    Failed {
        /// The cause of the failure.
        error: Error,
        /// Boxes of chunk indices, counted from the output's first chunk.
        unfinished: Vec<Region>,
    },
    /// A user stopped it.
    Cancelled,
}

/// What a job cost.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stats {
    /// Totals over all nodes, such as `chunks_reused` and `bytes_sent`.
    pub counts: BTreeMap<String, u64>,
    /// Seconds by phase.
    pub seconds: BTreeMap<String, f64>,
    /// Where the time went.
    pub timing: crate::Timing,
    /// The protection that a committed job chose for its output, and why, in words.
    #[serde(default)]
    pub protection: Option<String>,
}

/// A node's confirmation that it has synced a whole shard to its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The node.
    pub node: NodeId,
    /// Its [`Directives::incarnation`](crate::Directives::incarnation) at the time.
    pub incarnation: u64,
}

/// One shard of a finished output.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FinishedShard {
    /// The hash of its manifest.
    #[serde(rename = "page")]
    pub manifest: Digest,
    /// The size of one copy on disk.
    pub stored_bytes: u64,
    /// How much of that is in files that were linked from earlier work.
    pub shared_bytes: u64,
    /// A receipt from each replica.
    pub receipts: Vec<Receipt>,
}

/// How a coordinator ends its job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    /// Make the last stage's shards the output's next version.
    Commit {
        /// Every shard of the output.
        shards: BTreeMap<u32, FinishedShard>,
        /// The stripes that some of them form, in place of having copies.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        stripes: Vec<Stripe>,
        /// The live nodes that could not take some copy. See [`Custody`](crate::Custody).
        #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
        unable: BTreeSet<NodeId>,
    },
    /// See [`JobState::Failed`].
    Fail {
        /// The cause of the failure.
        error: Error,
        /// The chunks that were not finished.
        unfinished: Vec<Region>,
    },
}

/// The catalog's answer to an [`Outcome`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Verdict {
    /// The job has ended, now or earlier, and perhaps not as asked.
    Ended(Box<Job>),
    /// Nothing changed, since the receipts do not protect the output. Any nodes that are listed have
    /// restarted, been retired or been drained since they gave theirs.
    Stale(Vec<NodeId>),
    /// Another coordinator has the job.
    Fenced,
}
