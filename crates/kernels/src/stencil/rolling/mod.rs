//! Rolling windows.
//!
//! The axis is cut into blocks as long as the window, so a window is the *tail* of one block and the
//! *head* of the next. Tails are folded backwards and shelved, and then joined to heads as those are
//! folded forwards. A tile leaves its last head and some later tails for the next ones in its lane, so
//! each cell is read three times at most, however long the window is.

mod folds;
mod gaps;
mod moments;
mod plan;
mod rows;

use std::ops::Range;

use halocline_core::{Fold, Reach, Variance};

pub(super) use self::{folds::Partial, gaps::Gaps, moments::Moments};
use self::{
    folds::{Counted, Extreme, Shelf, Slots, Sum},
    plan::{Known, Plan},
    rows::{Copies, Rows, Strips},
};
use super::Source;
use crate::{
    buffer::Buffer,
    float::Float,
    simd::{Width, vectorised},
};

/// Cells across the axis that are folded together, in registers.
const STRIP: usize = 64;
/// With fewer cells than this across the axis, each is folded alone.
const FEW: u64 = 4;

#[derive(Clone, Copy)]
pub(super) struct Rolling {
    pub reach: Reach,
    pub fold: Fold,
    pub min_periods: u64,
}

#[derive(Default)]
pub(super) struct Room {
    known: Known,
    tails: Shelf,
    marks: Shelf,
    heads: Shelf,
    copies: Copies,
    turned: Buffer,
    gaps: Buffer,
}

/// The cells in a window.
fn width(reach: &Reach) -> i64 {
    (reach.before + 1 + reach.after) as i64
}

/// Whether a tile has so few cells across the axis that each is folded alone.
fn is_thin(source: Source, axis: usize) -> bool {
    let inner = &source.window.inner;
    inner.cells() / inner.len(axis) < FEW
}

impl Rolling {
    pub fn run<F: Float>(self, source: Source, output: &mut [F], room: &mut Room) {
        let reach = self.reach;
        macro_rules! by {
            ($rule:ty, $strip:expr) => {
                match is_thin(source, reach.axis) {
                    true => tile::<Counted<$rule, 1>, F, 1>(reach, &self, source, output, room),
                    false => tile::<Counted<$rule, { $strip }>, F, { $strip }>(
                        reach, &self, source, output, room,
                    ),
                }
            };
        }
        let is_whole = self.min_periods == width(&reach) as u64;
        let is_widest = Width::current() == Width::Avx512;
        match self.fold {
            Fold::Sum | Fold::Mean if is_whole && is_widest => by!(Sum<false>, STRIP),
            // Narrower registers hold half a strip. With counts, the compiler does worse on that.
            Fold::Sum | Fold::Mean if is_whole => by!(Sum<false>, STRIP / 2),
            Fold::Sum | Fold::Mean | Fold::Count => by!(Sum<true>, STRIP),
            Fold::Min => by!(Extreme<false>, STRIP),
            Fold::Max => by!(Extreme<true>, STRIP),
        }
    }
}

/// The variance of a window along one axis.
pub(super) fn variance<F: Float>(
    reach: Reach,
    goal: &Variance,
    source: Source,
    output: &mut [F],
    room: &mut Room,
) {
    // Moments take four times the registers of a sum.
    const L: usize = STRIP / 4;
    match is_thin(source, reach.axis) {
        true => tile::<Moments<1>, F, 1>(reach, goal, source, output, room),
        false => tile::<Moments<L>, F, L>(reach, goal, source, output, room),
    }
}

fn tile<P: Partial<L>, F: Float, const L: usize>(
    reach: Reach,
    goal: &P::Goal,
    source: Source,
    output: &mut [F],
    room: &mut Room,
) {
    let (Reach { axis, before, .. }, inner) = (reach, &source.window.inner);
    let first = (inner.0[axis].start - source.window.domain.0[axis].start) as i64 - before as i64;
    let (len, strips) = (inner.len(axis) as usize, Strips::new(inner, axis, L));
    let plan = room.known.plan((reach, inner.with(axis, 0..0), L), first..first + len as i64);
    let marks = &room.known.marks[..];
    let mut job = Job::<P, F, L> {
        goal,
        rows: Rows::new(source, &reach, &strips, plan.rows(marks), &mut room.copies),
        tails: room.tails.slots::<P, L>(len.min(plan.width as usize)),
        marked: room.marks.slots::<P, L>(strips.count() * marks.len()),
        heads: room.heads.slots::<P, L>(strips.count()),
        blocks: &plan.blocks(),
        marks,
        plan: &plan,
    };
    strips.write(len, &mut room.turned, output, |starts, to, pitch| {
        vectorised!(|_| for (strip, &start) in starts.iter().enumerate() {
            job.strip(strip, &mut to[start..], pitch);
        })
    });
}

struct Job<'a, P: Partial<L>, F, const L: usize> {
    goal: &'a P::Goal,
    plan: &'a Plan,
    blocks: &'a [(Range<i64>, i64)],
    marks: &'a [i64],
    rows: Rows<'a, F, L>,
    /// Of each start in the block at hand.
    tails: Slots<'a, L>,
    /// The tail from each mark, and the last head, of each strip.
    marked: Slots<'a, L>,
    heads: Slots<'a, L>,
}

impl<P: Partial<L>, F: Float, const L: usize> Job<'_, P, F, L> {
    #[inline(always)]
    fn strip(&mut self, strip: usize, output: &mut [F], pitch: usize) {
        let Plan { starts: Range { start: first, end: last }, width, .. } = *self.plan;
        for &(Range { start, end }, block_end) in self.blocks {
            let mut tail = if end == last { self.last_tail(strip, block_end) } else { P::empty() };
            for row in (start..end).rev() {
                tail = self.row(strip, row).then(&tail);
                tail.set(&mut self.tails, (row - start) as usize);
            }
            let (mut head, mut next) = match self.plan.head.filter(|_| start == first) {
                Some(row) => (P::get(&self.heads, strip), row),
                None => (P::empty(), block_end),
            };
            for row in start..end {
                while next < row + width {
                    head = head.then(&self.row(strip, next));
                    next += 1;
                }
                let all = P::get(&self.tails, (row - start) as usize).then(&head);
                let cells = all.conclude(self.goal);
                output[(row - first) as usize * pitch..][..L].copy_from_slice(&cells);
            }
            if end == last {
                head.set(&mut self.heads, strip);
            }
        }
    }

    /// The fold of the rows from the tile's last start to the end of its block.
    #[inline(always)]
    fn last_tail(&mut self, strip: usize, block_end: i64) -> P {
        let slot = |mark: usize| strip * self.marks.len() + mark;
        let (mut tail, end, mut next) = match self.plan.mark {
            Some(mark) => (P::get(&self.marked, slot(mark)), self.marks[mark], mark + 1),
            None => (P::empty(), block_end, 0),
        };
        for row in (self.plan.starts.end..end).rev() {
            tail = self.row(strip, row).then(&tail);
            if self.marks.get(next) == Some(&row) {
                tail.set(&mut self.marked, slot(next));
                next += 1;
            }
        }
        tail
    }

    #[inline(always)]
    fn row(&self, strip: usize, row: i64) -> P {
        P::of(self.rows.get(strip, row))
    }
}
