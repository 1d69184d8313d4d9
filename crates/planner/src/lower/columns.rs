//! Bringing a cell's years together before they are reduced by groups that come round again.
//!
//! A brick of a few years has a total by day that is about as large as the brick. If the bricks of a
//! column lie all over the cluster, each level of the tree would send that much again. So the cells
//! move instead, once, to a grid whose bricks are whole columns of tiles.

use halocline_core::{Action, Cut, Index, Result};

use super::reductions::Along;
use crate::{
    graph::{Frame, Id},
    grids::Columns,
};

/// Totals of fewer groups are small, however short the bricks are.
const LEAST_GROUPS: u64 = 48;
/// A node has a few shards, and a column has three workers. With fewer columns, many nodes would be idle.
const SHARDS_A_COLUMN: u64 = 12;

impl Frame<'_> {
    /// Has `reduce` make a reduction of some inputs, in whole columns if that is better. Its totals have
    /// about so many bytes for each result. The results lie on this frame's grid in either case.
    pub(super) fn in_columns(
        &mut self,
        inputs: Vec<Id>,
        axes: &[Along],
        total_size: usize,
        reduce: impl FnOnce(&mut Self, Vec<Id>) -> Result<Id>,
    ) -> Result<Id> {
        let Some(grid) = self.grid_of_columns(&inputs, axes, total_size as u64) else {
            return reduce(self, inputs);
        };
        let same = (0..self.region.rank()).map(|axis| Index::Along { axis, offset: 0 });
        let (same, home) = (Vec::from_iter(same), self.grid.replace(grid));
        let inputs = inputs.into_iter().map(|it| self.spread(it, &same)).collect::<Result<_>>()?;
        let results = reduce(self, inputs)?;
        self.grid = home;
        self.spread(results, &same)
    }

    fn grid_of_columns(&mut self, inputs: &[Id], axes: &[Along], total_size: u64) -> Option<usize> {
        let &[Along { axis, groups: Some(ref groups) }] = axes else { return None };
        let (grid, graph) = (self.grid?, &*self.graph);
        let (layout, count) = (graph.layout(grid), u64::from(*groups.iter().max()?) + 1);
        let is_scattered = layout.positions(&self.region).len(axis) > 1
            && !(axis == layout.time_axis && layout.deals_columns());
        // Anything else would have to be stored first.
        let can_move = |id: Id| {
            graph.is_elementwise(id)
                || matches!(graph.operators[id].action, Action::Read(_) | Action::Gather(_))
        };
        let (Cut { chunk, brick, tile }, size) =
            (layout.cuts[axis], self.fetched_sizes(inputs).iter().sum::<u64>());
        let gains = count >= LEAST_GROUPS
            && !groups.is_sorted()
            && 3 * count * total_size >= brick.saturating_mul(2 * size);
        let mut below = inputs.iter().flat_map(|&input| graph.elementwise_below(input));
        if !is_scattered || !gains || !below.all(can_move) {
            return None;
        }
        let columns =
            Columns { cuts: layout.cuts.clone(), cells: self.region.clone(), along: &[axis] };
        let mut cuts = columns.of_tiles();
        let chunks = self.region.0[axis].end.div_ceil(chunk).next_power_of_two();
        cuts[axis] = Cut { chunk, brick: chunk * chunks, tile };
        let bricks = cuts.iter().zip(&self.region.0).map(|(cut, cells)| cut.bricks(cells).count());
        let is_spread =
            bricks.product::<usize>() as u64 * SHARDS_A_COLUMN >= layout.shard_count().into();
        let time = layout.time_axis;
        is_spread.then(|| self.graph.add_cuts(grid, cuts, &self.region, time))
    }
}
