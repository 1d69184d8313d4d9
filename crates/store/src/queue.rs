//! How busy the disk and the cores are, and how much of each job's work waits for the disk.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use halocline_core::{Result, ShardId};
use halocline_platform::Share;
use tokio::{sync::watch, time::Instant};

use crate::{Extents, Store, Stretch, shards::folder};

/// With less than this left to do, any disk is about to stand idle.
const BUSY_BYTES: u64 = 1 << 20;
/// A fast one needs work for this long.
const BUSY_TIME: Duration = Duration::from_millis(3);
/// A short task adds this much to a backlog, since it may cost a seek.
const LEAST_TASK_BYTES: u64 = BUSY_BYTES / 4;
/// How far back the averages look.
const MEMORY: Duration = Duration::from_millis(200);
/// Cores that are this busy, as a share of how busy the disk is, have no time for sparing it.
const BUSY_CORES: f64 = 0.9;
/// Cores that are less busy than this are the limit of nothing, whatever the disk is doing.
const WORKING_CORES: f64 = 0.5;
/// A slow disk that is this busy is spared in any case, since its few bytes cost the cores little.
const BUSY_SLOW_DISK: f64 = 0.6;
/// A lower share than this says nothing of the work that is about to begin.
const RESTING: f64 = 0.05;
/// Bytes a second.
const FAST_RATE: f64 = 100e6;

/// The work that the disk and the cores have now, and have lately had.
pub struct Load {
    /// By job and disk, the bytes that are being read or written, or wait to be.
    waiting: BTreeMap<(u64, usize), u64>,
    /// The turns on a core that are under way, or wait to be.
    steps: usize,
    cores: usize,
    disks: usize,
    averaged_at: Instant,
    /// The averages: the shares of their time for which they had work, and the disk's bytes a second.
    disk_busy: f64,
    cores_busy: f64,
    rate: f64,
}

impl Load {
    pub(crate) fn new(cores: usize, disks: usize) -> Self {
        let (waiting, steps, disk_busy, cores_busy, rate) = Default::default();
        Self {
            waiting,
            steps,
            cores,
            disks,
            averaged_at: Instant::now(),
            disk_busy,
            cores_busy,
            rate,
        }
    }

    /// A job's work for a disk, as a multiple of what keeps that busy.
    pub fn backlog(&self, job: u64, disk: usize) -> f64 {
        let enough = (self.busy_rate() * BUSY_TIME.as_secs_f64()).max(BUSY_BYTES as f64);
        self.waiting.get(&(job, disk)).map_or(0.0, |&bytes| bytes as f64 / enough)
    }

    /// The same for all other jobs together.
    pub fn backlog_besides(&self, job: u64, disk: usize) -> f64 {
        let others = self.waiting.keys().filter(|&&(other, at)| other != job && at == disk);
        others.map(|&(other, _)| self.backlog(other, disk)).sum()
    }

    /// Whether it is the disk that holds work up, and not the cores.
    pub fn is_disk_bound(&self) -> bool {
        let [disk_busy, cores_busy, _] = self.averages();
        cores_busy <= BUSY_CORES * disk_busy.max(RESTING)
            || (disk_busy >= BUSY_SLOW_DISK && !self.is_disk_fast())
    }

    /// Whether the cores hold work up and the disk is fast, so that more reading is worth less CPU.
    pub fn is_reading_cheap(&self) -> bool {
        let [_, cores_busy, _] = self.averages();
        cores_busy >= WORKING_CORES && self.is_disk_fast() && !self.is_disk_bound()
    }

    fn is_disk_fast(&self) -> bool {
        self.busy_rate() >= FAST_RATE
    }

    /// Of each disk.
    fn busy_rate(&self) -> f64 {
        self.rate / self.disk_busy.max(RESTING) / self.disks as f64
    }

    fn averages(&self) -> [f64; 3] {
        let kept = (-self.averaged_at.elapsed().div_duration_f64(MEMORY)).exp();
        let disk = f64::from(!self.waiting.is_empty());
        let cores = self.steps.min(self.cores) as f64 / self.cores as f64;
        [(self.disk_busy, disk), (self.cores_busy, cores), (self.rate, 0.0)]
            .map(|(before, since)| kept * before + (1.0 - kept) * since)
    }

    /// Brings the averages up to date, before a change.
    fn settle(&mut self) -> &mut Self {
        [self.disk_busy, self.cores_busy, self.rate] = self.averages();
        self.averaged_at = Instant::now();
        self
    }
}

/// A job's bytes count as waiting until this is dropped.
struct AtDisk {
    load: watch::Sender<Load>,
    /// The job and the disk.
    queue: (u64, usize),
    bytes: u64,
}

impl AtDisk {
    fn new(load: &watch::Sender<Load>, queue: (u64, usize), bytes: u64) -> Self {
        load.send_if_modified(|load| {
            *load.settle().waiting.entry(queue).or_default() += bytes.max(LEAST_TASK_BYTES);
            false
        });
        Self { load: load.clone(), queue, bytes }
    }
}

