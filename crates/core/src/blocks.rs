//! Totals of small blocks of cells, made with no exchange.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Fold, Region, Tiling};

/// The total of each block of floats, with the bits that a reduction by groups along each axis gives.
///
/// Its input is [finer](Finer) than the grid.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blocks {
    /// What it gives.
    pub fold: Fold,
    /// A sum is missing unless it has this many values.
    pub min_count: u64,
    /// A block's length on each axis. The domain may cut the last one short.
    pub windows: Vec<u64>,
    /// The lengths of the chunks that order the additions. None is shorter than its window. They lie
    /// as if the input's first cell had the coordinates of the first result.
    pub chunks: Vec<u64>,
}

impl Blocks {
    /// The most cells in a block.
    pub const CELLS: u64 = 1 << 12;
}

/// A block's length on each axis, for an operator whose inputs are *finer* than the grid.
///
/// On each axis, the cell `x` has the block that starts at `x * window`, unless the input has only
/// one cell there. So each tile needs one tile of each input, which is made of gathers and maps alone.
#[derive(Clone, Copy)]
pub struct Finer<'a>(pub &'a [u64]);

impl Finer<'_> {
    /// The cells of an input's `domain` that go into some results.
    pub fn reads(self, domain: &Region, cells: &Region) -> Region {
        let read =
            |((own, window), all): ((&Range<u64>, &u64), &Range<u64>)| match all.end - all.start {
                1 => all.clone(),
                _ => own.start * window..all.end.min(own.end * window),
            };
        cells.0.iter().zip(self.0).zip(&domain.0).map(read).collect()
    }

    /// The results that some cells go into.
    pub fn makes(self, cells: &Region) -> Region {
        let axes = cells.0.iter().zip(self.0);
        axes.map(|(own, &window)| own.start / window..own.end.div_ceil(window)).collect()
    }

    /// The tiles that some tiles of results read, at the same positions if there are several.
    pub fn tiles_read(self, domain: &Region, results: &Tiling) -> Tiling {
        let stretched = |(axis, (origin, len)): (usize, &(u64, u64))| match domain.len(axis) {
            1 => (domain.0[axis].start, 1),
            _ => (origin * self.0[axis], len * self.0[axis]),
        };
        let grid = results.grid().iter().enumerate().map(stretched).collect();
        Tiling::from_grid(self.reads(domain, &results.region), grid).expect("it is only stretched")
    }
}
