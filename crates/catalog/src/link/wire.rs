//! The messages on the catalog's channel.

use std::time::Duration;

use bytes::Bytes;
use halocline_core::{Digest, Error, JobId, NodeId, Peer, StageId};
use serde::{Deserialize, Serialize};

use super::Cluster;
use crate::{
    Duties, Inquiry, Pruning, User,
    consensus::{Message, Position},
    recovery::Order,
    state::{AccessQuery, Change, RosterUpdate},
};

#[derive(Serialize, Deserialize)]
pub(crate) struct Envelope<R> {
    pub from: Peer,
    /// The cluster and node that it is meant for. Greetings and relays go to whoever is there.
    pub to: Option<(u64, NodeId)>,
    pub request: R,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// Answered with another greeting.
    Hello(Greeting),
    Voter(Message),
    Leader(Errand),
    Recovery(Order),
    /// An envelope to pass to the leader. Its reply is passed back as it is.
    Relay(Bytes),
}

/// What a node knows of the cluster.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Greeting {
    pub from: Peer,
    pub cluster: Option<Cluster>,
    /// Whether it would found a cluster.
    pub founder: bool,
    /// Whether it has registered since it started.
    pub registered: bool,
    /// Whether it has a log.
    pub seated: bool,
    pub leader: Option<Leader>,
    /// The voters' addresses, or its seeds until it knows those.
    pub contacts: Vec<String>,
    /// How many addresses it knows.
    pub nodes: usize,
    /// The newest position that it knows to be committed.
    pub seen: Option<Position>,
    /// See [`Link::generation`](super::Link::generation).
    pub generation: u64,
}

/// A node that led at some time. The greater of two is the more recent.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Leader {
    pub term: u64,
    pub peer: Peer,
}

/// What only the leader can do.
#[derive(Serialize, Deserialize)]
pub(crate) enum Errand {
    /// Answered with [`Orders`].
    Beat(Beat),
    /// Commit an empty entry, and answer with its position.
    Barrier,
    Write(Change),
    Read(Query),
    /// Answered with the write's result, and then the read's.
    WriteAndRead(Change, Query),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Query {
    Roster { since: u64 },
    Sites { since: u64, recipe: Option<Digest> },
    Ready,
    Status,
    Outlook { nodes: Vec<String> },
    Access(AccessQuery),
    Open { name: String, number: Option<u64> },
    Locate { cells: StageId, shards: Option<Vec<u32>> },
    List { after: String },
    Versions { name: String, after: u64 },
    LabelPiece(Digest),
    Job(JobId),
    Jobs(crate::JobFilter),
    Holdings(Inquiry),
    Node { name: String },
    Clock,
    Usage,
    UsageOf { name: String },
    UsageByName { owner: Option<String>, after: String },
    Rehearse { user: User, pruning: Pruning },
}

/// A node's heartbeat.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Beat {
    pub roster_stamp: u64,
    /// Whether it has a log, and is taking part in consensus, which cannot be relayed.
    pub seated: bool,
    /// Whether that log is eating into its reserve.
    pub cramped: bool,
    /// Whether its heartbeats have long gone unanswered. A node that cannot hear is not alive.
    pub deaf: bool,
    /// Whether it is about to stop, and so should count as silent already.
    pub parting: bool,
    pub free_bytes: u64,
    pub total_bytes: u64,
    /// The same for nodes that share a file system.
    pub volume: u64,
    /// Whether a repair has failed there for lack of room.
    pub lacks_room: bool,
    /// See [`NodeStatus::oldest_check`](crate::NodeStatus::oldest_check).
    pub oldest_check: Option<Duration>,
    /// The date on its machine.
    pub date_ms: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Orders {
    /// None if the node must register again.
    pub duties: Option<Duties>,
    /// Whether the catalog has enough voters to be used.
    pub established: bool,
    pub roster: Roster,
    /// Rises whenever a token is made or revoked.
    pub token_stamp: u64,
    /// The voters and learners as of `position`.
    pub seats: Vec<Peer>,
    pub position: Option<Position>,
    /// The time until the next heartbeat.
    pub pause: Duration,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Roster {
    pub update: RosterUpdate,
    pub silent: Vec<NodeId>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Reply {
    /// See [`Greeting::seen`]. A node that is told of a commit thus becomes a witness to it.
    pub seen: Option<Position>,
    pub body: Result<Bytes, Refusal>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Refusal {
    /// Another node, or this one later, may do better.
    Retry(String),
    /// The catalog's answer.
    Final(Error),
}

impl Refusal {
    pub fn retry(cause: impl ToString) -> Self {
        Self::Retry(cause.to_string())
    }
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        Self::Final(error)
    }
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Retry(cause) => halocline_core::error!(Unavailable, "{cause}"),
            Refusal::Final(error) => error,
        }
    }
}
