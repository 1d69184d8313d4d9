//! Workers that run tasks on the caller's own thread.

use std::{sync::Arc, time::Duration};

use fastrand::Rng;
use parking_lot::Mutex;
use tokio::{sync::watch, time::Instant};
use tokio_util::sync::CancellationToken;

use super::{Drive, up_to};
use crate::{DiskMeter, PriorityWindow, Share, Task, Workers};

pub(super) struct SimWorkers {
    pub rng: Mutex<Rng>,
    /// The longest that a task waits. With none, it runs inline.
    pub delay: Option<Duration>,
    /// How long each of a disk's tasks takes, and when each disk will have done those that it has.
    pub disk_time: Arc<Mutex<Duration>>,
    pub disk_free_at: Mutex<Vec<Instant>>,
    pub reading: Arc<Mutex<Option<Reading>>>,
    pub disk_meter: DiskMeter,
    pub life: CancellationToken,
    /// While this is true, no task begins.
    pub is_stalled: watch::Receiver<bool>,
}

/// See [`Machine::set_read_rate`](super::Machine::set_read_rate).
pub(super) struct Reading {
    pub drive: Drive,
    pub rate: f64,
    /// The drive's bytes that have been counted, and when the last of them will have been read.
    pub counted: (u64, Option<Instant>),
}

impl Workers for SimWorkers {
    fn cores(&self) -> usize {
        2
    }

    fn disks(&self) -> usize {
        self.disk_free_at.lock().len()
    }

    fn spawn_compute(&self, _: Share, task: Task) {
        self.spawn_io(task);
    }

    fn spawn_disk(&self, disk: usize, _: Share, task: Task) {
        let now = Instant::now();
        let done_at = now.max(self.disk_free_at.lock()[disk]) + *self.disk_time.lock();
        self.disk_free_at.lock()[disk] = done_at;
        self.spawn_after(disk, done_at - now, task);
    }

    fn spawn_read(&self, disk: usize, share: Share, task: Task) {
        self.spawn_disk(disk, share, task);
    }

    fn reads(&self) -> usize {
        6 * self.disks()
    }

    fn open_window(&self) -> PriorityWindow {
        Box::new(())
    }

    /// The answer is random, so that the simulator meets every way of throttling a copy.
    fn since_window(&self) -> Duration {
        Duration::from_millis([0, 100, 100_000][self.rng.lock().usize(..3)])
    }

    fn disk_task_time(&self) -> Duration {
        Duration::ZERO
    }

    fn reading_delay(&self) -> Duration {
        let Some(Reading { drive, rate, counted }) = &mut *self.reading.lock() else {
            return Duration::ZERO;
        };
        let (now, bytes) = (Instant::now(), drive.bytes_read());
        let start = counted.1.map_or(now, |end| end.max(now));
        let end = start + Duration::from_secs_f64((bytes - counted.0) as f64 / *rate);
        *counted = (bytes, Some(end));
        end - now
    }

    fn spawn_io(&self, task: Task) {
        self.spawn_after(0, Duration::ZERO, task);
    }
}

impl SimWorkers {
    fn spawn_after(&self, disk: usize, wait: Duration, task: Task) {
        let life = self.life.clone();
        // The drive itself takes no time, so the wait stands for a call to it.
        let call = (!wait.is_zero() || *self.is_stalled.borrow())
            .then(|| self.disk_meter.at(disk).call(0));
        let run = move || {
            drop(call);
            if !life.is_cancelled() {
                task();
            }
        };
        if *self.is_stalled.borrow() {
            let mut is_stalled = self.is_stalled.clone();
            tokio::spawn(async move {
                if is_stalled.wait_for(|is_stalled| !is_stalled).await.is_ok() {
                    run();
                }
            });
            return;
        }
        let Some(most) = self.delay else { return run() };
        let delay = wait + up_to(&mut self.rng.lock(), most);
        tokio::spawn(async move {
            if !delay.is_zero() {
                tokio::time::sleep(delay).await;
            }
            run();
        });
    }
}
