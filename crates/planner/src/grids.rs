//! Layouts for stages whose cells lie on no source's grid.
//!
//! Such a stage fetches all that it reads, and a brick holds its share of that in memory. So bricks
//! are cut by what they take, as well as by what they hold. No layout changes a result.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::replace,
    ops::Range,
};

use halocline_core::{
    Action, Blocks, Cut, Gather, Index, Layout, Operator, Region, Result, Schema, Stored,
    TILE_CELLS, Table, ensure, limits,
};

use crate::graph::{Graph, Id};

/// A brick is cut smaller while that makes it take less of some table, until it takes this much.
const USUAL_TAKE: u64 = 96 << 20;
/// The same for all its gathers together, each of which holds its own tiles.
const USUAL_TAKES: u64 = 2 * USUAL_TAKE;
/// The most that making the inputs of whole lines may hold. Past that they are stored first.
const MOST_HELD: u64 = 384 << 20;
/// The most that a brick of whole lines takes of each input, in bytes and in that input's bricks.
const COLUMN_BYTES: u64 = 256 << 20;
const COLUMN_BRICKS: u64 = 16;
/// The cells of whole lines that a brick, and a tile, are meant to have.
const BRICK_OF_LINES: u64 = 1 << 22;
const TILE_OF_LINES: u64 = 1 << 20;
/// A program's tile has more, since it is quicker the more lines it runs at once.
const TILE_OF_PROGRAM: u64 = 1 << 21;
/// The cells that go into one tile of blocks.
const TILE_OF_BLOCKS: u64 = 2 * TILE_CELLS;

/// How one of a plan's grids is stored.
pub struct Site {
    /// The source whose replicas it uses.
    pub home: usize,
    pub layout: Layout,
}

impl Graph {
    pub fn layout(&self, grid: usize) -> &Layout {
        &self.sites[grid].layout
    }

    /// That of an operator's grid.
    pub fn layout_of(&self, operator: Id) -> &Layout {
        self.layout(self.grids[operator].expect("it has met a stored array"))
    }

    /// Adds a grid for an array that is made from the cells of the grid `from`.
    pub fn add_grid(&mut self, from: usize, schema: &Schema) -> usize {
        let home = self.layout(self.sites[from].home);
        let mut bytes = (schema.bytes() / u64::from(home.shard_count()).max(48)).max(4 << 20);
        let source = &self.operators[self.sites[from].home].domain;
        if home.positions(&Region::of_shape(&source.shape())).cells() > 1 {
            // The cluster may have been told to make small bricks.
            let size = schema.dtype.size() as u64;
            let usual = home.cuts.iter().map(|cut| cut.brick).fold(size, u64::saturating_mul);
            bytes = bytes.min(usual).max(schema.bytes() / 1024);
        }
        let layout = Layout::choose(schema, bytes.min(limits::BRICK_BYTES), 1);
        self.add_cuts(from, layout.cuts, &schema.region, layout.time_axis)
    }

    /// The same, for a grid that is cut in a given way.
    pub fn add_cuts(&mut self, from: usize, cuts: Vec<Cut>, cells: &Region, time: usize) -> usize {
        self.add_layout(from, Layout::of_cuts(cuts, cells, time, self.layout(from).shard_count()))
    }

    /// The same, for one with as many bricks as `from`. Each is in the shard of its counterpart.
    pub fn add_alike(&mut self, from: usize, cuts: Vec<Cut>) -> usize {
        let mut layout = self.layout(from).clone();
        layout.cuts = cuts;
        self.add_layout(from, layout)
    }

    /// The same, for one with any layout that has as many shards.
    pub fn add_layout(&mut self, from: usize, layout: Layout) -> usize {
        self.sites.push(Site { home: self.sites[from].home, layout });
        self.sites.len() - 1
    }

