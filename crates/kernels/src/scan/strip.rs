//! The scan itself, over a few adjacent columns.
//!
//! Finished chunks are kept as a binary counter: a stack with one total for each maximal subtree.
//! Above them lies the local scan of the open chunk. Beside each total is its carry, which is the
//! carry below plus the total below. That is the tree's descent, seeded with the lane's carry.

use std::ops::Range;

use bytemuck::{Zeroable, cast_slice};

use super::{
    rules::{Block, Rule},
    series,
};

/// The most columns in a strip, so that the top of its stack stays in the first-level cache.
pub(super) const STRIP: usize = 1024;
/// Rows that a sweep takes at once. A tile's rows share the cache's sets, so with their outputs any
/// more would evict each other.
pub(super) const SWEEP_ROWS: usize = 4;
/// Below this many columns, a loop down each column beats a loop along each row.
pub(super) const NARROW: usize = 4;

/// How far a lane has come. Every strip of a lane goes through the same states.
#[derive(Clone, Copy, Default)]
pub(super) struct Cursor {
    /// The next step.
    pub step: u64,
    /// Cells in a chunk.
    chunk_len: u64,
    /// The open chunk's number, in scan order.
    chunk: u64,
    /// Bit `l` is set if the stack holds a subtree of level `l`.
    levels: u64,
    /// The highest slot whose carry is up to date. Carries are made only when output needs them.
    carried: usize,
}

impl Cursor {
    pub fn new(step: u64, chunk_len: u64) -> Self {
        Self { step, chunk_len, chunk: step / chunk_len, levels: 0, carried: 0 }
    }

    /// Room for the deepest stack in the next `steps`: the open chunk, a subtree of each level
    /// that fits, and a first one that can be higher because it starts before the lane.
    pub fn slots(&self, steps: u64) -> usize {
        match (self.step + steps) / self.chunk_len - self.chunk {
            0 => 1,
            closed => closed.ilog2() as usize + 3,
        }
    }

    /// All that [`Cursor::skip_to`] needs.
    pub fn place(&self) -> [u64; 2] {
        [self.step, self.levels]
    }

    pub fn skip_to(&mut self, [step, levels]: [u64; 2]) {
        *self = Self { levels, ..Self::new(step, self.chunk_len) };
    }

    /// How many chunks to take at once: the largest subtree of whole sweeps that starts here and has
    /// at `most` so many rows, or else one.
    #[inline(always)]
    fn subtree(&self, most: u64) -> u64 {
        let rows = 1 << most.ilog2().min(self.step.trailing_zeros());
        let fits = rows >= SWEEP_ROWS as u64 && matches!(self.chunk_len, 1 | 2 | 4);
        if fits { rows >> self.chunk_len.ilog2() } else { 1 }
    }

    /// The open chunk's slot.
    #[inline(always)]
    pub fn top(&self) -> usize {
        self.levels.count_ones() as usize
    }
}

/// Rows of a strip's cells, `pitch` apart.
pub(super) struct Rows<'a, R: Rule> {
    pub input: &'a [R::Input],
    /// Laid out as the input, or empty if the rule has no resets.
    pub resets: &'a [u8],
    pub output: Option<&'a mut [R::Output]>,
    pub count: usize,
    pub pitch: usize,
    /// Whether the scan goes from the last row to the first.
    pub reverse: bool,
}

impl<R: Rule> Rows<'_, R> {
    /// Where the `nth` row in scan order starts.
    #[inline(always)]
    fn start(&self, nth: usize) -> usize {
        self.pitch * if self.reverse { self.count - 1 - nth } else { nth }
    }

    /// The rows at these places in scan order.
    #[inline(always)]
    fn block<'a>(
        &'a mut self,
        places: Range<usize>,
        chunks: usize,
        locals: &'a mut [R::Total],
        carries: &'a [R::Total],
    ) -> Block<'a, R> {
        let (first, last) = (self.start(places.start), self.start(places.end - 1));
        let cells = first.min(last)..first.max(last) + locals.len();
        let Self { input, pitch, reverse, .. } = *self;
        let output = self.output.as_deref_mut().map(|output| &mut output[cells.clone()]);
        Block {
            input: &input[cells],
            output,
            rows: places.len(),
            chunks,
            pitch,
            reverse,
            locals,
            carries,
        }
    }
}

