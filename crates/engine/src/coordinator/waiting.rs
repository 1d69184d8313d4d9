//! Telling the catalog while a job only waits, so that a lost coordinator costs it no attempt.

use std::time::Duration;

use futures::{FutureExt, future::join};
use halocline_catalog::{Catalog, Job};
use halocline_core::JobId;
use tokio::{sync::oneshot, time::timeout};

use crate::{local::insist, timeouts};

pub struct Waiting {
    job: JobId,
    fence: u64,
    /// How long the job may wait unrecorded. None if an earlier coordinator has recorded it.
    grace: Option<Duration>,
}

impl Waiting {
    pub fn of(job: &Job) -> Self {
        // A short wait is not worth two writes to the catalog, unless the job has had a setback.
        let grace =
            if job.attempts.spent > 0 { timeouts::JOB_POLL } else { timeouts::CALL_SILENCE };
        Self { job: job.id, fence: job.fence, grace: (!job.is_waiting).then_some(grace) }
    }

    /// Returns once the wait is over, and the catalog does not think otherwise.
    pub async fn record_during(self, catalog: &Catalog, wait: impl Future<Output = ()>) {
        let Self { job, fence, grace } = self;
        let note = |is_waiting| insist(move || catalog.note_waiting(job, fence, is_waiting));
        let (guard, mut end) = oneshot::channel::<()>();
        let recording = async {
            if let Some(grace) = grace {
                if timeout(grace, &mut end).await.is_ok() {
                    return;
                }
                drop(note(true).await);
            }
            drop(end.await);
            drop(note(false).await);
        };
        join(wait.map(|()| drop(guard)), recording).await;
    }
}
