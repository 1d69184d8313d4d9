//! Functions of the cells around each cell.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{DType, Digest, Fold, Joined, Map, Region, Run, Scalar, Window};

/// A stencil. The exchange of halos needs only its `reaches`, and the kernel only its `kind`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stencil {
    /// What it computes.
    pub kind: StencilKind,
    /// The axes along which it looks, in ascending order.
    pub reaches: Vec<Reach>,
}

/// How far a stencil looks along one axis.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    /// The axis.
    pub axis: usize,
    /// Cells before the one that it computes.
    pub before: u64,
    /// Cells after it.
    pub after: u64,
    /// Whether the axis wraps round the domain.
    pub periodic: bool,
}

impl Reach {
    /// The smallest box that holds `wanted`, and all of `domain` that is within some reaches of it.
    pub fn widen(reaches: &[Self], domain: &Region, wanted: &Region) -> Region {
        let mut region = wanted.clone();
        for &Self { axis, before, after, periodic } in reaches {
            let (whole, wanted) = (&domain.0[axis], &wanted.0[axis]);
            let room = (wanted.start - whole.start, whole.end - wanted.end);
            region.0[axis] = if periodic && (room.0 < before || room.1 < after) {
                whole.clone()
            } else {
                wanted.start - room.0.min(before)..wanted.end + room.1.min(after)
            };
        }
        region
    }
}

/// What a stencil computes. `docs/operations.md` defines each.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StencilKind {
    /// Passes of the 5-point mean over two axes, as many as it reaches.
    Smooth { center_weight: f64 },
    /// A window along one axis.
    Rolling { fold: Fold, min_periods: u64 },
    /// The cell at the far end of its reach, which is on one side only, or `fill` beyond the edge.
    Shift { fill: Scalar },
    /// The derivative along one axis, given a coordinate for each of the domain's cells on it.
    Gradient { coordinate: Arc<[f64]>, edge_order: u8 },
    /// A weighted sum, with the weights in C order, and a rule for each axis that does not wrap.
    Weights { weights: Arc<[f64]>, edges: Vec<Edge>, skipna: bool },
    /// Missing cells put on the line between the nearest values, if those are within its reach and at
    /// most `widest` apart in a coordinate like a gradient's. Of floats only.
    Interpolate { coordinate: Arc<[f64]>, widest: f64 },
    /// The nearest value within its reach, which is on one side only. Of floats only.
    Fill,
    /// Small stencils and functions of cells, of which the last is the result. It reaches as far as
    /// they do together, and wraps where any does.
    Stack(Arc<[Layer]>),
    /// The variance of a window over one axis or several.
    Variance(Variance),
    /// As `Weights`, but it makes up for the taps that are missing.
    CompensatedWeights { weights: Arc<[f64]>, edges: Vec<Edge>, rule: Compensation },
    /// A user's program, which takes a window of floats in C order of `axes`, and gives a `dtype`.
    Run { run: Box<Run>, edges: Vec<Edge>, axes: Vec<usize>, dtype: DType },
    /// Any of the above but a stack, on a grid with seams. It has that stencil's reaches.
    Joined(Arc<Joined>),
}

impl StencilKind {
    /// Its rule for each axis that it reaches along, if it has any.
    pub fn edges_mut(&mut self) -> &mut [Edge] {
        match self {
            Self::Weights { edges, .. }
            | Self::CompensatedWeights { edges, .. }
            | Self::Run { edges, .. } => edges,
            _ => &mut [],
        }
    }
}

/// Which variance a window gives.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Variance {
    /// A result is missing unless it has this many values.
    pub min_periods: u64,
    /// What is taken from the number of values before it divides.
    pub ddof: f64,
    /// Whether it gives the square root, which is the standard deviation.
    pub root: bool,
}

/// How a weighted sum makes up for missing taps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Compensation {
    /// The weights of the other taps are scaled back to the sum of all.
    Rescale,
    /// They take the value of the cell at the centre.
    Center,
}