impl Drop for AtDisk {
    fn drop(&mut self) {
        self.load.send_modify(|load| {
            load.settle().rate += self.bytes as f64 / MEMORY.as_secs_f64();
            let waited = self.bytes.max(LEAST_TASK_BYTES);
            load.waiting.entry(self.queue).and_modify(|bytes| *bytes -= waited);
            load.waiting.retain(|_, bytes| *bytes > 0);
        });
    }
}

/// A turn counts as on a core until this is dropped.
pub(crate) struct OnCore(watch::Sender<Load>);

impl OnCore {
    pub fn new(load: &watch::Sender<Load>) -> Self {
        load.send_if_modified(|load| {
            load.settle().steps += 1;
            false
        });
        Self(load.clone())
    }
}

impl Drop for OnCore {
    fn drop(&mut self) {
        self.0.send_if_modified(|load| {
            load.settle().steps -= 1;
            false
        });
    }
}

impl Store {
    /// Queues a write of so many bytes to a shard at once, and gives a future of its result.
    pub fn at_disk<T, F>(
        &self,
        shard: ShardId,
        share: Share,
        bytes: u64,
        work: F,
    ) -> impl Future<Output = T> + Send + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        let disk = self.platform.disk.number_of(&folder(shard));
        let waiting = AtDisk::new(&self.load, (share.job, disk), bytes);
        self.platform.workers.disk(disk, share, move || {
            let _waiting = waiting;
            work()
        })
    }

    /// Queues a read at once, and gives a future of the tiles' stored forms, which are unchecked.
    pub fn read_stretch(
        &self,
        stretch: Stretch,
    ) -> impl Future<Output = Result<Vec<Bytes>>> + Send + use<> {
        let (share, disk) = (stretch.account.share, self.platform.disk.number_of(&stretch.path));
        let waiting = AtDisk::new(&self.load, (share.job, disk), stretch.memory_bytes());
        self.platform.workers.read(disk, share, move || {
            let _waiting = waiting;
            stretch.read()
        })
    }

    /// Which of the node's disks has a brick. It does not block.
    pub fn disk_of(&self, brick: &Extents) -> usize {
        self.platform.disk.number_of(&brick.path)
    }

    /// The load, which counts as changed whenever the disk has finished something.
    pub fn load(&self) -> watch::Receiver<Load> {
        self.load.subscribe()
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_fast_disk_is_the_limit_only_while_cores_have_time_to_spare() {
        let load = watch::Sender::new(Load::new(2, 1));
        let (_read, _step) = (AtDisk::new(&load, (1, 0), BUSY_BYTES), OnCore::new(&load));
        drop(AtDisk::new(&load, (1, 0), 1 << 40));
        sleep(2 * MEMORY).await;
        assert!(load.borrow().is_disk_bound());
        let second_step = OnCore::new(&load);
        sleep(2 * MEMORY).await;
        assert!(!load.borrow().is_disk_bound());
        drop(second_step);
        sleep(2 * MEMORY).await;
        assert!(load.borrow().is_disk_bound());
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_disk_is_the_limit_whenever_it_is_busy() {
        let load = watch::Sender::new(Load::new(1, 1));
        let (read, _step) = (AtDisk::new(&load, (1, 0), BUSY_BYTES), OnCore::new(&load));
        sleep(2 * MEMORY).await;
        assert!(load.borrow().is_disk_bound());
        drop(read);
        sleep(MEMORY).await;
        assert!(!load.borrow().is_disk_bound());
    }

    #[tokio::test(start_paused = true)]
    async fn neither_short_reads_nor_a_moment_of_computing_make_reading_cheap() {
        for (bytes, computing, is_cheap) in
            [(4096, MEMORY, false), (BUSY_BYTES, MEMORY / 10, false), (BUSY_BYTES, MEMORY, true)]
        {
            let load = watch::Sender::new(Load::new(1, 1));
            let _step = OnCore::new(&load);
            sleep(computing).await;
            (0..10).for_each(|_| drop(AtDisk::new(&load, (1, 0), bytes)));
            assert_eq!(load.borrow().is_reading_cheap(), is_cheap);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn each_job_has_its_own_backlog_and_a_fast_disk_needs_a_longer_one() {
        let load = watch::Sender::new(Load::new(2, 1));
        let _write = AtDisk::new(&load, (1, 0), 2 * BUSY_BYTES);
        assert_eq!([1, 2].map(|job| load.borrow().backlog(job, 0)), [2.0, 0.0]);
        assert_eq!([1, 2].map(|job| load.borrow().backlog_besides(job, 0)), [0.0, 2.0]);
        for _ in 0..1000 {
            let _read = AtDisk::new(&load, (2, 0), 4 * BUSY_BYTES);
            sleep(BUSY_TIME).await;
        }
        assert!((0.49..0.51).contains(&load.borrow().backlog(1, 0)));
    }

    #[tokio::test(start_paused = true)]
    async fn a_busy_disk_does_not_hide_an_idle_one() {
        let load = watch::Sender::new(Load::new(2, 2));
        let _write = AtDisk::new(&load, (1, 1), 8 * BUSY_BYTES);
        assert_eq!([0, 1].map(|disk| load.borrow().backlog(1, disk)), [0.0, 8.0]);
        assert_eq!([0, 1].map(|disk| load.borrow().backlog_besides(2, disk)), [0.0, 8.0]);
    }
}
