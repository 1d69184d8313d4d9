//! The records that the catalog keeps and hands out.

use std::collections::{BTreeMap, BTreeSet};

use halocline_core::{
    Digest, Error, JobId, Layout, NodeId, Peer, Placement, Program, Region, Schema, ShardId, Stage,
    StageId,
};
use serde::{Deserialize, Serialize};

use crate::{Scrutiny, Ttl};

/// A set of keepers. Versions name groups, so losing a node changes a few groups and no version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupId(pub u32);

/// The holder of a token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct User {
    /// Their name.
    pub name: String,
    /// Whether they are the administrator.
    pub admin: bool,
}

/// A node of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Who and where it is.
    pub peer: Peer,
    /// Whether the leader has heard from it lately. A hint, never a proof.
    pub alive: bool,
    /// Whether its data is being moved off.
    pub draining: bool,
    /// What is done about it, if it has miscalculated.
    pub sanction: Option<crate::Sanction>,
    /// What it may fail together with.
    pub rack: Option<String>,
}

impl Member {
    /// Whether it may be given new data.
    pub fn takes_data(&self) -> bool {
        self.alive && !self.draining
    }
}

/// What an operator wants of a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Course {
    /// It keeps its share of the data.
    #[default]
    Stay,
    /// It gets no new data, and gives up what it has.
    Drain,
    /// It leaves the cluster for good.
    Remove,
}

/// The root of one version's manifest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Version {
    /// The array's name.
    pub name: String,
    /// Counted from 1 for each name, and never reused, even after the name is removed.
    pub number: u64,
    /// What the array is.
    pub schema: Schema,
    /// How it is stored.
    pub layout: Layout,
    /// The stage whose shards hold its cells.
    pub cells: StageId,
    /// Its coordinates and attributes.
    pub labels: LabelsRef,
    /// Who made it.
    pub user: String,
    /// How it was made: a copy of [`Submission::description`].
    pub description: String,
    /// When it was committed.
    pub created_ms: u64,
    /// The size of one copy on disk.
    pub stored_bytes: u64,
    /// Whether an append or a region write made it, so that more are likely to follow.
    pub is_edited: bool,
    /// The version whose cells it brought back, if a restore made it.
    pub restored_from: Option<u64>,
}

/// Stored labels. Outputs share their source's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LabelsRef {
    /// The hashes of the pieces of their stored form, in order.
    pub pieces: Vec<Digest>,
    /// The region that they label, which may be wider than the array.
    pub region: Region,
}

/// Where some shards of a version are now.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Located {
    /// The hash of each shard's page.
    pub pages: BTreeMap<u32, Digest>,
    /// Its group's settled members, then those still filling, then former members that may have it.
    pub placement: Placement,
}

/// Where a job's cells come from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Input {
    /// Versions, which stay readable to the job until it ends.
    Versions(Vec<Source>),
    /// Nowhere: the job makes a new array on these keepers. Emptied when the job ends.
    Fresh(Placement),
    /// Partly nowhere, and partly the current version of its output.
    Edit {
        /// That version, which stays readable to the job until the job ends.
        base: Box<Version>,
        /// As for a new array.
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

    /// The keepers that were chosen for its new cells.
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
    /// Who asks.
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
    /// What it may replace, if it must not drop any of its name's times.
    #[serde(default)]
    pub replacing: Option<Replacing>,
}

/// The record that a new array has been found to hold every time that its name has. The catalog
/// cannot read dates, so it lets the job replace only what that finding covers.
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
        formula.map_or(&self.layout, |formula| &self.input.sources()[formula.grid].layout)
    }

    /// The version whose shards the output's lie beside, unless it has been laid out afresh.
    pub fn home(&self) -> Option<StageId> {
        let formula = self.program.stages.last().and_then(Stage::formula);
        self.input.versions().nth(formula.map_or(0, |it| it.grid)).map(|(.., cells)| cells)
    }

    /// A number that a stage shares with the same stage of the same steps on any versions of the
    /// same names, whatever span of time they select.
    pub fn lineage(&self, stage: u32) -> u64 {
        let Input::Versions(sources) = &self.input else {
            return Digest::of_value(&self.output).number() as u64;
        };
        let formulas = self.program.stages[..=stage as usize].iter().filter_map(Stage::formula);
        let nodes = formulas.flat_map(|formula| {
            let across = |it: &Region| it.with(sources[formula.grid].layout.time_axis, 0..0);
            formula
                .nodes
                .iter()
                .map(move |it| (it.outline(), across(&it.domain), across(&it.wanted)))
        });
        let names: Vec<_> = sources.iter().map(|source| &source.name).collect();
        Digest::of_value(&(names, nodes.collect::<Vec<_>>())).number() as u64
    }
}

