//! A lab's jobs and reads beside whole-array jobs, kept up for a given time whatever goes wrong.
//!
//! It judges no wait. Each job, read and check goes to a [`Record`], as does the cluster's status.

use std::{cell::RefCell, path::PathBuf, time::Duration};

use anyhow::{Result, anyhow, ensure};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use halocline_core::{Digest, Region, Schema};
use serde_json::json;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, sleep_until, timeout},
};

use super::{
    Bench, Operation, Space, rate,
    record::Record,
    schedule::{Arrival, Schedule},
    traffic::Traffic,
    without_reuse,
};
use crate::{
    client::{Client, committed},
    model::{ArrayInfo, Job, Ranges, Submit},
    node::duration,
};

/// How long a call is repeated while no node answers it. That outlasts a power cut.
pub const PATIENCE: Duration = Duration::from_secs(300);
/// A job that takes longer has failed.
const LONGEST_WAIT: Duration = Duration::from_secs(900);
const BETWEEN_STATUSES: Duration = Duration::from_millis(500);
/// The boxes that are read, and the most cells in each.
const BOXES: usize = 200;
const BOX_CELLS: u64 = 1 << 16;
/// Of so many outputs, one is kept until the end and checked then. Another is checked at once, unless
/// the client is busy with so many checks.
const KEPT_ONE_IN: usize = 50;
const CHECKED_ONE_IN: usize = 10;
const CHECKS_AT_ONCE: usize = 2;

#[derive(clap::Args)]
#[group(id = "load")]
pub struct Options {
    /// How long jobs and reads go on arriving
    #[arg(long = "for", value_name = "TIME", value_parser = duration)]
    time: Duration,
    /// The file to write, with a line of JSON for each job, read, check and status
    #[arg(long, value_name = "PATH")]
    record: PathBuf,
    /// Small jobs a second
    #[arg(long, default_value_t = 5.0, value_parser = rate)]
    rate: f64,
    /// Reads a second
    #[arg(long, value_name = "RATE", default_value_t = 10.0, value_parser = rate)]
    reads: f64,
    /// The whole-array jobs, which take turns
    #[arg(long, value_delimiter = ',', default_value = "cumsum,ffill,cummax,smooth")]
    ops: Vec<Operation>,
}

struct Load<'a> {
    bench: &'a Bench<'a>,
    traffic: Traffic<'a>,
    record: Record,
    start: Instant,
    time: Duration,
    checks: Semaphore,
    kept: RefCell<Vec<(Arrival, ArrayInfo)>>,
}

/// A box, and the hash that it had before the load began.
struct Known<'a> {
    array: &'a ArrayInfo,
    cells: Region,
    hash: Digest,
}

impl Options {
    pub(super) async fn run(&self, bench: &Bench<'_>) -> Result<()> {
        let (record, traffic) =
            (Record::create(&self.record)?, Traffic::new(bench, self.rate).await?);
        let earlier = traffic.earlier.clone();
        let know = |arrival: Arrival| {
            let array = if arrival.is_on_earlier { &earlier } else { &bench.source };
            let cells = corner(&arrival.window);
            async move {
                let hash = Digest::of(&bench.client.read(array, &cells).await?);
                anyhow::Ok(Known { array, cells, hash })
            }
        };
        let boxes = stream::iter(traffic.schedule().take(BOXES)).map(know).buffered(16);
        let boxes: Vec<_> = boxes.try_collect().await?;

        let (start, time) = (Instant::now(), self.time);
        let (checks, kept) = (Semaphore::new(CHECKS_AT_ONCE), RefCell::default());
        let load = Load { bench, traffic, record, start, time, checks, kept };
        load.record.add("start", start, json!(time.as_secs_f64()), Ok(json!(bench)))?;
        let (jobs, reads) = (load.run_jobs(), load.read_boxes(&boxes, self.reads));
        tokio::try_join!(jobs, reads, load.run_whole_jobs(&self.ops), load.watch())?;
        load.check_kept().await?;

        let (lines, failures) = (load.record.lines.get(), load.record.failures.get());
        ensure!(failures == 0, "{failures} of the lines in {} are errors", self.record.display());
        bench.out.show(&json!({"lines": lines}), format_args!("Nothing failed in {lines} lines."));
        Ok(())
    }
}

