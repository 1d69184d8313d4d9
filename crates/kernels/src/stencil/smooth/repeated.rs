//! Many passes over one plane of float32, which stays in float64 between them.
//!
//! No pass changes which cells are missing unless one is infinite. So each cell's divisor is found
//! once, as `high + low` within 2^-76 of its reciprocal, or as 0 for a missing cell. A fused
//! `sum * high + sum * low` is then nearer to the quotient than any point at which rounding changes,
//! since such a point is at least `1 / 2n` of a step away.

use std::ops::Range;

use super::mean::Pass;
use crate::{
    buffer::Buffer,
    simd::{Width, vectorised},
};

/// With fewer passes, finding the divisors costs more than it saves.
const LEAST_PASSES: u64 = 5;
/// Cells are made so many at a time, and not at all if those are all missing.
const BLOCK: usize = 64;
/// So many passes follow each other down a plane a row apart, so that their rows stay in the cache.
const WAVE: usize = 12;

#[derive(Default)]
pub(super) struct Room {
    /// Each has 0 for a missing cell, and a row of zeros before and after the plane.
    planes: [Buffer; 2],
    present: Buffer,
    high: Buffer,
    low: Buffer,
    kinds: Vec<Kind>,
}

#[derive(Clone, Copy)]
enum Kind {
    Land,
    Coast,
    /// No tap is missing, so one divisor serves all its cells.
    Sea,
}

/// Whether it suits so many passes. Products and sums of the centre's weight must be exact.
pub(super) fn suits(pass: Pass, passes: u64) -> bool {
    let is_whole = f64::from(pass.center_weight as u16) == pass.center_weight;
    passes >= LEAST_PASSES
        && is_whole
        && pass.center_weight > 0.0
        && Width::current() >= Width::Avx2
}

impl Room {
    /// Makes a span of a framed plane in each pass, and gives the last. None if a cell is infinite.
    pub fn run(&mut self, pass: Pass, plane: &[f32], spans: &[Range<usize>]) -> Option<&[f64]> {
        let Self { planes, present, high, low, kinds } = self;
        let (lead, blocks) = (pass.pitch.next_multiple_of(BLOCK), plane.len().div_ceil(BLOCK));
        let len = 2 * lead + blocks * BLOCK;
        let [even, odd] = planes.each_mut().map(|it| it.items::<f64>(len));
        let (present, high, low) = (present.items(len), high.items(blocks), low.items(blocks));
        kinds.resize(blocks, Kind::Land);
        vectorised!(|_| {
            widen(plane, lead, even, present).then_some(())?;
            odd.fill(0.0);
            for block in 0..blocks {
                let at = lead + block * BLOCK;
                kinds[block] = divisors(pass, present, at, &mut high[block], &mut low[block]);
            }
            let whole = divisor(1.0, 4.0 + pass.center_weight);
            let step = lead / BLOCK;
            for (first, wave) in (0..).step_by(WAVE).zip(spans.chunks(WAVE)) {
                for front in 0..blocks.div_ceil(step) + wave.len() {
                    for (behind, span) in wave.iter().enumerate().take(front + 1) {
                        let (from, to) = match (first + behind) % 2 {
                            0 => (&*even, &mut *odd),
                            _ => (&*odd, &mut *even),
                        };
                        let start = (front - behind) * step;
                        let end = (start + step).min(span.end.div_ceil(BLOCK));
                        for block in start.max(span.start / BLOCK)..end {
                            let at = lead + block * BLOCK;
                            let (high, low) = (&high[block], &low[block]);
                            match kinds[block] {
                                Kind::Land => {}
                                Kind::Coast => means(
                                    pass,
                                    (from, at),
                                    to,
                                    #[inline(always)]
                                    |at| (high[at], low[at]),
                                ),
                                Kind::Sea => means(
                                    pass,
                                    (from, at),
                                    to,
                                    #[inline(always)]
                                    |_| whole,
                                ),
                            }
                        }
                    }
                }
            }
            Some(())
        })?;
        Some(&if spans.len().is_multiple_of(2) { even } else { odd }[lead..])
    }
}

/// False if a cell is infinite.
#[inline(always)]
fn widen(plane: &[f32], lead: usize, cells: &mut [f64], present: &mut [f32]) -> bool {
    for margin in [0..lead, lead + plane.len()..cells.len()] {
        cells[margin.clone()].fill(0.0);
        present[margin].fill(0.0);
    }
    let mut has_infinity = false;
    for ((&cell, wide), flag) in plane.iter().zip(&mut cells[lead..]).zip(&mut present[lead..]) {
        has_infinity |= cell.is_infinite();
        *wide = f64::from(if cell.is_nan() { 0.0 } else { cell });
        *flag = if cell.is_nan() { 0.0 } else { 1.0 };
    }
    !has_infinity
}

/// The blocks above, to the left of, at, to the right of and below a place.
#[inline(always)]
fn taps<T>(Pass { pitch, stride, .. }: Pass, plane: &[T], at: usize) -> [&[T; BLOCK]; 5] {
    let block = |at: usize| plane[at..].first_chunk().expect("the plane has a margin");
    [block(at - pitch), block(at - stride), block(at), block(at + stride), block(at + pitch)]
}

#[inline(always)]
fn divisor(present: f32, count: f64) -> (f64, f32) {
    let high = f64::from(present) / count;
    (high, (high.mul_add(-count, 1.0) * high) as f32)
}

/// It finds them only on a coast.
#[inline(always)]
fn divisors(
    pass: Pass,
    present: &[f32],
    at: usize,
    high: &mut [f64; BLOCK],
    low: &mut [f32; BLOCK],
) -> Kind {
    let [up, left, center, right, down] = taps(pass, present, at);
    let (mut others, mut any, mut all) = ([0.0; BLOCK], false, true);
    for at in 0..BLOCK {
        others[at] = up[at] + left[at] + right[at] + down[at];
        any |= center[at] > 0.0;
        all &= others[at] + center[at] == 5.0;
    }
    if all || !any {
        return if all { Kind::Sea } else { Kind::Land };
    }
    for at in 0..BLOCK {
        (high[at], low[at]) = divisor(center[at], f64::from(others[at]) + pass.center_weight);
    }
    Kind::Coast
}

#[inline(always)]
fn means(
    pass: Pass,
    (plane, start): (&[f64], usize),
    means: &mut [f64],
    divisor: impl Fn(usize) -> (f64, f32),
) {
    let [up, left, center, right, down] = taps(pass, plane, start);
    let mut block = [0.0; BLOCK];
    for at in 0..BLOCK {
        let sum = center[at].mul_add(pass.center_weight, up[at] + left[at]) + right[at] + down[at];
        // The definition's sum starts at +0.0, and so is never -0.0.
        let (high, low) = divisor(at);
        block[at] = f64::from(sum.mul_add(high, sum.mul_add(f64::from(low), 0.0)) as f32);
    }
    means[start..][..BLOCK].copy_from_slice(&block);
}