    /// Cuts a new grid's bricks down until none takes too much of the tables below an operator.
    pub fn fit_grid(&mut self, top: Id) {
        let Some(grid) = self.grids[top] else { return };
        let (mut cuts, cells) = (self.layout(grid).cuts.clone(), &self.operators[top].domain);
        let takes = self.takes(&self.elementwise_below(top));
        for take in &takes.0 {
            let mut sides = Vec::from_iter((0..cuts.len()).map(|axis| take.side(axis, cuts[axis])));
            while take.bytes(&sides) > USUAL_TAKE {
                let halves = (0..cuts.len()).map(|axis| {
                    let half = halved(cuts[axis], cells.len(axis));
                    (axis, half, take.side(axis, half))
                });
                // Past the table's own tiles, halving only has more bricks fetch the same.
                let gains = halves.filter(|&(axis, _, side)| 4 * side <= 3 * sides[axis]);
                let Some((axis, half, side)) = gains.max_by_key(|it| sides[it.0]) else { break };
                (cuts[axis], sides[axis]) = (half, side);
            }
        }
        if takes.0.len() > 1 {
            takes.fit(&mut cuts, cells);
        }
        let old = self.layout(grid);
        self.sites[grid].layout = Layout::of_cuts(cuts, cells, old.time_axis, old.shard_count());
    }

    /// Cuts bricks down until a stage's gathers together take little enough. An operator that lies
    /// below blocks comes with their lengths.
    pub fn fit_takes<'a>(
        &'a self,
        stage: impl Iterator<Item = (&'a Operator, Option<&'a Vec<u64>>)>,
        cuts: &mut [Cut],
        cells: &Region,
    ) {
        let take = |(operator, windows): (_, Option<&'a Vec<u64>>)| {
            Some(Take { windows: windows.map_or(&[], |it| it), ..self.take(operator)? })
        };
        Takes(stage.filter_map(take).collect()).fit(cuts, cells);
    }

    /// Whether a brick would hold too much to make these operators, in what it takes of tables and
    /// in the tiles that wait to be used.
    pub fn holds_too_much(&self, tops: &[Id], layout: &Layout) -> bool {
        let below = BTreeSet::from_iter(tops.iter().flat_map(|&top| self.elementwise_below(top)));
        let tile_bytes = |&id: &Id| {
            let Operator { wanted, dtype, .. } = &self.operators[id];
            let sides = layout.cuts.iter().zip(wanted.shape()).map(|(cut, len)| cut.tile.min(len));
            sides.product::<u64>() * dtype.size() as u64
        };
        let (mut waiting, mut most) = (BTreeSet::from_iter(tops.iter().copied()), 0);
        for &id in below.iter().rev() {
            if self.is_elementwise(id) {
                waiting.extend(&self.operators[id].inputs);
            }
            most = waiting.iter().map(tile_bytes).sum::<u64>().max(most);
            waiting.remove(&id);
        }
        let takes = self.takes(&below);
        takes.bytes(&takes.all_sides(&layout.cuts)).saturating_add(most) > MOST_HELD
    }

    /// Refuses a list of places for which one brick would hold too much.
    pub fn check_take(&self, operator: &Operator, layout: &Layout) -> Result<()> {
        let Some(take) = self.take(operator).filter(|it| it.indices.iter().any(Index::is_list))
        else {
            return Ok(());
        };
        let sides = layout.cuts.iter().enumerate().map(|(axis, &cut)| take.side(axis, cut));
        let bytes = take.bytes(&Vec::from_iter(sides));
        ensure!(
            bytes <= limits::TAKEN_BYTES,
            Invalid,
            "an operand's cells are too scattered: each brick would fetch {} MiB, past the limit \
             of {} MiB; store that operand first",
            bytes >> 20,
            limits::TAKEN_BYTES >> 20
        );
        Ok(())
    }

    fn takes(&self, operators: &BTreeSet<Id>) -> Takes<'_> {
        Takes(operators.iter().filter_map(|&id| self.take(&self.operators[id])).collect())
    }

    fn take<'a>(&'a self, operator: &'a Operator) -> Option<Take<'a>> {
        let Action::Gather(Gather { table: Table::Stored(stored), indices }) = &operator.action
        else {
            return None;
        };
        // The graph begins with a read of each source.
        let (Stored::Source(id) | Stored::Stage(id)) = *stored;
        let grid = if matches!(stored, Stored::Source(_)) { id } else { self.grids[id]? };
        let (cuts, whole) = (&self.layout(grid).cuts, self.operators[id].wanted.shape());
        let tile = cuts.iter().zip(whole).map(|(cut, len)| cut.tile.min(len)).collect();
        let (cells, size) = (&operator.wanted, operator.dtype.size() as u64);
        let first = indices.iter().map(|index| index.in_first_run(cells)).collect();
        Some(Take { indices: first, of_all_runs: indices, tile, cells, windows: &[], size })
    }
}

