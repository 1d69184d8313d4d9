//! The rules for versions that come back from a backup. A name's come back one by one, oldest first.

use halocline_core::{Digest, JobId, Result};
use serde::{Deserialize, Serialize};

use super::{State, names::Entry};
use crate::{Policy, Revival, Revived, SpaceRules, Submission, Version, name_is_taken, timeouts};

/// The last version of a name that came from a backup.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct LastRevival {
    backup: Digest,
    number_there: u64,
    number_here: u64,
}

impl Revival {
    /// The record that a job's commit would have made, with what the backup says in its place.
    pub(super) fn record(&self, made: Version) -> Version {
        let is_renumbered = made.number > self.number;
        Version {
            number: made.number.max(self.number),
            user: self.user.clone(),
            created_ms: self.created_ms,
            is_edited: self.is_edited,
            restored_from: if is_renumbered { Some(self.number) } else { self.restored_from },
            ..made
        }
    }
}

impl State {
    pub fn revived(&self, name: &str, backup: Digest) -> Revived {
        let record = self.names.get(name);
        let last = record.and_then(|it| it.last_revival).filter(|it| it.backup == backup);
        let newest = record.and_then(|it| it.readable.last_key_value());
        let is_restoring = |id: &JobId| {
            let job = &self.jobs[id].submission;
            job.output == name && job.revival.as_ref().is_some_and(|it| it.backup == backup)
        };
        Revived {
            through: last.map_or(0, |it| it.number_there),
            is_taken: newest.is_some_and(|(&at, _)| last.is_none_or(|it| it.number_here != at)),
            newest: newest.map(|(_, entry)| self.record(entry).to_send()),
            running: self.running.keys().copied().find(is_restoring),
        }
    }

    /// Refuses a job that would restore a version over any but the earlier ones of its own backup.
    pub(super) fn check_revival(&self, job: &Submission) -> Result<()> {
        let Some(revival) = &job.revival else { return Ok(()) };
        let found = self.revived(&job.output, revival.backup);
        let is_back = found.newest.is_some() && found.through >= revival.number;
        if found.is_taken || is_back { Err(name_is_taken(&job.output)) } else { Ok(()) }
    }

    /// Publishes a version on its old terms. One that had been replaced is never current here, so
    /// nobody takes it for the newest while the rest are on their way.
    pub(super) fn revive(&mut self, version: &Version, entry: Entry, revival: &Revival) {
        let &Revival { backup, number, ref tenure, .. } = revival;
        let left_ms = tenure.expires_in_ms.map(|it| it.max(timeouts::RECOVERY_REPRIEVE_MS));
        let expires_ms = left_ms.map(|it| self.clock_ms.saturating_add(it));
        self.publish(version, Entry { is_computed: tenure.is_computed, ..entry }, expires_ms);
        let last = LastRevival { backup, number_there: number, number_here: version.number };
        self.amend(&version.name, |name| {
            (name.owner, name.last_revival) = (tenure.owner.clone(), Some(last));
        });
        if !tenure.is_current {
            self.withdraw(&version.name);
        }
    }

    /// Lets a name that a user has purged be restored again from its first version.
    pub(super) fn forget_revival(&mut self, name: &str) {
        if let Some(name) = self.names.get_mut(name) {
            name.last_revival = None;
        }
    }

    pub(super) fn adopt_rules(&mut self, SpaceRules { policy, quotas }: SpaceRules) {
        if self.policy == Policy::default() {
            self.policy = policy;
        }
        for (user, quota) in quotas {
            self.quotas.entry(user).or_insert(quota);
        }
    }
}
