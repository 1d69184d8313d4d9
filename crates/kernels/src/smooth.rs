//! The 5-point mean.
//!
//! Each plane of the two axes is copied into a frame of missing cells, which makes the domain's
//! edge no special case. A missing centre stays missing, so the frame survives each pass, and
//! all but the last are one flat loop over many rows. Where the rim is a halo and not the edge, its
//! results are wrong, but the error moves in by one cell a pass and never reaches the cells wanted.

use std::{mem, ops::Range};

use bytemuck::{Pod, cast_slice, cast_slice_mut};
use halocline_core::{DType, Region, Smooth, copy_cells};

use crate::{buffer::Buffer, float::Float, simd::vectorised};

/// Memory that [`smooth`] reuses from call to call.
#[derive(Default)]
pub struct Scratch {
    cropped: Buffer,
    planes: [Buffer; 2],
}

/// Writes the cells of `to` after every pass, given the `dtype` cells of `from`, which contains it.
///
/// On each side of each smoothed axis, `from` reaches `smooth.passes` cells beyond `to`, or else
/// stops at the domain's edge. The caller unrolls periodic axes. Integers give float64.
pub fn smooth(
    smooth: &Smooth,
    dtype: DType,
    from: &Region,
    input: &[u8],
    to: &Region,
    output: &mut [u8],
    scratch: &mut Scratch,
) {
    assert!(from.contains(to), "the input does not cover the output");
    let [a, b] = smooth.axes;
    let needed = to.with(a, from.0[a].clone()).with(b, from.0[b].clone());
    let mut input = input;
    if needed != *from {
        let cropped = scratch.cropped.items(needed.cells() as usize * dtype.size());
        copy_cells((from, input), (&needed, cropped), dtype.size());
        input = cropped;
    }
    let (job, planes) = (Job::new(smooth, &needed, to), &mut scratch.planes);
    match dtype {
        DType::Float32 => job.run(input, output, planes, load::<f32, _>(|cell| cell)),
        DType::Float64 => job.run(input, output, planes, load::<f64, _>(|cell| cell)),
        DType::Bool | DType::UInt8 => job.run(input, output, planes, load::<u8, _>(f64::from)),
        DType::UInt16 => job.run(input, output, planes, load::<u16, _>(f64::from)),
        DType::UInt32 => job.run(input, output, planes, load::<u32, _>(f64::from)),
        DType::UInt64 => job.run(input, output, planes, load::<u64, _>(|cell| cell as f64)),
        DType::Int8 => job.run(input, output, planes, load::<i8, _>(f64::from)),
        DType::Int16 => job.run(input, output, planes, load::<i16, _>(f64::from)),
        DType::Int32 => job.run(input, output, planes, load::<i32, _>(f64::from)),
        DType::Int64 => job.run(input, output, planes, load::<i64, _>(|cell| cell as f64)),
    }
}

/// Fills a row of floats from the input's cells, starting at the given one.
fn load<T: Pod, F>(convert: impl Fn(T) -> F) -> impl Fn(&[u8], usize, &mut [F]) {
    move |input, start, row| {
        let cells = &cast_slice::<_, T>(input)[start..][..row.len()];
        row.iter_mut().zip(cells).for_each(|(float, &cell)| *float = convert(cell));
    }
}

/// The input seen as `outer x rows x middle x row_len`, where a row spans the second smoothed
/// axis and all axes after it.
struct Job {
    passes: usize,
    center_weight: f64,
    outer: usize,
    middle: usize,
    rows: usize,
    row_len: usize,
    /// Cells between neighbours in a row.
    stride: usize,
    wanted_rows: Range<usize>,
    /// The part of each row that is wanted.
    wanted: Range<usize>,
}

impl Job {
    fn new(smooth: &Smooth, from: &Region, to: &Region) -> Self {
        let [a, b] = smooth.axes;
        let stride = from.cells_over(b + 1..from.rank()) as usize;
        let wanted = to.minus(&from.start());
        let cells = |axis: usize, scale: usize| {
            wanted.0[axis].start as usize * scale..wanted.0[axis].end as usize * scale
        };
        Self {
            passes: smooth.passes as usize,
            center_weight: smooth.center_weight,
            outer: from.cells_over(0..a) as usize,
            middle: from.cells_over(a + 1..b) as usize,
            rows: from.len(a) as usize,
            row_len: from.len(b) as usize * stride,
            stride,
            wanted_rows: cells(a, 1),
            wanted: cells(b, stride),
        }
    }

    /// Cells from one framed row to the next. Adjacent rows share the frame between them.
    fn pitch(&self) -> usize {
        self.row_len + self.stride
    }

    /// Where a row starts in a framed plane.
    fn framed(&self, row: usize) -> usize {
        (row + 1) * self.pitch()
    }

    fn run<F: Float>(
        &self,
        input: &[u8],
        output: &mut [u8],
        planes: &mut [Buffer; 2],
        load: impl Fn(&[u8], usize, &mut [F]),
    ) {
        let output = cast_slice_mut::<_, F>(output);
        let [mut plane, mut next] = planes.each_mut().map(|plane| {
            let plane = plane.items(self.framed(self.rows + 1));
            plane.fill(F::MISSING);
            plane
        });
        let len = self.wanted.len();
        let runs = Runs { count: self.wanted_rows.len(), len, pitch: self.middle * len };
        for (outer, middle) in (0..self.outer).flat_map(|o| (0..self.middle).map(move |m| (o, m))) {
            for row in 0..self.rows {
                let start = ((outer * self.rows + row) * self.middle + middle) * self.row_len;
                load(input, start, &mut plane[self.framed(row)..][..self.row_len]);
            }
            for margin in (1..self.passes).rev() {
                let start = self.framed(self.wanted_rows.start.saturating_sub(margin));
                let end = self.framed(self.rows.min(self.wanted_rows.end + margin));
                self.pass(plane, start, &mut next[start..], Runs::one(end - start));
                mem::swap(&mut plane, &mut next);
            }
            let start = self.framed(self.wanted_rows.start) + self.wanted.start;
            let first = (outer * runs.count * self.middle + middle) * runs.len;
            self.pass(plane, start, &mut output[first..], runs);
        }
    }

    /// Writes the means of runs of a framed plane's cells, which are a row apart from `start` on.
    #[inline(never)]
    fn pass<F: Float>(&self, plane: &[F], start: usize, means: &mut [F], runs: Runs) {
        let (pitch, stride, weight) = (self.pitch(), self.stride, self.center_weight);
        vectorised!(|_| for run in 0..runs.count {
            let at = start + run * pitch;
            let tap = |at: usize| &plane[at..];
            let taps =
                [tap(at - pitch), tap(at - stride), tap(at), tap(at + stride), tap(at + pitch)];
            mean(taps, weight, &mut means[run * runs.pitch..][..runs.len]);
        });
    }
}

/// Where a pass writes: `count` runs of `len` cells, `pitch` apart.
#[derive(Clone, Copy)]
struct Runs {
    count: usize,
    len: usize,
    pitch: usize,
}

impl Runs {
    fn one(len: usize) -> Self {
        Self { count: 1, len, pitch: len }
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
