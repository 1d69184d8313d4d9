//! The clock, disk, network and threads that a node is given.
//!
//! The store, catalog and engine reach the world only through a [`Platform`], so the same code
//! runs on a real machine and in the simulator. Intervals come from `tokio::time`, which the
//! simulator drives.
//!
//! Work is charged to an [`Account`], which counts what it costs. The account's [`Share`] and
//! [`Priority`] decide when the work gets a core, the disk and the network.

mod account;
mod buffer;
mod discards;
mod disk;
mod disks;
mod inflow;
mod meter;
mod named;
mod network;
mod priority;
pub mod real;
#[cfg(feature = "sim")]
pub mod sim;
mod stopwatch;
mod workers;

use std::{sync::Arc, time::Duration};

pub use account::Account;
pub use buffer::Buffer;
pub use discards::Discards;
pub use disk::{Access, DIRECT_ALIGN, Disk, DiskState, File, Space, Stat, Stray};
pub use disks::{
    CATALOG_FOLDER, DRAFT_PREFIX, SHARDS_FOLDER,
    copies::{Arbiter, BEHIND, CatalogCopy, Choice, SET_ASIDE_PREFIX},
    label::is_unmounted,
};
use halocline_core::{JobId, Result};
pub use inflow::{Inflow, InflowMeter};
pub use meter::{DiskLoad, DiskMeter};
pub use network::{CARRIER_QUIET, Channel, Handler, MESSAGE_BYTES, Network, longest_transfer};
pub use priority::{Before, Priority, PriorityWindow, Share, Throttle};
pub use stopwatch::{Activity, Lap, Spent, Stopwatch};
pub use workers::{Task, Workers};

/// The wall clock, randomness and test hooks of the machine that a node runs on.
pub trait Host: Send + Sync + 'static {
    /// Milliseconds since 1970. It may jump, so it never decides an answer.
    fn now_ms(&self) -> u64;

    /// A random number, fit for secrets on a real machine.
    fn random(&self) -> u64;

    /// The machine's memory, within any limit on this process. The page cache can use most of it.
    fn memory_bytes(&self) -> u64 {
        u64::MAX
    }

    /// What this process has used since it started. A simulated node uses nothing.
    fn usage(&self) -> Usage {
        Usage::default()
    }

    /// Notes that the node is about to work on a job. It fails if the node has aborted repeatedly
    /// with that job in hand.
    fn take_up(&self, _job: JobId) -> Result<()> {
        Ok(())
    }

    /// Marks that the node has reached a named step. A fault test may end the node here.
    fn reached(&self, _step: &'static str) {}

    /// Shows some bytes that the node has just computed. A fault test may change them.
    fn computed(&self, _what: &'static str, _bytes: &mut [u8]) {}
}

/// What a process has used, as the operating system counts it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// Time on all cores, in the program and in the kernel.
    pub cpu: Duration,
    /// Bytes that were read from a disk. Reads that the page cache answered do not count.
    pub disk_bytes_read: u64,
}

/// Everything outside a node.
#[derive(Clone)]
pub struct Platform {
    /// Its clock and randomness.
    pub host: Arc<dyn Host>,
    /// Its folders, as one.
    pub disk: Arc<dyn Disk>,
    /// The temporary files in them that are yet to go.
    pub discards: Discards,
    /// Times the calls to those folders.
    pub disk_meter: DiskMeter,
    /// The other nodes.
    pub network: Arc<dyn Network>,
    /// Its threads.
    pub workers: Arc<dyn Workers>,
}
