//! How much of a column's [tree](super::tree) is asked for at once, and who reserves memory for it.
//!
//! A total is held until its witnesses have voted and its sibling has come, and leaves end in any
//! order. So every leaf that has been asked for may hold one. They lie on the nodes of the whole
//! column, but are reserved by the bricks that want the result, which ask as much of other nodes.

use halocline_core::{Action, BrickId, Result};

use super::portions;
use crate::worker::plan::FormulaPlan;

/// The fewest leaves that are asked for at once: those of a block of the tree.
pub const LEAST_LEAVES: u64 = 8;
/// About what a node holds for a leaf that has been asked for, besides its total: calls, tasks and timers.
const OPEN_LEAF_BYTES: u64 = 128 << 10;
/// About what a scan's total or carry holds for each cell of a brick's cross-section.
pub const CARRY_CELL_BYTES: u64 = 8;

/// What one column of a scan or a reduction may have under way.
pub struct Breadth {
    /// The totals of one leaf, in all the portions that are under way together.
    leaf_bytes: u64,
    /// The leaves that make no brick of their own, and so reserve nothing.
    leaves: u64,
    /// The operator's columns, and the bricks that have its results.
    columns: u64,
    bricks: u64,
}

impl Breadth {
    /// That of the column through a brick.
    pub fn of(plan: &FormulaPlan, operator: usize, brick: BrickId) -> Result<Self> {
        let (this, cells) = (plan.operator(operator), plan.cells_read(operator, brick)?);
        let [read, wanted] = [&this.reads(), &this.wanted].map(|it| plan.layout().positions(it));
        let (axis, leaf_bytes, leaves) = match &this.action {
            Action::Reduce(reduce) => {
                let (axis, first) = (reduce.axis, &this.wanted.0[reduce.axis]);
                let most = plan.layout().cuts[axis].brick.min(this.wanted.len(axis));
                let results = plan.cells_made(operator, brick);
                let results =
                    results.unwrap_or_else(|_| cells.with(axis, first.start..first.start + most));
                (axis, portions::in_flight(plan, operator, reduce, &results).1, read.len(axis))
            }
            &Action::Scan(halocline_core::Scan { axis, .. }) => {
                let bytes = cells.cells() / cells.len(axis) * CARRY_CELL_BYTES;
                (axis, bytes, read.len(axis) - wanted.len(axis))
            }
            _ => unreachable!("operator {operator} has no tree"),
        };
        let columns = read.cells() / read.len(axis);
        Ok(Self { leaf_bytes, leaves, columns, bricks: wanted.cells() })
    }

    /// The leaves to ask for at once, if all the columns' may take these bytes. Keys have no totals.
    pub fn leaves_at_once(&self, bytes: u64, are_keys: bool) -> u64 {
        let each = OPEN_LEAF_BYTES + if are_keys { 0 } else { self.leaf_bytes };
        (bytes / self.columns / each).max(LEAST_LEAVES)
    }

    /// What each brick of the results reserves, if the totals may take these bytes on each node.
    pub fn reservation(&self, node_bytes: u64) -> u64 {
        let share = (node_bytes / self.bricks).max(LEAST_LEAVES * self.leaf_bytes);
        share.min(self.leaves.saturating_mul(self.leaf_bytes))
    }
}
