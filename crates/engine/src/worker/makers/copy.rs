//! Getting a shard by copying bricks that other nodes have made.

use std::sync::Arc;

use futures::FutureExt;
use halocline_core::{BrickId, Peer, Result, ShardId};
use halocline_store::{Manifest, Size};

use crate::{
    Phase,
    replicator::Replicator,
    wire::Sealed,
    worker::{
        context::{Context, Made, Origin},
        shard::{Shortfall, seal},
    },
};

/// The bricks of one shard that are copied at a time.
const AT_ONCE: usize = 2;

pub struct Copier {
    context: Arc<Context>,
    replicator: Replicator,
}

impl Copier {
    pub fn new(context: Arc<Context>, replicator: Replicator) -> Self {
        Self { context, replicator }
    }

    /// Seals a shard of an upload. Any brick that this node lacks comes from the other replicas.
    pub async fn collect_upload(
        &self,
        shard: ShardId,
        manifest: &Manifest,
    ) -> Result<Sealed, Shortfall> {
        self.collect(shard, manifest, self.context.routes.replica_set(shard.index).all()).await
    }

    /// Copies a shard from nodes that have sealed it. The receipt repeats theirs, since this node
    /// has computed nothing.
    pub async fn copy_shard(
        &self,
        shard: ShardId,
        sealed: Sealed,
        from: &[Peer],
    ) -> Result<Sealed, Shortfall> {
        let account = self.context.resources.output_account();
        let manifest = self.replicator.fetch_shard(shard, &sealed, from, account).await?;
        self.collect(shard, &manifest, from).await?;
        Ok(sealed)
    }

    async fn collect(
        &self,
        shard: ShardId,
        manifest: &Manifest,
        from: &[Peer],
    ) -> Result<Sealed, Shortfall> {
        let copy = |brick| self.copy_brick(shard, manifest, brick, from).boxed();
        seal(&self.context, shard, manifest.0.keys().copied().collect(), AT_ONCE, copy).await
    }

    async fn copy_brick(
        &self,
        shard: ShardId,
        manifest: &Manifest,
        brick: BrickId,
        from: &[Peer],
    ) -> Result<Made> {
        let Context { local, resources, progress, .. } = &*self.context;
        let (entry, account) = (manifest.entry(brick)?, resources.output_account().clone());
        let _phase = progress.enter(brick, Phase::Copying);
        self.replicator.fetch_brick(shard, entry, from, &account).await?;
        let measuring = local
            .store
            .blocking(move |store| Ok(store.brick(shard, entry, &account)?.stored_bytes()));
        Ok(Made::new(entry, Size { stored: measuring.await?, shared: 0 }, Origin::New))
    }
}
