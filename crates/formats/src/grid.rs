//! Regular grids that start at zero: choosing their boxes, and walking them.

use halocline_core::{DType, Region, copy_cells};

const DEFAULT_CHUNK_BYTES: u64 = 4 << 20;

/// The chunks of an array that comes with none: as near a cube as it allows, of at most 4 MiB.
pub fn default_chunks(shape: &[u64], dtype: DType) -> Vec<u64> {
    join(&vec![1; shape.len()], shape, dtype.size(), DEFAULT_CHUNK_BYTES)
}

/// The size of a box of cells, or `u64::MAX` if it is larger.
pub fn bytes(shape: &[u64], size: usize) -> u64 {
    shape.iter().copied().fold(size as u64, u64::saturating_mul)
}

/// A box with no side longer than the array's.
pub fn clip(sides: &[u64], shape: &[u64]) -> Vec<u64> {
    sides.iter().zip(shape).map(|(&side, &len)| side.min(len).max(1)).collect()
}

/// A box of whole `unit`s, grown on its shortest sides while it stays within `most` bytes.
pub fn join(unit: &[u64], shape: &[u64], size: usize, most: u64) -> Vec<u64> {
    let mut sides = unit.to_vec();
    loop {
        let growing = (0..sides.len()).rev().filter(|&axis| sides[axis] < shape[axis]);
        let Some(axis) = growing.min_by_key(|&axis| sides[axis]) else { return sides };
        let mut grown = sides.clone();
        grown[axis] = (2 * sides[axis]).min(shape[axis].next_multiple_of(unit[axis]));
        if bytes(&grown, size) > most {
            return sides;
        }
        sides = grown;
    }
}

/// A box of at most `most` bytes that is whole on the last axes, so that its cells lie together.
pub fn rows(shape: &[u64], size: usize, most: u64) -> Vec<u64> {
    let (mut sides, mut room) = (shape.to_vec(), most / size as u64);
    for side in sides.iter_mut().rev() {
        *side = room.clamp(1, *side);
        room /= *side;
    }
    sides
}

/// A box halved on its longest sides until it is within `most` bytes.
pub fn divide(sides: &[u64], size: usize, most: u64) -> Vec<u64> {
    let mut sides = sides.to_vec();
    while bytes(&sides, size) > most {
        let Some(longest) = sides.iter_mut().rev().max() else { break };
        *longest = longest.div_ceil(2);
    }
    sides
}

/// The indices of the boxes that a region touches.
pub fn touched(region: &Region, sides: &[u64]) -> Region {
    region.0.iter().zip(sides).map(|(r, &side)| r.start / side..r.end.div_ceil(side)).collect()
}

/// The cells of the box at `index` that lie in `within`.
pub fn cells(index: &[u64], sides: &[u64], within: &Region) -> Region {
    let axes = index.iter().zip(sides).zip(&within.0);
    axes.map(|((i, side), r)| (i * side).max(r.start)..((i + 1) * side).min(r.end)).collect()
}

/// A region cut along the grid, in C order.
pub fn pieces<'a>(region: &'a Region, sides: &'a [u64]) -> impl Iterator<Item = Region> + 'a {
    touched(region, sides).points().map(move |index| cells(&index, sides, region))
}

/// The whole box that starts where `region` does, with the cells of `from` in it and zeros elsewhere.
pub fn padded(from: (&Region, &[u8]), region: &Region, sides: &[u64], size: usize) -> Vec<u8> {
    let mut whole = vec![0; bytes(sides, size) as usize];
    copy_cells(from, (&Region::of_shape(sides).plus(&region.start()), &mut whole), size);
    whole
}
