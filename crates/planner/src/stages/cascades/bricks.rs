//! Choosing a cascade's bricks. One is computed all at once, so memory bounds it. Within that it is wide
//! in the plane, for its margin's sake, and about one stored tile thick.

use std::collections::BTreeSet;

use halocline_core::{Action, Cascade, Cut, Layout, Operator, Reach, Region};
use halocline_kernels::CascadeKernel;

use crate::grids::shorter;

/// The most that a brick holds: its inputs, its result, and the rows of one slice.
/// With the tiles that arrive, that fits the least node. More would suit wide margins: see
/// `journal/cascades.md`.
pub const MOST_BYTES: f64 = (36 << 20) as f64;
/// In nanoseconds: one cell of one layer, and one byte that is fetched and decoded.
pub const LAYER: f64 = 1.0;
const FETCH: f64 = 1.5;
/// The same for each cell of a slice, to prepare the kernel for a brick.
const PREPARE: f64 = 30.0;
/// Bricks are cut further, until each shard has some, while that costs no more than this much again.
const SPREADING: f64 = 0.15;
/// A brick is not cut for that if it takes fewer nanoseconds.
const LEAST_WORK: f64 = 2e7;

/// The layout for a cascade that is to make an operator's wanted cells. They lay on the `old` one.
pub fn choose(cascade: &Cascade, top: &Operator, inputs: &[Operator], old: &Layout) -> Layout {
    let types = Vec::from_iter(inputs.iter().map(|it| it.dtype));
    let cell_bytes = [false, true].map(|it| CascadeKernel::cell_bytes(cascade, &types, it) as f64);
    let work = Work { cascade, top, inputs, old, cell_bytes };
    let mut cuts = old.cuts.clone();
    for axis in cascade.plane() {
        let chunks = top.domain.0[axis].end.div_ceil(cuts[axis].chunk).next_power_of_two();
        cuts[axis].brick = chunks * cuts[axis].chunk;
    }
    // The cluster may have been told to make small bricks.
    let is_cut = old.positions(&top.domain).cells() > 1;
    let most_cells = if is_cut { 4 * work.brick(&old.cuts).cells() } else { u64::MAX };
    let mut cuts = work.cheapest(cuts, most_cells);
    let (all, least) = (top.wanted.cells() as f64, work.weigh(&cuts).time);
    while let Some(smaller) = work.smaller(&cuts, 0..cuts.len()) {
        let (time, cells) = (work.weigh(&smaller).time, work.brick(&smaller).cells() as f64);
        let has_enough = all / cells > 2.0 * f64::from(old.shard_count());
        let is_small = has_enough || time * cells < LEAST_WORK;
        if is_small || time > least * (1.0 + SPREADING) {
            break;
        }
        cuts = smaller;
    }
    // Tiles make up in the plane for any thickness that they lose.
    let tile = |cuts: &[Cut]| cuts.iter().map(|it| it.tile).product::<u64>();
    cuts.iter_mut().for_each(|cut| cut.tile = cut.tile.min(cut.brick));
    for axis in cascade.plane().into_iter().rev() {
        while 2 * tile(&cuts) <= tile(&old.cuts) && 2 * cuts[axis].tile <= cuts[axis].brick {
            cuts[axis].tile *= 2;
        }
    }
    Layout::of_cuts(cuts, &top.domain, old.time_axis, old.shard_count())
}

struct Work<'a> {
    cascade: &'a Cascade,
    top: &'a Operator,
    inputs: &'a [Operator],
    old: &'a Layout,
    /// For each cell of a slice, in a brick of several and in a brick of one.
    cell_bytes: [f64; 2],
}

struct Weight {
    /// For each cell of the result.
    time: f64,
    /// For one brick.
    bytes: f64,
}

