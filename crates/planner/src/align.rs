//! Shaping the bricks of a stage that moves cells, so that it fetches few tiles twice.
//!
//! A tile that lies on the edge between two bricks is fetched for both. So bricks should be long on
//! the axes where their edges cut through tiles, and may be short on the others.

use std::collections::BTreeSet;

use halocline_core::{Action, Cut, Gather, Layout, Region, Stored, Table};

use crate::graph::{Graph, Id};

/// A stage that takes this many cells for each that it makes is not shaped for the sake of its output.
const SHRINKS: u64 = 4;
/// Any other keeps the shape that suits its output, as far as it then fetches each tile at most so often.
const USUAL_FETCHES: f64 = 2.0;
/// An axis is judged by its first bricks, or its first cells.
const JUDGED: [u64; 2] = [32, 1 << 16];
/// A change is made if it leaves no more than this part of the fetching.
const GAIN: f64 = 0.98;

/// The gathers of one table.
struct Takers<'a> {
    gathers: Vec<&'a Gather>,
    table: &'a Layout,
    /// The cells that they fill, and on each axis how many of those go into one result.
    cells: &'a Region,
    windows: &'a [u64],
}

impl Graph {
    /// Reshapes the bricks of a new grid, and keeps about their number. Its `results` are made from
    /// blocks of an operator's cells, with these lengths.
    pub fn align_grid(&mut self, top: Id, windows: &[u64], results: &Region) {
        let Some((grid, takers)) = self.grids[top].zip(self.takers(top, windows)) else { return };
        let shrinks = takers.gathers[0].project(takers.cells).cells() / SHRINKS >= results.cells();
        let old = self.layout(grid);
        let mut cuts = old.cuts.clone();
        let judged = results.0.iter().zip(&cuts).zip(windows).map(|((all, cut), window)| {
            all.start..all.end.min(all.start + (JUDGED[1] / window).min(JUDGED[0] * cut.brick))
        });
        let judged = Region::from_iter(judged);
        while (shrinks || takers.fetches(&cuts, &judged) > USUAL_FETCHES)
            && let Some(changes) = takers.best_trade(&cuts, &judged)
        {
            changes.into_iter().for_each(|(axis, cut)| cuts[axis] = cut);
        }
        regrow_tiles(&mut cuts, results, tile_cells(&old.cuts, results));
        self.sites[grid].layout = Layout::of_cuts(cuts, results, old.time_axis, old.shard_count());
    }

    /// Those of the largest table below an operator, if each of its axes follows one of its own.
    fn takers<'a>(&'a self, top: Id, windows: &'a [u64]) -> Option<Takers<'a>> {
        let cells = &self.operators[top].wanted;
        let below = self.elementwise_below(top).into_iter();
        let all = Vec::from_iter(below.filter_map(|id| match &self.operators[id].action {
            // The graph begins with a read of each source.
            Action::Gather(
                gather @ Gather {
                    table: Table::Stored(Stored::Source(of) | Stored::Stage(of)), ..
                },
            ) => Some((*of, gather)),
            _ => None,
        }));
        let largest = all.iter().max_by_key(|it| self.operators[it.0].wanted.cells())?.0;
        let gathers = Vec::from_iter(all.iter().filter(|it| it.0 == largest).map(|it| it.1));
        let is_plain = |gather: &&Gather| {
            let axes = Vec::from_iter(gather.axes().flatten());
            gather.axes().eq(gathers[0].axes())
                && BTreeSet::from_iter(&axes).len() == axes.len()
                && gather.indices.iter().all(|index| index.outer().is_none())
        };
        let table = self.layout(self.grids[largest]?);
        gathers.iter().all(is_plain).then_some(Takers {
            gathers: gathers.clone(),
            table,
            cells,
            windows,
        })
    }
}

fn tile_cells(cuts: &[Cut], results: &Region) -> u64 {
    cuts.iter().zip(results.shape()).map(|(cut, len)| cut.tile.min(len)).product()
}

/// Doubles tiles that shorter bricks have cut down, last axis first, while they have at most these cells.
fn regrow_tiles(cuts: &mut [Cut], results: &Region, most: u64) {
    for axis in (0..cuts.len()).rev() {
        while cuts[axis].tile < cuts[axis].brick.min(results.len(axis))
            && 2 * tile_cells(cuts, results) <= most
        {
            cuts[axis].tile = cuts[axis].brick.min(2 * cuts[axis].tile);
        }
    }
}

impl Takers<'_> {
    /// How often a tile is fetched, on average.
    fn fetches(&self, cuts: &[Cut], judged: &Region) -> f64 {
        let along = |(axis, &cut): (usize, &Cut)| {
            let all = judged.0[axis].end;
            let once = self.fetched(axis, Cut { chunk: all, brick: all, ..cut }, judged)?;
            Some(self.fetched(axis, cut, judged)? as f64 / once as f64)
        };
        cuts.iter().enumerate().filter_map(along).product()
    }

    /// An axis on which to halve bricks and one on which to double them, with their new cuts.
    fn best_trade(&self, cuts: &[Cut], judged: &Region) -> Option<[(usize, Cut); 2]> {
        let (mut shorter, mut longer) = (Vec::new(), Vec::new());
        for (axis, &cut) in cuts.iter().enumerate() {
            let Some(now) = self.fetched(axis, cut, judged) else { continue };
            let change = |brick: u64| {
                let cut = Cut { brick, tile: cut.tile.min(brick), ..cut };
                Some((self.fetched(axis, cut, judged)? as f64 / now as f64, (axis, cut)))
            };
            let len = judged.len(axis);
            if cut.brick > 1 && cut.brick < 2 * len {
                shorter.extend(change(cut.halved().brick));
            }
            if cut.brick < len {
                // An odd brick may have been rounded up from the length that would lie on tiles' edges.
                let doubled = match cut.brick < cut.chunk {
                    true => [2 * cut.brick, 2 * cut.brick - 1].map(|it| it.min(cut.chunk)),
                    false => [2 * cut.brick; 2],
                };
                longer.extend(doubled.into_iter().filter(|&it| it > cut.brick).filter_map(change));
            }
        }
        let pairs =
            shorter.iter().flat_map(|a| longer.iter().map(move |b| (a.0 * b.0, [a.1, b.1])));
        let trades = pairs.filter(|(left, [a, b])| a.0 != b.0 && *left <= GAIN);
        trades.min_by(|a, b| a.0.total_cmp(&b.0)).map(|it| it.1)
    }

    /// The tiles that all the bricks of some results fetch, on the table's axis that follows `axis`.
    fn fetched(&self, axis: usize, cut: Cut, results: &Region) -> Option<u64> {
        let own = self.gathers[0].axes().position(|it| it == Some(axis))?;
        let (stored, window, all) = (self.table.cuts[own], self.windows[axis], &results.0[axis]);
        let of_brick = |brick| {
            let made = cut.cells(brick);
            let end = self.cells.0[axis].end.min(made.end.min(all.end) * window);
            let cells = self.cells.with(axis, made.start.max(all.start) * window..end);
            let places = self.gathers.iter().flat_map(|gather| gather.indices[own].places(&cells));
            BTreeSet::from_iter(places.map(|place| stored.tile_start(place))).len() as u64
        };
        Some(cut.bricks(all).map(of_brick).sum())
    }
}
