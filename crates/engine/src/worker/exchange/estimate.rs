//! About how much memory a brick's carries, halos, tables, totals and schedule will take.

use halocline_core::{Action, BrickId, Operator, StencilKind};

use super::{
    breadth::{Breadth, CARRY_CELL_BYTES},
    tables::Tables,
};
use crate::worker::plan::FormulaPlan;

/// About what a schedule holds for each tile of each operator.
const STEP_BYTES: u64 = 160;

/// The bytes for a pass that makes the operators `goals`, on a node that has `totals_bytes` for each tree.
pub fn input_bytes(
    plan: &FormulaPlan,
    tables: &Tables,
    totals_bytes: u64,
    brick: BrickId,
    goals: &[usize],
) -> u64 {
    let bytes = |operator: usize| {
        let Operator { action, dtype, domain, .. } = plan.operator(operator);
        let cells = plan.cells_made(operator, brick).ok()?;
        let totals = || Some(Breadth::of(plan, operator, brick).ok()?.reservation(totals_bytes));
        let supplied = match action {
            Action::Read(_)
            | Action::Map(_)
            | Action::Chain(_)
            | Action::Run(_)
            | Action::Lines(_)
            | Action::Blocks(_)
            | Action::Product(_)
            | Action::Cascade(_) => 0,
            Action::Gather(gather) => tables.input_bytes(gather, &cells, dtype.size() as u64),
            Action::Scan(scan) => {
                // A piece of a chunk needs a seed as well as a carry.
                let partials = plan.layout().cuts[scan.axis].pieces().min(2);
                cells.cells() / cells.len(scan.axis) * partials * CARRY_CELL_BYTES + totals()?
            }
            Action::Recur(recur) => cells.cells() / cells.len(recur.axis) * 2 * recur.state_bytes,
            Action::Stencil(stencil) => {
                let mut margin = stencil.window(domain, &cells).outer.cells() - cells.cells();
                if matches!(stencil.kind, StencilKind::Shift { .. }) {
                    margin = margin.min(cells.cells());
                }
                margin * plan.formula().input_of(operator).dtype.size() as u64
            }
            Action::Reduce(_) => cells.cells() * dtype.size() as u64 + totals()?,
        };
        let on_grid = plan.formula().blocks_above(operator).map_or(operator, |(above, _)| above);
        let cells = plan.cells_made(on_grid, brick).ok()?;
        Some(supplied + plan.layout().tiling(&cells).positions().cells() * STEP_BYTES)
    };
    plan.formula().in_pass(goals).into_iter().filter_map(bytes).sum()
}