/// Where a prefix did not fit.
pub(super) struct Misfit {
    pub column: usize,
    pub step: u64,
}

#[repr(align(64))]
struct Prepared<T>([T; STRIP]);

/// The stacks of `width` columns. Each slot is a row of totals or carries.
pub(super) struct Strip<'a, R: Rule> {
    pub width: usize,
    pub totals: &'a mut [R::Total],
    pub carries: &'a mut [R::Total],
}

impl<R: Rule> Strip<'_, R> {
    /// Scans some rows, and moves the cursor past them.
    #[inline(always)]
    pub fn scan(&mut self, rule: R, at: &mut Cursor, mut rows: Rows<R>) -> Result<(), Misfit> {
        let (mut done, prepared) = (0, &mut None);
        while done < rows.count {
            let most = if self.width < NARROW { 1 } else { rule.subtree_rows() };
            let chunks = at.subtree(most.min((rows.count - done) as u64));
            let chunk_end = (at.chunk + chunks) * at.chunk_len;
            let count = (chunk_end - at.step).min((rows.count - done) as u64) as usize;
            if rows.output.is_some() && !R::ASSOCIATIVE {
                self.descend(at);
            }
            let slot = at.top() * self.width..(at.top() + 1) * self.width;
            let (locals, carries) = (&mut self.totals[slot.clone()], &self.carries[slot]);
            let steps = (done..done + count).zip(at.step..at.step + count as u64);
            if series::suits(&rows, count) {
                let totals = (&mut locals[0], carries[0]);
                series::scan(rule, totals, &mut rows, done..done + count, at.step)?;
            } else if self.width < NARROW {
                down_columns(rule, locals, carries, &mut rows, steps)?;
            } else if !rule.all_steps(rows.block(
                done..done + count,
                chunks as usize,
                locals,
                carries,
            )) {
                let prepared = &mut prepared.get_or_insert_with(|| Prepared(Zeroable::zeroed())).0;
                along_rows(rule, locals, carries, prepared, &mut rows, steps)?;
            }
            done += count;
            at.step += count as u64;
            if at.step == chunk_end && !R::ASSOCIATIVE {
                at.chunk += chunks - 1;
                self.close_chunk(at);
            }
        }
        Ok(())
    }

    /// The total of every cell so far. It uses up the stack.
    pub fn total(&mut self, at: &Cursor) -> &[R::Total] {
        self.fold(at.top(), 0);
        &self.totals[..self.width]
    }

    /// Joins the open chunk to the subtrees that it completes, and opens the next.
    #[inline(always)]
    fn close_chunk(&mut self, at: &mut Cursor) {
        let (top, level) = (at.top(), at.chunk.trailing_ones());
        at.levels = (at.levels >> level | 1) << level;
        at.chunk += 1;
        let slot = at.top() - 1;
        at.carried = at.carried.min(slot);
        self.fold(top, slot);
        self.totals[(slot + 1) * self.width..][..self.width].fill(R::IDENTITY);
    }

    /// Folds the slots from `top` down into `bottom`.
    #[inline(always)]
    fn fold(&mut self, top: usize, bottom: usize) {
        for slot in (bottom..top).rev() {
            let (earlier, later) = self.totals[slot * self.width..].split_at_mut(self.width);
            fold_row::<R>(apart(earlier), later);
        }
    }

    /// Brings the open chunk's carry up to date.
    #[inline(always)]
    fn descend(&mut self, at: &mut Cursor) {
        for slot in at.carried..at.top() {
            let (below, above) = self.carries[slot * self.width..].split_at_mut(self.width);
            carry_row::<R>(below, &self.totals[slot * self.width..], apart(above));
        }
        at.carried = at.top();
    }
}

