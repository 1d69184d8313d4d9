//! Cutting bricks down until all that one of them holds fits in a node's memory.
//!
//! A grid keeps its coordinates and its chunks, so its cells are the same.

use std::collections::{BTreeMap, BTreeSet};

use halocline_core::{Action, Cut, Gather, Layout, Operator, Region};

use super::{cut, traffic};
use crate::{
    graph::{Graph, Id},
    grids::shorter,
};

/// Halos and carries of more than this are cut down to [`traffic::USUAL_HELD`]. Less is not worth
/// a copy of the source.
const MOST_HELD: u64 = 2 * traffic::USUAL_HELD;

/// Gives each grid bricks that suit all its stages, which end at the `stored` operators. A source's
/// own bricks cannot change, so its stages move to a new grid.
pub fn fit(graph: &mut Graph, operators: &mut BTreeMap<Id, Operator>, stored: &mut Vec<Id>) {
    for mut grid in BTreeSet::from_iter(stored.iter().filter_map(|&id| graph.grids[id])) {
        let is_stored = |id: Id| stored.binary_search(&id).is_ok();
        let computed = |&root: &Id| {
            let members = cut::below(operators, root, is_stored).into_iter();
            Vec::from_iter(members.filter(|&id| id == root || !is_stored(id)))
        };
        let roots = stored.iter().filter(|&&id| graph.grids[id] == Some(grid));
        let stages = Vec::from_iter(roots.map(computed));
        let all = || stages.iter().flatten().map(|id| &operators[id]);
        // Whole lines cannot be cut, and their grid was made to fit.
        if all().any(|it| matches!(it.action, Action::Lines(_))) {
            continue;
        }
        let finer = super::finer(graph, operators);
        let own = stages.iter().flatten().filter(|id| !finer.contains_key(id));
        let cells = own.map(|id| operators[id].wanted.clone()).reduce(|a, b| a.hull(&b));
        let cells = cells.expect("a stage has an operator");
        let fitted = |graph: &Graph, operators: &BTreeMap<Id, Operator>, grid| {
            let mut cuts = graph.layout(grid).cuts.clone();
            // A cut for one stage can give another a halo or a carry.
            loop {
                let before = cuts.clone();
                for stage in &stages {
                    let stage = stage.iter().map(|id| (&operators[id], finer.get(id)));
                    fit_exchanges(&Vec::from_iter(stage.clone().map(|it| it.0)), &mut cuts, &cells);
                    graph.fit_takes(stage, &mut cuts, &cells);
                }
                if cuts == before {
                    return cuts;
                }
            }
        };
        let usual = graph.layout(grid).clone();
        let mut cuts = fitted(graph, operators, grid);
        if cuts == usual.cuts {
            continue;
        }
        if graph.sites[grid].home == grid {
            let (source, has_exchanges) = (grid, all().any(Operator::exchanges));
            grid = graph.add_alike(source, cuts);
            for &id in stages.iter().flatten() {
                graph.grids[id] = Some(grid);
            }
            // The graph begins with a read of each source.
            if let Some(Operator { action, .. }) = operators.get_mut(&source)
                && let Action::Read(table) = *action
            {
                *action = Action::Gather(Gather::in_place(table, cells.rank()));
                // Each total and boundary would otherwise fetch its cells again.
                if let (true, Err(at)) = (has_exchanges, stored.binary_search(&source)) {
                    stored.insert(at, source);
                }
            }
            cuts = fitted(graph, operators, grid);
        }
        graph.sites[grid].layout =
            Layout::of_cuts(cuts, &cells, usual.time_axis, usual.shard_count());
    }
}

/// Halves bricks while these operators hold too much for one, and that saves enough.
fn fit_exchanges(operators: &[&Operator], cuts: &mut Vec<Cut>, cells: &Region) {
    let held = |cuts: &[Cut]| {
        operators.iter().map(|it| traffic::held_bytes(it, cuts)).fold(0, u64::saturating_add)
    };
    let mut bytes = held(cuts);
    if bytes <= MOST_HELD {
        return;
    }
    while bytes > traffic::USUAL_HELD {
        let halves = (0..cuts.len()).map(|axis| {
            let mut half = cuts.clone();
            half[axis] = shorter(cuts[axis], cells.len(axis));
            // A tile that is cut is fetched once for each piece.
            (half[axis].tile < cuts[axis].tile, held(&half), half)
        });
        let gains = halves.filter(|it| it.1 <= bytes / 4 * 3);
        let Some((_, less, half)) = gains.min_by_key(|it| (it.0, it.1)) else { break };
        (bytes, *cuts) = (less, half);
    }
}
