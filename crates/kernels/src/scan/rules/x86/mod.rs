//! A float sum in one loop, where the compiler needs three. Totals stay in registers, and so does the
//! tree over a few short chunks.

mod lanes;

use std::convert::identity;

use self::lanes::Lanes;
use super::{Block, FloatSum};
use crate::{
    float::Float,
    simd::{Avx2, Avx512},
};

/// Rows of one chunk in a sweep. A tile's rows share the cache's sets, so more would evict each other.
const ROWS: usize = 4;
/// Rows of whole chunks in a sweep, which has the stack's work to save too.
pub(super) const TREE_ROWS: usize = 8;

/// Whether it has scanned the block. The output must be at least as wide as the input.
#[inline(never)]
pub(super) fn sum<I: Float, O: Float>(rule: FloatSum<I, O>, block: Block<FloatSum<I, O>>) -> bool {
    let Block { input, output, rows, chunks, pitch, reverse, locals, carries } = block;
    let (width, last) = (locals.len(), (rows - 1) * pitch);
    assert!(carries.len() == width && input.len() == last + width);
    assert!(output.as_ref().is_none_or(|output| output.len() == input.len()));
    assert!(chunks == 1 || rows == TREE_ROWS);
    let sweep = Sweep {
        rule,
        width,
        input: input.as_ptr(),
        output: output.map(<[O]>::as_mut_ptr),
        locals: locals.as_mut_ptr(),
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

/// A [`Block`] whose bounds have been checked.
#[derive(Clone, Copy)]
struct Sweep<I, O> {
    rule: FloatSum<I, O>,
    width: usize,
    input: *const I,
    output: Option<*mut O>,
    locals: *mut f64,
    carries: *const f64,
    /// Where the next row starts, and the cells from there to the one after.
    start: isize,
    step: isize,
}

impl<I: Float, O: Float> Sweep<I, O> {
    /// That many rows must be left. So must they for the other methods.
    #[inline(always)]
    unsafe fn all(self, lanes: impl Lanes, rows: usize, chunks: usize) {
        // SAFETY: as the caller says.
        unsafe {
            match self.output {
                None => self.block::<false>(lanes, rows, chunks),
                Some(_) => self.block::<true>(lanes, rows, chunks),
            }
        }
    }

    #[inline(always)]
    unsafe fn block<const WRITES: bool>(mut self, lanes: impl Lanes, rows: usize, chunks: usize) {
        // SAFETY: as the caller says.
        unsafe {
            match chunks {
                1 => {
                    for _ in 0..rows / ROWS {
                        self.rows::<1, ROWS, WRITES>(lanes);
                    }
                    for _ in 0..rows % ROWS {
                        self.rows::<1, 1, WRITES>(lanes);
                    }
                }
                2 => self.rows::<2, 4, WRITES>(lanes),
                4 => self.rows::<4, 2, WRITES>(lanes),
                8 => self.rows::<8, 1, WRITES>(lanes),
                _ => unreachable!("chunks make a subtree"),
            }
        }
    }

    /// Scans `LEN` rows of each of some chunks.
    #[inline(always)]
    unsafe fn rows<const CHUNKS: usize, const LEN: usize, const WRITES: bool>(
        &mut self,
        lanes: impl Lanes,
    ) {
        let (count, rest) = (lanes.count(), self.width % lanes.count());
        // SAFETY: as the caller says. These columns are within the width.
        unsafe {
            for nth in 0..self.width / count {
                self.columns::<CHUNKS, LEN, WRITES, _>(lanes, nth * count, count);
            }
            if rest > 0 {
                self.columns::<CHUNKS, LEN, WRITES, _>(lanes, self.width - rest, rest);
            }
        }
        self.start += (CHUNKS * LEN) as isize * self.step;
    }

    #[inline(always)]
    unsafe fn columns<const CHUNKS: usize, const LEN: usize, const WRITES: bool, L: Lanes>(
        self,
        lanes: L,
        column: usize,
        count: usize,
    ) {
        let Self { rule, input, output, locals, carries, start, step, .. } = self;
        // SAFETY: as the caller says. Only `count` lanes are read or written.
        unsafe {
            let at = |row: usize| (start + row as isize * step) as usize + column;
            // Rows are often whole pages apart, and a load would then wait for each store before it.
            let mut cells = [lanes.unseen(); TREE_ROWS];
            for (row, cells) in cells[..CHUNKS * LEN].iter_mut().enumerate() {
                *cells = lanes.load(input.add(at(row)), count);
            }
            let open = lanes.load(locals.add(column), count);
            // Each of these scans a subtree from some chunk on, given its carry, and gives its total.
            let one = identity(
                #[inline(always)]
                |chunk: usize, carry| {
                    let mut local = if chunk == 0 { open } else { lanes.unseen() };
                    for row in (0..LEN).map(|nth| chunk * LEN + nth) {
                        let (terms, gaps) = lanes.terms(cells[row], rule.gap);
                        local = lanes.add(local, terms);
                        if WRITES {
                            let to = output.unwrap_unchecked().add(at(row));
                            lanes.write(lanes.add(carry, local), (gaps, rule.keep_gaps), to, count);
                        }
                    }
                    local
                },
            );
            let two = identity(
                #[inline(always)]
                |chunk, carry| pair(lanes, one, 1, chunk, carry),
            );
            let four = identity(
                #[inline(always)]
                |chunk, carry| pair(lanes, two, 2, chunk, carry),
            );
            let carry = lanes.load(carries.add(column), count);
            let total = match CHUNKS {
                1 => one(0, carry),
                2 => two(0, carry),
                4 => four(0, carry),
                _ => pair(lanes, four, 4, 0, carry),
            };
            lanes.store(total, locals.add(column), count);
        }
    }
}

/// Scans two subtrees of `len` chunks each.
#[inline(always)]
fn pair<L: Lanes>(
    lanes: L,
    scan: impl Fn(usize, L::Totals) -> L::Totals,
    len: usize,
    chunk: usize,
    carry: L::Totals,
) -> L::Totals {
    let earlier = scan(chunk, carry);
    lanes.add(earlier, scan(chunk + len, lanes.add(carry, earlier)))
}