/// Hides that a row of pairs lies in the same memory as the rows that it is made from. The compiler
/// would check its two fields for overlap with each other, and so never use vectors.
#[inline(always)]
fn apart<T>(row: &mut [T]) -> &mut [T] {
    if size_of::<T>() > size_of::<f64>() { std::hint::black_box(row) } else { row }
}

#[inline(always)]
fn fold_row<R: Rule>(earlier: &mut [R::Total], later: &[R::Total]) {
    for (earlier, &later) in earlier.iter_mut().zip(later) {
        *earlier = R::combine(*earlier, later);
    }
}

#[inline(always)]
fn carry_row<R: Rule>(carries: &[R::Total], totals: &[R::Total], next: &mut [R::Total]) {
    for ((next, &carry), &total) in next.iter_mut().zip(carries).zip(totals) {
        *next = R::combine(carry, total);
    }
}

/// Continues the local scans over rows of one chunk, with vectors across the columns.
#[inline(always)]
fn along_rows<R: Rule>(
    rule: R,
    locals: &mut [R::Total],
    carries: &[R::Total],
    prepared: &mut [R::Input; STRIP],
    rows: &mut Rows<R>,
    steps: impl Iterator<Item = (usize, u64)>,
) -> Result<(), Misfit> {
    for (nth, step) in steps {
        let row = rows.start(nth)..rows.start(nth) + locals.len();
        let input = &rows.input[row.clone()];
        // A rule with no resets never reads them, so any bytes will do.
        let resets = if R::RESETS { &rows.resets[row.clone()] } else { cast_slice(input) };
        let Some(output) = &mut rows.output else {
            for ((local, &cell), &reset) in locals.iter_mut().zip(input).zip(resets) {
                let total = R::reset(rule.lift(rule.before(cell), step), reset != 0);
                *local = R::combine(*local, total);
            }
            continue;
        };
        let (output, mut cells) = (&mut output[row], input);
        if R::PREPARES {
            prepared.iter_mut().zip(input).for_each(|(to, &cell)| *to = rule.before(cell));
            cells = prepared;
        }
        let columns = locals.iter_mut().zip(carries).zip(cells).zip(resets).zip(&mut *output);
        for (column, ((((local, &carry), &cell), &reset), output)) in columns.enumerate() {
            *local = R::combine(*local, R::reset(rule.lift(cell, step), reset != 0));
            *output =
                rule.output(R::combine(carry, *local), step).ok_or(Misfit { column, step })?;
        }
        output
            .iter_mut()
            .zip(input)
            .for_each(|(output, &cell)| *output = rule.after(*output, cell));
    }
    Ok(())
}

/// The same as [`along_rows`], one column at a time with its local scan in a register.
#[inline(always)]
fn down_columns<R: Rule>(
    rule: R,
    locals: &mut [R::Total],
    carries: &[R::Total],
    rows: &mut Rows<R>,
    steps: impl Iterator<Item = (usize, u64)> + Clone,
) -> Result<(), Misfit> {
    for (column, (kept, &carry)) in locals.iter_mut().zip(carries).enumerate() {
        let mut local = *kept;
        for (nth, step) in steps.clone() {
            let place = rows.start(nth) + column;
            let cell = rows.input[place];
            let reset = R::RESETS && rows.resets[place] != 0;
            local = R::combine(local, R::reset(rule.lift(rule.before(cell), step), reset));
            if let Some(output) = &mut rows.output {
                let made = rule.output(R::combine(carry, local), step);
                output[place] = rule.after(made.ok_or(Misfit { column, step })?, cell);
            }
        }
        *kept = local;
    }
    Ok(())
}
