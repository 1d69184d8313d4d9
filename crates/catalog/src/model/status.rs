//! The cluster's health, as the leader sees it.

use std::{collections::BTreeMap, fmt, num::NonZeroU64, time::Duration};

use halocline_core::{JobId, Peer};
use serde::{Deserialize, Serialize};

/// The cluster's health.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// Every node that is not retired, sorted by id.
    pub nodes: Vec<NodeStatus>,
    /// The nodes that were retired for their silence, and have been neither removed nor replaced.
    pub dead_nodes: Vec<DeadNode>,
    /// The copies kept of each shard.
    pub copies: u32,
    /// Whether the cluster takes jobs.
    pub ready: bool,
    /// How many more nodes can be lost with every array still readable.
    pub data_losses_tolerable: u32,
    /// How many more voters can be lost with the catalog still answering.
    pub catalog_losses_tolerable: u32,
    /// How the data and the voters lie across racks, if any node has one.
    pub spread: Option<Spread>,
    /// Whether every array would be readable if any one rack were lost now.
    pub survives_rack_loss: bool,
    /// The same for hosts.
    pub hosts: Option<Spread>,
    /// Whether every array would be readable if any one host were lost now.
    pub survives_host_loss: bool,
    /// The number of replica sets.
    pub groups: u64,
    /// The repair and moving that is left.
    pub backlog: Backlog,
    /// The names that have a current version.
    pub arrays: u64,
    /// The jobs that may still commit.
    pub jobs_running: u64,
    /// The entries in the catalog's log since the cluster was founded.
    pub catalog_writes: u64,
}

impl Status {
    /// The greatest of the nodes' [`NodeStatus::oldest_check`].
    pub fn oldest_check(&self) -> Option<Duration> {
        self.nodes.iter().filter_map(|node| node.oldest_check).max()
    }
}

/// How much of the data and of the catalog is in any one rack, or on any one host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spread {
    /// The number of racks.
    pub racks: u32,
    /// The most copies of one shard that are in one rack.
    pub most_copies: u32,
    /// The most voters that are in one rack.
    pub most_voters: u32,
}

/// What would be left without some nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outlook {
    /// The fewest good copies of any data that they keep. None if they keep nothing.
    pub copies: Option<u32>,
    /// How many voters would be left beyond a majority, which may be negative. None if none of the
    /// nodes is a voter or a learner.
    pub spare_voters: Option<i32>,
    /// The live nodes.
    pub nodes: u32,
}

/// What a node says of itself each time that it registers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    /// Its rack. Nodes in one rack may fail together.
    pub rack: Option<String>,
    /// The version of Halocline that it runs.
    pub release: String,
    /// Its [`Config::retention`](crate::Config::retention), unless its release did not say.
    #[serde(default)]
    pub retention: Option<Duration>,
    /// Its [`Config::mounts`](crate::Config::mounts).
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub mounts: BTreeMap<String, String>,
    /// The size of its disks, unless its release did not say. It sets the node's share of the data.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub capacity: Option<NonZeroU64>,
}

/// The repair and moving that is left.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backlog {
    /// Whether nothing is left: every copy is on a live node, and none has to be moved or released.
    pub is_clear: bool,
    /// The replica sets that lack a member, or have one that is still checking or filling.
    pub groups_filling: u64,
    /// The sets with no live member that is known to have every shard.
    pub groups_unavailable: u64,
    /// The sets to which a new member is arriving.
    pub groups_moving: u64,
    /// The size of the copies that are missing, unchecked, or on silent nodes.
    pub repair_bytes: u64,
    /// About how much is still to move. A brick counts once for each version that has it.
    pub move_bytes: u64,
}

/// Where a node is in its life.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// It is taking its share of the stored data.
    Joining,
    /// It has its share.
    Serving,
    /// It is giving up its data, and its copy of the catalog.
    Draining,
    /// It holds no data and no copy of the catalog.
    Drained,
    /// It is about to be retired for good.
    Leaving,
}

/// Why a node that is running cannot serve.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Trouble {
    /// Its disk gives errors, is read-only, or no longer has its files.
    DiskFails,
    /// Its disk completes nothing.
    DiskStalled,
    /// It can call other nodes, and they cannot call it.
    Uncallable,
}

impl fmt::Display for Trouble {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::DiskFails => "its disk gives errors, is read-only, or has lost its files",
            Self::DiskStalled => "its disk has stalled",
            Self::Uncallable => "other nodes cannot call it at its advertised address",
        })
    }
}

/// A node that was retired for its silence.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeadNode {
    /// Who and where it was.
    pub peer: Peer,
    /// Its rack and release.
    pub info: NodeInfo,
    /// Why it cannot serve, if it is running and knows why.
    pub trouble: Option<Trouble>,
    /// Whether it may have data of which no live node is known to have a copy.
    pub has_last_copy: bool,
}

/// One node's health.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// Who and where it is.
    pub peer: Peer,
    /// Its rack and release.
    pub info: NodeInfo,
    /// Whether the leader has heard lately that it can serve.
    pub alive: bool,
    /// Why it cannot serve, if it is running and knows why.
    pub trouble: Option<Trouble>,
    /// Whether it is one of the catalog's voters.
    pub voter: bool,
    /// Whether it leads the catalog.
    pub leader: bool,
    /// Where it is in its life.
    pub phase: Phase,
    /// If it is draining, the running jobs that must end before it is drained.
    pub waits_for_jobs: Vec<JobId>,
    /// If it is draining, the silent nodes that must return or be replaced first.
    pub waits_for_nodes: Vec<Peer>,
    /// How much longer it is reserved for a stop, if it is.
    pub reserved_for: Option<Duration>,
    /// Whether it has been caught miscalculating.
    pub suspicion: Option<crate::Suspicion>,
    /// The size of the replica sets that it keeps, or is copying.
    pub stored_bytes: u64,
    /// The free space that it last reported, or 0.
    pub free_bytes: u64,
    /// The size of its file system, or 0.
    pub total_bytes: u64,
    /// None of its files has gone longer than this since it was written or scrubbed. Unknown until
    /// the leader has heard from it.
    pub oldest_check: Option<Duration>,
    /// Those of its several disks that it does not use.
    pub failed_disks: Vec<FailedDisk>,
    /// Whether one of its disks is running out of inodes, and so counts as full.
    pub lacks_inodes: bool,
}

/// A disk that a node goes on without.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailedDisk {
    /// The folder that the node was given.
    pub dir: String,
    /// What is wrong with it.
    pub fault: String,
}
