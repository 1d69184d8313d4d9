//! Functions of the cells around each cell.

mod convert;
mod frame;
mod gradient;
mod joined;
mod neighbourhoods;
mod rolling;
mod shift;
mod smooth;
mod stack;
mod variance;
mod weights;

use bytemuck::cast_slice_mut;
use halocline_core::{
    Compensation, DType, MissingTaps, Reach, Region, Stencil, StencilKind, Window,
};

pub use self::neighbourhoods::Neighbourhoods;
use self::{
    gradient::Gradient,
    rolling::{Gaps, Rolling},
    smooth::Smooth,
    weights::Weights,
};
use crate::{buffer::Buffer, float::Float};

/// What [`stencil`] keeps from call to call. It may remember sums of cells, so each is for one
/// stencil of one array.
#[derive(Default)]
pub struct Scratch {
    smooth: smooth::Room,
    rolling: rolling::Room,
    gradient: gradient::Room,
    stack: stack::Room,
    joined: joined::Room,
    variance: variance::Room,
    frame: Buffer,
}

/// Writes the cells of `window.inner`, given boxes of `input` cells that cover `window.outer`.
///
/// The boxes are in the window's coordinates. They may overlap, pass beyond the window, and leave out
/// cells that do not [touch](Stencil::touches) it. They split it only on the axes that are reached.
pub fn stencil(
    stencil: &Stencil,
    input: DType,
    window: &Window,
    boxes: &[(Region, &[u8])],
    output: &mut [u8],
    scratch: &mut Scratch,
) {
    assert_eq!(output.len(), window.inner.cells() as usize * stencil.output(input).size());
    let source = Source { dtype: input, window, boxes };
    match (&stencil.kind, &stencil.reaches[..]) {
        (&StencilKind::Smooth { center_weight }, [a, b]) => {
            let op = Smooth { axes: [a.axis, b.axis], passes: a.before, center_weight };
            smooth::smooth(&op, source, output, &mut scratch.smooth);
        }
        (StencilKind::Shift { fill }, [reach]) => shift::shift(reach, fill, source, output),
        (StencilKind::Stack(layers), _) => stack::stack(layers, source, output, &mut scratch.stack),
        (StencilKind::Joined(op), _) => joined::joined(op, source, output, &mut scratch.joined),
        _ if input == DType::Float32 => {
            floats::<f32>(stencil, source, cast_slice_mut(output), scratch)
        }
        _ => floats::<f64>(stencil, source, cast_slice_mut(output), scratch),
    }
}

fn floats<F: Float>(stencil: &Stencil, source: Source, output: &mut [F], scratch: &mut Scratch) {
    match (&stencil.kind, &stencil.reaches[..]) {
        (&StencilKind::Rolling { fold, min_periods }, &[reach]) => {
            Rolling { reach, fold, min_periods }.run(source, output, &mut scratch.rolling);
        }
        (StencilKind::Variance(goal), &[reach]) => {
            rolling::variance(reach, goal, source, output, &mut scratch.rolling);
        }
        (StencilKind::Variance(goal), reaches) => {
            let Scratch { frame, variance, .. } = scratch;
            variance::variance(goal, reaches, source, output, frame, variance);
        }
        (&StencilKind::Gradient { ref coordinate, edge_order }, [reach]) => {
            Gradient { reach, coordinate, edge_order }.run(source, output, &mut scratch.gradient);
        }
        (&StencilKind::Weights { ref weights, ref edges, skipna }, reaches) => {
            let missing = if skipna { MissingTaps::Zero } else { MissingTaps::Propagate };
            Weights { reaches, weights, edges, missing }.run(source, output, &mut scratch.frame);
        }
        (StencilKind::CompensatedWeights { weights, edges, rule }, reaches) => {
            let missing = match rule {
                Compensation::Rescale => MissingTaps::Rescale,
                Compensation::Center => MissingTaps::Center,
            };
            Weights { reaches, weights, edges, missing }.run(source, output, &mut scratch.frame);
        }
        (&StencilKind::Interpolate { ref coordinate, widest }, &[reach]) => {
            Gaps { reach, line: Some((coordinate, widest)) }.run(
                source,
                output,
                &mut scratch.rolling,
            );
        }
        (StencilKind::Fill, &[reach]) => {
            Gaps { reach, line: None }.run(source, output, &mut scratch.rolling);
        }
        _ => unreachable!("{stencil:?} reaches along the wrong number of axes"),
    }
}

/// The cells that a stencil reads.
#[derive(Clone, Copy)]
struct Source<'a> {
    dtype: DType,
    window: &'a Window,
    boxes: &'a [(Region, &'a [u8])],
}

impl<'a> Source<'a> {
    /// Each box that meets the window, with its cells and its part in the window.
    fn pieces(self, reaches: &[Reach]) -> impl Iterator<Item = (&'a Region, &'a [u8], Region)> {
        let outer = &self.window.outer;
        self.boxes.iter().filter_map(move |(whole, cells)| {
            let part = whole.intersect(outer)?;
            let is_reached = |axis| reaches.iter().any(|reach| reach.axis == axis);
            let fits = |axis| part.0[axis] == outer.0[axis] || is_reached(axis);
            assert!((0..part.rank()).all(fits), "a box splits the window across the stencil");
            Some((whole, *cells, part))
        })
    }
}
