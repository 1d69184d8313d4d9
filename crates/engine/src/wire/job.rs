//! What a coordinator tells its workers about a stage, and what they report back.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use halocline_catalog::{Job, Located, Stats, Version};
use halocline_core::{
    Action, BrickId, Counters, Digest, Error, Gather, JobId, Layout, Lists, NodeId, Operator, Peer,
    Placement, Region, Result, Stage, StageId, Stored, Table,
};
use halocline_platform::Spent;
use halocline_store::{Manifest, parity::Imprint};
use serde::{Deserialize, Serialize};

use super::{Folded, Policy, StripePlan};
use crate::chart::{Chart, Phase};

/// One try at one stage. A job is tried again only after some nodes have disagreed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RunId {
    pub stage: StageId,
    pub attempt: u32,
    /// Keeps apart tries whose inputs differ, so that neither takes the other's shards for its own:
    /// those of an upload that is finished again with other parts, or of a job that has lost some cells.
    pub variant: u64,
}

/// What every node needs to know about a run.
#[derive(Debug, Serialize, Deserialize)]
pub struct Spec {
    pub user: u64,
    pub reuse: bool,
    /// See [`halocline_catalog::Submission::trust_checks_within`].
    pub trust_checks_within: Option<Duration>,
    /// How long the job has run, if it began by waiting for one with its [recipe](Claim::recipe).
    pub age: Duration,
    /// See [`halocline_catalog::Scrutiny::epoch`].
    pub epoch: u32,
    pub policy: Policy,
    /// See [`halocline_catalog::Submission::lineage`].
    pub lineage: u64,
    pub stage: Stage,
    pub layout: Layout,
    /// The arrays that it reads on its own grid, and those that it gathers from.
    pub reads: BTreeMap<Stored, StageId>,
    pub tables: BTreeMap<Stored, Kept>,
    /// The size of one copy of all the shards that it takes cells from.
    pub stored_bytes: u64,
    pub base: Option<Base>,
    /// The most that it decodes of any of its `reads`. Tiles may reach far past a thin selection.
    pub decoded_bytes: u64,
    /// The replicas of every shard that it reads or makes.
    pub placement: Placement,
    /// The stripes that its shards are to form, in place of having copies.
    pub stripes: Vec<StripePlan>,
    /// The arrays that have stripes, among its `reads` and its `base`.
    pub striped: BTreeSet<StageId>,
    /// Where the stages before it are, for a new coordinator to go on from. It is empty if they were quick.
    pub finished: Vec<Located>,
}

impl Spec {
    /// The form in which it is sent: without its long lists, and then those, packed.
    pub fn encode(&mut self) -> Bytes {
        let whole = self.stage.clone();
        let lists = Lists::take_from(std::slice::from_mut(&mut self.stage)).encode();
        let bare = postcard::to_stdvec(self).expect("plain data always serialises");
        self.stage = whole;
        [&bare[..], &lists].concat().into()
    }

    pub fn decode(sent: &[u8]) -> Result<Self> {
        let (mut spec, lists): (Self, _) = postcard::take_from_bytes(sent)?;
        Lists::restore(std::slice::from_mut(&mut spec.stage), lists).map(|()| spec)
    }

    /// About how many bytes it goes through. Cells that are only decoded count for a quarter.
    pub fn bytes(&self) -> u64 {
        stage_bytes(&self.stage).max(self.decoded_bytes / 4)
    }

    /// Whether the stage reads nothing that is stored with its shards, so that any node could make them.
    pub fn only_moves_cells(&self) -> bool {
        self.reads.is_empty() && self.stage.formula().is_some()
    }

    pub fn has_scan(&self) -> bool {
        let mut operators = self.stage.formula().into_iter().flat_map(|it| &it.operators);
        operators.any(|operator| operator.action.course().is_some())
    }
}

/// A stored array, and where those of its shards are that a job needs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Kept {
    pub cells: StageId,
    pub layout: Layout,
    pub region: Region,
    pub located: Located,
}

