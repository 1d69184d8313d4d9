//! Cutting a reduction's work into *portions*, and adding one portion up.
//!
//! With many groups, a brick's total is as large as the brick. So a column is reduced a few lanes and
//! groups at a time. Each such portion has a tree of its own, with owners of its own.

use std::{
    collections::VecDeque,
    ops::Range,
    task::{Context, Poll},
};

use halocline_core::{Action, Layout, Product, Reduce, Region, Result, error};
use halocline_kernels::{Reducer, Tally};
use halocline_pass::Pass;

use super::{breadth::LEAST_LEAVES, partials};
use crate::{
    wire::{Partial, Portion},
    worker::plan::FormulaPlan,
};

/// A portion has about this many results.
const PORTION_CELLS: u64 = 1 << 17;
/// If each node has whole columns, no totals travel, and it has all the groups while they give this many.
const COLUMN_CELLS: u64 = 1 << 20;
/// It has at least as many groups as this many tiles have steps, because a tile is read again
/// for each portion that it has members of.
const PORTION_TILES: u64 = 4;

/// The passes of one portion whose tiles are on their way, so that no brick starts with a wait.
pub const PASSES_AT_ONCE: usize = 3;

/// A brick asks for this many portions at once, or fewer if their totals would pass these bytes.
const PORTIONS_AT_ONCE: u64 = 8;
const TOTALS_BYTES: u64 = 32 << 20;

/// How many of a brick's portions are under way at once, and the bytes of their totals in one leaf.
pub fn in_flight(
    plan: &FormulaPlan,
    operator: usize,
    reduce: &Reduce,
    cells: &Region,
) -> (usize, u64) {
    let (layout, reads) = (plan.layout(), plan.operator(operator).reads());
    let portions = divide(plan, operator, reduce.axis, cells);
    let results = portions.iter().map(|(_, boxes)| boxes.iter().map(Region::cells).sum());
    let totals = layout.positions(&reads).len(reduce.axis).min(LEAST_LEAVES);
    let size = partials::reducer(plan, operator, reduce).total_size().max(1);
    let each = results.fold(1, u64::max) * size;
    let count =
        (TOTALS_BYTES / (each * totals)).clamp(1, PORTIONS_AT_ONCE.min(portions.len() as u64));
    (count as usize, count * each)
}

/// A portion's lanes, by their numbers in a brick, and its groups.
pub fn ranges(portion: Portion) -> Result<(Range<usize>, Range<u32>)> {
    match portion {
        Portion::Lanes { lanes, groups } => Ok((lanes.0..lanes.1, groups.0..groups.1)),
        Portion::All | Portion::Hash { .. } => {
            Err(error!(Internal, "only lanes have totals and results"))
        }
    }
}

/// Part of a brick, cut into lines of tiles along an axis.
pub fn lanes(layout: &Layout, axis: usize, cells: &Region) -> Vec<Region> {
    let tiling = layout.tiling(cells);
    let first = tiling.positions().0[axis].start;
    let positions = tiling.positions().with(axis, first..first + 1).points();
    positions.map(|it| tiling.tile(&it).with(axis, cells.0[axis].clone())).collect()
}

/// The portions of the results in `cells`, each with the box of results of each of its lanes.
pub fn divide(
    plan: &FormulaPlan,
    operator: usize,
    axis: usize,
    cells: &Region,
) -> Vec<(Portion, Vec<Region>)> {
    let (layout, this) = (plan.layout(), plan.operator(operator));
    let (lanes, along) = (lanes(layout, axis, cells), &cells.0[axis]);
    let cross_section = lanes.iter().map(|lane| lane.cells() / lane.len(axis)).fold(1, u64::max);
    let is_local = axis == layout.time_axis && layout.deals_columns()
        || plan.formula().layout.is_some() && layout.positions(&this.reads()).len(axis) == 1;
    let most_cells = if is_local { COLUMN_CELLS } else { PORTION_CELLS };
    let most_groups = (most_cells / cross_section).max(PORTION_TILES * layout.cuts[axis].tile);
    let groups_each = cells.len(axis).div_ceil(cells.len(axis).div_ceil(most_groups));
    let is_product = matches!(plan.formula().input_of(operator).action, Action::Product(_));
    let most_results = if is_product { Product::RESULTS } else { PORTION_CELLS };
    let lanes_each = (most_results / (cross_section * groups_each)).max(1) as usize;
    let origin = this.domain.0[axis].start;
    let mut portions = Vec::new();
    for first in (0..lanes.len()).step_by(lanes_each) {
        let last = lanes.len().min(first + lanes_each);
        for start in along.clone().step_by(groups_each as usize) {
            let end = along.end.min(start + groups_each);
            let boxes = lanes[first..last].iter().map(|lane| lane.with(axis, start..end)).collect();
            let groups = ((start - origin) as u32, (end - origin) as u32);
            portions.push((Portion::Lanes { lanes: (first, last), groups }, boxes));
        }
    }
    portions
}

