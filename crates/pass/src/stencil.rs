//! A stencil's way through a brick: each tile is computed from the tiles and halos around it.

use std::{collections::BTreeMap, task::Poll};

use halocline_core::{
    DType, Operator, Region, Result, Stencil, StencilKind, Tiling, Window, copy_cells,
};
use halocline_kernels::Scratch;

use crate::{Buffer, OnPause, Tile, run::Runner, sheets::slices};

/// For each cell of the plane that it works on, the smoothing kernel has two of float64, a divisor, and more.
const PLANE_CELL_BYTES: u64 = 32;

/// Cells of another brick that a stencil's windows reach.
pub struct Halo {
    region: Region,
    encoded: Encoded,
    decoded: Vec<(Region, Buffer)>,
}

type DecodeSlice = Box<dyn Fn(usize, &mut Buffer) -> Result<()> + Send>;

enum Encoded {
    /// None once it has been decoded.
    Whole(Option<Box<dyn FnOnce() -> Result<Buffer> + Send>>),
    Slices(Tiling, DecodeSlice),
}

impl Halo {
    /// `decode` gives the region's cells. It is called when a tile first needs them, so a halo
    /// stays compressed until then.
    pub fn new(region: Region, decode: impl FnOnce() -> Result<Buffer> + Send + 'static) -> Self {
        Self { region, encoded: Encoded::Whole(Some(Box::new(decode))), decoded: Vec::new() }
    }

    /// A halo that is cut along the layout's tiles. `decode` gives the slice at some place among the
    /// tiling's positions. Only the slices that one tile needs are decoded at a time.
    pub fn in_slices(
        tiling: Tiling,
        decode: impl Fn(usize, &mut Buffer) -> Result<()> + Send + 'static,
    ) -> Self {
        let region = tiling.region.clone();
        Self { region, encoded: Encoded::Slices(tiling, Box::new(decode)), decoded: Vec::new() }
    }

    /// Decodes at least what a window has of it.
    fn decode_for(&mut self, window: &Window, spare: &mut Vec<Buffer>) -> Result<()> {
        let Self { region, encoded, decoded } = self;
        let is_needed = |cells: &Region| window.parts.iter().any(|(part, _)| part.meets(cells));
        match encoded {
            Encoded::Whole(decode) => {
                if let Some(decode) = decode.take_if(|_| is_needed(region)) {
                    decoded.push((region.clone(), decode()?));
                }
            }
            Encoded::Slices(tiling, decode) => {
                let passed = decoded.extract_if(.., |(slice, _)| !is_needed(slice));
                spare.extend(passed.map(|(_, cells)| cells));
                let needed = window.parts.iter().filter_map(|(part, _)| part.intersect(region));
                for position in needed.flat_map(|cells| tiling.touching(&cells).points()) {
                    let slice = tiling.tile(&position);
                    if decoded.iter().all(|(other, _)| *other != slice) {
                        let mut cells = spare.pop().unwrap_or_default();
                        decode(tiling.positions().place(&position) as usize, &mut cells)?;
                        decoded.push((slice, cells));
                    }
                }
            }
        }
        Ok(())
    }
}

/// The state of one stencil during a pass.
pub struct Windows {
    stencil: Stencil,
    input: DType,
    halos: Vec<Halo>,
    spare: Vec<Buffer>,
    scratch: Scratch,
    /// If the stencil is a user's program.
    pub runner: Option<Runner>,
    /// If it is made in sheets, with what is told of each slice.
    sheets: Option<(Tiling, OnPause)>,
    /// The sheets of which some tiles have yet to be taken, by position.
    open: BTreeMap<Vec<u64>, Sheet>,
    /// The memory of the last one, for the next.
    spare_slices: Vec<Tile>,
}

#[derive(Default)]
struct Sheet {
    /// Those that have been made.
    slices: Vec<Tile>,
    cells_taken: u64,
}

impl Windows {
    pub fn new(stencil: Stencil, input: DType, halos: Vec<Halo>, runner: Option<Runner>) -> Self {
        let (spare, scratch, open, spare_slices) = Default::default();
        Self { stencil, input, halos, spare, scratch, runner, sheets: None, open, spare_slices }
    }

    pub fn in_sheets(self, sheets: Option<Tiling>, on_pause: &OnPause) -> Self {
        Self { sheets: sheets.map(|sheets| (sheets, on_pause.clone())), ..self }
    }