/// The version that a stage patches.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Base {
    pub version: Version,
    pub manifests: BTreeMap<u32, Digest>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Setup {
    /// The [`Spec`], [encoded](Spec::encode) once for all nodes.
    pub spec: Bytes,
    /// The shards of each of [`Spec::reads`] that this node keeps or works on.
    pub manifests: BTreeMap<(Stored, u32), SourceShard>,
}

/// A shard that a worker reads.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SourceShard {
    pub manifest: Digest,
    /// The nodes to copy it from. There are none if the worker is one of its storers.
    pub lenders: Vec<Peer>,
}

/// Where a node can borrow all that one shard is made from.
pub type Loan = BTreeMap<Stored, SourceShard>;

/// The coordinator's fence, then a count. A higher number starts a failed task again.
pub type TaskNumber = (u64, u64);

/// How a node is to come by a shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ShardTask {
    /// By making it from its own copy of the source.
    Compute,
    /// By making it from others' copies of the source, because the shard is short of votes.
    Borrow(Loan),
    /// By making it from nothing, which any node can do.
    Generate,
    /// By collecting these uploaded bricks from the shard's replicas.
    Gather(Manifest),
    /// By copying it from nodes that have finished it.
    Copy { sealed: Sealed, from: Vec<Peer> },
    /// Not at all. It computes the shard from others' copies of the source, and keeps only parity.
    /// It gets this task for all of a stripe's members at once.
    Fold(Loan),
    /// Not at all, since other nodes have beaten it. It drops the work that it has under way on the
    /// shard, or on the stripe that it is folding, and keeps whatever it has finished.
    Stop,
}

impl ShardTask {
    /// Whether the node works the shard out for itself.
    pub fn gives_vote(&self) -> bool {
        matches!(self, Self::Compute | Self::Borrow(_) | Self::Generate | Self::Fold(_))
    }

    pub fn is_copy(&self) -> bool {
        matches!(self, Self::Copy { .. })
    }
}

/// What a task is to wait for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Standing {
    /// Nothing.
    Plain,
    /// The end of the node's other tasks, since another node is making its shard too.
    Aside,
    /// Before each brick, one of these nodes to have made it.
    Follows(Vec<Peer>),
}

/// All that a shard's workers must agree on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outline {
    pub manifest: Digest,
    pub balance: u128,
}

/// A shard that is whole and synced on some node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sealed {
    pub manifest: Digest,
    /// The proofs in its bricks' carries, less its own totals' proofs once for each brick that they
    /// reach. Over a stage this sums to zero, unless a total in the tree differs from its brick's.
    pub balance: u128,
    pub stored_bytes: u64,
    pub shared_bytes: u64,
    /// Of its stored tiles, if it was made here as a member of a stripe.
    pub imprint: Imprint,
}

impl Sealed {
    pub fn outline(&self) -> Outline {
        Outline { manifest: self.manifest, balance: self.balance }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TaskState {
    Working,
    Sealed(Sealed),
    Failed { error: Error, unfinished: Vec<BrickId> },
    Folded(Folded),
    Stopped,
}

/// All of a node's news of a run. Each sealed shard in it is a receipt.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub revision: u64,
    pub incarnation: u64,
    /// That of the process which cast its votes.
    pub presence: super::Presence,
    pub tasks: BTreeMap<u32, (TaskNumber, TaskState)>,
    /// What it found for each shard that it has worked out itself. A copy is no vote.
    pub votes: BTreeMap<u32, Outline>,
    /// The output's bricks that it has made.
    pub bricks_done: u64,
    /// The bricks that it has made or copied, plus those of which it has made a total or a boundary.
    pub headway: u64,
    /// The same by shard.
    pub shard_headway: BTreeMap<u32, u64>,
    pub progress: BTreeMap<u32, ShardProgress>,
    /// What it has made of each shard that it has begun.
    pub written: BTreeMap<u32, Written>,
    /// For each shard that it has finished since the report that was last seen, if it reused any of it.
    pub reuses: BTreeMap<u32, ShardReuse>,
    /// Whether another node has refused it a value as invalid. Its own refusals may then be only echoes.
    pub was_refused: bool,
    pub counts: Counters,
    pub longest_wait: Duration,
    /// The time from its first assignment until it first had nothing left to do.
    pub finished_after: Option<Duration>,
    pub spent: Spent,
    pub load: Load,
    /// None unless it has been asked for a reduction's passes.
    pub backlog: Option<Passes>,
    /// The bulk replies that it has lately had, in all jobs. It lists none early in a run.
    pub flows: Vec<Flow>,
    /// Its part of the stage's [chart](crate::Chart), while that is watched.
    pub phases: Vec<(u16, Phase)>,
}

impl Report {
    pub fn is_busy(&self) -> bool {
        self.tasks.values().any(|(_, state)| *state == TaskState::Working)
    }
}

/// How much of a shard earlier work had made. It lists what is new, which is little in a rerun.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ShardReuse {
    /// How many bricks had been made, wholly or in part.
    pub bricks: u64,
    /// The cells of those that had not.
    pub redone: Vec<Region>,
    /// The other bricks.
    pub fresh: BTreeSet<BrickId>,
}

