//! How busy the disk and the cores are, and how much of each job's work waits for the disk.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use halocline_core::{Result, ShardId};
use halocline_platform::Share;
use tokio::{sync::watch, time::Instant};

use crate::{Brick, Reach, Store, Stretch, shards::folder};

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
const WORKING_CORES: f64 = 0.25;
/// A slow disk that is this busy is spared in any case, since its few bytes cost the cores little.
const BUSY_SLOW_DISK: f64 = 0.6;
/// A lower share than this says nothing of the work that is about to begin.
const RESTING: f64 = 0.05;
/// Bytes a second.
const FAST_RATE: f64 = 100e6;
/// With so many bytes a second at the disk, sharing its reading would take all of one core.
const SHARING_RATE: f64 = 350e6;
/// A rate that the disk has reached is trusted while about so many bytes are read for each core.
const PROOF_BYTES: f64 = 256e6;

/// The work that the disk and the cores have now, and have lately had.
pub struct Load {
    /// By job and disk, the bytes that are being read or written, or wait to be.
    waiting: BTreeMap<(u64, usize), u64>,
    /// The turns on a core that are under way, or wait to be.
    steps: usize,
    /// Those of them that are waiting for a read of their own.
    reading_steps: usize,
    cores: usize,
    disks: usize,
    averaged_at: Instant,
    /// The averages: the shares of their time for which they had work, and the disk's bytes a second.
    disk_busy: f64,
    cores_busy: f64,
    rate: f64,
    /// The highest recent `rate` while passes were reading for themselves. It fades as they read, and
    /// not with time, so that a job starts as the last one ended.
    proven_rate: f64,
}

impl Load {
    pub(crate) fn new(cores: usize, disks: usize) -> Self {
        let (waiting, steps, reading_steps, disk_busy, cores_busy, rate) = Default::default();
        Self {
            waiting,
            steps,
            reading_steps,
            cores,
            disks,
            averaged_at: Instant::now(),
            disk_busy,
            cores_busy,
            rate,
            proven_rate: 0.0,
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

    /// Whether it is the disk that holds work up, and not the cores, even if reading is shared.
    pub fn is_disk_bound(&self) -> bool {
        let [disk_busy, ..] = self.averages();
        self.cores_needed() <= BUSY_CORES * disk_busy.max(RESTING)
            || (disk_busy >= BUSY_SLOW_DISK && !self.is_disk_fast())
    }

    /// Whether the cores hold work up and the disk is fast, so that more reading is worth less CPU.
    pub fn is_reading_cheap(&self) -> bool {
        let is_working = self.cores_needed() >= WORKING_CORES;
        self.proven_rate >= SHARING_RATE * self.cores as f64
            || (is_working && self.is_disk_fast() && !self.is_disk_bound())
    }

    /// The share of the cores' time that it would take to keep up this pace, and to share the reading too.
    fn cores_needed(&self) -> f64 {
        let [_, cores_busy, rate] = self.averages();
        cores_busy + rate / (SHARING_RATE * self.cores as f64)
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
        let disk = f64::from(!self.waiting.is_empty() || self.reading_steps > 0);
        let computing = self.steps.min(self.cores).saturating_sub(self.reading_steps);
        let cores = computing as f64 / self.cores as f64;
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
        change_quietly(load, |load| {
            *load.waiting.entry(queue).or_default() += bytes.max(LEAST_TASK_BYTES);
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
        change_quietly(load, |load| load.steps += 1);
        Self(load.clone())
    }
}

impl Drop for OnCore {
    fn drop(&mut self) {
        change_quietly(&self.0, |load| load.steps -= 1);
    }
}

/// A turn counts as waiting for the disk, and not as computing, until this is dropped.
pub(crate) struct Reading<'a> {
    load: &'a watch::Sender<Load>,
    bytes: usize,
}

impl<'a> Reading<'a> {
    pub fn new(load: &'a watch::Sender<Load>, bytes: usize) -> Self {
        change_quietly(load, |load| load.reading_steps += 1);
        Self { load, bytes }
    }
}

impl Drop for Reading<'_> {
    fn drop(&mut self) {
        change_quietly(self.load, |load| {
            load.reading_steps -= 1;
            load.rate += self.bytes as f64 / MEMORY.as_secs_f64();
            let kept = (-(self.bytes as f64) / (PROOF_BYTES * load.cores as f64)).exp();
            load.proven_rate = load.rate.max(kept * load.proven_rate);
        });
    }
}

/// Changes the load, and wakes nobody.
fn change_quietly(load: &watch::Sender<Load>, change: impl FnOnce(&mut Load)) {
    load.send_if_modified(|load| {
        change(load.settle());
        false
    });
}

impl Store {
    /// Has the load include the reading of a cold brick's tiles, so that it shows if the disk falls behind.
    pub fn watch_reads(&self, brick: &mut Brick) {
        brick.load = Some(self.load.clone());
    }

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
        stretch: Arc<Stretch>,
        reach: Reach,
    ) -> impl Future<Output = Result<Vec<Bytes>>> + Send + use<> {
        let (share, disk) = (stretch.account.share, self.platform.disk.number_of(&stretch.path));
        let waiting = AtDisk::new(&self.load, (share.job, disk), stretch.memory_bytes());
        self.platform.workers.read(disk, share, move || {
            let _waiting = waiting;
            stretch.read(reach)
        })
    }

    /// Which of the node's disks has a brick. It does not block.
    pub fn disk_of(&self, brick: &Brick) -> usize {
        self.platform.disk.number_of(brick.path(0))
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
        let go_on = async || {
            for _ in 0..2 * MEMORY.as_millis() {
                sleep(Duration::from_millis(1)).await;
                drop(AtDisk::new(&load, (1, 0), 150_000));
            }
        };
        go_on().await;
        assert!(load.borrow().is_disk_bound());
        let second_step = OnCore::new(&load);
        go_on().await;
        assert!(!load.borrow().is_disk_bound());
        drop(second_step);
        go_on().await;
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

    /// Has a pass wait for the disk for a second, and get so many bytes.
    async fn read_alone(load: &watch::Sender<Load>, bytes: usize) {
        let _step = OnCore::new(load);
        for _ in 0..1000 {
            let _reading = Reading::new(load, bytes / 1000);
            sleep(Duration::from_millis(1)).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn reading_is_cheap_if_the_cores_could_not_share_at_the_disks_rate() {
        for (cores, mb, is_cheap) in [(1, 200, false), (1, 500, true), (8, 500, false)] {
            let load = watch::Sender::new(Load::new(cores, 1));
            read_alone(&load, mb * 1_000_000).await;
            assert_eq!(load.borrow().is_reading_cheap(), is_cheap, "{cores} cores, {mb} MB/s");
            assert_eq!(load.borrow().is_disk_bound(), !is_cheap);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_fast_disk_is_remembered_between_jobs_until_it_proves_slow() {
        let load = watch::Sender::new(Load::new(1, 1));
        read_alone(&load, 500_000_000).await;
        sleep(1000 * MEMORY).await;
        assert!(load.borrow().is_reading_cheap());
        read_alone(&load, 150_000_000).await;
        assert!(!load.borrow().is_reading_cheap());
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
