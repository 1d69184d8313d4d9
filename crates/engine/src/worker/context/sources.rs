//! The shards that a stage reads on its own grid: those that this node holds, and those that it
//! *borrows*, so as to vote on them. A borrowed brick streams from its lenders, and is never stored.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use halocline_core::{BrickId, Digest, Layout, Peer, Result, ShardId, StageId, Stored, error};
use halocline_platform::{Access, Account};
use halocline_store::{Entry, Manifest};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::{
    local::LocalNode,
    source::{OpenBrick, Pinned, Sharers, Source},
    wire::{Loan, SourceShard, Spec},
    worker::plan::StagePlan,
};

/// A brick in a shard.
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
}

impl LazyManifest {
    /// The manifest of a shard that this node holds.
    pub fn new(shard: ShardId, hash: Digest) -> Self {
        Self { shard, hash, lenders: Mutex::default(), manifest: OnceCell::new() }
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
    local: LocalNode,
    layout: Arc<Layout>,
    /// The stage that made each array.
    arrays: BTreeMap<Stored, StageId>,
    /// See [`Spec::striped`].
    striped: BTreeSet<StageId>,
    /// What fetching manifests is charged to.
    account: Account,
    /// By array and shard, for the shards that this node stores or works on.
    manifests: Mutex<BTreeMap<(Stored, u32), Arc<LazyManifest>>>,
    /// They bypass the page cache if they would fill half the machine's memory, since it could not keep them.
    pub access: Access,
}

impl Sources {
    /// The sources of a stage.
    pub fn new(
        local: &LocalNode,
        plan: &StagePlan,
        access: Access,
        spec: &Spec,
        account: &Account,
    ) -> Self {
        Self {
            local: local.clone(),
            layout: plan.layout().clone(),
            arrays: spec.reads.clone(),
            striped: spec.striped.clone(),
            account: account.clone(),
            manifests: Mutex::default(),
            access,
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

    /// Whether this node holds or may borrow the shards with this number.
    pub fn has(&self, index: u32) -> bool {
        !self.at(index).is_empty()
    }

    /// Whether this node reads a brick of an array from its own disk.
    pub fn holds(&self, array: Stored, brick: BrickId) -> bool {
        self.manifest(array, brick).is_ok_and(|it| it.lenders().is_none())
    }

    /// Where another node can borrow the sources of a shard that has these replicas.
    pub fn loan(&self, index: u32, replicas: &[Peer]) -> Loan {
        let lend = |(array, it): (Stored, Arc<LazyManifest>)| {
            let lenders = it.lenders().unwrap_or_else(|| replicas.to_vec());
            (array, SourceShard { manifest: it.hash, lenders })
        };
        self.at(index).into_iter().map(lend).collect()
    }

    /// The manifest of the shard that has a brick of an array.
    pub fn manifest(&self, array: Stored, brick: BrickId) -> Result<Arc<LazyManifest>> {
        let manifest = self.manifests.lock().get(&(array, self.layout.shard_of(brick))).cloned();
        manifest.ok_or_else(|| error!(Unavailable, "this node does not keep brick {brick}"))
    }

    /// A shard's manifest, if it has been read.
    pub fn known_manifest(&self, shard: ShardId, hash: Digest) -> Option<Manifest> {
        let (_, lazy) = self.at(shard.index).into_iter().find(|(_, it)| it.hash == hash)?;
        lazy.manifest.get().cloned()
    }

    /// Finds a brick in a shard.
    pub async fn find(&self, manifest: &LazyManifest, brick: BrickId) -> Result<StoredBrick> {
        Ok(StoredBrick { shard: manifest.shard, entry: self.read(manifest).await?.entry(brick)? })
    }

    /// Opens a brick of an array. Its reading may be shared with any `sharers`.
    pub async fn open(
        &self,
        array: Stored,
        brick: BrickId,
        sharers: Option<Sharers>,
        account: &Account,
    ) -> Result<OpenBrick> {
        let manifest = self.manifest(array, brick)?;
        let entry = self.find(&manifest, brick).await?.entry;
        let source = self.source(&manifest, account).shared_with(sharers);
        match source.open_if_pinned(entry) {
            Some(brick) => Ok(brick),
            None => source.open(entry).await,
        }
    }

    /// Opens a brick of an array from the tiles that have been loaded of it.
    pub fn open_loaded(
        &self,
        array: Stored,
        tiles: Arc<Pinned>,
        account: &Account,
    ) -> Result<OpenBrick> {
        Ok(self.source(&*self.manifest(array, tiles.entry.key.brick)?, account).open_pinned(tiles))
    }

    /// Where a shard's bytes are to be had.
    pub fn source(&self, manifest: &LazyManifest, account: &Account) -> Source {
        let lenders = manifest.lenders.lock();
        let source = Source::new(&self.local, manifest.shard, &lenders, account);
        source
            .held(lenders.is_empty())
            .opened_for(self.access)
            .striped(self.is_striped(manifest.shard.stage))
    }

    /// Whether any of an array's shards are in stripes.
    pub fn is_striped(&self, cells: StageId) -> bool {
        self.striped.contains(&cells)
    }

    async fn read<'a>(&self, lazy: &'a LazyManifest) -> Result<&'a Manifest> {
        let read = || async { self.source(lazy, &self.account).manifest(lazy.hash).await };
        lazy.manifest.get_or_try_init(read).await
    }

    /// Every array's shard with this number.
    fn at(&self, index: u32) -> Vec<(Stored, Arc<LazyManifest>)> {
        let manifests = self.manifests.lock();
        let of_array = |&array| Some((array, manifests.get(&(array, index))?.clone()));
        self.arrays.keys().filter_map(of_array).collect()
    }
}
