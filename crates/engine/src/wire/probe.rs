//! The measurements that a benchmark or a coordinator asks of each node.

use std::time::Duration;

use halocline_core::{NodeId, Peer, ShardId};
use serde::{Deserialize, Serialize};

/// What one node is asked to do.
#[derive(Clone, Serialize, Deserialize)]
pub enum Test {
    /// Drop the files of these shards from the page cache.
    Evict { shards: Vec<ShardId> },
    /// Read from the files of these shards while writing to scratch files.
    Disk { shards: Vec<ShardId>, read_bytes: u64, write_bytes: u64 },
    /// Download from these nodes.
    Network { from: Vec<Peer> },
}

/// How one node did in a test.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Timing {
    /// The bytes that it read, wrote or received.
    pub bytes: u64,
    /// Its own time, which leaves out the time taken to reach it.
    pub time: Duration,
}

/// What a node's process has used since it started, as its operating system counts it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NodeUsage {
    /// The node.
    pub node: NodeId,
    /// Time on all cores, in the program and in the kernel.
    pub cpu: Duration,
    /// Bytes that came from a disk, and not from the page cache.
    pub disk_bytes_read: u64,
}

/// What one node's hardware can do.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Rates {
    /// Bytes a second, of all its disks together.
    pub disk: u64,
    pub link: u64,
    pub cores: u64,
    /// Whether the job's source is in its page cache.
    pub is_cached: bool,
}