/// A portion's total in the making, over bricks that follow each other along the axis.
pub struct Adding {
    reducer: Reducer,
    /// How many inputs it has, and the tiles so far of several at one position.
    inputs: usize,
    waiting: Vec<u8>,
    axis: usize,
    /// The portion's lanes, through all the bricks so far.
    lanes: Vec<Region>,
    groups: Range<u32>,
    seed: Option<Partial>,
    passes: VecDeque<Pass>,
    /// One for each lane, from the first step until the last.
    tallies: Vec<Tally>,
    totals: Vec<Vec<u8>>,
}

impl Adding {
    /// `lanes` are the portion's lanes in the first brick.
    pub fn new(
        reducer: Reducer,
        inputs: usize,
        axis: usize,
        lanes: Vec<Region>,
        groups: Range<u32>,
        seed: Option<Partial>,
    ) -> Self {
        let (passes, tallies, totals) = (VecDeque::new(), Vec::new(), Vec::new());
        Self {
            reducer,
            inputs,
            waiting: Vec::new(),
            axis,
            lanes,
            groups,
            seed,
            passes,
            tallies,
            totals,
        }
    }

    /// Extends the lanes through a brick, and gives the boxes of it that have members of the groups.
    pub fn extend(&mut self, layout: &Layout, cells: &Region) -> Vec<Region> {
        let (axis, tiling) = (self.axis, layout.tiling(cells));
        let spans = tiling.positions().0[axis].clone().map(|it| tiling.span(axis, it));
        let spans: Vec<_> = spans.filter(|it| self.reducer.has_members(it, &self.groups)).collect();
        let mut boxes = Vec::new();
        for lane in &mut self.lanes {
            lane.0[axis].end = cells.0[axis].end;
            boxes.extend(spans.iter().map(|span| lane.with(axis, span.clone())));
        }
        Region::coalesce(boxes)
    }

    /// Adds the pass that delivers the boxes of the latest brick, in order along the axis.
    pub fn push(&mut self, pass: Pass) {
        self.passes.push_back(pass);
    }

    /// About the most that its tallies take: the total, and as much again for unfinished subtrees.
    pub fn tally_bytes(&self) -> u64 {
        let columns: u64 = self.lanes.iter().map(|lane| lane.cells() / lane.len(self.axis)).sum();
        2 * columns * self.groups.len() as u64 * self.reducer.total_size()
    }

    pub fn passes(&self) -> impl Iterator<Item = &Pass> {
        self.passes.iter()
    }

    /// See [`Pass::poll_ready`].
    pub fn poll_ready(&mut self, context: &mut Context) -> Poll<Result<()>> {
        self.passes.iter_mut().take(PASSES_AT_ONCE).skip(1).for_each(|pass| pass.begin(context));
        self.passes.front_mut().map_or(Poll::Ready(Ok(())), |pass| pass.poll_ready(context))
    }

    /// Does about one tile's work, and says whether any is left.
    pub fn advance(&mut self) -> Result<bool> {
        let Self { reducer, inputs, waiting, axis, lanes, groups, seed, passes, tallies, totals } =
            self;
        for (number, lane) in lanes.iter().enumerate().skip(tallies.len()) {
            let seed = seed.as_ref().map(|seed| &seed.lanes[number][..]);
            tallies.push(reducer.lane(lane, groups.clone(), seed));
        }
        let Some(pass) = passes.front_mut() else {
            totals.extend(tallies.drain(..).map(Tally::finish));
            return Ok(false);
        };
        let across = |cells: &Region| cells.with(*axis, 0..0).start();
        let has_more = pass.advance(|_, tile| {
            let lane = lanes.binary_search_by_key(&across(&tile.region), across);
            let tally = &mut tallies[lane.expect("the tile is in a lane")];
            if *inputs == 1 {
                return tally.feed(&tile.region, &tile.cells);
            }
            waiting.extend_from_slice(&tile.cells);
            if waiting.len() == *inputs * tile.cells.len() {
                tally.feed(&tile.region, waiting);
                waiting.clear();
            }
        })?;
        if !has_more {
            passes.pop_front();
        }
        Ok(true)
    }

    /// Each lane's total, once nothing is left to do.
    pub fn into_totals(self) -> Vec<Vec<u8>> {
        assert_eq!(self.totals.len(), self.lanes.len(), "every lane has ended");
        self.totals
    }
}
