//! Choosing bricks for stencils whose halos are thick on the grid that they have.
//!
//! Such bricks are long on the axes that the stencils reach along, and one stored tile thick on the
//! others. Each worker fetches a brick's tiles once, with those of its margin, however far the stencils
//! reach. Costs are in bytes of cells that one worker is sent. `journal/wide-halos.md` derives them.

use std::{cmp::Reverse, collections::BTreeSet, iter::successors, ops::Range, slice};

use halocline_core::{
    Action, Cut, Formula, Layout, Links, Operator, Reach, Region, TILE_CELLS, limits,
};

use super::traffic::{self, USUAL_HELD};

/// For each byte of the tiles that are fetched. A worker has some of them on its own disk.
const FETCH: f64 = 0.85;
/// For each byte that one worker reads, and sends to the other two.
const SHARED: f64 = 2.0 / 3.0;
/// The links are worth timing for so many bytes of cells.
const LARGE_BYTES: f64 = (256 << 20) as f64;
/// A new brick may be this many times as large as an old one, which still leaves each node several.
const GROWTH: u64 = 3;
/// The most times that each pair of axes is cut afresh.
const SWEEPS: usize = 4;
/// So many of the bricks along an axis stand for all.
const SAMPLES: u64 = 32;

/// What a byte on the disks costs.
#[derive(Clone, Copy)]
struct Prices {
    /// If it is read for the output, where it is.
    read: f64,
    /// If it is read again for a boundary, by its author and by two witnesses.
    read_again: f64,
    /// If a further stage writes it and reads it back.
    store: f64,
}

