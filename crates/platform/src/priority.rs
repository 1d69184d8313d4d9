//! Which work goes first. Every rule about that is in this module.
//!
//! Each piece of work carries a [`Share`], which names its user, its job and its [`Priority`].
//! Time is shared evenly between users, and then between each user's jobs. The priority decides the
//! rest:
//!
//! | | A large job, or background work | A medium job, or urgent repair | A small job |
//! |---|---|---|---|
//! | Cores | Threads that the kernel lets others interrupt | The same, with sixteen shares | Threads of its own |
//! | Disk | Pauses for a medium job, and during a priority window | Pauses during a window | Starts at once |
//! | Network | Copies are [throttled](Throttle) while either is about | Pauses during a window | Starts at once |
//!
//! While quick jobs run beside a long one, every link also [keeps its queues short](crate::Network::keep_queues_short).
//!
//! No size makes a job medium. It is one that has far less to do on a node than another has left.
//! Bytes do not show what a user's function costs, so one that runs for long loses its class on the cores.
//!
//! A *priority window* is open while a small job or the catalog is using the disk. A disk serves
//! requests in order, and a small job makes about twenty, one after another. If large work pauses,
//! the job waits for the disk's queue to drain once, and not for a full queue every time. Every
//! pause has a limit, so a flood of small jobs slows a large one but cannot starve it.

use std::{sync::OnceLock, time::Duration};

use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::{Instant, timeout},
};

use crate::Workers;

/// The class of a piece of work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Priority {
    /// The work of a large job, or background work such as a move.
    Large,
    /// A large job's work that other nodes are waiting for. It goes ahead of the rest of its job.
    LargeAwaited,
    /// The work of a job that has far less to do on this node than another has left, or an urgent repair.
    Medium,
    /// A medium job's work that other nodes are waiting for.
    MediumAwaited,
    /// The work of a job that is so small that it need not wait for large ones.
    Small,
    /// A small job's work that other nodes are waiting for. It goes ahead of the rest of its job.
    SmallAwaited,
}

/// A job that reads and writes no more than this on a node is done in a few turns.
const SMALL_BYTES: u64 = 16 << 20;
/// A job is medium if another has this many times its work left.
const FAR_MORE: u64 = 8;
/// The milliseconds of users' functions on a node after which a job's turns on the cores are at best
/// medium, and then large.
const FUNCTION_MS: [u64; 2] = [250, 4000];
/// A medium job gets this many times a large one's time on the cores.
pub(crate) const MEDIUM_SHARES: u32 = 16;

impl Priority {
    /// The class of a job that goes through so many `bytes` on a node. `most_left` gives the most
    /// that any other job has left there.
    pub fn of_job(bytes: u64, most_left: impl FnOnce() -> u64) -> Self {
        match bytes {
            ..=SMALL_BYTES => Self::Small,
            _ if bytes <= most_left() / FAR_MORE => Self::Medium,
            _ => Self::Large,
        }
    }

    /// Its class on the cores, once users' functions have run for so many milliseconds.
    pub(crate) fn after_functions(self, ms: u64) -> Self {
        let best = match FUNCTION_MS.partition_point(|&most| most < ms) {
            0 => Self::Small,
            1 => Self::Medium,
            _ => Self::Large,
        };
        self.min(if self.is_awaited() { best.awaited() } else { best })
    }

    /// Whether the work belongs to a medium job.
    pub fn is_medium(self) -> bool {
        matches!(self, Self::Medium | Self::MediumAwaited)
    }

    /// Whether the work belongs to a small job.
    pub fn is_small(self) -> bool {
        matches!(self, Self::Small | Self::SmallAwaited)
    }

    /// Whether other nodes are waiting for the work.
    pub fn is_awaited(self) -> bool {
        matches!(self, Self::LargeAwaited | Self::MediumAwaited | Self::SmallAwaited)
    }

    /// The class of the same job's work that other nodes are waiting for.
    pub fn awaited(self) -> Self {
        match self {
            Self::Large | Self::LargeAwaited => Self::LargeAwaited,
            Self::Medium | Self::MediumAwaited => Self::MediumAwaited,
            Self::Small | Self::SmallAwaited => Self::SmallAwaited,
        }
    }
}

/// Whose work a task is, and how soon it should run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Share {
    /// Any number that stands for the user.
    pub user: u64,
    /// Any number that stands for the job.
    pub job: u64,
    /// The class of the work.
    pub priority: Priority,
}

impl Share {
    /// The share of a user's work that belongs to no job, such as a read or a repair.
    pub const fn outside_jobs(user: u64) -> Self {
        Self { user, job: u64::MAX, priority: Priority::Large }
    }

    /// The same user and job, in another class.
    pub const fn with(self, priority: Priority) -> Self {
        Self { priority, ..self }
    }
}

/// Keeps a priority window open until it is dropped.
pub type PriorityWindow = Box<dyn Send + Sync>;

