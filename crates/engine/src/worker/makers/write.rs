//! Writing one brick of a stage's output.

use halocline_core::{BrickId, Result, ShardId};
use halocline_store::Key;
use tokio::sync::SemaphorePermit;

use crate::{
    local::{Form, Producer},
    worker::{context::Context, reuse::Placed},
};

/// What one of the output's bricks is to be like. A formula's gets no rim until a stencil needs it,
/// since writing one would slow every job, and few outputs are smoothed.
pub fn form_of(context: &Context, brick: BrickId) -> Form {
    let Context { local, plan, routes, .. } = context;
    let (layout, cells) = (plan.layout(), plan.cells_of(brick));
    let rim = plan.stage().formula().is_none().then(|| {
        let replicas = routes.replica_set(layout.shard_of(brick));
        local.rim_order(layout, (brick, &cells), replicas.members())
    });
    Form { dtype: plan.stage().dtype, tiling: layout.tiling(&cells), rim: rim.flatten() }
}

/// Streams a producer's tiles to the disk, and syncs them. `turn` is one of the run's
/// [output turns](crate::worker::context::Resources::output_turn).
pub async fn write(
    context: &Context,
    shard: ShardId,
    key: Key,
    producer: impl Producer,
    turn: SemaphorePermit<'_>,
) -> Result<Placed> {
    let Context { local, resources, .. } = context;
    let form = form_of(context, key.brick);
    let account = resources.output_account();
    let writing = local.write_brick(shard, key, form, Box::new(producer), account, Some(turn));
    let (entry, size, total_hashes) = writing.await?;
    Ok(Placed { entry, size, total_hashes })
}
