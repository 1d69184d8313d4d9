//! Seeing a job from its submission to its end. The coordinator never handles a cell.
//!
//! It keeps nothing that matters: the job is in the catalog, and the work is on the replicas. A
//! node that takes over sends the same orders, and the replicas answer with what they have done.

mod costs;
mod drive;
mod edit;
mod fan_out;
mod inspect;
mod job;
mod pace;
mod place;
mod stages;
mod submit;
mod tally;
mod timing;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

pub use edit::Edit;
use halocline_catalog::{Job, JobState, Located};
use halocline_core::{Counter, Counters, JobId, Op, Result, error};
use halocline_store::Manifest;
pub(crate) use job::lost_part;
use parking_lot::Mutex;
pub use submit::{Request, Work};
use tokio::{
    sync::{mpsc, watch},
    time::{Instant, sleep, timeout},
};

use crate::{
    local::LocalNode,
    timeouts,
    wire::{Progress, Watch},
};

/// A job's progress, and its record once it has ended.
type News = (Progress, Option<Box<Job>>);

/// What the node that took a request has in hand, and a successor would not.
#[derive(Default)]
pub struct Brief {
    /// An upload's manifests.
    pub manifests: BTreeMap<u32, Manifest>,
    /// Where the first source is, if that was asked while the job was being recorded.
    pub located: Option<Located>,
}

/// This node's post as one job's coordinator.
pub struct Post {
    fence: u64,
    news: watch::Receiver<News>,
    looks: mpsc::Sender<inspect::Look>,
}

/// Takes jobs, and sees each one that this node is responsible for to its end.
#[derive(Clone)]
pub struct Coordinator {
    local: LocalNode,
    /// The jobs that it is running now.
    posts: Arc<Mutex<BTreeMap<JobId, Post>>>,
}

impl Coordinator {
    /// Starts to take over the jobs that the catalog hands to this node.
    pub(crate) fn start(local: LocalNode) -> Self {
        let coordinator = Self { local, posts: Arc::default() };
        tokio::spawn(coordinator.clone().take_over_jobs());
        coordinator
    }

    pub(crate) fn jobs_in_hand(&self) -> usize {
        self.posts.lock().len()
    }

    /// Coordinates a job, unless this node already does.
    pub(crate) fn coordinate(&self, job: Job, brief: Brief) -> watch::Receiver<News> {
        let (id, fence) = (job.id, job.fence);
        let mut posts = self.posts.lock();
        if let Some(post) = posts.get(&id).filter(|post| post.fence >= fence) {
            return post.news.clone();
        }
        let (sender, news) = watch::channel(News::default());
        let (looks, lookers) = mpsc::channel(1);
        posts.insert(id, Post { fence, news: news.clone(), looks });
        let coordinator = self.clone();
        tokio::spawn(async move {
            let mut conductor =
                job::Conductor::new(coordinator.clone(), job, brief, sender.clone(), lookers);
            let ended = tokio::select! {
                biased;
                ended = conductor.run() => ended,
                ended = coordinator.dismissal(id, fence) => ended,
            };
            if let Some(job) = ended {
                coordinator.record_end(&job);
                conductor.release(&job.state);
                sender.send_modify(|(_, ended)| *ended = Some(job));
            }
            coordinator.posts.lock().retain(|&job, post| (job, post.fence) != (id, fence));
        });
        news
    }

    /// Counts and logs the end of a job that this node coordinated.
    fn record_end(&self, job: &Job) {
        let (state, error) = match &job.state {
            JobState::Failed { error, .. } => (job.state.name(), Some(error.message.as_str())),
            other => (other.name(), None),
        };
        let ms = job.ended_ms.unwrap_or_default().saturating_sub(job.submitted_ms);
        let ending = match job.state {
            JobState::Failed { .. } => Counter::JobsFailed,
            JobState::Cancelled { .. } => Counter::JobsCancelled,
            _ => Counter::JobsCommitted,
        };
        self.local.lifetime.add(ending, 1);
        self.local.lifetime.add(Counter::JobMillis, ms);
        let counts = Counters::from_stats(&job.stats.counts);
        for counter in [Counter::Substitutes, Counter::Disagreements] {
            self.local.lifetime.add(counter, counts.get(counter));
        }
        let (user, output, seconds) =
            (&job.submission.user, &job.submission.output, ms as f64 / 1e3);
        tracing::info!(job = job.id.0, state, user, output, seconds, error, "job ended");
    }

