//! Threads that start on demand and end when idle, so that an idle node costs nothing.

use std::{
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex, MutexGuard};

use super::{fair::FairQueue, traffic::Traffic};
use crate::{Rush, Share, Task, Workers};

const IO_THREADS: usize = 128;
const IDLE: Duration = Duration::from_secs(10);

/// How far computing yields to the async threads, which answer heartbeats and pings.
const NICENESS: i32 = 5;

/// With one share for all, a fair queue is first in, first out.
const IO_SHARE: Share = Share { user: 0, job: 0, urgent: false };

pub(super) struct Threads {
    compute: Arc<Pool>,
    io: Arc<Pool>,
    bulk: Arc<Pool>,
    traffic: Arc<Traffic>,
}

impl Threads {
    pub fn new(cores: usize, traffic: Traffic) -> Self {
        // Only Linux gives each thread a priority of its own.
        let base = rustix::process::getpriority_process(None).ok();
        let priority = base.filter(|_| cfg!(target_os = "linux")).map(|base| base + NICENESS);
        Self {
            compute: Pool::new("compute", cores.max(1), priority),
            io: Pool::new("io", IO_THREADS, None),
            // Enough to keep a disk busy, and few enough that its queue soon drains.
            bulk: Pool::new("bulk", (cores / 4).clamp(2, 8), None),
            traffic: Arc::new(traffic),
        }
    }
}

impl Workers for Threads {
    fn cores(&self) -> usize {
        self.compute.most
    }

    fn spawn_compute(&self, share: Share, task: Task) {
        self.compute.spawn(share, task);
    }

    fn spawn_io(&self, task: Task) {
        self.io.spawn(IO_SHARE, task);
    }

    fn spawn_bulk(&self, share: Share, task: Task) {
        let traffic = self.traffic.clone();
        self.bulk.spawn(share, Box::new(move || traffic.after_rush(task)));
    }

    fn rush(&self) -> Rush {
        Box::new(self.traffic.rush().ok())
    }

    fn patience(&self) -> Option<Duration> {
        self.traffic.patience_for_reads()
    }
}

struct Pool {
    name: &'static str,
    most: usize,
    priority: Option<i32>,
    state: Mutex<State>,
    wake: Condvar,
}

struct State {
    queue: FairQueue<Task>,
    threads: usize,
}

impl Pool {
    fn new(name: &'static str, most: usize, priority: Option<i32>) -> Arc<Self> {
        let state = Mutex::new(State { queue: FairQueue::new(), threads: 0 });
        Arc::new(Self { name, most, priority, state, wake: Condvar::new() })
    }

    fn spawn(self: &Arc<Self>, share: Share, task: Task) {
        let mut state = self.state.lock();
        state.queue.push(share, task);
        if self.wake.notify_one() || state.threads == self.most {
            return;
        }
        let pool = self.clone();
        match thread::Builder::new().name(self.name.into()).spawn(move || pool.work()) {
            Ok(_) => state.threads += 1,
            Err(cause) => assert!(state.threads > 0, "cannot start a thread: {cause}"),
        }
    }

    fn work(&self) {
        if let Some(priority) = self.priority {
            // Where this is forbidden, pings are merely slower under load.
            _ = rustix::process::setpriority_process(None, priority);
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
            } else if expired {
                state.threads -= 1;
                return;
            } else {
                expired = self.wake.wait_for(&mut state, IDLE).timed_out();
            }
        }
    }
}
