//! The lab day: what small jobs and a whole-array job cost each other.

use std::{cell::Cell, fs, path::PathBuf};

use anyhow::{Context, Result};
use futures::FutureExt;
use halocline_core::{Schema, Step};
use serde_json::json;

use super::{Bench, Coverage, Operation, Space, median, rate, traffic::Traffic};
use crate::model::Job;

/// Runs of the whole-array job on its own.
const RUNS_ALONE: usize = 5;

#[derive(clap::Args)]
#[group(id = "day")]
pub struct Options {
    /// Small jobs a second
    #[arg(long, default_value_t = 20.0, value_parser = rate)]
    rate: f64,
    /// Small jobs in each of the two phases
    #[arg(long, value_name = "N", default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    jobs: u32,
    /// The whole-array job
    #[arg(long, default_value = "cumsum")]
    op: Operation,
    /// Also write the day's jobs to this file, as JSON, for another system to replay
    #[arg(long, value_name = "PATH")]
    save_schedule: Option<PathBuf>,
}

impl Options {
    pub(super) async fn run(&self, bench: &Bench<'_>) -> Result<()> {
        let (out, count, op) = (bench.out, self.jobs as usize, self.op);
        let step = op.step(&Schema::from(&bench.source.schema), true)?;
        let traffic = Traffic::new(bench, self.rate).await?;
        if let Some(path) = &self.save_schedule {
            let json = serde_json::to_vec(&traffic.arrivals(count).collect::<Vec<_>>())?;
            fs::write(path, json).with_context(|| format!("cannot write {}", path.display()))?;
        }

        let scratch = bench.name("whole");
        let space = Space::now(bench.client).await?;
        let (alone, last) = repeat(bench, &step, &scratch, |runs| runs == RUNS_ALONE).await?;
        bench.check(&step, &last).await?;
        bench.client.remove(&last.output, true).await?;
        space.regained(bench.client).await?;
        out.say(format_args!("\nWhole-array {op}, alone:  {}", summary(&alone)));

        let idle = traffic.idle(count).await?;
        out.say(format_args!("Small jobs, {} a second, alone:  {}", self.rate, idle.small));

        let (is_over, output) = (Cell::new(false), bench.kept(op).unwrap_or(scratch));
        let day = traffic.all(count).inspect(|_| is_over.set(true));
        let ((mut beside, last), played) =
            tokio::try_join!(repeat(bench, &step, &output, |_| is_over.get()), day)?;
        // The last run had the cluster to itself for a while.
        beside.truncate((beside.len() - 1).max(1));
        bench.check(&step, &last).await?;
        let busy = traffic.settle(played).await?;

        let slowdown = mean(&beside) / mean(&alone) - 1.0;
        let (p95, p99) =
            (busy.small.p95_ms / idle.small.p95_ms, busy.small.p99_ms / idle.small.p99_ms);
        out.say(format_args!(
            "\nAll together:\n  whole-array {op}:  {}\n  small jobs:  {}\n  jobs of 1 to 10%:  {}\n\n\
             The small jobs' p95 is {p95:.2}x and their p99 {p99:.2}x of that alone. \
             The whole-array job's mean time changed by {:+.0}%.",
            summary(&beside),
            busy.small,
            busy.medium,
            slowdown * 100.0,
        ));
        if bench.coverage != Coverage::None {
            let outputs = idle.outputs_checked + busy.outputs_checked + 2;
            out.say(format_args!("Every checked cell of {outputs} outputs equals the sequential reference, bit for bit."));
        }
        let failed = idle.small.failed + busy.small.failed + busy.medium.failed;
        let whole = json!({"op": op, "seconds_alone": alone, "seconds_beside": beside, "slowdown": slowdown});
        let report = json!({
            "setup": bench, "rate": self.rate, "idle": idle, "busy": busy, "whole_array": whole,
            "p95_ratio": p95, "p99_ratio": p99, "failed": failed,
        });
        out.show(&report, "");
        Ok(())
    }
}

/// Runs the step back to back, purging each output but the last. Returns the times, and that job.
async fn repeat(
    bench: &Bench<'_>,
    step: &Step,
    output: &str,
    is_done: impl Fn(usize) -> bool,
) -> Result<(Vec<f64>, Job)> {
    let mut times = Vec::new();
    loop {
        let (job, seconds) = bench.time(step, output).await?;
        times.push(seconds);
        if is_done(times.len()) {
            return Ok((times, job));
        }
        bench.client.remove(&job.output, true).await?;
    }
}

fn mean(values: &[f64]) -> f64 {
    values.iter().sum::<f64>() / values.len() as f64
}

fn summary(seconds: &[f64]) -> String {
    let (mean, median) = (mean(seconds), median(seconds.to_vec()));
    let longest = seconds.iter().copied().fold(0.0, f64::max);
    format!("mean {mean:.3}, median {median:.3}, max {longest:.3} s, of {}", seconds.len())
}
