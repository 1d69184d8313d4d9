//! The bricks on this node's disk that a stage reads on its own grid.

use std::{collections::BTreeMap, sync::Arc};

use halocline_core::{BrickId, Digest, Layout, Result, ShardId, StageId, Stored, ensure, error};
use halocline_platform::Account;
use halocline_store::{Brick, Entry, Manifest, Store};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::{local::LocalNode, worker::plan::StagePlan};

/// A brick on this node's disk.
#[derive(Clone, Copy)]
pub struct StoredBrick {
    pub shard: ShardId,
    pub entry: Entry,
}

/// A shard's manifest, which is read from this node's disk when first needed.
pub struct LazyManifest {
    shard: ShardId,
    hash: Digest,
    manifest: OnceCell<Manifest>,
}

impl LazyManifest {
    pub fn new(shard: ShardId, hash: Digest) -> Self {
        Self { shard, hash, manifest: OnceCell::new() }
    }

    pub async fn find(&self, store: &Store, brick: BrickId) -> Result<StoredBrick> {
        let Self { shard, hash, .. } = *self;
        let read = || store.blocking(move |store| store.manifest(shard, hash));
        Ok(StoredBrick { shard, entry: self.manifest.get_or_try_init(read).await?.entry(brick)? })
    }
}

pub struct Sources {
    store: Store,
    layout: Arc<Layout>,
    /// By array and shard, for the shards that this node stores.
    manifests: Mutex<BTreeMap<(Stored, u32), Arc<LazyManifest>>>,
    /// About how many bricks each node reads. The store uses it to decide what is worth caching.
    bricks_a_node: u64,
}

impl Sources {
    /// The sources of a stage that runs on this many `nodes`. `stages` made the arrays that it reads.
    pub fn new(
        local: &LocalNode,
        plan: &StagePlan,
        nodes: usize,
        stages: &BTreeMap<Stored, StageId>,
        hashes: BTreeMap<(Stored, u32), Digest>,
    ) -> Self {
        let manifests = hashes.into_iter().filter_map(|((array, index), hash)| {
            let manifest = LazyManifest::new(stages.get(&array)?.shard(index), hash);
            Some(((array, index), Arc::new(manifest)))
        });
        let bricks = plan.layout().positions(&plan.stage().extent()).cells();
        Self {
            store: local.store.clone(),
            layout: plan.layout().clone(),
            manifests: Mutex::new(manifests.collect()),
            bricks_a_node: bricks * u64::from(local.catalog.copies()) / nodes.max(1) as u64,
        }
    }

    pub fn extend_with(&self, newer: &Self) {
        self.manifests.lock().append(&mut newer.manifests.lock());
    }

    pub async fn find(&self, array: Stored, brick: BrickId) -> Result<StoredBrick> {
        let manifest = self.manifests.lock().get(&(array, self.layout.shard_of(brick))).cloned();
        let lacking = || error!(Unavailable, "this node does not keep brick {brick}");
        manifest.ok_or_else(lacking)?.find(&self.store, brick).await
    }

    /// Opens a brick. It blocks.
    pub fn open(&self, brick: StoredBrick, account: &Account) -> Result<Brick> {
        self.store.brick_of_many(brick.shard, brick.entry, self.bricks_a_node, account)
    }

    /// Gives a shard a brick that this node has, under a name with the same hash.
    pub async fn link(
        &self,
        from: StoredBrick,
        to: StoredBrick,
        account: &Account,
    ) -> Result<Brick> {
        assert_eq!(from.entry.hash, to.entry.hash, "a link does not change a brick's contents");
        let is_sound = self.store.has(from.shard, from.entry);
        ensure!(is_sound, Unavailable, "a replica's copy is missing or damaged");
        let account = account.clone();
        let link = move |store: &Store| {
            store.link(&store.brick(from.shard, from.entry, &account)?, to.shard, to.entry)
        };
        self.store.blocking(link).await
    }
}
