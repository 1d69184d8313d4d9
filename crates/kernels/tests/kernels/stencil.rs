//! Every kind of stencil, on random tiles of random domains.

use fastrand::Rng;
use halocline_core::{
    Compensation, DType, Edge, Fold, Function, Layer, LayerAction, Map, Reach, Region, Stencil,
    StencilKind, Variance,
};
use halocline_kernels::{Scratch, Width, stencil};

use crate::{
    cells::{Cells, pick, random_dtype, random_part, random_region},
    stencil_model::model,
};

/// A region in parts of at most `len` along an axis.
fn cut(rng: &mut Rng, region: &Region, axis: usize, len: u64) -> Vec<Region> {
    let range = &region.0[axis];
    let starts = (range.start + rng.u64(1..=len)..range.end).step_by(len as usize);
    let edges: Vec<_> = [range.start].into_iter().chain(starts).chain([range.end]).collect();
    edges.windows(2).map(|pair| region.with(axis, pair[0]..pair[1])).collect()
}

/// Computes tiles from boxes that are cut at random, and compares them with the model of the whole.
fn check(rng: &mut Rng, op: &Stencil, input: &Cells, tiles: &[Region]) {
    let (seed, domain, whole) = (rng.get_seed(), &input.region, model(op, input));
    let mut scratches: [Scratch; 3] = Default::default();
    for tile in tiles {
        let (window, mut parts) = (op.window(domain, tile), Vec::new());
        for (part, offset) in &window.parts {
            let mut regions = vec![part.hull(&random_part(rng, domain))];
            if rng.bool() {
                regions[0] = part.clone();
            }
            for reach in &op.reaches {
                let len = rng.u64(1 + regions[0].len(reach.axis) / 3..400);
                regions = regions.iter().flat_map(|it| cut(rng, it, reach.axis, len)).collect();
            }
            regions.retain(|region| op.touches(&region.plus(offset), &window.inner));
            parts.extend(regions.iter().map(|region| (region.plus(offset), input.crop(region))));
        }
        let boxes: Vec<_> =
            parts.iter().map(|(region, part)| (region.clone(), part.bytes())).collect();
        Width::each(|width| {
            let (mut output, scratch) =
                (Cells::blank(whole.dtype, tile), &mut scratches[width as usize]);
            stencil(op, input.dtype, &window, &boxes, output.bytes_mut(), scratch);
            assert!(
                output == whole.crop(tile),
                "{seed}, {width:?}: {op:?}, {tile:?} of {domain:?}"
            );
        });
    }
}

/// Checks the stencils that `make` gives for random inputs, unless it declines one.
fn check_random(cases: u64, make: impl Fn(&mut Rng, &Cells) -> Option<Stencil>) {
    for seed in 0..cases {
        let rng = &mut Rng::with_seed(seed);
        let (rank, dtype) = (rng.usize(1..=5), random_dtype(rng));
        let domain = random_region(rng, rank, 6000);
        let input = Cells::random(rng, dtype, &domain);
        if let Some(op) = make(rng, &input) {
            let tiles = [random_part(rng, &domain), domain.clone(), random_part(rng, &domain)];
            check(rng, &op, &input, &tiles);
        }
    }
}

fn random_axes(rng: &mut Rng, input: &Cells, count: usize) -> Vec<usize> {
    let mut axes = rng.choose_multiple(0..input.region.rank(), count);
    axes.sort_unstable();
    axes
}

fn random_rolling(rng: &mut Rng, axis: usize, width: u64) -> Stencil {
    let before = pick(rng, &[width - 1, width / 2]);
    let fold = pick(rng, &[Fold::Sum, Fold::Sum, Fold::Mean, Fold::Min, Fold::Max, Fold::Count]);
    let min_periods = pick(&mut rng.fork(), &[1, rng.u64(1..=width), width]);
    let reaches = vec![Reach { axis, before, after: width - 1 - before, periodic: rng.bool() }];
    Stencil { kind: StencilKind::Rolling { fold, min_periods }, reaches }
}

fn random_variance(rng: &mut Rng, reaches: Vec<Reach>) -> Stencil {
    let cells = reaches.iter().map(|reach| reach.before + 1 + reach.after).product();
    let min_periods = pick(&mut rng.fork(), &[1, 1, rng.u64(1..=cells), cells]);
    let goal = Variance { min_periods, ddof: pick(rng, &[0.0, 1.0]), root: rng.bool() };
    Stencil { kind: StencilKind::Variance(goal), reaches }
}

