//! From an opened task to a pass: which span of time each node must make, and what that takes.

use std::{collections::BTreeMap, ops::Range};

use halocline_core::{Action, Region, Result, Tiling};
use halocline_platform::Account;

use super::{
    marks::Opened,
    pass::{Pass, TileMaker},
    resume::{Checkpoints, Need},
    scan::Lanes,
    schedule::Brief,
    stencil::Windows,
    task::{Part, Supply},
};

/// Ordering this many tiles takes less time than waiting for a turn on a busy core.
const FEW_TILES: u64 = 256;

/// What a pass is for.
pub enum Goal {
    /// These cells of the brick's output, and the total of each scan that may go into a carry.
    Output { cells: Region, is_rerun: bool },
    /// A scan's total.
    Total,
    /// The tiles that touch these boxes, in order along an axis if one is given.
    Tiles(Vec<Region>, Option<usize>),
}

impl Opened {
    /// Fetches what the task's last node still lacks for a goal, and orders the work.
    pub async fn start(self, goal: Goal, account: &Account) -> Result<Pass> {
        let Self { task, mut bricks, mut prefixes, .. } = self;
        let (time, run, brick) = (task.run.layout.time_axis, task.run, task.brick);
        let (&last, part) = task.parts.last_key_value().expect("a task has a part");
        let (boxes, ascending, first_need) = match &goal {
            Goal::Output { cells, .. } => (vec![cells.clone()], None, cells.0[time].clone()),
            Goal::Total => (Vec::new(), None, part.cells.0[time].end - 1..part.cells.0[time].end),
            Goal::Tiles(boxes, axis) => (boxes.clone(), *axis, hull(boxes.iter(), time)),
        };
        let stored_end = bricks.values().map(|it| it.contents().tiling.region.0[time].end).max();
        let mut needs = BTreeMap::from([(last, first_need)]);
        let (mut workers, mut tilings) = (BTreeMap::new(), BTreeMap::new());
        let (mut skipped, mut finished) = (BTreeMap::new(), Vec::new());

        for (index, Part { cells, supply, .. }) in task.parts.into_iter().rev() {
            let (node, tiling) = (&run.formula.nodes[index], run.layout.tiling(&cells));
            let needed = whole_slabs(&tiling, time, needs[&index].clone());
            let mut reads = needed.0[time].clone();
            let worker = match (&node.action, supply) {
                (Action::Gather(gather), _) => {
                    TileMaker::Gather(run.borrow(node, gather, &needed, account).await?)
                }
                (Action::Map(map), _) => TileMaker::Map(map.clone()),
                (Action::Scan(scan), Supply::Carry(carry)) => {
                    let is_finished = match goal {
                        Goal::Output { .. } => !carry.is_apart,
                        _ => index == last && matches!(goal, Goal::Total),
                    };
                    let mut checkpoints = Checkpoints::default();
                    if let Some(prefixes) = prefixes.remove(&index).filter(|_| !scan.reverse) {
                        let need = Need { from: reads.start, stored_end, goal: &goal };
                        checkpoints = run.checkpoints(node, &tiling, &prefixes, need).await;
                    }
                    if is_finished || scan.axis == time {
                        let first = tiling.positions().0[time].start + checkpoints.skipped;
                        reads = tiling.span(time, first).start..cells.0[time].end;
                    }
                    skipped.insert(index, checkpoints.skipped);
                    finished.extend(is_finished.then_some(index));
                    TileMaker::Scan(Lanes::new(&run, index, *scan, &tiling, carry, checkpoints))
                }
                (Action::Stencil(stencil), Supply::Halos(mut halos)) => {
                    let parts = stencil.window(&node.domain, &needed).parts;
                    reads = hull(parts.iter().map(|(part, _)| part), time);
                    if halos.iter().any(|halo| halo.values.is_none()) {
                        halos = run.halos(index, brick, &needed, &reads).await?;
                    }
                    let input = run.formula.nodes[node.inputs[0]].dtype;
                    TileMaker::Stencil(Box::new(Windows::new(stencil.clone(), input, halos)))
                }
                (Action::Reduce(reduce), _) => {
                    TileMaker::Results(run.results(index, reduce, brick, &cells).await?)
                }
                _ => TileMaker::Read(bricks.remove(&index).expect("its brick is open")),
            };
            for &input in &node.inputs {
                let need = needs.entry(input).or_insert(reads.clone());
                *need = need.start.min(reads.start)..need.end.max(reads.end);
            }
            workers.insert(index, worker);
            tilings.insert(index, tiling);
        }

        finished.reverse();
        let local = run.local.clone();
        let tiles: u64 = tilings.values().map(|tiling| tiling.positions().cells()).sum();
        let order = move || {
            let brief = Brief {
                formula: &run.formula,
                time_axis: time,
                tilings: &tilings,
                skipped: &skipped,
                node: last,
                boxes: &boxes,
                ascending,
                finished: &finished,
            };
            let schedule = brief.schedule();
            Pass::new(run, workers, tilings, schedule)
        };
        Ok(if tiles <= FEW_TILES { order() } else { account.compute(local.workers(), order).await })
    }
}

fn hull<'a>(boxes: impl Iterator<Item = &'a Region>, axis: usize) -> Range<u64> {
    let spans = boxes.map(|cells| cells.0[axis].clone());
    spans.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).expect("there is a box")
}

/// The slabs that a span of time touches.
fn whole_slabs(tiling: &Tiling, time: usize, span: Range<u64>) -> Region {
    let cells = tiling.region.intersect(&tiling.region.with(time, span));
    let slabs = tiling.touching(&cells.expect("a node's users need some of it")).0[time].clone();
    let span = tiling.span(time, slabs.start).start..tiling.span(time, slabs.end - 1).end;
    tiling.region.with(time, span)
}
