//! Collecting one shard's bricks, however each is made, and sealing it with its manifest.

use futures::{FutureExt, StreamExt, future::BoxFuture, stream};
use halocline_core::{BrickId, Error, Result, ShardId};
use halocline_platform::Activity;
use halocline_store::Manifest;

use super::context::{Context, Made};
use crate::{
    Phase,
    wire::{Sealed, ShardReuse},
};

/// Why a shard could not be sealed.
pub struct Shortfall {
    /// The first failure.
    pub error: Error,
    /// The bricks that failed. It is empty if the failure was not one brick's.
    pub unfinished: Vec<BrickId>,
}

impl From<Error> for Shortfall {
    fn from(error: Error) -> Self {
        Self { error, unfinished: Vec::new() }
    }
}

/// Gets every brick that can be had, `at_once` at a time, and seals the shard if that is all of them
/// and they pass a `last_check`.
pub async fn seal<'a>(
    context: &Context,
    shard: ShardId,
    bricks: Vec<BrickId>,
    at_once: usize,
    get: impl Fn(BrickId) -> BoxFuture<'a, Result<Made>>,
    last_check: impl Future<Output = Result<()>>,
) -> Result<Sealed, Shortfall> {
    let (count, mut reuse) = (bricks.len(), ShardReuse::default());
    let (mut manifest, mut sealed, mut shortfall) = (Manifest::default(), Sealed::default(), None);
    let mut results = stream::iter(bricks)
        .map(|brick| get(brick).map(move |made| (brick, made)))
        .buffer_unordered(at_once);
    while let Some((brick, made)) = results.next().await {
        match made {
            Ok(made) => {
                context.progress.note_finished(shard.index, brick, Phase::Done);
                context.work.finish(brick, &made.origin);
                manifest.0.insert(brick, made.entry);
                add(&mut sealed, &made);
                made.origin.add_to(&mut reuse, brick);
            }
            // Every replica would fail in the same way, so the other bricks are of no use.
            Err(error) if !error.is_retryable() => return Err(error.into()),
            Err(error) => shortfall.get_or_insert(Shortfall::from(error)).unfinished.push(brick),
        }
    }
    if let Some(shortfall) = shortfall {
        return Err(shortfall);
    }
    assert_eq!(manifest.0.len(), count, "a manifest lists each of its shard's bricks once");
    last_check.await?;
    let account = context.resources.output_account();
    let _sealing = account.lap(Activity::Write);
    context.local.store.seal(shard, &manifest, account).await?;
    context.progress.note_reuse(shard.index, reuse);
    Ok(Sealed { manifest: manifest.hash(), ..sealed })
}

fn add(sealed: &mut Sealed, made: &Made) {
    sealed.balance = sealed.balance.wrapping_add(made.balance);
    sealed.imprint.add(made.imprint);
    sealed.stored_bytes += made.size.stored;
    sealed.shared_bytes += made.size.shared;
}
