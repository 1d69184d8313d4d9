//! Job execution, reads and repair: all that a node does with cells.
//!
//! A job goes one way. The [`coordinator`] records it in the catalog and sends each node one order
//! a stage. Each [`keeper`] makes its own copy of its own bricks, pulling the carries or halos that
//! they need from other keepers, and answers with receipts. The coordinator compares the receipts,
//! and commits with one write. [`upkeep`] then keeps every copy there until the catalog lets it go.
//!
//! All that a node asks of another is a pure function of immutable bricks. Any request may
//! therefore be repeated, or put to another keeper, and a timeout can cost only time.

mod arrival;
mod budget;
mod chart;
mod coordinator;
mod crosscheck;
mod inventory;
mod keeper;
mod lag;
mod memo;
mod node;
mod outside;
mod peers;
mod pieces;
mod probe;
mod read;
mod sample;
mod serve;
mod tiler;
mod transfer;
mod upkeep;
mod upload;
mod vitals;
mod wire;
mod witness;

use std::time::Duration;

pub use budget::Reservation;
pub use chart::{Chart, Phase};
pub use coordinator::{Edit, Inspection, Progress, Request, Work};
pub use halocline_protocol::unpack_pieces;
pub use node::Engine;
pub use outside::{Chore, Intake, Outside, Reading};
pub use probe::{NodeUsage, Probe, Timing};
pub use tiler::TILES_BYTES;
pub use upkeep::Verification;
pub use upload::Part;
pub use vitals::Vitals;
pub use witness::Witnesses;

/// How one node runs. None of these changes a result.
#[derive(Clone, Debug)]
pub struct Settings {
    /// The memory for cells, carries and halos.
    pub memory_bytes: u64,
    /// The size of a new array's bricks. By default it follows from the array and the cluster.
    pub brick_bytes: Option<u64>,
    /// Whether tiles are compressed.
    pub compress: bool,
    /// How long the scrub takes to read everything once.
    pub scrub_interval: Duration,
    /// How many nodes a coordinator speaks to itself. They pass its orders on to any others.
    pub lines: usize,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            memory_bytes: 512 << 20,
            brick_bytes: None,
            compress: true,
            scrub_interval: Duration::from_secs(7 * 24 * 3600),
            lines: 32,
        }
    }
}

/// Whether some bytes are a call from another engine. It is for fuzzing.
#[doc(hidden)]
pub fn parses_as_message(bytes: &[u8]) -> bool {
    postcard::from_bytes::<(halocline_core::NodeId, wire::Message)>(bytes).is_ok()
}
