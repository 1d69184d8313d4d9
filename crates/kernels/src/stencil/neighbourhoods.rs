//! The windows around a tile's cells, for a user's program to read.

use std::mem::take;

use halocline_core::{DType, Reach, Region, Stencil, StencilKind, Window};

use super::{Source, frame::Frame, joined};
use crate::{buffer::Buffer, float::Float, simd::vectorised};

/// A tile with its whole margin, in which each cell of a window is always the same distance from its first.
#[derive(Default)]
pub struct Neighbourhoods {
    cells: Buffer,
    slab: Buffer,
    padded: Buffer,
    /// Where the window of each of the tile's cells starts.
    pub starts: Vec<usize>,
    /// How far each cell of a window is from that.
    pub places: Vec<usize>,
}

impl Neighbourhoods {
    /// About the most memory that it takes for tiles of this shape.
    pub fn memory_bytes(tile: &[u64], reaches: &[Reach]) -> u64 {
        let mut frame = Region::of_shape(tile);
        reaches.iter().for_each(|it| frame.0[it.axis].end += it.before + it.after);
        // The frame, a slab and a padded copy that may be as large, and the starts. Buffers may be twice what they hold.
        8 * frame.cells() * size_of::<f64>() as u64
    }

    /// The cells, in the type of the boxes that they came from.
    pub fn cells(&self) -> &[u8] {
        &self.cells
    }

    /// Takes floats from boxes, as [`stencil`](super::stencil) does, for a stencil that runs a program.
    pub fn fill(&mut self, op: &Stencil, dtype: DType, window: &Window, boxes: &[(Region, &[u8])]) {
        if let Some(seams) = op.crossed_by(&window.inner) {
            let (mut padded, place) = (take(&mut self.padded), (&window.domain, &window.inner));
            let (op, window) = joined::pad(seams, op.plain(), dtype, place, boxes, &mut padded);
            self.fill(&op, dtype, &window, &[(window.outer.clone(), &padded)]);
            self.padded = padded;
            return;
        }
        let Stencil { kind: StencilKind::Run { edges, axes, .. }, reaches } = op.plain() else {
            unreachable!("{op:?} runs no program");
        };
        let boxes = &joined::whole_boxes(op, window, boxes);
        let frame = Frame::new(Source { dtype, window, boxes }, reaches, edges);
        let in_order = axes.iter().filter_map(|&axis| reaches.iter().find(|it| it.axis == axis));
        self.places = frame.taps(&Vec::from_iter(in_order.copied()));
        match dtype {
            DType::Float32 => self.copy::<f32>(&frame),
            _ => self.copy::<f64>(&frame),
        }
    }

    fn copy<F: Float>(&mut self, frame: &Frame) {
        let Self { cells, slab, starts, .. } = self;
        let cells = cells.items::<F>(frame.region.cells() as usize);
        starts.clear();
        vectorised!(|_| frame.each_slab(
            slab,
            #[inline(always)]
            |first, slab| {
                cells[first..].iter_mut().zip(slab).for_each(|(cell, &it)| *cell = F::round(it));
                frame.runs().for_each(|run| starts.extend(first + run.start..first + run.end));
            }
        ));
    }
}
