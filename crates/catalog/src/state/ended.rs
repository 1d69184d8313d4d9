//! The records of ended jobs, which are bounded in number and in size.

use std::collections::VecDeque;

use halocline_core::{JobId, Op, error};
use serde::{Deserialize, Serialize};

use super::{HISTORY, State};
use crate::codec::encode;

/// A record above this size, as when a plan carries its own arrays, is *large*.
const USUAL_BYTES: usize = 16 << 10;
/// The total size of the large records that are kept. A new large record evicts only other large
/// ones.
const LARGE_BYTES: usize = 64 << 20;

/// Both lists are oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Ended {
    all: VecDeque<JobId>,
    large: VecDeque<(JobId, usize)>,
    large_bytes: usize,
}

impl State {
    /// Keeps what is still of use in the record of a job that has just ended.
    pub(super) fn file(&mut self, id: JobId) {
        // A resubmitted job is planned again, from its description.
        for stage in &mut self.job_mut(id).submission.program.stages {
            if let Op::Formula(formula) = &mut stage.op {
                formula.operators = Vec::new();
            }
        }
        let (bytes, ended) = (encode(&self.jobs[&id]).len(), &mut self.ended);
        ended.all.push_back(id);
        if bytes > USUAL_BYTES {
            ended.large.push_back((id, bytes));
            ended.large_bytes += bytes;
        }
        if self.ended.all.len() > HISTORY
            && let Some(oldest) = self.ended.all.pop_front()
        {
            self.forget(oldest);
        }
        while let Some(&(oldest, bytes)) = self.ended.large.front()
            && oldest != id
            && (self.ended.large_bytes > LARGE_BYTES || !self.jobs.contains_key(&oldest))
        {
            self.ended.large.pop_front();
            self.ended.large_bytes -= bytes;
            // The record is dropped early, so a refusal takes its place, to keep a repeat of its
            // request from starting another job.
            if let Some(job) = self.jobs.get(&oldest) {
                let gone =
                    error!(Gone, "the request made job {oldest}, whose record has been dropped");
                self.refusals.insert(job.submission.request(), gone);
                self.forget(oldest);
            }
        }
    }

    fn forget(&mut self, id: JobId) {
        if let Some(job) = self.jobs.remove(&id) {
            self.submissions.remove(&job.submission.request());
            self.reusable.remove(&id);
        }
    }
}
