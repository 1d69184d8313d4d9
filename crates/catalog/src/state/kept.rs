//! Holding the work that ended jobs keep for reuse within their users' quotas.
//!
//! Such work can be made again, so it is not charged. It gives way instead, the oldest first.
//! The exception is each user's latest job that has failed for lack of room. Its work never fits, and
//! its user needs time to make room for it.

use halocline_core::{Counter, ErrorKind, JobId, Op, Protect};

use super::{State, jobs::Purpose};
use crate::{Job, JobState, Submission};

/// The first [rules](super::RULES) under which a job that lacked room keeps its work.
const SPARED_SINCE_RULES: u32 = 4;
/// The first under which it does so after other jobs have ended.
const STAYS_SPARED_SINCE_RULES: u32 = 5;

impl State {
    /// Drops a user's oldest kept work until the rest fits in their quota beside their versions.
    pub(super) fn trim_kept_work(&mut self, ended: &Job) {
        let (id, lacked_room) = (ended.id, self.lacked_room(ended));
        let (ended, user) = (&ended.submission, &ended.submission.user);
        let Some(quota) = self.quota(user).filter(|_| self.rules > 0 && !ended.is_admin) else {
            return;
        };
        let mut held = self.account(user).bytes;
        let theirs = self.reusable.iter().filter(|(id, _)| self.jobs[id].submission.user == *user);
        let mut oldest_first = Vec::from_iter(theirs.map(|(&id, work)| (work.since_ms, id)));
        oldest_first.sort_unstable();
        let earlier = || {
            let mut jobs = oldest_first.iter().rev().map(|&(_, id)| id);
            jobs.find(|id| {
                self.rules >= STAYS_SPARED_SINCE_RULES && self.lacked_room(&self.jobs[id])
            })
        };
        let spared = lacked_room.then_some(id).or_else(earlier);
        oldest_first.retain(|&(_, it)| !(Some(it) == spared && self.linked_apart(it) <= quota));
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

    fn lacked_room(&self, job: &Job) -> bool {
        matches!(&job.state, JobState::Failed { error, .. } if error.kind == ErrorKind::Full)
            && self.rules >= SPARED_SINCE_RULES
    }

    /// The most that a try at the same steps on the same cells, or at the same files, wrote before
    /// it ran out of room. Nothing on record says whether two uploads bring the same cells.
    pub(super) fn known_need(&self, job: &Submission) -> u64 {
        let read = |job: &Submission| Vec::from_iter(job.input.versions().map(|(.., cells)| cells));
        let is_same = |old: &Submission| {
            let [then, now] = [old, job].map(|it| it.program.stages.first().map(|it| &it.op));
            let has_same_files = matches!(now, Some(Op::Import { .. })) && then == now;
            (job.precedent_key.is_some() || has_same_files)
                && (&old.user, old.precedent_key, old.protect)
                    == (&job.user, job.precedent_key, job.protect)
                && old.program.output == job.program.output
                && read(old) == read(job)
        };
        let tries = self.reusable.keys().map(|id| &self.jobs[id]);
        let tries = tries.filter(|it| self.lacked_room(it) && is_same(&it.submission));
        let written = tries.filter_map(|it| it.stats.counts.get(Counter::BrickBytesWritten.name()));
        written.copied().max().unwrap_or(0)
    }

    /// The charge of the version that a job is to replace, whose bricks it may link for nothing.
    pub(super) fn replaced_bytes(&self, job: &Submission) -> u64 {
        self.current(&job.output).map_or(0, |(_, entry)| entry.charge)
    }

    /// What a job's kept stages have linked. They hold it after the work that made it has gone.
    fn linked_bytes(&self, id: JobId) -> u64 {
        let reported = self.jobs[&id].stats.counts.get(Counter::BrickBytesLinked.name());
        self.reusable[&id].reservation.linked.max(reported.copied().unwrap_or(0))
    }

    /// The same for a job that has made no version, besides what the version in its way holds.
    fn linked_apart(&self, id: JobId) -> u64 {
        self.linked_bytes(id).saturating_sub(self.replaced_bytes(&self.jobs[&id].submission))
    }

    /// About what one copy of a job's kept stages takes.
    fn kept_bytes(&self, id: JobId) -> u64 {
        let (job, work) = (&self.jobs[&id], &self.reusable[&id]);
        let written = job.stats.counts.get(Counter::BytesWritten.name());
        let all =
            written.map_or(0, |bytes| bytes / u64::from(self.copies)).max(work.reservation.bytes);
        match &job.state {
            _ if work.stages == 0 => 0,
            _ if matches!(work.purpose, Purpose::Resubmit) => all + self.linked_apart(id),
            JobState::Committed(version) => {
                (all + self.linked_bytes(id)).saturating_sub(match job.submission.protect {
                    Protect::Parity => version.charge(),
                    _ => version.stored_bytes,
                })
            }
            _ => all + self.linked_apart(id),
        }
    }
}
