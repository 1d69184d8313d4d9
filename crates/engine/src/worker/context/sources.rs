//! The bricks on this node's disk that a stage reads on its own grid.

use std::{collections::BTreeMap, sync::Arc};

use halocline_core::{
    BrickId, Digest, Layout, Peer, Result, ShardId, StageId, Stored, ensure, error,
};
use halocline_platform::Account;
use halocline_store::{Brick, Entry, Manifest, Store};
use parking_lot::Mutex;
use tokio::sync::{self, OnceCell};

use super::borrower::Borrower;
use crate::{
    local::LocalNode,
    wire::{Loan, SourceShard},
    worker::plan::StagePlan,
};

/// A brick on this node's disk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct StoredBrick {
    pub shard: ShardId,
    pub entry: Entry,
}

/// A shard's manifest, which is read or fetched when first needed.
pub struct LazyManifest {
    shard: ShardId,
    hash: Digest,
    /// See [`SourceShard::lenders`].
    lenders: Mutex<Vec<Peer>>,
    manifest: OnceCell<Manifest>,
    /// Held while a brick is borrowed, so that two passes do not both copy it.
    borrowing: sync::Mutex<()>,
}

impl LazyManifest {
    /// The manifest of a shard that this node holds.
    pub fn new(shard: ShardId, hash: Digest) -> Self {
        let (lenders, manifest, borrowing) = Default::default();
        Self { shard, hash, lenders, manifest, borrowing }
    }

    /// Lets this node borrow from these nodes whatever it lacks of the shard.
    pub fn borrow_from(&self, lenders: Vec<Peer>) {
        if !lenders.is_empty() {
            *self.lenders.lock() = lenders;
        }
    }

    fn lenders(&self) -> Option<Vec<Peer>> {
        Some(self.lenders.lock().clone()).filter(|lenders| !lenders.is_empty())
    }
}

pub struct Sources {
    store: Store,
    layout: Arc<Layout>,
    /// The stage that made each array.
    arrays: BTreeMap<Stored, StageId>,
    pub borrower: Borrower,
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
        borrower: Borrower,
    ) -> Self {
        let bricks = plan.layout().positions(&plan.stage().extent()).cells();
        Self {
            store: local.store.clone(),
            layout: plan.layout().clone(),
            arrays: stages.clone(),
            borrower,
            manifests: Mutex::default(),
            bricks_a_node: bricks * u64::from(local.catalog.copies()) / nodes.max(1) as u64,
        }
    }

    /// Notes more shards that this node holds or may borrow.
    pub fn add(&self, shards: impl IntoIterator<Item = ((Stored, u32), SourceShard)>) {
        let mut manifests = self.manifests.lock();
        for ((array, index), SourceShard { manifest: hash, lenders }) in shards {
            let Some(stage) = self.arrays.get(&array) else { continue };
            let known = manifests.remove(&(array, index)).filter(|known| known.hash == hash);
            let manifest =
                known.unwrap_or_else(|| LazyManifest::new(stage.shard(index), hash).into());
            manifest.borrow_from(lenders);
            manifests.insert((array, index), manifest);
        }
    }

    /// Whether this node may have to borrow some source of a shard.
    pub fn is_lent(&self, index: u32) -> bool {
        self.at(index).iter().any(|(_, manifest)| manifest.lenders().is_some())
    }

    pub fn has_lenders(&self) -> bool {
        self.manifests.lock().values().any(|manifest| manifest.lenders().is_some())
    }

    /// Where another node can borrow the sources of a shard that has these replicas.
    pub fn loan(&self, index: u32, replicas: &[Peer]) -> Loan {
        let lend = |(array, it): (Stored, Arc<LazyManifest>)| {
            let lenders = it.lenders().unwrap_or_else(|| replicas.to_vec());
            (array, SourceShard { manifest: it.hash, lenders })
        };
        self.at(index).into_iter().map(lend).collect()
    }

    /// Finds a brick of a source. It must be [fetched](Self::fetch) before it is opened.
    pub async fn find(&self, array: Stored, brick: BrickId) -> Result<StoredBrick> {
        self.find_in(&*self.manifest(array, brick)?, brick).await
    }

    /// Finds a brick of a source, and borrows it if need be.
    pub async fn fetch(&self, array: Stored, brick: BrickId) -> Result<StoredBrick> {
        self.fetch_in(&*self.manifest(array, brick)?, brick).await
    }

    /// The same for a brick of any shard.
    pub async fn fetch_in(&self, source: &LazyManifest, brick: BrickId) -> Result<StoredBrick> {
        let found @ StoredBrick { shard: home, entry } = self.find_in(source, brick).await?;
        let is_lacking = || home != source.shard && !self.store.has(home, entry);
        if let Some(lenders) = source.lenders().filter(|_| is_lacking()) {
            let Borrower { replicator, account, .. } = &self.borrower;
            let _turn = source.borrowing.lock().await;
            if is_lacking() {
                Box::pin(replicator.borrow_brick((source.shard, home), entry, &lenders, account))
                    .await?;
            }
        }
        Ok(found)
    }

    fn manifest(&self, array: Stored, brick: BrickId) -> Result<Arc<LazyManifest>> {
        let manifest = self.manifests.lock().get(&(array, self.layout.shard_of(brick))).cloned();
        manifest.ok_or_else(|| error!(Unavailable, "this node does not keep brick {brick}"))
    }

    async fn find_in(&self, source: &LazyManifest, brick: BrickId) -> Result<StoredBrick> {
        let (shard, entry) = (source.shard, self.read(source).await?.entry(brick)?);
        if source.lenders().is_none() || self.store.has(shard, entry) {
            return Ok(StoredBrick { shard, entry });
        }
        Ok(StoredBrick { shard: self.borrower.home(shard.index), entry })
    }

    async fn read<'a>(&self, source: &'a LazyManifest) -> Result<&'a Manifest> {
        let LazyManifest { shard, hash, .. } = *source;
        let Borrower { replicator, account, .. } = &self.borrower;
        let read = || async {
            match source.lenders() {
                Some(from) => {
                    Box::pin(replicator.fetch_manifest(shard, hash, &from, account)).await
                }
                None => self.store.blocking(move |store| store.manifest(shard, hash)).await,
            }
        };
        source.manifest.get_or_try_init(read).await
    }

    /// Every array's shard with this number.
    fn at(&self, index: u32) -> Vec<(Stored, Arc<LazyManifest>)> {
        let manifests = self.manifests.lock();
        let of_array = |&array| Some((array, manifests.get(&(array, index))?.clone()));
        self.arrays.keys().filter_map(of_array).collect()
    }

    /// Whether this node should hold a shard, and knows some of it to be damaged or missing.
    pub async fn is_lost(&self, source: &LazyManifest) -> bool {
        let is_whole = |it: &Manifest| it.0.values().all(|&it| self.store.has(source.shard, it));
        source.lenders().is_none() && !self.read(source).await.is_ok_and(is_whole)
    }

    /// Whether this node's own copy of some source's shard is damaged or missing.
    pub async fn has_lost(&self, index: u32) -> bool {
        for (_, manifest) in self.at(index) {
            if self.is_lost(&manifest).await {
                return true;
            }
        }
        false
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
