//! Rebuilding a catalog that has lost most of its voters.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Asks for a recovery.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Recover {
    /// The `HOST:PORT` of each voter that is lost for good. If this is left out, nothing changes.
    pub lost: Option<Vec<String>>,
}

/// What a recovery did, or would do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Recovery {
    /// The `HOST:PORT` of the node with the newest surviving log.
    pub source: String,
    /// The number of nodes that answered.
    pub survivors: u64,
    /// The `HOST:PORT` of each voter that did not.
    pub silent_voters: Vec<String>,
    /// How many committed changes are known to be missing from that log. There may be more.
    pub known_missing: u64,
    /// The date of its last change, if that is known.
    pub last_change_ms: Option<u64>,
    /// The newest job that it records.
    pub last_job: Option<u64>,
    /// The number of arrays in it.
    pub arrays: u64,
    /// The jobs that it records as running, which a recovery fails.
    pub running_jobs: Vec<u64>,
    /// The first hundred arrays that have a shard which no surviving node is known to keep.
    pub unkept: Vec<String>,
    /// The number of such arrays.
    pub unkept_count: u64,
}

/// Asks for a sealed cluster to be resumed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Resume {
    /// Whether to go on even if so many nodes are absent that some cells may have no copy.
    #[serde(default)]
    pub allow_absent: bool,
}

/// Which nodes took part in a seal or a resumption.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Attendance {
    /// How many did.
    pub present: u64,
    /// The last known `HOST:PORT` of each that did not.
    pub absent: Vec<String>,
}
