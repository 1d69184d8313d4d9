//! Computing a stencil of several passes for many tiles at once.
//!
//! Each pass but the last must be made for a margin too, which soon outgrows a tile. So neighbouring
//! tiles are joined into a *sheet*. That is made one *slice* at a time, which has a few whole planes.

use halocline_core::{Operator, Region, Stencil, StencilKind, Tiling};

/// A sheet's sides are this many times the stencil's reach, if there is room, so margins add a third at
/// most. It is short on the first axis, so that a pass holds little and soon has tiles to write.
const REACHES_A_SIDE: [u64; 2] = [4, 16];
const MOST_BYTES: u64 = 32 << 20;
/// The cells of a slice, times their passes. That takes a core about a millisecond.
const SLICE_WORK: u64 = 1 << 21;

/// The sheets of a stencil whose tiles are these. None if its tiles are better made one by one.
///
/// No sheet joins tiles along time, since a pass may have the inputs of only some slabs.
pub fn sheets(
    operator: &Operator,
    stencil: &Stencil,
    tiles: &Tiling,
    time: usize,
) -> Option<Tiling> {
    matches!(stencil.plain().kind, StencilKind::Smooth { .. } | StencilKind::Stack(_))
        .then_some(())?;
    let (mut grid, cells) = (tiles.grid().to_vec(), &tiles.region);
    for (side, span) in grid.iter_mut().zip(&cells.0) {
        side.0 += (span.start - side.0) / side.1 * side.1;
    }
    let first = grid.clone();
    let bytes = |grid: &[(u64, u64)]| {
        let sides = grid.iter().zip(cells.shape()).map(|(side, len)| side.1.min(len));
        sides.product::<u64>() * operator.dtype.size() as u64
    };
    while 2 * bytes(&grid) <= MOST_BYTES {
        let reaches = stencil.reaches.iter().filter(|reach| {
            let ((start, len), width) = (grid[reach.axis], reach.before.max(reach.after));
            let has_more = start + len < cells.0[reach.axis].end;
            let side = REACHES_A_SIDE[usize::from(reach.axis != stencil.reaches[0].axis)] * width;
            reach.axis != time && width > 1 && has_more && len < side
        });
        let Some(shortest) = reaches.min_by_key(|reach| grid[reach.axis].1) else { break };
        grid[shortest.axis].1 *= 2;
    }
    Tiling::from_grid(cells.clone(), grid).filter(|sheets| sheets.grid() != first)
}

/// Cuts a sheet into slices, on the axes that the stencil does not reach along.
pub fn slices(stencil: &Stencil, sheet: &Region) -> Tiling {
    let passes = stencil.reaches.iter().map(|it| it.before.max(it.after)).max().unwrap_or(1);
    let mut grid = Vec::from_iter(sheet.0.iter().map(|it| (it.start, it.end - it.start)));
    let is_across = |&axis: &usize| stencil.reaches.iter().all(|reach| reach.axis != axis);
    // Cells that lie side by side in memory stay together.
    let last = stencil.reaches.iter().map(|reach| reach.axis).max().unwrap_or(0);
    for axis in (0..last).filter(is_across) {
        let work = grid.iter().map(|side| side.1).product::<u64>() * passes;
        grid[axis].1 = (grid[axis].1 * SLICE_WORK / work).clamp(1, grid[axis].1);
    }
    Tiling::from_grid(sheet.clone(), grid).expect("the slices start where the sheet does")
}
