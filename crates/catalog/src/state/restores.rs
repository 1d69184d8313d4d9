//! The record of each restore of a backup, which makes it keep to that backup and end once.

use std::collections::BTreeMap;

use halocline_core::{Digest, Result, error};
use serde::{Deserialize, Serialize};

use super::{State, pins::fenced, recent::Recent};
use crate::{Restore, SpaceRules, Ticket, timeouts};

/// The restores, by the hashes of their requests.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Restores {
    /// Each with the time at which it ends, unless it is renewed.
    pub running: BTreeMap<Digest, (Restore, u64)>,
    ended: Recent<Restore>,
    /// A cluster whose backup has been restored here may have used any version number up to this.
    pub floor: u64,
}

impl State {
    pub fn restore_record(&self, id: Digest) -> Option<&Restore> {
        let running = self.restores.running.get(&id).map(|(restore, _)| restore);
        running.or_else(|| self.restores.ended.get(id))
    }

    /// Begins a restore or raises its fence, and renews it.
    pub(super) fn take_restore(&mut self, ticket: Ticket, backup: String) -> Result<()> {
        let Ticket { restore: id, fence } = ticket;
        let is_late = |it: &Restore| it.ending.is_some() || it.fence > fence || it.backup != backup;
        if self.restore_record(id).is_some_and(is_late) {
            return Err(fenced());
        }
        let until_ms = self.clock_ms + timeouts::PIN_MS;
        self.restores.running.insert(id, (Restore { backup, fence, ending: None }, until_ms));
        Ok(())
    }

    pub(super) fn renew_restore(&mut self, ticket: Ticket) -> Result<()> {
        self.take_restore(ticket, self.check_ticket(ticket)?.backup.clone())
    }

    pub(super) fn check_ticket(&self, ticket: Ticket) -> Result<&Restore> {
        let is_held = |it: &&Restore| it.ending.is_none() && it.fence == ticket.fence;
        self.restore_record(ticket.restore).filter(is_held).ok_or_else(fenced)
    }

    /// Ends a restore as its node says, and adopts the rules of one that has succeeded.
    pub(super) fn finish_restore(
        &mut self,
        ticket: Ticket,
        ending: Result<SpaceRules>,
        wall_ms: u64,
    ) -> Result<()> {
        let outcome = Some(ending.clone().map(drop));
        if self.restore_record(ticket.restore).is_some_and(|it| it.ending == outcome) {
            return Ok(());
        }
        self.check_ticket(ticket)?;
        let ending = ending.map(|rules| self.adopt_rules(rules));
        self.end_restore(ticket.restore, ending, wall_ms);
        Ok(())
    }

    /// Ends a restore that nobody has renewed.
    pub(super) fn abandon_restore(&mut self, id: Digest, wall_ms: u64) {
        let cause =
            error!(Gone, "the restore was out of touch for so long that it ended; run it again");
        self.end_restore(id, Err(cause), wall_ms);
    }

    /// Its jobs end with it. Their work is kept for the next run.
    fn end_restore(&mut self, id: Digest, ending: Result<()>, wall_ms: u64) {
        let Some((restore, _)) = self.restores.running.remove(&id) else { return };
        self.restores.ended.insert(id, Restore { ending: Some(ending), ..restore });
        let mut jobs = Vec::from_iter(self.running.keys().copied());
        jobs.retain(|job| {
            self.jobs[job].submission.restore_part().is_some_and(|it| it.ticket.restore == id)
        });
        for job in jobs {
            self.fail(job, error!(Conflict, "the restore that it was part of has ended"), wall_ms);
        }
    }
}
