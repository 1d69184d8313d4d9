//! The replicated record of names, versions, jobs and members.
//!
//! Every node has a [`Catalog`]. Five nodes are voters, which hold the record under Raft and are
//! replaced automatically. The others hold none of it, and call the leader. A write that has been
//! acknowledged survives any two voters being lost, emptied or rolled back, and a power cut of all.
//!
//! Each module uses only those above it in this table.
//!
//! | Module | Its job |
//! |---|---|
//! | `timeouts`, `format`, `config` | Every timeout and period, the stored format, and a node's settings |
//! | `lineage` | Which history of the catalog a node belongs to |
//! | `codec`, `files` | The encoding of records, and the files that hold them |
//! | `model` | The public records: versions, jobs, nodes, tokens and space |
//! | `state` | The rules, as a pure state machine. `state::change` lists the writes |
//! | `raft`, `wire` | The messages between nodes. `wire::read` lists the reads |
//! | `link` | This node's identity, and finding and calling the leader |
//! | `view` | The reads that a node makes, with all its caches |
//! | `relay` | Passing other nodes' calls to the leader, in a large cluster |
//! | `consensus` | A voter's log and snapshots, and catching up after a restart |
//! | `copies` | Choosing among the copies that a node's disks have of its files |
//! | `leader` | Answering requests, and looking after nodes, jobs, data and voters |
//! | `node` | Joining a cluster, heartbeats, moves, and recovering from the loss of most voters |
//! | `catalog` | The handle that the rest of the node uses |

mod catalog;
mod codec;
mod config;
mod consensus;
mod copies;
mod files;
mod format;
mod leader;
mod lineage;
mod link;
mod model;
mod node;
mod raft;
mod relay;
mod state;
mod tenure;
#[cfg(test)]
mod tests;
mod timeouts;
mod view;
mod wire;

pub use catalog::Catalog;
pub use config::{Config, Notice, Permit, RELAYS};
pub use copies::ARBITER;
pub use format::{FORMAT, FormatMark};
pub use link::is_sealed;
pub use model::*;
pub use view::Cache;
#[doc(hidden)]
pub use wire::parses_as_record;
