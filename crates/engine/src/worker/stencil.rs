//! One stencil's way through a brick: each tile from the tiles and halos around it.

use halocline_core::{DType, Node, Region, Result, Stencil, StencilKind};
use halocline_kernels::Scratch;
use halocline_store::Buffer;

use super::{
    halos::{Halo, Values},
    pass::Tile,
};

pub struct Windows {
    stencil: Stencil,
    input: DType,
    /// Halos that no tile has needed yet, and those that one has.
    packed: Vec<(Region, Values)>,
    halos: Vec<(Region, Buffer)>,
    scratch: Scratch,
}

impl Windows {
    pub fn new(stencil: Stencil, input: DType, halos: Vec<Halo>) -> Self {
        let packed = halos.into_iter().filter_map(|it| Some((it.cells, it.values?))).collect();
        Self { stencil, input, packed, halos: Vec::new(), scratch: Scratch::default() }
    }

    pub fn make(&mut self, node: &Node, inputs: &[&Tile], output: &mut Tile) -> Result<()> {
        let Self { stencil, input, packed, halos, scratch } = self;
        let window = stencil.window(&node.domain, &output.region);
        let is_needed = |region: &Region| window.parts.iter().any(|(part, _)| part.meets(region));
        for (region, values) in packed.extract_if(.., |(region, _)| is_needed(region)) {
            let cells = values.unpack(*input, &region)?;
            halos.push((region, cells));
        }
        let mut boxes = Vec::new();
        for (part, offset) in &window.parts {
            let tiles = inputs.iter().map(|tile| (&tile.region, &tile.cells));
            let all = tiles.chain(halos.iter().map(|(region, cells)| (region, cells)));
            let within = all.filter(|(region, _)| region.meets(part));
            boxes.extend(within.map(|(region, cells)| (region.plus(offset), &cells[..])));
        }
        halocline_kernels::stencil(stencil, *input, &window, &boxes, &mut output.cells, scratch);
        output.packings = match (&stencil.kind, inputs.first()) {
            (StencilKind::Shift { .. } | StencilKind::Fill, Some(tile)) => tile.packings.clone(),
            _ => stencil.packings(*input),
        };
        Ok(())
    }
}
