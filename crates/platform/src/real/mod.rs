//! The machine that the process runs on.

mod aborts;
mod cached;
mod disk;
mod fair;
mod folders;
mod machine;
mod memory;
pub(crate) mod pieces;
mod uncached;
mod windows;
mod workers;

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use halocline_core::{Error, JobId, Result};
use nix::sys::{
    resource::{UsageWho, getrusage},
    time::TimeValLike,
};

pub use self::{
    folders::mount_of, machine::machine_id, memory::memory_bytes, workers::CATALOG_THREAD,
};
use crate::{Arbiter, Host, Network, Platform, Usage, disks};

/// The unit in which Linux counts a process's reads from disk.
const SECTOR_BYTES: u64 = 512;

/// The platform of a node that keeps its data in `dirs` and computes on `threads` threads.
///
/// The folders are made if need be, and stay locked against other nodes while the disk is in use.
/// `prepare` sees each before anything is written to it. It may refuse the start, or find that this
/// one folder has failed.
pub fn platform<E: From<Error>>(
    dirs: &[PathBuf],
    threads: usize,
    network: Arc<dyn Network>,
    arbiter: Arbiter,
    mut prepare: impl FnMut(&Path) -> Result<io::Result<()>, E>,
) -> Result<Platform, E> {
    let workers = Arc::new(workers::Threads::new(threads, dirs.len()));
    let mut given = folders::lock(dirs, &workers)?;
    for (it, dir) in given.iter_mut().zip(dirs).filter(|(it, _)| it.disk.is_ok()) {
        if let Err(cause) = prepare(dir)? {
            it.disk = Err(cause.to_string());
        }
    }
    let first = given.iter().position(|it| it.disk.is_ok());
    let first = &dirs[first.ok_or_else(|| disks::none_usable(&given))?];
    let first = std::path::absolute(first).map_err(Error::from)?;
    workers.keep_windows_at(&first).map_err(Error::from)?;
    let host = Arc::new(System(aborts::Aborts::watch(&first).map_err(Error::from)?));
    Ok(Platform {
        disk: disks::join(given, &*host, folders::together, arbiter)?,
        host,
        discards: <_>::default(),
        disk_meter: workers.meter.clone(),
        network,
        workers,
    })
}

fn now_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

struct System(aborts::Aborts);

impl Host for System {
    fn now_ms(&self) -> u64 {
        now_ms()
    }

    fn memory_bytes(&self) -> u64 {
        memory_bytes()
    }

    fn usage(&self) -> Usage {
        let used = getrusage(UsageWho::RUSAGE_SELF).expect("a process may ask about itself");
        let cpu = used.user_time() + used.system_time();
        Usage {
            cpu: Duration::from_micros(cpu.num_microseconds() as u64),
            disk_bytes_read: used.block_reads() as u64 * SECTOR_BYTES,
        }
    }

    fn take_up(&self, job: JobId) -> Result<()> {
        self.0.take_up(job)
    }

    fn random(&self) -> u64 {
        getrandom::u64().expect("the operating system gives random numbers")
    }
}
