//! Running totals of each user's space, so that no job has to add it up.

use std::{
    collections::BTreeSet,
    ops::Bound::{Excluded, Unbounded},
};

use halocline_core::{Layout, Result, Rim};

use super::{
    State,
    names::{Name, missing},
};
use crate::{Account, Disks, NameUsage, Usage, UserUsage};

/// The first [rules](super::RULES) under which rims are charged.
const RIMS_SINCE_RULES: u32 = 3;
/// The first under which every replica keeps a thin one.
const THIN_RIMS_SINCE_RULES: u32 = 5;

/// What one name adds to the accounts and to the index of expiries.
struct EntryInTotals {
    owner: String,
    account: Account,
    expires_ms: Option<u64>,
}

impl Name {
    fn entry_in_totals(&self) -> EntryInTotals {
        EntryInTotals {
            owner: self.owner.clone(),
            account: self.account(),
            expires_ms: self.expires_ms,
        }
    }

    pub(super) fn account(&self) -> Account {
        let current = self.current().map(|(_, entry)| entry.charge);
        let retained_bytes = self.bytes - current.unwrap_or(0);
        Account { arrays: current.is_some().into(), bytes: self.bytes, retained_bytes }
    }

    fn usage(&self, name: &str, clock_ms: u64) -> NameUsage {
        NameUsage {
            name: name.into(),
            owner: self.owner.clone(),
            current: self.current().map(|(number, _)| number),
            versions: self.readable.len() as u64,
            account: self.account(),
            expires_in_ms: self.expires_ms.map(|at_ms| at_ms.saturating_sub(clock_ms)),
        }
    }
}

impl Account {
    pub(super) fn combine(&mut self, other: Self, by: fn(u64, u64) -> u64) {
        self.arrays = by(self.arrays, other.arrays);
        self.bytes = by(self.bytes, other.bytes);
        self.retained_bytes = by(self.retained_bytes, other.retained_bytes);
    }
}

impl State {
    /// What some bytes of an array are charged. A computed one is written without rims, and
    /// anybody's job may add them, so its owner does not pay for those.
    pub(super) fn with_rims(&self, bytes: u64, layout: &Layout, is_computed: bool) -> u64 {
        let rim = Rim::stored(layout, self.copies)
            .filter(|_| !is_computed && self.rules >= RIMS_SINCE_RULES);
        let share = |rim: Rim| match rim.is_thin(layout) && self.rules >= THIN_RIMS_SINCE_RULES {
            true => rim.bytes(layout, bytes),
            false => rim.bytes(layout, bytes) / u64::from(self.copies),
        };
        bytes + rim.map_or(0, share)
    }

    /// Every change to a name goes through here, which keeps the accounts and deadlines in step.
    pub(super) fn amend<T>(&mut self, name: &str, change: impl FnOnce(&mut Name) -> T) -> T {
        let record = self.names.entry(name.into()).or_default();
        let before = record.entry_in_totals();
        let result = change(record);
        let after = record.entry_in_totals();
        if let Some(at_ms) = before.expires_ms {
            self.expiring.remove(&(at_ms, name.into()));
        }
        if let Some(at_ms) = after.expires_ms {
            self.expiring.insert((at_ms, name.into()));
        }
        self.post(before.owner, before.account, |sum, part| sum - part);
        self.post(after.owner, after.account, |sum, part| sum + part);
        result
    }

    fn post(&mut self, user: String, part: Account, by: fn(u64, u64) -> u64) {
        self.charged_bytes = by(self.charged_bytes, part.bytes);
        let mut account = self.accounts.remove(&user).unwrap_or_default();
        account.combine(part, by);
        if account != Account::default() {
            self.accounts.insert(user, account);
        }
    }

    pub(super) fn account(&self, user: &str) -> Account {
        self.accounts.get(user).copied().unwrap_or_default()
    }

    pub fn usage(&self, disks: Disks) -> Usage {
        let busy = self.running.keys().map(|job| &self.jobs[job].submission.user);
        let users: BTreeSet<_> =
            self.accounts.keys().chain(self.quotas.keys()).chain(busy).collect();
        let user = |user: &String| UserUsage {
            user: user.clone(),
            account: self.account(user),
            reserved_bytes: self.reserved_by(user),
            quota: self.quota(user),
        };
        let (room_bytes, users) = (self.room(disks), users.into_iter().map(user).collect());
        Usage { disks, room_bytes, policy: self.policy, users }
    }

    pub fn usage_of(&self, name: &str, clock_ms: u64) -> Result<NameUsage> {
        let record = self.names.get(name).filter(|record| !record.readable.is_empty());
        Ok(record.ok_or_else(|| missing(name))?.usage(name, clock_ms))
    }

    /// Each name after this one that has a readable version, in order.
    pub fn usage_by_name(
        &self,
        owner: Option<&str>,
        after: &str,
        clock_ms: u64,
    ) -> impl Iterator<Item = NameUsage> {
        let names = self.names.range::<str, _>((Excluded(after), Unbounded));
        names
            .filter(move |(_, it)| !it.readable.is_empty() && owner.is_none_or(|by| it.owner == by))
            .map(move |(name, record)| record.usage(name, clock_ms))
    }
}
