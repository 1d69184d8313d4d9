//! About how much memory a brick's carries, halos, tables, totals and schedule will take.

use halocline_core::{Action, BrickId, Operator};

use super::{portions, tables::Tables};
use crate::worker::plan::FormulaPlan;

/// About what a schedule holds for each tile of each operator.
const STEP_BYTES: u64 = 160;
/// About what a carry holds for each cell of a brick's cross-section.
const CARRY_CELL_BYTES: u64 = 8;

/// The bytes for a pass that makes the operators `goals`.
pub fn input_bytes(plan: &FormulaPlan, tables: &Tables, brick: BrickId, goals: &[usize]) -> u64 {
    let bytes = |operator: usize| {
        let Operator { action, dtype, domain, .. } = plan.operator(operator);
        let cells = plan.cells_made(operator, brick).ok()?;
        let supplied = match action {
            Action::Read(_) | Action::Map(_) | Action::Lines(_) | Action::Blocks(_) => 0,
            Action::Gather(gather) => tables.cells_in_memory(gather, &cells) * dtype.size() as u64,
            Action::Scan(scan) => {
                // A piece of a chunk needs a seed as well as a carry.
                let partials = plan.layout().cuts[scan.axis].pieces().min(2);
                cells.cells() / cells.len(scan.axis) * partials * CARRY_CELL_BYTES
            }
            Action::Stencil(stencil) => {
                let margin = stencil.window(domain, &cells).outer.cells() - cells.cells();
                margin * plan.formula().input_of(operator).dtype.size() as u64
            }
            Action::Reduce(reduce) => {
                cells.cells() * dtype.size() as u64
                    + portions::in_flight(plan, operator, reduce, &cells).1
            }
        };
        Some(supplied + plan.layout().tiling(&cells).positions().cells() * STEP_BYTES)
    };
    plan.formula().in_pass(goals).into_iter().filter_map(bytes).sum()
}