impl ShardReuse {
    /// Takes in another worker's account of the same shard. A brick is reused if either had it.
    pub fn merge(&mut self, other: Self) {
        let before = self.fresh.len();
        self.fresh.retain(|brick| other.fresh.contains(brick));
        self.bricks += (before - self.fresh.len()) as u64;
        if other.redone.len() > self.redone.len() {
            self.redone = other.redone;
        }
    }
}

/// What one node has made of a shard so far.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Written {
    /// Whether the shard was planned for it. Any other node may lack earlier work that the job shares.
    pub is_replica: bool,
    pub bricks: u64,
    /// What a quota charges for them, besides what they share with earlier work.
    pub bytes: u64,
    /// The same for what they share.
    pub linked: u64,
}

/// How far one node has come with a shard, in any way that it was asked to come by it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ShardProgress {
    /// It is 0 until the node has listed the bricks.
    pub cells: u64,
    /// Bricks that are under way count in part.
    pub cells_done: u64,
    pub bricks_done: u64,
    /// Those of them that took a pass over their source.
    pub bricks_computed: u64,
    /// The cells of the bricks that are done which were earlier work.
    pub cells_reused: u64,
}

/// How hard a node has worked since a run began there.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    /// The time for which it has had any task whose source is its own.
    pub making_time: Duration,
    /// The same for the tasks whose bytes cross its link.
    pub borrowing_time: Duration,
    /// The bytes that the run has read, fetched or written, for its tasks or for other nodes.
    pub bytes: u64,
    /// The run's time on this node, apart from waiting for others.
    pub own_time: Duration,
    /// The age of the oldest open call to its disk.
    pub longest_disk_call: Duration,
}

/// The passes over its own bricks that a node has been asked to make for reductions.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Passes {
    pub owed: u64,
    pub done: u64,
    /// How often one has lately ended.
    pub interval: Duration,
}

/// An [`Inflow`](halocline_platform::Inflow), and its sender.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Flow {
    pub from: NodeId,
    pub rate: u64,
    /// In percent.
    pub strain: u8,
}

/// Shards of a stage's inputs that no node can give.
pub type LostShards = BTreeSet<(Stored, u32)>;

/// What a coordinator can see of a stage, and a worker cannot.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Outlook {
    /// The nodes that are not to be waited for, if any other will do.
    pub slow: BTreeSet<NodeId>,
    /// Those of them that have all but stopped.
    pub stalled: BTreeSet<NodeId>,
    /// The nodes whose [backlogs](Report::backlog) would hold the stage up.
    pub late: Late,
    /// The shards whose keepers have been stopped, and will take no more from their holders.
    pub unkept: BTreeSet<u32>,
    /// How long none of the other nodes has done any work.
    pub still_for: Duration,
    pub lost: LostShards,
    /// Whether any substitute has been named, which will need the links.
    pub has_substitutes: bool,
    /// How long a stripe waits for one of its nodes to restart, once the stage's length can be told.
    pub patience: Option<Duration>,
}

