//! Going on from the stages that a job's last coordinator finished.
//!
//! A coordinator tells a stage's workers where the stages before it are. Its successor asks a few of
//! them. If none knows, or some of those stages is lost, the job begins at its first stage.

use std::collections::BTreeSet;

use futures::future::join_all;
use halocline_catalog::Job;
use halocline_core::{Placement, StageId, Stored};
use tokio::time::timeout;

use super::{arrays::Arrays, losses::Losses};
use crate::{
    crosscheck::vote::QUORUM,
    local::LocalNode,
    timeouts,
    wire::{GetFinishedStages, RunId},
};

/// Adds the finished stages to a job's sources, and gives the next stage.
pub async fn resume(local: &LocalNode, job: &Job, last_stage: u32, arrays: &mut Arrays) -> u32 {
    let stage = |index| StageId { job: job.id, index };
    let first = RunId { stage: stage(0), attempt: job.scrutiny.attempt, variant: 0 };
    let sources = arrays.names().into_iter().map(|it| &arrays.get(it).located.placement);
    let few = |placement: &Placement| {
        let live = placement.nodes().iter().filter(|node| local.catalog.hears(node.id));
        Vec::from_iter(live.take(QUORUM).cloned())
    };
    let workers =
        BTreeSet::from_iter(sources.chain(job.submission.input.placement()).flat_map(few));
    let ask = |worker| {
        let asking = local.peers.send(worker, GetFinishedStages { first }, None);
        timeout(timeouts::worker_silence(0), asking)
    };
    let answers = join_all(workers.iter().map(ask)).await.into_iter().flatten().flatten();
    let answers = answers.filter(|finished| finished.len() <= last_stage as usize);

    let (mut resumed, mut stages) = (arrays.clone(), Vec::new());
    for (index, located) in (0..).zip(answers.max_by_key(Vec::len).unwrap_or_default()) {
        resumed.add_located_stage(&job.submission, stage(index), located);
        stages.push(Stored::Stage(index as usize));
    }
    if !Losses::among(local, &resumed, &stages).await.shards.is_empty() {
        return 0;
    }
    *arrays = resumed;
    stages.len() as u32
}
