//! What goes into the log, and what comes back.

use std::{collections::BTreeSet, fmt, sync::Arc};

use bytes::Bytes;
use halocline_core::{Digest, Error, JobId, NodeId, Peer, ShardId};
use serde::{Deserialize, Serialize};

use super::{AccessChange, Retention, Step};
use crate::{
    Act, Acted, Badge, Course, Disks, Dispute, GroupId, Job, Outcome, Stats, Submission, User,
    Verdict,
};

/// A change, stamped by the leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Command {
    /// The date, which is only ever shown to people.
    pub wall_ms: u64,
    /// How long the catalog has had a leader. Each leader carries it on with its monotonic clock,
    /// so a wrong date never expires anything early.
    pub clock_ms: u64,
    pub change: Change,
}

/// Each is harmless when applied twice, or late.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Change {
    /// `attempt` is a random number that tells a repeat from a new registration.
    Register {
        peer: Peer,
        attempt: u64,
        copies: u32,
        badge: Badge,
    },
    Retire {
        node: NodeId,
        incarnation: u64,
    },
    /// Sets a node's course, unless that has been set since the roster had this stamp.
    Steer {
        node: NodeId,
        course: Course,
        stamp: u64,
        silent: BTreeSet<NodeId>,
    },
    /// Retires a node that is being removed, if nothing needs it.
    Dismiss {
        node: NodeId,
    },
    Regroup(Vec<Step>),
    Filled {
        node: NodeId,
        groups: Vec<(GroupId, u64)>,
    },
    Damaged {
        node: NodeId,
        shard: ShardId,
    },
    Access(AccessChange),
    PutLabels {
        piece: Bytes,
    },
    Submit {
        submission: Box<Submission>,
        node: NodeId,
        incarnation: u64,
        /// Filled in by the leader, once it has heard from the nodes.
        disks: Option<Disks>,
    },
    /// Settles a request that starts no job, so that a late copy of it cannot start one.
    Refuse {
        user: String,
        request_id: String,
        error: Error,
    },
    /// Makes `node` the coordinator, if the job's fence is still `fence`.
    Assign {
        job: JobId,
        fence: u64,
        node: NodeId,
    },
    Finish {
        job: JobId,
        fence: u64,
        outcome: Outcome,
        stats: Stats,
    },
    /// `silent` are the nodes that cannot be counted on to take an outvoted node's data.
    Dispute {
        dispute: Dispute,
        silent: BTreeSet<NodeId>,
    },
    /// These nodes lost a vote before any job was recorded. `silent` is as in `Dispute`.
    NameSuspects {
        outvoted: BTreeSet<NodeId>,
        silent: BTreeSet<NodeId>,
    },
    Cancel {
        job: JobId,
        user: User,
    },
    Act {
        request_id: String,
        user: User,
        act: Act,
    },
    Tidy(Retention),
    /// After a recovery, some shards that a node has and is not known to keep.
    Inventory {
        node: NodeId,
        incarnation: u64,
        shards: Vec<ShardId>,
        is_last: bool,
    },
    /// Ends a restore from a backup. `first` is the first administrator's token.
    Restored {
        attempt: u64,
        first: Digest,
    },
}

/// A change's result. It has no tag, since the caller knows which kind to expect.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
pub(crate) enum Applied {
    Done,
    Incarnation(u64),
    Job(Arc<Job>),
    Verdict(Verdict),
    Acted(Acted),
}

impl fmt::Display for Command {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "command at {} ms", self.clock_ms)
    }
}
