//! Measurements of the nodes' hardware, for benchmarks.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What a node's process has used since it started, as its operating system counts it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeUsage {
    /// The node's id.
    pub node: String,
    /// Time on all cores, in the program and in the kernel.
    pub cpu_seconds: f64,
    /// Bytes that came from a disk, and not from the page cache.
    pub disk_bytes_read: u64,
}

/// Has the nodes that store a version read and write at once. Each takes an equal part.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DiskTest {
    /// How much they read of the version's files, in all. At most one stored copy.
    pub read_bytes: u64,
    /// How much they write to scratch files and sync, in all.
    pub write_bytes: u64,
}

/// How one node did in a test.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeTiming {
    /// The bytes that it read, wrote, received or dropped.
    pub bytes: u64,
    /// Its own time, which leaves out the time taken to reach it.
    pub seconds: f64,
}
