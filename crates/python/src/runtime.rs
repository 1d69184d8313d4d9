//! Running the client's futures for a Python thread.

use std::{
    panic::AssertUnwindSafe,
    process,
    sync::{Mutex, PoisonError},
    time::Duration,
};

use futures::FutureExt;
use halocline_core::{Error, error};
use pyo3::prelude::*;
use tokio::{runtime::Runtime, time::timeout};

/// The most threads that receive. Others decode.
const THREADS: usize = 8;
/// How long a Ctrl-C may go unnoticed.
const SIGNAL_INTERVAL: Duration = Duration::from_millis(50);

/// Runs a future on this thread, without the GIL. A Ctrl-C drops the future, and is raised.
/// So does the end of the thread's patience, which `halocline._patience` keeps.
pub fn run<T: Send>(py: Python<'_>, work: impl Future<Output = PyResult<T>> + Send) -> PyResult<T> {
    let runtime = runtime(py)?;
    let _inside = runtime.enter();
    let mut work = Box::pin(AssertUnwindSafe(work).catch_unwind());
    loop {
        if let Ok(ended) = py.detach(|| runtime.block_on(timeout(SIGNAL_INTERVAL, &mut work))) {
            let panicked = || error!(Internal, "the Rust client has panicked; please report it");
            return ended.unwrap_or_else(|_| Err(exception(panicked())));
        }
        if let Err(interrupt) = py.check_signals().and_then(|()| check_patience(py)) {
            // Dropping an export waits for its last writes.
            py.detach(|| drop(work));
            return Err(interrupt);
        }
    }
}

fn check_patience(py: Python<'_>) -> PyResult<()> {
    py.import("halocline._patience")?.call_method0("check").map(drop)
}

/// The exception in `halocline.errors` for an error of this kind.
pub fn exception(Error { kind, message, .. }: Error) -> PyErr {
    let kind = serde_json::to_value(kind).expect("plain data always serialises");
    Python::attach(|py| {
        let class = py.import("halocline.errors")?.getattr("BY_KIND")?.get_item(kind.as_str())?;
        Ok(PyErr::from_value(class.call1((message,))?))
    })
    .unwrap_or_else(|failure| failure)
}

struct Started {
    pid: u32,
    runtime: &'static Runtime,
}

/// This process's runtime, which never ends. A forked process has none of its parent's threads, so
/// it starts its own. Python forks only with the GIL, so never while the lock here is held.
fn runtime(_: Python<'_>) -> PyResult<&'static Runtime> {
    static STARTED: Mutex<Option<Started>> = Mutex::new(None);
    let (mut started, pid) =
        (STARTED.lock().unwrap_or_else(PoisonError::into_inner), process::id());
    if let Some(own) = started.as_ref().filter(|started| started.pid == pid) {
        return Ok(own.runtime);
    }
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(cores.min(THREADS)).max_blocking_threads(cores.max(4));
    let runtime = &*Box::leak(Box::new(builder.thread_name("halocline").enable_all().build()?));
    *started = Some(Started { pid, runtime });
    Ok(runtime)
}
