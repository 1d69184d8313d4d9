//! The machine that the process runs on.

mod disk;
mod fair;
mod workers;

use std::{
    path::Path,
    sync::Arc,
    time::{SystemTime, UNIX_EPOCH},
};

use halocline_core::Result;

use crate::{Host, Network, Platform};

/// The platform of a node that keeps its data in `dir` and computes on `threads` threads.
///
/// The folder is made if need be, and stays locked against other nodes while its disk is in use.
pub fn platform(dir: &Path, threads: usize, network: Arc<dyn Network>) -> Result<Platform> {
    Ok(Platform {
        host: Arc::new(System),
        disk: Arc::new(disk::Folder::lock(dir)?),
        network,
        workers: Arc::new(workers::Threads::new(threads)),
    })
}

struct System;

impl Host for System {
    fn now_ms(&self) -> u64 {
        SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
    }

    fn random(&self) -> u64 {
        getrandom::u64().expect("the operating system gives random numbers")
    }
}
