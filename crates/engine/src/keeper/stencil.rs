//! Smoothing one brick, given its halo.

use std::collections::BTreeMap;

use halocline_core::{Region, Result, Smooth, Stage, Tiling};
use halocline_kernels::Scratch;
use halocline_store::{Brick, Buffer, Packer};

use super::brick::Producer;
use crate::wire::Parcel;

/// A pass over a brick, plane by plane and row by row, so that few source tiles are needed at once.
pub struct StencilPass {
    smooth: Smooth,
    stage: Stage,
    source: Brick,
    /// The cells that the source gives. All others come from the halo.
    own: Region,
    tiling: Tiling,
    done: u64,
    packed_halo: Vec<(Region, Parcel)>,
    halo: Vec<(Region, Buffer)>,
    /// Decoded source tiles by position, and buffers for the next ones.
    tiles: BTreeMap<Vec<u64>, (Region, Buffer)>,
    spare: Vec<Buffer>,
    output: Buffer,
    scratch: Scratch,
}

impl StencilPass {
    pub fn new(
        smooth: Smooth,
        stage: &Stage,
        mut source: Brick,
        own: Region,
        tiling: Tiling,
        halo: Vec<(Region, Parcel)>,
    ) -> Self {
        let positions = source.contents().tiling.touching(&own);
        source.read_ahead(
            (0..positions.cells()).map(move |step| position(&smooth, &positions, step)),
        );
        Self {
            stage: stage.clone(),
            done: 0,
            packed_halo: halo,
            halo: Vec::new(),
            tiles: BTreeMap::new(),
            spare: Vec::new(),
            output: Buffer::default(),
            scratch: Scratch::default(),
            smooth,
            source,
            own,
            tiling,
        }
    }

    /// Lets go of the source tiles that are in another plane, or above the window of this tile.
    fn evict(&mut self, tile: &Region) {
        let [rows, columns] = self.smooth.axes;
        let first_row = tile.0[rows].start.saturating_sub(self.smooth.passes.into());
        let ahead = tile.with(rows, first_row..u64::MAX).with(columns, 0..u64::MAX);
        let passed = self.tiles.extract_if(.., |_, (cells, _)| cells.intersect(&ahead).is_none());
        self.spare.extend(passed.map(|(_, (_, buffer))| buffer));
    }

    /// Makes sure that the source tiles under `part` are decoded, and gives their positions.
    fn load(&mut self, part: &Region) -> Result<Vec<Vec<u64>>> {
        let Some(own) = part.intersect(&self.own) else { return Ok(Vec::new()) };
        let positions: Vec<_> = self.source.contents().tiling.touching(&own).points().collect();
        for position in &positions {
            if !self.tiles.contains_key(position) {
                let mut buffer = self.spare.pop().unwrap_or_default();
                let (region, _) = self.source.read_tile(position, &mut buffer)?;
                self.tiles.insert(position.clone(), (region, buffer));
            }
        }
        Ok(positions)
    }
}

impl Producer for StencilPass {
    fn memory_bytes(&self) -> u64 {
        // The rows of source tiles that one row of windows can touch.
        let ([rows, columns], margin) = (self.smooth.axes, u64::from(self.smooth.passes));
        let tiling = &self.source.contents().tiling;
        let tile = tiling.tile(&tiling.positions().start());
        let height = (3 * tile.len(rows) + 2 * margin).min(tiling.region.len(rows));
        let band = tile.with(rows, 0..height).with(columns, tiling.region.0[columns].clone());
        super::brick::PRODUCER_BYTES + band.cells() * self.stage.input.size() as u64
    }

    fn advance(&mut self, packer: &mut Packer) -> Result<bool> {
        let dtype = self.stage.input;
        if let Some((region, parcel)) = self.packed_halo.pop() {
            let mut cells = Buffer::default();
            parcel.unpack(dtype, &region, &mut cells)?;
            self.halo.push((region, cells));
            return Ok(true);
        }
        let positions = self.tiling.positions();
        let position = position(&self.smooth, &positions, self.done);
        let tile = self.tiling.tile(&position);
        self.evict(&tile);
        let window = self.smooth.window(&self.stage.domain, &tile);
        let loaded = window.parts.iter().map(|(part, _)| self.load(part));
        let loaded: Vec<_> = loaded.collect::<Result<_>>()?;
        let mut boxes = Vec::new();
        for ((part, offset), positions) in window.parts.iter().zip(&loaded) {
            let tiles = positions.iter().map(|position| &self.tiles[position]);
            let halo = self.halo.iter().filter(|(region, _)| region.intersect(part).is_some());
            boxes
                .extend(tiles.chain(halo).map(|(region, cells)| (region.plus(offset), &cells[..])));
        }
        let output = self.output.reset(tile.cells() as usize * self.stage.output_dtype().size());
        halocline_kernels::smooth(
            &self.smooth,
            dtype,
            &window.outer,
            &boxes,
            &window.inner,
            output,
            &mut self.scratch,
        );
        packer.add_with(&position, output, &self.smooth.packings(dtype));
        self.done += 1;
        Ok(self.done < positions.cells())
    }
}

/// The position of the tile that a pass takes at this step.
fn position(smooth: &Smooth, positions: &Region, step: u64) -> Vec<u64> {
    let [rows, columns] = smooth.axes;
    let plane = Region(vec![positions.0[rows].clone(), positions.0[columns].clone()]);
    let mut position = positions.with(rows, 0..1).with(columns, 0..1).point(step / plane.cells());
    let within = plane.point(step % plane.cells());
    (position[rows], position[columns]) = (within[0], within[1]);
    position
}
