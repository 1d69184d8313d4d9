//! Sums and extremes of a strip's cells.

use std::{array::from_fn, marker::PhantomData};

use halocline_core::Fold;

use super::{Rolling, width};
use crate::{buffer::Buffer, float::Float};

/// How values are joined.
pub(super) trait Rule: Copy {
    /// What a missing cell is taken for.
    const IDENTITY: f64;
    /// If not, no cell is left out, and a missing one makes the result missing.
    const COUNTS: bool = true;

    fn join(earlier: f64, later: f64) -> f64;
}

#[derive(Clone, Copy)]
pub(super) struct Sum<const COUNTS: bool>;

impl<const COUNTS: bool> Rule for Sum<COUNTS> {
    /// A sum from +0.0 is never -0.0, so adding this changes nothing.
    const IDENTITY: f64 = 0.0;
    const COUNTS: bool = COUNTS;

    #[inline(always)]
    fn join(earlier: f64, later: f64) -> f64 {
        earlier + later
    }
}

#[derive(Clone, Copy)]
pub(super) struct Extreme<const MAX: bool>;

impl<const MAX: bool> Rule for Extreme<MAX> {
    const IDENTITY: f64 = if MAX { f64::NEG_INFINITY } else { f64::INFINITY };

    #[inline(always)]
    fn join(earlier: f64, later: f64) -> f64 {
        let wins = if MAX { later > earlier } else { later < earlier };
        if wins { later } else { earlier }
    }
}

/// The fold of some rows of a strip of `L` cells.
pub(in crate::stencil) trait Partial<const L: usize>: Copy {
    /// What turns the fold of a whole window into its result.
    type Goal;
    /// The arrays of float64 that it takes in a slot.
    const PLANES: usize;

    fn empty() -> Self;

    fn of<F: Float>(cells: &[F; L]) -> Self;

    fn then(&self, later: &Self) -> Self;

    fn get(slots: &Slots<L>, slot: usize) -> Self;

    fn set(&self, slots: &mut Slots<L>, slot: usize);

    fn conclude<F: Float>(&self, goal: &Self::Goal) -> [F; L];
}

/// A sum or an extreme, and how many values it has.
#[derive(Clone, Copy)]
pub(super) struct Counted<R, const L: usize> {
    values: [f64; L],
    counts: [i32; L],
    rule: PhantomData<R>,
}

impl<R: Rule, const L: usize> Partial<L> for Counted<R, L> {
    type Goal = Rolling;
    const PLANES: usize = 1;

    #[inline(always)]
    fn empty() -> Self {
        Self { values: [R::IDENTITY; L], counts: [0; L], rule: PhantomData }
    }

    #[inline(always)]
    fn of<F: Float>(cells: &[F; L]) -> Self {
        let is_left_out = |at: usize| R::COUNTS && cells[at].is_missing();
        Self {
            values: from_fn(|at| {
                if is_left_out(at) { F::round(R::IDENTITY) } else { cells[at] }.into()
            }),
            counts: from_fn(|at| i32::from(R::COUNTS && !is_left_out(at))),
            rule: PhantomData,
        }
    }

    #[inline(always)]
    fn then(&self, later: &Self) -> Self {
        Self {
            values: from_fn(|at| R::join(self.values[at], later.values[at])),
            counts: from_fn(|at| self.counts[at] + later.counts[at]),
            rule: PhantomData,
        }
    }

    #[inline(always)]
    fn get(slots: &Slots<L>, slot: usize) -> Self {
        let counts = if R::COUNTS { slots.counts[slot] } else { [0; L] };
        Self { values: slots.values[slot], counts, rule: PhantomData }
    }

    #[inline(always)]
    fn set(&self, slots: &mut Slots<L>, slot: usize) {
        slots.values[slot] = self.values;
        if R::COUNTS {
            slots.counts[slot] = self.counts;
        }
    }

    #[inline(always)]
    fn conclude<F: Float>(&self, goal: &Rolling) -> [F; L] {
        let whole = width(&goal.reach) as f64;
        let count = |at: usize| if R::COUNTS { self.counts[at].into() } else { whole };
        let values: [F; L] = match goal.fold {
            Fold::Mean => from_fn(|at| F::round(self.values[at] / count(at))),
            Fold::Count => from_fn(|at| F::round(count(at))),
            _ => from_fn(|at| F::round(self.values[at])),
        };
        let has_few = |at: usize| R::COUNTS && self.counts[at] < goal.min_periods as i32;
        from_fn(|at| if has_few(at) { F::MISSING } else { values[at].canonical() })
    }
}

/// Memory for partials.
#[derive(Default)]
pub(super) struct Shelf([Buffer; 2]);

impl Shelf {
    pub fn slots<P: Partial<L>, const L: usize>(&mut self, count: usize) -> Slots<'_, L> {
        let [values, counts] = &mut self.0;
        Slots { values: values.items(count * P::PLANES), counts: counts.items(count) }
    }
}

pub(in crate::stencil) struct Slots<'a, const L: usize> {
    pub values: &'a mut [[f64; L]],
    counts: &'a mut [[i32; L]],
}
