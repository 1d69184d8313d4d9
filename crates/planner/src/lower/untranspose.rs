//! Reducing a transposed array where its cells are stored, so that only the result moves.

use halocline_core::{Action, Fold, Gather, Index, Result, Stored, Table, Totals};

use super::{Lowering, regrid::Axis};
use crate::value::Value;

impl Lowering<'_> {
    /// The reduction, if it can be made before a transposition with the same bits.
    pub(super) fn reduce_untransposed(
        &mut self,
        value: &Value,
        fold: Fold,
        totals: &Totals,
    ) -> Result<Option<Value>> {
        let Some((grid, order)) = self.transposed_from(value) else { return Ok(None) };
        let is_all = totals.dims.is_empty() && totals.by.is_none();
        let is_reduced = |&&axis: &&usize| is_all || totals.dims.contains(&value.schema.dims[axis]);
        // The order of the axes is that of the additions, and of the indices that name an overflow.
        let can_overflow = fold == Fold::Sum && !value.schema.dtype.is_float();
        if can_overflow || !order.iter().filter(is_reduced).is_sorted() {
            return Ok(None);
        }
        let mut stored = Value { grid: Some(grid), ..value.clone() };
        let mut back = vec![0; order.len()];
        for (axis, &own) in order.iter().enumerate() {
            stored.schema.dims[axis].clone_from(&value.schema.dims[own]);
            stored.schema.chunks[axis] = value.schema.chunks[own];
            stored.schema.region.0[axis] = value.schema.region.0[own].clone();
            stored.uncut.0[axis] = value.uncut.0[own].clone();
            back[own] = axis;
        }
        let indices = Vec::from_iter(back.iter().map(|&axis| Index::Along { axis, offset: 0 }));
        stored.operator = stored.frame(&mut self.graph).spread(value.operator, &indices)?;
        let result = self.reduce(stored, fold, totals)?;
        back.retain(|&axis| result.schema.dropped >> axis & 1 == 0);
        if back.is_sorted() {
            return Ok(Some(result));
        }
        let axes = back.into_iter().map(|axis| Axis::of(&result.schema, axis));
        self.reshaped(&result, axes.collect()).map(Some)
    }

    /// The grid that has all of a value's stored cells, if they have only been transposed since.
    /// With it comes the value's axis for each of that grid's.
    fn transposed_from(&self, value: &Value) -> Option<(usize, Vec<usize>)> {
        let (graph, mut found) = (&self.graph, None);
        for id in graph.elementwise_below(value.operator) {
            match &graph.operators[id].action {
                Action::Gather(Gather { table: Table::Stored(stored), indices }) => {
                    // The graph begins with a read of each source.
                    let (Stored::Source(table) | Stored::Stage(table)) = *stored;
                    let own = (graph.grids[table]?, indices);
                    if *found.get_or_insert(own) != own {
                        return None;
                    }
                }
                Action::Gather(_) => {}
                _ if graph.is_elementwise(id) => {}
                _ => return None,
            }
        }
        let (grid, indices) = found?;
        let (from, to) = (graph.layout(grid), graph.layout(value.grid?));
        let order = indices.iter().zip(&from.cuts).map(|(index, cut)| match *index {
            Index::Along { axis, offset: 0 } if cut.chunk == to.cuts[axis].chunk => Some(axis),
            _ => None,
        });
        let order: Vec<_> = order.collect::<Option<_>>()?;
        // A grid that a step has added may suit nothing else.
        let is_transposed = grid < self.sources.len()
            && order.len() == to.cuts.len()
            && value.schema.dropped == 0
            && !order.is_sorted()
            && (order[from.time_axis] == to.time_axis || value.schema.dims[to.time_axis] != "time");
        is_transposed.then_some((grid, order))
    }
}
