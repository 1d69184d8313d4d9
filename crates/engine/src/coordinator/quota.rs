//! Holding a running job to its user's quota, since it was admitted on an estimate.

use std::{cmp::Reverse, collections::BTreeMap};

use halocline_catalog::{Catalog, Stats};
use halocline_core::{Counter, Counters, Error, ErrorKind, JobId, NodeId};
use tokio::time::sleep;

use super::observers::JobHandle;
use crate::{
    timeouts,
    wire::{Report, RunId},
};

/// Keeps the catalog told of what a job has stored. It ends only if that does not fit, with the
/// refusal and the job's costs so far.
pub async fn until_exceeded(catalog: &Catalog, job: JobId, handle: &JobHandle) -> (Error, Stats) {
    let mut counted = [0; 2];
    loop {
        sleep(timeouts::JOB_POLL).await;
        let Some(inspection) = handle.look(false).await else { continue };
        let counts = Counters::from_stats(&inspection.stats.counts);
        let [bytes, linked] =
            [Counter::BrickBytesWritten, Counter::BrickBytesLinked].map(|it| counts.get(it));
        if bytes > counted[0] || linked > counted[1] {
            match catalog.count_stored(job, bytes, linked).await {
                Ok(()) => counted = [bytes, linked],
                Err(refusal) if refusal.kind == ErrorKind::Full => {
                    return (refusal, inspection.stats);
                }
                Err(_) => {}
            }
        }
    }
}

/// What one copy of a job's stages has written, and has linked. Each shard counts once, however many
/// nodes make it: as on the replica that is furthest with it and shares the most, or on a substitute if none has begun.
pub fn one_copy(reports: &BTreeMap<(RunId, NodeId), Report>) -> [u64; 2] {
    let mut shards = BTreeMap::new();
    for ((run, _), report) in reports {
        for (shard, written) in &report.written {
            let rank = (written.is_replica, written.bricks, Reverse(written.bytes), written.linked);
            let best = shards.entry((run.stage, shard)).or_insert(rank);
            *best = rank.max(*best);
        }
    }
    shards
        .into_values()
        .fold([0; 2], |sum, (_, _, Reverse(bytes), linked)| [sum[0] + bytes, sum[1] + linked])
}

#[cfg(test)]
mod tests {
    use halocline_core::StageId;

    use super::*;
    use crate::wire::Written;

    fn charge(nodes: &[(bool, u64, u64)]) -> u64 {
        let run = RunId { stage: StageId { job: JobId(1), index: 0 }, attempt: 0, variant: 0 };
        let reports = nodes.iter().zip(0..).map(|(&(is_replica, bricks, bytes), node)| {
            let written = [(0, Written { is_replica, bricks, bytes, linked: 0 })].into();
            ((run, NodeId(node)), Report { written, ..Report::default() })
        });
        one_copy(&reports.collect())[0]
    }

    #[test]
    fn a_rerun_is_not_charged_for_what_only_a_substitute_must_write() {
        assert_eq!(charge(&[(true, 8, 5), (true, 8, 5), (false, 8, 800)]), 5);
        assert_eq!(charge(&[(true, 0, 0), (false, 8, 800)]), 0);
    }

    #[test]
    fn a_shard_is_charged_in_full_however_few_nodes_write_it() {
        assert_eq!(charge(&[(true, 1, 100), (true, 8, 800), (false, 2, 200)]), 800);
        assert_eq!(charge(&[(false, 8, 800)]), 800);
    }
}
