//! Seeing a job from its submission to its end. The coordinator never handles a cell.
//!
//! | Step | Module |
//! |---|---|
//! | Choose nodes for new cells, and record the job in the catalog | [`submit`], [`edit`], [`placement`], [`lists`] |
//! | Wait for its turn, run its stages, and commit | [`turns`], [`job`] |
//! | Say where a stage's inputs are, and who computes each shard | [`arrays`], [`precedent`], [`shards`] |
//! | Send each worker its assignment, and hear its reports | [`stage`], [`fan_out`] |
//! | Compare the workers' results, and replace those that fail | [`tally`] |
//! | Hear once more from each node that a commit cites | [`roll_call`] |
//! | Find the inputs that are lost | [`losses`] |
//! | Judge each worker, and count the job's attempts | [`roll`], [`attempts`] |
//! | Hold what it writes against its user's quota | [`quota`] |
//! | Tell clients how the job stands | [`observers`], [`watch`], [`inspect`] |
//!
//! The coordinator holds nothing that matters: the job is in the catalog, and the work is on the
//! replicas. A node that takes over sends the same assignments, and the workers answer with what
//! they have already done.

mod arrays;
mod attempts;
mod costs;
mod density;
mod edit;
mod fan_out;
mod holders;
mod inspect;
mod job;
mod lists;
mod losses;
mod observers;
mod patches;
mod placement;
mod precedent;
mod protection;
mod quota;
mod resume;
mod revive;
mod ring;
mod roll;
mod roll_call;
mod shards;
mod shares;
mod stage;
mod stripes;
mod submit;
mod tally;
mod timing;
mod turns;
mod waiting;
mod watch;

use std::{collections::BTreeMap, sync::Arc};

pub use edit::Edit;
pub(crate) use fan_out::FanOut;
use halocline_catalog::{Job, JobState, Located, Outcome, Stats, Verdict};
use halocline_core::{Counter, Counters, Error, ErrorKind, JobId, Op, Region, panics};
pub(crate) use job::{InitialState, lost_part};
use parking_lot::Mutex;
pub use submit::{Request, Work};
use tokio::time::sleep;

use self::{
    job::{Ending, JobDriver},
    observers::{JobHandle, Observers},
    turns::{Turns, Usher},
    waiting::Waiting,
};
use crate::{Outside, local::LocalNode, timeouts};

/// Takes jobs, and sees each one that this node is responsible for to its end.
#[derive(Clone)]
pub struct Coordinator {
    local: LocalNode,
    outside: Arc<dyn Outside>,
    /// The jobs that it is driving now.
    jobs: Arc<Mutex<BTreeMap<JobId, JobHandle>>>,
    turns: Arc<Turns>,
    timed_links: Arc<protection::TimedLinks>,
    pub(crate) usher: Arc<Usher>,
}

impl Coordinator {
    /// Starts to take over the jobs that the catalog hands to this node.
    pub(crate) fn start(local: LocalNode, outside: Arc<dyn Outside>) -> Self {
        let (turns, usher) = (Turns::start(local.clone()), Usher::start());
        let coordinator = Self {
            local,
            outside,
            jobs: Arc::default(),
            timed_links: Arc::default(),
            turns,
            usher,
        };
        tokio::spawn(coordinator.clone().take_over_jobs());
        tokio::spawn(coordinator.clone().reopen_idle_uploads());
        coordinator
    }

    pub(crate) fn jobs_in_hand(&self) -> usize {
        self.jobs.lock().len()
    }

    /// Drives a job in the background, unless this node already does so under the job's fence.
    pub(crate) fn coordinate(&self, job: Job, initial: InitialState) -> JobHandle {
        let mut jobs = self.jobs.lock();
        if let Some(handle) = jobs.get(&job.id).filter(|handle| handle.fence() >= job.fence) {
            return handle.clone();
        }
        let (observers, handle) = Observers::new(job.fence);
        jobs.insert(job.id, handle.clone());
        tokio::spawn(self.clone().drive(job, initial, observers, handle.clone()));
        handle
    }

    async fn drive(self, job: Job, initial: InitialState, observers: Observers, handle: JobHandle) {
        let (id, fence) = (job.id, job.fence);
        let output = &job.submission.program.output;
        let chunks = output.chunks_of(&output.region);
        let job = match lists::put_back(&self.local, job).await {
            Ok(job) => job,
            Err(error) => {
                let ending = self.give_up(id, fence, error, chunks, Stats::default()).await;
                return self.leave(id, fence, ending, |job| observers.set_ended(job));
            }
        };
        // An upload needs no turn, since its client is what waits.
        let is_upload = job.submission.program.stages[0].op == Op::Upload;
        // An upload's parts have been counted as they came.
        let may_have_quota = !is_upload && !job.submission.is_admin;
        let placement = initial.first_source.as_ref().map(|located| &located.placement);
        let turn = (!is_upload).then(|| self.turns.join(&job, placement));
        let waiting = Waiting::of(&job);
        let mut driver = JobDriver::new(self.local.clone(), job, initial, observers);
        let driving = async {
            if let Some(turn) = turn {
                waiting.record_during(&self.local.catalog, driver.wait_for(turn)).await;
            }
            let running = async {
                self.local.platform.host.take_up(id)?;
                panics::contain(driver.run()).await
            };
            match running.await {
                Ok(ending) => ending,
                Err(bug) => self.give_up(id, fence, bug, chunks.clone(), Stats::default()).await,
            }
        };
        let exceeding = quota::until_exceeded(&self.local.catalog, id, &handle);
        let ending = tokio::select! {
            biased;
            ending = driving => ending,
            ending = self.dismissal(id, fence) => ending,
            (refusal, stats) = exceeding, if may_have_quota => {
                self.give_up(id, fence, refusal, chunks.clone(), stats).await
            }
        };
        self.leave(id, fence, ending, |job| driver.announce_end(job));
    }

