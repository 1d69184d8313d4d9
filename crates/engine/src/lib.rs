//! Job execution, reads and repair: all that a node does with cells.
//!
//! An [`Engine`] only wires six parts together. Each owns its state, and imports only from the rows
//! below its own.
//!
//! | Module | Its job |
//! |---|---|
//! | `backup` | Copies one state of the cluster to a vault, and brings it back |
//! | `ingest` | Takes in uploads, records imports, and shares out exports |
//! | `coordinator` | Records a job, assigns its shards, compares the receipts, and commits |
//! | `worker` | Makes this node's copy of each brick, from its source and other nodes' carries and halos |
//! | `replicator`, `reader` | Restores, scrubs and deletes bricks; reads them for clients |
//! | `source` | Gets a stored brick's bytes from the disk or a peer, and serves this node's |
//! | `crosscheck`, `outside`, `vault` | Has a witness repeat what one node computes; reads the files of an import; those of backups |
//! | `local` | What all parts share: the catalog, the store, calls to peers, and memory |
//! | `wire`, `timeouts` | Every message between nodes; every timeout |
//!
//! All that a node asks of another is a pure function of immutable bricks. Any request may
//! therefore be repeated, or put to another replica, and a timeout can cost only time.

mod backup;
mod chart;
mod coordinator;
mod crosscheck;
mod engine;
mod ingest;
mod local;
mod outside;
mod probe;
mod reader;
mod replicator;
mod serve;
mod source;
mod spill;
mod timeouts;
mod vault;
mod vitals;
mod wire;
mod witness;
mod worker;

pub use backup::Backups;
pub use chart::{Chart, Phase};
pub use coordinator::{Coordinator, Edit, Request, Work};
pub use engine::Engine;
pub use halocline_protocol::unpack_pieces;
pub use ingest::{Ingest, Part};
pub use local::{Budget, MemoryUse, Reservation, Rims, Settings, Sharing, Striping, TILES_BYTES};
pub use outside::{Intake, Outside, Reading};
pub use probe::Probe;
pub use reader::Reader;
pub use replicator::{Replicator, Verification};
pub use spill::Spill;
pub use vault::Depot;
pub use vitals::Vitals;
pub use wire::{Chore, Inspection, NodeUsage, Progress, Timing};
pub use witness::Witnesses;

/// Whether some bytes are a call from another engine. It is for fuzzing.
#[doc(hidden)]
pub fn parses_as_message(bytes: &[u8]) -> bool {
    postcard::from_bytes::<(halocline_core::NodeId, wire::Message)>(bytes).is_ok()
}
