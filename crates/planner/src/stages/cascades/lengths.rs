//! Choosing where to cut a chain. A long one wastes work on its margins. But a cut stores every value that
//! is in use there, and the part below it is computed once for each.

use halocline_core::{Reach, Region};

use super::{
    LAYER_REACH,
    bricks::{LAYER, MOST_BYTES},
};

/// The nanoseconds that it takes to store a cell and fetch it again.
const STORE: f64 = 200.0;
/// The least that a part reaches, which leaves a choice of layers to cut at.
pub const LEAST: u64 = 2 * LAYER_REACH;

/// A chain, as if it were alike all along.
pub struct Lengths<'a> {
    pub reaches: &'a [Reach],
    pub domain: &'a Region,
    pub layers: usize,
    /// The memory for each cell of a slice.
    pub cell_bytes: u64,
    /// The values that a cut stores.
    pub kept: usize,
}

/// How far some reaches look on the axis where that is furthest.
pub fn furthest(reaches: &[Reach]) -> u64 {
    reaches.iter().map(|it| it.before + it.after).max().unwrap_or(0)
}

impl Lengths<'_> {
    /// How far the first part should reach. None if the chain is cheapest whole.
    pub fn first(&self) -> Option<u64> {
        let ((side, axes), all) = (self.slice()?, furthest(self.reaches));
        let cost = |reach: u64| {
            let share = reach as f64 / all as f64;
            let widened = |it: &Reach| {
                let margin = (it.before + it.after) as f64 * share;
                1.0 + margin / (side as f64 - margin).max(0.0)
            };
            // Only the first axis's margin shrinks from layer to layer.
            let first = 0.5 + 0.5 * widened(&axes[0]);
            axes[1..].iter().map(widened).product::<f64>()
                * first
                * share
                * self.layers as f64
                * LAYER
        };
        // The last part is computed only once, so it may be longer than those below it.
        let lengths = (LEAST..all.min(side.max(LEAST) + 1)).step_by(8);
        let ways = lengths.flat_map(|each| {
            let lower = self.kept as f64 * (cost(each) + STORE);
            (1..all.div_ceil(each)).map(move |n| (n as f64 * lower + cost(all - n * each), each))
        });
        ways.min_by(|a, b| a.0.total_cmp(&b.0)).filter(|it| it.0 <= cost(all)).map(|it| it.1)
    }

    /// The side of the largest slice, and the axes that it does not span. None if it spans them all.
    fn slice(&self) -> Option<(u64, Vec<Reach>)> {
        let mut axes = self.reaches.to_vec();
        axes.sort_by_key(|it| self.domain.len(it.axis));
        let mut cells = MOST_BYTES / self.cell_bytes as f64;
        while let Some(shortest) = axes.first() {
            let len = self.domain.len(shortest.axis);
            // A root in floats could differ between the nodes that check a plan.
            let fits = |side: &u64| side.pow(axes.len() as u32) as f64 <= cells;
            let side = (1..=len).take_while(fits).last().unwrap_or(1);
            if side < len {
                axes.sort_by_key(|it| it.axis);
                return Some((side, axes));
            }
            cells /= len as f64;
            axes.remove(0);
        }
        None
    }
}
