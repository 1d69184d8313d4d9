//! Getting a shard by copying bricks that other nodes have made.

use futures::{
    FutureExt,
    future::{ok, try_join_all},
};
use halocline_core::{BrickId, Peer, Result, ShardId};
use halocline_store::{Manifest, Size, parity::Imprint};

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

/// Seals a shard of an upload. Any brick that this node lacks comes from the other replicas.
pub async fn collect_upload(
    context: &Context,
    shard: ShardId,
    manifest: &Manifest,
) -> Result<Sealed, Shortfall> {
    let _trying = context.work.begin(shard.index, false);
    let replicas = context.routes.replica_set(shard.index);
    let from =
        Source::new(&context.local, shard, replicas.all(), context.resources.output_account());
    collect(context, shard, manifest, &from).await
}

/// Copies a shard from nodes that have sealed it. The receipt repeats theirs, since this node
/// has computed nothing.
pub async fn copy_shard(
    context: &Context,
    shard: ShardId,
    sealed: Sealed,
    from: &[Peer],
) -> Result<Sealed, Shortfall> {
    let _trying = context.work.begin(shard.index, true);
    let (hash, account) = (sealed.manifest, context.resources.output_account());
    let from = Source::new(&context.local, shard, from, account);
    let at_once = async {
        let (manifest, mut bricks) = from.open_all(hash).await?;
        bricks.retain(|brick| !context.local.store.has(shard, brick.entry()));
        try_join_all(bricks.into_iter().map(|brick| context.restorer.copy(brick, shard))).await?;
        Result::<_>::Ok(manifest)
    };
    let is_small = account.priority().is_small() && sealed.stored_bytes <= SMALL_SHARD_BYTES;
    let manifest = if is_small && let Ok(manifest) = at_once.await {
        manifest
    } else {
        from.manifest(hash).await?
    };
    collect(context, shard, &manifest, &from).await?;
    // It may have linked bricks of its own, whose tiles are encoded differently.
    Ok(Sealed { imprint: Imprint::default(), ..sealed })
}

async fn collect(
    context: &Context,
    shard: ShardId,
    manifest: &Manifest,
    from: &Source,
) -> Result<Sealed, Shortfall> {
    let copy = |brick: BrickId| async move {
        let (entry, _phase) =
            (manifest.entry(brick)?, context.progress.enter(brick, Phase::Copying));
        let stored = context.restorer.restore(from, entry, shard).await?;
        Ok(Made::new(entry, Size { stored, shared: 0 }, Origin::New))
    };
    let bricks = Vec::from_iter(manifest.0.keys().copied());
    context.work.note_bricks(shard.index, &bricks);
    seal(context, shard, bricks, AT_ONCE, |brick| copy(brick).boxed(), ok(())).await
}