#[test]
fn variances_match_the_model() {
    check_random(500, |rng, input| {
        let count = pick(rng, &[1, 1, 2, 3]);
        let axes = random_axes(rng, input, count);
        let widest = [40, 5, 3][axes.len() - 1];
        let reach = |&axis| {
            let width = rng.u64(1..=widest);
            random_rolling(rng, axis, width).reaches[0]
        };
        let reaches = axes.iter().map(reach).collect();
        Some(random_variance(rng, reaches))
    });
}

/// A tile goes on from the moments that the one before has left.
#[test]
fn variances_match_the_model_tile_after_tile() {
    for seed in 0..40 {
        let rng = &mut Rng::with_seed(seed);
        let domain: Region =
            [3..3 + rng.u64(50..300), 0..pick(rng, &[1, 5, 40])].into_iter().collect();
        let input = Cells::random(rng, DType::Int16, &domain);
        let (width, len) = (rng.u64(2..150), rng.u64(1..30));
        let reaches = random_rolling(rng, 0, width).reaches;
        let (op, tiles) = (random_variance(rng, reaches), cut(rng, &domain, 0, len));
        check(rng, &op, &input, &tiles);
    }
}

pub fn smooth(axes: [usize; 2], periodic: [bool; 2], passes: u64, center_weight: f64) -> Stencil {
    let reach =
        |at: usize| Reach { axis: axes[at], before: passes, after: passes, periodic: periodic[at] };
    Stencil { kind: StencilKind::Smooth { center_weight }, reaches: vec![reach(0), reach(1)] }
}

#[test]
fn smoothing_matches_the_model() {
    check_random(1200, |rng, input| {
        let (axes, passes) =
            (random_axes(rng, input, 2).try_into().ok()?, pick(rng, &[1, 1, 2, 5]));
        let center_weight = pick(rng, &[1.0, 1.0, 4.0, 0.1, 1e-300, 1e300]);
        Some(smooth(axes, [rng.bool(), rng.bool()], passes, center_weight))
    });
}

/// Such planes take a path of their own, whose proof is tightest at the limit of their spread, across
/// a power of two, and where means fall on ties.
#[test]
fn smoothing_cells_that_are_close_together_matches_the_model() {
    for seed in 0..3000 {
        let rng = &mut Rng::with_seed(seed);
        let op = smooth([1, 2], [false; 2], pick(rng, &[1, 1, 3]), 1.0);
        let domain = Region::of_shape(&[2, rng.u64(1..20), rng.u64(1..70)]);
        let spread = pick(rng, &[0, 3, 1000, (1 << 22) - 3, 1 << 22, 1 << 23]);
        let exponent = pick(rng, &[0, 1, 43, 44, 45, 127, 135, 135, 135, 242, 243, 253]);
        let (fraction, below_two) = (rng.u32(..1 << 23), (1 << 23) - spread / 2);
        let least = (exponent << 23) + pick(rng, &[0, fraction, below_two]);
        let (sign, gaps) = (pick(rng, &[0, 1 << 31]), pick(rng, &[0.0, 0.05, 0.4, 1.0]));
        let jitter = spread >> pick(rng, &[0, 10]);
        let mut input = Cells::blank(DType::Float32, &domain);
        for place in 0..input.len() {
            // Whole rows lie near one end or the other, which gives the largest sums.
            let is_high = place / domain.len(2) as usize % 8 < 4;
            let step = if is_high { spread - rng.u32(..=jitter) } else { rng.u32(..=jitter) };
            let bits = if rng.f64() < gaps { 0x7fc0_0001 } else { least + step };
            input.set_bits(place, (sign | bits).into());
        }
        check(rng, &op, &input, &[domain]);
    }
}

/// These stay in float64 between passes, in blocks of land, coast and open sea, unless a cell is infinite.
#[test]
fn many_passes_over_wide_seas_match_the_model() {
    for seed in 0..60 {
        let rng = &mut Rng::with_seed(seed);
        let (passes, weight) = (pick(rng, &[5, 12, 13, 26]), pick(rng, &[1.0, 1.0, 2.0, 65535.0]));
        let op = smooth([1, 2], [false, rng.bool()], passes, weight);
        let domain = Region::of_shape(&[2, rng.u64(1..50), rng.u64(1..300), pick(rng, &[1, 1, 2])]);
        let (scale, coast) = (pick(rng, &[1.0, 1e-42, 3e38]), rng.usize(..8000));
        let mut input = Cells::blank(DType::Float32, &domain);
        for place in 0..input.len() {
            let is_land = place % 8000 < coast / 4 || rng.u32(..1000) == 0;
            let cell = match rng.u32(..40_000) {
                _ if is_land => f32::NAN,
                0 => pick(rng, &[f32::INFINITY, f32::NEG_INFINITY]),
                1..2000 => -0.0,
                _ => scale * (2.0 * rng.f32() - 1.0).powi(5),
            };
            input.set_bits(place, cell.to_bits().into());
        }
        let tiles = [random_part(rng, &domain), domain];
        check(rng, &op, &input, &tiles);
    }
}

