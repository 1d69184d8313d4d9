//! Holding the work that ended jobs keep for reuse within their users' quotas.
//!
//! Such work can be made again, so it is not charged. It gives way instead, the oldest first.

use halocline_core::{Counter, JobId, Protect};

use super::State;
use crate::{JobState, Submission};

impl State {
    /// Drops a user's oldest kept work until the rest fits in their quota beside their versions.
    pub(super) fn trim_kept_work(&mut self, ended: &Submission) {
        let user = &ended.user;
        let Some(quota) = self.quota(user).filter(|_| self.rules > 0 && !ended.is_admin) else {
            return;
        };
        let mut held = self.account(user).bytes;
        let theirs = self.reusable.iter().filter(|(id, _)| self.jobs[id].submission.user == *user);
        let mut oldest_first = Vec::from_iter(theirs.map(|(&id, work)| (work.since_ms, id)));
        oldest_first.sort_unstable();
        for (_, id) in oldest_first.into_iter().rev() {
            let bytes = self.kept_bytes(id);
            if bytes > 0 && held.saturating_add(bytes) > quota {
                self.reusable.remove(&id);
                self.holdings_clock += 1;
            } else {
                held += bytes;
            }
        }
    }

    /// About what one copy of a job's kept stages takes.
    fn kept_bytes(&self, id: JobId) -> u64 {
        let (job, work) = (&self.jobs[&id], &self.reusable[&id]);
        let written = job.stats.counts.get(Counter::BytesWritten.name());
        let all =
            written.map_or(0, |bytes| bytes / u64::from(self.copies)).max(work.reservation.bytes);
        match &job.state {
            _ if work.stages == 0 => 0,
            JobState::Committed(version) => all.saturating_sub(match job.submission.protect {
                Protect::Parity => version.charge(),
                _ => version.stored_bytes,
            }),
            _ => all,
        }
    }
}
