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
use mimalloc::sys::mi_option_purge_delay;
use rustix::time::{ClockId, clock_gettime};
use tokio::time::{sleep, timeout};

const PERIOD: Duration = Duration::from_secs(10);
/// Less CPU time than this in a period is no more than heartbeats take.
const QUIET: Duration = Duration::from_millis(500);

/// Raised to ask every thread to give back what it has freed.
static ROUND: AtomicU64 = AtomicU64::new(0);

pub(super) async fn watch(engine: Engine) {
    futures::future::join(shrink_when_quiet(&engine), keep_nothing_when_short(&engine)).await;
}

/// Has freed memory given back at once while there is work that is larger than its budget, since
/// that work takes the room in which it would be kept.
async fn keep_nothing_when_short(engine: &Engine) {
    let usual = mimalloc::option_get(mi_option_purge_delay);
    loop {
        engine.oversized_work().await;
        mimalloc::collect(true);
        mimalloc::option_set(mi_option_purge_delay, 0);
        while timeout(PERIOD, engine.oversized_work()).await.is_ok() {}
        mimalloc::option_set(mi_option_purge_delay, usual);
    }
}

/// Shrinks the node after each quiet period.
async fn shrink_when_quiet(engine: &Engine) {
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
