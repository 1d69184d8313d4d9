//! Cutting an output into pieces that can each be checked alone.
//!
//! The piece of a scan or a mean is a pencil through the whole of its axis, so it meets every carry.
//! A smoothing's is a band of whole rows, so it crosses the edges of bricks and the wrap.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use halocline_core::{Cut, Region, Schema, Step, Totals};

use crate::model::ArrayInfo;

/// The cells that the reference is given at once.
const SMALL_CELLS: u64 = 1 << 19;
/// The cells that are read at once, unless that would cut a tile, which is always sent whole.
const USUAL_CELLS: u64 = 1 << 22;
/// The most that a piece which is held whole may have, even if a tile is then sent twice.
pub const WHOLE_CELLS: u64 = 48 << 20;

/// How a step ties cells together.
pub struct Reach {
    /// The axis that a piece spans.
    whole: usize,
    /// The axis on which a piece needs a margin, and its width.
    margin: Option<(usize, u64)>,
}

/// A region, cut into boxes of the same sides from its first cell on.
pub struct Grid {
    region: Region,
    sides: Vec<u64>,
}

impl Reach {
    pub fn of(step: &Step, schema: &Schema) -> Result<Self> {
        match step {
            Step::Cumsum { dim, .. } | Step::Cummax { dim } | Step::Ffill { dim, .. } => {
                Ok(Self { whole: schema.axis(dim)?, margin: None })
            }
            Step::Mean(Totals { dims, .. }) => {
                Ok(Self { whole: schema.axis(&dims[0])?, margin: None })
            }
            Step::Smooth { dims, passes, .. } => {
                let margin = Some((schema.axis(&dims[0])?, u64::from(*passes)));
                Ok(Self { whole: schema.axis(&dims[1])?, margin })
            }
            _ => bail!("the benchmark does not run {step:?}"),
        }
    }

    /// The only axis on which [`Reach::needed`] can be longer than its piece.
    pub fn banded(&self) -> usize {
        self.margin.map_or(self.whole, |(axis, _)| axis)
    }

    /// The cells that a piece is made from, indexed as it is: from the start of the window.
    pub fn needed(&self, piece: &Region, window: &Region) -> Region {
        let Some((axis, margin)) = self.margin else { return piece.clone() };
        let kept = &piece.0[axis];
        piece.with(axis, kept.start.saturating_sub(margin)..window.len(axis).min(kept.end + margin))
    }

    /// Cuts a region into pieces of a size that suits the reference.
    pub fn small(&self, region: &Region) -> Grid {
        let sides = self.shrunk(region.shape(), &vec![1; region.rank()], SMALL_CELLS);
        Grid { region: region.clone(), sides }
    }

    /// Cuts an array along the edges of its bricks and tiles, one line of bricks after another.
    pub fn aligned(&self, array: &ArrayInfo, most_cells: u64) -> Vec<Region> {
        let Schema { region, chunks, .. } = Schema::from(&array.schema);
        let axes = chunks.iter().zip(&array.brick_shape).zip(&array.tile_shape);
        let cuts: Vec<Cut> =
            axes.map(|((&chunk, &brick), &tile)| Cut { chunk, brick, tile }).collect();
        let bricks: Region = cuts.iter().zip(&region.0).map(|(cut, x)| cut.bricks(x)).collect();
        // Each band also reads a row of tiles on either side, so bands stay as high as they can.
        let mut units = array.tile_shape.clone();
        units[self.banded()] = array.brick_shape[self.banded()];
        let line = |position: Vec<u64>| {
            let brick: Region = cuts.iter().zip(position).map(|(cut, i)| cut.cells(i)).collect();
            let region = brick.with(self.whole, region.0[self.whole].clone());
            let sides = self.shrunk(region.shape(), &units, USUAL_CELLS);
            Grid { sides: self.shrunk(sides, &vec![1; region.rank()], most_cells), region }.all()
        };
        let pieces = bricks.with(self.whole, 0..1).points().flat_map(line);
        pieces.filter_map(|piece| Some(piece.intersect(&region)?.minus(&region.start()))).collect()
    }

