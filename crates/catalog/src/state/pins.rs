//! Pins, each of which keeps one state of the names readable while a backup copies it.

use std::{collections::BTreeSet, sync::Arc};

use halocline_core::{Digest, Error, Result, StageId, ensure, error, is_unnamed};
use serde::{Deserialize, Serialize};

use super::{State, Write, names::Entry};
use crate::{Listing, Pinned, PinnedVersion, SpaceRules, Tenure, Ticket, Undo, timeouts};

/// Each pin lists every version, so there may be only a few.
const MOST_PINS: usize = 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Pin {
    /// When it ends, unless it is renewed.
    pub until_ms: u64,
    pub held: Arc<Held>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Held {
    taken_ms: u64,
    rules: SpaceRules,
    versions: Vec<(Entry, Tenure)>,
    pub cells: BTreeSet<StageId>,
}

/// The writes of backups and restores. A pin is named by the hash of its backup's request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum BackupChange {
    /// Pins the present state, unless the pin exists, and renews it.
    Pin(Digest),
    Renew(Digest),
    Unpin(Digest),
    /// How release 0.4.0 ended a restore.
    AdoptRules(SpaceRules),
    /// Begins the restore of the backup with this id, or takes it over.
    TakeRestore(Ticket, String),
    RenewRestore(Ticket),
    /// After a success it takes the backup's rules, except where this cluster has its own.
    EndRestore(Ticket, Result<SpaceRules>),
    ReviveUndo(Box<Undo>),
}

impl Write for BackupChange {
    type Reply = ();

    fn apply(self, state: &mut State, wall_ms: u64) -> Result<()> {
        match self {
            Self::Pin(id) if !state.pins.contains_key(&id) => state.pin(id, wall_ms)?,
            Self::Pin(id) | Self::Renew(id) => {
                let pin = state.pins.get_mut(&id).ok_or_else(lapsed)?;
                pin.until_ms = state.clock_ms + timeouts::PIN_MS;
            }
            Self::Unpin(id) => state.end_pin(id),
            Self::AdoptRules(rules) => state.adopt_rules(rules),
            Self::TakeRestore(ticket, backup) => state.take_restore(ticket, backup)?,
            Self::RenewRestore(ticket) => state.renew_restore(ticket)?,
            Self::EndRestore(ticket, ending) => state.finish_restore(ticket, ending, wall_ms)?,
            Self::ReviveUndo(undo) => state.revive_undo(*undo)?,
        }
        Ok(())
    }
}

pub(crate) fn lapsed() -> Error {
    error!(Gone, "the backup was out of touch for so long that its pin has ended; run it again")
}

pub(crate) fn fenced() -> Error {
    error!(Unavailable, "the restore has ended, or another node has taken it over").into_final()
}

impl State {
    fn pin(&mut self, id: Digest, taken_ms: u64) -> Result<()> {
        ensure!(
            self.pins.len() < MOST_PINS,
            Conflict,
            "{MOST_PINS} backups are running, or have just been abandoned; try again in {} minutes",
            timeouts::PIN_MS / 60_000
        );
        let mut versions = Vec::new();
        for (_, name) in self.names.iter().filter(|(name, _)| !is_unnamed(name)) {
            for entry in name.readable.values() {
                let is_current = entry.superseded_ms.is_none();
                let expires_ms = name.expires_ms.filter(|_| is_current);
                let tenure = Tenure {
                    owner: name.owner.clone(),
                    is_current,
                    is_computed: entry.is_computed,
                    expires_in_ms: expires_ms.map(|at_ms| at_ms.saturating_sub(self.clock_ms)),
                    is_ttl_asked: is_current && name.is_ttl_asked,
                };
                versions.push((entry.clone(), tenure));
            }
        }
        let cells = versions.iter().map(|(entry, _)| entry.cells).collect();
        let rules = SpaceRules { policy: self.policy, quotas: self.quotas.clone() };
        let held = Arc::new(Held { taken_ms, rules, versions, cells });
        self.pins.insert(id, Pin { until_ms: self.clock_ms + timeouts::PIN_MS, held });
        Ok(())
    }

    pub(super) fn end_pin(&mut self, id: Digest) {
        if let Some(pin) = self.pins.remove(&id) {
            pin.held.cells.iter().for_each(|&cells| self.discard_if_unused(cells));
        }
    }

    pub(super) fn is_pinned(&self, cells: StageId) -> bool {
        self.pins.values().any(|pin| pin.held.cells.contains(&cells))
    }

    /// A page of a pin's versions, after this many.
    pub fn pinned(&self, id: Digest, after: usize) -> Result<Pinned> {
        let held = &self.pins.get(&id).ok_or_else(lapsed)?.held;
        let rest = || held.versions.iter().skip(after);
        let page = Listing::first_of(rest().map(|(entry, _)| self.record(entry)));
        let versions = page.versions.into_iter().zip(rest().map(|(_, tenure)| tenure.clone()));
        Ok(Pinned {
            taken_ms: held.taken_ms,
            rules: held.rules.clone(),
            versions: versions.map(|(version, tenure)| PinnedVersion { version, tenure }).collect(),
            has_more: page.has_more,
        })
    }
}
