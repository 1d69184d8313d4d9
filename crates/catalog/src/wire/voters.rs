//! The messages between voters: Raft's own, and the survey that a restarted voter makes.

use bytes::Bytes;
use halocline_core::Digest;
use openraft::raft::{
    AppendEntriesRequest, AppendError, ConflictHint, TransferLeaderRequest, VoteRequest,
};
use serde::{Deserialize, Serialize};

use crate::raft::{Membership, Meta, Position, Types, Vote, generation_of};

/// What one voter or learner sends to another. Openraft fixes the replies to its own messages.
#[derive(Serialize, Deserialize)]
pub(crate) enum Message {
    Append(AppendEntriesRequest<Types>),
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    Snapshot(SnapshotPart),
    /// A leader that is about to stop asks the voters to elect its successor at once.
    Transfer(TransferLeaderRequest<Types>),
    /// A voter that has restarted asks for a [`Report`]. If `fence` is given, the receiver first
    /// moves on to that term.
    Survey {
        fence: Option<u64>,
    },
    /// The leader asks for room in the log for this many bytes. A full disk answers `Full`.
    MakeRoom {
        bytes: u64,
    },
    /// Asks whether a voter has lost this leader too. If so, the reply is the end of its log.
    Misses(Vote),
}

impl Message {
    /// The generation of its sender, unless it only asks for a report or for room.
    pub fn generation(&self) -> Option<u64> {
        let term = match self {
            Self::Append(append) => append.vote.leader_id.term,
            Self::PreVote(ask) | Self::Vote(ask) => ask.vote.leader_id.term,
            Self::Snapshot(part) => part.vote.leader_id.term,
            Self::Transfer(ask) => ask.from_leader().leader_id.term,
            Self::Misses(leader) => leader.leader_id.term,
            Self::Survey { fence } => (*fence)?,
            Self::MakeRoom { .. } => return None,
        };
        Some(generation_of(term))
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SnapshotPart {
    pub vote: Vote,
    pub meta: Meta,
    /// The hash of the whole snapshot, which also tells one transfer from another.
    pub hash: Digest,
    pub offset: usize,
    pub bytes: Bytes,
    pub last: bool,
}

/// A voter's description of its log.
#[derive(Serialize, Deserialize)]
pub(crate) struct Report {
    pub term: u64,
    pub last: Option<Position>,
    pub membership: Membership,
}

/// Takes the place of [`AppendError`] in a reply, because that type cannot be serialised.
#[derive(Serialize, Deserialize)]
pub(crate) enum Rejected {
    Conflict { log_id: Position, hint: Option<Vec<Position>> },
    HigherVote(Vote),
}

impl From<AppendError<Types>> for Rejected {
    fn from(error: AppendError<Types>) -> Self {
        match error {
            AppendError::Conflict { log_id, hint } => {
                Self::Conflict { log_id, hint: hint.map(|hint| hint.log_ids) }
            }
            AppendError::HigherVote(vote) => Self::HigherVote(vote),
        }
    }
}

impl From<Rejected> for AppendError<Types> {
    fn from(rejected: Rejected) -> Self {
        match rejected {
            Rejected::Conflict { log_id, hint } => {
                Self::Conflict { log_id, hint: hint.map(ConflictHint::new) }
            }
            Rejected::HigherVote(vote) => Self::HigherVote(vote),
        }
    }
}
