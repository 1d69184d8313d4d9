//! What a recovery or a move of the catalog reports to the operator.

use halocline_core::{JobId, NodeId, Peer};
use serde::{Deserialize, Serialize};

/// What a recovery does, or would do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Recovery {
    /// The address of the node whose log it goes on from.
    pub source: String,
    /// The number of nodes that answered.
    pub survivors: usize,
    /// The addresses of the voters that did not.
    pub silent_voters: Vec<String>,
    /// How many committed changes are known to be missing from that log. There may be more.
    pub known_missing: u64,
    /// What that log holds.
    pub salvage: Salvage,
}

/// What the newest surviving log holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Salvage {
    /// The date of its last change, unless that is only in a snapshot.
    pub last_change_ms: Option<u64>,
    /// The newest job that it records.
    pub last_job: Option<JobId>,
    /// The number of arrays.
    pub arrays: u64,
    /// The jobs that it records as running, which a recovery fails.
    pub running_jobs: Vec<JobId>,
    /// The first hundred arrays that have a shard which no surviving node is known to keep.
    pub unkept: Vec<String>,
    /// The number of such arrays.
    pub unkept_count: u64,
}

/// Which members took part in a seal or a resumption.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Attendance {
    /// How many did.
    pub present: usize,
    /// The addresses on record for those that did not.
    pub absent: Vec<String>,
}

impl Attendance {
    pub(crate) fn of<'a>(
        members: impl IntoIterator<Item = &'a Peer>,
        is_present: impl Fn(NodeId) -> bool,
    ) -> Self {
        let (present, absent): (Vec<&Peer>, _) =
            members.into_iter().partition(|it| is_present(it.id));
        let mut absent = Vec::from_iter(absent.into_iter().map(|it| it.addr.clone()));
        absent.sort();
        Self { present: present.len(), absent }
    }
}
