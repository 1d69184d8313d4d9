//! Testing that this node's disk still takes a write, syncs it, and gives it back.

use std::{
    io::{
        self,
        ErrorKind::{NotFound, QuotaExceeded, StorageFull},
    },
    pin::pin,
    sync::Arc,
};

use halocline_platform::Disk;
use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};

use super::LocalNode;
use crate::{Trouble, files, timeouts};

const PROBE: &str = "probe";
/// A write or a sync may fail now and then on a disk that is still of use.
const FAILURES_IN_A_ROW: u32 = 3;

impl LocalNode {
    pub(super) async fn check_disk_periodically(self: Arc<Self>) {
        let mut failures = 0;
        loop {
            let result = self.watch_for_stall(self.check_disk()).await;
            failures = if result.is_ok() { 0 } else { failures + 1 };
            if let (Err(cause), FAILURES_IN_A_ROW) = (&result, failures) {
                tracing::warn!("this node's disk has failed its test: {cause}");
            }
            let trouble = (failures >= FAILURES_IN_A_ROW).then_some(Trouble::DiskFails);
            self.note_fitness(|fitness| fitness.disk = trouble);
            if trouble.is_some() {
                self.use_other_disk().await;
            }
            let period = timeouts::disk_check(self.link.nodes());
            sleep(if result.is_ok() { period } else { timeouts::FASTEST_HEARTBEAT }).await;
        }
    }

    /// Goes on with a disk whose copy of the catalog is old, as a full disk's is, if no other works. That
    /// loses this node's log, so another node must first have committed an entry as the leader.
    async fn use_other_disk(&self) {
        let link = &self.link;
        let (disk, workers) = (link.platform.disk.clone(), &link.platform.workers);
        if workers.disks() > 1
            && self.watch_for_stall(workers.io(move || disk.has_only_old_catalog())).await
            && link.barrier(2 * timeouts::VOTER_MESSAGE).await.is_ok()
            && link.leader().is_some_and(|leader| leader.peer.id != link.me.id)
            && self.watch_for_stall(link.fall_back()).await.is_ok()
        {
            tracing::warn!("the only disk with this node's catalog has failed, so another is used");
        }
    }

    /// Waits for a test of a disk, and counts as stalled while that is overdue. It must not be cancelled.
    /// The wait is counted in ticks, so that a pause of the whole process is not taken for a stall.
    pub async fn watch_for_stall<T>(&self, check: impl Future<Output = T>) -> T {
        let mut check = pin!(check);
        for _ in 0..timeouts::ms(timeouts::DISK_STALL) / timeouts::ms(timeouts::TICK) {
            if let Ok(result) = timeout(timeouts::TICK, &mut check).await {
                return result;
            }
        }
        self.note_fitness(|it| (it.stalls, it.disk) = (it.stalls + 1, Some(Trouble::DiskStalled)));
        let result = check.await;
        self.note_fitness(|fitness| fitness.stalls -= 1);
        result
    }

    /// Whether its disks work now, but for any whose losses the catalog has been told of.
    pub(super) async fn answer_roll_call(&self) -> bool {
        // The catalog still counts what it had before its restart.
        if !self.link.registered.initialized() {
            return false;
        }
        let engine = self.roll_calls.lock().clone();
        if let Some(engine) = engine {
            let (call, answer) = oneshot::channel();
            if engine.send(call).is_err() || answer.await != Ok(true) {
                return false;
            }
        }
        for _ in 0..FAILURES_IN_A_ROW {
            if self.check_disk().await.is_ok() {
                return true;
            }
        }
        false
    }

    /// Tests the disk once. A full disk passes, since it still gives what it has.
    pub async fn check_disk(&self) -> io::Result<()> {
        let disk = self.link.platform.disk.clone();
        match self.link.platform.workers.io(move || probe(&*disk)).await {
            Err(cause) if matches!(cause.kind(), StorageFull | QuotaExceeded) => Ok(()),
            result => result,
        }
    }
}

fn probe(disk: &dyn Disk) -> io::Result<()> {
    // Either file shows that the folder has not been emptied, or another mounted in its place.
    if !disk.list(files::FOLDER)?.iter().any(|name| name == PROBE || name == "identity") {
        return Err(io::Error::new(NotFound, "the node's files have gone from its folder"));
    }
    disk.test(&files::path(PROBE))
}