impl Work<'_> {
    fn brick(&self, cuts: &[Cut]) -> Region {
        cuts.iter().zip(self.top.wanted.shape()).map(|(cut, len)| 0..cut.brick.min(len)).collect()
    }

    fn weigh(&self, cuts: &[Cut]) -> Weight {
        let (brick, joined) = (self.brick(cuts), self.cascade.joined_axes());
        let (sliced, mut frame) = (self.cascade.sliced_axes(&brick), brick.clone());
        // Beyond a face lie other faces.
        let has_faces = joined.len() > 2;
        for &Reach { axis, before, after, .. } in &self.cascade.reaches {
            let laps = if has_faces && joined.contains(&axis) { 3 } else { 1 };
            frame.0[axis].end =
                (brick.len(axis) + before + after).min(laps * self.top.domain.len(axis));
        }
        let cells = |region: &Region| region.shape().iter().map(|&it| it as f64).product::<f64>();
        let slice = cells(&frame) / sliced.iter().map(|&it| brick.len(it) as f64).product::<f64>();
        // On the slice's first axis, the layers need half of the margin on average.
        let first = (0..frame.rank()).find(|axis| !sliced.contains(axis) && frame.len(*axis) > 1);
        let share = first.map_or(1.0, |it| 0.5 + 0.5 * brick.len(it) as f64 / frame.len(it) as f64);
        let mut time =
            share * cells(&frame) * self.cascade.layers.len() as f64 * LAYER + slice * PREPARE;
        let cell_bytes = self.cell_bytes[usize::from(sliced.iter().all(|&it| brick.len(it) == 1))];
        let mut bytes = slice * cell_bytes + cells(&brick) * self.top.dtype.size() as f64;
        for Operator { action, dtype, .. } in self.inputs {
            let Action::Gather(gather) = action else { unreachable!("a cascade takes gathers") };
            let (own, size) = (cells(&gather.distinct(&frame, &sliced)), dtype.size() as f64);
            bytes += if own > slice { own * size } else { 0.0 };
            let in_tiles = |axis: usize| {
                let (tile, len) = (self.old.cuts[axis].tile, frame.len(axis));
                let beyond = u64::from(len > brick.len(axis)) * tile;
                (len.max(tile) + beyond).min(self.top.domain.len(axis).max(len)) as f64
            };
            time += gather.axes().flatten().map(in_tiles).product::<f64>() * size * FETCH;
        }
        Weight { time: time / cells(&brick), bytes }
    }

    /// The cheapest of the largest bricks that fit, and that lie within these.
    fn cheapest(&self, whole: Vec<Cut>, most_cells: u64) -> Vec<Cut> {
        let (plane, rank) = (self.cascade.plane(), whole.len());
        let (mut open, mut seen, mut fitting) = (vec![whole], BTreeSet::new(), Vec::new());
        while let Some(cuts) = open.pop() {
            let (brick, weight) = (self.brick(&cuts), self.weigh(&cuts));
            if brick.cells() == 1 || (weight.bytes <= MOST_BYTES && brick.cells() <= most_cells) {
                fitting.push((weight.time, cuts));
                continue;
            }
            // Only the plane's axes are tried in every order.
            let thinner = self.smaller(&cuts, (0..rank).filter(|axis| !plane.contains(axis)));
            let narrower = plane.iter().filter_map(|&axis| self.shorter(&cuts, axis));
            open.extend(narrower.chain(thinner).filter(|it| seen.insert(self.brick(it).shape())));
        }
        fitting.into_iter().min_by(|a, b| a.0.total_cmp(&b.0)).expect("one cell fits").1
    }

    /// These cuts with shorter bricks on one axis, if they can be.
    fn shorter(&self, cuts: &[Cut], axis: usize) -> Option<Vec<Cut>> {
        let (len, mut cuts) = (self.brick(cuts).len(axis), cuts.to_vec());
        (len > 1).then(|| {
            cuts[axis] = Cut { tile: cuts[axis].tile, ..shorter(cuts[axis], len) };
            cuts
        })
    }

    /// The same, on whichever of some axes that costs the least for the memory that it saves.
    fn smaller(&self, cuts: &[Cut], axes: impl Iterator<Item = usize>) -> Option<Vec<Cut>> {
        let before = self.weigh(cuts);
        let price = |cuts: Vec<Cut>| {
            let after = self.weigh(&cuts);
            let saving = (1.0 - after.bytes / before.bytes).max(1e-6);
            ((after.time / before.time - 0.999) / saving, cuts)
        };
        let all = axes.filter_map(|axis| self.shorter(cuts, axis)).map(price);
        all.min_by(|a, b| a.0.total_cmp(&b.0)).map(|it| it.1)
    }
}