/// A cut with shorter bricks on an axis of this length.
fn halved(cut: Cut, len: u64) -> Cut {
    let mut half = cut.halved();
    while half.brick >= len.max(2) {
        half = half.halved();
    }
    Cut { tile: half.tile.min(half.brick), ..half }
}

/// The same, but shorter by at least a quarter, which a brick that overhangs its axis may not be.
pub fn shorter(cut: Cut, len: u64) -> Cut {
    halved(cut, len - len / 4)
}

/// Cuts for the blocks of some cells, such that a brick takes about one of the bricks of `layout`.
pub fn coarser(layout: &Layout, blocks: &Blocks, results: &Region) -> Vec<Cut> {
    let cut = |(&Cut { chunk, brick, tile }, &window): (&Cut, &u64)| {
        let brick = brick.div_ceil(window);
        let brick = if brick > chunk { chunk << (brick / chunk).ilog2() } else { brick };
        Cut { chunk, brick, tile: tile.div_ceil(window).min(brick) }
    };
    let mut sides =
        Sides(layout.cuts.iter().zip(&blocks.windows).map(cut).zip(results.shape()).collect());
    let most = TILE_OF_BLOCKS / blocks.windows.iter().product::<u64>();
    sides.shrink(most, |cut| &mut cut.tile);
    for axis in (0..results.rank()).rev() {
        while sides.0[axis].0.tile < sides.0[axis].0.brick.min(results.len(axis))
            && 2 * sides.cells(|cut| cut.tile) <= most
        {
            let cut = &mut sides.0[axis].0;
            cut.tile = cut.brick.min(2 * cut.tile);
        }
    }
    sides.0.into_iter().map(|(cut, _)| cut).collect()
}

/// What a gather takes of a stored table, in whole tiles.
struct Take<'a> {
    /// The gather's indices for its first run, and as it has them.
    indices: Vec<Index>,
    of_all_runs: &'a [Index],
    /// The lengths of the table's tiles.
    tile: Vec<u64>,
    cells: &'a Region,
    /// On each axis, how many of those go into one cell of a brick, if they are made into blocks.
    windows: &'a [u64],
    size: u64,
}

