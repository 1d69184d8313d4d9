//! Names and their versions.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound::{Excluded, Unbounded},
    sync::Arc,
};

use halocline_core::{Error, JobId, Result, StageId, Stripe, ensure, error, is_unnamed};
use serde::{Deserialize, Serialize};

use super::{
    State, datasets::Members, drafts::Draft, expiry::Deadline, revivals::LastRevival,
    shard_table::ShardTable,
};
use crate::{Located, Version};

/// The record of a name. It stays after the name is removed, so that version numbers are never
/// reused. Unnamed results share one counter instead, and so leave no record behind.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Name {
    /// The owner, for as long as any version is readable.
    pub owner: String,
    last_number: u64,
    pub readable: BTreeMap<u64, Entry>,
    /// The sum of the readable versions' charges.
    pub bytes: u64,
    /// When the current version's time is up.
    pub expires_ms: Option<u64>,
    /// See [`Deadline::is_asked`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_ttl_asked: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_revival: Option<LastRevival>,
    /// A cluster that the name was restored from may have used any of its numbers up to this.
    #[serde(default)]
    pub floor: u64,
    /// What it is to become, if it is a draft.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub draft: Option<Box<Draft>>,
    /// The variables of each readable version that is a dataset's record.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub members: BTreeMap<u64, Members>,
    /// For each readable version, the restored ones that have taken some of its charge, and how much.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub taken: BTreeMap<u64, BTreeMap<u64, u64>>,
    /// The last version that a user made by restoring this name alone.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub chosen: Option<u64>,
}

/// A readable version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Entry {
    pub cells: StageId,
    /// The version's own record, if a restore made it. Otherwise its record is the one stored with
    /// its cells.
    pub restored: Option<Arc<Version>>,
    /// Its size, less what it shares with later versions.
    pub charge: u64,
    /// Whether it came from other arrays, and so falls under the policy.
    pub is_computed: bool,
    /// When it ceased to be current.
    pub superseded_ms: Option<u64>,
}

/// Committed cells.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Stored {
    pub version: Version,
    #[serde(default, rename = "table")]
    pub shards: ShardTable,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stripes: Vec<Stripe>,
    /// The readable versions that have them. Each restore adds one.
    pub numbers: BTreeSet<u64>,
    /// The newest job at the time when they were written to their name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub written_after: Option<JobId>,
}

impl Name {
    pub fn last_number(&self) -> u64 {
        self.last_number
    }

    pub fn current(&self) -> Option<(u64, &Entry)> {
        let (&number, newest) = self.readable.last_key_value()?;
        newest.superseded_ms.is_none().then_some((number, newest))
    }

    /// Subtracts as many of these bytes as it can from a version's charge, and returns the number
    /// that is left over.
    pub fn discharge(&mut self, number: u64, bytes: u64) -> u64 {
        let entry = self.readable.get_mut(&number).expect("the version is readable");
        let taken = bytes.min(entry.charge);
        entry.charge -= taken;
        self.bytes -= taken;
        bytes - taken
    }
}

pub(super) fn missing(name: &str) -> Error {
    error!(NotFound, "there is no array named {name:?}")
}

impl State {
    pub(super) fn next_number(&self, name: &str) -> u64 {
        let elsewhere = self.names.get(name).map_or(0, |name| name.floor).max(self.restores.floor);
        1 + self.last_used_number(name).max(elsewhere)
    }

    /// The highest number that this cluster may have given out for a name.
    pub(super) fn last_used_number(&self, name: &str) -> u64 {
        let last = self.names.get(name).map_or(0, |name| name.last_number);
        let last = if is_unnamed(name) { self.last_unnamed } else { last };
        last.max(self.recovered.version_floor)
    }

    pub(super) fn current(&self, name: &str) -> Option<(u64, &Entry)> {
        self.names.get(name)?.current()
    }

    pub(super) fn current_number(&self, name: &str) -> Option<u64> {
        self.current(name).map(|(number, _)| number)
    }

    /// The newest readable version, even if it has been removed.
    pub(super) fn last_readable(&self, name: &str) -> Option<u64> {
        self.names.get(name)?.readable.keys().next_back().copied()
    }

    pub(super) fn record<'a>(&'a self, entry: &'a Entry) -> &'a Version {
        entry.restored.as_deref().unwrap_or_else(|| &self.versions[&entry.cells].version)
    }

    /// Makes a version its name's current one. Whoever made it owns the name, if nobody does.
    pub(super) fn publish(
        &mut self,
        version: &Version,
        entry: Entry,
        deadline: impl Into<Deadline>,
    ) {
        let Version { name, number, cells, .. } = version;
        self.withdraw(name);
        if is_unnamed(name) {
            self.last_unnamed = *number;
        }
        let stored = Arc::make_mut(self.versions.get_mut(cells).expect("the cells are kept"));
        stored.numbers.insert(*number);
        if self.rules >= 4 && entry.restored.is_none() {
            stored.written_after = Some(JobId(self.last_job));
        }
        self.amend(name, |name| {
            assert!(*number > name.last_number, "version number {number} was used twice");
            if name.readable.is_empty() {
                name.owner = version.user.clone();
            }
            name.last_number = *number;
            name.set_deadline(deadline.into());
            name.bytes += entry.charge;
            name.readable.insert(*number, entry);
        });
    }

