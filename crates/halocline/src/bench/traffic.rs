//! Submitting a schedule, and timing each job.
//!
//! The loop is open: a job is submitted when it is due, whether or not earlier ones have ended, and
//! its wait counts from then. A job that fails has waited for ever.

use std::{pin::pin, sync::Arc, time::Duration};

use anyhow::Result;
use futures::{FutureExt, future::try_join_all};
use halocline_core::{IndexRange, Pick, Region, Schema, Step};
use serde::Serialize;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep_until, timeout},
};

use super::{
    Bench, Check, Coverage, Operation, Space, purge_all,
    schedule::{Arrival, Schedule, USERS},
    waits::Waits,
    without_reuse,
};
use crate::{
    client::{Client, committed},
    model::{ArrayInfo, Submit},
};

/// A job that takes longer, or that finds this many others in flight, has failed.
const LONGEST_WAIT: Duration = Duration::from_secs(120);
const IN_FLIGHT: usize = 4096;
/// The outputs of one phase that are compared with the reference.
const CHECKED: usize = 40;

/// A lab's users, and the arrays that they read.
pub struct Traffic<'a> {
    bench: &'a Bench<'a>,
    pub users: Vec<Client>,
    /// A job's output: the last tenth of the source, filled.
    pub earlier: ArrayInfo,
    rate: f64,
}

/// How some jobs fared.
#[derive(Serialize)]
pub struct Phase {
    pub small: Waits,
    pub medium: Waits,
    pub seconds: f64,
    pub outputs_checked: usize,
}

/// A job's wait and output, or why it failed.
type Outcome = Result<(Duration, ArrayInfo), String>;

impl<'a> Traffic<'a> {
    pub(super) async fn new(bench: &'a Bench<'a>, rate: f64) -> Result<Self> {
        let user = |index| async move {
            let token = bench.client.create_token(&format!("bench-user-{index:02}")).await?;
            let user = bench.client.for_token(&token.token)?;
            // Connect now, so that no handshake is timed.
            user.status().await.map(|_| user)
        };
        let users = try_join_all((0..USERS).map(user)).await?;
        let schema = Schema::from(&bench.source.schema);
        let steps =
            vec![isel(&schema.dims, &recent(&schema)), Operation::Ffill.step(&schema, false)?];
        let job = bench.client.compute(&bench.source, steps, &bench.name("earlier")).await?;
        Ok(Self { bench, users, earlier: committed(&job)?.clone(), rate })
    }

    /// The day's first `count` small jobs, and nothing else.
    pub async fn idle(&self, count: usize) -> Result<Phase> {
        let arrivals = self.schedule().filter(|arrival| arrival.is_small).take(count);
        let space = Space::now(self.bench.client).await?;
        let phase = self.settle(self.submit(arrivals, std::future::pending()).await?).await?;
        space.regained(self.bench.client).await?;
        Ok(phase)
    }

    /// The day's small jobs, for as long as `work` runs.
    pub async fn during<T>(&self, work: impl Future<Output = T>) -> Result<(T, Phase)> {
        let (done, until) = tokio::sync::oneshot::channel::<()>();
        let work = work.inspect(|_| drop(done));
        // The day opens with an arrival, so that even a short run has one.
        let opening = self.schedule().next().map(|first| first.at).unwrap_or_default();
        let arrivals = self.schedule().filter(|arrival| arrival.is_small);
        let arrivals = arrivals.map(|arrival| Arrival { at: arrival.at - opening, ..arrival });
        let (result, played) = tokio::join!(work, self.submit(arrivals, until.map(drop)));
        Ok((result, self.settle(played?).await?))
    }

    /// The day's jobs of all sizes, until `count` small ones have arrived.
    pub fn arrivals(&self, count: usize) -> impl Iterator<Item = Arrival> {
        let mut small = 0;
        self.schedule().take_while(move |arrival| {
            small += usize::from(arrival.is_small);
            small <= count
        })
    }

    /// Submits all of [`Traffic::arrivals`].
    pub async fn all(&self, count: usize) -> Result<Played> {
        self.submit(self.arrivals(count), std::future::pending()).await
    }

    pub fn schedule(&self) -> Schedule {
        let Bench { source, seed, .. } = self.bench;
        Schedule::new(&Schema::from(&source.schema), &self.earlier.schema.shape, self.rate, *seed)
    }

