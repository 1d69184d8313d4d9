//! The machine that the process runs on.

mod aborts;
mod cached;
mod disk;
mod fair;
pub(crate) mod pieces;
mod stream;
mod windows;
mod workers;

use std::{
    path::Path,
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use halocline_core::{JobId, Result};
use nix::sys::{
    resource::{UsageWho, getrusage},
    time::TimeValLike,
};

use crate::{Host, Network, Platform, Usage, named::NamedDisk};

/// The unit in which Linux counts a process's reads from disk.
const SECTOR_BYTES: u64 = 512;

/// The platform of a node that keeps its data in `dir` and computes on `threads` threads.
///
/// The folder is made if need be, and stays locked against other nodes while its disk is in use.
pub fn platform(dir: &Path, threads: usize, network: Arc<dyn Network>) -> Result<Platform> {
    let folder = disk::Locked::new(dir)?;
    let workers = Arc::new(workers::Threads::new(threads, windows::Windows::new(&folder.root)?));
    Ok(Platform {
        host: Arc::new(System(aborts::Aborts::watch(&folder.root)?)),
        disk: Arc::new(NamedDisk(Arc::new(folder.disk(workers.clone())), workers.meter.clone())),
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

    #[cfg(target_os = "linux")]
    fn memory_bytes(&self) -> u64 {
        let machine = rustix::system::sysinfo();
        machine.totalram * u64::from(machine.mem_unit)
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
