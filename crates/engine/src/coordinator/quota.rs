//! Holding a running job to its user's quota, since it was admitted on an estimate.

use halocline_catalog::{Catalog, Stats};
use halocline_core::{Counter, Counters, Error, ErrorKind, JobId};
use tokio::time::sleep;

use super::observers::JobHandle;
use crate::timeouts;

/// Keeps the catalog told of what a job has stored. It ends only if that does not fit, with the
/// refusal and the job's costs so far.
pub async fn until_exceeded(catalog: &Catalog, job: JobId, handle: &JobHandle) -> (Error, Stats) {
    let mut counted = 0;
    loop {
        sleep(timeouts::JOB_POLL).await;
        let Some(inspection) = handle.look(false).await else { continue };
        let bytes = one_copy(&Counters::from_stats(&inspection.stats.counts), catalog.copies());
        if bytes > counted {
            match catalog.count_stored(job, bytes).await {
                Ok(()) => counted = bytes,
                Err(refusal) if refusal.kind == ErrorKind::Full => {
                    return (refusal, inspection.stats);
                }
                Err(_) => {}
            }
        }
    }
}

/// What substitutes write again is not the user's doing, so each may stand for a further copy, as
/// far as copies can be lost.
fn one_copy(counts: &Counters, copies: u32) -> u64 {
    let copies = u64::from(copies);
    let again = counts.get(Counter::Substitutes).min(copies - 1);
    counts.get(Counter::BrickBytesWritten) / (copies + again)
}