impl Take<'_> {
    /// About the most cells that one brick takes, on those of the table's axes that follow `axis`.
    fn side(&self, axis: usize, cut: Cut) -> u64 {
        self.sides(axis, cut).into_iter().max().expect("there is a brick")
    }

    /// The same for each brick along `axis`, or just once if all take as much.
    fn sides(&self, axis: usize, cut: Cut) -> Vec<u64> {
        if cut.brick > 1 && self.of_all_runs.iter().any(|index| index.outer() == Some(axis)) {
            return vec![self.tiles_of_runs(axis, cut.brick).div_ceil(self.tiles_of_runs(axis, 1))];
        }
        let (mut lists, mut cells) = (Vec::new(), 1);
        for (index, &tile) in self.indices.iter().zip(&self.tile) {
            match index {
                Index::Along { axis: own, .. } if *own == axis => {
                    let brick = cut.brick.saturating_mul(*self.windows.get(axis).unwrap_or(&1));
                    return vec![brick.min(self.cells.len(axis)).next_multiple_of(tile)];
                }
                Index::Lookup { axis: own, .. } if *own == axis => {
                    lists.push((index.places(self.cells), tile));
                    cells *= tile;
                }
                _ => {}
            }
        }
        let Some((places, _)) = lists.first() else { return vec![1] };
        let mut by_brick = BTreeMap::<u64, BTreeSet<[u64; limits::DIMS]>>::new();
        for nth in 0..places.len() {
            let x = self.cells.0[axis].start + nth as u64;
            let tile = tile_of(&lists, nth);
            by_brick.entry(cut.bricks(&(x..x + 1)).start).or_default().insert(tile);
        }
        by_brick.values().map(|tiles| cells * tiles.len() as u64).collect()
    }

    /// How many tiles the first `count` runs along `outer` pass through.
    fn tiles_of_runs(&self, outer: usize, count: u64) -> u64 {
        let (runs, mut tiles) = (self.cells.0[outer].clone(), BTreeSet::new());
        for run in runs.take(count as usize).map(|y| self.cells.with(outer, y..y + 1)) {
            let lists = self.of_all_runs.iter().zip(&self.tile).filter(|it| it.0.outer().is_some());
            let lists = Vec::from_iter(lists.map(|(index, &tile)| (index.places(&run), tile)));
            tiles.extend((0..lists[0].0.len()).map(|nth| tile_of(&lists, nth)));
        }
        tiles.len() as u64
    }

    fn bytes(&self, sides: &[u64]) -> u64 {
        let fixed =
            self.indices.iter().zip(&self.tile).filter(|it| matches!(it.0, Index::Fixed(_)));
        fixed.map(|it| it.1).chain(sides).copied().fold(self.size, u64::saturating_mul)
    }
}

/// The tile that has one of some points, given their places and the tiles' length on each axis.
fn tile_of(lists: &[(Vec<u64>, u64)], nth: usize) -> [u64; limits::DIMS] {
    std::array::from_fn(|i| lists.get(i).map_or(0, |it| it.0[nth] / it.1))
}

/// The gathers of one pass.
struct Takes<'a>(Vec<Take<'a>>);

/// Each gather's [sides](Take::sides) along one axis.
type AxisSides = Vec<Vec<u64>>;

impl Takes<'_> {
    fn sides(&self, axis: usize, cut: Cut) -> AxisSides {
        self.0.iter().map(|take| take.sides(axis, cut)).collect()
    }

    fn all_sides(&self, cuts: &[Cut]) -> Vec<AxisSides> {
        cuts.iter().enumerate().map(|(axis, &cut)| self.sides(axis, cut)).collect()
    }

    /// The most that they take together, of the bricks where each takes its most. The parts of a
    /// `concat` do so in different bricks.
    fn bytes(&self, axes: &[AxisSides]) -> u64 {
        let largest = |sides: &[u64]| (0..sides.len()).max_by_key(|&at| sides[at]).unwrap_or(0);
        let worst = |nth: usize| Vec::from_iter(axes.iter().map(|all| largest(&all[nth])));
        let together = |brick: Vec<usize>| {
            let each = self.0.iter().enumerate().map(|(nth, take)| {
                let sides = axes.iter().zip(&brick).map(|(all, at)| all[nth][at % all[nth].len()]);
                take.bytes(&Vec::from_iter(sides))
            });
            each.fold(0, u64::saturating_add)
        };
        let bricks = BTreeSet::from_iter((0..self.0.len()).map(worst));
        bricks.into_iter().map(together).max().unwrap_or(0)
    }

    /// Halves bricks while they take too much, and that saves enough to be worth fetching tiles again.
    fn fit(&self, cuts: &mut [Cut], cells: &Region) {
        let mut axes = self.all_sides(cuts);
        let mut bytes = self.bytes(&axes);
        while bytes > USUAL_TAKES {
            let halves = (0..cuts.len()).map(|axis| {
                let half = shorter(cuts[axis], cells.len(axis));
                let whole = replace(&mut axes[axis], self.sides(axis, half));
                (self.bytes(&axes), axis, half, replace(&mut axes[axis], whole))
            });
            let most = if bytes > 2 * limits::TAKEN_BYTES { bytes - 1 } else { bytes / 4 * 3 };
            let best = halves.filter(|it| it.0 <= most).min_by_key(|it| it.0);
            let Some((less, axis, half, sides)) = best else { break };
            (bytes, cuts[axis], axes[axis]) = (less, half, sides);
        }
    }
}

