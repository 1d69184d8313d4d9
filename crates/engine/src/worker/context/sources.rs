//! The bricks on this node's disk that a stage reads on its own grid.

use std::{collections::BTreeMap, sync::Arc};

use halocline_core::{
    BrickId, Digest, Layout, Peer, Result, ShardId, StageId, Stored, ensure, error,
};
use halocline_platform::Account;
use halocline_store::{Brick, Entry, Manifest, Store};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::{local::LocalNode, replicator::Replicator, wire::SourceShard, worker::plan::StagePlan};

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
    /// See [`SourceShard::lenders`].
    lenders: Vec<Peer>,
    manifest: OnceCell<Manifest>,
}

impl LazyManifest {
    /// The manifest of a shard that this node holds.
    pub fn new(shard: ShardId, hash: Digest) -> Self {
        Self { shard, hash, lenders: Vec::new(), manifest: OnceCell::new() }
    }

    async fn get(&self, store: &Store) -> Result<&Manifest> {
        let Self { shard, hash, .. } = *self;
        if !self.lenders.is_empty() {
            let lacking = || error!(Unavailable, "this node lacks an earlier stage's cells");
            return self.manifest.get().ok_or_else(lacking);
        }
        let read = || store.blocking(move |store| store.manifest(shard, hash));
        self.manifest.get_or_try_init(read).await
    }

    pub async fn find(&self, store: &Store, brick: BrickId) -> Result<StoredBrick> {
        Ok(StoredBrick { shard: self.shard, entry: self.get(store).await?.entry(brick)? })
    }

    /// Whether this node should hold the shard, and knows some of it to be damaged or missing.
    pub async fn is_lost(&self, store: &Store) -> bool {
        let is_whole = |it: &Manifest| it.0.values().all(|&entry| store.has(self.shard, entry));
        self.lenders.is_empty() && !self.get(store).await.is_ok_and(is_whole)
    }

    /// Copies the shard here, once, unless this node is one of its holders.
    async fn borrow(&self, replicator: &Replicator, account: &Account) -> Result<()> {
        let Self { shard, hash, lenders, .. } = self;
        if lenders.is_empty() {
            return Ok(());
        }
        let copy = || async {
            let manifest = replicator.fetch_manifest(*shard, *hash, lenders, account).await?;
            for &entry in manifest.0.values() {
                replicator.fetch_brick(*shard, entry, lenders, account).await?;
            }
            Ok(manifest)
        };
        self.manifest.get_or_try_init(copy).await.map(drop)
    }
}

pub struct Sources {
    store: Store,
    layout: Arc<Layout>,
    arrays: Vec<Stored>,
    /// By array and shard, for the shards that this node stores or works on.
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
        shards: BTreeMap<(Stored, u32), SourceShard>,
    ) -> Self {
        let manifests = shards.into_iter().filter_map(|((array, index), source)| {
            let held = LazyManifest::new(stages.get(&array)?.shard(index), source.manifest);
            Some(((array, index), Arc::new(LazyManifest { lenders: source.lenders, ..held })))
        });
        let bricks = plan.layout().positions(&plan.stage().extent()).cells();
        Self {
            store: local.store.clone(),
            layout: plan.layout().clone(),
            arrays: stages.keys().copied().collect(),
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

    /// Every array's shard with this number.
    fn at(&self, index: u32) -> Vec<Arc<LazyManifest>> {
        let manifests = self.manifests.lock();
        self.arrays.iter().filter_map(|&array| manifests.get(&(array, index)).cloned()).collect()
    }

    /// Whether this node's own copy of some source's shard is damaged or missing.
    pub async fn has_lost(&self, index: u32) -> bool {
        for manifest in self.at(index) {
            if manifest.is_lost(&self.store).await {
                return true;
            }
        }
        false
    }

    /// Copies the earlier stages' shards with this number that other nodes made in this one's place.
    pub async fn borrow(&self, index: u32, from: &Replicator, account: &Account) -> Result<()> {
        for manifest in self.at(index) {
            manifest.borrow(from, account).await?;
        }
        Ok(())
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
