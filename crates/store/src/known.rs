//! The bricks on a node's disk that are not known to be damaged.

use std::collections::BTreeSet;

use halocline_core::{Digest, JobId, ShardId, StageId};

use crate::{Entry, Key};

const FIRST_SHARD: ShardId = ShardId { stage: StageId { job: JobId(0), index: 0 }, index: 0 };

#[derive(Default)]
pub(crate) struct Known {
    by_cache_key: BTreeSet<(Entry, ShardId)>,
    by_lineage: BTreeSet<(u64, ShardId, Entry)>,
    /// The shards that may have several bricks in one place.
    pub contested: BTreeSet<ShardId>,
}

impl Known {
    pub fn insert(&mut self, shard: ShardId, entry: Entry) {
        self.by_cache_key.insert((entry, shard));
        self.by_lineage.insert((entry.key.lineage_key, shard, entry));
        if self.in_place(shard, entry.key).nth(1).is_some() {
            self.contested.insert(shard);
        }
    }

    /// Forgets a brick. Gives false if it was not known.
    pub fn remove(&mut self, shard: ShardId, entry: Entry) -> bool {
        self.by_lineage.remove(&(entry.key.lineage_key, shard, entry));
        self.by_cache_key.remove(&(entry, shard))
    }

    /// Forgets all the bricks of some shards.
    pub fn remove_shards(&mut self, shards: &BTreeSet<ShardId>) {
        self.by_lineage.retain(|(_, shard, _)| !shards.contains(shard));
        self.by_cache_key.retain(|(_, shard)| !shards.contains(shard));
    }

    pub fn contains(&self, shard: ShardId, entry: Entry) -> bool {
        self.by_cache_key.contains(&(entry, shard))
    }

    /// The brick that follows another in some fixed order, going round to the first.
    pub fn after(&self, last: Option<(Entry, ShardId)>) -> Option<(Entry, ShardId)> {
        let later = last.and_then(|last| self.by_cache_key.range(last..).find(|&&it| it != last));
        later.or(self.by_cache_key.first()).copied()
    }

    pub fn locate(&self, entry: Entry) -> Option<(Entry, ShardId)> {
        let same = self.by_cache_key.range((entry, FIRST_SHARD)..).next();
        // All uploaded bricks have one cache key, and so are too many to look through.
        let is_computed = entry.key.cache_key != Digest::default();
        let mut alike = self.under(entry.key.cache_key).take_while(|_| is_computed);
        let same = same.copied().filter(|(other, _)| *other == entry);
        same.or_else(|| alike.find(|(other, _)| other.hash == entry.hash))
    }

    pub fn with_cache_key(&self, cache_key: Digest) -> Option<(Entry, ShardId)> {
        self.under(cache_key).max_by_key(|(_, shard)| *shard)
    }

    fn under(&self, cache_key: Digest) -> impl Iterator<Item = (Entry, ShardId)> {
        let first = Entry { key: Key { cache_key, ..Key::default() }, ..Entry::default() };
        let found = self.by_cache_key.range((first, FIRST_SHARD)..).copied();
        found.take_while(move |(entry, _)| entry.key.cache_key == cache_key)
    }

    /// A shard's bricks that have a key's lineage key.
    pub fn in_place(&self, shard: ShardId, key: Key) -> impl Iterator<Item = Entry> {
        let found = self.by_lineage.range((key.lineage_key, shard, Entry::default())..);
        found.take_while(move |it| (it.0, it.1) == (key.lineage_key, shard)).map(|it| it.2)
    }

    /// The bricks with this lineage key, oldest first.
    pub fn in_lineage(&self, lineage_key: u64) -> impl Iterator<Item = (Entry, ShardId)> {
        let found = self.by_lineage.range((lineage_key, FIRST_SHARD, Entry::default())..);
        let found = found.take_while(move |(other, ..)| *other == lineage_key);
        found.map(|&(_, shard, entry)| (entry, shard))
    }
}
