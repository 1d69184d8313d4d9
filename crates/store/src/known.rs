//! The bricks on a node's disk that are not known to be damaged.

use std::collections::BTreeSet;

use halocline_core::{Digest, JobId, ShardId, StageId};

use crate::{Entry, Key};

const FIRST_SHARD: ShardId = ShardId { stage: StageId { job: JobId(0), index: 0 }, index: 0 };

#[derive(Default)]
pub(crate) struct Known {
    by_recipe: BTreeSet<(Entry, ShardId)>,
    by_line: BTreeSet<(u64, ShardId, Entry)>,
}

impl Known {
    pub fn insert(&mut self, shard: ShardId, entry: Entry) {
        self.by_recipe.insert((entry, shard));
        self.by_line.insert((entry.key.line, shard, entry));
    }

    /// False if it was not there.
    pub fn remove(&mut self, shard: ShardId, entry: Entry) -> bool {
        self.by_line.remove(&(entry.key.line, shard, entry));
        self.by_recipe.remove(&(entry, shard))
    }

    pub fn contains(&self, shard: ShardId, entry: Entry) -> bool {
        self.by_recipe.contains(&(entry, shard))
    }

    pub fn holder(&self, entry: Entry) -> Option<ShardId> {
        let found = self.by_recipe.range((entry, FIRST_SHARD)..).next();
        found.filter(|(other, _)| *other == entry).map(|&(_, shard)| shard)
    }

    pub fn with_recipe(&self, recipe: Digest) -> Option<(Entry, ShardId)> {
        let first = Entry { key: Key { recipe, ..Key::default() }, ..Entry::default() };
        let found = self.by_recipe.range((first, FIRST_SHARD)..);
        let found = found.take_while(|(entry, _)| entry.key.recipe == recipe);
        found.max_by_key(|(_, shard)| *shard).copied()
    }

    /// Oldest first.
    pub fn in_line(&self, line: u64) -> impl Iterator<Item = (Entry, ShardId)> {
        let found = self.by_line.range((line, FIRST_SHARD, Entry::default())..);
        let found = found.take_while(move |(other, ..)| *other == line);
        found.map(|&(_, shard, entry)| (entry, shard))
    }
}
