//! A job's long [lists](Lists), which the catalog keeps beside its record.

use halocline_catalog::{Job, Submission};
use halocline_core::{Lists, Result, in_pieces};

use crate::local::{LocalNode, errand, insist, user_number};

/// Stores a job's long lists, and leaves only their hashes in it.
pub async fn put_away(local: &LocalNode, mut job: Submission) -> Result<Submission> {
    if !Lists::are_in(&mut job.program.stages) {
        return Ok(job);
    }
    let account = errand(user_number(&job.user));
    let take = move || (Lists::take_from(&mut job.program.stages).encode(), job);
    let (encoded, job) = account.compute(local.workers(), take).await;
    let lists = local.catalog.put_labels(&job.user, in_pieces(&encoded), &[]).await?;
    Ok(Submission { lists, ..job })
}

/// Makes a job's formulas whole again, so that it can be run.
pub async fn put_back(local: &LocalNode, mut job: Job) -> Result<Job> {
    if job.submission.lists.is_empty() {
        return Ok(job);
    }
    let encoded = insist(|| local.catalog.pieces(&job.submission.lists)).await?;
    let account = errand(user_number(&job.submission.user));
    let restore =
        move || Lists::restore(&mut job.submission.program.stages, &encoded).map(|()| job);
    account.compute(local.workers(), restore).await
}
