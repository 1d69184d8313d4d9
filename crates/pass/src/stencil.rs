//! A stencil's way through a brick: each tile is computed from the tiles and halos around it.

use halocline_core::{DType, Operator, Region, Result, Stencil, StencilKind};
use halocline_kernels::Scratch;

use crate::{Buffer, Tile};

/// Cells of another brick that a stencil's windows reach.
pub struct Halo {
    region: Region,
    decode: Box<dyn FnOnce() -> Result<Buffer> + Send>,
}

impl Halo {
    /// `decode` gives the region's cells. It is called when a tile first needs them, so a halo
    /// stays compressed until then.
    pub fn new(region: Region, decode: impl FnOnce() -> Result<Buffer> + Send + 'static) -> Self {
        Self { region, decode: Box::new(decode) }
    }
}

/// The state of one stencil during a pass.
pub struct Windows {
    stencil: Stencil,
    input: DType,
    /// The halos that no tile has needed yet.
    waiting: Vec<Halo>,
    decoded: Vec<(Region, Buffer)>,
    scratch: Scratch,
}

impl Windows {
    pub fn new(stencil: Stencil, input: DType, halos: Vec<Halo>) -> Self {
        Self { stencil, input, waiting: halos, decoded: Vec::new(), scratch: Scratch::default() }
    }

    pub fn make(&mut self, operator: &Operator, inputs: &[&Tile], output: &mut Tile) -> Result<()> {
        let Self { stencil, input, waiting, decoded, scratch } = self;
        let window = stencil.window(&operator.domain, &output.region);
        let is_needed = |halo: &mut Halo| window.parts.iter().any(|(it, _)| it.meets(&halo.region));
        for Halo { region, decode } in waiting.extract_if(.., is_needed) {
            let cells = decode()?;
            assert_eq!(cells.len(), region.cells() as usize * input.size(), "a halo fills its box");
            decoded.push((region, cells));
        }
        let mut boxes = Vec::new();
        for (part, offset) in &window.parts {
            let tiles = inputs.iter().map(|tile| (&tile.region, &tile.cells));
            let all = tiles.chain(decoded.iter().map(|(region, cells)| (region, cells)));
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
