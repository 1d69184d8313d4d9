//! Spending a job's [`Attempts`], and keeping the catalog's record of them up to date.

use std::time::Duration;

use halocline_catalog::{Attempts, Catalog, Job, Milestone, Setback};
use halocline_core::JobId;
use tokio::time::Instant;

use crate::{local::insist, timeouts, wire::RunId};

/// The refusals of a commit that one coordinator takes without spending an attempt.
const FREE_REFUSALS: u32 = 3;

pub struct AttemptBudget {
    catalog: Catalog,
    job: JobId,
    fence: u64,
    attempts: Attempts,
    /// What the catalog was last sent.
    sent: Attempts,
    /// When progress is next sent, and the pause after that.
    due: Instant,
    pause: Duration,
    refusals: u32,
}

impl AttemptBudget {
    pub fn new(catalog: Catalog, &Job { id, fence, attempts, .. }: &Job) -> Self {
        let (due, pause) = (Instant::now(), timeouts::JOB_POLL);
        Self { catalog, job: id, fence, attempts, sent: attempts, due, pause, refusals: 0 }
    }

    pub fn spent(&self) -> u32 {
        self.attempts.spent
    }

    /// Notes how many bricks a run has finished. The catalog is told in the background, and only
    /// once the job has had a setback, so that a healthy job costs it nothing.
    pub fn note_progress(&mut self, run: RunId, bricks: u64) {
        self.attempts.reach(Milestone { start: run.attempt, stage: run.stage.index, bricks });
        let (&mut Self { job, fence, attempts, .. }, now) = (&mut *self, Instant::now());
        if self.sent != Attempts::default() && self.sent != attempts && now >= self.due {
            (self.sent, self.due) = (attempts, now + self.pause);
            self.pause = timeouts::PROGRESS_RECORD.min(2 * self.pause);
            let catalog = self.catalog.clone();
            tokio::spawn(async move { catalog.record_attempts(job, fence, attempts).await });
        }
    }

    /// Whether a commit that was refused, with every receipt still good, costs nothing. The leader
    /// may only have missed a few heartbeats.
    pub fn excuse_refusal(&mut self) -> bool {
        self.refusals += 1;
        self.refusals <= FREE_REFUSALS
    }

    /// Pays for another attempt. False if the job cannot afford one.
    pub async fn spend(&mut self, setback: Setback) -> bool {
        self.attempts.charge(setback);
        self.sent = self.attempts;
        let record = || self.catalog.record_attempts(self.job, self.fence, self.attempts);
        !self.attempts.are_used_up() && insist(record).await.is_ok()
    }
}