/// A job's record.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Job {
    /// Its id.
    pub id: JobId,
    /// What was asked.
    pub submission: Submission,
    /// When.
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
    /// How it stands.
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
        /// Why.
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
}

/// A node's word that it has synced a whole shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The node.
    pub node: NodeId,
    /// Its [`Duties::incarnation`] at the time.
    pub incarnation: u64,
}

/// One shard of a finished output.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FinishedShard {
    /// The hash of its page.
    pub page: Digest,
    /// The size of one copy on disk.
    pub stored_bytes: u64,
    /// How much of that is in files that were linked from earlier work.
    pub shared_bytes: u64,
    /// One for each copy.
    pub receipts: Vec<Receipt>,
}

/// How a coordinator ends its job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    /// Make the last stage's shards the output's next version.
    Commit {
        /// Every shard of the output.
        shards: BTreeMap<u32, FinishedShard>,
        /// What the job showed of some nodes' [`pace`](crate::NodeStatus::pace).
        paces: Vec<(NodeId, u16)>,
    },
    /// See [`JobState::Failed`].
    Fail {
        /// Why.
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
    /// These nodes have restarted or been retired since their receipts. Nothing changed.
    Stale(Vec<NodeId>),
    /// Another coordinator has the job.
    Fenced,
}

/// What the leader last told this node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Duties {
    /// Raised each time that this node registers: at every start, and on return from retirement.
    pub incarnation: u64,
    /// The running jobs that it coordinates, with their fences. It may lag behind a submit.
    pub jobs: BTreeMap<JobId, u64>,
    /// Changes when some job's uncommitted work may be ready to delete, on any node.
    pub holdings_clock: u64,
    /// How many versions that it kept shards of have been discarded.
    pub discards: u64,
    /// Changes when it has a group to fill, or has been let go from one.
    pub groups_clock: u64,
    /// Whether the catalog has been recovered, and has yet to hear which shards this node has.
    pub owes_inventory: bool,
}

/// What a node wants to know of its [`Holdings`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inquiry {
    /// The jobs that left work on it which it does not know to be in a version.
    pub jobs: BTreeSet<JobId>,
    /// The last [`Holdings::discards`], if it wants to hear only of these jobs and later discards.
    pub since: Option<u64>,
}

/// What one node must keep, from one snapshot of the catalog.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holdings {
    /// The jobs whose shards are listed, unless all are.
    pub only: Option<BTreeSet<JobId>>,
    /// See [`Duties::discards`].
    pub discards: u64,
    /// The groups in which it has any standing, or else those that have the listed shards.
    pub groups: Vec<HeldGroup>,
    /// Of the jobs asked about, those that may still commit. All that they wrote must stay.
    pub running: BTreeSet<JobId>,
    /// And those that ended with uncommitted work worth reusing: all stages of a failed job, and the
    /// stages before the last of a committed one. Each has the number of such stages.
    pub reusable: BTreeMap<JobId, u32>,
    /// Jobs from this one on are newer than the snapshot, and so count as running.
    pub next_job: JobId,
}

/// A group, as one of its nodes sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldGroup {
    /// Which.
    pub id: GroupId,
    /// Raised when its members change or one restarts.
    pub epoch: u64,
    /// This node's part in it.
    pub standing: Standing,
    /// The number of members that are settled and alive. The lowest is the most endangered.
    pub safe_copies: u32,
    /// The other nodes that may have its shards, best first.
    pub others: Vec<Peer>,
    /// Its shards in every version that is readable or read by a running job, with their pages.
    pub shards: Vec<(ShardId, Digest)>,
}

/// A node's part in a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// It has every shard.
    Settled,
    /// It is new to the group, has restarted, or has found damage. It must check and fill.
    Filling,
    /// It must fill, and will then take a member's place.
    Arriving,
    /// It has left, and keeps what it has until every member is settled.
    Former,
}
