//! Three scans of floats, a slab at a time, for an axis that is too long to hold in memory.
//!
//! [`Array`]'s own scans are the definition, and a test holds these to the same bits.

use crate::{Array, Result, error::require};

/// A forward scan, with every argument at its default.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scan {
    /// As [`Array::cumsum`].
    Cumsum,
    /// As [`Array::cummax`].
    Cummax,
    /// As [`Array::ffill`].
    Ffill,
}

/// A scan that has seen some slabs.
pub struct Running {
    scan: Scan,
    dim: String,
    lines: Vec<Line>,
}

/// What one line along the axis has seen.
#[derive(Clone, Default)]
struct Line {
    /// The greatest value, or the latest.
    kept: Option<f64>,
    /// The sum so far in this chunk, and the carry into it.
    local: f64,
    carry: f64,
    /// The largest subtrees that have ended, from left to right: each one's total and carry.
    subtrees: Vec<(f64, f64)>,
}

impl Running {
    /// A scan along `dim` that has seen nothing.
    pub fn new(scan: Scan, dim: &str) -> Self {
        Self { scan, dim: dim.into(), lines: Vec::new() }
    }

    /// The output for the slab that follows the last one on the grid.
    pub fn next(&mut self, slab: &Array) -> Result<Array> {
        require(slab.dtype.is_float(), "only floats are scanned in slabs")?;
        let axis = slab.axis(&self.dim)?;
        let (len, stride, chunk) =
            (slab.shape[axis] as usize, slab.stride(axis), slab.chunks[axis]);
        let mut cells = slab.floats();
        self.lines.resize(cells.len() / len, Line::default());
        for (row, cells) in cells.chunks_exact_mut(stride).enumerate() {
            let x = slab.grid_origin[axis] + (row % len) as u64;
            let lines = &mut self.lines[row / len * stride..][..stride];
            lines
                .iter_mut()
                .zip(cells)
                .for_each(|(line, cell)| *cell = line.step(self.scan, *cell));
            if self.scan == Scan::Cumsum && (x + 1).is_multiple_of(chunk) {
                lines.iter_mut().for_each(|line| line.end_chunk(x / chunk));
            }
        }
        Ok(slab.with_cells(slab.dtype, &cells))
    }
}

impl Line {
    fn step(&mut self, scan: Scan, cell: f64) -> f64 {
        if !cell.is_nan() {
            self.local += cell;
            if scan != Scan::Cummax || self.kept.is_none_or(|best| cell > best) {
                self.kept = Some(cell);
            }
        }
        match (scan, self.kept) {
            (_, None) => f64::NAN,
            (Scan::Cumsum, _) => self.carry + self.local,
            (_, Some(kept)) => kept,
        }
    }

    /// Chunk `j` ends one subtree for each trailing 1 of `j`. Those before the first chunk are empty.
    fn end_chunk(&mut self, j: u64) {
        let (mut total, mut carry) = (std::mem::take(&mut self.local), self.carry);
        for _ in 0..j.trailing_ones() {
            let (left, left_carry) = self.subtrees.pop().unwrap_or_default();
            (total, carry) = (left + total, left_carry);
        }
        self.subtrees.push((total, carry));
        self.carry = carry + total;
    }
}