    /// Cuts a pencil across its length, between tiles.
    pub fn slabs(&self, pencil: Region, tile: &[u64]) -> Grid {
        let (mut sides, layer) = (pencil.shape(), pencil.with(self.whole, 0..tile[self.whole]));
        sides[self.whole] = (USUAL_CELLS / layer.cells()).max(1) * tile[self.whole];
        Grid { region: pencil, sides }
    }

    /// Halves the longest free side, and only then the one with a margin, in whole `units`.
    fn shrunk(&self, mut sides: Vec<u64>, units: &[u64], cells: u64) -> Vec<u64> {
        while Region::of_shape(&sides).cells() > cells {
            let cuttable = (0..sides.len()).filter(|&a| a != self.whole && sides[a] > units[a]);
            let Some(axis) = cuttable.max_by_key(|&a| (a != self.banded(), sides[a])) else {
                break;
            };
            sides[axis] = sides[axis].div_ceil(2).next_multiple_of(units[axis]);
        }
        sides
    }
}

impl Grid {
    /// Boxes of at most `cells`, cut across the most tiles, so that few tiles are sent twice.
    pub fn of_reads(region: &Region, tile: &[u64], cells: u64) -> Self {
        let mut sides = region.shape();
        while Region::of_shape(&sides).cells() > cells
            && let Some(axis) =
                (0..sides.len()).filter(|&a| sides[a] > 1).max_by_key(|&a| sides[a] / tile[a])
        {
            sides[axis] = sides[axis].div_ceil(2);
        }
        Self { region: region.clone(), sides }
    }

    pub fn all(self) -> impl Iterator<Item = Region> {
        (0..self.positions().cells()).map(move |place| self.piece(place))
    }

    /// The first and the last, and others at random.
    pub fn sample(&self, count: usize) -> Vec<Region> {
        let pieces = self.positions().cells();
        let mut places = BTreeSet::from([0, pieces - 1]);
        while (places.len() as u64) < pieces.min(count as u64) {
            places.insert(fastrand::u64(..pieces));
        }
        places.into_iter().map(|place| self.piece(place)).collect()
    }

    fn positions(&self) -> Region {
        let axes = self.region.shape().into_iter().zip(&self.sides);
        axes.map(|(len, &side)| 0..len.div_ceil(side)).collect()
    }

    fn piece(&self, place: u64) -> Region {
        let axes = self.positions().point(place).into_iter().zip(&self.sides).zip(&self.region.0);
        axes.map(|((i, side), x)| x.start + i * side..x.end.min(x.start + (i + 1) * side)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SCAN: Reach = Reach { whole: 0, margin: None };
    const SMOOTH: Reach = Reach { whole: 3, margin: Some((2, 1)) };

    #[test]
    fn pieces_span_the_scan_or_the_plane() {
        let sides = |reach: Reach, shape: [u64; 4]| reach.small(&Region::of_shape(&shape)).sides;
        assert_eq!(sides(SCAN, [1024, 4, 256, 1024]), [1024, 4, 16, 8]);
        assert_eq!(sides(SCAN, [1 << 30, 1, 2, 2]), [1 << 30, 1, 1, 1]);
        assert_eq!(sides(SMOOTH, [1024, 4, 256, 1024]), [2, 1, 256, 1024]);
        assert_eq!(sides(SMOOTH, [9, 4, 4096, 8192]), [1, 1, 64, 8192]);
    }

    #[test]
    fn a_pencil_keeps_whole_tiles() {
        let (line, tile) = (vec![80_000, 1, 104, 104], [128, 1, 4, 104]);
        assert_eq!(SCAN.shrunk(line, &tile, USUAL_CELLS), [80_000, 1, 4, 104]);
    }
}