    /// About what its kernel holds for a slice of a sheet: copies of the window, and of each layer.
    pub fn scratch_bytes(&self, operator: &Operator) -> u64 {
        let Some((sheets, _)) = &self.sheets else { return 0 };
        let slices = slices(&self.stencil, &sheets.tile(&sheets.positions().start()));
        let window =
            self.stencil.window(&operator.domain, &slices.tile(&slices.positions().start()));
        let layers = match &self.stencil.plain().kind {
            StencilKind::Stack(layers) => layers.iter().map(|it| 2 * it.dtype.size()).sum(),
            _ => 0,
        };
        let plane = match self.stencil.reaches[..] {
            [down, across] => {
                let outer = &window.outer;
                outer.len(down.axis) * outer.cells_over(across.axis..outer.rank())
            }
            _ => 0,
        };
        window.outer.cells() * (3 * operator.dtype.size() + layers) as u64
            + plane * PLANE_CELL_BYTES
    }

    /// It is `Pending` after a program's pause, and after each slice of a sheet but the last.
    pub fn make(
        &mut self,
        operator: &Operator,
        inputs: &[&Tile],
        output: &mut Tile,
    ) -> Poll<Result<()>> {
        let Some((sheets, on_pause)) = self.sheets.clone() else {
            return self.compute(operator, inputs, output);
        };
        let position = sheets.touching(&output.region).start();
        let slices = slices(&self.stencil, &sheets.tile(&position));
        let (all, mut sheet) =
            (slices.positions(), self.open.remove(&position).unwrap_or_default());
        if (sheet.slices.len() as u64) < all.cells() {
            let mut slice = self.spare_slices.pop().unwrap_or_default();
            slice.reset(slices.tile(&all.point(sheet.slices.len() as u64)), operator.dtype);
            let is_made = self.compute(operator, inputs, &mut slice)?.is_ready();
            assert!(is_made, "only a program pauses");
            sheet.slices.push(slice);
            on_pause();
        }
        let is_whole = sheet.slices.len() as u64 == all.cells();
        if is_whole {
            for Tile { region, cells, .. } in &sheet.slices {
                let size = operator.dtype.size();
                copy_cells((region, cells), (&output.region, &mut output.cells), size);
            }
            output.packings.clone_from(&sheet.slices[0].packings);
            sheet.cells_taken += output.region.cells();
        }
        if sheet.cells_taken < slices.region.cells() {
            self.open.insert(position, sheet);
        } else if position != sheets.positions().point(sheets.positions().cells() - 1) {
            self.spare_slices = sheet.slices;
        }
        if is_whole { Poll::Ready(Ok(())) } else { Poll::Pending }
    }

    /// Fills a box, given the tiles that its window reaches.
    fn compute(
        &mut self,
        operator: &Operator,
        inputs: &[&Tile],
        output: &mut Tile,
    ) -> Poll<Result<()>> {
        let Self { stencil, input, halos, spare, scratch, runner, .. } = self;
        if let Some(runner) = runner.as_mut().filter(|it| it.is_paused()) {
            return runner.make_from_windows(operator, output);
        }
        let window = stencil.window(&operator.domain, &output.region);
        halos.iter_mut().try_for_each(|halo| halo.decode_for(&window, spare))?;
        let decoded = halos.iter().flat_map(|halo| &halo.decoded);
        for (region, cells) in decoded.clone() {
            assert_eq!(cells.len(), region.cells() as usize * input.size(), "a halo fills its box");
        }
        let mut boxes = Vec::new();
        for (part, offset) in &window.parts {
            let tiles = inputs.iter().map(|tile| (&tile.region, &tile.cells));
            let all = tiles.chain(decoded.clone().map(|(region, cells)| (region, cells)));
            let within = all.filter(|(region, _)| region.meets(part));
            boxes.extend(within.map(|(region, cells)| (region.plus(offset), &cells[..])));
        }
        if let Some(runner) = runner {
            runner.windows.fill(stencil, *input, &window, &boxes);
            return runner.make_from_windows(operator, output);
        }
        halocline_kernels::stencil(stencil, *input, &window, &boxes, &mut output.cells, scratch);
        output.packings = match (&stencil.plain().kind, inputs.first()) {
            (StencilKind::Shift { .. } | StencilKind::Fill, Some(tile)) => tile.packings.clone(),
            _ => stencil.packings(*input),
        };
        Poll::Ready(Ok(()))
    }
}
