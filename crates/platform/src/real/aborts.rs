//! A record of the jobs that a node had in hand whenever it aborted.
//!
//! A stack that overflows, or memory that runs out, aborts the process and cannot be contained. The
//! job that did it would do so again after each restart. Being killed from outside leaves no record,
//! since that says nothing about any job.

use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::CString,
    fs, io,
    os::unix::ffi::OsStrExt,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
};

use halocline_core::{JobId, Result, ensure};
use nix::sys::signal::{SigHandler, Signal, raise, signal};
use rustix::fs::{Mode, OFlags};

const NAME: &str = ".aborts";
/// One abort may have had nothing to do with the jobs that were there.
const MOST_ABORTS: usize = 2;
/// Each record has the ids of this many jobs: those that the node took up last.
const RECENT_JOBS: usize = 256;
const RECORD_BYTES: usize = RECENT_JOBS * size_of::<u64>();

pub(super) struct Aborts {
    /// For each job, how many earlier processes aborted with it.
    counts: BTreeMap<u64, usize>,
    recent: Arc<[AtomicU64; RECENT_JOBS]>,
    next: AtomicUsize,
}

impl Aborts {
    /// Reads the records in a node's folder, and adds one if this process aborts.
    pub fn watch(dir: &Path) -> io::Result<Self> {
        let (path, mut counts) = (dir.join(NAME), BTreeMap::new());
        for record in fs::read(&path).unwrap_or_default().chunks_exact(RECORD_BYTES) {
            let jobs =
                BTreeSet::from_iter(record.as_chunks().0.iter().map(|it| u64::from_le_bytes(*it)));
            jobs.into_iter().for_each(|job| *counts.entry(job).or_default() += 1);
        }
        let recent = Arc::new([const { AtomicU64::new(0) }; RECENT_JOBS]);
        let (path, jobs) = (CString::new(path.as_os_str().as_bytes())?, recent.clone());
        let write_record = move || {
            let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::APPEND;
            if let Ok(file) = rustix::fs::open(&*path, flags, Mode::RUSR | Mode::WUSR) {
                // A handler may be on a small stack, so the record is written one id at a time.
                for job in jobs.iter() {
                    _ = rustix::io::write(&file, &job.load(Relaxed).to_le_bytes());
                }
            }
            // Having a handler would otherwise let the process outlive a signal from outside.
            // SAFETY: the default action runs no code of ours.
            _ = unsafe { signal(Signal::SIGABRT, SigHandler::SigDfl) };
            _ = raise(Signal::SIGABRT);
        };
        // SAFETY: the handler only loads atomics and makes system calls that handlers may make. It
        // neither allocates nor locks, and cannot panic.
        unsafe { signal_hook_registry::register(Signal::SIGABRT as i32, write_record) }?;
        Ok(Self { counts, recent, next: AtomicUsize::new(0) })
    }

    /// See [`Host::take_up`](crate::Host::take_up).
    pub fn take_up(&self, JobId(job): JobId) -> Result<()> {
        ensure!(
            self.counts.get(&job).is_none_or(|&count| count < MOST_ABORTS),
            Internal,
            "a node has aborted {MOST_ABORTS} times while it worked on this job; its log says why"
        );
        if self.recent.iter().all(|recent| recent.load(Relaxed) != job) {
            self.recent[self.next.fetch_add(1, Relaxed) % RECENT_JOBS].store(job, Relaxed);
        }
        Ok(())
    }
}
