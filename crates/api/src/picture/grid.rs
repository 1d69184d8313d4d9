//! Which cells a picture shows. Its cost has a bound, whatever the array's size.

use std::ops::Range;

use halocline_core::{Cut, Layout, Region, Result, Schema, ensure};

/// The most tiles that one picture has the replicas decode: 2 GiB of float32.
pub const MOST_TILES: u64 = 8192;

/// What a user asks to see.
pub enum Wish<'a> {
    Map { x: Option<&'a str>, y: Option<&'a str> },
    History { along: Option<&'a str> },
}

/// A picture's cells, on the axes that users see and counted from 0.
pub struct Grid {
    /// The box that it covers.
    pub ranges: Region,
    pub x: Option<usize>,
    pub y: Option<usize>,
    /// Evenly spread indices on `x` and `y`, and one on every other axis.
    pub picks: Vec<Vec<u64>>,
}

impl Grid {
    /// At most `size` cells a side of a box.
    pub fn choose(
        schema: &Schema,
        layout: &Layout,
        ranges: Region,
        wish: Wish,
        size: u64,
    ) -> Result<Self> {
        let (shown, cuts) = (schema.shown(), schema.squeeze(&layout.cuts));
        let [x, y] = sides(&shown, &ranges, wish)?;
        let count =
            |axis| if [x, y].contains(&Some(axis)) { ranges.len(axis).min(size) } else { 1 };
        let mut picks: Vec<_> =
            (0..ranges.rank()).map(|axis| spread(&ranges.0[axis], count(axis))).collect();
        for axis in (0..ranges.rank()).filter(|&axis| ![x, y].contains(&Some(axis))) {
            // The latest time and the top level are what people look at first.
            let Range { start, end } = ranges.0[axis];
            picks[axis] = vec![if is_time(&shown.dims[axis]) { end - 1 } else { start }];
        }
        loop {
            let tiles = |axis: usize| tiles(&cuts[axis], shown.region.0[axis].start, &picks[axis]);
            let tiles: Vec<u64> = (0..ranges.rank()).map(tiles).collect();
            if tiles.iter().product::<u64>() <= MOST_TILES {
                return Ok(Self { ranges, x, y, picks });
            }
            // Picks that share a tile are free, so only the axis with the most tiles is thinned.
            let axis = (0..tiles.len()).max_by_key(|&axis| tiles[axis]).expect("it has tiles");
            picks[axis] = spread(&ranges.0[axis], tiles[axis] * 7 / 8);
        }
    }

    /// The picks on every stored axis, in the version's own grid.
    pub fn stored(&self, schema: &Schema) -> Vec<Vec<u64>> {
        let mut stored: Vec<_> = schema.region.start().into_iter().map(|at| vec![at]).collect();
        let axes = schema.squeeze(&Vec::from_iter(0..stored.len()));
        for (axis, picks) in axes.into_iter().zip(&self.picks) {
            stored[axis] = picks.iter().map(|pick| schema.region.0[axis].start + pick).collect();
        }
        stored
    }
}

fn is_time(dim: &str) -> bool {
    dim.to_lowercase().contains("time")
}

/// The axes across and down. A map takes the last two that have more than one cell, time last of all.
fn sides(shown: &Schema, ranges: &Region, wish: Wish) -> Result<[Option<usize>; 2]> {
    let named = |dim: Option<&str>| dim.map(|dim| shown.axis(dim)).transpose();
    let (x, y) = match wish {
        Wish::Map { x, y } => (named(x)?, named(y)?),
        Wish::History { along } => {
            return Ok([named(along)?.or((ranges.rank() > 0).then(|| shown.time_axis())), None]);
        }
    };
    ensure!(x.is_none() || x != y, Invalid, "x and y must be different dimensions");
    let mut free: Vec<_> = (0..ranges.rank())
        .filter(|&axis| ranges.len(axis) > 1 && ![x, y].contains(&Some(axis)))
        .collect();
    free.sort_by_key(|&axis| !is_time(&shown.dims[axis]));
    let mut sides = [x.or_else(|| free.pop()), y.or_else(|| free.pop())];
    let is = |axis: Option<usize>, prefix| {
        axis.is_some_and(|axis| shown.dims[axis].to_lowercase().starts_with(prefix))
    };
    if (x, y) == (None, None) && (is(sides[0], "lat") && is(sides[1], "lon")) {
        sides.reverse();
    }
    Ok(sides)
}

/// The middle cells of `count` equal parts of a range.
fn spread(range: &Range<u64>, count: u64) -> Vec<u64> {
    let (len, count) = (u128::from(range.end - range.start), u128::from(count));
    (0..count).map(|i| range.start + ((2 * i + 1) * len / (2 * count)) as u64).collect()
}

/// How many tiles these picks touch on one axis.
fn tiles(cut: &Cut, origin: u64, picks: &[u64]) -> u64 {
    let tile = |pick: u64| {
        let brick = cut.bricks(&(origin + pick..origin + pick + 1)).start;
        (brick, (origin + pick - cut.cells(brick).start) / cut.tile)
    };
    picks.chunk_by(|&a, &b| tile(a) == tile(b)).count() as u64
}

#[cfg(test)]
mod tests {
    use halocline_core::DType;

    use super::*;

    fn map(dims: &[&str], shape: &[u64]) -> (Grid, Layout) {
        let dims = dims.iter().map(|&dim| dim.into()).collect();
        let chunks = shape.iter().map(|&len| len.min(100)).collect();
        let schema = Schema::new(dims, DType::Float32, shape, chunks).unwrap();
        let (layout, wish) =
            (Layout::choose(&schema, 64 << 20, 64), Wish::Map { x: None, y: None });
        (Grid::choose(&schema, &layout, schema.region.clone(), wish, 720).unwrap(), layout)
    }

    #[test]
    fn a_small_map_has_every_cell_at_the_latest_time() {
        let (grid, _) = map(&["lon", "lat", "time"], &[3, 2, 9]);
        assert_eq!((grid.x, grid.y), (Some(0), Some(1)));
        assert_eq!(grid.picks, [vec![0, 1, 2], vec![0, 1], vec![8]]);
    }

    #[test]
    fn a_map_of_a_huge_array_touches_a_bounded_number_of_tiles() {
        for shape in [[1000, 100_000, 1_000_000], [1, 10_000_000, 10_000_000], [365, 4320, 8640]] {
            let (grid, layout) = map(&["time", "y", "x"], &shape);
            let tile = |y: u64, x: u64| {
                let cell = Region::of_shape(&[1; 3]).plus(&[grid.picks[0][0], y, x]);
                let brick = layout.bricks(&cell).next().unwrap();
                (brick, layout.tiling(&cell).positions().start())
            };
            let rows = grid.picks[1].iter();
            let touched = rows.flat_map(|&y| grid.picks[2].iter().map(move |&x| tile(y, x)));
            let touched = touched.collect::<std::collections::BTreeSet<_>>().len() as u64;
            assert!((MOST_TILES * 3 / 4..=MOST_TILES).contains(&touched), "{shape:?}: {touched}");
        }
    }
}