/// What would move. Each exchange comes with the size of its input's cell.
#[derive(Clone)]
pub struct Work<'a> {
    pub links: Option<Links>,
    /// Whether its `leaves` are stored with parity.
    pub is_striped: bool,
    pub layout: &'a Layout,
    /// All the cells that exist.
    pub whole: Region,
    /// The size of the largest cell.
    pub cell_bytes: u64,
    /// The arrays that would be gathered, and whether all of those are stored already.
    pub leaves: Vec<&'a Operator>,
    pub reads_stored_cells: bool,
    /// The stencils that would make their own margins.
    pub lowest: Vec<(&'a Operator, usize)>,
    /// The exchanges above those.
    pub upper: Vec<(&'a Operator, usize)>,
    /// The formula that it would be if it stayed, with a read for each of the `leaves`.
    pub in_place: Vec<Operator>,
}

#[derive(PartialEq)]
pub struct Shape {
    pub layout: Layout,
    /// The old bricks with narrower tiles, if the arrays are to be stored in those first. A long window
    /// would otherwise hold too much, or fetch each tile many times.
    pub narrowed: Option<Vec<Cut>>,
}

/// One way to cut one axis.
#[derive(Clone, Copy)]
struct Side {
    cut: Cut,
    /// The cells that all its bricks fetch, for each one that is wanted.
    fetched: f64,
}

impl Work<'_> {
    /// None if the work is best left where it is.
    pub fn best(&self) -> Option<Shape> {
        let reaches = || self.lowest.iter().chain(&self.upper).flat_map(|(it, _)| reaches(it));
        let axes = BTreeSet::from_iter(reaches().map(|reach| reach.axis));
        let width =
            |axis| reaches().filter(move |it| it.axis == axis).map(|it| it.before + it.after);
        // Rims serve a halo of one cell, unless their witnesses would have to be sent the brick.
        let is_wide = axes.iter().any(|&axis| width(axis).sum::<u64>() > 2);
        (is_wide || self.is_striped && self.links.is_some()).then_some(())?;
        let staying = self.cost_of_staying();
        (staying > FETCH * self.bytes()).then_some(())?;
        let ways = [false, true].into_iter().filter(|&is_narrowed| !is_narrowed || axes.len() == 1);
        let found = ways.filter_map(|is_narrowed| self.search(&axes, is_narrowed));
        found.min_by(|a, b| a.0.total_cmp(&b.0)).filter(|it| it.0 < staying).map(|it| it.1)
    }

    /// Whether it is large, and some kind of link would give it another shape than this `usual` one.
    pub fn depends_on_links(&self, usual: Option<&Shape>) -> bool {
        let differs = |links| Self { links: Some(links), ..self.clone() }.best().as_ref() != usual;
        self.bytes() >= LARGE_BYTES && Links::ALL.into_iter().any(differs)
    }

    fn prices(&self) -> Prices {
        let (read, read_again, store) = match self.links {
            Some(Links::Slow) => (0.0, 0.15, 0.4),
            Some(Links::Middling) | None => (0.0, 0.5, 1.3),
            // Workers share both readings, and this is what they are seen to send for that.
            Some(Links::Fast) => (SHARED, 0.3, 1.3),
        };
        match self.is_striped && self.links.is_some() {
            true => Prices { read: SHARED, read_again: SHARED, store },
            false => Prices { read, read_again, store },
        }
    }

    fn bytes(&self) -> f64 {
        self.leaves.iter().map(|it| bytes(it)).sum()
    }

    /// The box that the lowest stencils are to make.
    fn wanted(&self) -> Region {
        let all = self.lowest.iter().map(|(it, _)| it.wanted.clone());
        all.reduce(|a, b| a.hull(&b)).expect("there is a stencil")
    }

    /// What the lowest stencils hold of other bricks.
    fn held(&self, cuts: &[Cut]) -> u64 {
        self.lowest.iter().map(|(it, _)| traffic::held_bytes(it, cuts)).max().unwrap_or(0)
    }

    fn cost_of_staying(&self) -> f64 {
        if self.held(&self.layout.cuts) > 2 * USUAL_HELD {
            return f64::INFINITY;
        }
        let (layout, operators, prices) = (self.layout, self.in_place.clone(), self.prices());
        let formula = Formula { grid: 0, layout: None, operators };
        let cost = |(place, operator): (usize, &Operator)| {
            let size = formula.input_of(place).dtype.size();
            if !self.reads_stored_cells || !formula.makes_own_margins(place, layout) {
                return exchange(operator, size, layout, prices);
            }
            let is_along_time = reaches(operator).iter().all(|it| it.axis == layout.time_axis);
            let is_local = is_along_time && layout.deals_columns();
            traffic::bytes_sent(operator, size, layout)
                * if is_local { prices.read_again.max(prices.read) } else { FETCH }
        };
        let exchanges = formula.operators.iter().enumerate().filter(|(_, it)| it.exchanges());
        prices.read * self.bytes() + exchanges.map(cost).sum::<f64>()
    }

    fn layout_with(&self, sides: &[Side]) -> Layout {
        let cuts = sides.iter().map(|side| side.cut).collect();
        Layout::of_cuts(cuts, &self.whole, self.layout.time_axis, self.layout.shard_count())
    }

    fn cost_of_moving(&self, sides: &[Side], is_narrowed: bool) -> f64 {
        let (layout, prices) = (self.layout_with(sides), self.prices());
        let upper: f64 =
            self.upper.iter().map(|&(it, size)| exchange(it, size, &layout, prices)).sum();
        let unstored = self.leaves.iter().filter(|it| !matches!(it.action, Action::Read(_)));
        let stored = unstored.map(|it| bytes(it)).sum::<f64>()
            + f64::from(u8::from(is_narrowed) + u8::from(upper > 0.0)) * self.bytes();
        let fetched: f64 = sides.iter().map(|side| side.fetched).product();
        FETCH * fetched * self.bytes() + prices.store * stored + upper
    }

    /// The cheapest bricks that fit, and their cost.
    fn search(&self, axes: &BTreeSet<usize>, is_narrowed: bool) -> Option<(f64, Shape)> {
        let (wanted, time) = (self.wanted(), self.layout.time_axis);
        let size = |cuts: &[Cut]| {
            let sides = cuts.iter().zip(wanted.shape()).map(|(cut, len)| cut.brick.min(len));
            sides.fold(self.cell_bytes, u64::saturating_mul)
        };
        let usual = size(&self.layout.cuts);
        let most = usual.saturating_mul(GROWTH).min(limits::BRICK_BYTES);
        let choices = Vec::from_iter(
            (0..wanted.rank()).map(|axis| self.sides(axis, axes.contains(&axis), is_narrowed)),
        );
        // Of bricks that cost the same, the best are near the usual size, and long in time and in rows.
        let rank = |sides: &[Side]| {
            let cuts = Vec::from_iter(sides.iter().map(|side| side.cut));
            let (bytes, last) = (size(&cuts), cuts.len() - 1);
            (bytes <= most && self.held(&cuts) <= USUAL_HELD).then(|| {
                let cost = self.cost_of_moving(sides, is_narrowed) / self.bytes();
                let lengths = [time, last].map(|axis| cuts[axis].brick.min(wanted.len(axis)));
                ((cost * 100.0) as u64, bytes.max(usual) / bytes.min(usual), Reverse(lengths))
            })
        };
        // It starts from the smallest, and cuts two axes afresh for as long as that gains.
        let mut sides = Vec::from_iter(choices.iter().map(|all| all[0]));
        let mut best = rank(&sides)?;
        let cuttable = Vec::from_iter((0..choices.len()).filter(|&axis| choices[axis].len() > 1));
        for _ in 0..SWEEPS {
            let before = best;
            for (a, b) in cuttable.iter().flat_map(|&a| cuttable.iter().map(move |&b| (a, b))) {
                let mut tried = sides.clone();
                for &first in choices[a].iter().filter(|_| a <= b) {
                    for &second in if a == b { slice::from_ref(&first) } else { &choices[b] } {
                        (tried[a], tried[b]) = (first, second);
                        let Some(rank) = rank(&tried) else { break };
                        if rank < best {
                            best = rank;
                            sides.clone_from(&tried);
                        }
                    }
                }
            }
            if best == before {
                break;
            }
        }
        Some((self.cost_of_moving(&sides, is_narrowed), self.shape(&sides, axes, is_narrowed)))
    }

    fn shape(&self, sides: &[Side], axes: &BTreeSet<usize>, is_narrowed: bool) -> Shape {
        let mut layout = self.layout_with(sides);
        let Some(&along) = axes.first().filter(|_| is_narrowed) else {
            return Shape { layout, narrowed: None };
        };
        // Tiles make up in length for what they have lost in width.
        let across = layout.cuts.iter().enumerate().filter(|(axis, _)| *axis != along);
        let face: u64 = across.map(|(axis, cut)| cut.tile.min(self.whole.len(axis))).product();
        let cut = &mut layout.cuts[along];
        cut.tile = cut.tile.max(1 << (TILE_CELLS / face).max(1).ilog2()).min(cut.brick);
        let olds = self.layout.cuts.iter().zip(&layout.cuts);
        let narrowed =
            olds.map(|(&old, new)| Cut { tile: new.tile.min(old.brick), ..old }).collect();
        Shape { layout, narrowed: Some(narrowed) }
    }

    /// The ways to cut an axis, shortest first. None fetches much more than a shorter one.
    fn sides(&self, axis: usize, is_reached: bool, is_narrowed: bool) -> Vec<Side> {
        let old @ Cut { chunk, brick, tile } = self.layout.cuts[axis];
        let longest = if is_reached { self.whole.0[axis].end.max(brick) } else { brick };
        let doubled =
            |first: u64| successors(Some(first), move |&it| (it < longest).then(|| 2 * it));
        let mut lengths = BTreeSet::from_iter(doubled(chunk).chain([brick]));
        // A brick that is not a run of chunks is a piece of one.
        let pieces = [brick, 3 * brick, tile, 1, 3, 5].into_iter().flat_map(doubled);
        lengths.extend(pieces.filter(|&it| it < chunk));
        lengths.retain(|&it| is_reached || it <= brick);
        let reach = |side: fn(&Reach) -> u64| {
            let all = self.lowest.iter().flat_map(|(it, _)| reaches(it));
            all.filter(|it| it.axis == axis).map(side).max().unwrap_or(0)
        };
        let (before, after) = (reach(|it| it.before), reach(|it| it.after));
        let reach = Reach { axis, before, after, periodic: reach(|it| it.periodic.into()) > 0 };
        let (wanted, whole) = (&self.wanted().0[axis], &self.whole.0[axis]);
        let needed = self.leaves.iter().map(|it| it.wanted.len(axis)).max().unwrap_or(1);
        let side = |brick: u64| {
            let cut = Cut { chunk, brick, tile: tile.min(brick) };
            let stored = if is_narrowed { Cut { tile: cut.tile, ..old } } else { old };
            Side { cut, fetched: fetched(stored, cut, reach, wanted, whole) / needed as f64 }
        };
        let mut least = f64::INFINITY;
        let mut is_useful = |it: &Side| {
            least = least.min(it.fetched);
            it.fetched <= least * 1.05 || it.cut.brick == brick
        };
        lengths.into_iter().map(side).filter(|it| is_useful(it)).collect()
    }
}

