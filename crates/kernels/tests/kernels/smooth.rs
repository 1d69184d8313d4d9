//! The 5-point mean, on random parts of random domains.

use fastrand::Rng;
use halocline_core::{DType, Region, Smooth};
use halocline_kernels::{Scratch, Width, smooth};

use crate::cells::{Cells, pick, random_dtype, random_part, random_region};

/// One pass over a whole domain, as the definition reads.
fn pass(Smooth { axes: [a, b], center_weight, .. }: Smooth, input: &Cells) -> Cells {
    let region = &input.region;
    let dtype = if input.dtype.is_float() { input.dtype } else { DType::Float64 };
    let mut output = Cells::blank(dtype, region);
    for (place, point) in region.points().enumerate() {
        let (mut sum, mut weights) = (0.0, 0.0);
        for (axis, by) in [(a, -1), (b, -1), (a, 0), (b, 1), (a, 1)] {
            let x = point[axis].wrapping_add_signed(by);
            let stride = region.cells_over(axis + 1..region.rank()) as isize;
            let tap = place.wrapping_add_signed(by as isize * stride);
            if region.0[axis].contains(&x) && !input.float(tap).is_nan() {
                let weight = if by == 0 { center_weight } else { 1.0 };
                sum += weight * input.float(tap);
                weights += weight;
            }
        }
        output.set_float(place, if input.float(place).is_nan() { f64::NAN } else { sum / weights });
    }
    output
}

/// A region in one or two parts.
fn cut(rng: &mut Rng, region: &Region, axis: usize) -> Vec<Region> {
    let (range, at) = (&region.0[axis], rng.u64(region.0[axis].clone()));
    let parts = [range.start..at, at..range.end].into_iter().filter(|part| !part.is_empty());
    parts.map(|part| region.with(axis, part)).collect()
}

#[test]
fn any_part_matches_the_model_of_the_whole() {
    let scratch = &mut Scratch::default();
    for seed in 0..2000 {
        let rng = &mut Rng::with_seed(seed);
        let (rank, dtype) = (rng.usize(2..=5), random_dtype(rng));
        let b = rng.usize(1..rank);
        let op = Smooth {
            axes: [rng.usize(..b), b],
            periodic: [false; 2],
            passes: pick(rng, &[1, 1, 2, 5]),
            center_weight: pick(rng, &[1.0, 1.0, 4.0, 0.1, 1e-300, 1e300]),
        };
        let domain = random_region(rng, rank, 6000);
        let input = Cells::random(rng, dtype, &domain);
        let whole = (0..op.passes).fold(input.clone(), |cells, _| pass(op, &cells));

        let to = random_part(rng, &domain);
        let mut window = to.clone();
        for axis in op.axes {
            let (wanted, halo) = (&to.0[axis], u64::from(op.passes));
            window.0[axis] = wanted.start.saturating_sub(halo)..wanted.end + halo;
        }
        let window = window.intersect(&domain).unwrap();
        let mut regions = vec![if rng.bool() { window.clone() } else { domain.clone() }];
        for axis in op.axes {
            regions = regions.iter().flat_map(|region| cut(rng, region, axis)).collect();
        }
        let parts: Vec<_> = regions.iter().map(|region| input.crop(region)).collect();
        let boxes: Vec<_> = parts.iter().map(|part| (part.region.clone(), part.bytes())).collect();
        Width::each(|width| {
            let mut output = Cells::blank(whole.dtype, &to);
            smooth(&op, dtype, &window, &boxes, &to, output.bytes_mut(), scratch);
            assert!(output == whole.crop(&to), "seed {seed}, {width:?}");
        });
    }
}

/// Such planes take a path of their own, whose proof is tightest at the limit of their spread, across
/// a power of two, and where means fall on ties.
#[test]
fn cells_that_are_close_together_match_the_model() {
    let scratch = &mut Scratch::default();
    for seed in 0..3000 {
        let rng = &mut Rng::with_seed(seed);
        let passes = pick(rng, &[1, 1, 3]);
        let op = Smooth { axes: [1, 2], periodic: [false; 2], passes, center_weight: 1.0 };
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
        let expected = (0..passes).fold(input.clone(), |cells, _| pass(op, &cells));
        Width::each(|width| {
            let (mut output, boxes) =
                (Cells::blank(DType::Float32, &domain), [(domain.clone(), input.bytes())]);
            smooth(&op, DType::Float32, &domain, &boxes, &domain, output.bytes_mut(), scratch);
            assert!(output == expected, "seed {seed}, {width:?}");
        });
    }
}
