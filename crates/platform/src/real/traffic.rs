//! Who may use a disk that serves requests in order, perhaps for several nodes.

use std::{
    fs::File,
    io,
    ops::Range,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use nix::{
    fcntl::{FcntlArg, fcntl},
    libc,
};
use parking_lot::Mutex;

pub fn knob(name: &str, default: u64) -> u64 {
    std::env::var(name).ok().and_then(|it| it.parse().ok()).unwrap_or(default)
}

const RUSH: i64 = 0;
const FLAG_MS: i64 = 250;

pub(super) struct Traffic {
    folder: PathBuf,
    watch: File,
    usual: Mutex<Duration>,
    slots: i64,
    k: u32,
    poll: Duration,
    linger: Duration,
}

fn lock(flag: i64, kind: i32, span: Range<i64>) -> libc::flock {
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as i64;
    libc::flock {
        l_type: kind as i16,
        l_whence: libc::SEEK_SET as i16,
        l_start: (flag << 48) + now + span.start,
        l_len: span.end - span.start,
        l_pid: 0,
    }
}

impl Traffic {
    pub fn new(root: &Path) -> io::Result<Self> {
        let device = root.metadata()?.dev();
        let parent = root.parent().filter(|it| it.metadata().is_ok_and(|it| it.dev() == device));
        let folder = parent.unwrap_or(root).to_owned();
        Ok(Self {
            watch: File::open(&folder)?,
            folder,
            usual: Mutex::default(),
            slots: knob("SLOTS", 0) as i64,
            k: knob("K", 4) as u32,
            poll: Duration::from_micros(knob("POLL", 500)),
            linger: Duration::from_micros(knob("LINGER", 1500)),
        })
    }

    fn raise(&self, flag: i64) -> Option<File> {
        let file = File::open(&self.folder).ok()?;
        fcntl(&file, FcntlArg::F_OFD_SETLK(&lock(flag, libc::F_RDLCK, 0..FLAG_MS))).ok()?;
        Some(file)
    }

    fn is_raised(&self, flag: i64) -> bool {
        let mut lock = lock(flag, libc::F_WRLCK, 0..1);
        fcntl(&self.watch, FcntlArg::F_OFD_GETLK(&mut lock)).is_ok()
            && i32::from(lock.l_type) != libc::F_UNLCK
    }

    pub fn rush(&self) -> Option<File> {
        self.raise(RUSH)
    }

    pub fn in_turn(&self, work: impl FnOnce()) {
        let (start, patience) = (Instant::now(), *self.usual.lock() * self.k);
        let mut rushed: Option<Instant> = None;
        let slot = loop {
            if start.elapsed() < patience && self.is_raised(RUSH) {
                rushed = Some(Instant::now());
            } else if rushed.is_none_or(|at| at.elapsed() > self.linger) {
                if self.slots == 0 {
                    break None;
                }
                if let Some(slot) = (1..=self.slots).find(|&slot| !self.is_raised(slot)) {
                    break self.raise(slot);
                }
            }
            thread::sleep(self.poll);
        };
        work();
        drop(slot);
        let time = rushed.unwrap_or(start).elapsed();
        let mut usual = self.usual.lock();
        *usual = (*usual * 31 + time) / 32;
    }
}
