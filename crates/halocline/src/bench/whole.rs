//! Whole-array jobs, against the floor.

use std::fmt;

use anyhow::Result;
use halocline_core::{ErrorKind, Schema};
use serde::Serialize;
use serde_json::json;

use super::{Bench, Coverage, Operation, Space, median, rate, traffic::Traffic, waits::Waits};
use crate::model::{FloorRun, Stats};

/// Small jobs that are timed on the idle cluster, to compare with.
const IDLE_JOBS: usize = 100;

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
    /// Do not measure the floor
    #[arg(long)]
    no_floor: bool,
    /// Measure the floor with direct writes only. Buffered ones are usually far slower
    #[arg(long, conflicts_with = "no_floor")]
    direct_floor: bool,
}

#[derive(Serialize)]
struct Speed {
    seconds: f64,
    /// Input, in millions of bytes.
    mb_per_second_per_node: f64,
    floor_multiple: Option<f64>,
}

#[derive(Serialize)]
struct Run {
    op: Operation,
    #[serde(flatten)]
    speed: Speed,
    /// Bytes between nodes, and bytes written in all copies, as shares of the input.
    sent_share: f64,
    written_share: f64,
    checked_share: f64,
    small_jobs: Option<Waits>,
    stats: Stats,
}

impl Options {
    pub(super) async fn run(&self, bench: &Bench<'_>) -> Result<()> {
        let out = bench.out;
        let (floor, ways) = if self.no_floor {
            Default::default()
        } else {
            floor(bench, self.direct_floor).await?
        };
        let (mut traffic, mut idle) = (None, None);
        if let Some(rate) = self.small_jobs {
            let traffic = traffic.insert(Traffic::new(bench, rate).await?);
            let waits = idle.insert(traffic.idle(IDLE_JOBS).await?.small);
            out.say(format_args!("Small jobs, {rate} a second, on the idle cluster: {waits}"));
        }
        out.say("\nJOB     RUN      SECONDS  MB/S A NODE  X FLOOR     SENT  WRITTEN  CHECKED  MEDIAN NODE  SLOWEST NODE");
        let (mut runs, mut medians) = (Vec::new(), serde_json::Map::new());
        for &op in &self.ops {
            let mut seconds = Vec::new();
            for number in 1..=self.repeats {
                let kept = bench.kept(op).filter(|_| number == self.repeats);
                let run = self.once(bench, op, kept, floor, traffic.as_ref()).await?;
                out.say(format_args!("{op:6}  {number:<6}{run}"));
                seconds.push(run.speed.seconds);
                runs.push(run);
            }
            let speed = Speed::new(bench, median(seconds), floor);
            if self.repeats > 1 {
                out.say(format_args!("{op:6}  median{speed}"));
            }
            medians.insert(op.to_string(), json!(speed));
        }
        out.say("\nMB/s is of input. Sent (between nodes) and written (all copies) are shares of the input.");
        if bench.coverage != Coverage::None {
            out.say("Every checked cell equals the sequential reference, bit for bit.");
        }
        let floor =
            floor.map(|seconds| json!({"best": Speed::new(bench, seconds, None), "ways": ways}));
        let report = json!({
            "setup": bench, "floor": floor, "runs": runs, "medians": medians, "idle_small_jobs": idle,
        });
        out.show(&report, "");
        Ok(())
    }

    async fn once(
        &self,
        bench: &Bench<'_>,
        op: Operation,
        kept: Option<String>,
        floor: Option<f64>,
        traffic: Option<&Traffic<'_>>,
    ) -> Result<Run> {
        let step = op.step(&Schema::from(&bench.source.schema), true)?;
        let output = &kept.clone().unwrap_or(bench.name("whole"));
        let space = Space::now(bench.client).await?;
        let ((job, seconds), small_jobs) = match traffic {
            None => (bench.time(&step, output).await?, None),
            Some(traffic) => {
                let (timed, phase) = traffic.during(bench.time(&step, output)).await?;
                (timed?, Some(phase.small))
            }
        };
        let checked_share = bench.check(&step, &job).await?;
        if kept.is_none() {
            bench.client.remove(output, true).await?;
            space.regained(bench.client).await?;
        }
        let share = |name| {
            job.stats.counts.get(name).map_or(0.0, |&n| n as f64 / bench.source.bytes as f64)
        };
        let (sent_share, written_share) = (share("bytes_sent"), share("bytes_written"));
        let speed = Speed::new(bench, seconds, floor);
        Ok(Run {
            op,
            speed,
            sent_share,
            written_share,
            checked_share,
            small_jobs,
            stats: job.stats,
        })
    }
}

/// The seconds of the best way to read the source and write every copy, and all the ways.
async fn floor(bench: &Bench<'_>, direct_only: bool) -> Result<(Option<f64>, Vec<FloorRun>)> {
    let floor = match bench.client.floor(&bench.source, direct_only).await {
        Err(refusal) if refusal.kind == ErrorKind::Denied => {
            bench.out.say("The floor is not measured, because it needs the administrator's token.");
            return Ok(Default::default());
        }
        floor => floor?,
    };
    bench.out.say("Floor: read the source, and write every copy, uncompressed and synced");
    for way in &floor.runs {
        let kind = if way.direct { "direct" } else { "buffered" };
        let rate = Speed::new(bench, way.seconds, None).mb_per_second_per_node;
        let best = if way.seconds == floor.seconds { " (best)" } else { "" };
        let (writers, seconds) = (way.writers, way.seconds);
        let middle = median(way.node_seconds.clone());
        bench.out.say(format_args!(
            "  {kind:8}  writers: {writers:<2}  {seconds:7.3} s  {rate:6.0} MB/s a node  median node: {middle:.3} s{best}"
        ));
    }
    Ok((Some(floor.seconds), floor.runs))
}

impl Speed {
    fn new(bench: &Bench<'_>, seconds: f64, floor: Option<f64>) -> Self {
        let mb_per_second_per_node = bench.source.bytes as f64 / 1e6 / bench.nodes as f64 / seconds;
        Self { seconds, mb_per_second_per_node, floor_multiple: floor.map(|floor| seconds / floor) }
    }
}

impl fmt::Display for Speed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let multiple = self.floor_multiple.map_or("-".into(), |multiple| format!("{multiple:.2}"));
        write!(f, "{:10.3}{:13.0}{multiple:>9}", self.seconds, self.mb_per_second_per_node)
    }
}

impl fmt::Display for Run {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [sent, written, checked] =
            [self.sent_share, self.written_share, self.checked_share].map(|share| share * 100.0);
        write!(f, "{}{sent:8.2}%{written:8.0}%{checked:8.2}%", self.speed)?;
        let [middle, slowest] = ["median_node", "slowest_node"]
            .map(|phase| self.stats.seconds.get(phase).copied().unwrap_or_default());
        write!(f, "{middle:13.3}{slowest:14.3}")?;
        self.small_jobs.iter().try_for_each(|waits| write!(f, "  small: {waits}"))
    }
}
