//! Windows hold the cells that a stencil reads, and boundaries hold all that other bricks ask for.

use std::ops::Range;

use halocline_core::{Fold, Reach, Region, Stencil, StencilKind};
use proptest::{collection::vec, option, prelude::*, test_runner::RngSeed};

/// A stencil over a domain, the cells that are wanted of it, and the sides of a brick.
#[derive(Debug)]
struct Case {
    stencil: Stencil,
    domain: Region,
    wanted: Region,
    sides: Vec<u64>,
}

/// Margins are often wider than a brick, or than the axis.
fn cases() -> impl Strategy<Value = Case> {
    let reach = option::weighted(0.7, (0..7u64, 0..7u64, any::<bool>()));
    let axis = (0..5u64, 1..9u64, (0..16u64, 0..16u64), 1..6u64, reach);
    vec(axis, 1..=3).prop_map(|axes| {
        let (mut domain, mut wanted, mut sides, mut reaches) = (vec![], vec![], vec![], vec![]);
        for (axis, (start, len, (skip, keep), side, reach)) in axes.into_iter().enumerate() {
            let skip = if skip < len { skip } else { 0 };
            domain.push(start..start + len);
            wanted.push(start + skip..start + len.min(skip + keep + 1));
            sides.push(side);
            reaches.extend(reach.map(|(before, after, periodic)| Reach {
                axis,
                before,
                after,
                periodic,
            }));
        }
        let kind = StencilKind::Rolling { fold: Fold::Sum, min_periods: 1 };
        Case {
            stencil: Stencil { kind, reaches },
            domain: Region::from_iter(domain),
            wanted: Region::from_iter(wanted),
            sides,
        }
    })
}

/// The parts of a region in each brick, with the bricks' positions.
fn bricks(region: &Region, sides: &[u64]) -> Vec<(Vec<u64>, Region)> {
    let span = |(range, &side): (&Range<u64>, _)| range.start / side..range.end.div_ceil(side);
    let clip = |at: Vec<u64>| {
        let brick: Region =
            at.iter().zip(sides).map(|(at, side)| at * side..(at + 1) * side).collect();
        (at, brick.intersect(region).unwrap())
    };
    region.0.iter().zip(sides).map(span).collect::<Region>().points().map(clip).collect()
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::with_cases(600) })]

    #[test]
    fn a_window_has_each_cell_within_reach_once(Case { stencil, domain, wanted, .. } in cases()) {
        let window = stencil.window(&domain, &wanted);
        prop_assert_eq!(window.inner.minus(&window.domain.start()), wanted.minus(&domain.start()));
        prop_assert_eq!(window.domain.shape(), domain.shape());
        let mut outer = window.inner.clone();
        for &Reach { axis, before, after, periodic } in &stencil.reaches {
            let (inner, edges) = (&window.inner.0[axis], &window.domain.0[axis]);
            outer.0[axis] = match periodic {
                true => inner.start - before..inner.end + after,
                false => inner.start.saturating_sub(before).max(edges.start)..edges.end.min(inner.end + after),
            };
        }
        prop_assert_eq!(&window.outer, &outer);

        let (reads, mut placed) = (stencil.reads(&domain, &wanted), Vec::new());
        for (part, offset) in &window.parts {
            prop_assert!(domain.contains(&reads) && reads.contains(part) && part.cells() > 0);
            prop_assert!((0..domain.rank()).all(|axis| offset[axis] % domain.len(axis) == 0));
            placed.extend(part.plus(offset).points());
        }
        placed.sort();
        prop_assert!(placed.into_iter().eq(outer.points()));
    }

    #[test]
    fn every_piece_of_a_halo_lies_in_one_band(Case { stencil, domain, wanted, sides } in cases()) {
        let reads = stencil.reads(&domain, &wanted);
        let sources = bricks(&reads, &sides);
        for (brick, cells) in bricks(&wanted, &sides) {
            let mut parts: Vec<_> = stencil.window(&domain, &cells).parts.into_iter().map(|it| it.0).collect();
            parts.dedup();
            for (_, other) in sources.iter().filter(|(at, _)| *at != brick) {
                let boundary = stencil.boundary(&reads, other);
                prop_assert!(boundary.iter().all(|band| band.cells() > 0 && other.contains(band)));
                for piece in parts.iter().filter_map(|part| part.intersect(other)) {
                    let is_covered = boundary.iter().any(|band| band.contains(&piece));
 prop_assert!(is_covered, "{piece:?} of {boundary:?}");
                }
            }
        }
    }
}

fn looking_back(kind: StencilKind, before: u64) -> Stencil {
    Stencil { kind, reaches: vec![Reach { axis: 0, before, after: 0, periodic: false }] }
}

fn line(cells: Range<u64>) -> Region {
    Region::from_iter([cells])
}

#[test]
fn a_trailing_window_has_a_boundary_at_the_far_end_only() {
    let week = looking_back(StencilKind::Rolling { fold: Fold::Mean, min_periods: 7 }, 6);
    assert_eq!(week.boundary(&line(0..300), &line(100..200)), [line(194..200)]);
    assert_eq!(week.boundary(&line(0..300), &line(200..300)), []);
}

#[test]
fn a_shift_does_not_touch_the_cells_that_it_passes_over() {
    let shift = looking_back(StencilKind::Shift { fill: [0; 8] }, 50);
    let touched = (50..110).filter(|&at| shift.touches(&line(at..at + 1), &line(100..110)));
    assert!(touched.eq(50..60));
}
