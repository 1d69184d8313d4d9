//! Threads that start on demand and end when idle, so that an idle node costs nothing.
//!
//! Each pool keeps one, so a machine that will start no more threads only slows its nodes.

use std::{
    io,
    path::Path,
    sync::{Arc, OnceLock},
    thread,
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex, MutexGuard};

use super::{fair::FairQueue, pieces::DiskSlots, windows::Windows};
use crate::{DiskMeter, PriorityWindow, Share, Task, Workers};

const IDLE: Duration = Duration::from_secs(10);

/// How far large jobs yield to small ones, and to the async threads, which answer heartbeats and pings.
const NICENESS: i32 = 5;

/// With one share for all, a fair queue is first in, first out.
const IO_SHARE: Share = Share::outside_jobs(0);

/// The name of the threads that run the catalog. Their disk tasks queue behind no one else's.
pub const CATALOG_THREAD: &str = "catalog";

pub(super) struct Threads {
    /// Computes for large jobs.
    compute: Arc<Pool>,
    /// Computes for small jobs. These threads are not niced, so the kernel lets them interrupt the
    /// others, and gives them about three quarters of a contended core.
    small: Arc<Pool>,
    io: Arc<Pool>,
    catalog_io: Arc<Pool>,
    disks: Vec<DiskThreads>,
    /// Set once a folder has been locked, before any task runs.
    windows: OnceLock<Arc<Windows>>,
    pub meter: DiskMeter,
}

/// The threads of one disk, so that a slow disk holds up no other.
struct DiskThreads {
    /// Writes and deletes for large work.
    bulk: Arc<Pool>,
    /// Reads ahead for large work.
    ahead: Arc<Pool>,
    /// Reads and writes for medium jobs, whose tasks must not queue behind paused ones.
    medium: Arc<Pool>,
    /// For large work, and for medium jobs.
    slots: [Arc<DiskSlots>; 2],
}

impl Threads {
    pub fn new(cores: usize, disks: usize) -> Self {
        // Only Linux gives each thread a priority of its own.
        let base = rustix::process::getpriority_process(None).ok();
        let niceness = base.filter(|_| cfg!(target_os = "linux")).map(|base| base + NICENESS);
        // Enough to keep a disk busy, and few enough that its queue soon drains.
        let writes = (cores / 4).clamp(2, 8);
        let disk = |_| DiskThreads {
            bulk: Pool::new("bulk", writes, None),
            ahead: Pool::new("ahead", 3 * writes, None),
            medium: Pool::new("medium", 4 * writes, None),
            slots: [(); 2].map(|()| Arc::new(DiskSlots::new(writes / 2))),
        };
        Self {
            compute: Pool::new("compute", cores.max(1), niceness),
            small: Pool::new("small", cores.max(1), None),
            // A machine may run a thousand small nodes, and allow 32,768 threads in all.
            io: Pool::new("io", (8 * cores).clamp(12, 128), None),
            catalog_io: Pool::new("catalog-io", 12, None),
            disks: (0..disks).map(disk).collect(),
            windows: OnceLock::new(),
            meter: DiskMeter::new(disks),
        }
    }

    /// Keeps its priority windows beside this folder. They pause large work on all its disks.
    pub fn keep_windows_at(&self, folder: &Path) -> io::Result<()> {
        Windows::new(folder).map(|windows| drop(self.windows.set(windows.into())))
    }

    fn windows(&self) -> &Arc<Windows> {
        self.windows.get().expect("a platform has a folder")
    }

    /// Queues a read of bytes that large work will soon need.
    pub fn read_ahead(&self, disk: usize, read: Task) {
        let meter = self.meter.at(disk);
        // Its bytes are counted when the reader takes them.
        let timed = move || {
            let _call = meter.call(0);
            read();
        };
        self.spawn_at_disk(disk, &self.disks[disk].ahead, IO_SHARE, Box::new(timed));
    }

    /// Starts a small job's disk task at once. Any other queues in `pool`, and gives way to windows.
    fn spawn_at_disk(&self, disk: usize, pool: &Arc<Pool>, share: Share, task: Task) {
        if share.priority.is_small() {
            return self.spawn_io(task);
        }
        let (windows, is_medium) = (self.windows().clone(), share.priority.is_medium());
        if is_medium {
            windows.expect_medium_task();
            if share.job == IO_SHARE.job {
                windows.expect_repair();
            }
        }
        let slots = self.disks[disk].slots[usize::from(is_medium)].clone();
        let pool = if is_medium { &self.disks[disk].medium } else { pool };
        pool.spawn(share, Box::new(move || windows.run_disk_task(share.priority, &slots, task)));
    }
}

