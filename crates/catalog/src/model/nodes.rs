//! The nodes of the cluster, and what each must do and keep.

use std::collections::{BTreeMap, BTreeSet};

use halocline_core::{Digest, JobId, Peer, ShardId};
use serde::{Deserialize, Serialize};

/// Names a replica set. Versions refer to sets and not to nodes, so losing a node changes a few
/// sets and no version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReplicaSetId(pub u32);

/// A node of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Who and where it is.
    pub peer: Peer,
    /// Whether the leader has heard from it lately. This is only a hint.
    pub alive: bool,
    /// Whether its data is being moved off.
    pub draining: bool,
    /// Whether it is reserved for a stop.
    pub reserved: bool,
    /// What is done about it, if it has miscalculated.
    pub sanction: Option<crate::Sanction>,
    /// Its rack. Nodes in one rack may fail together.
    pub rack: Option<String>,
}

impl Member {
    /// Whether it may be given new data.
    pub fn takes_data(&self) -> bool {
        self.alive && !self.draining && !self.reserved
    }
}

/// What an operator wants of a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum DesiredState {
    /// It keeps its share of the data.
    #[default]
    Stay,
    /// It gets no new data, and gives up what it has.
    Drain,
    /// It leaves the cluster for good.
    Remove,
}

/// What the leader last told this node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directives {
    /// Raised each time that this node registers: at every start, and on return from retirement.
    pub incarnation: u64,
    /// The running jobs that it coordinates, with their fences. It may lag behind a submit.
    pub jobs: BTreeMap<JobId, u64>,
    /// Changes when some job's uncommitted work may be ready to delete, on any node.
    pub holdings_clock: u64,
    /// How many versions that it kept shards of have been discarded.
    pub discards: u64,
    /// Changes when the node has a replica set to fill, or has been released from one.
    pub sets_clock: u64,
    /// Whether the catalog has been recovered, and has yet to hear which shards this node has.
    pub owes_inventory: bool,
    /// The last job whose work in its folder may be a suspect's, or another machine's.
    pub doubted_until: Option<JobId>,
}

/// What a node wants to know of its [`Holdings`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inquiry {
    /// The jobs that have files on the node which it does not know to be part of a version.
    pub jobs: BTreeSet<JobId>,
    /// The [`Holdings::discards`] of the last answer. If it is given, the answer covers only `jobs`
    /// and the versions that have been discarded since.
    pub since: Option<u64>,
}

/// What one node must keep, from one snapshot of the catalog.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holdings {
    /// The jobs whose shards are listed, unless all are.
    pub only: Option<BTreeSet<JobId>>,
    /// See [`Directives::discards`].
    pub discards: u64,
    /// The replica sets that the node is in. If `only` is given, just the sets that have shards of
    /// those jobs.
    pub sets: Vec<HeldSet>,
    /// Those of the jobs asked about that may still commit. The node must keep everything that they
    /// wrote.
    pub running: BTreeSet<JobId>,
    /// Those of the jobs asked about that have ended, and whose uncommitted work is kept for reuse.
    /// Each has the number of stages to keep: all stages of a failed job, or all but the last of a
    /// committed one.
    pub reusable: BTreeMap<JobId, u32>,
    /// Jobs from this one on are newer than the snapshot, and so count as running.
    pub next_job: JobId,
}

/// A replica set, as one of its nodes sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldSet {
    /// The set's id.
    pub id: ReplicaSetId,
    /// Raised when its members change or one restarts.
    pub epoch: u64,
    /// This node's state in it.
    pub replica_state: ReplicaState,
    /// The fewest further losses that would lose its shards. The lowest is the most endangered.
    pub safe_copies: u32,
    /// Whether this node's copy is missing, and no copy that any node is filling matters more.
    pub is_urgent: bool,
    /// Whether this node must read the bricks that it has already, before it vouches for them. Another node
    /// will delete its copies on that word, or this one has restarted since it reported damage.
    pub must_read: bool,
    /// Whether it is only coming back from a substitute, which can wait.
    pub is_returning: bool,
    /// Whether it is one place of a stripe.
    pub is_striped: bool,
    /// The other nodes that may have its shards, best first.
    pub others: Vec<Peer>,
    /// Its shards in every version that is readable or read by a running job, with the hashes of
    /// their manifests.
    pub shards: Vec<(ShardId, Digest)>,
    /// The stored size of each of those shards, in the same order.
    pub sizes: Vec<u64>,
    /// While this node fills it, the jobs whose drafts rest on this node's receipts.
    pub drafts: BTreeSet<JobId>,
}

impl HeldSet {
    /// The shards that the catalog counts on this node to have. It must be told if one is lost.
    pub fn counted(&self) -> impl DoubleEndedIterator<Item = (ShardId, Digest)> {
        let is_settled = self.replica_state == ReplicaState::Settled;
        self.shards
            .iter()
            .copied()
            .filter(move |it| is_settled || self.drafts.contains(&it.0.stage.job))
    }
}

/// The state of one replica in a replica set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaState {
    /// It has every shard.
    Settled,
    /// It is new to the set, has restarted, or has found damage. It must check its shards, and
    /// fetch what it lacks.
    Filling,
    /// It must fetch every shard, and will then replace a member.
    Arriving,
    /// It has left, and keeps what it has until every member is settled.
    Former,
}
