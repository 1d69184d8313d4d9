//! Consensus: openraft, on the platform's disk and network.
//!
//! A node has a [`Seat`], which is empty unless the node is a voter or about to become one. A
//! seated node runs a [`Voter`]. Nothing here knows the catalog's rules.

mod gate;
mod log;
mod log_file;
mod machine;
mod network;
mod rebuild;
mod restart;
mod seat;
mod survey;
#[cfg(test)]
mod tests;
mod voter;

use halocline_core::{NodeId, Peer};
pub(crate) use machine::Replica;
pub(crate) use network::Message;
use openraft::{BasicNode, TokioRuntime, type_config::alias};
use openraft_rt::deterministic_rng::DeterministicRng;
pub(crate) use seat::Seat;
pub(crate) use survey::Report;
pub(crate) use voter::Voter;

use crate::state::{Applied, Command};

/// Tokio, with election timeouts drawn from a seed that the platform gives.
type Runtime = DeterministicRng<TokioRuntime>;

openraft::declare_raft_types!(
    pub(crate) Types:
        D = Command,
        R = halocline_core::Result<Applied>,
        AsyncRuntime = Runtime,
);

/// A place in the log. A log that ends at or after a committed position contains it.
pub(crate) type Position = alias::LogIdOf<Types>;
pub(crate) type Membership = alias::MembershipOf<Types>;
type Vote = alias::VoteOf<Types>;
type Entry = alias::EntryOf<Types>;

pub(crate) fn peer((&id, node): (&u64, &BasicNode)) -> Peer {
    Peer { id: NodeId(id), addr: node.addr.clone() }
}
