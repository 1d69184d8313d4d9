//! The one write that turns a job's shards into a version.

use std::collections::{BTreeMap, BTreeSet};

use halocline_core::{JobId, NodeId, Result, StageId, ensure, error};

use super::{State, names::Stored};
use crate::{FinishedShard, JobState, Outcome, Stats, Verdict, Version};

impl State {
    pub(super) fn finish(
        &mut self,
        id: JobId,
        fence: u64,
        outcome: Outcome,
        stats: Stats,
        wall_ms: u64,
    ) -> Result<Verdict> {
        let job = self.job(id)?;
        if job.state != JobState::Running {
            return Ok(Verdict::Ended(Box::new(job.as_ref().clone())));
        }
        if job.fence != fence {
            return Ok(Verdict::Fenced);
        }
        match outcome {
            Outcome::Fail { error, unfinished } => {
                self.end(id, JobState::Failed { error, unfinished }, wall_ms);
            }
            Outcome::Commit { shards, stored_bytes } => match self.check_unmoved(id) {
                Err(conflict) => self.fail(id, conflict, wall_ms),
                Ok(()) => {
                    let stale = self.stale_receipts(&shards)?;
                    if !stale.is_empty() {
                        return Ok(Verdict::Stale(stale));
                    }
                    self.commit(id, &shards, stored_bytes, wall_ms);
                }
            },
        }
        let job = self.job_mut(id);
        job.stats = stats;
        Ok(Verdict::Ended(Box::new(job.clone())))
    }

    /// A job that reads the name it writes would otherwise undo whatever was committed meanwhile.
    fn check_unmoved(&self, id: JobId) -> Result<()> {
        let submission = &self.jobs[&id].submission;
        match submission.input.version() {
            Some((name, number, cells))
                if name == submission.output && self.current(name) != Some(cells) =>
            {
                Err(error!(
                    Conflict,
                    "the job read version {number} of {name:?}, which is no longer the current \
                     one; run it on the current version, or write to another name"
                ))
            }
            _ => Ok(()),
        }
    }

    fn stale_receipts(&self, shards: &BTreeMap<u32, FinishedShard>) -> Result<Vec<NodeId>> {
        ensure!(!shards.is_empty(), Invalid, "a commit needs at least one shard");
        let copies = self.copies as usize;
        for (index, shard) in shards {
            ensure!(
                shard.receipts.len() == copies && keepers(shard).len() == copies,
                Invalid,
                "shard {index} needs receipts from exactly {copies} different nodes"
            );
        }
        let receipts = shards.values().flat_map(|shard| &shard.receipts);
        let stale =
            receipts.filter(|receipt| self.incarnation(receipt.node) != Some(receipt.incarnation));
        Ok(stale.map(|receipt| receipt.node).collect::<BTreeSet<_>>().into_iter().collect())
    }

    fn commit(
        &mut self,
        id: JobId,
        shards: &BTreeMap<u32, FinishedShard>,
        stored_bytes: u64,
        wall_ms: u64,
    ) {
        let submission = &self.jobs[&id].submission;
        let cells = StageId { job: id, index: submission.program.stages.len() as u32 - 1 };
        let version = Version {
            name: submission.output.clone(),
            number: self.next_number(&submission.output),
            schema: submission.program.output.clone(),
            layout: submission.layout.clone(),
            cells,
            labels: submission.labels.clone(),
            user: submission.user.clone(),
            description: submission.description.clone(),
            created_ms: wall_ms,
            stored_bytes,
        };
        let attach = |(&index, shard): (&u32, &FinishedShard)| {
            (index, self.attach(cells.shard(index), shard.page, &keepers(shard)))
        };
        let shards = shards.iter().map(attach).collect();
        self.publish(Stored { version: version.clone(), shards });
        self.end(id, JobState::Committed(Box::new(version)), wall_ms);
    }
}

fn keepers(shard: &FinishedShard) -> BTreeSet<NodeId> {
    shard.receipts.iter().map(|receipt| receipt.node).collect()
}