    /// Ends when a job is no longer this node's to run, with its record if it has ended.
    async fn dismissal(&self, id: JobId, fence: u64) -> Option<Box<Job>> {
        loop {
            sleep(timeouts::JOB_POLL).await;
            if self
                .local
                .catalog
                .duties()
                .borrow()
                .as_ref()
                .is_some_and(|duties| duties.jobs.get(&id) == Some(&fence))
            {
                continue;
            }
            match self.local.catalog.job(id).await {
                Ok(job) if job.state != JobState::Running => return Some(Box::new(job)),
                Ok(job) if job.fence != fence => return None,
                _ => {}
            }
        }
    }

    /// Coordinates each job that the catalog hands to this node.
    pub(crate) async fn take_over_jobs(self) {
        let mut duties = self.local.catalog.duties();
        loop {
            let mut jobs = duties
                .borrow_and_update()
                .as_ref()
                .map(|duties| duties.jobs.clone())
                .unwrap_or_default();
            jobs.retain(|id, fence| {
                self.posts.lock().get(id).is_none_or(|post| post.fence < *fence)
            });
            let mut is_settled = true;
            for id in jobs.into_keys() {
                match self.local.catalog.job(id).await {
                    Ok(job) => self.take_up(job, None),
                    Err(_) => is_settled = false,
                }
            }
            if !is_settled {
                sleep(timeouts::JOB_POLL).await;
            } else if duties.changed().await.is_err() {
                return;
            }
        }
    }

    /// Starts on a job if it is running here. An upload waits for its client.
    fn take_up(&self, job: Job, located: Option<Located>) {
        let is_here = job.coordinator.as_ref().is_some_and(|peer| peer.id == self.local.me().id);
        if is_here
            && job.state == JobState::Running
            && job.submission.program.stages[0].op != Op::Upload
        {
            self.coordinate(job, Brief { located, ..Brief::default() });
        }
    }

    /// A job's record and progress, once it has ended or `wait` has passed. A node that is about
    /// to stop answers sooner, so that the client asks another.
    pub async fn watch(&self, id: JobId, wait: Duration) -> Result<(Job, Progress)> {
        tokio::select! {
            biased;
            seen = self.watch_for(id, wait) => seen,
            () = self.local.catalog.parting() => self.watch_for(id, wait.min(timeouts::JOB_POLL / 2)).await,
        }
    }

    async fn watch_for(&self, id: JobId, wait: Duration) -> Result<(Job, Progress)> {
        let deadline = Instant::now() + wait;
        let call = || Watch { job: id, hold: deadline.saturating_duration_since(Instant::now()) };
        let mut progress = Progress::default();
        if let Ok(news) = self.watch_here(call()).await {
            match news {
                (progress, Some(job)) => return Ok((*job, progress)),
                (latest, None) => progress = latest,
            }
        }
        loop {
            let job = self.local.catalog.job(id).await?;
            if job.state != JobState::Running {
                return Ok((job, progress));
            }
            let (turn, call) =
                (Instant::now(), Watch { hold: call().hold.min(timeouts::JOB_POLL), ..call() });
            let asking = job.coordinator.as_ref().map(|peer| {
                timeout(2 * timeouts::JOB_POLL, self.local.peers.send(peer, call, None))
            });
            match futures::future::OptionFuture::from(asking).await {
                Some(Ok(Ok((progress, Some(job))))) => return Ok((*job, progress)),
                Some(Ok(Ok((latest, None)))) => progress = latest,
                _ => tokio::time::sleep_until(deadline.min(turn + timeouts::JOB_POLL / 10)).await,
            }
            if Instant::now() >= deadline {
                return Ok((job, progress));
            }
        }
    }

    pub(crate) async fn watch_here(&self, Watch { job, hold }: Watch) -> Result<News> {
        let not_here = || error!(Unavailable, "this node does not coordinate job {job}");
        let mut news =
            self.posts.lock().get(&job).map(|post| post.news.clone()).ok_or_else(not_here)?;
        let is_fenced = timeout(hold, news.wait_for(|(_, ended)| ended.is_some()))
            .await
            .is_ok_and(|ended| ended.is_err());
        if is_fenced { Err(not_here()) } else { Ok(news.borrow().clone()) }
    }
}
