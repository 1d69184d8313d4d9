//! Making a brick of synthetic cells.

use std::sync::{Arc, OnceLock};

use halocline_core::{BrickId, Op, Result, ShardId};
use halocline_kernels::Generator;

use super::write::write;
use crate::{
    Phase,
    local::TileByTile,
    worker::{
        context::{Context, Made, Origin},
        plan::StagePlan,
        reuse::Reuse,
    },
};

pub struct GenerateMaker {
    context: Arc<Context>,
    reuse: Arc<Reuse>,
    /// It is made when the first brick needs it.
    generator: OnceLock<Arc<Generator>>,
}

impl GenerateMaker {
    pub fn new(context: Arc<Context>, reuse: Arc<Reuse>) -> Self {
        Self { context, reuse, generator: OnceLock::new() }
    }

    pub async fn make(&self, shard: ShardId, brick: BrickId) -> Result<Made> {
        let Context { plan, resources, progress, .. } = &*self.context;
        let key = plan.brick_key(brick, plan.generated_key(brick));
        let _lock = self.reuse.lock(key.cache_key).await;
        if let Some(placed) = self.reuse.link(shard, key).await {
            return Ok(placed.into_made(Origin::Linked));
        }
        let generator = self.generator.get_or_init(|| Arc::new(generator(plan))).clone();
        let (cells, size) = (plan.cells_of(brick), plan.stage().dtype.size());
        let tiles = TileByTile::new(plan.layout(), &cells, size, move |tile, into| {
            generator.fill(tile, into)
        });
        let turn = resources.output_turn().await;
        let _phase = progress.enter(brick, Phase::Computing);
        Ok(write(&self.context, shard, key, tiles, turn).await?.into_made(Origin::New))
    }
}

fn generator(plan: &StagePlan) -> Generator {
    let Op::Generate { seed, time_axis, field } = plan.stage().op else {
        panic!("the stage does not generate its cells")
    };
    Generator::new(seed, &plan.stage().output.shape(), time_axis).with_field(field)
}