/// What came of one assignment.
#[derive(Clone, Serialize, Deserialize)]
pub enum Heard {
    Report(Box<Report>),
    /// It does not know the run, so it has restarted or let its lease lapse.
    Forgotten,
    /// A message was lost, and the node may well be alive.
    Nothing,
    Down,
}

/// How far a running job has come.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The stage that it is in, from 0.
    pub stage: u32,
    /// The number of stages.
    pub stages: u32,
    /// The bricks of this stage that are made.
    pub bricks_done: u64,
    /// The bricks of this stage.
    pub bricks_total: u64,
    /// Its position in the queue, from 1, or 0 if it is not waiting for its turn.
    #[serde(rename = "place")]
    pub position: u32,
}

/// What a job asks of its nodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Claim {
    pub job: JobId,
    pub user: u64,
    /// It competes for room only with the jobs of the same line, which are of about its size.
    pub line: u8,
    /// The bytes that it goes through on each node.
    pub work: u64,
    /// How much of each node's room it takes.
    pub part: u32,
    /// None stands for all.
    pub nodes: Option<Vec<NodeId>>,
    pub is_running: bool,
    /// A hash of its program and its sources, unless it is small or may reuse nothing.
    pub recipe: Option<Digest>,
}

/// The leader's word on a coordinator's waiting jobs.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Positions {
    /// From 1, or 0 for a job that may start.
    #[serde(rename = "places")]
    pub positions: BTreeMap<JobId, u32>,
    /// For a job that has waited for another with its recipe, that one.
    pub twins: BTreeMap<JobId, JobId>,
}

/// For each late node, the part of its passes that spares are to make, in 256ths. They are those whose
/// bricks draw at most this number.
pub type Late = BTreeMap<NodeId, u8>;

/// The size of the largest array that a stage goes through. A cell that is slow to compute counts as a
/// byte for each nanosecond.
pub fn stage_bytes(stage: &Stage) -> u64 {
    let operators = stage.formula().into_iter().flat_map(|formula| &formula.operators);
    let sizes = operators.map(|operator @ Operator { action, dtype, wanted, .. }| {
        let read = match action {
            Action::Gather(gather @ Gather { table: Table::Stored(_), .. }) => {
                gather.cells_read(wanted)
            }
            _ => 0,
        };
        let nanoseconds = match action {
            Action::Cascade(cascade) => cascade.layers.len() as u64 / 4,
            Action::Lines(_) => 0,
            _ => operator.run().map_or(0, |run| run.cost),
        };
        wanted.cells().max(read).saturating_mul(nanoseconds.max(dtype.size() as u64))
    });
    sizes.fold(stage.output.cells() * stage.dtype.size() as u64, u64::max)
}

/// What a job's coordinator tells those who wait for it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct JobNews {
    pub progress: Progress,
    /// Its record, once it has ended.
    pub ended: Option<Box<Job>>,
}

/// A job at one moment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inspection {
    /// The stage that the chart is of.
    pub progress: Progress,
    /// The times so far.
    pub stats: Stats,
    /// The stage's bricks, if they were asked for.
    pub chart: Option<Chart>,
}

#[cfg(test)]
mod tests {
    use halocline_core::{DType, Formula, Index};

    use super::*;

    #[test]
    fn a_stage_that_takes_points_is_as_large_as_the_tiles_that_it_reads() {
        let bytes = |points: u64, step: u64| {
            let places = (0..points).map(|nth| nth * step).collect();
            let indices = vec![Index::Lookup { axis: 0, start: 0, places }; 2];
            let action =
                Action::Gather(Gather { table: Table::Stored(Stored::Source(0)), indices });
            let (domain, dtype) = (Region::of_shape(&[points]), DType::Float32);
            let root =
                Operator { action, inputs: Vec::new(), dtype, wanted: domain.clone(), domain };
            stage_bytes(&Formula { grid: 0, layout: None, operators: vec![root] }.into())
        };
        assert_eq!([bytes(4, 1), bytes(4, 1000), bytes(4096, 1000)], [64, 1 << 20, 1 << 30]);
    }
}
