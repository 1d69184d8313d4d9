//! The replicated record of names, versions, jobs and members.
//!
//! Every node has a [`Catalog`]. Five of them are voters, which hold the record under Raft and are
//! replaced automatically. The rest hold nothing, and call the leader. What has been acknowledged
//! survives any two voters being lost, emptied or rolled back, and a power cut of them all.
//!
//! | Module | Its job |
//! |---|---|
//! | `state` | The rules, as a pure state machine |
//! | `consensus` | Raft's log, snapshots and messages, and catching up after a restart |
//! | `leader` | Answering calls, and looking after nodes, jobs and voters |
//! | `link` | This node's identity, and finding the leader |
//! | `founding`, `node` | Joining a cluster, registering, and heartbeats |
//! | `recovery` | Rebuilding the catalog when most of its voters are lost |

mod access;
mod catalog;
mod codec;
mod config;
mod consensus;
mod files;
mod founding;
mod leader;
mod link;
mod listing;
mod model;
mod node;
mod racks;
mod raft;
mod recovery;
mod scrutiny;
mod sites;
mod space;
mod state;
mod status;
#[cfg(test)]
mod tests;
mod timeouts;
mod timing;
mod view;
mod wire;

pub use access::{FIRST_USER, Share, ShareFilter, ShareKey, Token};
pub use catalog::Catalog;
pub use config::Config;
pub use files::FORMAT;
pub use listing::{JobFilter, Listing};
pub use model::*;
pub use racks::Racks;
pub use recovery::{Recovery, Salvage};
pub use scrutiny::{Dispute, Sanction, Scrutiny, Suspicion};
pub use sites::{Sites, recipe};
pub use space::*;
pub use status::{
    Backlog, Badge, FULL_PACE, NodeStatus, Outlook, Phase, Spread, Status, USUAL_PACE,
};
pub use timing::{NodeTime, Timing};
#[doc(hidden)]
pub use wire::parses_as_record;
