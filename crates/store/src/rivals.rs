//! Bricks that share one place in a shard, because a part was uploaded again with other cells, or a
//! job started again with other carries.

use std::collections::BTreeSet;

use halocline_core::{Digest, Result, ShardId};
use halocline_platform::{Account, Share};

use crate::{Entry, Key, Store, shards::path};

impl Store {
    /// The bricks that a shard has under one key. It does not block.
    pub fn rivals(&self, shard: ShardId, key: Key) -> Vec<Entry> {
        let known = self.bricks.lock();
        let found = known.in_lineage(key.lineage_key);
        found.filter(|&(entry, at)| at == shard && entry.key == key).map(|it| it.0).collect()
    }

    /// The most that could be freed by keeping only one of the [`rivals`](Self::rivals).
    pub fn surplus_bytes(&self, shard: ShardId, key: Key) -> u64 {
        let size = |entry| Some(self.platform.disk.stat(&path(shard, entry)).ok()?.size);
        let sizes: Vec<_> = self.rivals(shard, key).into_iter().filter_map(size).collect();
        sizes.iter().sum::<u64>() - sizes.iter().min().unwrap_or(&0)
    }

    /// The shards in which [`remove_rivals`](Self::remove_rivals) may find any. It does not block.
    pub fn contested_shards(&self) -> BTreeSet<ShardId> {
        self.bricks.lock().contested.clone()
    }

    /// Removes any other brick from the place of each sound one in a manifest, which must have been committed.
    pub fn remove_rivals(&self, shard: ShardId, manifest: Digest) -> Result<()> {
        let manifest = self.find_manifest(shard, manifest)?;
        self.bricks.lock().contested.remove(&shard);
        let rivals_of = |kept: Entry| {
            let is_rival = |it: &Entry| it.key.brick == kept.key.brick && *it != kept;
            let known = self.bricks.lock();
            Vec::from_iter(known.in_place(shard, kept.key).filter(is_rival).map(|it| (kept, it)))
        };
        let sound = manifest.0.into_values().filter(|&kept| self.has(shard, kept));
        for (kept, rival) in sound.flat_map(rivals_of) {
            // Bricks with the same cells may share a rim.
            if rival.hash != kept.hash
                && let Ok(brick) = self.brick(shard, rival, &Account::new(Share::outside_jobs(0)))
            {
                self.remove_rim(shard, &brick);
            }
            self.bricks.lock().remove(shard, rival);
            self.platform.disk.remove_file(&path(shard, rival))?;
        }
        Ok(())
    }
}
