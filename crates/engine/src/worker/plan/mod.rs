//! What a stage is to do. A plan never changes, and its methods are arithmetic and hashing.

mod formula;

use std::{collections::BTreeMap, sync::Arc};

pub use formula::FormulaPlan;
use halocline_core::{Action, BrickId, Digest, Layout, Region, Stage};
use halocline_store::Key;
use serde::Serialize;

use crate::wire::Subject;

/// What every kind of stage has: an output on a grid, and keys for its bricks.
pub struct StagePlan {
    stage: Stage,
    layout: Arc<Layout>,
    /// See [`halocline_catalog::Submission::lineage`].
    lineage: u64,
    /// See [`halocline_catalog::Scrutiny::epoch`].
    epoch: u32,
}

impl StagePlan {
    pub fn new(stage: Stage, layout: Layout, lineage: u64, epoch: u32) -> Self {
        Self { stage, layout: Arc::new(layout), lineage, epoch }
    }

    pub fn stage(&self) -> &Stage {
        &self.stage
    }

    pub fn layout(&self) -> &Arc<Layout> {
        &self.layout
    }

    /// The cells of one of the output's bricks.
    pub fn cells_of(&self, brick: BrickId) -> Region {
        self.layout.clip(brick, &self.stage.output).expect("the brick is in the output")
    }

    /// The output's bricks in some shards. They are in the direction of the formula's last scan,
    /// so that the totals which are made first are the ones that are needed first.
    pub fn bricks_by_shard(&self, is_wanted: impl Fn(u32) -> bool) -> BTreeMap<u32, Vec<BrickId>> {
        let mut shards = self.layout.deal_to(&self.stage.output, is_wanted);
        let operators = self.stage.formula().into_iter().flat_map(|formula| &formula.operators);
        let last_scan = operators.rev().find_map(|operator| match operator.action {
            Action::Scan(scan) => Some(scan),
            _ => None,
        });
        if last_scan.is_some_and(|scan| scan.reverse) {
            shards.values_mut().for_each(|bricks| bricks.reverse());
        }
        shards
    }

    /// A brick of the column that a reduction's term adds up, if all of that is in one shard. A node that
    /// is lent the shard can then make a large total from its bricks at once.
    pub fn whole_column(&self, subject: &Subject) -> Option<BrickId> {
        let Subject::Partial { tree, .. } = subject else { return None };
        let operator = self.stage.formula()?.operators.get(tree.operator)?;
        let is_along_time =
            matches!(&operator.action, Action::Reduce(it) if it.axis == self.layout.time_axis);
        (is_along_time && self.layout.deals_columns()).then_some(tree.column)
    }

    /// The cache key of some cells that are made from `inputs`. Every key under which a brick, a
    /// slab or a total is stored must come from here.
    ///
    /// Stored work is found by its key, so changing what is hashed here, or in which order, loses
    /// all earlier work. Leaving out anything that the cells depend on gives wrong results.
    pub fn cache_key(&self, cells: &Region, inputs: &impl Serialize) -> Digest {
        let grid = (&self.layout.cuts, self.layout.time_axis);
        Digest::of_value(&(halocline_kernels::VERSION, self.epoch, grid, cells, inputs))
    }

    /// The cache key of a brick of a stage that generates its cells.
    pub fn generated_key(&self, brick: BrickId) -> Digest {
        let Stage { op, output, dtype, .. } = &self.stage;
        self.cache_key(&self.cells_of(brick), &Digest::by_names(&(op, output.shape(), dtype)))
    }

    /// The number that this brick has in every run of the same steps on an array of the same name.
    pub fn lineage_key(&self, brick: BrickId) -> u64 {
        Key::in_lineage(self.lineage, brick).lineage_key
    }

    /// The name under which one of the output's bricks is stored.
    pub fn brick_key(&self, brick: BrickId, cache_key: Digest) -> Key {
        Key { cache_key, lineage_key: self.lineage_key(brick), brick }
    }
}
