//! The types that openraft is configured with, which stored records and messages both use.

use halocline_core::{NodeId, Peer};
use openraft::{BasicNode, TokioRuntime, type_config::alias};
use openraft_rt::deterministic_rng::DeterministicRng;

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

/// Converts one of the nodes that a [`Membership`] lists.
pub(crate) fn peer((&id, node): (&u64, &BasicNode)) -> Peer {
    Peer { id: NodeId(id), addr: node.addr.clone() }
}
