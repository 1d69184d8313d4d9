//! Whole-array jobs, read from disk and compared with the limit.

use std::fmt;

use anyhow::{Result, ensure};
use halocline_core::{ErrorKind, Schema, Step};
use serde::Serialize;
use serde_json::json;

use super::{
    Bench, Coverage, Operation, Space,
    cost::Cost,
    limit::{Hardware, Limit},
    median, rate,
    traffic::Traffic,
    waits::Waits,
};
use crate::{
    client::committed,
    model::{Job, Stats},
    output::{complain, size},
};

/// A job that shares its reading leaves each node with only a part of the source in its cache.
const WARMINGS: usize = 3;

/// Small jobs that are timed on the idle cluster, to compare with.
const IDLE_JOBS: usize = 100;
const HEADINGS: &str = "JOB     RUN      SECONDS  MB/S A NODE  X LIMIT  COPIES READ     WRITTEN        \
                        SENT  CPU MS/GIB  CHECKED  MEDIAN NODE  SLOWEST NODE";

#[derive(clap::Args)]
#[group(id = "whole")]
pub struct Options {
    /// The operations to time
    #[arg(long, value_delimiter = ',', default_value = "cumsum,ffill,cummax,smooth")]
    ops: Vec<Operation>,
    /// Runs of each
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    repeats: u32,
    /// Also submit this many small jobs a second during each run, and time them
    #[arg(long, value_name = "RATE", value_parser = rate)]
    small_jobs: Option<f64>,
    /// Load the source into the page cache first [default: drop it from there before each run]
    #[arg(long)]
    warm: bool,
    /// Do not measure the limit, the disks or the network
    #[arg(long, alias = "no-floor")]
    no_limit: bool,
    /// Has no effect, since the limit always uses direct writes
    #[arg(long, hide = true)]
    direct_floor: bool,
}

/// One benchmark's runs.
struct Timer<'a> {
    bench: &'a Bench<'a>,
    /// Whether the nodes will measure themselves for this user.
    is_admin: bool,
    /// Whether the source is dropped from the page cache before each run.
    evicts: bool,
    traffic: Option<Traffic<'a>>,
}

#[derive(Serialize)]
struct Speed {
    seconds: f64,
    /// Input, in millions of bytes.
    mb_per_second_per_node: f64,
    limit_multiple: Option<f64>,
}

#[derive(Serialize)]
struct Run {
    op: Operation,
    #[serde(flatten)]
    speed: Speed,
    #[serde(flatten)]
    cost: Option<Cost>,
    /// Bytes between nodes, and bytes written in all copies, as shares of the input.
    sent_share: f64,
    written_share: f64,
    checked_share: f64,
    /// The size of one stored copy of the output.
    output_bytes: u64,
    small_jobs: Option<Waits>,
    stats: Stats,
}

impl Options {
    pub(super) async fn run(&self, bench: &Bench<'_>) -> Result<()> {
        let (client, out) = (bench.client, bench.out);
        let timer = Timer::new(bench, self).await?;
        let mut hardware = None;
        if timer.is_admin && !self.no_limit {
            out.say(hardware.insert(Hardware::measure(client, &bench.source).await?));
        }
        let mut idle = None;
        if let Some((traffic, rate)) = timer.traffic.as_ref().zip(self.small_jobs) {
            timer.evict().await?;
            let waits = idle.insert(traffic.idle(IDLE_JOBS).await?.small);
            out.say(format_args!("Small jobs, {rate} a second, on the idle cluster: {waits}"));
        }

        out.say(format_args!("\n{HEADINGS}"));
        let (mut runs, mut medians, mut limits) = (Vec::new(), json!({}), json!({}));
        for &op in &self.ops {
            let (mut seconds, mut limit) = (Vec::new(), None);
            for number in 1..=self.repeats {
                let kept = bench.kept(op).filter(|_| number == self.repeats);
                let mut run = timer.once(op, kept).await?;
                // The limit depends on the size of the output, which the first run has just shown.
                if number == 1 && hardware.is_some() {
                    let measured = Limit::measure(client, &bench.source, run.output_bytes).await?;
                    out.say(format_args!("{op:6}  limit      {measured}"));
                    limit = Some(measured);
                }
                run.speed = Speed::new(bench, run.speed.seconds, limit.as_ref());
                out.say(format_args!("{op:6}  {number:<6}{run}"));
                seconds.push(run.speed.seconds);
                runs.push(run);
            }
            let speed = Speed::new(bench, median(seconds), limit.as_ref());
            if self.repeats > 1 {
                out.say(format_args!("{op:6}  median{speed}"));
            }
            medians[op.to_string()] = json!(speed);
            limits[op.to_string()] = json!(limit);
        }

        out.say("\nMB/s and CPU are for the uncompressed input. WRITTEN counts all copies.");
        if timer.evicts {
            out.say("Every run was cold: the nodes' kernels read the source from disk.");
        }
        if bench.coverage != Coverage::None {
            out.say("Every checked cell equals the sequential reference, bit for bit.");
        }
        let report = json!({
            "setup": bench, "cold": timer.evicts, "hardware": hardware, "limits": limits,
            "runs": runs, "medians": medians, "idle_small_jobs": idle,
        });
        out.show(&report, "");
        Ok(())
    }
}

