//! `bench`: timings of a running cluster, with every answer checked.
//!
//! Every job runs with reuse off, and is timed from submit to committed. All that a benchmark
//! makes has a name with its own prefix, and is purged at the end, however it ends. Only what
//! `--keep` names is left.

mod check;
mod cost;
mod data;
mod day;
mod limit;
mod load;
mod operation;
mod part;
mod pieces;
mod record;
mod schedule;
mod space;
mod traffic;
mod waits;
mod whole;

use std::time::Instant;

use anyhow::Result;
pub use check::{Check, Coverage};
pub use data::generate;
use halocline_core::{Region, Step};
pub use operation::Operation;
use serde::Serialize;
use space::{Space, purge_all};

use crate::{
    client::{Client, committed},
    interrupt::Interrupt,
    model::{ArrayInfo, Job, Submit},
    output::Output,
};

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    whole: whole::Options,
    #[command(flatten)]
    data: data::Data,
}

#[derive(clap::Subcommand)]
enum Command {
    /// A lab's day: many users' small jobs, first alone and then beside a whole-array job
    Day {
        #[command(flatten)]
        day: day::Options,
        #[command(flatten)]
        data: data::Data,
    },
    /// Keep up a lab's jobs and reads for a given time, and record how each fared
    Load {
        #[command(flatten)]
        load: load::Options,
        #[command(flatten)]
        data: data::Data,
    },
    /// Compare an output with the sequential reference, or one machine's part of it
    Check(part::Options),
    /// Measure the disks, the network, and the limit of a job on an existing array
    Limit(limit::Options),
}

/// What every benchmark runs on.
#[derive(Serialize)]
struct Bench<'a> {
    #[serde(skip)]
    client: &'a Client,
    #[serde(skip)]
    out: Output,
    /// Starts the name of everything that this benchmark makes.
    #[serde(skip)]
    prefix: &'a str,
    /// Starts the names of what is left at the end, if anything is.
    #[serde(skip)]
    keep: Option<&'a str>,
    #[serde(skip)]
    coverage: Coverage,
    /// Those that are alive.
    nodes: usize,
    copies: u32,
    seed: u64,
    source: ArrayInfo,
}

impl Arguments {
    pub async fn run(self, client: &Client, out: Output) -> Result<()> {
        match &self.command {
            None => {
                measure(client, out, &self.data, async |bench| self.whole.run(bench).await).await
            }
            Some(Command::Day { day, data }) => {
                measure(client, out, data, async |bench| day.run(bench).await).await
            }
            Some(Command::Load { load, data }) => {
                let client = &client.clone().with_retry_timeout(load::PATIENCE);
                measure(client, out, data, async |bench| load.run(bench).await).await
            }
            Some(Command::Check(part)) => part.run(client, out).await,
            Some(Command::Limit(limit)) => limit.run(client, out).await,
        }
    }
}

async fn measure(
    client: &Client,
    out: Output,
    data: &data::Data,
    benchmark: impl AsyncFnOnce(&Bench<'_>) -> Result<()>,
) -> Result<()> {
    let prefix = &format!("bench-{:08x}-", fastrand::u32(..));
    let measure = async { benchmark(&data.prepare(client, prefix, out).await?).await };
    let (space, mut interrupt) = (Space::now(client).await?, Interrupt::catch()?);
    let measured = interrupt.or(measure).await;
    let tidied = interrupt.or(purge_all(client, prefix)).await;
    measured??;
    tidied??;
    if data.keep.is_some() { Ok(()) } else { interrupt.or(space.regained(client)).await? }
}

impl Bench<'_> {
    fn name(&self, part: impl std::fmt::Display) -> String {
        format!("{}{part}", self.prefix)
    }

    /// The name under which an operation's last output is left, if it is.
    fn kept(&self, op: Operation) -> Option<String> {
        self.keep.map(|name| format!("{name}-{op}"))
    }

    fn whole(&self) -> Region {
        Region::of_shape(&self.source.schema.shape)
    }

    /// Runs a step on the whole source. Returns the committed job, and the seconds that it took.
    async fn time(&self, step: &Step, output: &str) -> Result<(Job, f64)> {
        let request = without_reuse(&self.source, vec![step.clone()], output);
        let start = Instant::now();
        let job = self.client.run(&request).await?;
        let seconds = start.elapsed().as_secs_f64();
        committed(&job)?;
        Ok((job, seconds))
    }

    /// Checks the output of [`Bench::time`], and returns the share of its cells that were compared.
    async fn check(&self, step: &Step, job: &Job) -> Result<f64> {
        let (source, output) = (&self.source, committed(job)?);
        Check { source, window: &self.whole(), step, output }.run(self.client, self.coverage).await
    }
}

fn without_reuse(source: &ArrayInfo, steps: Vec<Step>, output: &str) -> Submit {
    Submit { reuse: false, ..Client::request(source, steps, output) }
}

/// A rate of jobs a second.
fn rate(text: &str) -> Result<f64, &'static str> {
    let rate = text.parse().ok().filter(|rate| (0.1..=10_000.0).contains(rate));
    rate.ok_or("give 0.1 to 10000 jobs a second")
}

fn median(mut values: Vec<f64>) -> f64 {
    values.sort_by(f64::total_cmp);
    values[(values.len() - 1) / 2].midpoint(values[values.len() / 2])
}
