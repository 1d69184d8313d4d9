//! Consensus, by openraft on the platform's disk and network.
//!
//! Every node has a [`Seat`], which is the place for a running Raft. It is empty unless the node is
//! a voter, or a learner that is about to become one. A node whose seat is filled is *seated*, and
//! runs a [`Voter`]. Nothing here knows the catalog's rules.

mod audit;
mod gate;
mod hearing;
mod log;
mod log_file;
mod machine;
mod network;
mod outline;
mod rebuild;
mod restart;
mod seat;
mod snapshot_file;
mod survey;
#[cfg(test)]
mod tests;
mod vigil;
mod voter;

pub(crate) use log_file::NAME as LOG;
pub(crate) use machine::Metadata;
pub(crate) use outline::Outline;
pub(crate) use seat::Seat;
pub(crate) use snapshot_file::{NAME as SNAPSHOT, snapshot_meta};
pub(crate) use voter::Voter;
