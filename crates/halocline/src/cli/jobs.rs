//! Following a job to its end, and the commands about jobs.

use std::time::Duration;

use anyhow::{Context, Result};
use halocline_core::{Protect, Region, error};

use super::{Shown, arrays::origin};
use crate::{
    client::{Client, committed},
    interrupt::Interrupt,
    model::{Job, JobState, Origin, Progress, Ranges, Submit},
    output::{Output, Unit, by_dim, counted, headed, join, size, table, time},
};

/// The time between two looks at a job's progress.
const TICK: Duration = Duration::from_millis(250);
/// The boxes of unfinished chunks that fit on a screen. JSON has them all.
const BOXES: usize = 20;

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the newest jobs
    Jobs {
        /// How many
        #[arg(long, default_value_t = 100, value_name = "N")]
        limit: usize,
    },
    /// Show one job
    Job {
        /// Its id
        id: u64,
        /// Wait until it ends, and exit with 0 only if it committed
        #[arg(long)]
        wait: bool,
        /// Show where its time went: queued, in each phase, and on its slowest nodes
        #[arg(long, conflicts_with = "wait")]
        explain: bool,
    },
    /// Stop a job
    Cancel {
        /// Its id
        id: u64,
    },
    /// Run a job again on the same source version, reusing what it finished
    Resubmit {
        /// Its id
        id: u64,
        #[command(flatten)]
        running: Running,
    },
}

#[derive(clap::Args)]
pub struct Running {
    /// Print the job's id and return, without waiting for it
    #[arg(long)]
    detach: bool,
    /// Ignore all earlier work, for measuring
    #[arg(long)]
    pub no_reuse: bool,
}

#[derive(Clone, clap::Args)]
pub struct Trust {
    /// Share earlier tiles unread if they were written or checked so lately, as in 7d [default: the nodes' setting]
    #[arg(long, value_name = "TIME")]
    pub trust_checks_within: Option<String>,
}

impl Running {
    /// A small job ends within this wait, and so takes one round trip.
    pub fn first_wait(&self) -> Duration {
        if self.detach { Duration::ZERO } else { TICK }
    }

    /// Runs a job. It says why its output has its protection, unless that is copies, unasked.
    pub async fn submit(&self, client: &Client, request: &Submit, out: Output) -> Result<()> {
        let job = client.submit(request, self.first_wait()).await?;
        if self.detach {
            return self.finish(client, job, out).await;
        }
        let job = watch(client, job, out).await?;
        conclude(&job, out)?;
        let has_parity = committed(&job)?.protection == Protect::Parity;
        if let Some(why) = job.protection.filter(|_| has_parity || !request.protect.is_auto()) {
            out.say(format_args!("It has {why}."));
        }
        Ok(())
    }

    pub async fn finish(&self, client: &Client, job: Job, out: Output) -> Result<()> {
        if !self.detach {
            return follow(client, job, out).await;
        }
        out.show(&job, job.id);
        Ok(())
    }
}

impl Command {
    pub async fn run(self, client: &Client, out: Output) -> Result<()> {
        match self {
            Self::Jobs { limit } => {
                let jobs = client.jobs(limit).await?;
                let headings = ["JOB", "STATE", "USER", "SUBMITTED", "OUTPUT", "REQUEST"];
                out.show(&jobs, headed(headings, jobs.iter().map(row)));
            }
            Self::Job { id, explain: true, .. } => {
                let explanation = client.explain_job(id).await?;
                out.show(&explanation, super::explain::text(&explanation));
            }
            Self::Job { id, wait, .. } => {
                let job = client.job(id, Duration::ZERO).await?;
                if wait {
                    return follow(client, job, out).await;
                }
                out.show(&job, details(&job));
            }
            Self::Cancel { id } => {
                let job = client.cancel(id).await?;
                if job.state == JobState::Committed {
                    return Err(error!(Conflict, "job {id} has committed already").into());
                }
                out.show(&job, format_args!("Job {id} is {}.", state(&job)));
            }
            Self::Resubmit { id, running } => {
                let job = client.run_again(id, !running.no_reuse, running.first_wait()).await?;
                return running.finish(client, job, out).await;
            }
        }
        Ok(())
    }
}

/// Shows a job's progress until it ends, and then how it ended.
async fn follow(client: &Client, job: Job, out: Output) -> Result<()> {
    conclude(&watch(client, job, out).await?, out)
}