/// A product with a rounded reciprocal differs from the quotient only there.
#[test]
fn means_that_are_nearly_halfway_between_two_floats_match_the_model() {
    for seed in 0..200 {
        let rng = &mut Rng::with_seed(seed);
        let (center_weight, below) =
            (pick(rng, &[1.0, 2.0, 9.0, 65535.0]), pick(rng, &[0.0, f32::NAN]));
        let weight = center_weight + if below.is_nan() { 3.0 } else { 4.0 };
        let (len, mut rows) = (3 * rng.u64(1..40), [const { Vec::new() }; 3]);
        for _ in 0..len / 3 {
            let halfway = 1.0 + f64::from(rng.u32(..1 << 24) | 1) / f64::from(1 << 24);
            let sum = weight * halfway;
            let (most, step) = (sum as f32, (sum.next_up() - sum) as f32);
            rows[0].extend([-0.0, most, -0.0]);
            rows[1].extend([
                (sum - f64::from(most)) as f32,
                -0.0,
                step * pick(rng, &[-1.0, -0.0, 1.0]),
            ]);
            rows[2].extend([-0.0, below, -0.0]);
        }
        let domain = Region::of_shape(&[3, len]);
        let mut input = Cells::blank(DType::Float32, &domain);
        for (place, cell) in rows.concat().into_iter().enumerate() {
            input.set_bits(place, cell.to_bits().into());
        }
        check(rng, &smooth([0, 1], [false; 2], 1, center_weight), &input, &[domain]);
    }
}

#[test]
fn rolling_windows_match_the_model() {
    check_random(1000, |rng, input| {
        let (axis, width) = (random_axes(rng, input, 1)[0], pick(rng, &[1, 2, 3, 7, 30]));
        Some(random_rolling(rng, axis, width))
    });
}

/// Tiles of one lane share partial folds, which must be right in whatever order they come.
#[test]
fn rolling_windows_do_not_depend_on_earlier_tiles() {
    for seed in 0..200 {
        let rng = &mut Rng::with_seed(seed);
        let shapes = [([1, 250, 3], 1), ([200, 1, 70], 0), ([3, 2, 300], 2), ([80, 2, 128], 0)];
        let ((shape, axis), dtype) = (pick(rng, &shapes), random_dtype(rng));
        let domain = Region::of_shape(&shape).plus(&[5, 6, 7]);
        let (input, width) = (Cells::random(rng, dtype, &domain), rng.u64(2..130));
        let (op, len) = (random_rolling(rng, axis, width), pick(rng, &[3, 16, 20, 64]));
        let lanes = cut(rng, &domain, 2 - axis / 2 * 2, 64);
        let mut tiles: Vec<_> = lanes.iter().flat_map(|lane| cut(rng, lane, axis, len)).collect();
        match rng.u8(..4) {
            0 => rng.shuffle(&mut tiles),
            1 => tiles.retain(|_| rng.bool()),
            _ => {}
        }
        check(rng, &op, &input, &tiles);
    }
}

#[test]
fn shifts_match_the_model() {
    check_random(600, |rng, input| {
        let (axis, by) = (random_axes(rng, input, 1)[0], pick(rng, &[0, 1, 1, 3, 25]));
        let (before, after) = pick(rng, &[(by, 0), (0, by)]);
        let fill = Cells::random(rng, input.dtype, &Region::of_shape(&[1])).bits(0).to_le_bytes();
        let reaches = vec![Reach { axis, before, after, periodic: rng.bool() }];
        Some(Stencil { kind: StencilKind::Shift { fill }, reaches })
    });
}

#[test]
fn gradients_match_the_model() {
    check_random(1500, |rng, input| {
        let (axis, edge_order) = (random_axes(rng, input, 1)[0], rng.u8(1..=2));
        let (step, jitter) = (pick(rng, &[0.25, 3.0, -0.75]), pick(rng, &[0.0, 0.1]));
        let (len, margin) = (input.region.len(axis), edge_order.into());
        let coordinate = (0..len).map(|at| at as f64 * step + jitter * rng.f64()).collect();
        let reaches = vec![Reach { axis, before: margin, after: margin, periodic: false }];
        let kind = StencilKind::Gradient { coordinate, edge_order };
        (len > margin).then_some(Stencil { kind, reaches })
    });
}

