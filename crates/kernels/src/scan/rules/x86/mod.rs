//! A float sum in one loop, where the compiler needs three. Totals stay in registers, and so does the
//! tree over a few short chunks.

mod lanes;

use std::{cell::Cell, convert::identity, mem::MaybeUninit};

use bytemuck::zeroed;

use self::lanes::VectorLanes;
use super::{Block, FloatSum};
use crate::{
    float::Float,
    scan::strip::{STRIP, SWEEP_ROWS},
    simd::{Avx2, Avx512, vectorised},
};

/// The most rows of a subtree. Its sweeps need two totals between them, and the lane's stack none.
pub(super) const TREE_ROWS: usize = 4 * SWEEP_ROWS;

/// Whether it has scanned the block. The output must be at least as wide as the input.
#[inline(never)]
pub(super) fn sum<I: Float, O: Float>(
    rule: FloatSum<I, O>,
    mut block: Block<FloatSum<I, O>>,
) -> bool {
    if !is_land(&block) {
        return sweep(rule, block);
    }
    // Adding a gap again changes nothing, so one row gives the total and every row's output.
    let (width, pitch, rows) = (block.locals.len(), block.pitch, block.rows);
    let mut all = block.output.take();
    let output = all.as_deref_mut().map(|all| &mut all[..width]);
    let has_summed =
        sweep(rule, Block { input: &block.input[..width], output, rows: 1, chunks: 1, ..block });
    if let Some(all) = all {
        (1..rows).for_each(|row| all.copy_within(..width, row * pitch));
    }
    has_summed
}

/// Whether all its cells are missing. Its ends settle that for nearly all blocks that are not.
fn is_land<I: Float, O: Float>(Block { input, pitch, locals, .. }: &Block<FloatSum<I, O>>) -> bool {
    let is_missing = |row: &[I]| {
        vectorised!(|_| row[..locals.len()].iter().fold(true, |all, cell| all & cell.is_missing()))
    };
    input[0].is_missing()
        && input[input.len() - 1].is_missing()
        && input.chunks(*pitch).all(is_missing)
}

fn sweep<I: Float, O: Float>(rule: FloatSum<I, O>, block: Block<FloatSum<I, O>>) -> bool {
    let Block { input, output, rows, chunks, pitch, reverse, locals, carries } = block;
    let (width, last) = (locals.len(), (rows - 1) * pitch);
    assert!(carries.len() == width && input.len() == last + width);
    assert!(output.as_ref().is_none_or(|output| output.len() == input.len()));
    assert!(width <= STRIP && (chunks == 1 || rows <= TREE_ROWS && rows.is_power_of_two()));
    let mut third = MaybeUninit::<Totals>::uninit();
    let sweep = Sweep {
        rule,
        width,
        input: input.as_ptr(),
        output: output.map(<[O]>::as_mut_ptr),
        totals: [locals.as_mut_ptr(), third.as_mut_ptr().cast()],
        carries: carries.as_ptr(),
        start: if reverse { last as isize } else { 0 },
        step: if reverse { -(pitch as isize) } else { pitch as isize },
    };
    // SAFETY: the lengths are checked above.
    unsafe {
        match (Avx512::get(), Avx2::get()) {
            (Some(lanes), _) => lanes.run(
                #[inline(always)]
                move || sweep.all(lanes, rows, chunks),
            ),
            (_, Some(lanes)) => lanes.run(
                #[inline(always)]
                move || sweep.all(lanes, rows, chunks),
            ),
            _ => return false,
        }
    }
    true
}

