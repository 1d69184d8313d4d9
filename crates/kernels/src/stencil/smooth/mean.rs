//! One pass over part of a framed plane.

use std::{iter::once, ops::Range};

use crate::{float::Float, simd::vectorised, stencil::convert::VECTOR};

/// `count` runs of `len` cells, `pitch` apart.
#[derive(Clone, Copy)]
pub(super) struct Runs {
    pub count: usize,
    pub len: usize,
    pub pitch: usize,
}

impl Runs {
    /// A run's whole vectors, and then one that overlaps them if any cells are left.
    #[inline(always)]
    pub fn vectors(self) -> impl Iterator<Item = Range<usize>> {
        let rest = self.len % VECTOR;
        once(0..self.len - rest).chain((rest > 0).then(|| self.len - VECTOR..self.len))
    }
}

/// What is the same for every pass over a window.
#[derive(Clone, Copy)]
pub(super) struct Pass {
    /// Cells to the neighbour below.
    pub pitch: usize,
    /// Cells to the neighbour on the right.
    pub stride: usize,
    pub center_weight: f64,
}

impl Pass {
    /// Writes runs of means of a vector or more, whose centres are a row apart from the plane's
    /// second row on.
    #[inline(never)]
    pub fn run<F: Float>(self, plane: &[F], means: &mut [F], runs: Runs) {
        let Self { pitch, stride, center_weight } = self;
        let offsets = [0, pitch - stride, pitch, pitch + stride, 2 * pitch];
        vectorised!(|_| for run in 0..runs.count {
            for cells in runs.vectors() {
                let taps = offsets.map(|at| &plane[run * pitch + cells.start + at..]);
                mean(taps, center_weight, &mut means[run * runs.pitch..][cells]);
            }
        });
    }
}

#[inline(always)]
fn mean<F: Float>(taps: [&[F]; 5], center_weight: f64, means: &mut [F]) {
    let [up, left, center, right, down] = taps;
    let cells = up.iter().zip(left).zip(center).zip(right).zip(down);
    for (mean, ((((&up, &left), &center), &right), &down)) in means.iter_mut().zip(cells) {
        let add = |(sum, weight): (f64, f64), tap: F| {
            if tap.is_missing() { (sum, weight) } else { (sum + tap.into(), weight + 1.0) }
        };
        let (sum, weight) = add(add((0.0, 0.0), up), left);
        // A missing centre makes the sum NaN.
        let with_center = (sum + center_weight * center.into(), weight + center_weight);
        let (sum, weight) = add(add(with_center, right), down);
        *mean = F::round(sum / weight).canonical();
    }
}