/// An array's tiles, and the axes along which its lines are needed whole.
pub struct Columns<'a> {
    pub cuts: Vec<Cut>,
    pub cells: Region,
    pub along: &'a [usize],
}

impl Columns<'_> {
    fn line(&self) -> u64 {
        self.along.iter().map(|&axis| self.cells.len(axis)).product()
    }

    fn brick(&self) -> u64 {
        self.cuts.iter().map(|cut| cut.brick).fold(1, u64::saturating_mul)
    }

    /// Cuts on some axes, whose bricks and tiles are the array's tiles.
    fn tiles(&self, axes: &[usize]) -> Sides {
        let cut = |&axis: &usize| {
            let (Cut { brick, tile, .. }, len) = (self.cuts[axis], self.cells.len(axis));
            (Cut { chunk: brick, brick: tile, tile: tile.min(len.next_power_of_two()) }, len)
        };
        Sides(axes.iter().map(cut).collect())
    }

    /// Cuts whose bricks are the array's tiles.
    pub fn of_tiles(&self) -> Vec<Cut> {
        let all = self.tiles(&Vec::from_iter(0..self.cuts.len()));
        all.0.into_iter().map(|(cut, _)| cut).collect()
    }

    /// Cuts with narrower tiles, if too much would come with each line. The array is then stored
    /// with those first, since the only other way to bound memory is to fetch each tile many times.
    pub fn narrowed(&self, across: &[usize], size: u64) -> Option<Vec<Cut>> {
        let (mut face, mut length) = (self.tiles(across), self.tiles(self.along));
        let wide = face.cells(|cut| cut.tile);
        let most = (COLUMN_BYTES / size).min(self.brick().saturating_mul(COLUMN_BRICKS));
        if wide == 1 || self.line() * wide <= most {
            return None;
        }
        face.shrink(most / COLUMN_BRICKS / self.line(), |cut| &mut cut.tile);
        length.0.iter_mut().for_each(|(cut, _)| cut.chunk = cut.brick << 32);
        length.grow(most / 8 / wide);
        length.shrink(TILE_CELLS / face.cells(|cut| cut.tile), |cut| &mut cut.tile);
        let mut cuts = self.cuts.clone();
        for (&axis, (cut, _)) in across.iter().zip(face.0).chain(self.along.iter().zip(length.0)) {
            cuts[axis] = cut;
        }
        Some(cuts)
    }

    /// The most cells of the lines' first axis that a brick is meant to take.
    pub fn most_reach(&self, across: &[usize], size: u64) -> u64 {
        let taken = |&axis: &usize| {
            let (tile, cells) = (self.cuts[axis].tile, &self.cells.0[axis]);
            cells.end.next_multiple_of(tile) - cells.start / tile * tile
        };
        let sides = self.along[1..].iter().map(taken);
        let sides = sides.chain(across.iter().map(|&axis| self.cuts[axis].tile));
        USUAL_TAKE / sides.fold(size, u64::saturating_mul)
    }

    /// The length along that axis of the shortest tile that is worth fetching.
    pub fn least_tile(&self, across: &[usize]) -> u64 {
        let rest = self.tiles(&self.along[1..]).cells(|cut| cut.chunk);
        (TILE_CELLS / 16).div_ceil(rest * self.tiles(across).cells(|cut| cut.tile))
    }

    /// Gives tiles this length along that axis, and makes up for it on the lines' others.
    pub fn shorten(&mut self, across: &[usize], tile: u64) {
        let mut rest = self.tiles(&self.along[1..]);
        rest.grow(TILE_CELLS / tile / self.tiles(across).cells(|cut| cut.tile));
        let tiles = [tile].into_iter().chain(rest.0.iter().map(|(cut, _)| cut.brick));
        self.along.iter().zip(tiles).for_each(|(&axis, tile)| self.cuts[axis].tile = tile);
    }

    /// The cuts across the lines, for a stage that gives each line this many results.
    pub fn face(&self, across: &[usize], results: u64) -> Vec<Cut> {
        let mut face = self.tiles(across);
        face.grow(self.brick().min(BRICK_OF_LINES) / self.line());
        face.shrink(BRICK_OF_LINES / results, |cut| &mut cut.brick);
        face.shrink((TILE_OF_LINES / self.line()).min(TILE_CELLS / results), |cut| &mut cut.tile);
        face.0.into_iter().map(|(cut, _)| cut).collect()
    }

    /// The same for a program, whose `longest` input or output has this many cells in a line.
    pub fn face_of_program(&self, across: &[usize], longest: u64, results: u64) -> Vec<Cut> {
        let mut face = self.tiles(across);
        face.grow(self.brick().min(BRICK_OF_LINES) / longest);
        face.shrink(BRICK_OF_LINES / results, |cut| &mut cut.brick);
        face.shrink((TILE_OF_PROGRAM / longest).min(TILE_CELLS), |cut| &mut cut.tile);
        face.0.into_iter().map(|(cut, _)| cut).collect()
    }

    /// Adds an axis along which the array is repeated, and gives its place.
    pub fn repeat_along(&mut self, cells: Range<u64>) -> usize {
        self.cuts.push(Cut { chunk: 1, brick: cells.end.next_power_of_two(), tile: 1 });
        self.cells.0.push(cells);
        self.cuts.len() - 1
    }
}

