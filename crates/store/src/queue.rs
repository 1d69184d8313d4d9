//! The large reads and writes that wait for the disk, which show whether it is the bottleneck.

use std::time::Duration;

use halocline_platform::Share;
use tokio::{
    sync::{Mutex, watch},
    time::Instant,
};

use crate::Store;

/// With less than this left to do, the disk is about to stand idle.
const BUSY_BYTES: u64 = 1 << 20;
/// Any two tasks keep it busy, since each may cost a seek.
const LEAST_TASK_BYTES: u64 = BUSY_BYTES / 2;

#[derive(Default)]
pub(crate) struct DiskQueue {
    load: watch::Sender<Load>,
    /// Held by whoever will have the next spare time.
    next_spare: Mutex<()>,
}

#[derive(Default)]
struct Load {
    bytes: u64,
    busy_since: Option<Instant>,
    /// The length of all earlier busy spells.
    busy_before: Duration,
}

/// So many bytes count as waiting until this is dropped.
struct Queued(watch::Sender<Load>, u64);

impl Queued {
    fn new(load: &watch::Sender<Load>, bytes: u64) -> Self {
        load.send_modify(|load| {
            load.bytes += bytes;
            load.busy_since.get_or_insert_with(Instant::now);
        });
        Self(load.clone(), bytes)
    }
}

impl Drop for Queued {
    fn drop(&mut self) {
        self.0.send_modify(|Load { bytes, busy_since, busy_before }| {
            *bytes -= self.1;
            if let Some(since) = busy_since.take_if(|_| *bytes == 0) {
                *busy_before += since.elapsed();
            }
        });
    }
}

impl Store {
    /// Queues a read or write of so many bytes at once, and gives a future of its result.
    pub fn at_disk<T, F>(
        &self,
        share: Share,
        bytes: u64,
        work: F,
    ) -> impl Future<Output = T> + Send + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        let queued = Queued::new(&self.queue.load, bytes.max(LEAST_TASK_BYTES));
        self.platform.workers.disk(share, move || {
            let _queued = queued;
            work()
        })
    }

    /// Waits until the disk is running out of work. Queue some before dropping the result, or the
    /// next caller will be offered the same time.
    pub async fn spare_time(&self) -> impl Send {
        let (next, mut load) = (self.queue.next_spare.lock().await, self.queue.load.subscribe());
        load.wait_for(|load| load.bytes < BUSY_BYTES).await.expect("the store has the sender");
        next
    }

    /// How long the disk has had such work to do, since the store was opened.
    pub fn busy_time(&self) -> Duration {
        let load = self.queue.load.borrow();
        load.busy_before + load.busy_since.map_or(Duration::ZERO, |since| since.elapsed())
    }
}
