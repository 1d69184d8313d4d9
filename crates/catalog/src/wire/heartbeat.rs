//! The heartbeat that every node sends to the leader, and its reply.

use std::{collections::BTreeMap, time::Duration};

use halocline_core::{JobId, NodeId, Peer};
use serde::{Deserialize, Serialize};

use crate::{Directives, FailedDisk, Trouble, raft::Position, state::RosterUpdate};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    /// The stamp of the node's copy of the list of members.
    pub roster_stamp: u64,
    /// Whether the node takes part in consensus. That needs a log, and a direct link to the leader.
    pub seated: bool,
    /// Whether its disk is so full that its log is using up the room kept in reserve.
    pub low_on_space: bool,
    /// Whether its last few heartbeats got no reply. A node that cannot hear the leader does not
    /// count as alive.
    pub gets_no_replies: bool,
    /// Whether it is about to stop, and so should count as silent already.
    pub shutdown: bool,
    pub free_bytes: u64,
    pub total_bytes: u64,
    /// The most that is free on any one of its disks, since a log is not spread over them.
    pub catalog_free_bytes: u64,
    /// See [`Space::lacks_inodes`](halocline_platform::Space::lacks_inodes).
    pub lacks_inodes: bool,
    /// Identifies the file system, so that one which several nodes share is counted once.
    pub volume: u64,
    /// Those of its several disks that it does not use.
    pub failed_disks: Vec<FailedDisk>,
    /// Why it cannot serve, if it cannot. It then counts as silent.
    pub trouble: Option<Trouble>,
    /// How long it has been running without trouble.
    pub sound_for: Duration,
    /// Whether it has lately failed at a repair or a move that another node could do.
    pub cannot_fill: bool,
    /// See [`NodeStatus::oldest_check`](crate::NodeStatus::oldest_check).
    pub oldest_check: Option<Duration>,
    /// The date on the node's machine.
    pub date_ms: u64,
    /// The jobs that it works on, if it knows that it is draining.
    pub jobs: Option<Vec<JobId>>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct HeartbeatReply {
    /// None if the node must register again.
    pub directives: Option<Directives>,
    /// Whether the catalog has enough voters to be used.
    pub established: bool,
    /// Whether it has enough to take jobs.
    pub has_all_voters: bool,
    pub roster: Roster,
    /// The voters and learners as of `position`.
    pub seats: Vec<Peer>,
    pub position: Option<Position>,
    /// How long the node is to wait before its next heartbeat.
    pub pause: Duration,
    /// Whether quick jobs are running beside a long one.
    pub has_quick_jobs: bool,
}

/// What a node needs to bring its copy of the list of members up to date.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Roster {
    pub update: RosterUpdate,
    /// All the nodes whose heartbeats are overdue, each with how much of `--dead-after` has passed.
    pub silent: BTreeMap<NodeId, Duration>,
}
