//! Whether the disk is the bottleneck: how fast it is, and how much work waits for it.

use std::{ops::Range, time::Duration};

use halocline_platform::{Access, DIRECT_ALIGN, Share};
use tokio::{
    sync::{Mutex, watch},
    time::Instant,
};

use crate::{Brick, Buffer, Store};

/// With less than this left to do, the disk is about to stand idle.
const BUSY_BYTES: u64 = 1 << 20;
/// Any two tasks keep it busy, since each may cost a seek.
const LEAST_TASK_BYTES: u64 = BUSY_BYTES / 2;
/// The sizes of a read that is timed. A shorter one would show little but the disk's latency.
const TIMED_BYTES: Range<usize> = 256 << 10..1 << 20;
/// A disk is slow only if this many reads are, since anything may hold up one of them.
const TIMED_READS: usize = 3;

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

    /// Whether the disk now reads fewer than so many bytes a second from a brick's file. None if
    /// that is too small to tell, or cannot be read. It blocks.
    pub fn reads_slower_than(&self, rate: u64, brick: &Brick) -> Option<bool> {
        let file = self.platform.disk.open(brick.path(0), Access::DirectRead).ok()?;
        let len = TIMED_BYTES.end.min(file.size().ok()? as usize) / DIRECT_ALIGN * DIRECT_ALIGN;
        let mut buffer = (len >= TIMED_BYTES.start).then(|| Buffer::new(len))?;
        for _ in 0..TIMED_READS {
            let start = Instant::now();
            file.read_at(&mut buffer, 0).ok()?;
            if start.elapsed().as_secs_f64() <= len as f64 / rate as f64 {
                return Some(false);
            }
        }
        Some(true)
    }

    /// How long the disk has had such work to do, since the store was opened.
    pub fn busy_time(&self) -> Duration {
        let load = self.queue.load.borrow();
        load.busy_before + load.busy_since.map_or(Duration::ZERO, |since| since.elapsed())
    }
}
