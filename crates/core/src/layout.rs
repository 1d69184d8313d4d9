//! How an array is stored: cut into bricks, bricks cut into tiles, and bricks dealt into shards.
//!
//! A layout is chosen when an array is created, and every output made from it inherits it. An
//! output's brick is therefore its source's brick, clipped, and is made where that one is kept.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use serde::{Deserialize, Serialize};

use crate::{BrickId, Region, Schema};

/// Cells in a tile. A tile, its output and their encodings fit in a core's second-level cache.
pub const TILE_CELLS: u64 = 1 << 16;
/// A shorter time axis is too short for a climatology by day.
const YEARS_OF_DAYS: u64 = 5 * 365;

/// How one axis is cut.
///
/// A brick either *joins* an aligned power-of-two run of chunks, and so is a subtree of the tree
/// of totals, or is one *piece* of a chunk. Pieces start afresh at each chunk, and tiles at each brick.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// Cells in a chunk.
    pub chunk: u64,
    /// Cells in a brick.
    pub brick: u64,
    /// Cells in a tile.
    pub tile: u64,
}

impl Cut {
    /// Bricks to a leaf of the tree of totals: 1, unless chunks are cut into pieces.
    pub fn pieces(&self) -> u64 {
        self.chunk.div_ceil(self.brick)
    }

    fn leaf(&self) -> u64 {
        self.chunk.max(self.brick)
    }

    /// The bricks that these cells touch.
    pub fn bricks(&self, cells: &Range<u64>) -> Range<u64> {
        let brick = |x: u64| x / self.leaf() * self.pieces() + x % self.leaf() / self.brick;
        brick(cells.start)..brick(cells.end - 1) + 1
    }

    /// The cells of a brick, before it is clipped to the array.
    pub fn cells(&self, brick: u64) -> Range<u64> {
        let leaf_start = brick / self.pieces() * self.leaf();
        let start = leaf_start + brick % self.pieces() * self.brick;
        start..(start + self.brick).min(leaf_start + self.leaf())
    }

    /// Where the first tile starts in the brick that holds this cell.
    fn tile_origin(&self, cell: u64) -> u64 {
        cell - cell % self.leaf() % self.brick
    }

    /// Where the tile that holds this cell starts.
    pub fn tile_start(&self, cell: u64) -> u64 {
        cell - (cell - self.tile_origin(cell)) % self.tile
    }

    /// The same, with bricks half as long.
    pub fn halved(self) -> Self {
        Self { brick: self.brick.div_ceil(2), ..self }
    }
}

/// The cuts of every axis, and the numbering of bricks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// One for each axis.
    pub cuts: Vec<Cut>,
    /// Bricks on each axis of the array as it was created.
    counts: Vec<u64>,
    /// The axis that varies slowest in brick numbers, so that growing it renumbers nothing.
    pub time_axis: usize,
    /// The number of shards.
    shards: u32,
}

impl Layout {
    /// Chooses bricks of at most `brick_bytes` with the least surface, since only surfaces travel.
    pub fn choose(schema: &Schema, brick_bytes: u64, shards: u32) -> Self {
        let (shape, time_axis) = (schema.region.shape(), schema.time_axis());
        let axes = 0..shape.len();
        // Scans mostly follow time, and stencils the last two of the other axes. Before those comes
        // depth, which is short: a brick of a few levels would have carries nearly its own size.
        let weights = |time: f64, depth: f64, other: f64| -> Vec<f64> {
            let weight = |axis| match (axis + 1..shape.len()).filter(|&a| a != time_axis).count() {
                _ if axis == time_axis => time,
                0 | 1 => 1.0,
                2 => depth,
                _ => other,
            };
            axes.clone().map(weight).collect()
        };

        let whole = |(&chunk, &len): (&u64, &u64)| Cut {
            chunk,
            brick: chunk * len.div_ceil(chunk).next_power_of_two(),
            tile: 0,
        };
        let mut cuts: Vec<Cut> = schema.chunks.iter().zip(&shape).map(whole).collect();
        let extents = |cuts: &[Cut]| -> Vec<u64> {
            cuts.iter().zip(&shape).map(|(cut, &len)| cut.brick.min(len)).collect()
        };
        let brick_weights = weights(8.0, 2.0, 0.125);
        let brick_cells = (brick_bytes / schema.dtype.size() as u64).max(1);
        while let Some(axis) = axis_to_halve(&extents(&cuts), &brick_weights, brick_cells) {
            cuts[axis] = cuts[axis].halved();
        }

        let mut tile = extents(&cuts);
        // An append remakes a tile, so even a thin array's must be a small part of its time.
        tile[time_axis] = tile[time_axis].min(1 << (shape[time_axis] / 512).max(64).ilog2());
        let mut tile_weights = weights(0.5, 1.0 / 32.0, 1.0 / 32.0);
        // Long rows keep vectors full.
        tile_weights[shape.len() - 1] = 4.0;
        while let Some(axis) =
            axis_to_halve(&tile, &tile_weights, TILE_CELLS.min(brick_cells.div_ceil(8)))
        {
            tile[axis] = tile[axis].next_power_of_two() / 2;
        }
        cuts.iter_mut().zip(tile).for_each(|(cut, tile)| cut.tile = tile);

        Self::of_cuts(cuts, &schema.region, time_axis, shards)
    }

