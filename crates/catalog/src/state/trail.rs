//! A running hash of what applying the log has done, by which voters compare their states.

use std::collections::VecDeque;

use halocline_core::{Digest, Result};
use serde::{Deserialize, Serialize};

use super::{Applied, State};

/// How far behind a voter's own state another's may be, and still be compared with it.
const RECENT_MARKS: usize = 4096;

/// The hash after some number of commands. It is the same on every sound voter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub commands: u64,
    pub hash: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Trail {
    last: Mark,
    /// The marks before the last, oldest first.
    #[serde(skip)]
    earlier: VecDeque<Mark>,
}

impl State {
    /// Hashes a command's outcome, and the counters that nearly every change moves. Messages are
    /// left out, since they are for people and may round sizes.
    pub(super) fn extend_trail(&mut self, outcome: &Result<Applied>) {
        // Entries of earlier releases may have been applied before some voter's snapshot.
        if self.rules == 0 {
            return;
        }
        let counts = [&self.names.len(), &self.versions.len(), &self.running.len()];
        let sets = (self.last_set_id, self.sets.len(), self.unsettled.len());
        let clocks = [self.last_job, self.roster_stamp, self.holdings_clock, self.charged_bytes];
        let refusal = outcome.as_ref().err().map(|error| error.kind);
        let Trail { last, earlier } = &mut self.trail;
        if earlier.len() == RECENT_MARKS {
            earlier.pop_front();
        }
        earlier.push_back(*last);
        let hash = Digest::of_value(&(last.hash, refusal, counts, sets, clocks)).number() as u64;
        *last = Mark { commands: last.commands + 1, hash };
    }

    pub fn mark(&self) -> Mark {
        self.trail.last
    }

    /// Whether this state went through another's mark, if it can tell.
    pub fn agrees_with(&self, mark: Mark) -> Option<bool> {
        let Trail { last, earlier } = &self.trail;
        let mut marks = [last].into_iter().chain(earlier.iter().rev());
        let back = last.commands.checked_sub(mark.commands)?;
        marks.nth(back as usize).map(|own| *own == mark)
    }

    /// Stands for any fault that makes one voter's state differ.
    #[cfg(test)]
    pub fn skip_a_job_id(&mut self) {
        self.last_job += 1;
    }
}