fn reaches(operator: &Operator) -> &[Reach] {
    if let Action::Stencil(stencil) = &operator.action { &stencil.reaches } else { &[] }
}

fn bytes(operator: &Operator) -> f64 {
    operator.wanted.cells() as f64 * operator.dtype.size() as f64
}

/// The cost of an operator's halos or carries, and of making them.
fn exchange(operator: &Operator, size: usize, layout: &Layout, prices: Prices) -> f64 {
    let share = traffic::summarised(operator, layout);
    if share == 0.0 {
        return 0.0;
    }
    let input = operator.reads().cells() as f64 * size as f64;
    traffic::bytes_sent(operator, size, layout) + prices.read_again * share * input
}

/// On one axis, the cells of the `stored` tiles that the bricks of `cut` and their margins touch.
fn fetched(stored: Cut, cut: Cut, reach: Reach, wanted: &Range<u64>, whole: &Range<u64>) -> f64 {
    let tile = |x: u64| {
        let brick = stored.cells(stored.bricks(&(x..x + 1)).start);
        let start = x - (x - brick.start) % stored.tile;
        start.max(whole.start)..(start + stored.tile).min(brick.end).min(whole.end)
    };
    let one = |brick: u64| {
        let own = cut.cells(brick);
        let own = own.start.max(wanted.start)..own.end.min(wanted.end);
        let room = (own.start - whole.start, whole.end - own.end);
        let first = tile(own.start - reach.before.min(room.0));
        let last = tile(own.end - 1 + reach.after.min(room.1));
        let beyond = [reach.before.saturating_sub(room.0), reach.after.saturating_sub(room.1)];
        let wrapped: u64 = beyond.iter().map(|it| it.next_multiple_of(stored.tile)).sum();
        (last.end - first.start + u64::from(reach.periodic) * wrapped).min(whole.end - whole.start)
    };
    let bricks = cut.bricks(wanted);
    let count = bricks.end - bricks.start;
    // A step that is odd meets each piece of a chunk in turn.
    let samples = Vec::from_iter(bricks.step_by((count / SAMPLES) as usize | 1).map(one));
    samples.iter().sum::<u64>() as f64 * count as f64 / samples.len() as f64
}