    /// Leaves a name with no current version, and starts that one's retention.
    pub(super) fn withdraw(&mut self, name: &str) {
        let (Some((number, _)), now_ms) = (self.current(name), self.clock_ms) else { return };
        self.superseded.insert((now_ms, name.into(), number));
        self.amend(name, |name| {
            name.readable.entry(number).and_modify(|entry| entry.superseded_ms = Some(now_ms));
            name.expires_ms = None;
        });
    }

    /// Makes a superseded version unreadable.
    pub(super) fn expire(&mut self, name: &str, number: u64) {
        let entry = self.amend(name, |name| {
            name.discharge(number, u64::MAX);
            name.members.remove(&number);
            name.readable.remove(&number).expect("it was just discharged")
        });
        let since_ms = entry.superseded_ms.expect("a current version never expires");
        self.superseded.remove(&(since_ms, name.into(), number));
        self.numbers_mut(entry.cells).remove(&number);
        self.discard_if_unused(entry.cells);
        if is_unnamed(name) && self.names[name].readable.is_empty() {
            self.names.remove(name);
        }
        if !is_unnamed(name) {
            self.purge_drafts_over(name, number);
        }
    }

    /// Makes all of a name's versions unreadable.
    pub(super) fn purge(&mut self, name: &str) {
        self.withdraw(name);
        let numbers = Vec::from_iter(self.versions(name, 0).map(|version| version.number));
        numbers.into_iter().for_each(|number| self.expire(name, number));
    }

    fn numbers_mut(&mut self, cells: StageId) -> &mut BTreeSet<u64> {
        &mut Arc::make_mut(self.versions.get_mut(&cells).expect("the cells are kept")).numbers
    }

    /// Lets a version's replicas delete it, unless it is readable or pinned, or a running job reads it.
    pub(super) fn discard_if_unused(&mut self, cells: StageId) {
        let stored = self.versions[&cells].clone();
        let mut inputs = self.running.keys().map(|job| &self.jobs[job].submission.input);
        if !stored.numbers.is_empty()
            || self.is_pinned(cells)
            || inputs.any(|input| input.versions().any(|(.., read)| read == cells))
        {
            return;
        }
        self.versions.remove(&cells);
        self.labels.release(&stored.version.labels, self.clock_ms);
        for shard in stored.shards.iter() {
            self.announce_discard(cells.job, shard.set);
            self.detach(cells.shard(shard.index), shard.set, shard.bytes);
        }
    }

    pub(super) fn entry(&self, name: &str, number: Option<u64>) -> Result<&Entry> {
        let record = self.names.get(name);
        ensure!(
            record.is_some() || !is_unnamed(name) || number.is_none(),
            Gone,
            "this result had no name, and has expired or been purged; compute it again"
        );
        let record = record.ok_or_else(|| missing(name))?;
        let Some(number) = number else {
            return record.current().map(|(_, entry)| entry).ok_or_else(|| missing(name));
        };
        let last = record.last_number;
        ensure!(
            (1..=last).contains(&number),
            NotFound,
            "{name:?} has no version {number}; its newest was {last}"
        );
        let gone = || error!(Gone, "version {number} of {name:?} has expired or been purged");
        record.readable.get(&number).ok_or_else(gone)
    }

    pub fn open(&self, name: &str, number: Option<u64>) -> Result<&Version> {
        self.entry(name, number).map(|entry| self.record(entry))
    }

    pub fn array_count(&self) -> usize {
        self.accounts.values().map(|account| account.arrays as usize).sum()
    }

    /// The current version of each name after this one, in order of name.
    pub fn list(&self, after: &str) -> impl Iterator<Item = &Version> {
        let names = self.names.range::<str, _>((Excluded(after), Unbounded));
        names.filter_map(|(_, name)| Some(self.record(name.current()?.1)))
    }

    /// A name's readable versions after this number, oldest first.
    pub fn versions(&self, name: &str, after: u64) -> impl Iterator<Item = &Version> {
        let name = self.names.get(name).into_iter();
        let readable = name.flat_map(move |name| name.readable.range((Excluded(after), Unbounded)));
        readable.map(|(_, entry)| self.record(entry))
    }

    pub fn locate(&self, cells: StageId, wanted: Option<&[u32]>) -> Result<Located> {
        let gone = || error!(Gone, "this version has expired or been purged; open the name again");
        let Stored { shards, stripes, .. } = &**self.versions.get(&cells).ok_or_else(gone)?;
        let found: Vec<_> = match wanted {
            Some(wanted) => wanted.iter().filter_map(|&index| shards.get(index)).collect(),
            None => shards.iter().collect(),
        };
        let sets = || found.iter().map(|shard| (shard.index, &self.sets[&shard.set]));
        let sizes = BTreeMap::from_iter(found.iter().map(|shard| (shard.index, shard.bytes)));
        let is_touched = |it: &&Stripe| it.shards().any(|index| sizes.contains_key(&index));
        Ok(Located {
            stripes: stripes.iter().filter(is_touched).cloned().collect(),
            tripled: sets().filter(|(_, set)| set.is_tripled).map(|(index, _)| index).collect(),
            sizes,
            heirs: sets()
                .filter_map(|(index, set)| Some((index, self.heirs(set)?.map(|id| self.peer(id)))))
                .collect(),
            manifests: found.iter().map(|shard| (shard.index, shard.manifest)).collect(),
            placement: sets()
                .map(|(index, set)| (index, set.sources().map(|id| self.peer(id))))
                .collect(),
        })
    }
}
