//! Gathers against a model that looks up one cell at a time.

use std::ops::Range;

use fastrand::Rng;
use halocline_core::{Gather, Index, Region, Stored, Table};
use halocline_kernels::{Width, gather};

use crate::cells::{Cells, pick, random_dtype, random_part, random_region};

/// Like days of the year, like months, falling, or in no order.
fn random_places(rng: &mut Rng, cells: Range<u64>) -> Vec<u64> {
    let (style, period) = (rng.u8(..4), pick(rng, &[2, 12, 31]));
    let place = |x: u64| match style {
        0 => x % period,
        1 => x / period % 5,
        2 => period - x % period,
        _ => rng.u64(..period),
    };
    cells.map(place).collect()
}

fn random_indices(rng: &mut Rng, to: &Region) -> Vec<Index> {
    let mut indices = Vec::new();
    for (axis, cells) in to.0.iter().enumerate() {
        let start = rng.u64(..=cells.start);
        match rng.u8(..6) {
            0..3 => indices.push(Index::Along { axis, offset: rng.i64(-(cells.start as i64)..9) }),
            3 => {
                let places = random_places(rng, start..cells.end).into();
                indices.push(Index::Lookup { axis, start, places });
            }
            _ => {}
        }
    }
    if rng.bool() {
        rng.shuffle(&mut indices);
    }
    if rng.u8(..4) == 0 {
        indices.insert(rng.usize(..=indices.len()), Index::Fixed(rng.u64(..9)));
    }
    indices
}

/// All that is needed, or more, or a part of either, which may hold none of it.
fn random_box(rng: &mut Rng, indices: &[Index], to: &Region) -> Region {
    let table = Table::Stored(Stored::Source(0));
    let mut from = Gather { table, indices: indices.to_vec() }.project(to);
    if rng.bool() {
        for side in &mut from.0 {
            *side = side.start.saturating_sub(rng.u64(..2))..side.end + rng.u64(..2);
        }
    }
    if rng.bool() { from } else { random_part(rng, &from) }
}

fn model(indices: &[Index], from: &Cells, to: &Region) -> Cells {
    let mut output = Cells::blank(from.dtype, to);
    for (place, point) in to.points().enumerate() {
        let follow = |index: &Index| match index {
            Index::Fixed(place) => *place,
            Index::Along { axis, offset } => point[*axis].strict_add_signed(*offset),
            Index::Lookup { axis, start, places } => places[(point[*axis] - start) as usize],
            Index::Runs { .. } => unreachable!("none is drawn"),
        };
        let cell: Vec<u64> = indices.iter().map(follow).collect();
        if from.region.0.iter().zip(&cell).all(|(side, x)| side.contains(x)) {
            output.set_bits(place, from.bits(from.region.place(&cell) as usize));
        }
    }
    output
}

#[test]
fn a_gather_writes_just_the_cells_that_its_box_holds() {
    let (mut none, mut some, mut all) = (0, 0, 0);
    for seed in 0..4000 {
        let rng = &mut Rng::with_seed(seed);
        let (dtype, rank) = (random_dtype(rng), rng.usize(..=5));
        let to = random_region(rng, rank, 6000);
        let indices = random_indices(rng, &to);
        let region = random_box(rng, &indices, &to);
        if region.cells() > 100_000 {
            continue;
        }
        let mut from = Cells::blank(dtype, &region);
        // No byte is one of a blank's.
        from.bytes_mut().fill_with(|| rng.u8(0x5b..0xfa));
        let (expected, blank) = (model(&indices, &from, &to), Cells::blank(dtype, &to));
        match (0..blank.len()).filter(|&at| expected.bits(at) != blank.bits(at)).count() {
            0 => none += 1,
            count if count < blank.len() => some += 1,
            _ => all += 1,
        }
        let unaligned = [&[0], from.bytes()].concat();
        Width::each(|width| {
            let mut output = blank.clone();
            gather(&indices, dtype.size(), (&region, &unaligned[1..]), (&to, output.bytes_mut()));
            assert!(output == expected, "seed {seed} at {width:?}: {indices:?} {region:?} {to:?}");
        });
    }
    assert!(none > 50 && some > 500 && all > 500, "{none}, {some}, {all}");
}
