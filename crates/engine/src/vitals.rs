//! What one node is doing and has done, for its metrics. It asks no other node.

use halocline_core::{Counters, Result};
use halocline_platform::DiskState;

use crate::Engine;

/// One node's state.
#[derive(Clone, Debug)]
pub struct Vitals {
    /// Since it started: the counts of its own work on jobs, and the jobs that it has ended.
    pub totals: Counters,
    /// The jobs that it coordinates now.
    pub jobs_coordinated: u64,
    /// Free space on its disk.
    pub free_bytes: u64,
    /// The size of its disk.
    pub total_bytes: u64,
    /// Each of its disks, if it has several.
    pub disks: Vec<DiskState>,
}

impl Engine {
    /// This node's state.
    pub async fn vitals(&self) -> Result<Vitals> {
        let disk = self.local.platform.disk.clone();
        let (space, disks) = self.local.workers().io(move || (disk.space(), disk.states())).await;
        let space = space?;
        Ok(Vitals {
            totals: self.local.lifetime.counts(),
            jobs_coordinated: self.coordinator.jobs_in_hand() as u64,
            free_bytes: space.free,
            total_bytes: space.total,
            disks,
        })
    }
}