impl Load<'_> {
    /// Serves each arrival when it is due, whether or not earlier ones have ended.
    async fn play(
        &self,
        schedule: Schedule,
        serve: impl AsyncFn(usize, Arrival, Instant) -> Result<()>,
    ) -> Result<()> {
        let arrivals = schedule.take_while(|arrival| arrival.at < self.time).enumerate();
        let due = stream::iter(arrivals).then(async |(number, arrival)| {
            let due = self.start + arrival.at;
            sleep_until(due).await;
            Ok((number, arrival, due))
        });
        due.try_for_each_concurrent(None, |(number, arrival, due)| serve(number, arrival, due))
            .await
    }

    async fn run_jobs(&self) -> Result<()> {
        self.play(self.traffic.schedule(), async |number, arrival, due| {
            let (user, request) =
                (&self.traffic.users[arrival.user], self.traffic.request(&arrival, number)?);
            let kind = if arrival.is_small { "small" } else { "medium" };
            let Some(job) = self.run_job(kind, user, &request, due).await? else { return Ok(()) };
            let output = committed(&job)?;
            if number % KEPT_ONE_IN == 1 && arrival.is_small {
                self.kept.borrow_mut().push((arrival, output.clone()));
                return Ok(());
            }
            if number.is_multiple_of(CHECKED_ONE_IN)
                && let Ok(_turn) = self.checks.try_acquire()
            {
                self.check(output, self.traffic.check(&arrival, output)).await?;
            }
            self.purge(output).await
        })
        .await
    }

    async fn run_whole_jobs(&self, ops: &[Operation]) -> Result<()> {
        let (Bench { client, source, .. }, name) = (self.bench, self.bench.name("whole"));
        let space = Space::now(client).await?;
        for op in ops.iter().cycle().take_while(|_| self.start.elapsed() < self.time) {
            let step = op.step(&Schema::from(&source.schema), true)?;
            let request = without_reuse(source, vec![step.clone()], &name);
            if let Some(job) = self.run_job("whole", client, &request, Instant::now()).await? {
                self.check(committed(&job)?, self.bench.check(&step, &job)).await?;
                self.purge(committed(&job)?).await?;
            }
            // The disks may not have room for two outputs. If the cluster is silent, `watch` says so.
            space.regained(client).await.ok();
        }
        Ok(())
    }

    /// None unless it committed.
    async fn run_job(
        &self,
        kind: &str,
        user: &Client,
        request: &Submit,
        due: Instant,
    ) -> Result<Option<Job>> {
        let ended = async {
            let ended = timeout(LONGEST_WAIT, user.run(request)).await;
            let job = ended.map_err(|_| anyhow!("a job took over {LONGEST_WAIT:?}"))??;
            committed(&job)?;
            anyhow::Ok(job)
        };
        let (job, saw) = match ended.await {
            Ok(job) => {
                let Job { id, user, protection, stats, .. } = &job;
                let saw = json!({"id": id, "user": user, "protection": protection, "stats": stats});
                (Some(job), Ok(saw))
            }
            Err(error) => (None, Err(error)),
        };
        self.record.add(kind, due, json!(request), saw)?;
        Ok(job)
    }

    async fn read_boxes(&self, boxes: &[Known<'_>], rate: f64) -> Result<()> {
        let Bench { source, seed, .. } = self.bench;
        let schedule =
            Schedule::new(&Schema::from(&source.schema), &source.schema.shape, rate, !seed);
        self.play(schedule, async |_, arrival, due| {
            // A few boxes are far busier than the rest.
            let Known { array, cells, hash } =
                &boxes[(fastrand::f64().powi(3) * boxes.len() as f64) as usize];
            let saw = async {
                let found = self.traffic.users[arrival.user].read(array, cells).await?;
                ensure!(Digest::of(&found) == *hash, "the box had other cells at the start");
                Ok(json!(found.len()))
            };
            let sent = json!({"name": array.name, "box": Ranges::from(cells).to_string()});
            self.record.add("read", due, sent, saw.await)
        })
        .await
    }

    async fn watch(&self) -> Result<()> {
        while self.start.elapsed() < self.time {
            let due = Instant::now();
            let saw = self.bench.client.status().await.map(|it| {
                json!({
                    "data_losses_tolerable": it.data_losses_tolerable,
                    "groups_unavailable": it.groups_unavailable,
                    "repair_bytes": it.repair_bytes,
                    "move_bytes": it.move_bytes,
                    "alive": it.nodes.iter().filter(|node| node.alive).count(),
                    "leader": it.nodes.iter().find(|node| node.leader).map(|node| &node.url),
                })
            });
            self.record.add("status", due, json!(null), saw.map_err(Into::into))?;
            sleep(BETWEEN_STATUSES).await;
        }
        Ok(())
    }

    /// What was committed during the load must have outlasted it.
    async fn check_kept(&self) -> Result<()> {
        for some in self.kept.take().chunks(CHECKS_AT_ONCE) {
            let checks =
                some.iter().map(|(it, output)| self.check(output, self.traffic.check(it, output)));
            try_join_all(checks).await?;
        }
        self.check(&self.traffic.earlier, self.traffic.check_earlier()).await
    }

    async fn check(
        &self,
        output: &ArrayInfo,
        check: impl Future<Output = Result<f64>>,
    ) -> Result<()> {
        let due = Instant::now();
        let share = Box::pin(check).await.map(|share| json!(share));
        self.record.add("check", due, json!(output.name), share)
    }

    async fn purge(&self, output: &ArrayInfo) -> Result<()> {
        let due = Instant::now();
        let purged = self.bench.client.remove(&output.name, true).await;
        self.record.add(
            "purge",
            due,
            json!(output.name),
            purged.map(|()| json!(null)).map_err(Into::into),
        )
    }
}

/// The far corner of a window, with at most [`BOX_CELLS`].
fn corner(window: &Region) -> Region {
    let mut corner = window.clone();
    while corner.cells() > BOX_CELLS {
        let longest = corner.0.iter_mut().max_by_key(|cells| cells.end - cells.start);
        let longest = longest.expect("it has cells");
        longest.start = longest.start.midpoint(longest.end);
    }
    corner
}
