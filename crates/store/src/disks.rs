//! What the store does for a node that has several disks.

use std::collections::{BTreeMap, BTreeSet};

use halocline_core::ShardId;

use crate::{
    Store,
    record::v1,
    shards::{folder, parse_folder},
};

/// A shard's forerunner is looked for among so many of its bricks.
const SAMPLED_BRICKS: usize = 64;

impl Store {
    /// Asks that a new shard be on the disk of one whose files it will link. The first wish counts.
    /// It does not block.
    pub fn keep_beside(&self, shard: ShardId, other: ShardId) {
        self.platform.disk.wish_beside(&folder(shard), &folder(other));
    }

    /// The same, beside the shard that has most of the nearest bricks with these lineage keys.
    pub fn keep_in_line(&self, shard: ShardId, lineage_keys: impl IntoIterator<Item = u64>) {
        let mut counts = BTreeMap::<_, usize>::new();
        let keys = lineage_keys.into_iter().take(SAMPLED_BRICKS);
        for (_, folder) in keys.filter_map(|key| self.neighbours(key, shard).first().copied()) {
            *counts.entry(folder).or_default() += 1;
        }
        if let Some((folder, _)) = counts.into_iter().max_by_key(|&(_, count)| count) {
            self.keep_beside(shard, folder);
        }
    }

    /// Whether a shard's disk is short of space.
    pub fn is_short_of_space(&self, shard: ShardId) -> bool {
        self.platform.disk.space_at(&folder(shard)).is_ok_and(|space| space.is_short())
    }

    /// Tests a disk, and raises the alarm for each shard that has gone or come back with it.
    pub fn check_disk(&self, number: usize) {
        let changed = self.platform.disk.check(number);
        self.look_again(&changed.iter().filter_map(|it| parse_folder(it)).collect());
    }

    /// Finds the bricks of shards whose homes have changed, and raises the alarm for each.
    pub(crate) fn look_again(&self, changed: &BTreeSet<ShardId>) {
        if !changed.is_empty() {
            self.bricks.lock().remove_shards(changed);
        }
        for &shard in changed {
            // A name that was new in one folder may be old in the other.
            self.forget_names(shard);
            let names = self.platform.disk.list(&folder(shard)).unwrap_or_default();
            let entries = names.iter().filter_map(|name| v1::parse_file_name(name));
            entries.for_each(|entry| self.remember(shard, entry));
            self.raise_alarm(shard);
        }
    }
}