    fn work(&self, arrival: &Arrival) -> Result<(&ArrayInfo, Step)> {
        let source = if arrival.is_on_earlier { &self.earlier } else { &self.bench.source };
        Ok((source, arrival.operation.step(&Schema::from(&source.schema), false)?))
    }

    /// The job for an arrival, which is the day's `number`th.
    pub fn request(&self, arrival: &Arrival, number: usize) -> Result<Submit> {
        let (source, step) = self.work(arrival)?;
        let steps = vec![isel(&source.schema.dims, &arrival.window), step];
        Ok(without_reuse(source, steps, &self.bench.name(format_args!("job-{number}"))))
    }

    /// Compares an arrival's output with the reference.
    pub async fn check(&self, arrival: &Arrival, output: &ArrayInfo) -> Result<f64> {
        let (source, step) = self.work(arrival)?;
        let check = Check { source, window: &arrival.window, step: &step, output };
        check.run(self.bench.client, self.bench.coverage).await
    }

    /// The same for the earlier output.
    pub async fn check_earlier(&self) -> Result<f64> {
        let (source, schema) = (&self.bench.source, Schema::from(&self.bench.source.schema));
        let (window, step) = (&recent(&schema), &Operation::Ffill.step(&schema, false)?);
        let check = Check { source, window, step, output: &self.earlier };
        check.run(self.bench.client, self.bench.coverage).await
    }

    async fn submit(
        &self,
        arrivals: impl Iterator<Item = Arrival>,
        until: impl Future<Output = ()>,
    ) -> Result<Played> {
        let (start, mut until) = (Instant::now(), pin!(until));
        let (room, mut tasks) = (Arc::new(Semaphore::new(IN_FLIGHT)), tokio::task::JoinSet::new());
        for (number, arrival) in arrivals.enumerate() {
            let (request, due) = (self.request(&arrival, number)?, start + arrival.at);
            tokio::select! {
                biased;
                () = &mut until => break,
                () = sleep_until(due) => {}
            }
            let (user, room) = (self.users[arrival.user].clone(), room.clone());
            tasks.spawn(async move { (arrival, one(&user, &request, &room, due).await) });
        }
        let jobs = tasks.join_all().await;
        Ok(Played { jobs, seconds: start.elapsed().as_secs_f64() })
    }

    /// Checks a sample of the outputs, and purges them all.
    pub async fn settle(&self, Played { jobs, seconds }: Played) -> Result<Phase> {
        let outputs =
            jobs.iter().filter_map(|(arrival, outcome)| Some((arrival, &outcome.as_ref().ok()?.1)));
        let checked = if self.bench.coverage == Coverage::None { 0 } else { CHECKED };
        let sample = fastrand::choose_multiple(outputs, checked);
        for &(arrival, output) in &sample {
            self.check(arrival, output).await?;
        }
        purge_all(self.bench.client, &self.bench.name("job-")).await?;
        let waits = |small| {
            let outcomes = jobs.iter().filter(|(arrival, _)| arrival.is_small == small);
            Waits::of(outcomes.map(|(_, outcome)| outcome.as_ref().map(|(wait, _)| *wait)))
        };
        Ok(Phase {
            small: waits(true),
            medium: waits(false),
            seconds,
            outputs_checked: sample.len(),
        })
    }
}

/// Jobs that have ended, and whose outputs are still there.
pub struct Played {
    jobs: Vec<(Arrival, Outcome)>,
    seconds: f64,
}

async fn one(user: &Client, request: &Submit, room: &Semaphore, due: Instant) -> Outcome {
    let _slot = room.try_acquire().map_err(|_| format!("{IN_FLIGHT} jobs were in flight"))?;
    let ended = timeout(LONGEST_WAIT, user.run(request)).await;
    let ended = ended.map_err(|_| format!("a job took over {LONGEST_WAIT:?}"))?;
    let output = ended.and_then(|job| committed(&job).cloned()).map_err(|error| error.message)?;
    Ok((due.elapsed(), output))
}

/// The last tenth of an array.
fn recent(schema: &Schema) -> Region {
    let (time, whole) = (schema.time_axis(), Region::of_shape(&schema.region.shape()));
    whole.with(time, whole.len(time) * 9 / 10..whole.len(time))
}

fn isel(dims: &[String], window: &Region) -> Step {
    let range = |cells: &std::ops::Range<u64>| IndexRange {
        start: Some(cells.start as i64),
        stop: Some(cells.end as i64),
    };
    Step::Isel {
        ranges: dims.iter().cloned().zip(window.0.iter().map(range).map(Pick::Range)).collect(),
    }
}
