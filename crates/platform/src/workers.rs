//! Threads for work that must not run on the async runtime.

use std::{
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    time::Duration,
};

use halocline_core::panics;
use tokio::{sync::oneshot, time::sleep};

use crate::{Before, Priority, PriorityWindow, Share, priority::pauses};

/// A piece of work. A computing task should take a millisecond or so.
pub type Task = Box<dyn FnOnce() + Send>;

/// A node's threads. Every task that is given to them runs, in the order that its [`Share`] earns.
pub trait Workers: Send + Sync + 'static {
    /// The number of large computing tasks that run at once. As many small ones may run besides.
    fn cores(&self) -> usize;
    /// The number of disks that the node was given.
    fn disks(&self) -> usize;
    /// Queues a task that keeps a core busy.
    fn spawn_compute(&self, share: Share, task: Task);
    /// Whether a computing task had better end now than go on for another millisecond, since another
    /// job or work that other nodes await is queued.
    fn is_core_wanted(&self, _share: Share) -> bool {
        true
    }
    /// Starts a task that mostly waits for the disk, and asks little of it.
    fn spawn_io(&self, task: Task);
    /// Queues a task that may keep a disk busy for a few milliseconds, such as a large write. Each
    /// [disk](crate::Disk::number_of) has its own queue.
    fn spawn_disk(&self, disk: usize, share: Share, task: Task);
    /// The same for a read, which never waits for a thread behind writes.
    fn spawn_read(&self, disk: usize, share: Share, task: Task);
    /// The number of large work's reads that run at once, which is enough to keep fast disks busy.
    fn reads(&self) -> usize;
    /// Opens a priority window, during which large work on the same disk pauses.
    fn open_window(&self) -> PriorityWindow;
    /// For this long, large work at a slow disk stays ready to give way after each window. Otherwise a
    /// window is taken to be a lone write of the catalog.
    fn expect_small_jobs(&self, _time: Duration) {}
    /// Zero while a priority window is open, and otherwise the time since this node last opened one.
    fn since_window(&self) -> Duration;
    /// How long large work's recent disk tasks took.
    fn disk_task_time(&self) -> Duration;
    /// How long work must wait before it reads more. This is how simulated reading takes time.
    fn reading_delay(&self) -> Duration {
        Duration::ZERO
    }
}

impl dyn Workers {
    /// Queues `work` at once, and gives a future of its result.
    pub fn compute<T, F>(&self, share: Share, work: F) -> impl Future<Output = T> + Send + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        let (task, result) = with_result(work);
        self.spawn_compute(share, task);
        result
    }

    /// Opens a priority window if the work is a small job's.
    pub fn window_for(&self, priority: Priority) -> Option<PriorityWindow> {
        priority.is_small().then(|| {
            self.expect_small_jobs(crate::priority::WARY);
            self.open_window()
        })
    }

    /// Waits out any priority window, up to a limit. A small job's work does not wait.
    pub async fn give_way(&self, priority: Priority, before: Before) {
        let delay = self.reading_delay();
        if !delay.is_zero() {
            sleep(delay).await;
        }
        if priority.is_small() {
            return;
        }
        for pause in pauses(before, self.disk_task_time(), || self.since_window().is_zero()) {
            sleep(pause).await;
        }
    }

    /// Starts `work` at once, and gives a future of its result.
    pub fn io<T, F>(&self, work: F) -> impl Future<Output = T> + Send + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        let (task, result) = with_result(work);
        self.spawn_io(task);
        result
    }

    /// Queues `work` for a turn at the disk at once, and gives a future of its result.
    pub fn disk<T, F>(
        &self,
        disk: usize,
        share: Share,
        work: F,
    ) -> impl Future<Output = T> + Send + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        let (task, result) = with_result(work);
        self.spawn_disk(disk, share, task);
        result
    }

    /// The same for `work` that reads.
    pub fn read<T, F>(
        &self,
        disk: usize,
        share: Share,
        work: F,
    ) -> impl Future<Output = T> + Send + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        let (task, result) = with_result(work);
        self.spawn_read(disk, share, task);
        result
    }
}

fn with_result<T, F>(work: F) -> (Task, impl Future<Output = T> + Send + use<T, F>)
where
    T: Send + 'static,
    F: FnOnce() -> T + Send + 'static,
{
    let ((sender, receiver), work) = (oneshot::channel(), panics::inherit(work));
    let task = Box::new(move || drop(sender.send(catch_unwind(AssertUnwindSafe(work)))));
    let result = async {
        match receiver.await {
            Ok(outcome) => outcome.unwrap_or_else(|panic| resume_unwind(panic)),
            // Only a simulated crash drops a task, and a dead node hears nothing more.
            Err(_) => std::future::pending().await,
        }
    };
    (task, result)
}