#[test]
fn fills_match_the_model() {
    check_random(3000, |rng, input| {
        let (axis, limit) = (random_axes(rng, input, 1)[0], pick(rng, &[1, 2, 7, 30]));
        let (before, after) = pick(rng, &[(limit, 0), (0, limit)]);
        let reaches = vec![Reach { axis, before, after, periodic: false }];
        input.dtype.is_float().then_some(Stencil { kind: StencilKind::Fill, reaches })
    });
}

#[test]
fn interpolations_match_the_model() {
    check_random(3000, |rng, input| {
        let (axis, after) = (random_axes(rng, input, 1)[0], pick(rng, &[1, 2, 4, 20]));
        let coordinate =
            (0..input.region.len(axis)).map(|at| at as f64 + rng.f64() / 2.0).collect();
        let reaches = vec![Reach { axis, before: rng.u64(1..=after), after, periodic: false }];
        let kind = StencilKind::Interpolate { coordinate, widest: after as f64 + 1.0 };
        input.dtype.is_float().then_some(Stencil { kind, reaches })
    });
}

/// A smoothing or a gradient, then a gradient and weights of that, and their difference.
#[test]
fn stacks_match_the_model() {
    check_random(1000, |rng, input| {
        let axes: [usize; 2] = random_axes(rng, input, 2).try_into().ok()?;
        axes.iter().all(|&axis| input.region.len(axis) > 1).then_some(())?;
        let reach = |axis, width, periodic| Reach { axis, before: width, after: width, periodic };
        let gradient = |axis| {
            let coordinate = (0..input.region.len(axis)).map(|at| (at * at) as f64).collect();
            let kind = StencilKind::Gradient { coordinate, edge_order: 1 };
            Stencil { kind, reaches: vec![reach(axis, 1, false)] }
        };
        let (wraps, passes) = ([rng.bool(), rng.bool()], rng.u64(1..4));
        let first = if wraps[1] || rng.bool() {
            smooth(axes, wraps, passes, 1.0)
        } else {
            gradient(axes[1])
        };
        let edge = if wraps[1] && rng.bool() { Edge::Periodic } else { Edge::MirrorAboutCell };
        let weights = [1.0, 2.0, 4.0].into();
        let weights = Stencil {
            kind: StencilKind::Weights { weights, edges: vec![edge], skipna: true },
            reaches: vec![reach(axes[1], 1, edge == Edge::Periodic)],
        };
        let dtype = first.output(input.dtype);
        let map = Map { function: Function::Subtract, input: dtype, constants: vec![None; 2] };
        let layers = [
            (LayerAction::Stencil(first), vec![0]),
            (LayerAction::Stencil(gradient(axes[0])), vec![1]),
            (LayerAction::Stencil(weights), vec![1]),
            (LayerAction::Map(map), vec![pick(rng, &[2, 2, 1]), 3]),
        ];
        let layers = layers.map(|(action, inputs)| Layer { action, inputs, dtype });
        let reaches = [0, 1].map(|at| reach(axes[at], passes + 1, wraps[at])).into();
        Some(Stencil { kind: StencilKind::Stack(layers.into()), reaches })
    });
}

#[test]
fn weighted_sums_match_the_model() {
    use Edge::*;
    check_random(1600, |rng, input| {
        let count = rng.usize(1..=3);
        let axes = random_axes(rng, input, count);
        let all = [Missing, Zero, Nearest, MirrorAboutCell, MirrorAboutEdge, Periodic];
        let edges: Vec<_> = axes.iter().map(|_| pick(rng, &all)).collect();
        let reach = |(&axis, &edge)| {
            let margin = rng.u64(..=[5, 2, 1][axes.len() - 1]);
            Reach { axis, before: margin, after: margin, periodic: edge == Periodic }
        };
        let reaches: Vec<_> = axes.iter().zip(&edges).map(reach).collect();
        let taps = reaches.iter().map(|reach| 2 * reach.before + 1).product();
        let weights = (0..taps).map(|_| pick(rng, &[0.0, 1.0, -4.0, 0.1, 1e300])).collect();
        let kind =
            match pick(rng, &[None, None, Some(Compensation::Rescale), Some(Compensation::Center)])
            {
                Some(rule) => StencilKind::CompensatedWeights { weights, edges, rule },
                None => StencilKind::Weights { weights, edges, skipna: rng.bool() },
            };
        Some(Stencil { kind, reaches })
    });
}