/// One operation of a [`StencilKind::Stack`] or a [`Cascade`](crate::Cascade).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Layer {
    /// What it does.
    pub action: LayerAction,
    /// The inputs of the whole count from 0, and earlier layers follow them.
    pub inputs: Vec<usize>,
    /// The type of its cells.
    pub dtype: DType,
}

/// A layer's operation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LayerAction {
    /// In a stack it is a smoothing, a gradient, a short rolling window or any weights, and wraps on each of
    /// its axes where a later layer that uses it does.
    Stencil(Stencil),
    /// One that cannot fail.
    Map(Map),
}

impl Layer {
    /// The axes along which it looks.
    pub fn reaches(&self) -> &[Reach] {
        match &self.action {
            LayerAction::Stencil(stencil) => &stencil.reaches,
            LayerAction::Map(_) => &[],
        }
    }
}

/// What lies beyond an edge, where the axis starts `a b c`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Edge {
    /// Missing cells.
    Missing,
    /// `0 0 | a b c`
    Zero,
    /// `a a | a b c`
    Nearest,
    /// `c b | a b c`
    MirrorAboutCell,
    /// `b a | a b c`
    MirrorAboutEdge,
    /// The other end. The axis's [`Reach::periodic`] is set.
    Periodic,
}

impl Edge {
    /// The index whose cell stands at one beyond an axis of `len` cells, if any does.
    pub fn stands_for(self, index: i64, len: i64) -> Option<i64> {
        let mirror = |period: i64, sum: i64| {
            let index = index.rem_euclid(period.max(1));
            Some(if index < len { index } else { sum - index })
        };
        match self {
            Self::Missing | Self::Zero => None,
            Self::Nearest => Some(index.clamp(0, len - 1)),
            Self::MirrorAboutCell => mirror(2 * len - 2, 2 * len - 2),
            Self::MirrorAboutEdge => mirror(2 * len, 2 * len - 1),
            Self::Periodic => Some(index.rem_euclid(len)),
        }
    }
}

impl Stencil {
    /// What it computes, apart from any seams.
    pub fn plain(&self) -> &Self {
        if let StencilKind::Joined(joined) = &self.kind { &joined.stencil } else { self }
    }

    /// Its seams, if the window around some cells crosses any.
    pub fn crossed_by(&self, cells: &Region) -> Option<&Joined> {
        let StencilKind::Joined(joined) = &self.kind else { return None };
        joined.is_crossed(cells).then_some(joined)
    }

    /// The type that it gives.
    pub fn output(&self, input: DType) -> DType {
        match &self.plain().kind {
            StencilKind::Shift { .. } => input,
            StencilKind::Run { dtype, .. } => *dtype,
            StencilKind::Stack(layers) => layers.last().map_or(input, |layer| layer.dtype),
            _ if input.is_float() => input,
            _ => DType::Float64,
        }
    }

    /// The hash of a window, of what stands for its cells, and of what an
    /// [outline](crate::Operator::outline) leaves out.
    pub fn hash_with(&self, window: &Window, marks: &impl Serialize) -> Digest {
        let StencilKind::Interpolate { coordinate, .. } = &self.kind else {
            return Digest::of_value(&(&window.parts, marks));
        };
        let (axis, outer) = (self.reaches[0].axis, &window.outer);
        let first = (outer.0[axis].start - window.domain.0[axis].start) as usize;
        Digest::of_value(&(&window.parts, marks, &coordinate[first..][..outer.len(axis) as usize]))
    }

    /// The smallest box that holds `wanted`, and all of `domain` that it depends on.
    pub fn reads(&self, domain: &Region, wanted: &Region) -> Region {
        let mut region = Reach::widen(&self.reaches, domain, wanted);
        if let Some(Joined { plane, faces, .. }) = self.crossed_by(wanted) {
            for axis in plane.iter().map(|it| it.0).chain(faces.map(|it| it.0)) {
                region.0[axis] = domain.0[axis].clone();
            }
        }
        region
    }
}
