//! Rot in the work that nodes keep only for reuse.
//!
//! It strikes any number of nodes at once. No version has those files, so it is no loss under the
//! fault model, and it must never become one by being linked into a commit.

use std::{collections::BTreeSet, time::Duration};

use fastrand::Rng;
use halocline_platform::sim::Drive;
use tracing::info;

use crate::Client;

/// How long to wait for a moment at which no job is running.
const IDLE_TIMEOUT: Duration = Duration::from_secs(3);

/// Flips bits in kept stages and totals. A running job's files are about to be a version's, so it
/// does nothing unless all jobs end soon.
pub async fn rot_kept_work(client: &Client<'_>, rng: &mut Rng) {
    let (cluster, ledger) = (client.cluster, &client.ledger);
    if cluster.within(IDLE_TIMEOUT, cluster.until(|| ledger.borrow().is_idle())).await.is_none() {
        return;
    }
    let stages = ledger.borrow().versions().map(|version| version.cells).collect::<BTreeSet<_>>();
    let folders =
        Vec::from_iter(stages.iter().map(|it| format!("shards/{}.{}.", it.job, it.index)));
    let share = [0.2, 1.0][rng.usize(..2)];
    let drives =
        cluster.machines.iter().flat_map(|it| it.drives().iter().map(move |drive| (it, drive)));
    for (machine, drive) in drives {
        for (path, size) in kept_files(drive, &folders) {
            if size > 0 && rng.f64() < share {
                // A small brick is mostly padding, and its tiles come first.
                let offset = rng.u64(..size) >> rng.u8(..12);
                info!(node = machine.addr(), path, offset, "rot in kept work");
                drive.flip_bit(&path, offset).expect("the file was just listed");
            }
        }
    }
}

/// The path and size of each file of work that has no name in these folders.
fn kept_files(drive: &Drive, folders: &[String]) -> Vec<(String, u64)> {
    let (disk, mut files) = (drive.mount(), drive.files());
    if disk.space().is_err() {
        // The drive is broken.
        return Vec::new();
    }
    let id = |path: &str| disk.stat(path).expect("the file was just listed").id;
    let paths = files.iter().map(|(path, _)| path);
    let committed = paths.filter(|path| folders.iter().any(|folder| path.starts_with(folder)));
    let mut seen: BTreeSet<_> = committed.map(|path| id(path)).collect();
    files.retain(|(path, _)| path.starts_with("shards/") || path.starts_with("totals/"));
    files.retain(|(path, _)| seen.insert(id(path)));
    files
}