impl Workers for Threads {
    fn cores(&self) -> usize {
        self.compute.most
    }

    fn disks(&self) -> usize {
        self.disks.len()
    }

    fn spawn_compute(&self, share: Share, task: Task) {
        let pool = if share.priority.is_small() { &self.small } else { &self.compute };
        pool.spawn(share, task);
    }

    fn is_core_wanted(&self, share: Share) -> bool {
        share.priority.is_small() || self.compute.state.lock().queue.has_rival(share)
    }

    fn spawn_io(&self, task: Task) {
        let is_catalog = thread::current().name() == Some(CATALOG_THREAD);
        if is_catalog { &self.catalog_io } else { &self.io }.spawn(IO_SHARE, task);
    }

    fn spawn_disk(&self, disk: usize, share: Share, task: Task) {
        self.spawn_at_disk(disk, &self.disks[disk].bulk, share, task);
    }

    fn spawn_read(&self, disk: usize, share: Share, task: Task) {
        self.spawn_at_disk(disk, &self.disks[disk].ahead, share, task);
    }

    fn reads(&self) -> usize {
        self.disks.iter().map(|disk| disk.ahead.most).sum()
    }

    fn open_window(&self) -> PriorityWindow {
        Box::new(self.windows().open().ok())
    }

    fn expect_small_jobs(&self, time: Duration) {
        self.windows().expect_more(time);
    }

    fn since_window(&self) -> Duration {
        self.windows().since_last()
    }

    fn disk_task_time(&self) -> Duration {
        self.windows().disk_task_time()
    }
}

struct Pool {
    name: &'static str,
    most: usize,
    niceness: Option<i32>,
    state: Mutex<State>,
    wake: Condvar,
}

struct State {
    queue: FairQueue<Task>,
    threads: usize,
}

impl Pool {
    fn new(name: &'static str, most: usize, niceness: Option<i32>) -> Arc<Self> {
        let state = Mutex::new(State { queue: FairQueue::new(), threads: 0 });
        let pool = Arc::new(Self { name, most, niceness, state, wake: Condvar::new() });
        pool.grow(&mut pool.state.lock()).expect("a node cannot start without its first threads");
        pool
    }

    fn spawn(self: &Arc<Self>, share: Share, task: Task) {
        let mut state = self.state.lock();
        state.queue.push(share, task);
        if !self.wake.notify_one() && state.threads < self.most {
            // If it fails, the threads that there are will come to the task.
            self.grow(&mut state).ok();
        }
    }

    fn grow(self: &Arc<Self>, state: &mut State) -> io::Result<()> {
        let pool = self.clone();
        thread::Builder::new().name(self.name.into()).spawn(move || pool.work())?;
        state.threads += 1;
        Ok(())
    }

    fn work(self: &Arc<Self>) {
        if let Some(niceness) = self.niceness {
            // Where this is forbidden, pings are merely slower under load.
            _ = rustix::process::setpriority_process(None, niceness);
        }
        let mut state = self.state.lock();
        let mut expired = false;
        loop {
            if let Some((share, task)) = state.queue.pop() {
                let time = MutexGuard::unlocked(&mut state, || {
                    let start = Instant::now();
                    task();
                    start.elapsed()
                });
                state.queue.charge(share, time);
                expired = false;
            } else if expired && (state.threads > 1 || Arc::strong_count(self) == 1) {
                state.threads -= 1;
                return;
            } else {
                expired = self.wake.wait_for(&mut state, IDLE).timed_out();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;
    use crate::Priority;

    #[test]
    fn the_catalog_does_not_wait_for_others_calls_to_the_disk() {
        let (threads, gate) = (Threads::new(1, 1), Arc::new(Mutex::new(())));
        let (_shut, (sender, written)) = (gate.lock(), mpsc::channel());
        for gate in std::iter::repeat_n(gate.clone(), threads.io.most) {
            threads.spawn_io(Box::new(move || drop(gate.lock())));
        }
        let write = move || threads.spawn_io(Box::new(move || sender.send(()).unwrap()));
        thread::Builder::new().name(CATALOG_THREAD.into()).spawn(write).unwrap();
        written.recv_timeout(Duration::from_secs(60)).unwrap();
    }

    #[tokio::test]
    async fn a_small_job_does_not_wait_for_a_large_ones_turn_to_end() {
        let workers: Arc<dyn Workers> = Arc::new(Threads::new(1, 1));
        let (sender, receiver) = mpsc::channel();
        let large = workers.compute(IO_SHARE, move || receiver.recv());
        workers.compute(IO_SHARE.with(Priority::Small), move || sender.send(7)).await.unwrap();
        assert_eq!(large.await, Ok(7));
    }
}
