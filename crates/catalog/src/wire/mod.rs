//! The messages on the catalog's channel.
//!
//! Nodes of one protocol number must understand each other, so a golden file freezes them all.

mod heartbeat;
pub(crate) mod read;
pub(crate) mod recovery;
mod voters;

use bytes::Bytes;
use halocline_core::{Error, NodeId, Peer};
pub(crate) use heartbeat::{Heartbeat, HeartbeatReply, Roster};
use serde::{Deserialize, Serialize};
pub(crate) use voters::{Message, Rejected, Report, SnapshotPart};

use crate::{
    codec::decode,
    config::Cluster,
    lineage::Standing,
    raft::{Leap, Position},
    state::{Change, State},
    tenure::Tenure,
};

/// A request, with its sender and the node that it is meant for.
#[derive(Serialize, Deserialize)]
pub(crate) struct Envelope<R> {
    pub from: Peer,
    /// None for a greeting or a proxied envelope, which whichever node has the address may answer.
    pub to: Option<Recipient>,
    /// See [`Greeting::seen`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seen: Option<Position>,
    /// In a message to a voter, all the leaps that the sender knows of.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub leaps: Vec<Leap>,
    /// In a message to a voter, the sender's tenure, and the newest that it knows of the recipient.
    #[serde(default, skip_serializing_if = "are_first")]
    pub tenures: [Tenure; 2],
    pub request: R,
}

fn are_first(tenures: &[Tenure; 2]) -> bool {
    *tenures == [None; 2]
}

/// An address may pass to another node, or another cluster, so a request names both.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Recipient {
    /// See [`Lineage::history_id`](crate::lineage::Lineage::history_id).
    pub cluster: u64,
    pub node: NodeId,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// The reply is the other node's greeting.
    Hello(Greeting),
    Voter(Message),
    Leader(LeaderRequest),
    Recovery(recovery::RecoveryRequest),
    /// An encoded envelope to pass on to the leader, whose reply is passed back unchanged.
    Proxy(Bytes),
    /// Asks a node to call the sender. The reply is whether the sender answered.
    CallBack,
    /// Asks a relay to get the leader's answer. The reply is a [`Relayed`].
    Relay(LeaderRequest),
    /// The reply is whether the leader answers the relay.
    ProbeRelay,
    /// Asks a relay to deliver the leader's greeting. The reply is the greeting it gets back, if any.
    Greet {
        addr: String,
        greeting: Greeting,
    },
    /// Has a node test its disks. The reply is whether the copies that the catalog counts are there.
    RollCall,
}

/// A relay's reply, from which its caller also learns who leads.
#[derive(Serialize, Deserialize)]
pub(crate) struct Relayed {
    pub leader: Option<Leader>,
    pub answer: Result<Bytes, Refusal>,
}

/// What a node knows of the cluster.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Greeting {
    pub from: Peer,
    /// Its latest attempt to register, which tells it from another process with its id and address.
    pub attempt: u64,
    pub cluster: Option<Cluster>,
    /// Whether it is the first of its seeds, and so would found a cluster.
    pub founder: bool,
    /// Whether it also has an operator's leave to found one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_found: bool,
    /// Whether it has registered since it started.
    pub registered: bool,
    /// Whether it has heard since then that its cluster has formed. One that has not may never form, so
    /// only its leader invites empty nodes.
    pub has_formed: bool,
    /// Whether it has a copy of the Raft log.
    pub seated: bool,
    pub leader: Option<Leader>,
    /// The voters' addresses, or its seeds until it knows the voters.
    pub contacts: Vec<String>,
    /// How many addresses it knows.
    pub nodes: usize,
    /// The newest position that it knows to be committed.
    pub seen: Option<Position>,
    /// How many voters and learners it last knew of.
    pub voters: usize,
    pub standing: Standing,
}

/// A node that led at some time. Of two leaders, the more recent compares as greater.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Leader {
    pub term: u64,
    pub peer: Peer,
}

/// A request that only the leader can answer.
#[derive(Serialize, Deserialize)]
pub(crate) enum LeaderRequest {
    /// The reply is a [`HeartbeatReply`].
    Heartbeat(Heartbeat),
    /// Commits an empty entry. The reply is that entry's [`Position`].
    Barrier,
    Write(Change),
    Read(read::Query),
    /// A write and then a read, in one round trip. The reply is a [`WrittenAndRead`].
    WriteAndRead(Change, read::Query),
    /// A relay's batch of encoded queries. The reply has the outcomes of one or more of the first.
    Reads(Vec<Bytes>),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct WrittenAndRead<W> {
    pub written: W,
    /// The read's encoded reply, unless the read failed.
    pub read: Option<Bytes>,
}

/// The answer to any [`Request`].
#[derive(Serialize, Deserialize)]
pub(crate) struct Reply {
    /// See [`Greeting::seen`]. A caller that is told of a commit thus remembers its position, and
    /// can tell voters that restart from old disks that they have lost it.
    pub seen: Option<Position>,
    /// The leaps that its sender knows of, after what the caller had seen.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub leaps: Vec<Leap>,
    pub body: Result<Bytes, Refusal>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Refusal {
    /// The request may succeed later, or at another node.
    Retry(String),
    /// The error is the catalog's answer, and asking again would not change it.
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

/// Whether some bytes are a message, a reply or a snapshot's state. It is for fuzzing.
pub fn parses_as_record(bytes: &[u8]) -> bool {
    decode::<Envelope<Request>>(bytes).is_ok()
        | decode::<Reply>(bytes).is_ok()
        | decode::<State>(bytes).is_ok()
}
