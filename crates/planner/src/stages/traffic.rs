//! What an operator needs of other bricks, estimated from one whole brick.

use halocline_core::{
    Action, Cut, Layout, Operator, Reach, Recur, Region, Result, Scan, ScanKind, Stencil,
    StencilKind, Table, ensure, limits,
};

use crate::graph::Graph;

/// Bytes of one cell of a carry or a total.
const TOTAL_BYTES: f64 = 8.0;
/// The most that a stage's exchanges are meant to hold for one brick. A node may hold that three
/// times over: for its output, for a total or a boundary, and as a witness.
pub const USUAL_HELD: u64 = 64 << 20;

/// The lengths of a whole brick, clipped to a region.
fn brick(cuts: &[Cut], region: &Region) -> Region {
    let clipped = region.0.iter().zip(cuts);
    clipped.map(|(range, cut)| range.start..range.end.min(range.start + cut.brick)).collect()
}

/// The cells of other bricks that one brick of a stencil takes.
fn halo_cells(reaches: &[Reach], reads: &Region, cuts: &[Cut]) -> u64 {
    let inner = brick(cuts, reads);
    let mut outer = inner.shape();
    for &Reach { axis, before, after, .. } in reaches {
        outer[axis] = reads.len(axis).min(outer[axis] + before + after);
    }
    Region::of_shape(&outer).cells() - inner.cells()
}

/// The same for any stencil. A shift takes no more cells than it makes.
fn taken_cells(stencil: &Stencil, reads: &Region, cuts: &[Cut]) -> u64 {
    let halo = halo_cells(&stencil.reaches, reads, cuts);
    match stencil.kind {
        StencilKind::Shift { .. } => halo.min(brick(cuts, reads).cells()),
        _ => halo,
    }
}

/// Whether a stencil of floats sends little: no more than a few scans do, or a small part of a brick.
pub fn has_thin_halo(reach: Reach, reads: &Region, layout: &Layout) -> bool {
    let (halo, brick) = (halo_cells(&[reach], reads, &layout.cuts), brick(&layout.cuts, reads));
    let face = brick.cells() / brick.len(reach.axis);
    halo <= (8 * face).max(brick.cells() / 8) && has_room(&[reach], reads, layout)
}

/// Whether a stencil's halo fits in a stage, whatever its type.
pub fn has_room(reaches: &[Reach], reads: &Region, layout: &Layout) -> bool {
    halo_cells(reaches, reads, &layout.cuts) <= USUAL_HELD / size_of::<f64>() as u64
}

/// What one tile holds of a rolling window that goes round its axis more than once, or that has
/// several axes, and so is padded beyond their edges.
fn unrolled_bytes(stencil: &Stencil, reads: &Region, layout: &Layout) -> u64 {
    let Reach { axis, before, after, periodic } = stencil.reaches[0];
    let laps = periodic && before + after > reads.len(axis);
    let across = (0..reads.rank()).filter(|&other| other != axis);
    let face: u64 = across.map(|other| layout.cuts[other].tile.min(reads.len(other))).product();
    match stencil.plain().kind {
        StencilKind::Variance(_) | StencilKind::Run { .. } if stencil.reaches.len() > 1 => {
            let side = |axis: usize| {
                let reach = stencil.reaches.iter().find(|reach| reach.axis == axis);
                let margin = reach.map_or(0, |reach| reach.before + reach.after);
                layout.cuts[axis].tile.min(reads.len(axis)) + margin
            };
            (0..reads.rank()).map(side).product::<u64>() * size_of::<f64>() as u64
        }
        StencilKind::Rolling { .. } | StencilKind::Variance(_) | StencilKind::Run { .. }
            if laps =>
        {
            face * (before + after) * size_of::<f64>() as u64
        }
        _ => 0,
    }
}

/// Refuses a window that is too wide for the array's bricks.
pub fn check_halo(operator: &Operator, graph: &Graph, layout: &Layout) -> Result<()> {
    let Action::Stencil(stencil) = &operator.action else { return Ok(()) };
    let size = graph.operators[operator.inputs[0]].dtype.size() as u64;
    let bytes = taken_cells(stencil, &operator.reads(), &layout.cuts).saturating_mul(size);
    let bytes = bytes.max(unrolled_bytes(stencil, &operator.reads(), layout));
    ensure!(
        bytes <= limits::HALO_BYTES,
        Invalid,
        "the window is too wide for this array: each brick would need {} MiB of its neighbours, \
         past the limit of {} MiB; narrow the window, or select less of the other dimensions",
        bytes.div_ceil(1 << 20),
        limits::HALO_BYTES >> 20
    );
    Ok(())
}

