//! Testing each of a node's several disks by itself, so that one which hangs hides no other's failure.

use futures::future::join_all;
use tokio::{
    sync::{mpsc::UnboundedReceiver, oneshot},
    time::sleep,
};

use super::{BETWEEN_DISK_CHECKS, Replicator};

impl Replicator {
    pub(super) async fn watch_disks(self) {
        let this = &self;
        let watch = |number| async move {
            loop {
                sleep(BETWEEN_DISK_CHECKS).await;
                let check = this.check_disk(number);
                match this.disks_in_use().await.contains(&number) {
                    true => this.local.catalog.watch_for_stall(check).await,
                    false => check.await,
                }
            }
        };
        let measure = async {
            loop {
                sleep(BETWEEN_DISK_CHECKS).await;
                self.local.catalog.measure_disks().await;
            }
        };
        tokio::join!(biased; join_all((0..self.disk_turns.len()).map(watch)), measure);
    }

    /// Answers each roll call once the catalog has been told of all that the disks have lost.
    pub(super) async fn answer_roll_calls(
        self,
        mut calls: UnboundedReceiver<oneshot::Sender<bool>>,
    ) {
        let mut waiting = Vec::new();
        while calls.recv_many(&mut waiting, usize::MAX).await > 0 {
            self.check_disks_in_use().await;
            let is_told = self.report_losses().await.is_ok();
            waiting.drain(..).for_each(|call| _ = call.send(is_told));
        }
    }

    /// Raises the alarm for the shards of any that has failed. A node with one disk has none to test.
    pub(super) async fn check_disks_in_use(&self) {
        if self.disk_turns.len() > 1 {
            join_all(self.disks_in_use().await.into_iter().map(|it| self.check_disk(it))).await;
        }
    }

    async fn disks_in_use(&self) -> Vec<usize> {
        let disk = self.local.platform.disk.clone();
        let states = self.local.workers().io(move || disk.states());
        let states = self.local.catalog.watch_for_stall(states).await;
        (0..states.len()).filter(|&number| states[number].fault.is_none()).collect()
    }

    async fn check_disk(&self, number: usize) {
        let (_turn, store) = (self.disk_turns[number].lock().await, self.local.store.clone());
        self.local.workers().io(move || store.check_disk(number)).await;
    }
}