    /// The layout that cuts a new array in this way.
    pub fn of_cuts(cuts: Vec<Cut>, region: &Region, time_axis: usize, shards: u32) -> Self {
        let counts = cuts.iter().zip(&region.0).map(|(cut, cells)| cut.bricks(cells).end).collect();
        Self { cuts, counts, time_axis, shards }
    }

    /// Deals whole columns along time, if the array has years of days and enough columns to go round.
    ///
    /// A climatology by day needs every year of a cell, and each brick then needs all of it. With a
    /// column in one shard, neither crosses the network. Columns differ more than bricks do, though,
    /// so nodes are less even.
    pub fn in_columns(mut self, region: &Region) -> Self {
        let (columns, shards) = (self.columns(), u64::from(self.shards));
        let is_long = region.len(self.time_axis) >= YEARS_OF_DAYS;
        if !is_long || self.counts[self.time_axis] == 1 || 8 * columns < 5 * shards {
            return self;
        }
        if columns <= 2 * shards {
            return Self { shards: columns as u32, ..self };
        }
        // Numbers are left unused, so that each brick's is a multiple of the shards above the last.
        let slowest = self.minor_axes().next_back().expect("there are several columns");
        while !self.deals_columns() {
            self.counts[slowest] += 1;
        }
        self
    }

    fn columns(&self) -> u64 {
        self.minor_axes().map(|axis| self.counts[axis]).product()
    }

    /// Whether the bricks of each column along time are in one shard.
    pub fn deals_columns(&self) -> bool {
        self.columns().is_multiple_of(self.shards.into())
    }

    /// Whether it has a number for every brick of a region.
    pub fn numbers(&self, region: &Region) -> bool {
        let positions = self.positions(region);
        self.minor_axes().all(|axis| positions.0[axis].end <= self.counts[axis])
    }

    /// Whether the array had several bricks along an axis when it was created.
    pub(crate) fn is_cut(&self, axis: usize) -> bool {
        self.counts[axis] > 1
    }

    /// Axes from the one that varies fastest in brick numbers, leaving out time.
    pub(crate) fn minor_axes(&self) -> impl DoubleEndedIterator<Item = usize> {
        (0..self.cuts.len()).rev().filter(|&axis| axis != self.time_axis)
    }

    /// The two axes of its *map*, which stencils mostly follow: the last two besides time.
    pub fn map_axes(&self) -> [Option<usize>; 2] {
        [1, 0].map(|nth| self.minor_axes().nth(nth))
    }

    /// The rows of bricks in its map, and the bricks in a row.
    pub fn map_shape(&self) -> [u64; 2] {
        self.map_axes().map(|axis| axis.map_or(1, |axis| self.counts[axis]))
    }

    /// A brick's row of the map, and its place in that.
    pub fn on_map(&self, BrickId(number): BrickId) -> [u64; 2] {
        let [rows, width] = self.map_shape();
        [number / width % rows, number % width]
    }

    /// In how many places on the map the first shard has bricks.
    pub fn columns_in_a_shard(&self, region: &Region) -> u64 {
        let numbers = (0..self.positions(region).cells()).step_by(self.shards as usize);
        BTreeSet::from_iter(numbers.map(|number| self.on_map(BrickId(number)))).len() as u64
    }

    /// The number of the brick at this position in the grid of bricks.
    pub fn brick_at(&self, position: &[u64]) -> BrickId {
        let number = |high, axis: usize| high * self.counts[axis] + position[axis];
        BrickId(self.minor_axes().rev().fold(position[self.time_axis], number))
    }

    /// A brick's position in the grid of bricks.
    pub fn position(&self, BrickId(mut number): BrickId) -> Vec<u64> {
        let mut position = vec![0; self.cuts.len()];
        for axis in self.minor_axes() {
            position[axis] = number % self.counts[axis];
            number /= self.counts[axis];
        }
        position[self.time_axis] = number;
        position
    }

