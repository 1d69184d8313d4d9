//! Giving memory back to the machine once a node has gone quiet, or nears its `--memory`.
//!
//! Freed memory is kept while there is work, because fresh pages are slow. The allocator returns
//! it only in the course of later work, so an idle node would keep its peak for ever. What it keeps
//! can be as much again as is in use, and no budget counts it (journal/memory.md).

use std::{
    cell::Cell,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use futures::future::join;
use halocline_engine::Engine;
use halocline_platform::Buffer;
use mimalloc::sys::mi_option_purge_delay;
use rustix::time::{ClockId, clock_gettime};
use tokio::time::{sleep, timeout};

use super::settings::EMPTY_NODE_BYTES;

const PERIOD: Duration = Duration::from_secs(10);
/// Less CPU time than this in a period is no more than heartbeats take.
const QUIET: Duration = Duration::from_millis(500);
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A node is short of memory once it is this near its limit, since it grows on for a while.
const LEAST_MARGIN_BYTES: u64 = 80 << 20;

/// Without a few unused buffers, every read and message would fault in its pages.
const LEAST_POOL_BYTES: usize = 8 << 20;

/// Raised to ask every thread to give back what it has freed.
static ROUND: AtomicU64 = AtomicU64::new(0);

/// `memory_bytes` is the node's `--memory`.
pub(super) async fn watch(engine: Engine, memory_bytes: u64) {
    let outside = AtomicU64::new(outside_bytes());
    let margin = LEAST_MARGIN_BYTES.max(memory_bytes / 8);
    let is_short = || resident_bytes() + margin > outside.load(Relaxed) + memory_bytes;
    let keeping = keep_nothing_when_short(&engine, (memory_bytes / 8) as usize, is_short);
    join(shrink_when_quiet(&engine, &outside), keeping).await;
}

/// Has freed memory given back at once while the node is short of it, or has work that is larger than
/// its budget. Huge pages are then refused too, since one byte in use holds a whole one.
/// At other times the pool of buffers may keep `pool_bytes`.
async fn keep_nothing_when_short(engine: &Engine, pool_bytes: usize, is_short: impl Fn() -> bool) {
    // With the allocator's own delay of a second, each job faulted in the pages of the last.
    let usual = PERIOD.as_millis() as _;
    mimalloc::option_set(mi_option_purge_delay, usual);
    let shortage = || async {
        while timeout(LOOK_EVERY, engine.oversized_work()).await.is_err() && !is_short() {}
    };
    loop {
        Buffer::keep_unused(pool_bytes);
        shortage().await;
        Buffer::keep_unused(pool_bytes.min(LEAST_POOL_BYTES));
        let were_allowed = allow_huge_pages(false);
        mimalloc::collect(true);
        mimalloc::option_set(mi_option_purge_delay, 0);
        while timeout(PERIOD, shortage()).await.is_ok() {}
        mimalloc::option_set(mi_option_purge_delay, usual);
        allow_huge_pages(were_allowed);
    }
}

/// Shrinks the node after each quiet period, and notes what it then holds `outside` its `--memory`.
async fn shrink_when_quiet(engine: &Engine, outside: &AtomicU64) {
    let mut has_shrunk = false;
    loop {
        let before = cpu_time();
        sleep(PERIOD).await;
        let is_quiet = cpu_time() - before < QUIET;
        if is_quiet {
            if has_shrunk {
                outside.store(outside_bytes(), Relaxed);
            }
            engine.shrink();
            ROUND.fetch_add(1, Relaxed);
        }
        has_shrunk = is_quiet;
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

/// Zero if the system does not say.
fn resident_bytes() -> u64 {
    let counts = std::fs::read_to_string("/proc/self/statm").unwrap_or_default();
    let pages = counts.split(' ').nth(1).and_then(|it| it.parse::<u64>().ok());
    pages.unwrap_or(0) * page_bytes()
}

/// What a node at rest holds for its catalog and its lists of bricks.
fn outside_bytes() -> u64 {
    resident_bytes().saturating_sub(EMPTY_NODE_BYTES)
}

fn page_bytes() -> u64 {
    // SAFETY: It takes and gives only integers.
    unsafe { libc::sysconf(libc::_SC_PAGESIZE) as u64 }
}

/// Says whether they were allowed before.
#[cfg(target_os = "linux")]
fn allow_huge_pages(is_allowed: bool) -> bool {
    let (refusal, unused) = (libc::c_ulong::from(!is_allowed), libc::c_ulong::MIN);
    // SAFETY: Both calls take and give only integers.
    unsafe {
        let were_allowed =
            libc::prctl(libc::PR_GET_THP_DISABLE, unused, unused, unused, unused) == 0;
        libc::prctl(libc::PR_SET_THP_DISABLE, refusal, unused, unused, unused);
        were_allowed
    }
}

#[cfg(not(target_os = "linux"))]
fn allow_huge_pages(_: bool) -> bool {
    false
}
