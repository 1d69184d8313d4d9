//! Priority windows on a real disk.
//!
//! Nodes with sibling folders share a disk, so a window must show in all their processes. It is an
//! advisory read lock on their parent folder, over the bytes numbered by the coming milliseconds.
//! Such a lock blocks nobody, writes nothing, ends with its process, and lapses if the process is
//! stopped.

use std::{
    fs::File,
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use nix::{
    fcntl::{FcntlArg, fcntl},
    libc,
};
use parking_lot::Mutex;

use super::{now_ms, pieces::DiskSlots};
use crate::{
    Before, Priority,
    priority::{DISK_PAUSE_FACTOR, LONGEST_WINDOW, QUICK_DISK_TASK, WARY, pauses},
};

/// About how many large tasks share a busy disk, and so how much quicker one is in a slot.
const TASKS_AT_ONCE: u32 = 4;

pub(super) struct Windows {
    folder: PathBuf,
    /// The same folder, for looking at its locks.
    handle: File,
    /// A moving average of how long large work's disk tasks take.
    usual: Mutex<Duration>,
    /// When this node last opened a window, or had a medium job at the disk.
    opened: Mutex<Option<Instant>>,
    /// Until when small or medium jobs are expected.
    expected_until: Mutex<Option<Instant>>,
    /// The medium jobs' disk tasks that have not ended.
    medium_tasks: AtomicUsize,
    /// Until when an urgent repair's next task is expected.
    repairing_until: Mutex<Option<Instant>>,
}

impl Windows {
    /// The windows on the disk that holds a node's folder.
    pub fn new(root: &Path) -> io::Result<Self> {
        let device = root.metadata()?.dev();
        let is_shared = |parent: &&Path| {
            File::open(parent).and_then(|it| it.metadata()).is_ok_and(|it| it.dev() == device)
        };
        let folder = root.parent().filter(is_shared).unwrap_or(root).to_owned();
        let (usual, opened, expected_until, medium_tasks) = Default::default();
        Ok(Self {
            handle: File::open(&folder)?,
            folder,
            usual,
            opened,
            expected_until,
            medium_tasks,
            repairing_until: Mutex::default(),
        })
    }

    /// Opens a window, which lasts until the file is closed. A failure costs only speed.
    pub fn open(&self) -> io::Result<File> {
        *self.opened.lock() = Some(Instant::now());
        let file = File::open(&self.folder)?;
        fcntl(
            &file,
            FcntlArg::F_OFD_SETLK(&from_now(libc::F_RDLCK, LONGEST_WINDOW.as_millis() as i64)),
        )?;
        Ok(file)
    }

    fn is_open(&self) -> bool {
        let mut lock = from_now(libc::F_WRLCK, 1);
        let asked = fcntl(&self.handle, FcntlArg::F_OFD_GETLK(&mut lock));
        asked.is_ok() && i32::from(lock.l_type) != libc::F_UNLCK
    }

    /// See [`Workers::since_window`](crate::Workers::since_window).
    pub fn since_last(&self) -> Duration {
        if self.is_open() {
            return Duration::ZERO;
        }
        self.opened.lock().map_or(Duration::MAX, |began| began.elapsed())
    }

    /// See [`Workers::disk_task_time`](crate::Workers::disk_task_time).
    pub fn disk_task_time(&self) -> Duration {
        *self.usual.lock()
    }

    /// See [`Workers::expect_small_jobs`](crate::Workers::expect_small_jobs).
    pub fn expect_more(&self, time: Duration) {
        let mut until = self.expected_until.lock();
        *until = Some(Instant::now() + time).max(*until);
    }

    /// Whether another window is likely to open soon.
    fn is_wary(&self) -> bool {
        let since = self.since_last();
        since.is_zero() || since < WARY && Some(Instant::now()) < *self.expected_until.lock()
    }

    /// Counts a medium job's disk task as waiting, until it has been [run](Self::run_disk_task).
    pub fn expect_medium_task(&self) {
        *self.opened.lock() = Some(Instant::now());
        self.expect_more(WARY);
        self.medium_tasks.fetch_add(1, Relaxed);
    }

    /// Has large work leave a slow disk free for an urgent repair's next task. That waits for other nodes,
    /// and would otherwise find the disk's queue full again.
    pub fn expect_repair(&self) {
        let usual = self.disk_task_time();
        if usual > QUICK_DISK_TASK {
            *self.repairing_until.lock() =
                Some(Instant::now() + LONGEST_WINDOW.min(TASKS_AT_ONCE * usual));
        }
    }

    fn has_medium_work(&self) -> bool {
        self.medium_tasks.load(Relaxed) > 0 || Some(Instant::now()) < *self.repairing_until.lock()
    }

    /// Gives way to more urgent work, runs a disk task, and notes how long that took.
    pub fn run_disk_task(
        self: &Arc<Self>,
        priority: Priority,
        slots: &DiskSlots,
        work: impl FnOnce(),
    ) {
        let (windows, usual) = (self.clone(), self.disk_task_time());
        let give_way = move |limit: Duration| {
            let has_medium = || !priority.is_medium() && windows.has_medium_work();
            let is_wanted = || has_medium() || windows.is_open();
            pauses(Before::DiskTask, limit / DISK_PAUSE_FACTOR, is_wanted).for_each(thread::sleep);
        };
        let patience = usual * DISK_PAUSE_FACTOR;
        let time = if usual > QUICK_DISK_TASK && self.is_wary() {
            TASKS_AT_ONCE * slots.run(patience.min(LONGEST_WINDOW), give_way, work)
        } else {
            give_way(patience);
            let start = Instant::now();
            work();
            start.elapsed()
        };
        self.medium_tasks.fetch_sub(priority.is_medium().into(), Relaxed);
        let mut usual = self.usual.lock();
        *usual = (*usual * 31 + time) / 32;
    }
}

fn from_now(kind: i32, ms: i64) -> libc::flock {
    libc::flock {
        l_type: kind as i16,
        l_whence: libc::SEEK_SET as i16,
        l_start: now_ms() as i64,
        l_len: ms,
        l_pid: 0,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn node(parent: &Path, name: &str) -> Windows {
        std::fs::create_dir_all(parent.join(name)).unwrap();
        Windows::new(&parent.join(name)).unwrap()
    }

    #[test]
    fn a_window_shows_to_siblings_alone_and_lapses() {
        let dir = tempfile::tempdir().unwrap();
        let [a, b, stranger] = ["one/a", "one/b", "two/c"].map(|name| node(dir.path(), name));
        // A busy machine may let a window lapse before it is seen.
        assert!((0..100).any(|_| a.open().is_ok_and(|_window| a.is_open() && b.is_open())));
        assert!(!b.is_open());

        let _window = a.open().unwrap();
        assert!(!stranger.is_open());
        thread::sleep(LONGEST_WINDOW + Duration::from_millis(1));
        assert!(!b.is_open());
    }

    #[test]
    fn a_window_leaves_a_node_wary_only_while_small_jobs_are_expected() {
        let dir = tempfile::tempdir().unwrap();
        let windows = node(dir.path(), "a");
        drop(windows.open().unwrap());
        assert!(!windows.is_wary());
        windows.expect_more(1000 * WARY);
        // A busy machine may let the wariness pass before it is seen.
        assert!((0..100).any(|_| windows.open().map(drop).is_ok() && windows.is_wary()));
    }

    #[test]
    fn large_work_goes_on_under_an_endless_window() {
        let dir = tempfile::tempdir().unwrap();
        let windows = Arc::new(node(dir.path(), "a"));
        let endless = File::open(dir.path()).unwrap();
        fcntl(&endless, FcntlArg::F_OFD_SETLK(&from_now(libc::F_RDLCK, 1 << 40))).unwrap();
        let mut done = 0;
        for _ in 0..10 {
            windows.run_disk_task(Priority::Large, &DiskSlots::new(1), || {
                thread::sleep(Duration::from_micros(500));
                done += 1;
            });
        }
        assert!(done == 10 && windows.is_open());
    }
}