/// About the bytes of an operator's halos, carry or results for one brick.
pub fn held_bytes(operator: &Operator, cuts: &[Cut]) -> u64 {
    let (reads, size) = (operator.reads(), operator.dtype.size() as u64);
    match operator.action {
        Action::Stencil(ref stencil) => taken_cells(stencil, &reads, cuts).saturating_mul(size),
        Action::Scan(Scan { kind, axis, .. }) if cuts[axis].bricks(&reads.0[axis]).count() > 1 => {
            let size = match kind {
                ScanKind::Sum { .. } => TOTAL_BYTES as u64,
                ScanKind::Product { .. } | ScanKind::Decay { .. } => 2 * TOTAL_BYTES as u64,
                _ => size,
            };
            // With its carry comes its own total, or that of the piece before it.
            2 * brick(cuts, &reads).with(axis, 0..1).cells() * size
        }
        Action::Recur(Recur { axis, state_bytes, .. }) => {
            2 * brick(cuts, &reads).with(axis, 0..1).cells() * state_bytes
        }
        // Results count for half, since no total or boundary is made from them.
        Action::Reduce(_) => brick(cuts, &operator.wanted).cells() * size / 2,
        _ => 0,
    }
}

/// The part of an operator's input that is computed for other bricks' sake.
pub fn summarised(operator: &Operator, layout: &Layout) -> f64 {
    let reads = operator.reads();
    let bricks = layout.positions(&reads);
    let edges = |axis| 1.0 - 1.0 / bricks.len(axis) as f64;
    match &operator.action {
        Action::Scan(Scan { axis, .. }) | Action::Recur(Recur { axis, .. }) => edges(*axis),
        Action::Reduce(reduce) => edges(reduce.axis),
        Action::Stencil(stencil) => {
            let inside = |&Reach { axis, before, after, .. }: &Reach| {
                let cut = &layout.cuts[axis];
                let boundary = before.next_multiple_of(cut.tile) + after.next_multiple_of(cut.tile);
                1.0 - edges(axis) * (boundary as f64 / cut.brick as f64).min(1.0)
            };
            1.0 - stencil.reaches.iter().map(inside).product::<f64>()
        }
        _ => 0.0,
    }
}

/// The bytes that reach one copy of an operator's bricks from others. `input` is the size of its
/// input's cell.
pub fn bytes_sent(operator: &Operator, input: usize, layout: &Layout) -> f64 {
    let reads = operator.reads();
    let bricks = layout.positions(&reads);
    let faces = |axis| (reads.cells() / reads.len(axis)) as f64 * (bricks.len(axis) - 1) as f64;
    match &operator.action {
        // A total goes up the tree, and a carry comes down.
        Action::Scan(scan) => faces(scan.axis) * 2.0 * TOTAL_BYTES,
        Action::Recur(recur) => faces(recur.axis) * recur.state_bytes as f64,
        Action::Reduce(reduce) => {
            let groups = operator.wanted.len(reduce.axis).min(layout.cuts[reduce.axis].brick);
            faces(reduce.axis) * groups as f64 * TOTAL_BYTES
        }
        Action::Stencil(stencil) => {
            let wider = |&Reach { axis, before, after, periodic }: &Reach| {
                let (count, len) = (bricks.len(axis), reads.len(axis));
                let edges = count - u64::from(!periodic || count == 1);
                1.0 + (edges as f64 * (before + after).min(len) as f64) / len as f64
            };
            let margin = stencil.reaches.iter().map(wider).product::<f64>() - 1.0;
            let is_shift = matches!(stencil.kind, StencilKind::Shift { .. });
            let margin = if is_shift { margin.min(1.0) } else { margin };
            margin * reads.cells() as f64 * input as f64
        }
        Action::Gather(gather) if matches!(gather.table, Table::Stored(_)) => {
            let one = brick(&layout.cuts, &reads);
            let taken = gather.project(&one).cells().min(one.cells()) as f64;
            taken * reads.cells() as f64 / one.cells() as f64 * operator.dtype.size() as f64
        }
        _ => 0.0,
    }
}
