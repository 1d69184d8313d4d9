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

pub(crate) use machine::Replica;
pub(crate) use seat::Seat;
pub(crate) use voter::Voter;
