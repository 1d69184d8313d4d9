//! The records of ended jobs, which are bounded in number and in size.

use std::collections::VecDeque;

use halocline_core::{JobId, Op, error};
use serde::{Deserialize, Serialize};

use super::{HISTORY, State};
use crate::{Acted, codec::encoded_len};

/// A record above this size, as when a plan carries its own arrays, is *large*.
const USUAL_BYTES: usize = 16 << 10;
/// The total size of the large records that are kept whole. Older ones are abridged.
const LARGE_BYTES: usize = 64 << 20;

/// What the empty `body` of an earlier release's job takes. That release did not count it, and its
/// log must replay to the same state. The field cannot be skipped, since jobs travel in postcard too.
const ABSENT_BODY_BYTES: usize = 6;
/// The same for an empty list of [cleared nodes](crate::Scrutiny::cleared).
const NONE_CLEARED_BYTES: usize = 9;
/// The same for a job that is in no batch.
const NO_BATCH_BYTES: usize = 7;
/// The same for its lists, which it no longer has.
const NO_LISTS_BYTES: usize = 7;
/// And for each formula that has no layout of its own.
const NO_LAYOUT_BYTES: usize = 8;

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
        self.job_mut(id).submission.lists = Vec::new();
        let job = &self.jobs[&id];
        let absent = if job.submission.body.is_none() { ABSENT_BODY_BYTES } else { 0 };
        let absent = absent + if job.submission.batch.is_none() { NO_BATCH_BYTES } else { 0 };
        let formulas = job.submission.program.stages.iter().filter_map(|stage| stage.formula());
        let absent = absent + NO_LAYOUT_BYTES * formulas.filter(|it| it.layout.is_none()).count();
        let (bytes, ended) = (
            encoded_len(job) as usize - absent - NONE_CLEARED_BYTES - NO_LISTS_BYTES,
            &mut self.ended,
        );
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
            && (oldest != id || self.rules > 0)
            && (self.ended.large_bytes > LARGE_BYTES || !self.jobs.contains_key(&oldest))
        {
            self.ended.large.pop_front();
            self.ended.large_bytes -= bytes;
            if self.rules > 0 && self.jobs.contains_key(&oldest) {
                self.job_mut(oldest).abridge();
            } else if let Some(job) = self.jobs.get(&oldest) {
                // Earlier releases dropped the record, and put a refusal in its place.
                let gone =
                    error!(Gone, "the request made job {oldest}, whose record has been dropped");
                self.refusals.insert(job.submission.request(), gone);
                self.forget(oldest);
            }
        }
    }

    /// Shortens the answers that earlier releases kept whole, whatever their size.
    pub(super) fn shorten_old_answers(&mut self) {
        for answer in self.acts.answers_mut() {
            match answer {
                Ok(Acted::Restored(version)) => version.abridge(),
                Ok(_) => {}
                Err(error) => *error = error.clone().reworded(str::to_owned),
            }
        }
        self.refusals.answers_mut().for_each(|it| *it = it.clone().reworded(str::to_owned));
        if let Some((id, bytes)) = self.ended.large.pop_back_if(|(_, bytes)| *bytes > LARGE_BYTES) {
            self.ended.large_bytes -= bytes;
            self.job_mut(id).abridge();
        }
    }

    fn forget(&mut self, id: JobId) {
        if let Some(job) = self.jobs.remove(&id) {
            self.submissions.remove(&job.submission.request());
            self.reusable.remove(&id);
        }
    }
}
