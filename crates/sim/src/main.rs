//! Runs a range of seeds, or replays one with its log.

use std::{
    collections::BTreeSet,
    io,
    process::{Command, ExitCode},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    thread,
};

use clap::Parser;
use tracing_subscriber::EnvFilter;

/// Simulates whole clusters under faults.
#[derive(Parser)]
enum Arguments {
    /// Run many seeds, and list those that fail.
    Run {
        /// The number of seeds.
        count: u64,
        /// The first seed.
        #[arg(long, default_value_t = 0)]
        from: u64,
        /// How many to run at once [default: one for each core]
        #[arg(long)]
        jobs: Option<usize>,
        /// Make one node miscalculate.
        #[arg(long)]
        flawed: bool,
    },
    /// Run one seed, and print its log.
    Replay {
        /// The seed.
        seed: u64,
        /// What to log, such as `debug` or `info,openraft=debug`.
        #[arg(long, default_value = "info,openraft=off")]
        log: String,
        /// Make one node miscalculate.
        #[arg(long)]
        flawed: bool,
    },
}

fn main() -> io::Result<ExitCode> {
    match Arguments::parse() {
        Arguments::Replay { seed, log, flawed } => {
            let logger =
                tracing_subscriber::fmt().without_time().with_ansi(false).with_target(false);
            logger.with_env_filter(EnvFilter::new(log)).init();
            let run = if flawed { halocline_sim::run_flawed } else { halocline_sim::run };
            println!("{:?}", run(seed));
            Ok(ExitCode::SUCCESS)
        }
        Arguments::Run { count, from, jobs, flawed } => {
            let jobs = jobs.map_or_else(|| thread::available_parallelism().map(usize::from), Ok)?;
            let (next, mut failed) = (AtomicU64::new(from), BTreeSet::new());
            thread::scope(|scope| {
                let workers: Vec<_> =
                    (0..jobs).map(|_| scope.spawn(|| work(&next, from + count, flawed))).collect();
                workers.into_iter().try_for_each(|worker| {
                    worker
                        .join()
                        .expect("a worker does not panic")
                        .map(|seeds| failed.extend(seeds))
                })
            })?;
            println!("{} of {count} seeds failed: {failed:?}", failed.len());
            Ok(if failed.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
        }
    }
}

/// Each seed gets a process of its own, since a failed check may abort it. Gives those that fail.
fn work(next: &AtomicU64, end: u64, flawed: bool) -> io::Result<Vec<u64>> {
    let (program, mut failed) = (std::env::current_exe()?, Vec::new());
    loop {
        let seed = next.fetch_add(1, Relaxed);
        if seed >= end {
            return Ok(failed);
        }
        let mut replay = Command::new(&program);
        replay.args(["replay", &seed.to_string(), "--log=off"]).args(flawed.then_some("--flawed"));
        let run = replay.output()?;
        if !run.status.success() {
            let panic = String::from_utf8_lossy(&run.stderr);
            let cause: Vec<_> = panic.trim().lines().take(2).collect();
            println!("seed {seed}: {}", cause.join(" "));
            failed.push(seed);
        }
    }
}
