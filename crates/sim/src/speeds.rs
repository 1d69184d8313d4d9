//! Nodes whose disks differ in speed, and keep changing. That is no fault, so any number may be slow.

use std::{cell::Cell, ops::Range, time::Duration};

use fastrand::Rng;
use tracing::info;

use crate::Cluster;

/// The seeds in each thousand million whose nodes do that, besides having the usual faults.
pub const SPEED_SEEDS: Range<u64> = 650_000_000..660_000_000;

const USUAL_DISK: Duration = Duration::from_millis(40);
/// How many times longer a slow disk takes. About a quarter are slow at any time.
const SLOWNESS: [f64; 4] = [1.5, 3.0, 8.0, 20.0];

/// Deals the speeds again and again, until the work is `done`.
pub async fn vary(cluster: &Cluster, done: &Cell<bool>, mut rng: Rng) {
    let longest_ms = [1_000, 8_000, 60_000][rng.usize(..3)];
    while !done.get() {
        let slowness = |_| SLOWNESS.get(rng.usize(..4 * SLOWNESS.len())).unwrap_or(&1.0);
        let slowness = Vec::from_iter(cluster.machines.iter().map(slowness));
        info!(?slowness, "speeds");
        for (machine, &slowness) in cluster.machines.iter().zip(slowness) {
            machine.set_disk_time(USUAL_DISK.mul_f64(slowness));
        }
        let period = Duration::from_millis(rng.u64(100..longest_ms));
        cluster.within(period, cluster.until(|| done.get())).await;
    }
    cluster.machines.iter().for_each(|machine| machine.set_disk_time(cluster.setup.disk_time));
}
