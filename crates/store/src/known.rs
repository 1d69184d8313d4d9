//! The bricks on a node's disk that are not known to be damaged.

use std::collections::BTreeSet;

use halocline_core::{Digest, JobId, ShardId, StageId};

use crate::{Entry, Key};

const FIRST_SHARD: ShardId = ShardId { stage: StageId { job: JobId(0), index: 0 }, index: 0 };

#[derive(Default)]
pub(crate) struct Known {
    by_cache_key: BTreeSet<(Entry, ShardId)>,
    by_lineage: BTreeSet<(u64, ShardId, Entry)>,
}

impl Known {
    pub fn insert(&mut self, shard: ShardId, entry: Entry) {
        self.by_cache_key.insert((entry, shard));
        self.by_lineage.insert((entry.key.lineage_key, shard, entry));
    }

    /// Forgets a brick. Gives false if it was not known.
    pub fn remove(&mut self, shard: ShardId, entry: Entry) -> bool {
        self.by_lineage.remove(&(entry.key.lineage_key, shard, entry));
        self.by_cache_key.remove(&(entry, shard))
    }

    pub fn contains(&self, shard: ShardId, entry: Entry) -> bool {
        self.by_cache_key.contains(&(entry, shard))
    }

    /// The brick that follows another in some fixed order, going round to the first.
    pub fn after(&self, last: Option<(Entry, ShardId)>) -> Option<(Entry, ShardId)> {
        let later = last.and_then(|last| self.by_cache_key.range(last..).find(|&&it| it != last));
        later.or(self.by_cache_key.first()).copied()
    }

    pub fn holder(&self, entry: Entry) -> Option<ShardId> {
        let found = self.by_cache_key.range((entry, FIRST_SHARD)..).next();
        found.filter(|(other, _)| *other == entry).map(|&(_, shard)| shard)
    }

    pub fn with_cache_key(&self, cache_key: Digest) -> Option<(Entry, ShardId)> {
        let first = Entry { key: Key { cache_key, ..Key::default() }, ..Entry::default() };
        let found = self.by_cache_key.range((first, FIRST_SHARD)..);
        let found = found.take_while(|(entry, _)| entry.key.cache_key == cache_key);
        found.max_by_key(|(_, shard)| *shard).copied()
    }

    /// The bricks with this lineage key, oldest first.
    pub fn in_lineage(&self, lineage_key: u64) -> impl Iterator<Item = (Entry, ShardId)> {
        let found = self.by_lineage.range((lineage_key, FIRST_SHARD, Entry::default())..);
        let found = found.take_while(move |(other, ..)| *other == lineage_key);
        found.map(|&(_, shard, entry)| (entry, shard))
    }
}
