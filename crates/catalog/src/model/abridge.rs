//! Shortening the records of jobs and versions, where a whole one would be too large to keep or send.

use halocline_core::{Digest, Op, clip};

use crate::{Input, Job, JobState, Version};

/// The longest description in an abridged record.
const ABRIDGED_TEXT_BYTES: usize = 16 << 10;
/// No request makes a description this long. Releases before 0.3.0 had no limit for an import's.
const OVERSIZED_TEXT_BYTES: usize = 16 << 20;
/// An abridged record gives more boxes of unfinished chunks than this as one box around them.
const ABRIDGED_BOXES: usize = 256;
/// About what a record takes, apart from the parts that can be long.
const RECORD_BYTES: usize = 1024;

/// No JSON has a null character, so what is left can never be taken for a whole description.
fn shorten(text: &mut String, most: usize) {
    *text = clip(std::mem::take(text), most, "\0");
}

impl Version {
    /// About how much memory it takes, without its labels' values.
    pub(crate) fn weight(&self) -> u64 {
        (RECORD_BYTES + self.description.len() + self.labels.pieces.len() * size_of::<Digest>())
            as u64
    }

    /// A copy that is sure to fit in a message.
    pub(crate) fn to_send(&self) -> Self {
        let mut copy = self.clone();
        shorten(&mut copy.description, OVERSIZED_TEXT_BYTES);
        copy
    }

    /// If it is large, keeps only enough to tell a user about it. Its labels can then no longer be found.
    pub(crate) fn abridge(&mut self) {
        shorten(&mut self.description, ABRIDGED_TEXT_BYTES);
        if self.labels.pieces.len() * size_of::<Digest>() > ABRIDGED_TEXT_BYTES {
            self.labels.pieces = Vec::new();
        }
    }
}

impl Job {
    /// About how much memory it takes, without its formulas.
    pub(crate) fn weight(&self) -> u64 {
        let pieces = self.submission.labels.pieces.len() * size_of::<Digest>();
        let result =
            if let JobState::Committed(version) = &self.state { version.weight() } else { 0 };
        (2 * RECORD_BYTES + self.submission.description.len() + pieces) as u64 + result
    }

    /// Keeps only enough to tell a user about it, and how it ended. It can then no longer be run.
    pub(crate) fn abridge(&mut self) {
        let submission = &mut self.submission;
        shorten(&mut submission.description, ABRIDGED_TEXT_BYTES);
        submission.labels.pieces = Vec::new();
        for stage in &mut submission.program.stages {
            if let Op::Formula(formula) = &mut stage.op {
                formula.operators = Vec::new();
            }
        }
        if let Input::Edit { base, .. } = &mut submission.input {
            base.abridge();
        }
        if let Input::Fresh(placement) | Input::Edit { placement, .. } = &mut submission.input {
            *placement = Default::default();
        }
        match &mut self.state {
            JobState::Committed(version) => version.abridge(),
            JobState::Failed { error, unfinished } => {
                *error = error.clone().reworded(str::to_owned);
                if unfinished.len() > ABRIDGED_BOXES {
                    *unfinished =
                        Vec::from_iter(unfinished.drain(..).reduce(|all, next| all.hull(&next)));
                }
            }
            JobState::Running | JobState::Cancelled => {}
        }
    }
}
