//! Which rows a tile must fold, given what the tiles before it have left.

use std::ops::Range;

use halocline_core::{Reach, Region};

use super::width;

/// Marks are at least this many rows apart, however short a tile is.
const SPACING: i64 = 16;

/// What partial folds are of: the window, the cells across the axis, and the length of a strip.
type Lane = (Reach, Region, usize);

/// The partial folds that are on the shelves.
#[derive(Default)]
pub(super) struct Known {
    lane: Option<Lane>,
    /// Rows of one block, from which its rest has been folded. They descend.
    pub marks: Vec<i64>,
    /// The row up to which the start of a block has been folded.
    head: Option<i64>,
}

/// The work of one tile. Rows are counted from the domain's start.
pub(super) struct Plan {
    /// The rows at which its windows start.
    pub starts: Range<i64>,
    /// The cells in a window, and the rows in a block.
    pub width: i64,
    /// The mark from which to go on in the last block where windows start. Without one, that block is
    /// folded from its end, and all marks are made anew.
    pub mark: Option<usize>,
    /// The row from which to go on in the block where the first window ends.
    pub head: Option<i64>,
}

impl Known {
    /// Plans a tile, and becomes what is known once that is done.
    pub fn plan(&mut self, lane: Lane, starts: Range<i64>) -> Plan {
        let (width, lane) = (width(&lane.0), Some(lane));
        if self.lane != lane {
            *self = Self { lane, ..Self::default() };
        }
        let mut plan = Plan { starts: starts.clone(), width, mark: None, head: None };
        let end = plan.block_end(starts.end - 1);
        plan.mark = self.marks.iter().rposition(|mark| (starts.end..end).contains(mark));
        if plan.mark.is_none() {
            // The next tiles are likely to be as long as this one.
            let spacing = SPACING.max(starts.end - starts.start) as usize;
            self.marks = (starts.end..end).step_by(spacing).skip(1).collect();
            self.marks.reverse();
        }
        let useful = plan.block_end(starts.start) + 1..starts.start + width;
        plan.head = self.head.replace(starts.end - 1 + width).filter(|head| useful.contains(head));
        plan
    }
}

impl Plan {
    /// The end of the block that holds a row.
    pub fn block_end(&self, row: i64) -> i64 {
        (row.div_euclid(self.width) + 1) * self.width
    }

    /// The starts, block by block, each with its block's end.
    pub fn blocks(&self) -> Vec<(Range<i64>, i64)> {
        let Range { start, end } = self.starts;
        let ends = (self.block_end(start)..end + self.width).step_by(self.width as usize);
        ends.map(|block| (start.max(block - self.width)..end.min(block), block)).collect()
    }

    /// The rows of its windows, and those among them that need not be read.
    pub fn rows(&self, marks: &[i64]) -> [Range<i64>; 2] {
        let Range { start, end } = self.starts;
        let tail = self.mark.map_or(self.block_end(end - 1), |mark| marks[mark]);
        [start..end - 1 + self.width, tail..self.head.unwrap_or(self.block_end(start))]
    }
}
