//! What the engine tells the leader about this node's disk, and learns of it.

use std::time::Duration;

use halocline_core::{Error, JobId, Result, error};
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, sleep},
};

use super::Catalog;
use crate::timeouts;

impl Catalog {
    /// Tests that the node's folder is still there, and takes writes.
    pub async fn check_disk(&self) -> Result<()> {
        Ok(self.0.node.check_disk().await?)
    }

    /// Waits for a test of one disk, to its end. If that takes too long, the node counts as silent meanwhile.
    pub async fn watch_for_stall<T>(&self, check: impl Future<Output = T>) -> T {
        self.0.node.watch_for_stall(check).await
    }

    /// The roll calls to come. Each is to be told whether the catalog knows of all that the disks have lost.
    pub fn roll_calls(&self) -> mpsc::UnboundedReceiver<oneshot::Sender<bool>> {
        let (sender, calls) = mpsc::unbounded_channel();
        *self.0.node.roll_calls.lock() = Some(sender);
        calls
    }

    /// Has the next heartbeat say how much room there is now, and which disks have failed.
    pub async fn measure_disks(&self) {
        self.0.node.measure_disks().await;
    }

    /// Writes this node's files of the catalog afresh from memory. That mends any rot in them, which
    /// would otherwise show only at the next start. False if it must be tried again.
    pub async fn rewrite_files(&self) -> bool {
        let node = &self.0.node;
        // A folder that has been emptied must not come to look like a node's again.
        if node.check_disk().await.is_err() {
            return false;
        }
        let is_own_rewritten = node.link.rewrite_files().await.is_ok();
        match node.seat.voter() {
            Some(voter) => voter.rewrite_files().await && is_own_rewritten,
            None => is_own_rewritten,
        }
    }

    /// Says whether the store cannot be listed. For as long as it cannot, the node counts as silent.
    pub fn report_store_failure(&self, store_fails: bool) {
        self.0.node.note_fitness(|fitness| fitness.store_fails = store_fails);
    }

    /// Says whether this node is failing at a repair that another could do. If so, the leader gives
    /// the replica sets that it has yet to fill to other nodes, and gives it none for a while.
    pub fn report_failure_to_fill(&self, has_failed: bool) {
        self.0.node.replicator.lock().failed_to_fill = has_failed.then(Instant::now);
    }

    /// Says which jobs this node works on. Its drain waits for them.
    pub fn report_jobs(&self, jobs: Vec<JobId>) {
        *self.0.node.jobs.lock() = jobs;
    }

    /// Tells the leader how long this node's least recently checked file has gone unchecked.
    pub fn report_oldest_check(&self, age: Duration) {
        self.0.node.replicator.lock().oldest_check = Some((age, Instant::now()));
    }

    /// Waits for a call's answer, unless this node's disk has stalled and the caller would do
    /// better to ask another node. If most nodes are silent, it would not.
    pub async fn unless_stalled<T>(&self, answer: impl Future<Output = T>) -> Result<T> {
        tokio::select! {
            biased;
            answer = answer => Ok(answer),
            stall = self.lone_stall() => Err(stall),
        }
    }

    /// Fails if this node's disk has stalled, while most nodes can serve.
    pub fn ensure_not_stalled(&self) -> Result<()> {
        let is_stalled = self.0.node.fitness.borrow().stalls > 0;
        let members = self.members();
        if is_stalled && 2 * members.iter().filter(|member| member.alive).count() > members.len() {
            return Err(error!(Unavailable, "the disk of node {} has stalled", self.me().addr));
        }
        Ok(())
    }

    async fn lone_stall(&self) -> Error {
        loop {
            let before = self.ensure_not_stalled();
            sleep(timeouts::STALLED_CALL).await;
            if let Err(stall) = before.or_else(|_| self.ensure_not_stalled()) {
                return stall;
            }
        }
    }
}
