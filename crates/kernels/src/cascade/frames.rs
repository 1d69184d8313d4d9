//! Stencils over a row of frames. A cell comes out right if the frames have all that it reads.

use std::{ops::Range, sync::Arc};

use bytemuck::{cast_slice, cast_slice_mut};
use halocline_core::{DType, Region, Scalar, Stencil, StencilKind, copy_cells};

use super::bytes;
use crate::{Scratch, buffer::Buffer, canonicalise};

/// About how many rows of float64 a stencil takes for itself.
pub const WORKING_ROWS: usize = 3;

pub struct Frames {
    domain: Region,
    boxes: Vec<Band>,
}

/// Whole lines of one frame, and their place in the row.
pub type Band = (Region, Range<usize>);

/// What a shift does to a row.
pub struct Moves {
    /// In order. They cover the row.
    runs: Vec<Run>,
    fill: Scalar,
}

/// Neighbouring cells that come from neighbouring cells, or else are all filled.
struct Run {
    to: Range<usize>,
    from: Option<usize>,
    is_negated: bool,
}

impl Frames {
    pub fn new(domain: &Region, frames: Vec<Region>) -> Self {
        let mut end = 0;
        let placed = |frame: Region| {
            let start = end;
            end += frame.cells() as usize;
            (frame, start..end)
        };
        let boxes = frames.into_iter().map(placed).collect();
        Self { domain: domain.clone(), boxes }
    }

    pub fn cells(&self) -> usize {
        self.boxes.last().map_or(0, |it| it.1.end)
    }

    pub fn span(&self, frame: usize) -> Range<usize> {
        self.boxes[frame].1.clone()
    }

    /// The least band of each frame that holds what it has of some boxes.
    pub fn bands<'a>(&self, boxes: impl Iterator<Item = &'a Region> + Clone) -> Vec<Band> {
        let band = |(frame, span): &Band| {
            let axis = (0..frame.rank()).find(|&axis| frame.len(axis) > 1).unwrap_or(0);
            let sides = boxes.clone().filter(|it| it.meets(frame)).map(|it| it.0[axis].clone());
            let hull = sides.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end))?;
            let band = frame.intersect(&frame.with(axis, hull))?;
            let start = span.start + frame.place(&band.start()) as usize;
            let span = start..start + band.cells() as usize;
            Some((band, span))
        };
        self.boxes.iter().filter_map(band).collect()
    }

    /// Gives `output` a stencil's result for one box. `parts` is room for those of its window.
    pub fn apply(
        &self,
        (stencil, cells): (&Stencil, &Region),
        (dtype, row): (DType, &[u8]),
        output: &mut [u8],
        (parts, scratch): (&mut Vec<Buffer>, &mut Scratch),
    ) {
        let (window, size) = (stencil.window(&self.domain, cells), dtype.size());
        parts.resize_with(parts.len().max(window.parts.len()), Buffer::default);
        let mut boxes = Vec::new();
        for ((part, offset), room) in window.parts.iter().zip(&mut *parts) {
            let cells = room.reset(part.cells() as usize * size);
            cells.fill(0);
            for (other, span) in &self.boxes {
                copy_cells((other, &row[bytes(span, size)]), (part, cells), size);
            }
            boxes.push((part.plus(offset), &*cells));
        }
        crate::stencil(stencil, dtype, &window, &boxes, output, scratch);
    }

    /// Learns what a shift does by shifting the cells' numbers, which start at 1.
    pub fn moves(&self, shift: &Stencil) -> Moves {
        let mut shift = shift.clone();
        let kind = match &mut shift.kind {
            StencilKind::Joined(joined) => &mut Arc::make_mut(joined).stencil.kind,
            plain => plain,
        };
        let StencilKind::Shift { fill } = kind else { unreachable!("it is a shift") };
        let fill = std::mem::take(fill);
        let numbers = Vec::from_iter((1..self.cells() as u32 + 1).map(f64::from));
        let mut moved = vec![0.0f64; numbers.len()];
        let (mut parts, mut scratch) = Default::default();
        for (frame, span) in &self.boxes {
            let (input, output) = (cast_slice(&numbers), cast_slice_mut(&mut moved[span.clone()]));
            self.apply(
                (&shift, frame),
                (DType::Float64, input),
                output,
                (&mut parts, &mut scratch),
            );
        }
        let follows = |&a: &f64, &b: &f64| b == if a == 0.0 { a } else { a + a.signum() };
        let mut end = 0;
        let run = |numbers: &[f64]| {
            end += numbers.len();
            let from = (numbers[0].abs() as usize).checked_sub(1);
            Run { to: end - numbers.len()..end, from, is_negated: numbers[0] < 0.0 }
        };
        Moves { runs: moved.chunk_by(follows).map(run).collect(), fill }
    }
}

impl Moves {
    /// Gives `output` some of the shifted row's cells.
    pub fn apply(&self, dtype: DType, row: &[u8], cells: &Range<usize>, output: &mut [u8]) {
        let (size, first) =
            (dtype.size(), self.runs.partition_point(|it| it.to.end <= cells.start));
        for run in self.runs[first..].iter().take_while(|it| it.to.start < cells.end) {
            let (start, end) = (run.to.start.max(cells.start), run.to.end.min(cells.end));
            let to = &mut output[bytes(&(start - cells.start..end - cells.start), size)];
            let Some(from) = run.from else {
                to.chunks_exact_mut(size).for_each(|it| it.copy_from_slice(&self.fill[..size]));
                continue;
            };
            to.copy_from_slice(&row[(from + start - run.to.start) * size..][..to.len()]);
            if run.is_negated {
                // Only floats are negated, and their sign is their last bit.
                to.chunks_exact_mut(size).for_each(|cell| cell[size - 1] ^= 1 << 7);
            }
        }
        canonicalise(dtype, output);
    }
}