    /// The positions of the bricks that a region touches.
    pub fn positions(&self, region: &Region) -> Region {
        self.cuts.iter().zip(&region.0).map(|(cut, cells)| cut.bricks(cells)).collect()
    }

    /// The bricks that a region touches, in C order.
    pub fn bricks(&self, region: &Region) -> impl Iterator<Item = BrickId> + use<'_> {
        self.positions(region).points().map(|position| self.brick_at(&position))
    }

    /// The cells of a brick that lie within a region.
    pub fn clip(&self, brick: BrickId, within: &Region) -> Option<Region> {
        let cells: Region =
            self.cuts.iter().zip(self.position(brick)).map(|(cut, i)| cut.cells(i)).collect();
        cells.intersect(within)
    }

    /// The number of shards.
    pub fn shard_count(&self) -> u32 {
        self.shards
    }

    /// The shard that a brick belongs to. Dealing in turn balances bytes better than hashing.
    pub fn shard_of(&self, brick: BrickId) -> u32 {
        (brick.0 % u64::from(self.shards)) as u32
    }

    /// A count that differs between a shard's bricks, and between neighbouring shards' first ones.
    pub fn turn_of(&self, brick: BrickId) -> u64 {
        brick.0 / u64::from(self.shards) + u64::from(self.shard_of(brick))
    }

    /// The shards that a region touches.
    pub fn shards(&self, region: &Region) -> BTreeSet<u32> {
        let mut shards = BTreeSet::new();
        // Shards come round again along time: at every step, if whole columns are dealt.
        let (columns, count) = (self.columns(), u64::from(self.shards));
        let mut positions = self.positions(region);
        let steps = &mut positions.0[self.time_axis];
        let period =
            (1..count.min(steps.end - steps.start)).find(|it| it * (columns % count) % count == 0);
        steps.end = period.map_or(steps.end, |period| steps.start + period);
        for position in positions.points() {
            if shards.insert(self.shard_of(self.brick_at(&position)))
                && shards.len() == self.shards as usize
            {
                break;
            }
        }
        shards
    }

    /// The bricks that a region touches, by shard. Each shard's are in C order.
    pub fn deal(&self, region: &Region) -> BTreeMap<u32, Vec<BrickId>> {
        self.deal_to(region, |_| true)
    }

    /// The same for just some of the shards. It takes about as long as those have bricks.
    pub fn deal_to(
        &self,
        region: &Region,
        is_wanted: impl Fn(u32) -> bool,
    ) -> BTreeMap<u32, Vec<BrickId>> {
        let wanted = Vec::from_iter(self.shards(region).into_iter().filter(|&it| is_wanted(it)));
        let (positions, step) = (self.positions(region), u64::from(self.shards));
        let last = self.brick_at(&positions.point(positions.cells() - 1)).0;
        let first = self.brick_at(&positions.start()).0;
        if (last - first) / step * wanted.len() as u64 >= positions.cells() / 2 {
            let mut shards = BTreeMap::from_iter(wanted.into_iter().map(|it| (it, Vec::new())));
            self.visit(region, &mut Vec::new(), 1, &mut |brick, _| {
                shards.entry(self.shard_of(brick)).and_modify(|bricks| bricks.push(brick));
            });
            return shards;
        }
        let list = |shard: u32| {
            let start = first + (u64::from(shard) + step - first % step) % step;
            let numbers = (start..=last).step_by(step as usize).map(BrickId);
            let placed = numbers.map(|brick| (self.position(brick), brick));
            let is_inside =
                |at: &[u64]| positions.0.iter().zip(at).all(|(all, at)| all.contains(at));
            let mut placed = Vec::from_iter(placed.filter(|(position, _)| is_inside(position)));
            placed.sort_unstable();
            (shard, placed.into_iter().map(|(_, brick)| brick).collect())
        };
        wanted.into_iter().map(list).collect()
    }

    /// How many of a region's cells each shard has, of those that have any.
    pub fn cells_by_shard(&self, region: &Region) -> BTreeMap<u32, u64> {
        self.weigh_shards(region, |_| 1)
    }

    /// The same, where each of a brick's cells has a `weight`.
    pub fn weigh_shards(
        &self,
        region: &Region,
        weight: impl Fn(BrickId) -> u64,
    ) -> BTreeMap<u32, u64> {
        let mut shards = vec![0; self.shards as usize];
        self.visit(region, &mut Vec::new(), 1, &mut |brick, cells| {
            shards[self.shard_of(brick) as usize] += cells * weight(brick);
        });
        (0..).zip(shards).filter(|&(_, cells)| cells > 0).collect()
    }

    /// Shows each brick whose position starts with `outer`, and its cells in the region, in C order.
    /// It allocates nothing for a brick, since there may be millions.
    fn visit(
        &self,
        region: &Region,
        outer: &mut Vec<u64>,
        cells: u64,
        see: &mut impl FnMut(BrickId, u64),
    ) {
        let Some((cut, within)) = self.cuts.iter().zip(&region.0).nth(outer.len()) else {
            return see(self.brick_at(outer), cells);
        };
        for place in cut.bricks(within) {
            let Range { start, end } = cut.cells(place);
            outer.push(place);
            self.visit(region, outer, cells * (end.min(within.end) - start.max(within.start)), see);
            outer.pop();
        }
    }

    /// The tiles of `part`, which lies in one brick.
    pub fn tiling(&self, part: &Region) -> Tiling {
        let grid = self
            .cuts
            .iter()
            .zip(&part.0)
            .map(|(cut, cells)| (cut.tile_origin(cells.start), cut.tile));
        Tiling { region: part.clone(), grid: grid.collect() }
    }
}

