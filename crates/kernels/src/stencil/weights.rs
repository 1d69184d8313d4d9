//! Weighted sums of the cells around each cell.

use std::hint::select_unpredictable;

use halocline_core::{Edge, MissingTaps, Reach};

use super::{
    Source,
    frame::{Frame, SLACK},
};
use crate::{buffer::Buffer, float::Float, simd::vectorised};

/// Cells whose sums stay in registers while the taps are added.
const BATCH: usize = SLACK;

pub(super) struct Weights<'a> {
    pub reaches: &'a [Reach],
    pub weights: &'a [f64],
    pub edges: &'a [Edge],
    pub missing: MissingTaps,
}

impl Weights<'_> {
    pub fn run<F: Float>(&self, source: Source, output: &mut [F], memory: &mut Buffer) {
        let frame = Frame::new(source, self.reaches, self.edges);
        let places = frame.taps(self.reaches);
        assert_eq!(places.len(), self.weights.len(), "the weights do not fit the reaches");
        let center = places[places.len() / 2];
        let all = places.into_iter().zip(self.weights.iter().copied());
        let taps = Taps {
            each: all.filter(|&(_, weight)| weight != 0.0).collect(),
            center,
            total: self.weights.iter().fold(0.0, |total, weight| total + weight),
        };
        vectorised!(|_| frame.each_run(
            memory,
            output,
            #[inline(always)]
            // Each arm names its rule, so that each gets a loop of its own.
            |cells, output| match self.missing {
                MissingTaps::Propagate => taps.run(MissingTaps::Propagate, cells, output),
                MissingTaps::Rescale => taps.run(MissingTaps::Rescale, cells, output),
                MissingTaps::Center => taps.run(MissingTaps::Center, cells, output),
                MissingTaps::Zero => taps.run(MissingTaps::Zero, cells, output),
            }
        ));
    }
}

/// The weights that are not 0.
struct Taps {
    /// Where each one's cell lies in a frame, and the weight.
    each: Vec<(usize, f64)>,
    /// Where the cell that is computed lies.
    center: usize,
    /// The sum of the weights.
    total: f64,
}

impl Taps {
    #[inline(always)]
    fn run<F: Float>(&self, rule: MissingTaps, cells: &[f64], output: &mut [F]) {
        let (batches, rest) = output.as_chunks_mut::<BATCH>();
        for (number, output) in batches.iter_mut().enumerate() {
            *output = self.batch(rule, &cells[number * BATCH..]);
        }
        if !rest.is_empty() {
            let last = self.batch(rule, &cells[batches.len() * BATCH..]);
            rest.copy_from_slice(&last[..rest.len()]);
        }
    }

    #[inline(always)]
    fn batch<F: Float>(&self, rule: MissingTaps, cells: &[f64]) -> [F; BATCH] {
        let centers = &cells[self.center..][..BATCH];
        let mut sums = match rule {
            MissingTaps::Propagate => self.sum(cells, |weight, cell, _| weight * cell),
            MissingTaps::Center => self.sum(cells, |weight, cell, at| {
                let center = centers[at];
                weight * if cell.is_nan() { center } else { cell }
            }),
            // A sum from +0.0 is never -0.0, so adding zero changes nothing.
            MissingTaps::Rescale | MissingTaps::Zero => {
                self.sum(cells, |weight, cell, _| if cell.is_nan() { 0.0 } else { weight * cell })
            }
        };
        if rule == MissingTaps::Rescale {
            let present =
                self.sum(cells, |weight, cell, _| if cell.is_nan() { 0.0 } else { weight });
            for at in 0..BATCH {
                let scaled = sums[at] / present[at] * self.total;
                sums[at] = select_unpredictable(present[at] == self.total, sums[at], scaled);
            }
        }
        let mut output = [F::MISSING; BATCH];
        for at in 0..BATCH {
            let is_missing = rule != MissingTaps::Propagate && centers[at].is_nan();
            output[at] = F::round(if is_missing { f64::NAN } else { sums[at] }).canonical();
        }
        output
    }

    /// For each place in a batch, adds up a term of each weight, its cell, and the place.
    #[inline(always)]
    fn sum(&self, cells: &[f64], term: impl Fn(f64, f64, usize) -> f64) -> [f64; BATCH] {
        let mut sums = [0.0; BATCH];
        for &(place, weight) in &self.each {
            let taps = &cells[place..][..BATCH];
            for at in 0..BATCH {
                sums[at] += term(weight, taps[at], at);
            }
        }
        sums
    }
}
