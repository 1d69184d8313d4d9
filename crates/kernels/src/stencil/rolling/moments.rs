//! Partial results from which a variance follows without cancellation.
//!
//! The sums are of each value's distance from a *pivot*, which is one of the values. An offset that
//! all values share therefore never enters a sum, and equal values give exactly 0.

use std::array::from_fn;

use halocline_core::Variance;

use super::folds::{Partial, Slots};
use crate::float::Float;

/// The moments of some rows, for each of `L` cells across them. With no values, all are 0.
#[derive(Clone, Copy)]
pub(in crate::stencil) struct Moments<const L: usize> {
    counts: [f64; L],
    /// The earliest value.
    pivots: [f64; L],
    /// The sum of the distances from the pivot.
    sums: [f64; L],
    /// The sum of their squares.
    squares: [f64; L],
}

impl<const L: usize> Moments<L> {
    #[inline(always)]
    pub fn from_planes([counts, pivots, sums, squares]: [[f64; L]; 4]) -> Self {
        Self { counts, pivots, sums, squares }
    }

    #[inline(always)]
    pub fn planes(&self) -> [[f64; L]; 4] {
        [self.counts, self.pivots, self.sums, self.squares]
    }
}

impl<const L: usize> Partial<L> for Moments<L> {
    type Goal = Variance;
    const PLANES: usize = 4;

    #[inline(always)]
    fn empty() -> Self {
        Self::from_planes([[0.0; L]; 4])
    }

    #[inline(always)]
    fn of<F: Float>(cells: &[F; L]) -> Self {
        let counts = from_fn(|at| if cells[at].is_missing() { 0.0 } else { 1.0 });
        let pivots: [f64; L] =
            from_fn(|at| if cells[at].is_missing() { 0.0 } else { cells[at].into() });
        // An infinity has no distance from itself, so it makes the variance missing.
        let sums = from_fn(|at| if pivots[at].is_infinite() { f64::NAN } else { 0.0 });
        Self { counts, pivots, sums, squares: sums }
    }

    #[inline(always)]
    fn then(&self, later: &Self) -> Self {
        let mut all = *self;
        for at in 0..L {
            let (count, sum) = (later.counts[at], later.sums[at]);
            let pivot = if self.counts[at] > 0.0 { self.pivots[at] } else { later.pivots[at] };
            let distance = if count > 0.0 { later.pivots[at] - pivot } else { 0.0 };
            let moved = sum + count * distance;
            all.counts[at] += count;
            all.pivots[at] = pivot;
            all.sums[at] += moved;
            all.squares[at] += later.squares[at] + distance * (sum + moved);
        }
        all
    }

    #[inline(always)]
    fn get(slots: &Slots<L>, slot: usize) -> Self {
        Self::from_planes(from_fn(|plane| slots.values[slot * Self::PLANES + plane]))
    }

    #[inline(always)]
    fn set(&self, slots: &mut Slots<L>, slot: usize) {
        slots.values[slot * Self::PLANES..][..Self::PLANES].copy_from_slice(&self.planes());
    }

    #[inline(always)]
    fn conclude<F: Float>(&self, goal: &Variance) -> [F; L] {
        let mut results = [0.0; L];
        for (at, result) in results.iter_mut().enumerate() {
            let (count, sum) = (self.counts[at], self.sums[at]);
            let spread = self.squares[at] - sum * (sum / count);
            let variance = if spread < 0.0 { 0.0 } else { spread } / (count - goal.ddof);
            let has_few = count < goal.min_periods as f64 || count <= goal.ddof;
            *result = if has_few { f64::NAN } else { variance };
        }
        if goal.root {
            results = from_fn(|at| results[at].sqrt());
        }
        from_fn(|at| F::round(results[at]).canonical())
    }
}
