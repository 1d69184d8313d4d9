//! Halocline runs scans and stencils on chunked arrays that are too large for one machine.
//!
//! This crate is the `halocline` binary, and what a Rust program needs to use a cluster:
//!
//! - [`client::Client`] talks to any cluster, and fails over between its nodes.
//! - [`local`] starts and stops a cluster of processes on this machine.
//! - [`node`] is one such process.

mod bench;
pub mod cli;
mod interrupt;
pub mod local;
pub mod node;
mod output;

pub use halocline_client as client;
pub use halocline_protocol::model;
