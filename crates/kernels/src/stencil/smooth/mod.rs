//! The 5-point mean.
//!
//! Each plane of the two axes is gathered into a frame of missing cells, which makes the domain's
//! edge no special case. Each pass writes one row less of the halo than the pass before. It takes
//! those rows as one long run, so that vectors are full however narrow the plane is: the mean of a
//! missing cell is missing, so the frame between them stays as it is. Only the last pass over a wide
//! plane goes row by row, straight into the output.

mod mean;
mod narrow;
mod repeated;
#[cfg(target_arch = "x86_64")]
mod widened;

use std::{mem, ops::Range};

use bytemuck::{Pod, cast_slice, cast_slice_mut};
use halocline_core::{DType, Region, Window, copy_cells};

use self::{
    mean::{Pass, Runs},
    narrow::{Lattice, Spread},
};
use super::{
    Source,
    convert::{Loop, VECTOR, rows},
};
use crate::{buffer::Buffer, float::Float, simd::vectorised};

/// Passes of the 5-point mean over two axes.
#[derive(Clone, Copy)]
pub(super) struct Smooth {
    pub axes: [usize; 2],
    pub passes: u64,
    pub center_weight: f64,
}

/// Memory that [`smooth`] reuses from call to call.
#[derive(Default)]
pub(super) struct Room {
    cropped: Vec<Buffer>,
    planes: [Buffer; 2],
    /// That of the last narrow plane, which usually suits the next.
    lattice: Lattice,
    repeated: repeated::Room,
    #[cfg(target_arch = "x86_64")]
    widened: widened::Room,
}

/// Writes the window's inner cells after every pass.
pub(super) fn smooth(
    smooth: &Smooth,
    Source { dtype, window: Window { outer: window, inner: to, .. }, boxes }: Source,
    output: &mut [u8],
    room: &mut Room,
) {
    let Room { cropped, planes, lattice, repeated, .. } = room;
    cropped.resize_with(cropped.len().max(boxes.len()), Buffer::default);
    let pieces: Vec<Piece> = (boxes.iter().zip(cropped))
        .filter_map(|((region, cells), room)| {
            Piece::new(smooth, dtype, window, (region, cells), room)
        })
        .collect();
    let mut job = Job { smooth: *smooth, sheets: Sheets::new(smooth, window, to), pieces, done: 0 };
    if dtype == DType::Float32 && smooth.center_weight == 1.0 {
        job.run_narrow(cast_slice_mut(output), planes, lattice);
    }
    if dtype == DType::Float32
        && job.done < job.sheets.planes()
        && repeated::suits(job.pass(), smooth.passes)
    {
        job.run_repeated(cast_slice_mut(output), &mut planes[0], repeated);
    }
    if job.done == job.sheets.planes() {
        return;
    }
    #[cfg(target_arch = "x86_64")]
    if let Some(fast) = widened::Widened::new(job.pass()).filter(|_| dtype == DType::Float32) {
        let pass = |plane: &[f32], means: &mut [f32], runs| {
            fast.run(plane, means, runs, &mut room.widened)
        };
        return job.run_by(pass, output, planes, |cell: f32| cell);
    }
    match dtype {
        DType::Float32 => job.run(output, planes, |cell: f32| cell),
        DType::Float64 => job.run(output, planes, |cell: f64| cell),
        DType::Bool | DType::UInt8 => job.run::<u8, _>(output, planes, f64::from),
        DType::UInt16 => job.run::<u16, _>(output, planes, f64::from),
        DType::UInt32 => job.run::<u32, _>(output, planes, f64::from),
        DType::UInt64 => job.run(output, planes, |cell: u64| cell as f64),
        DType::Int8 => job.run::<i8, _>(output, planes, f64::from),
        DType::Int16 => job.run::<i16, _>(output, planes, f64::from),
        DType::Int32 => job.run::<i32, _>(output, planes, f64::from),
        DType::Int64 => job.run(output, planes, |cell: i64| cell as f64),
    }
}

/// A box seen as `outer x rows x middle x row_len`, where a row spans the second smoothed axis and
/// all axes after it, and a part of that box which is the same in every plane.
struct Sheets {
    outer: usize,
    rows: usize,
    middle: usize,
    row_len: usize,
    /// Cells between neighbours in a row.
    stride: usize,
    part_rows: Range<usize>,
    part_cells: Range<usize>,
}

impl Sheets {
    fn new(smooth: &Smooth, whole: &Region, part: &Region) -> Self {
        let [a, b] = smooth.axes;
        let stride = whole.cells_over(b + 1..whole.rank()) as usize;
        let within = |axis: usize, scale: usize| {
            let start = (part.0[axis].start - whole.0[axis].start) as usize;
            start * scale..(start + part.len(axis) as usize) * scale
        };
        Self {
            outer: whole.cells_over(0..a) as usize,
            rows: whole.len(a) as usize,
            middle: whole.cells_over(a + 1..b) as usize,
            row_len: whole.len(b) as usize * stride,
            stride,
            part_rows: within(a, 1),
            part_cells: within(b, stride),
        }
    }

