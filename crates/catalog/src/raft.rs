//! The types that openraft is configured with, which stored records and messages both use.

use halocline_core::{NodeId, Peer};
use openraft::{BasicNode, TokioRuntime, type_config::alias};
use openraft_rt::deterministic_rng::DeterministicRng;
use serde::{Deserialize, Serialize};

use crate::state::{Applied, Command};

/// Tokio, with election timeouts drawn from a seed that the platform gives.
pub(crate) type Runtime = DeterministicRng<TokioRuntime>;

openraft::declare_raft_types!(
    pub(crate) Types:
        D = Command,
        R = halocline_core::Result<Applied>,
        AsyncRuntime = Runtime,
);

/// A place in the log. A log that ends at or after a committed position contains that position.
pub(crate) type Position = alias::LogIdOf<Types>;
pub(crate) type Membership = alias::MembershipOf<Types>;
pub(crate) type Vote = alias::VoteOf<Types>;
pub(crate) type Entry = alias::EntryOf<Types>;
pub(crate) type Meta = alias::SnapshotMetaOf<Types>;

/// The bits of a term above these hold the number of its generation.
const TERM_BITS: u32 = 48;

/// The generation that a term belongs to. Each recovery of the catalog begins a new generation.
pub(crate) fn generation_of(term: u64) -> u64 {
    term >> TERM_BITS
}

pub(crate) fn first_term_of(generation: u64) -> u64 {
    generation << TERM_BITS
}

/// The least by which the voters raise their term when they restart without a leader. With pre-votes,
/// a candidate that is cut off cannot have used nearly as many terms.
pub(crate) const TERM_LEAP: u64 = 1 << 20;

/// Where a log went on after such a restart. Only there can it have lost commits, as it does if
/// most voters have old disks.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Leap {
    /// The term of the first entry after it.
    pub term: u64,
    /// The last entry before it.
    pub from: Position,
}

impl Leap {
    /// The leap between two neighbouring entries, if there is one.
    pub fn between(from: Position, next: Position) -> Option<Self> {
        let (before, term) = (from.leader_id.term, next.leader_id.term);
        (term >= before + TERM_LEAP && generation_of(term) == generation_of(before))
            .then_some(Self { term, from })
    }

    /// Whether a node that has seen this position has yet to see the entry after the leap.
    pub fn is_after(self, seen: Option<Position>) -> bool {
        seen.is_none_or(|it| it.leader_id.term < self.term)
    }

    /// Whether it proves that its log lacks a position.
    pub fn skips(self, seen: Option<Position>) -> bool {
        Some(self.from) < seen && self.is_after(seen)
    }
}

/// Converts one of the nodes that a [`Membership`] lists.
pub(crate) fn peer((&id, node): (&u64, &BasicNode)) -> Peer {
    Peer { id: NodeId(id), addr: node.addr.clone() }
}
