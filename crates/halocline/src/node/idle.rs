//! Giving memory back to the machine once a node has gone quiet.
//!
//! Freed memory is kept while there is work, because fresh pages are slow. The allocator returns
//! it only in the course of later work, so an idle node would keep its peak for ever.

use std::{
    cell::Cell,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use halocline_engine::Engine;
use rustix::time::{ClockId, clock_gettime};
use tokio::time::sleep;

const PERIOD: Duration = Duration::from_secs(10);
/// Less CPU time than this in a period is no more than heartbeats take.
const QUIET: Duration = Duration::from_millis(500);

/// Raised to ask every thread to give back what it has freed.
static ROUND: AtomicU64 = AtomicU64::new(0);

/// Shrinks the node after each quiet period.
pub(super) async fn watch(engine: Engine) {
    loop {
        let before = cpu_time();
        sleep(PERIOD).await;
        if cpu_time() - before < QUIET {
            engine.shrink();
            ROUND.fetch_add(1, Relaxed);
        }
    }
}

/// For each async thread to call before it sleeps. Only a thread itself can trim its heap.
pub(super) fn trim_thread() {
    thread_local!(static TRIMMED: Cell<u64> = const { Cell::new(0) });
    let round = ROUND.load(Relaxed);
    if TRIMMED.replace(round) != round {
        mimalloc::collect(true);
    }
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is never negative")
}
