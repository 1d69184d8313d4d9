//! The cluster, and its administration.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A node's answer when it can take jobs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Health {
    /// The node's id.
    pub node: String,
    /// Halocline's version.
    pub version: String,
}

/// How the cluster stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// Whether it takes jobs.
    pub ready: bool,
    /// Whether it takes jobs, every node is alive, and it can lose as many nodes as it ever can.
    pub healthy: bool,
    /// The copies that it keeps of every brick.
    pub copies: u32,
    /// How many more nodes it can lose and still read every array: the lesser of the next two.
    pub losses_tolerable: u32,
    /// How many more it can lose before some cells have no copy.
    pub data_losses_tolerable: u32,
    /// How many more it can lose before the catalog stops answering.
    pub catalog_losses_tolerable: u32,
    /// Replica sets that are being checked or repaired.
    pub groups_filling: u64,
    /// Replica sets with no live replica that is known to have everything.
    pub groups_unavailable: u64,
    /// Replica sets in which a member's place is being moved to another node.
    pub groups_moving: u64,
    /// The size of the copies that are missing, unchecked, or on silent nodes.
    pub repair_bytes: u64,
    /// About how much is still to move to new nodes, off draining ones, and back from substitutes.
    pub move_bytes: u64,
    /// Whether every copy is on a live node, and nothing is left to repair or to move.
    pub settled: bool,
    /// The greatest of the nodes' [`Node::oldest_check_seconds`].
    pub oldest_check_seconds: Option<u64>,
    /// The names that have a current version.
    pub arrays: u64,
    /// The jobs that may still commit.
    pub jobs_running: u64,
    /// The entries in the catalog's log since the cluster was founded.
    pub catalog_writes: u64,
    /// How it lies across racks, if any node has one.
    pub racks: Option<Racks>,
    /// The same for hosts. Nodes that advertise one host are on one machine.
    #[serde(default)]
    pub hosts: Option<Racks>,
    /// Its nodes.
    pub nodes: Vec<Node>,
    /// The nodes that were silent for `--dead-after`, until they return or are removed.
    #[serde(default)]
    pub dead_nodes: Vec<DeadNode>,
}

/// How a cluster lies across racks, or hosts. A node with no rack counts as being alone in one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Racks {
    /// The racks that nodes name.
    pub count: u32,
    /// The most copies of any data that one rack has.
    pub most_copies: u32,
    /// The most voters that one rack has.
    pub most_voters: u32,
    /// Whether every array would be readable if any one rack were lost now.
    pub survives_loss: bool,
}

/// Whether some nodes may be stopped now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Outlook {
    /// Whether the cluster would take jobs and, if it has three copies, could lose one more node.
    pub safe: bool,
    /// Why not.
    pub reasons: Vec<String>,
}

/// A node of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Node {
    /// Its id. An emptied disk gets a new one.
    pub id: String,
    /// Where clients reach it: `http` on loopback, else `https`.
    pub url: String,
    /// What it may fail together with.
    pub rack: Option<String>,
    /// The version of Halocline that it runs.
    pub release: String,
    /// Whether the leader has heard lately that its disk works and that it can be called.
    pub alive: bool,
    /// Why it cannot serve, if it is running and knows why.
    pub trouble: Option<String>,
    /// Whether it holds a copy of the catalog.
    pub voter: bool,
    /// Whether it leads the catalog.
    pub leader: bool,
    /// Where it is in its life.
    pub phase: Phase,
    /// If it is draining, the running jobs that must end before it is drained.
    pub waits_for_jobs: Vec<u64>,
    /// If it is draining, the URLs of the silent nodes that must return or be replaced first.
    #[serde(default)]
    pub waits_for_nodes: Vec<String>,
    /// How much longer it is reserved for a planned stop, if it is.
    pub reserved_seconds: Option<u64>,
    /// Whether it has been caught miscalculating, and no operator has cleared it since.
    pub suspicion: Option<Suspicion>,
    /// The data that it keeps, or is copying. A brick counts once for each version that has it.
    pub stored_bytes: u64,
    /// Always 100. Clients before 0.6.0 refuse a node without it.
    #[serde(default)]
    pub pace: u16,
    /// Free space on its disk.
    pub free_bytes: u64,
    /// The size of its disk.
    pub total_bytes: u64,
    /// None of its files has gone longer than this since it was written or scrubbed. Unknown until
    /// the leader has heard from it.
    pub oldest_check_seconds: Option<u64>,
    /// Those of its several disks that it goes on without.
    #[serde(default)]
    pub failed_disks: Vec<FailedDisk>,
    /// Whether one of its disks is running out of inodes, and so counts as full.
    #[serde(default)]
    pub lacks_inodes: bool,
}

/// One of a node's disks that has failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FailedDisk {
    /// The folder that the node was given on it.
    pub dir: String,
    /// What is wrong with it.
    pub fault: String,
}

/// A node that was silent for so long that others were given its data.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DeadNode {
    /// Its id.
    pub id: String,
    /// Where clients reached it.
    pub url: String,
    /// What it may have failed together with.
    pub rack: Option<String>,
    /// The version of Halocline that it ran.
    pub release: String,
    /// Why it cannot serve, if it is running and knows why.
    pub trouble: Option<String>,
    /// Whether it may have data of which no live node is known to have a copy.
    pub has_last_copy: bool,
}

/// What is known of a node that two others outvoted. Ending its drain clears it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Suspicion {
    /// The job in which it was first outvoted, unless that was over a plan and so before any job.
    pub job: Option<u64>,
    /// Whether it computes nothing for other nodes, and is drained if it can be spared. Otherwise
    /// two nodes are set aside already, and all that it computes is checked.
    pub set_aside: bool,
}

/// Where a node is in its life.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// It is taking its share of the stored data.
    Joining,
    /// It has its share.
    Serving,
    /// It is giving up its data, and its copy of the catalog.
    Draining,
    /// It has given up both.
    Drained,
    /// It is about to be retired for good.
    Leaving,
}

/// The node that a request was about.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeId {
    /// Its id.
    pub id: String,
}
