//! Long chains of small stencils and functions of cells, such as the steps of a diffusion.
//!
//! A brick of one needs nothing of other bricks. It gathers each input over its *frames*: boxes that do
//! not overlap, and that together hold every cell on which it depends, where that cell really lies.
//! Each layer is then computed over whole lines of the frames. Near their edges that gives nonsense, which
//! never reaches the brick. So folds and faces need no more than periodic axes do.

use std::{collections::BTreeSet, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{Gather, Layer, LayerAction, Reach, Region, Stencil, StencilKind};

/// A slice of fewer cells would spend its time between layers, so it takes in further axes.
const LEAST_SLICE: u64 = 1 << 12;

/// Layers whose stencils all have the operator's domain. The last is the result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cascade {
    /// The number of its inputs, each of which is a gather. Layers are numbered on from there.
    pub inputs: usize,
    /// Each comes after its inputs.
    pub layers: Arc<[Layer]>,
    /// How far they look together, in ascending order of axes.
    pub reaches: Vec<Reach>,
}

/// What some cells of a cascade depend on.
pub struct Needs {
    /// Boxes that do not overlap, and that hold all of it.
    pub frames: Vec<Region>,
    /// For each layer, boxes that hold the cells which are wanted of it.
    pub layers: Vec<Vec<Region>>,
}

impl Cascade {
    /// Its layers' stencils.
    pub fn stencils(&self) -> impl Iterator<Item = &Stencil> {
        self.layers.iter().filter_map(|layer| match &layer.action {
            LayerAction::Stencil(stencil) => Some(stencil),
            LayerAction::Map(_) => None,
        })
    }

    /// The axes on which a seam may lead anywhere.
    pub fn joined_axes(&self) -> BTreeSet<usize> {
        let mut axes = BTreeSet::new();
        for stencil in self.stencils() {
            if let StencilKind::Joined(joined) = &stencil.kind {
                axes.extend(joined.plane.iter().map(|it| it.0).chain(joined.faces.map(|it| it.0)));
            }
        }
        axes
    }

    /// The axes on which its frames pass beyond a brick.
    pub fn plane(&self) -> BTreeSet<usize> {
        self.reaches.iter().map(|reach| reach.axis).chain(self.joined_axes()).collect()
    }

    /// A box that holds the frames of any part of `wanted`.
    pub fn reads(&self, domain: &Region, wanted: &Region) -> Region {
        let mut reads = Reach::widen(&self.reaches, domain, wanted);
        self.joined_axes().into_iter().for_each(|axis| reads.0[axis] = domain.0[axis].clone());
        reads
    }

    /// What some cells depend on.
    pub fn needs(&self, domain: &Region, cells: &Region) -> Needs {
        let mut wanted = vec![Vec::new(); self.inputs + self.layers.len() - 1];
        wanted.push(vec![cells.clone()]);
        // A shift does not read the cells that it makes, which need their place all the same.
        let mut all = Vec::new();
        for (nth, layer) in self.layers.iter().enumerate().rev() {
            let (earlier, own) = wanted.split_at_mut(self.inputs + nth);
            for cells in &own[0] {
                let mut read = |cells: &Region| {
                    layer.inputs.iter().for_each(|&input| include(&mut earlier[input], cells));
                    include(&mut all, cells);
                };
                match &layer.action {
                    LayerAction::Map(_) => read(cells),
                    LayerAction::Stencil(stencil) => {
                        stencil.window(domain, cells).parts.iter().for_each(|it| read(&it.0));
                        include(&mut all, cells);
                    }
                }
            }
        }
        let mut frames: Vec<Region> = Vec::new();
        for cells in all {
            let outside = |parts: Vec<Region>, frame| {
                parts.into_iter().flat_map(|part| without(part, frame)).collect()
            };
            frames.extend(frames.iter().fold(vec![cells], outside));
        }
        Needs { frames, layers: wanted.split_off(self.inputs) }
    }

    /// The axes on which a brick is computed one cell at a time, in *slices*.
    pub fn sliced_axes(&self, brick: &Region) -> Vec<usize> {
        let plane = self.plane();
        let mut axes = Vec::from_iter((0..brick.rank()).filter(|axis| !plane.contains(axis)));
        let mut cells: u64 = plane.iter().map(|&axis| brick.len(axis)).product();
        while let Some(axis) = axes.pop_if(|_| cells < LEAST_SLICE) {
            cells *= brick.len(axis);
        }
        axes
    }
}

impl Gather {
    /// Some cells, with only the first on those of `axes` along which it does not vary.
    pub fn distinct(&self, cells: &Region, axes: &[usize]) -> Region {
        let is_constant = |&&axis: &&usize| self.axes().all(|followed| followed != Some(axis));
        let first = |cells: Region, &axis: &usize| {
            cells.with(axis, cells.0[axis].start..cells.0[axis].start + 1)
        };
        axes.iter().filter(is_constant).fold(cells.clone(), first)
    }
}

/// Adds a box to a list. Boxes are joined wherever that adds few cells, which keeps the list short.
fn include(boxes: &mut Vec<Region>, cells: &Region) {
    if boxes.iter().any(|other| other.contains(cells)) {
        return;
    }
    let is_near = |other: &Region| {
        let both = other.intersect(cells).map_or(0, |it| it.cells());
        let either = other.cells() + cells.cells() - both;
        other.hull(cells).cells() - either <= other.cells().min(cells.cells()) / 2
    };
    match boxes.iter().position(is_near) {
        Some(place) => {
            let joined = boxes.remove(place).hull(cells);
            include(boxes, &joined);
        }
        None => boxes.push(cells.clone()),
    }
}

/// The cells of one box that another lacks.
fn without(mut cells: Region, other: &Region) -> Vec<Region> {
    let Some(both) = cells.intersect(other) else { return vec![cells] };
    let mut parts = Vec::new();
    for (axis, inside) in both.0.into_iter().enumerate() {
        let own = std::mem::replace(&mut cells.0[axis], inside.clone());
        let sides = [own.start..inside.start, inside.end..own.end];
        parts.extend(sides.into_iter().filter(|it| !it.is_empty()).map(|it| cells.with(axis, it)));
    }
    parts
}
