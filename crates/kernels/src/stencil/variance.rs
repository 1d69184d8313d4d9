//! The variance of a window over several axes. A window along one is a [rolling](super::rolling) fold.
//!
//! A *column* is the window's cells at one place on its last axis. Neighbouring windows share most of
//! their columns, so each column of a run is folded once.

use std::array::from_fn;

use halocline_core::{Edge, Reach, Variance};

use super::{
    Source,
    convert::stride,
    frame::{Frame, SLACK},
    rolling::{Moments, Partial},
};
use crate::{buffer::Buffer, float::Float, simd::vectorised};

/// Cells whose moments stay in registers while a window is folded.
const BATCH: usize = SLACK / 2;

/// Memory for the four planes of the columns' moments.
#[derive(Default)]
pub(super) struct Room([Buffer; 4]);

pub(super) fn variance<F: Float>(
    goal: &Variance,
    reaches: &[Reach],
    source: Source,
    output: &mut [F],
    memory: &mut Buffer,
    room: &mut Room,
) {
    let frame = Frame::new(source, reaches, &vec![Edge::Missing; reaches.len()]);
    let (last, others) = reaches.split_last().expect("a window has an axis");
    let (column, row) = (frame.taps(others), frame.taps(&[*last]));
    let margin = (last.before + last.after) as usize * stride(&frame.region, last.axis);
    vectorised!(|_| frame.each_run(
        memory,
        output,
        #[inline(always)]
        |cells, output| {
            let columns = output.len() + margin;
            let mut planes = room.0.each_mut().map(|plane| plane.items::<f64>(columns + BATCH));
            for first in (0..columns).step_by(BATCH) {
                let mut all = Moments::empty();
                for tap in &column {
                    all = all.then(&Moments::of(batch(cells, first + tap)));
                }
                for (plane, values) in planes.iter_mut().zip(all.planes()) {
                    plane[first..][..BATCH].copy_from_slice(&values);
                }
            }
            for (number, output) in output.chunks_mut(BATCH).enumerate() {
                let mut all = Moments::empty();
                for tap in &row {
                    let first = number * BATCH + tap;
                    all = all.then(&Moments::from_planes(from_fn(|it| *batch(planes[it], first))));
                }
                output.copy_from_slice(&all.conclude(goal)[..output.len()]);
            }
        }
    ));
}

#[inline(always)]
fn batch(cells: &[f64], first: usize) -> &[f64; BATCH] {
    cells[first..].first_chunk().expect("there is slack after the last cell")
}
