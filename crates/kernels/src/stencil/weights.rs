//! Weighted sums of the cells around each cell.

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
        let (mut sums, mut present) = ([0.0; BATCH], [0.0; BATCH]);
        for &(place, weight) in &self.each {
            let taps = &cells[place..][..BATCH];
            for at in 0..BATCH {
                let is_missing = taps[at].is_nan();
                sums[at] += match rule {
                    MissingTaps::Propagate => weight * taps[at],
                    MissingTaps::Center => weight * if is_missing { centers[at] } else { taps[at] },
                    // A sum from +0.0 is never -0.0, so adding zero changes nothing.
                    _ if is_missing => 0.0,
                    _ => weight * taps[at],
                };
                if rule == MissingTaps::Rescale {
                    present[at] += if is_missing { 0.0 } else { weight };
                }
            }
        }
        let mut output = [F::MISSING; BATCH];
        for at in 0..BATCH {
            let is_scaled = rule == MissingTaps::Rescale && present[at] != self.total;
            let sum = if is_scaled { sums[at] / present[at] * self.total } else { sums[at] };
            let is_missing = rule != MissingTaps::Propagate && centers[at].is_nan();
            output[at] = F::round(if is_missing { f64::NAN } else { sum }).canonical();
        }
        output
    }
}
