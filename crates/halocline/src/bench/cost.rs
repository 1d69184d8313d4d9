//! What one job cost the nodes, as their operating systems counted it.

use serde::Serialize;

use crate::model::{ArrayInfo, Job, NodeUsage};

/// The share of its source that a cold job must have read from disk. The rest allows for padding and
/// indexes, which a job need not read.
const COLD_SHARE: f64 = 0.9;
const GIB: f64 = (1u64 << 30) as f64;

/// Totals over all nodes. They include whatever else the nodes did meanwhile.
#[derive(Serialize)]
pub struct Cost {
    /// Bytes that came from the disks, and not from the page cache.
    pub disk_bytes_read: u64,
    /// The same, in stored copies of the source.
    pub copies_read: f64,
    /// Whether the source came from the disks.
    pub is_cold: bool,
    /// CPU time for each GiB of the source's cells.
    pub cpu_ms_per_gib: f64,
}

impl Cost {
    /// From the nodes' counters before and after a job. A node that came or went is left out.
    pub fn between(
        before: &[NodeUsage],
        after: &[NodeUsage],
        source: &ArrayInfo,
        job: &Job,
    ) -> Self {
        let (mut disk_bytes_read, mut cpu_seconds) = (0, 0.0);
        for end in after {
            if let Some(start) = before.iter().find(|start| start.node == end.node) {
                disk_bytes_read += end.disk_bytes_read.saturating_sub(start.disk_bytes_read);
                cpu_seconds += (end.cpu_seconds - start.cpu_seconds).max(0.0);
            }
        }
        // An edited source also stores tiles that have been replaced, and no job reads those.
        let asked = job.stats.counts.get("bytes_read").copied().unwrap_or(u64::MAX);
        let needed = source.stored_bytes.min(asked);
        Self {
            disk_bytes_read,
            copies_read: disk_bytes_read as f64 / source.stored_bytes as f64,
            is_cold: disk_bytes_read as f64 >= COLD_SHARE * needed as f64,
            cpu_ms_per_gib: cpu_seconds * 1e3 / (source.bytes as f64 / GIB),
        }
    }
}