impl<'a> Timer<'a> {
    async fn new(bench: &'a Bench<'a>, options: &Options) -> Result<Self> {
        let is_admin = match bench.client.node_usage().await {
            Ok(_) => true,
            Err(refusal) if refusal.kind == ErrorKind::Denied => false,
            Err(failure) => return Err(failure.into()),
        };
        if !is_admin {
            complain(
                "Without the administrator's token, the runs may not be cold, and neither the \
                 limit nor the nodes' use of disks and CPU is measured.",
            );
        }
        for _ in 0..if options.warm { WARMINGS } else { 0 } {
            // A maximum reads the whole source, and writes the least.
            let step = Operation::Cummax.step(&Schema::from(&bench.source.schema), true)?;
            let space = Space::now(bench.client).await?;
            let (job, _) = bench.time(&step, &bench.name("warming")).await?;
            bench.client.remove(&job.output, true).await?;
            space.regained(bench.client).await?;
        }
        let traffic = match options.small_jobs {
            Some(rate) => Some(Traffic::new(bench, rate).await?),
            None => None,
        };
        Ok(Self { bench, is_admin, evicts: is_admin && !options.warm, traffic })
    }

    async fn evict(&self) -> Result<()> {
        if self.evicts {
            self.bench.client.evict(&self.bench.source).await?;
        }
        Ok(())
    }

    /// Times one job and checks its answer. Its output is purged, unless it has a name to be `kept` under.
    async fn once(&self, op: Operation, kept: Option<String>) -> Result<Run> {
        let bench = self.bench;
        let step = op.step(&Schema::from(&bench.source.schema), true)?;
        let output = &kept.clone().unwrap_or(bench.name("whole"));
        let space = Space::now(bench.client).await?;
        self.evict().await?;
        let ((job, seconds, cost), small_jobs) = match &self.traffic {
            None => (self.time(&step, output).await?, None),
            Some(traffic) => {
                let (timed, phase) = traffic.during(self.time(&step, output)).await?;
                (timed?, Some(phase.small))
            }
        };
        if let Some(cost) = cost.as_ref().filter(|_| self.evicts) {
            ensure!(
                cost.is_cold,
                "{op} was not cold: the nodes' kernels read {} from disk, and a copy of the source \
                 is {}. Their file system may be in memory, or have a cache of its own. Move their \
                 folders to a disk, or pass --warm",
                size(cost.disk_bytes_read),
                size(bench.source.stored_bytes),
            );
        }
        let checked_share = bench.check(&step, &job).await?;
        if kept.is_none() {
            bench.client.remove(output, true).await?;
            space.regained(bench.client).await?;
        }
        let share = |name| count(&job.stats, name) as f64 / bench.source.bytes as f64;
        Ok(Run {
            op,
            speed: Speed::new(bench, seconds, None),
            cost,
            sent_share: share("bytes_sent"),
            written_share: share("bytes_written"),
            checked_share,
            output_bytes: committed(&job)?.stored_bytes,
            small_jobs,
            stats: job.stats,
        })
    }

    /// As [`Bench::time`], with the job's cost if the nodes will tell it.
    async fn time(&self, step: &Step, output: &str) -> Result<(Job, f64, Option<Cost>)> {
        let Bench { client, source, .. } = self.bench;
        if !self.is_admin {
            let (job, seconds) = self.bench.time(step, output).await?;
            return Ok((job, seconds, None));
        }
        let before = client.node_usage().await?;
        let (job, seconds) = self.bench.time(step, output).await?;
        let cost = Cost::between(&before, &client.node_usage().await?, source, &job);
        Ok((job, seconds, Some(cost)))
    }
}

fn count(stats: &Stats, name: &str) -> u64 {
    stats.counts.get(name).copied().unwrap_or(0)
}

/// A number with this many decimals, or a dash if it was not measured.
fn or_dash(number: Option<f64>, decimals: usize) -> String {
    number.map_or("-".into(), |number| format!("{number:.decimals$}"))
}

impl Speed {
    fn new(bench: &Bench<'_>, seconds: f64, limit: Option<&Limit>) -> Self {
        let mb_per_second_per_node = bench.source.bytes as f64 / 1e6 / bench.nodes as f64 / seconds;
        let limit_multiple = limit.map(|limit| seconds / limit.seconds);
        Self { seconds, mb_per_second_per_node, limit_multiple }
    }
}

impl fmt::Display for Speed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let multiple = or_dash(self.limit_multiple, 2);
        write!(f, "{:10.3}{:13.0}{multiple:>9}", self.seconds, self.mb_per_second_per_node)
    }
}

impl fmt::Display for Run {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let copies = or_dash(self.cost.as_ref().map(|cost| cost.copies_read), 2);
        let cpu = or_dash(self.cost.as_ref().map(|cost| cost.cpu_ms_per_gib), 0);
        let [written, sent] =
            ["bytes_written", "bytes_sent"].map(|name| size(count(&self.stats, name)));
        let checked = self.checked_share * 100.0;
        write!(f, "{}{copies:>13}{written:>12}{sent:>12}{cpu:>12}{checked:8.2}%", self.speed)?;
        let [middle, slowest] = ["median_node", "slowest_node"]
            .map(|phase| self.stats.seconds.get(phase).copied().unwrap_or_default());
        write!(f, "{middle:13.3}{slowest:14.3}")?;
        self.small_jobs.iter().try_for_each(|waits| write!(f, "  small: {waits}"))
    }
}