    fn planes(&self) -> usize {
        self.outer * self.middle
    }

    /// Where the part starts in one plane of the box, and its rows there.
    fn locate(&self, plane: usize) -> (usize, Runs) {
        let (outer, middle) = (plane / self.middle, plane % self.middle);
        let row = (outer * self.rows + self.part_rows.start) * self.middle + middle;
        (row * self.row_len + self.part_cells.start, self.runs(self.middle * self.row_len))
    }

    /// The same in a box that is just the part.
    fn locate_alone(&self, plane: usize) -> (usize, Runs) {
        let runs = self.runs(self.middle * self.part_cells.len());
        (plane / self.middle * runs.count * runs.pitch + plane % self.middle * runs.len, runs)
    }

    fn runs(&self, pitch: usize) -> Runs {
        Runs { count: self.part_rows.len(), len: self.part_cells.len(), pitch }
    }

    /// Cells from one framed row to the next. Adjacent rows share the frame between them, and long
    /// rows are a whole number of vectors apart.
    fn pitch(&self) -> usize {
        let least = self.row_len + self.stride;
        if least > 6 * VECTOR { least.next_multiple_of(VECTOR) } else { least }
    }

    /// Where the part starts in a framed plane of the box.
    fn framed(&self) -> usize {
        (self.part_rows.start + 1) * self.pitch() + self.part_cells.start
    }

    /// Whether the part's rows waste so little of their vectors that a copy would cost more.
    fn fills_vectors(&self) -> bool {
        let len = self.part_cells.len();
        len >= VECTOR && 5 * len.next_multiple_of(VECTOR) <= 6 * self.pitch()
    }

    /// Whole vectors of a framed plane, from the part's first cell to its last.
    fn span(&self) -> Range<usize> {
        let cells = (self.part_rows.len() - 1) * self.pitch() + self.part_cells.len();
        self.framed()..self.framed() + cells.next_multiple_of(VECTOR)
    }

    /// The same box, with its part wider on every side.
    fn widened(&self, margin: usize) -> Self {
        let widen = |range: &Range<usize>, by: usize, end: usize| {
            range.start.saturating_sub(by)..end.min(range.end + by)
        };
        Self {
            part_rows: widen(&self.part_rows, margin, self.rows),
            part_cells: widen(&self.part_cells, margin * self.stride, self.row_len),
            ..*self
        }
    }

    /// Cells before a framed plane, so that the part starts on a vector.
    fn lead(&self) -> usize {
        self.framed().wrapping_neg() % VECTOR
    }

    /// Room for a framed plane of the box, and for the taps of a [span](Self::span) that passes it.
    fn room<'a, T: Pod>(&self, memory: &'a mut Buffer) -> &'a mut [T] {
        &mut memory.items(self.lead() + (self.rows + 2) * self.pitch() + 2 * VECTOR)[self.lead()..]
    }

    /// A framed plane of the box, all missing.
    fn frame<'a, T: Pod>(&self, missing: T, memory: &'a mut Buffer) -> &'a mut [T] {
        let plane = self.room(memory);
        vectorised!(|_| plane.fill(missing));
        plane
    }
}

/// The cells that one box gives to the window.
struct Piece<'a> {
    cells: &'a [u8],
    in_box: Sheets,
    /// Where they start in a framed plane of the window.
    framed: usize,
}

impl<'a> Piece<'a> {
    /// A box that has other planes than the window's is first cropped into `room`.
    fn new(
        smooth: &Smooth,
        dtype: DType,
        window: &Region,
        (region, cells): (&Region, &'a [u8]),
        room: &'a mut Buffer,
    ) -> Option<Self> {
        let ([a, b], part) = (smooth.axes, region.intersect(window)?);
        let planes = |of: &Region| of.with(a, 0..0).with(b, 0..0);
        assert!(planes(&part) == planes(window), "a box splits the window's planes");
        let framed = Sheets::new(smooth, window, &part).framed();
        if planes(region) == planes(window) {
            return Some(Self { cells, in_box: Sheets::new(smooth, region, &part), framed });
        }
        let cropped = room.items(part.cells() as usize * dtype.size());
        copy_cells((region, cells), (&part, cropped), dtype.size());
        Some(Self { cells: cropped, in_box: Sheets::new(smooth, &part, &part), framed })
    }
}

struct Job<'a> {
    smooth: Smooth,
    /// The window, and the cells that are wanted.
    sheets: Sheets,
    pieces: Vec<Piece<'a>>,
    /// The planes that are written.
    done: usize,
}