/// A window closes by itself after this long, since by then its job is not waiting for the disk.
pub(crate) const LONGEST_WINDOW: Duration = Duration::from_millis(250);
/// Work at the disk may pause for this many times the usual length of a large disk task, so a disk
/// that is quick anyway hardly pauses.
pub(crate) const DISK_PAUSE_FACTOR: u32 = 6;
/// Holding reads back idles the cores too. That is not worth it on a disk whose tasks are this quick.
pub(crate) const QUICK_DISK_TASK: Duration = Duration::from_millis(8);
/// Disk tasks stay paused this long after a window, to bridge the gaps between a small job's
/// submission, its bricks and its commit.
const DISK_LINGER: Duration = Duration::from_micros(1500);
/// The longest that one request of a copy pauses.
const COPY_PAUSE: Duration = Duration::from_millis(20);
/// Large work at a slow disk goes in short pieces until no window has opened for this long.
pub(crate) const WARY: Duration = Duration::from_secs(3);
/// Copies go at full speed once no window has opened for this long.
pub(crate) const CALM: Duration = Duration::from_secs(1);
/// The longest that a copy waits for its turn, which a request to a stalled peer may be holding.
const TURN_TIMEOUT: Duration = Duration::from_secs(1);
/// Other processes open windows too and cannot wake this one, so a paused task looks this often.
const THREAD_POLL: Duration = Duration::from_micros(500);
/// The same for an async task, whose timers count whole milliseconds.
const ASYNC_POLL: Duration = Duration::from_millis(1);

/// What some large work is about to do, which decides how long it pauses for a priority window.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Before {
    /// Taking a turn on a core that reads from the disk.
    Reading,
    /// Keeping the disk busy with a large write, a deletion or a read ahead.
    DiskTask,
    /// Asking another node for tiles, or sending them.
    Copying,
}

/// The sleeps with which large work waits out a priority window. There are none if no window is open.
///
/// `disk_task` is how long a large disk task usually takes. The caller sleeps for each item in
/// turn, on its thread or in the async runtime.
pub(crate) fn pauses(
    before: Before,
    disk_task: Duration,
    is_window_open: impl Fn() -> bool,
) -> impl Iterator<Item = Duration> {
    let limit = match before {
        Before::Reading if disk_task <= QUICK_DISK_TASK => Duration::ZERO,
        Before::Reading | Before::DiskTask => disk_task * DISK_PAUSE_FACTOR,
        Before::Copying => COPY_PAUSE,
    };
    let is_on_thread = before == Before::DiskTask;
    let poll = if is_on_thread { THREAD_POLL } else { ASYNC_POLL };
    let linger = if is_on_thread { DISK_LINGER } else { Duration::ZERO };
    let (start, mut last_open) = (Instant::now(), None);
    std::iter::from_fn(move || {
        if limit.is_zero() {
            return None;
        }
        let (is_open, now) = (is_window_open(), Instant::now());
        if is_open {
            last_open = Some(now);
        }
        let is_held = is_open || last_open.is_some_and(|then| now - then < linger);
        (is_held && now - start < limit).then_some(poll)
    })
}

/// Keeps a node's copies of large bricks out of the way of small jobs.
///
/// Bytes in flight cannot be overtaken, and the kernel moves them ahead of any thread. So while
/// small jobs are about, a node has only a few requests for tiles under way at a time.
#[derive(Default)]
pub struct Throttle {
    turns: OnceLock<Semaphore>,
}

impl Throttle {
    /// Waits until tiles may be asked for. Hold the result until they have arrived.
    pub async fn turn(
        &self,
        workers: &dyn Workers,
        priority: Priority,
    ) -> Option<SemaphorePermit<'_>> {
        if priority.is_small() || workers.since_window() >= CALM {
            return None;
        }
        let turns = self.turns.get_or_init(|| Semaphore::new(workers.cores() + 1));
        let turn = match priority.is_medium() {
            true => turns.try_acquire().ok(),
            false => timeout(TURN_TIMEOUT, turns.acquire()).await.ok().and_then(Result::ok),
        };
        workers.give_way(priority, Before::Copying).await;
        turn
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long work pauses for a window that is open for the first `open_ms`.
    async fn pause_ms(before: Before, disk_task_ms: u64, open_ms: u64) -> u128 {
        let start = Instant::now();
        let is_open = || start.elapsed() < Duration::from_millis(open_ms);
        for pause in pauses(before, Duration::from_millis(disk_task_ms), is_open) {
            tokio::time::advance(pause).await;
        }
        start.elapsed().as_millis()
    }

    #[tokio::test(start_paused = true)]
    async fn large_work_pauses_until_the_window_closes_or_its_limit_is_reached() {
        for before in [Before::Reading, Before::DiskTask, Before::Copying] {
            assert_eq!(pause_ms(before, 10, 0).await, 0);
        }
        assert_eq!(pause_ms(Before::Reading, 10, 5).await, 5);
        assert_eq!(pause_ms(Before::Reading, 10, 1000).await, 60);
        assert_eq!(pause_ms(Before::Copying, 10, 5).await, 5);
        assert_eq!(pause_ms(Before::Copying, 10, 1000).await, 20);
        assert_eq!(pause_ms(Before::DiskTask, 10, 5).await, 6);
        assert_eq!(pause_ms(Before::DiskTask, 10, 1000).await, 60);
    }

    #[tokio::test(start_paused = true)]
    async fn a_quick_disk_holds_back_its_tasks_briefly_and_reading_not_at_all() {
        assert_eq!(pause_ms(Before::DiskTask, 2, 1000).await, 12);
        assert_eq!(pause_ms(Before::Reading, 2, 1000).await, 0);
    }
}
