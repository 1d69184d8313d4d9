//! A rule applied across the columns.

use std::{marker::PhantomData, ops::Range};

use bytemuck::{Pod, Zeroable, cast_slice, cast_slice_mut};

use super::schedule::{Slot, Step};
use crate::{buffer::Buffer, scan::rules::Rule, simd::vectorised};

/// Below this many columns, a loop down each column beats a loop along each row.
const NARROW: usize = 4;

/// An item of a total's bytes, which may lie anywhere.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub(super) struct Unaligned<T>(pub T);

/// Some columns of a tile, in rows that are `pitch` cells apart.
pub(super) struct Cells<'a> {
    pub bytes: &'a [u8],
    pub pitch: usize,
    /// The same cells of any further inputs.
    pub others: &'a [&'a [u8]],
    pub columns: Range<usize>,
}

/// A lane's planes of totals, each with this many columns.
pub(super) struct Memory<'a> {
    pub parts: &'a mut [u8],
    pub spares: &'a mut [Buffer],
    pub columns: usize,
}

impl Memory<'_> {
    #[inline(always)]
    pub fn plane<T: Pod>(&mut self, slot: Slot) -> &mut [T] {
        match slot {
            Slot::Part(part) => &mut cast_slice_mut(self.parts)[part * self.columns..],
            Slot::Spare(spare) => self.spares[spare].items(self.columns),
        }
    }
}

/// A [`Rule`] with its types erased.
pub(super) trait AnyRows: Send + Sync {
    /// The bytes in a total.
    fn size(&self) -> usize;

    fn is_associative(&self) -> bool;

    fn run(&self, steps: &[Step], cells: &Cells, memory: &mut Memory);

    fn combine(&self, earlier: &mut [u8], later: &[u8]);

    /// The rule's own output for a plane, or the first column where that does not fit.
    fn output(&self, totals: &[u8], output: &mut [u8]) -> Result<(), usize>;
}

impl<R: Rule> AnyRows for R {
    fn size(&self) -> usize {
        size_of::<R::Total>()
    }

    fn is_associative(&self) -> bool {
        R::ASSOCIATIVE
    }

    fn run(&self, steps: &[Step], cells: &Cells, memory: &mut Memory) {
        let (rule, input, pitch) = (*self, cast_slice(cells.bytes), cells.pitch);
        vectorised!(|_| for step in steps {
            match *step {
                Step::Add { slot, ref rows, fresh } => {
                    let totals = &mut memory.plane(slot)[cells.columns.clone()];
                    add(rule, totals, (&input[rows.start * pitch..], pitch), rows.len(), fresh);
                }
                Step::Fold { earlier, later } => {
                    let mut spare = std::mem::take(&mut memory.spares[later]);
                    let totals = &spare.items(memory.columns)[cells.columns.clone()];
                    fold::<R>(&mut memory.plane(earlier)[cells.columns.clone()], totals);
                    memory.spares[later] = spare;
                }
            }
        })
    }

    fn combine(&self, earlier: &mut [u8], later: &[u8]) {
        vectorised!(|_| fold::<R>(cast_slice_mut(earlier), cast_slice(later)))
    }

    fn output(&self, totals: &[u8], output: &mut [u8]) -> Result<(), usize> {
        let totals: &[Unaligned<R::Total>] = cast_slice(totals);
        for (column, (output, total)) in cast_slice_mut(output).iter_mut().zip(totals).enumerate() {
            *output = Rule::output(*self, total.0, 0).ok_or(column)?;
        }
        Ok(())
    }
}

#[inline(always)]
fn fold<R: Rule>(earlier: &mut [Unaligned<R::Total>], later: &[Unaligned<R::Total>]) {
    for (earlier, later) in earlier.iter_mut().zip(later) {
        earlier.0 = R::combine(earlier.0, later.0);
    }
}

#[inline(always)]
fn add<R: Rule>(
    rule: R,
    totals: &mut [Unaligned<R::Total>],
    (input, pitch): (&[R::Input], usize),
    count: usize,
    fresh: bool,
) {
    if totals.len() < NARROW {
        for (column, kept) in totals.iter_mut().enumerate() {
            let mut total = if fresh { R::IDENTITY } else { kept.0 };
            for row in 0..count {
                total = R::combine(total, rule.lift(rule.before(input[row * pitch + column]), 0));
            }
            kept.0 = total;
        }
        return;
    }
    for row in (0..count).step_by(2) {
        let (input, fresh) = (&input[row * pitch..], fresh && row == 0);
        if row + 1 == count {
            add_rows::<R, 1>(rule, totals, (input, pitch), fresh);
        } else {
            add_rows::<R, 2>(rule, totals, (input, pitch), fresh);
        }
    }
}

/// Adds `N` rows with one load and one store of each total.
#[inline(always)]
fn add_rows<R: Rule, const N: usize>(
    rule: R,
    totals: &mut [Unaligned<R::Total>],
    (input, pitch): (&[R::Input], usize),
    fresh: bool,
) {
    let rows: [&[R::Input]; N] = std::array::from_fn(|row| &input[row * pitch..][..totals.len()]);
    for column in 0..totals.len() {
        let mut total = if fresh { R::IDENTITY } else { totals[column].0 };
        for row in rows {
            total = R::combine(total, rule.lift(rule.before(row[column]), 0));
        }
        totals[column].0 = total;
    }
}

/// A sum of integers in float64, for their mean.
#[derive(Clone, Copy)]
pub(super) struct Converted<I>(PhantomData<I>);

impl<I> Converted<I> {
    pub const NEW: Self = Self(PhantomData);
}

macro_rules! converted {
    ($($type:ty),+) => {$(
        impl Rule for Converted<$type> {
            type Input = $type;
            type Output = f64;
            type Total = f64;

            const IDENTITY: f64 = -0.0;
            const ASSOCIATIVE: bool = false;

            #[inline(always)]
            fn lift(self, cell: $type, _: u64) -> f64 {
                cell as f64
            }

            #[inline(always)]
            fn combine(earlier: f64, later: f64) -> f64 {
                earlier + later
            }

            #[inline(always)]
            fn output(self, total: f64, _: u64) -> Option<f64> {
                Some(total)
            }
        }
    )+};
}

converted!(u8, u16, u32, u64, i8, i16, i32, i64);