/// Part of a brick, cut into tiles. A tile has the same position in every part of that brick.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tiling {
    /// The cells.
    pub region: Region,
    /// On each axis, where tile 0 starts and a tile's length.
    grid: Vec<(u64, u64)>,
}

impl Tiling {
    /// A tiling with this [grid](Self::grid), or None if the grid does not cover the region.
    pub fn from_grid(region: Region, grid: Vec<(u64, u64)>) -> Option<Self> {
        let covers = |(&(origin, len), cells): (&(u64, u64), &Range<u64>)| {
            let has_room = cells.end.checked_add(len).is_some();
            len > 0 && origin <= cells.start && cells.start <= cells.end && has_room
        };
        let is_covered = grid.len() == region.0.len() && grid.iter().zip(&region.0).all(covers);
        let cells = |cells: u64, axis: &Range<u64>| cells.checked_mul(axis.end - axis.start + 1);
        let is_sound = is_covered && region.0.iter().try_fold(1, cells).is_some();
        is_sound.then_some(Self { region, grid })
    }

    /// On each axis, where tile 0 starts and a tile's length.
    pub fn grid(&self) -> &[(u64, u64)] {
        &self.grid
    }

    /// The same, but with one tile along this axis and each later one.
    #[must_use]
    pub fn whole_from(&self, axis: usize) -> Self {
        let whole =
            self.region.0[axis..].iter().map(|cells| (cells.start, cells.end - cells.start));
        Self {
            region: self.region.clone(),
            grid: self.grid[..axis].iter().copied().chain(whole).collect(),
        }
    }

    /// The positions of all its tiles. Their C order numbers them.
    pub fn positions(&self) -> Region {
        self.touching(&self.region)
    }

    /// The positions of the tiles that some of its cells touch.
    pub fn touching(&self, cells: &Region) -> Region {
        let axes = self.grid.iter().zip(&cells.0);
        axes.map(|(&(origin, len), cells)| {
            (cells.start - origin) / len..(cells.end - origin).div_ceil(len)
        })
        .collect()
    }

    /// The most cells that one of its tiles can have.
    pub fn largest_tile(&self) -> u64 {
        self.widest().cells()
    }

    /// A box that is as long as its tiles can be on each axis.
    pub fn widest(&self) -> Region {
        self.grid
            .iter()
            .zip(self.region.shape())
            .map(|(&(_, len), cells)| 0..len.min(cells))
            .collect()
    }

    /// The cells on one axis of the tiles at this position on it.
    pub fn span(&self, axis: usize, position: u64) -> Range<u64> {
        let ((origin, len), cells) = (self.grid[axis], &self.region.0[axis]);
        (origin + position * len).max(cells.start)..(origin + (position + 1) * len).min(cells.end)
    }

    /// The cells of the tile at this position.
    pub fn tile(&self, position: &[u64]) -> Region {
        position.iter().enumerate().map(|(axis, &i)| self.span(axis, i)).collect()
    }
}

/// The axis that is longest for its weight, while the box has more than `cells`.
fn axis_to_halve(extents: &[u64], weights: &[f64], cells: u64) -> Option<usize> {
    let length = |axis: usize| extents[axis] as f64 / weights[axis];
    let cuttable = (0..extents.len()).rev().filter(|&axis| extents[axis] > 1);
    let longest = cuttable.max_by(|&a, &b| length(a).total_cmp(&length(b)));
    longest.filter(|_| Region::of_shape(extents).cells() > cells)
}
