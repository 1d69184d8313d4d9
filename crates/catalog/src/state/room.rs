//! Whether a job fits in its user's quota, and on the disks.
//!
//! Nobody knows how well an output will compress. So a job is admitted on an estimate, and its true
//! size is held against the quota, with some slack, when it comes to commit.

mod estimate;
mod parts;

use std::collections::BTreeMap;

use bytesize::ByteSize;
use halocline_core::{Digest, JobId, Result, ensure, error, is_unnamed};
pub(crate) use parts::{CountPart, Parts};
use serde::{Deserialize, Serialize};

use super::{State, jobs::Purpose};
use crate::{Disks, FIRST_USER, Quota, Submission};

/// A quota may be exceeded by the quota divided by this.
const SLACK: u64 = 10;

/// The room that a running job has been promised.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Reservation {
    pub bytes: u64,
    /// The [`capacity`](State::capacity) when it began.
    capacity: u64,
    /// What it is known to have linked from earlier work, which it then keeps on the disks.
    #[serde(default)]
    pub linked: u64,
}

fn with_slack(quota: u64) -> u64 {
    quota.saturating_add(quota / SLACK)
}

impl State {
    pub(super) fn quota(&self, user: &str) -> Quota {
        let quota = self.quotas.get(user).copied().unwrap_or(self.policy.default_quota);
        quota.filter(|_| user != FIRST_USER)
    }

    pub(super) fn set_quota(&mut self, user: String, quota: Option<Quota>) -> Result<()> {
        ensure!(user != FIRST_USER, Invalid, "the administrator has no quota");
        if self.quotas.remove(&user).is_none() {
            self.check_known(&user)?;
        }
        self.quotas.extend(quota.map(|quota| (user, quota)));
        Ok(())
    }

    pub(super) fn reserved_by(&self, user: &str) -> u64 {
        let theirs = self.running.iter().filter(|(job, _)| self.jobs[job].submission.user == user);
        theirs.map(|(_, running)| running.reservation.bytes).fold(0, u64::saturating_add)
    }

    /// The free space and the committed versions together, for one copy. It falls as running jobs
    /// write, which shows how much they have written.
    fn capacity(&self, disks: Disks) -> u64 {
        disks.free_bytes / u64::from(self.copies) + self.charged_bytes
    }

    /// What the running jobs have yet to write. The rest has already left the disks' free space.
    fn promised(&self, disks: Disks) -> u64 {
        let all = || self.running.values().map(|running| running.reservation);
        let capacity = all().map(|it| it.capacity).max().unwrap_or(0);
        let written = capacity.saturating_sub(self.capacity(disks));
        all().map(|it| it.bytes).fold(0, u64::saturating_add).saturating_sub(written)
    }

    pub(super) fn room(&self, disks: Disks) -> u64 {
        (disks.free_bytes / u64::from(self.copies)).saturating_sub(self.promised(disks))
    }

    /// Promises a job its room. A new leader may not know the `disks` yet.
    pub(super) fn reserve(&self, job: &Submission, disks: Option<Disks>) -> Result<Reservation> {
        let bytes = self.estimate(job);
        if let Some(quota) = self.quota(&job.user).filter(|_| !job.is_admin) {
            // Unnamed results get the slack, so that a user whose quota is full can still look at
            // the data.
            let most = if is_unnamed(&job.output) { with_slack(quota) } else { quota };
            let (used, reserved) = (self.account(&job.user).bytes, self.reserved_by(&job.user));
            let left = most.saturating_sub(used.saturating_add(reserved));
            let bytes = bytes.max(self.known_need(job));
            if bytes > left || left == 0 {
                let [bytes, left, quota, used, reserved] =
                    [bytes, left, quota, used, reserved].map(ByteSize);
                return Err(error!(
                    Full,
                    "the job needs about {bytes}, and {:?} has {left} left of a quota of {quota} \
                     ({used} stored, {reserved} promised to running jobs); {}",
                    job.user,
                    self.advice(&job.user)
                ));
            }
        }
        let Some(disks) = disks else { return Ok(Reservation { bytes, capacity: 0, linked: 0 }) };
        let room = self.room(disks);
        let written = if bytes > room { self.left_by_last_try(job, disks).min(bytes) } else { 0 };
        let rest = bytes - written;
        ensure!(rest <= room, Full, "{}", self.shortage(&job.user, rest, disks));
        Ok(Reservation { bytes, capacity: self.capacity(disks) + written, linked: 0 })
    }

    /// The room for the versions of a backup that have yet to commit, with what their jobs have
    /// been promised or have left on the disks.
    pub fn room_to_restore(&self, backup: Digest, disks: Disks) -> u64 {
        let of = |id: &JobId| {
            let job = &self.jobs[id].submission;
            job.revival.as_ref().is_some_and(|it| it.backup == backup).then_some(job)
        };
        let left = self.reusable.keys().filter_map(of);
        let left = left.map(|job| (&job.output, self.left_by_last_try(job, disks)));
        let running = self.running.iter();
        let promised = running.filter_map(|(id, it)| Some((&of(id)?.output, it.reservation.bytes)));
        self.room(disks) + BTreeMap::from_iter(left.chain(promised)).values().sum::<u64>()
    }

    /// What a job that did not commit to the same name is thought to have left on the disks.
    fn left_by_last_try(&self, job: &Submission, disks: Disks) -> u64 {
        let mut tries = self.reusable.iter().rev().filter(|(id, work)| {
            matches!(work.purpose, Purpose::Resubmit)
                && self.jobs[id].submission.output == job.output
        });
        tries.next().filter(|_| job.reuse).map_or(0, |(_, work)| {
            let Reservation { bytes, capacity, .. } = work.reservation;
            bytes.min(capacity.saturating_sub(self.capacity(disks)))
        })
    }

    fn shortage(&self, user: &str, bytes: u64, disks: Disks) -> String {
        let retained = self.accounts.values().map(|account| account.retained_bytes).sum();
        let [bytes, room, promised, retained] =
            [bytes, self.room(disks), self.promised(disks), retained].map(ByteSize);
        format!(
            "the job needs about {bytes} for each of its copies, and the disks have room for \
             {room} ({promised} is promised to running jobs); {}; an administrator's \
             `halocline prune --all --keep 0` would free {retained}",
            self.advice(user)
        )
    }

    fn advice(&self, user: &str) -> String {
        let account = self.account(user);
        let [retained, current] =
            [account.retained_bytes, account.bytes - account.retained_bytes].map(ByteSize);
        format!(
            "`halocline prune --keep 0` would free {retained} of your replaced and removed \
             versions, and `halocline rm --purge` up to {current} of your arrays (see `halocline du`)"
        )
    }

    /// Refuses a commit that would add these bytes to a user who is then well over quota.
    pub(super) fn check_growth(&self, job: &Submission, bytes: u64) -> Result<()> {
        let user = &job.user;
        let Some(quota) = self.quota(user).filter(|_| !job.is_admin) else { return Ok(()) };
        let used = self.account(user).bytes;
        ensure!(
            used + bytes <= with_slack(quota),
            Full,
            "the output takes {}, and {user:?} has {} left of a quota of {}; {}",
            ByteSize(bytes),
            ByteSize(quota.saturating_sub(used)),
            ByteSize(quota),
            self.advice(user)
        );
        Ok(())
    }
}