/// Shows a job's progress until it ends.
pub async fn watch(client: &Client, job: Job, out: Output) -> Result<Job> {
    let (id, bar) = (job.id, out.bar(Unit::Bricks, String::new(), 0));
    let draw = |job: &Job| {
        let Progress { stage, stages, bricks_done, bricks_total, place } = job.progress;
        let stage = match (place, stages) {
            (1.., _) => format!(", number {place} in the queue"),
            (0, 2..) => format!(", stage {} of {stages}", stage + 1),
            _ => String::new(),
        };
        bar.set_message(format!("job {id}{stage}"));
        bar.set_length(bricks_total);
        bar.set_position(bricks_done);
    };
    let every = if bar.is_hidden() { 80 * TICK } else { TICK };
    let watched = Interrupt::catch()?.or(client.watch(job, every, draw)).await;
    bar.finish_and_clear();
    let advice =
        || format!("job {id} goes on (see `halocline job {id}` and `halocline cancel {id}`)");
    Ok(watched.with_context(advice)??)
}

/// Shows how a job ended. It is an error unless the job committed.
pub fn conclude(job: &Job, out: Output) -> Result<()> {
    let array = committed(job).map_err(|mut failure| {
        out.show(job, "");
        // What was sent or read from files has no source version to run again.
        let can_resubmit = matches!(job.request, Origin::Derive { .. } | Origin::Generate { .. });
        if !job.unfinished.is_empty() && can_resubmit {
            let advice =
                format!("Once that is put right, `halocline resubmit {}` runs it again.", job.id);
            failure.message += &format!("\n{}\n{advice}", unfinished(job));
        }
        Shown(failure)
    })?;
    let count = |name| job.stats.counts.get(name).copied().unwrap_or(0);
    let reused = match count("chunks_reused") {
        0 => String::new(),
        reused => format!(", reusing {reused} of {}", counted(count("chunks_total"), "chunk")),
    };
    let (schema, took) = (&array.schema, seconds(job).unwrap_or(0.0));
    let what =
        format!("{} {}, {}", schema.dtype, by_dim(&schema.dims, &schema.shape), size(array.bytes));
    let text = format!(
        "Job {} committed {}@{} ({what}) in {took:.2} s{reused}.",
        job.id, array.name, array.version
    );
    out.show(job, text);
    Ok(())
}

fn seconds(job: &Job) -> Option<f64> {
    Some(job.ended_ms?.saturating_sub(job.submitted_ms) as f64 / 1e3)
}

fn state(job: &Job) -> String {
    if job.draft { "draft".into() } else { format!("{:?}", job.state).to_lowercase() }
}

fn unfinished(job: &Job) -> String {
    let chunks: u64 = job.unfinished.iter().map(|ranges| Region::from(ranges).cells()).sum();
    let line = |ranges: &Ranges| format!("\n  [{ranges}]");
    let more = match job.unfinished.len().saturating_sub(BOXES) {
        0 => String::new(),
        more => format!("\n  and {more} more, which `halocline job {} --json` lists", job.id),
    };
    let boxes = join(job.unfinished.iter().take(BOXES).map(line), "");
    format!(
        "{}, as half-open ranges of chunk indices:{boxes}{more}",
        counted(chunks, "unfinished chunk")
    )
}

fn row(job: &Job) -> [String; 6] {
    let (user, output) = (job.user.clone(), job.output.clone());
    [job.id.to_string(), state(job), user, time(job.submitted_ms), output, origin(&job.request)]
}

fn details(job: &Job) -> String {
    let Progress { stage, stages, bricks_done, bricks_total, place } = job.progress;
    let progress =
        format!("{bricks_done} of {bricks_total} bricks, in stage {} of {stages}", stage + 1);
    let names = ["job", "state", "user", "submitted", "output", "request"];
    let optional = [
        ("progress", (job.state == JobState::Running && bricks_total > 0).then_some(progress)),
        ("waiting", (place > 0).then(|| format!("number {place} in the queue"))),
        ("coordinator", job.coordinator.clone()),
        ("took", seconds(job).map(|seconds| format!("{seconds:.3} s"))),
        (
            "version",
            job.result.as_ref().filter(|_| !job.draft).map(|array| array.version.to_string()),
        ),
        ("protection", job.protection.clone()),
        ("error", job.error.as_ref().map(|failure| failure.message.clone())),
    ];
    let known = optional.into_iter().filter_map(|(name, value)| Some((name, value?)));
    let record =
        names.into_iter().zip(row(job)).chain(known).map(|(name, value)| [name.into(), value]);
    let counts = job.stats.counts.iter().map(|(name, count)| [name.clone(), count.to_string()]);
    let phases =
        job.stats.seconds.iter().map(|(name, s)| [format!("seconds.{name}"), format!("{s:.3}")]);
    let lines = table(record.chain(counts).chain(phases));
    if job.unfinished.is_empty() { lines } else { format!("{lines}\n{}", unfinished(job)) }
}
