//! One node's process: a tokio runtime of its own, whose clock moves only when it is stepped.
//!
//! Dropping the runtime kills every task, and not stepping it pauses them all.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use halocline_core::Result;
use halocline_engine::Engine;
use tokio::{
    runtime::{Builder, RngSeed, Runtime, UnhandledPanic},
    time::{advance, sleep},
};

/// Virtual time passes only while all tasks wait, so a task that spins would stop it for ever.
const POLLS_IN_A_STEP: u32 = 2_000_000;

pub struct Process {
    pub runtime: Runtime,
    /// Set once it has started, or has refused to.
    pub engine: Arc<OnceLock<Result<Engine>>>,
    pub paused: bool,
    /// The time up to which it has run.
    clock: Duration,
    polls: Arc<AtomicU32>,
}

impl Process {
    pub fn new(seed: u64, now: Duration) -> Self {
        let polls = Arc::new(AtomicU32::new(0));
        let counter = polls.clone();
        let runtime = Builder::new_current_thread()
            .enable_time()
            .start_paused(true)
            // Tokio draws lots for the order in which a watch channel wakes its readers.
            .rng_seed(RngSeed::from_bytes(&seed.to_le_bytes()))
            .unhandled_panic(UnhandledPanic::ShutdownRuntime)
            .on_before_task_poll(move |task| {
                let spins = counter.fetch_add(1, Relaxed) > POLLS_IN_A_STEP;
                assert!(!spins, "the task spawned at {} never waits", task.spawned_at());
            })
            .build()
            .expect("a runtime with no I/O can always be built");
        Self { runtime, engine: Arc::default(), paused: false, clock: now, polls }
    }

    pub fn step(&mut self, now: Duration, tick: Duration) {
        if self.paused {
            return;
        }
        self.polls.store(0, Relaxed);
        let missed = now - self.clock;
        self.runtime.block_on(async {
            if !missed.is_zero() {
                advance(missed).await;
            }
            sleep(tick).await;
        });
        self.clock = now + tick;
    }
}

impl Drop for Process {
    /// A runtime drops its tasks in an order that depends on earlier runs in this program, and other
    /// nodes would see its calls end in that order. One last step lets the crash end them first.
    fn drop(&mut self) {
        if !std::thread::panicking() {
            self.paused = false;
            self.step(self.clock, Duration::from_millis(1));
        }
        // An engine's destructors spawn tasks, which needs a runtime.
        let _inside = self.runtime.enter();
        drop(std::mem::take(&mut self.engine));
    }
}