impl Job<'_> {
    fn pass(&self) -> Pass {
        let Self { smooth, sheets, .. } = self;
        Pass { pitch: sheets.pitch(), stride: sheets.stride, center_weight: smooth.center_weight }
    }

    /// What each pass but the last writes.
    fn early_parts(&self) -> impl Iterator<Item = Sheets> {
        (1..self.smooth.passes as usize).rev().map(|margin| self.sheets.widened(margin))
    }

    /// Writes the planes that are left.
    fn run<T: Pod, F: Float>(
        &self,
        output: &mut [u8],
        planes: &mut [Buffer; 2],
        convert: impl Fn(T) -> F + Copy,
    ) {
        let pass = self.pass();
        self.run_by(|plane, means, runs| pass.run(plane, means, runs), output, planes, convert);
    }

    /// The same, by something that does what [`Pass::run`] does.
    fn run_by<T: Pod, F: Float>(
        &self,
        mut pass: impl FnMut(&[F], &mut [F], Runs),
        output: &mut [u8],
        planes: &mut [Buffer; 2],
        convert: impl Fn(T) -> F + Copy,
    ) {
        let (sheets, output) = (&self.sheets, cast_slice_mut::<_, F>(output));
        let [mut plane, mut next] = planes.each_mut().map(|room| sheets.frame(F::MISSING, room));
        let pitch = sheets.pitch();
        let is_by_rows = sheets.fills_vectors();
        let last = (!is_by_rows).then(|| sheets.span());
        let spans: Vec<_> = self.early_parts().map(|it| it.span()).chain(last).collect();
        for number in self.done..sheets.planes() {
            self.gather(number, plane, convert);
            for span in &spans {
                let flat = Runs { count: 1, len: span.len(), pitch };
                pass(&plane[span.start - pitch..], &mut next[span.start..], flat);
                mem::swap(&mut plane, &mut next);
            }
            let (first, wanted) = sheets.locate_alone(number);
            let (start, output) = (sheets.framed(), &mut output[first..]);
            if is_by_rows {
                pass(&plane[start - pitch..], output, wanted);
            } else {
                let each = Loop { count: wanted.count, from: pitch, to: wanted.pitch };
                rows(each, wanted.len, &plane[start..], output, |mean| mean);
            }
        }
    }

    /// Copies the pieces of one plane into its frame.
    fn gather<T: Pod, F: Float>(
        &self,
        number: usize,
        plane: &mut [F],
        convert: impl Fn(T) -> F + Copy,
    ) {
        for Piece { cells, in_box, framed } in &self.pieces {
            let (start, runs) = in_box.locate(number);
            let each = Loop { count: runs.count, from: runs.pitch, to: self.sheets.pitch() };
            rows(each, runs.len, &cast_slice(cells)[start..], &mut plane[*framed..], convert);
        }
    }

    /// Writes planes until one has an infinite cell.
    fn run_repeated(&mut self, output: &mut [f32], frame: &mut Buffer, room: &mut repeated::Room) {
        let (sheets, pass) = (&self.sheets, self.pass());
        let spans = Vec::from_iter(self.early_parts().map(|it| it.span()).chain([sheets.span()]));
        let plane = sheets.frame(f32::MISSING, frame);
        while self.done < sheets.planes() {
            self.gather(self.done, plane, |cell: f32| cell);
            let Some(means) = room.run(pass, plane, &spans) else { return };
            let (first, wanted) = sheets.locate_alone(self.done);
            vectorised!(|_| for row in 0..wanted.count {
                let at = sheets.framed() + row * pass.pitch;
                let cells = output[first + row * wanted.pitch..][..wanted.len].iter_mut();
                for ((cell, old), &mean) in cells.zip(&plane[at..]).zip(&means[at..]) {
                    *cell = if old.is_nan() { f32::MISSING } else { mean as f32 };
                }
            });
            self.done += 1;
        }
    }

    /// Writes planes until one has values too far apart for any lattice.
    fn run_narrow(&mut self, output: &mut [f32], planes: &mut [Buffer; 2], lattice: &mut Lattice) {
        let (sheets, pass, [first, second]) = (&self.sheets, self.pass(), planes);
        let (codes, means) = (sheets.frame(0, first), sheets.room(second));
        let area = |Piece { in_box, .. }: &&Piece| in_box.part_rows.len() * in_box.part_cells.len();
        let largest = self.pieces.iter().max_by_key(area);
        while self.done < sheets.planes() {
            let mut spread = Spread::EMPTY;
            for Piece { cells, in_box, framed } in &self.pieces {
                let (start, runs) = in_box.locate(self.done);
                let cells = (&cast_slice(cells)[start..], runs);
                lattice.code(cells, (&mut codes[*framed..], pass.pitch), &mut spread);
            }
            if !lattice.holds(spread.ends()) {
                let Some(better) = Lattice::around(spread.ends()) else { return };
                *lattice = better;
                continue;
            }
            for part in self.early_parts() {
                let (start, runs) = (part.framed(), part.runs(pass.pitch));
                lattice.run(pass, (codes, start), (&mut means[start..], runs), &[]);
                lattice.code(
                    (&means[start..], runs),
                    (&mut codes[start..], pass.pitch),
                    &mut spread,
                );
            }
            let (first, wanted) = sheets.locate_alone(self.done);
            self.done += 1;
            let next =
                largest.and_then(|it| cast_slice(it.cells).get(it.in_box.locate(self.done).0..));
            let means = (&mut output[first..], wanted);
            lattice.run(pass, (codes, sheets.framed()), means, next.unwrap_or_default());
        }
    }
}
