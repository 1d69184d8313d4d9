//! Writing one brick of a stage's output.

use halocline_core::{Result, ShardId};
use halocline_store::Key;
use tokio::sync::SemaphorePermit;

use crate::{
    local::Producer,
    worker::{context::Context, reuse::Placed},
};

/// Streams a producer's tiles to the disk, and syncs them. `turn` is one of the run's
/// [output turns](crate::worker::context::Resources::output_turn).
pub async fn write(
    context: &Context,
    shard: ShardId,
    key: Key,
    producer: impl Producer,
    turn: SemaphorePermit<'_>,
) -> Result<Placed> {
    let Context { local, plan, resources, .. } = context;
    let form = (plan.stage().dtype, plan.layout().tiling(&plan.cells_of(key.brick)));
    let account = resources.output_account();
    let writing = local.write_brick(shard, key, form, Box::new(producer), account, Some(turn));
    let (entry, size, total_hashes) = writing.await?;
    Ok(Placed { entry, size, total_hashes })
}