/// Cuts along a program's lines. A brick has the `whole` of each axis, and the `results` of this many
/// lines are cut into tiles that can be stored.
pub fn cut_results(lines: u64, whole: &[u64], results: &[u64]) -> Vec<Cut> {
    let cut = |(&len, &tile): (&u64, &u64)| (Cut { chunk: len, brick: len, tile }, tile);
    let mut sides = Sides(whole.iter().zip(results).map(cut).collect());
    sides.shrink(TILE_CELLS / lines, |cut| &mut cut.tile);
    sides.0.into_iter().map(|(cut, _)| cut).collect()
}

/// The cut and the length of each of some axes.
struct Sides(Vec<(Cut, u64)>);

impl Sides {
    fn cells(&self, side: impl Fn(Cut) -> u64) -> u64 {
        self.0.iter().map(|&(cut, len)| side(cut).min(len)).product()
    }

    /// Doubles bricks, last axis first, while they have at most this many cells. Each is one tile.
    fn grow(&mut self, most: u64) {
        for axis in (0..self.0.len()).rev() {
            let end = self.0[axis].0.chunk.min(self.0[axis].1);
            while self.0[axis].0.brick < end && 2 * self.cells(|cut| cut.brick) <= most {
                let cut = &mut self.0[axis].0;
                cut.brick = cut.chunk.min(2 * cut.brick);
                cut.tile = cut.brick;
            }
        }
    }

    /// Halves bricks or tiles, first axis first, until they have at most this many cells, or one.
    fn shrink(&mut self, most: u64, side: fn(&mut Cut) -> &mut u64) {
        for axis in 0..self.0.len() {
            while *side(&mut self.0[axis].0) > 1 && self.cells(|mut cut| *side(&mut cut)) > most {
                let cut = &mut self.0[axis].0;
                *side(cut) = side(cut).div_ceil(2);
                cut.tile = cut.tile.min(cut.brick);
            }
        }
    }
}
