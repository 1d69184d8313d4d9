//! Getting a shard by copying bricks that other nodes have made.

use std::sync::Arc;

use futures::{FutureExt, future::try_join_all};
use halocline_core::{BrickId, Digest, Peer, Result, ShardId};
use halocline_store::{Manifest, Size};

use crate::{
    Phase,
    source::Source,
    wire::Sealed,
    worker::{
        context::{Context, Made, Origin},
        shard::{Shortfall, seal},
    },
};

/// The bricks of one shard that are copied at a time.
const AT_ONCE: usize = 2;
/// The most that a small job's shard may take on disk to travel in one reply.
const SMALL_SHARD_BYTES: u64 = 2 << 20;

pub struct Copier {
    context: Arc<Context>,
}

impl Copier {
    pub fn new(context: Arc<Context>) -> Self {
        Self { context }
    }

    /// Seals a shard of an upload. Any brick that this node lacks comes from the other replicas.
    pub async fn collect_upload(
        &self,
        shard: ShardId,
        manifest: &Manifest,
    ) -> Result<Sealed, Shortfall> {
        let source = self.source(shard, self.context.routes.replica_set(shard.index).all());
        self.collect(shard, manifest, &source).await
    }

    /// Copies a shard from nodes that have sealed it. The receipt repeats theirs, since this node
    /// has computed nothing.
    pub async fn copy_shard(
        &self,
        shard: ShardId,
        sealed: Sealed,
        from: &[Peer],
    ) -> Result<Sealed, Shortfall> {
        let source = self.source(shard, from);
        let is_small = self.context.resources.output_account().priority().is_small();
        let manifest = if is_small
            && sealed.stored_bytes <= SMALL_SHARD_BYTES
            && let Ok(manifest) = self.copy_at_once(shard, sealed.manifest, &source).await
        {
            manifest
        } else {
            source.manifest(sealed.manifest).await?
        };
        self.collect(shard, &manifest, &source).await?;
        Ok(sealed)
    }

    fn source(&self, shard: ShardId, from: &[Peer]) -> Source {
        Source::new(&self.context.local, shard, from, self.context.resources.output_account())
    }

    async fn copy_at_once(&self, shard: ShardId, hash: Digest, from: &Source) -> Result<Manifest> {
        let Context { local, restorer, .. } = &*self.context;
        let (manifest, mut bricks) = from.open_all(hash).await?;
        bricks.retain(|brick| !local.store.has(shard, brick.entry()));
        try_join_all(bricks.into_iter().map(|brick| restorer.copy(brick, shard))).await?;
        Ok(manifest)
    }

    async fn collect(
        &self,
        shard: ShardId,
        manifest: &Manifest,
        from: &Source,
    ) -> Result<Sealed, Shortfall> {
        let Context { restorer, progress, .. } = &*self.context;
        let copy = |brick: BrickId| async move {
            let (entry, _phase) = (manifest.entry(brick)?, progress.enter(brick, Phase::Copying));
            let stored = restorer.restore(from, entry, shard).await?;
            Ok(Made::new(entry, Size { stored, shared: 0 }, Origin::New))
        };
        let bricks = manifest.0.keys().copied().collect();
        seal(&self.context, shard, bricks, AT_ONCE, |brick| copy(brick).boxed()).await
    }
}
