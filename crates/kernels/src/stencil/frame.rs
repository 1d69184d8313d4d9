//! A window as float64 with its full margin, in which a tap is always the same number of cells away.
//!
//! It is filled one slab at a time, which is small enough to stay in the first-level cache unless the
//! stencil reaches along a leading axis.

use std::ops::Range;

use halocline_core::{Edge, Reach, Region};

use super::{
    Source,
    convert::{Walk, places, stride},
};
use crate::{buffer::Buffer, float::Float};

/// A slab has this many cells if it can, so that setting it up costs little.
const SLAB_CELLS: u64 = 512;
/// Cells after a slab that may be read, and mean nothing.
pub(super) const SLACK: usize = 32;
/// Cells in a cache line.
const LINE: u64 = 8;

pub(super) struct Frame<'a> {
    source: Source<'a>,
    /// The inner cells with their whole margin, moved up by the margin so that it has no sign.
    pub region: Region,
    /// Cells before a slab, so that its inner cells start on a cache line.
    lead: usize,
    /// The axes from this one on make a slab.
    split: usize,
    pieces: Vec<Piece<'a>>,
    ghosts: Vec<Ghost>,
    /// Where the first tap lies in a slab, for the start of each run of the output.
    runs: Vec<usize>,
    run_len: usize,
}

/// The cells that one box gives.
struct Piece<'a> {
    cells: &'a [u8],
    /// Where each slab's cells start in the box, and where they go.
    starts: Vec<usize>,
    place: usize,
    walk: Walk,
}

/// A layer beyond an edge.
struct Ghost {
    axis: usize,
    layer: usize,
    content: Content,
}

enum Content {
    Layer(usize),
    Constant(f64),
}

impl<'a> Frame<'a> {
    /// With no `edges`, the cells beyond an edge mean nothing.
    pub fn new(source: Source<'a>, reaches: &[Reach], edges: &[Edge]) -> Self {
        let (inner, rank) = (&source.window.inner, source.window.inner.rank());
        let (mut region, mut margins) = (inner.clone(), vec![0; rank]);
        for reach in reaches {
            region.0[reach.axis].end += reach.before + reach.after;
            margins[reach.axis] = reach.before;
        }
        let used = region.clone();
        // Long rows are a whole number of cache lines apart.
        if margins[rank - 1] > 0 && used.len(rank - 1) > 4 * LINE {
            region.0[rank - 1].end += used.len(rank - 1).wrapping_neg() % LINE;
        }
        let (first, last) = (reaches[0].axis, reaches[reaches.len() - 1].axis);
        let is_enough = |&axis: &usize| inner.cells_over(axis..rank) >= SLAB_CELLS;
        let split = (0..=first).rev().find(is_enough).unwrap_or(0);
        let piece = |(whole, cells, part): (&Region, &'a [u8], Region)| Piece {
            cells,
            starts: places(whole, &part, 0..split),
            place: region.place(&part.plus(&margins).start()) as usize,
            walk: Walk::new(&part, whole, &region, split..rank),
        };
        let pieces = source.pieces(reaches).map(piece).collect();
        let outer = source.window.outer.plus(&margins);
        let mut ghosts: Vec<_> = (reaches.iter().zip(edges))
            .flat_map(|(reach, &edge)| ghosts(source, reach, edge, &used, &outer))
            .collect();
        // Where two rules meet, missing wins.
        ghosts.sort_by_key(|ghost| matches!(ghost.content, Content::Constant(it) if it.is_nan()));
        let runs = places(&region, inner, split..last);
        let run_len = inner.cells_over(last..rank) as usize;
        let lead = (margins[rank - 1].wrapping_neg() % LINE) as usize;
        Self { source, region, lead, split, pieces, ghosts, runs, run_len }
    }

    /// Where each cell of a window with these reaches lies, from its first, in C order.
    pub fn taps(&self, reaches: &[Reach]) -> Vec<usize> {
        reaches.iter().fold(vec![0], |places, reach| {
            let (steps, stride) =
                ((reach.before + reach.after) as usize, stride(&self.region, reach.axis));
            places.iter().flat_map(|at| (0..=steps).map(move |step| at + step * stride)).collect()
        })
    }

    /// Calls `work` for each run of the output along the last reached axis and all after it, with the
    /// frame from the first tap of its first cell on.
    #[inline(always)]
    pub fn each_run<F>(
        &self,
        memory: &mut Buffer,
        output: &mut [F],
        mut work: impl FnMut(&[f64], &mut [F]),
    ) {
        let len = self.region.cells_over(self.split..self.region.rank()) as usize;
        let slab = &mut memory.items(self.lead + len + SLACK)[self.lead..];
        for (number, output) in output.chunks_exact_mut(self.runs.len() * self.run_len).enumerate()
        {
            self.fill(number, &mut slab[..len]);
            for (&start, output) in self.runs.iter().zip(output.chunks_exact_mut(self.run_len)) {
                work(&slab[start..], output);
            }
        }
    }

    /// Calls `work` with each slab, and the place of its first cell in the whole frame.
    #[inline(always)]
    pub fn each_slab(&self, memory: &mut Buffer, mut work: impl FnMut(usize, &[f64])) {
        let len = self.region.cells_over(self.split..self.region.rank()) as usize;
        let slab = memory.items(len);
        for number in 0..self.region.cells_over(0..self.split) as usize {
            self.fill(number, slab);
            work(number * len, slab);
        }
    }

    /// The places in a slab of the first taps of the output's cells.
    pub fn runs(&self) -> impl Iterator<Item = Range<usize>> {
        self.runs.iter().map(|&start| start..start + self.run_len)
    }

    fn fill(&self, number: usize, slab: &mut [f64]) {
        for Piece { cells, starts, place, walk } in &self.pieces {
            walk.convert(self.source.dtype, cells, starts[number], &mut slab[*place..]);
        }
        for &Ghost { axis, layer, ref content } in &self.ghosts {
            let len = stride(&self.region, axis);
            for line in slab.chunks_exact_mut(self.region.len(axis) as usize * len) {
                match *content {
                    Content::Layer(from) if len == 1 => line[layer] = line[from],
                    Content::Layer(from) => {
                        line.copy_within(from * len..(from + 1) * len, layer * len)
                    }
                    Content::Constant(value) => line[layer * len..][..len].fill(value),
                }
            }
        }
    }
}

/// The layers of `region` that lie beyond `outer` on one axis.
fn ghosts(
    source: Source,
    &Reach { axis, before, .. }: &Reach,
    edge: Edge,
    region: &Region,
    outer: &Region,
) -> impl Iterator<Item = Ghost> + use<> {
    let (all, real) = (region.0[axis].clone(), outer.0[axis].clone());
    let domain = &source.window.domain;
    // The layer of the domain's first cell, which may lie before the frame.
    let (first, len) =
        ((domain.0[axis].start + before) as i64 - all.start as i64, domain.len(axis) as i64);
    (all.start..real.start).chain(real.end..all.end).map(move |place| {
        let layer = (place - all.start) as usize;
        let content = match edge.stands_for(layer as i64 - first, len) {
            Some(index) => Content::Layer((first + index) as usize),
            None if edge == Edge::Zero => Content::Constant(0.0),
            None => Content::Constant(f64::MISSING),
        };
        Ghost { axis, layer, content }
    })
}
