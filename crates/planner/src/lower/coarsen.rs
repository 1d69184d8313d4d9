//! `coarsen`: a reduction whose groups are blocks of cells.

use std::ops::Range;

use halocline_core::{
    Action, Blocks, Coarsen, Cut, DType, Finer, Fold, Index, Pick, Result, ensure,
};

use super::{
    Lowering,
    reductions::{Along, check_min_count},
};
use crate::{
    graph::{Frame, check_listed},
    grids,
    value::Value,
};

/// Along one axis, the totals of a window this short cost more to send than the cells.
const SHORT_WINDOW: u64 = 16;

impl Lowering<'_> {
    pub(super) fn coarsen(&mut self, mut value: Value, coarsen: &Coarsen) -> Result<Value> {
        let Coarsen { ref windows, fold, pad, trim, min_count } = *coarsen;
        ensure!(fold == Fold::Sum || min_count.is_none(), Invalid, "only a sum takes min_count");
        ensure!(!windows.is_empty(), Invalid, "coarsen needs a dimension and a window");
        ensure!(!(pad && trim), Invalid, "coarsen takes pad or trim, not both");
        let (mut axes, mut lengths) = (Vec::new(), vec![1; value.schema.dims.len()]);
        let mut ends = Vec::new();
        for (dim, &window) in windows {
            let (axis, mut len) = (value.along(dim)?, value.len(dim)?);
            ensure!(window > 0, Invalid, "a window has at least one cell");
            ensure!(
                pad || trim || len % window == 0,
                Invalid,
                "blocks of {window} do not divide the {len} cells of {dim:?}; trim or pad them"
            );
            ends.push((axis, value.kept_ends(axis)));
            if trim {
                len -= len % window;
                value.select(dim, Pick::Range(0..len))?;
            }
            check_listed(len)?;
            value.labels.coarsen(dim, window)?;
            lengths[axis] = window;
            axes.push(Along {
                axis,
                groups: Some((0..len).map(|x| (x / window) as u32).collect()),
            });
        }
        if fold == Fold::Count {
            value.labels.drop_units();
        }
        let min_count = min_count.unwrap_or(1);
        axes.sort_by_key(|along| std::cmp::Reverse(along.axis));
        if let Some(result) = self.in_blocks(&value, fold, min_count, lengths)? {
            value = result;
        } else {
            let mut frame = value.frame(&mut self.graph);
            if !value.schema.dtype.is_float() {
                check_min_count(&frame.region, &axes, min_count)?;
            }
            let operator = frame.totals(value.operator, fold, &axes, min_count)?;
            value.schema.region = frame.region;
            value = value.with(&self.graph, operator);
        }
        ends.into_iter().for_each(|(axis, ends)| value.cut_as(axis, ends));
        Ok(value)
    }

    /// The same cells from one operator on a coarser grid, unless reductions would move fewer.
    fn in_blocks(
        &mut self,
        value: &Value,
        fold: Fold,
        min_count: u64,
        windows: Vec<u64>,
    ) -> Result<Option<Value>> {
        let (from, cells) = (value.stored("be reduced")?, &value.schema.region);
        let layout = self.graph.layout(from);
        let chunks = Vec::from_iter(layout.cuts.iter().map(|cut| cut.chunk));
        let below = self.graph.elementwise_below(value.operator);
        let actions = || below.iter().map(|&id| &self.graph.operators[id].action);
        let is_list = |index: &Index| matches!(index, Index::Lookup { .. });
        let is_possible = value.schema.dtype.is_float()
            && (2..=Blocks::CELLS).contains(&windows.iter().copied().fold(1, u64::saturating_mul))
            && windows.iter().zip(&chunks).all(|(window, chunk)| window <= chunk)
            && !actions()
                .any(|it| matches!(it, Action::Gather(it) if it.indices.iter().any(is_list)));
        if !is_possible {
            return Ok(None);
        }
        let shift = Vec::from_iter(cells.start().iter().zip(&windows).map(|(x, it)| x * (it - 1)));
        let (blocks, domain) = (Blocks { fold, min_count, windows, chunks }, cells.plus(&shift));
        let results = Finer(&blocks.windows).makes(&domain);
        let cuts = grids::coarser(layout, &blocks, &results);

        let is_stored = below.iter().zip(actions()).all(|(&id, action)| {
            self.graph.is_elementwise(id) || matches!(action, Action::Read(_) | Action::Gather(_))
        });
        let stays = (0..cells.rank())
            .all(|it| keeps_step(&cells.0[it], blocks.windows[it], layout.cuts[it], cuts[it]));
        // Reductions along several axes store a sum and a count between each two, and read twice for those.
        let mut reduced = blocks.windows.iter().filter(|&&window| window > 1);
        let is_short = reduced.next().is_some_and(|&window| window <= SHORT_WINDOW);
        if !(reduced.next().is_some() || is_stored && (stays || is_short)) {
            return Ok(None);
        }

        let grid = Some(match stays {
            true => self.graph.add_alike(from, cuts),
            false => self.graph.add_cuts(from, cuts, &results, layout.time_axis),
        });
        let back = |(axis, &by): (usize, &u64)| Index::Along { axis, offset: -(by as i64) };
        let mut frame = Frame { graph: &mut self.graph, grid, region: domain };
        let input =
            frame.spread(value.operator, &Vec::from_iter(shift.iter().enumerate().map(back)))?;
        let dtype = if fold == Fold::Count { DType::Int64 } else { value.schema.dtype };
        let windows = blocks.windows.clone();
        let operator = frame.add(Action::Blocks(blocks), &[input], dtype)?;
        if !stays {
            self.graph.align_grid(input, &windows, &results);
        }
        let mut result = Value { grid, ..value.clone() };
        result.schema.region = results;
        Ok(Some(result.with(&self.graph, operator)))
    }
}

/// Whether, on one axis, each coarse brick takes mostly the fine brick with its own position. That
/// one is on the same nodes.
fn keeps_step(cells: &Range<u64>, window: u64, fine: Cut, coarse: Cut) -> bool {
    let bricks = fine.bricks(cells);
    let [own, taken] = [fine, coarse].map(|cut| cut.cells(bricks.end - 1).start);
    cells.start == 0
        && bricks == coarse.bricks(&(0..cells.end.div_ceil(window)))
        && own.abs_diff(taken * window) <= fine.brick / 8
}
