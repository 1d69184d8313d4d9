//! Where jobs put their new cells, so that a second try finds what the first one made.

use std::{collections::VecDeque, sync::Arc};

use halocline_core::{Digest, ErrorKind, JobId, Layout, Placement, StageId};
use serde::{Deserialize, Serialize};

use super::State;
use crate::{Input, JobState, Version, placement_key};

/// About 20 MB: 65 arrays that span 1,000 nodes, or 4,096 small ones.
const MOST_SHARDS: usize = 1 << 18;
const LEAST_WEIGHT: usize = 64;

/// Oldest first, and one for each placement key.
pub(super) type Tries = VecDeque<Try>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Try {
    #[serde(rename = "recipe")]
    placement_key: Digest,
    job: JobId,
    weight: usize,
    /// Where the job put its cells. It is empty if the job committed, since its version says where
    /// the cells are now.
    placement: Arc<Placement>,
}

impl State {
    /// Takes over the placement of a job that has just ended.
    pub(super) fn note_try(&mut self, job: JobId, placement: Placement) {
        let (state, submission) = (&self.jobs[&job].state, &self.jobs[&job].submission);
        let has_committed = matches!(state, JobState::Committed(_));
        // An edit that has committed is never tried again, as its base is no longer current.
        if submission.is_upload() || (has_committed && !matches!(submission.input, Input::Fresh(_)))
        {
            return;
        }
        let placement = if has_committed { Placement::default() } else { placement };
        self.remember_try(job, placement);
    }

    /// Takes over the placement of a job's version that is about to be dropped, while its work stays.
    pub(super) fn note_dropped_version(&mut self, job: JobId) {
        if self.tries.iter().any(|it| it.job == job)
            && let Ok(located) = self.locate(StageId { job, index: 0 }, None)
        {
            self.remember_try(job, located.placement);
        }
    }

    fn remember_try(&mut self, job: JobId, placement: Placement) {
        let submission = &self.jobs[&job].submission;
        let placement_key =
            placement_key(&submission.program, submission.input.versions().next().map(|it| it.2));
        let weight = placement.shards().count().max(LEAST_WEIGHT);
        self.tries.retain(|older| older.placement_key != placement_key);
        self.tries.push_back(Try { placement_key, job, weight, placement: Arc::new(placement) });
        let mut total: usize = self.tries.iter().map(|it| it.weight).sum();
        while total > MOST_SHARDS {
            // Jobs that committed are dropped first, since they are less likely to be tried again.
            let spare = self.tries.iter().position(|it| it.placement.nodes().is_empty());
            total -= self.tries.remove(spare.unwrap_or(0)).expect("some try has weight").weight;
        }
    }

    pub(super) fn forget_spent_tries(&mut self) {
        let mut tries = std::mem::take(&mut self.tries);
        tries.retain(|it| self.reusable.contains_key(&it.job) || self.made_by(it.job).is_some());
        self.tries = tries;
    }

    /// The layout and placement of the last job with this key, while its work or its version is
    /// kept. A job that ran out of room is ignored once a node has been added, because the same
    /// placement would run out again.
    pub fn last_try(&self, placement_key: Digest) -> Option<(&Layout, Placement)> {
        let Try { job, placement, .. } =
            self.tries.iter().find(|it| it.placement_key == placement_key)?;
        if let Some(Version { layout, cells, .. }) = self.made_by(*job) {
            return Some((layout, self.locate(*cells, None).ok()?.placement));
        }
        let job = self.reusable.contains_key(job).then(|| &self.jobs[job])?;
        let was_full =
            matches!(&job.state, JobState::Failed { error, .. } if error.kind == ErrorKind::Full);
        let has_grown = || self.staying().any(|id| self.nodes[&id].last_job_before >= job.id.0);
        (!(was_full && has_grown())).then(|| (&job.submission.layout, Placement::clone(placement)))
    }

    /// The version that a job of one stage committed, while it is kept.
    fn made_by(&self, job: JobId) -> Option<&Version> {
        self.versions.get(&StageId { job, index: 0 }).map(|stored| &stored.version)
    }
}
