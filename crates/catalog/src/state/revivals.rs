//! The rules for versions that come back from a backup. A name's come back one by one, oldest first.

use halocline_core::{Digest, JobId, Result, error};
use serde::{Deserialize, Serialize};

use super::{State, expiry::Deadline, names::Entry};
use crate::{
    Policy, RestorePart, Revival, Revived, SpaceRules, Submission, Undo, Version, name_is_taken,
    timeouts,
};

/// The last version of a name that came from a backup.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct LastRevival {
    backup: Digest,
    number_there: u64,
    number_here: u64,
    /// None if release 0.4.0 brought it back.
    #[serde(default)]
    part: Option<RestorePart>,
}

impl Submission {
    pub(super) fn restore_part(&self) -> Option<RestorePart> {
        self.revival.as_ref()?.part
    }
}

impl State {
    /// The record that a job's commit would have made, with what the backup says in its place.
    pub(super) fn as_revived(&self, made: Version, revival: &Revival) -> Version {
        let (number, restored_from) = match revival.number > self.last_used_number(&made.name) {
            true => (revival.number, revival.restored_from),
            false => {
                (made.number.max(revival.part.map_or(0, |it| it.floor + 1)), Some(revival.number))
            }
        };
        let &Revival { created_ms, is_edited, .. } = revival;
        Version { number, user: revival.user.clone(), created_ms, is_edited, restored_from, ..made }
    }

    pub fn revived(&self, name: &str, backup: Digest) -> Revived {
        let record = self.names.get(name);
        let any = record.and_then(|it| it.last_revival);
        let last = any.filter(|it| it.backup == backup);
        let newest = record.and_then(|it| it.readable.last_key_value());
        let is_newest = |it: &LastRevival| newest.is_some_and(|(&at, _)| it.number_here == at);
        let other = any.filter(|it| it.backup != backup && is_newest(it));
        let other = other.and_then(|it| self.restore_record(it.part?.ticket.restore));
        // A name had no readable version when its first came back, so all up to the last are the backup's.
        let back = || {
            record
                .zip(last)
                .into_iter()
                .flat_map(|(name, last)| name.readable.range(..=last.number_here))
        };
        let (part, here) = (last.and_then(|it| it.part), last.map(|it| it.number_here));
        let is_restoring = |id: &JobId| {
            let job = &self.jobs[id].submission;
            job.output == name && job.revival.as_ref().is_some_and(|it| it.backup == backup)
        };
        Revived {
            through: last.map_or(0, |it| it.number_there),
            is_complete: part.is_none_or(|it| it.is_last),
            is_taken: newest.is_some() && !last.as_ref().is_some_and(is_newest),
            newest: newest.map(|(_, entry)| self.record(entry).to_send()),
            running: self.running.keys().copied().find(is_restoring),
            readable: back().count() as u64,
            last_readable: here.filter(|here| back().next_back().is_some_and(|(at, _)| at == here)),
            has_current: self.current(name).is_some(),
            restore: part.map(|it| it.ticket.restore),
            other_backup: other.map(|it| it.backup.clone()),
        }
    }

    /// Refuses a job that would restore a version over any but the earlier ones of its own backup.
    /// Only a new job needs the fence: one that a node has left running counts for its successor.
    pub(super) fn check_revival(&self, job: &Submission) -> Result<()> {
        let Some(revival) = &job.revival else { return Ok(()) };
        let found = self.revived(&job.output, revival.backup);
        let is_back = match revival.part {
            Some(RestorePart { ticket, .. }) => {
                if !self.submissions.contains_key(&job.request()) {
                    self.check_ticket(ticket)?;
                }
                found.has_back(revival.number, ticket.restore)
            }
            None => found.newest.is_some() && found.through >= revival.number,
        };
        if found.is_taken || is_back { Err(name_is_taken(&job.output, &found)) } else { Ok(()) }
    }

    /// Publishes a version on its old terms. One that had been replaced is never current here, so
    /// nobody takes it for the newest while the rest are on their way.
    pub(super) fn revive(&mut self, version: &Version, entry: Entry, revival: &Revival) {
        let &Revival { backup, number, ref tenure, part, .. } = revival;
        let left_ms = tenure.expires_in_ms.map(|it| it.max(timeouts::RECOVERY_REPRIEVE_MS));
        let expires_ms = left_ms.map(|it| self.clock_ms.saturating_add(it));
        let deadline = Deadline { expires_ms, is_asked: tenure.is_ttl_asked };
        self.publish(version, Entry { is_computed: tenure.is_computed, ..entry }, deadline);
        let last = LastRevival { backup, number_there: number, number_here: version.number, part };
        let floor = part.map_or(0, |it| it.floor);
        if part.is_some_and(|it| it.is_whole) {
            self.restores.floor = self.restores.floor.max(floor);
        }
        self.amend(&version.name, |name| {
            (name.owner, name.last_revival) = (tenure.owner.clone(), Some(last));
            name.floor = name.floor.max(floor);
        });
        if !tenure.is_current {
            self.withdraw(&version.name);
        }
    }

    /// Brings a version back on the cells of an earlier one. It is `Gone` if that one is.
    pub(super) fn revive_undo(&mut self, undo: Undo) -> Result<()> {
        let Undo { name, number, created_ms, revival } = undo;
        let part = revival.part.ok_or_else(|| error!(Internal, "an undo is part of no restore"))?;
        self.check_ticket(part.ticket)?;
        let found = self.revived(&name, revival.backup);
        if found.has_back(revival.number, part.ticket.restore) {
            return Ok(());
        } else if found.is_taken {
            return Err(name_is_taken(&name, &found));
        }
        let is_earlier = |it: &&Version| {
            it.created_ms == created_ms && (it.number == number || it.restored_from == Some(number))
        };
        let earlier = self.versions(&name, 0).find(is_earlier).cloned();
        let earlier = earlier.ok_or_else(|| error!(Gone, "{name}@{number} has been pruned"))?;
        let version =
            self.as_revived(Version { number: self.next_number(&name), ..earlier }, &revival);
        let entry = self.entry_on_old_cells(&version, revival.tenure.is_computed);
        self.revive(&version, entry, &revival);
        Ok(())
    }

    /// Lets a name that a user has purged be restored again from its first version. If all of it had
    /// come back, the restore that did that must still know so.
    pub(super) fn forget_revival(&mut self, name: &str) {
        if let Some(name) = self.names.get_mut(name) {
            name.last_revival.take_if(|last| last.part.is_none_or(|it| !it.is_last));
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
