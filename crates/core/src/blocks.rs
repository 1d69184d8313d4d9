//! Totals of small blocks of cells, made with no exchange.

use serde::{Deserialize, Serialize};

use crate::{Fold, Region, Tiling};

/// The total of each block of floats, with the bits that a reduction by groups along each axis gives.
///
/// Its input is *finer* than the grid: on each axis, the cell `x` has the block that starts at
/// `x * window`. So each tile needs one tile of its input, which is made of gathers and maps alone.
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

    /// The cells of `domain` that go into some results.
    pub fn reads(&self, domain: &Region, cells: &Region) -> Region {
        let axes = cells.0.iter().zip(&self.windows).zip(&domain.0);
        axes.map(|((own, window), all)| own.start * window..all.end.min(own.end * window)).collect()
    }

    /// The results that some cells go into.
    pub fn makes(&self, cells: &Region) -> Region {
        let axes = cells.0.iter().zip(&self.windows);
        axes.map(|(own, &window)| own.start / window..own.end.div_ceil(window)).collect()
    }

    /// The tiles that some tiles of results read, at the same positions.
    pub fn tiles_read(&self, domain: &Region, results: &Tiling) -> Tiling {
        let axes = results.grid().iter().zip(&self.windows);
        let grid = axes.map(|((origin, len), window)| (origin * window, len * window)).collect();
        Tiling::from_grid(self.reads(domain, &results.region), grid).expect("it is only stretched")
    }
}