    /// Stops driving a job. If it has ended, `announce` is given its record.
    fn leave(&self, id: JobId, fence: u64, ending: Ending, announce: impl FnOnce(Box<Job>)) {
        match ending {
            Ending::Ended(job) => {
                self.record_end(&job);
                announce(job);
            }
            Ending::StartsAgain(job) => self.take_up(*job, None),
            Ending::TakenOver => {}
        }
        self.jobs.lock().retain(|&job, handle| job != id || handle.fence() != fence);
    }

    /// Fails a job whose driver has panicked or must not run, with all its `chunks` unfinished.
    async fn give_up(
        &self,
        id: JobId,
        fence: u64,
        error: Error,
        chunks: Region,
        stats: Stats,
    ) -> Ending {
        let outcome = Outcome::Fail { error, unfinished: vec![chunks] };
        loop {
            match self.local.catalog.finish(id, fence, outcome.clone(), stats.clone()).await {
                Ok(Verdict::Ended(job)) => return Ending::Ended(job),
                Ok(Verdict::Stale(_) | Verdict::Fenced) => return Ending::TakenOver,
                Err(_) => sleep(timeouts::JOB_POLL).await,
            }
        }
    }

    /// Counts and logs the end of a job that this node coordinated.
    fn record_end(&self, job: &Job) {
        let (ending, error) = match &job.state {
            JobState::Failed { error, .. } => (Counter::JobsFailed, Some(error.message.as_str())),
            JobState::Cancelled => (Counter::JobsCancelled, None),
            _ => (Counter::JobsCommitted, None),
        };
        let millis = job.ended_ms.unwrap_or_default().saturating_sub(job.submitted_ms);
        self.local.lifetime.add(ending, 1);
        self.local.lifetime.add(Counter::JobMillis, millis);
        let counts = Counters::from_stats(&job.stats.counts);
        for counter in [Counter::Substitutes, Counter::Disagreements] {
            self.local.lifetime.add(counter, counts.get(counter));
        }
        tracing::info!(
            job = job.id.0,
            state = job.state.name(),
            user = job.submission.user,
            output = job.submission.output,
            draft = job.submission.batch.map(|_| true),
            seconds = millis as f64 / 1e3,
            error,
            "job ended"
        );
    }

    /// Waits until a job has been cancelled, or given to a coordinator with a higher fence.
    async fn dismissal(&self, id: JobId, fence: u64) -> Ending {
        loop {
            sleep(timeouts::JOB_POLL).await;
            if self.assigned_jobs().get(&id) == Some(&fence) {
                continue;
            }
            match self.local.catalog.job(id).await {
                Ok(job) if job.state != JobState::Running => return Ending::Ended(Box::new(job)),
                Ok(job) if job.fence != fence => return Ending::TakenOver,
                // It ended, and so many have ended since that its record has been dropped.
                Err(cause) if cause.kind == ErrorKind::Gone => return Ending::TakenOver,
                _ => {}
            }
        }
    }

    /// The jobs that the last heartbeat said are this node's, with their fences.
    fn assigned_jobs(&self) -> BTreeMap<JobId, u64> {
        let directives = self.local.catalog.directives();
        directives.borrow().as_ref().map(|directives| directives.jobs.clone()).unwrap_or_default()
    }

    async fn take_over_jobs(self) {
        let mut heartbeats = self.local.catalog.directives();
        loop {
            heartbeats.mark_unchanged();
            let mut new_jobs = self.assigned_jobs();
            new_jobs.retain(|id, fence| {
                self.jobs.lock().get(id).is_none_or(|handle| handle.fence() < *fence)
            });
            let mut must_retry = false;
            for id in new_jobs.into_keys() {
                match self.local.catalog.job(id).await {
                    Ok(job) => self.take_up(job, None),
                    Err(_) => must_retry = true,
                }
            }
            if must_retry {
                sleep(timeouts::JOB_POLL).await;
            } else if heartbeats.changed().await.is_err() {
                return;
            }
        }
    }

    /// Gives back each upload that this node was handed, and that no client has asked it to finish.
    async fn reopen_idle_uploads(self) {
        let mut idle = BTreeMap::new();
        loop {
            sleep(timeouts::RUN_LEASE / 2).await;
            let before = std::mem::replace(&mut idle, self.assigned_jobs());
            idle.retain(|id, _| !self.jobs.lock().contains_key(id));
            for (&id, &fence) in &idle {
                if before.get(&id) == Some(&fence) {
                    drop(self.local.catalog.reopen_upload(id, fence).await);
                }
            }
        }
    }

    /// Starts on a job if the catalog has given it to this node. An upload is not started here,
    /// because it must wait for its client to send the cells.
    fn take_up(&self, job: Job, first_source: Option<Located>) {
        let is_here = job.coordinator.as_ref().is_some_and(|peer| peer.id == self.local.me().id);
        let is_upload = job.submission.program.stages[0].op == Op::Upload;
        if is_here && job.state == JobState::Running && !is_upload {
            self.coordinate(job, InitialState { first_source, uploaded: None });
        }
    }
}
