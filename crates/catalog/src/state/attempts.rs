//! Keeping each running job's [`Attempts`], so that they outlast its coordinator.

use std::sync::Arc;

use halocline_core::{JobId, NodeId, Result, error};
use serde::{Deserialize, Serialize};

use super::{State, Write, change::Assign};
use crate::{Attempts, Job, Setback};

/// Records a coordinator's count of its job's attempts, if the job's fence is still `fence`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RecordAttempts {
    pub job: JobId,
    pub fence: u64,
    pub attempts: Attempts,
}

impl Write for RecordAttempts {
    type Reply = ();

    fn apply(self, state: &mut State, _: u64) -> Result<()> {
        if state.runs_under(self.job, self.fence) {
            let job = state.job_mut(self.job);
            job.attempts = job.attempts.max(self.attempts);
        }
        Ok(())
    }
}

/// Sets [`Job::is_waiting`], if the job's fence is still `fence`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct NoteWaiting {
    pub job: JobId,
    pub fence: u64,
    pub is_waiting: bool,
}

impl Write for NoteWaiting {
    type Reply = ();

    fn apply(self, state: &mut State, _: u64) -> Result<()> {
        if state.runs_under(self.job, self.fence) {
            state.job_mut(self.job).is_waiting = self.is_waiting;
        }
        Ok(())
    }
}

/// Replaces a coordinator that has gone without notice. If the job cannot afford that, it fails
/// instead, before any other node has touched it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Rescue(pub Assign);

impl Write for Rescue {
    type Reply = Arc<Job>;

    fn apply(self, state: &mut State, wall_ms: u64) -> Result<Arc<Job>> {
        let Assign { job: id, fence, node } = self.0;
        if state.runs_under(id, fence) {
            let Job { mut attempts, ref coordinator, .. } = *state.jobs[&id];
            attempts.charge(Setback::Deaths);
            if attempts.are_used_up() {
                let error = error!(
                    Unavailable,
                    "this job keeps losing its coordinator, and makes no progress; \
                     see whether the last ({}) ran out of memory",
                    coordinator.as_ref().map_or("", |peer| &peer.addr)
                );
                state.fail(id, error, wall_ms);
            } else {
                state.assign(id, fence, node)?;
            }
            state.job_mut(id).attempts = attempts;
        }
        state.job(id).cloned()
    }
}

impl State {
    /// The running jobs that began before a node's drain. No later one chooses it as a substitute.
    pub fn running_before_drain(&self, id: NodeId) -> impl Iterator<Item = JobId> {
        let last = self.draining.contains(&id).then(|| self.nodes[&id].last_job_before);
        self.running.keys().copied().take_while(move |job| Some(job.0) <= last)
    }

    pub(super) fn runs_under(&self, job: JobId, fence: u64) -> bool {
        self.running.contains_key(&job) && self.jobs[&job].fence == fence
    }
}