#[repr(align(64))]
struct Totals(#[expect(dead_code, reason = "it is used through a pointer")] [f64; STRIP]);

/// A [`Block`] whose bounds have been checked.
#[derive(Clone, Copy)]
struct Sweep<I, O> {
    rule: FloatSum<I, O>,
    width: usize,
    input: *const I,
    output: Option<*mut O>,
    /// The local totals, which are those of a subtree's finished half or quarter, and its third quarter's.
    totals: [*mut f64; 2],
    carries: *const f64,
    /// Where the next row starts, and the cells from there to the one after.
    start: isize,
    step: isize,
}

impl<I: Float, O: Float> Sweep<I, O> {
    /// That many rows must be left. So must they for the other methods.
    #[inline(always)]
    unsafe fn all(self, lanes: impl VectorLanes, rows: usize, chunks: usize) {
        // SAFETY: as the caller says.
        unsafe {
            match self.output {
                None => self.block::<false>(lanes, rows, chunks),
                Some(_) => self.block::<true>(lanes, rows, chunks),
            }
        }
    }

    #[inline(always)]
    unsafe fn block<const WRITES: bool>(
        mut self,
        lanes: impl VectorLanes,
        rows: usize,
        chunks: usize,
    ) {
        // SAFETY: as the caller says.
        unsafe {
            if chunks == 1 {
                for _ in 0..rows / SWEEP_ROWS {
                    self.rows::<1, SWEEP_ROWS, WRITES>(lanes, None);
                }
                for _ in 0..rows % SWEEP_ROWS {
                    self.rows::<1, 1, WRITES>(lanes, None);
                }
                return;
            }
            for nth in 0..rows / SWEEP_ROWS {
                match rows / chunks {
                    1 => self.rows::<4, 1, WRITES>(lanes, Some(nth)),
                    2 => self.rows::<2, 2, WRITES>(lanes, Some(nth)),
                    4 => self.rows::<1, 4, WRITES>(lanes, Some(nth)),
                    _ => unreachable!("a sweep has whole chunks"),
                }
            }
        }
    }

    /// Scans `LEN` rows of each of some chunks. They are the `nth` sweep of a subtree, or else go on
    /// with the open chunk.
    #[inline(always)]
    unsafe fn rows<const CHUNKS: usize, const LEN: usize, const WRITES: bool>(
        &mut self,
        lanes: impl VectorLanes,
        nth: Option<usize>,
    ) {
        let (count, rest) = (lanes.count(), self.width % lanes.count());
        // SAFETY: as the caller says. These columns are within the width.
        unsafe {
            for column in (0..self.width / count).map(|it| it * count) {
                self.columns::<CHUNKS, LEN, WRITES, _>(lanes, nth, column, count);
            }
            if rest > 0 {
                self.columns::<CHUNKS, LEN, WRITES, _>(lanes, nth, self.width - rest, rest);
            }
        }
        self.start += (CHUNKS * LEN) as isize * self.step;
    }

    #[inline(always)]
    unsafe fn columns<const CHUNKS: usize, const LEN: usize, const WRITES: bool, L: VectorLanes>(
        self,
        lanes: L,
        nth: Option<usize>,
        column: usize,
        count: usize,
    ) {
        let Self { rule, input, output, totals, carries, start, step, .. } = self;
        // SAFETY: as the caller says. Only `count` lanes are read or written, and no total is read
        // before an earlier sweep has written it.
        unsafe {
            let at = |row: usize| (start + row as isize * step) as usize + column;
            let (first, third) = (totals[0].add(column), totals[1].add(column));
            let mut carry = lanes.load(carries.add(column), count);
            let open = if nth.is_none() { lanes.load(first, count) } else { lanes.unseen() };
            if nth > Some(0) {
                carry = lanes.add(carry, lanes.load(first, count));
            }
            if nth == Some(3) {
                carry = lanes.add(carry, lanes.load(third, count));
            }
            // Rows are often whole pages apart, and a load would wait for each store before it.
            let sums = [const { Cell::new(zeroed::<L::Totals>()) }; SWEEP_ROWS];
            // Each of these scans a subtree from some chunk on, given its carry, and gives its total.
            let one = identity(
                #[inline(always)]
                |chunk: usize, carry| {
                    let mut local = open;
                    for row in (0..LEN).map(|nth| chunk * LEN + nth) {
                        let cells = lanes.load(input.add(at(row)), count);
                        local = lanes.add(local, lanes.terms(cells, rule.gap).0);
                        sums[row].set(lanes.round::<O>(lanes.add(carry, local)));
                    }
                    local
                },
            );
            let two = identity(
                #[inline(always)]
                |chunk, carry| pair(lanes, one, 1, chunk, carry),
            );
            let total = match CHUNKS {
                1 => one(0, carry),
                2 => two(0, carry),
                _ => pair(lanes, two, 2, 0, carry),
            };
            match nth {
                Some(1) => lanes.store(lanes.add(lanes.load(first, count), total), first, count),
                Some(2) => lanes.store(total, third, count),
                Some(3) => {
                    let half = lanes.add(lanes.load(third, count), total);
                    lanes.store(lanes.add(lanes.load(first, count), half), first, count);
                }
                _ => lanes.store(total, first, count),
            }
            if !WRITES {
                return;
            }
            let output = output.unwrap_unchecked();
            let sums = &sums[..CHUNKS * LEN];
            if rule.keep_gaps || !lanes.are_plain::<O>(sums[0].get(), sums[sums.len() - 1].get()) {
                for (row, sums) in sums.iter().enumerate() {
                    let (_, gaps) = lanes.terms(lanes.load(input.add(at(row)), count), rule.gap);
                    sums.set(lanes.mark::<O>(sums.get(), (gaps, rule.keep_gaps)));
                }
            }
            for (row, sums) in sums.iter().enumerate() {
                lanes.store(sums.get(), output.add(at(row)), count);
            }
        }
    }
}

/// Scans two subtrees of `len` chunks each.
#[inline(always)]
fn pair<L: VectorLanes>(
    lanes: L,
    scan: impl Fn(usize, L::Totals) -> L::Totals,
    len: usize,
    chunk: usize,
    carry: L::Totals,
) -> L::Totals {
    let earlier = scan(chunk, carry);
    lanes.add(earlier, scan(chunk + len, lanes.add(carry, earlier)))
}
