//! Waiting for a job to end, on behalf of a client of any node.

use std::time::Duration;

use halocline_catalog::{Job, JobState};
use halocline_core::{Error, JobId, Result, error};
use tokio::time::{Instant, sleep_until, timeout};

use super::{Coordinator, observers::JobHandle};
use crate::{
    timeouts::JOB_POLL,
    wire::{JobNews, Progress, Watch},
};

impl Coordinator {
    /// A job's record and progress, once it has ended or `wait` has passed. A node that is about
    /// to stop answers sooner, so that the client asks another.
    pub async fn watch(&self, id: JobId, wait: Duration) -> Result<(Job, Progress)> {
        tokio::select! {
            biased;
            seen = self.watch_for(id, wait) => seen,
            () = self.local.catalog.stopping() => self.watch_for(id, wait.min(JOB_POLL / 2)).await,
        }
    }

    async fn watch_for(&self, id: JobId, wait: Duration) -> Result<(Job, Progress)> {
        let deadline = Instant::now() + wait;
        let mut news = self.watch_here(Watch { job: id, hold: wait }).await.unwrap_or_default();
        loop {
            if let Some(job) = news.ended {
                return Ok((*job, news.progress));
            }
            // The job may move to another coordinator at any time, so the catalog is asked each time.
            let job = self.local.catalog.job(id).await?;
            if job.state != JobState::Running {
                return Ok((job, news.progress));
            }
            let asked = Instant::now();
            match self.ask_coordinator(&job, deadline.saturating_duration_since(asked)).await {
                Some(latest) => news = latest,
                None => sleep_until(deadline.min(asked + JOB_POLL / 10)).await,
            }
            if news.ended.is_none() && Instant::now() >= deadline {
                return Ok((job, news.progress));
            }
        }
    }

    async fn ask_coordinator(&self, job: &Job, wait: Duration) -> Option<JobNews> {
        let call = Watch { job: job.id, hold: wait.min(JOB_POLL) };
        let asking = self.local.peers.send(job.coordinator.as_ref()?, call, None);
        timeout(2 * JOB_POLL, asking).await.ok()?.ok()
    }

    /// Answers for a job that this node coordinates.
    pub(crate) async fn watch_here(&self, Watch { job, hold }: Watch) -> Result<JobNews> {
        self.handle(job)?.news_within(hold).await.ok_or_else(|| not_here(job))
    }

    pub(super) fn handle(&self, job: JobId) -> Result<JobHandle> {
        self.jobs.lock().get(&job).cloned().ok_or_else(|| not_here(job))
    }
}

pub(super) fn not_here(job: JobId) -> Error {
    error!(Unavailable, "this node does not coordinate job {job}")
}
