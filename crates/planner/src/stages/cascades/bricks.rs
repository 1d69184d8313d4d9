//! Choosing a cascade's bricks. One is computed all at once, so memory bounds it. Within that it is wide
//! in the plane, for its margin's sake, and about one stored tile thick.

use halocline_core::{Action, Cascade, Cut, Layout, Operator, Reach, Region};
use halocline_kernels::CascadeKernel;

use crate::grids::shorter;

/// The most that a brick holds: its inputs, its result, and the rows of one slice.
/// With the tiles that arrive, that fits the least node. More would suit wide margins: see
/// `journal/cascades.md`.
const MOST_BYTES: f64 = (36 << 20) as f64;
/// About the cells of a slice that this leaves room for.
const SLICE_CELLS: f64 = 4e5;
/// In nanoseconds: one cell of one layer, and one byte that is fetched and decoded.
const LAYER: f64 = 1.0;
const FETCH: f64 = 1.5;
/// Bricks are cut further, until each shard has some, while that costs no more than this much again.
const SPREADING: f64 = 0.15;
/// A brick is not cut for that if it takes fewer nanoseconds.
const LEAST_WORK: f64 = 2e7;

/// The most cells that a margin should have on one axis. None if a slice can be the whole plane.
pub fn widest_margin(reaches: &[Reach], domain: &Region) -> Option<u64> {
    let mut lengths = Vec::from_iter(reaches.iter().map(|it| domain.len(it.axis)));
    lengths.sort_unstable();
    let mut cells = SLICE_CELLS;
    for (nth, &len) in lengths.iter().enumerate() {
        // A root in floats could differ between the nodes that check a plan.
        let fits = |side: &u64| side.pow((lengths.len() - nth) as u32) as f64 <= cells;
        let side = (1..=len).take_while(fits).last().unwrap_or(1);
        if side < len {
            return Some(side / 3);
        }
        cells /= len as f64;
    }
    None
}

/// The layout for a cascade that is to make an operator's wanted cells. They lay on the `old` one.
pub fn choose(cascade: &Cascade, top: &Operator, inputs: &[Operator], old: &Layout) -> Layout {
    let types = Vec::from_iter(inputs.iter().map(|it| it.dtype));
    let cell_bytes = CascadeKernel::cell_bytes(cascade, &types) as f64;
    let work = Work { cascade, top, inputs, old, cell_bytes };
    let mut cuts = old.cuts.clone();
    for axis in cascade.plane() {
        let chunks = top.domain.0[axis].end.div_ceil(cuts[axis].chunk).next_power_of_two();
        cuts[axis].brick = chunks * cuts[axis].chunk;
    }
    // The cluster may have been told to make small bricks.
    let is_cut = old.positions(&top.domain).cells() > 1;
    let most_cells = if is_cut { 4 * work.brick(&old.cuts).cells() } else { u64::MAX };
    while work.weigh(&cuts).bytes > MOST_BYTES || work.brick(&cuts).cells() > most_cells {
        let Some(smaller) = work.smaller(&cuts) else { break };
        cuts = smaller;
    }
    let (all, least) = (top.wanted.cells() as f64, work.weigh(&cuts).time);
    while let Some(smaller) = work.smaller(&cuts) {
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
    /// For each cell of a slice.
    cell_bytes: f64,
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
        let mut time = cells(&frame) * self.cascade.layers.len() as f64 * LAYER;
        let mut bytes = slice * self.cell_bytes + cells(&brick) * self.top.dtype.size() as f64;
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

    /// These cuts with shorter bricks on the axis where that costs the least for the memory that it saves.
    fn smaller(&self, cuts: &[Cut]) -> Option<Vec<Cut>> {
        let (before, brick) = (self.weigh(cuts), self.brick(cuts));
        let cut = |axis: usize| {
            let mut cuts = cuts.to_vec();
            cuts[axis] = Cut { tile: cuts[axis].tile, ..shorter(cuts[axis], brick.len(axis)) };
            let after = self.weigh(&cuts);
            let saving = (1.0 - after.bytes / before.bytes).max(1e-6);
            ((after.time / before.time - 0.999) / saving, cuts)
        };
        let all = (0..cuts.len()).filter(|&axis| brick.len(axis) > 1).map(cut);
        all.min_by(|a, b| a.0.total_cmp(&b.0)).map(|it| it.1)
    }
}
