//! `exp` and `log` of float64 in vectors, with `libm`'s bits.
//!
//! They do its operations in its order, on its coefficients, but choose where it would branch. `libm`
//! itself is asked near the ends of the range.

use std::{f64::consts::LOG2_E, hint::select_unpredictable as select};

use bytemuck::{cast_slice, cast_slice_mut};

use super::Block;
use crate::{float::Float, simd::vectorised};

/// The logarithm of 2 in two parts. The first is short, so its multiples are exact.
const LN_2: [f64; 2] = floats([0x3fe6_2e42_fee0_0000, 0x3dea_39ef_3579_3c76]);
/// Adding this leaves the nearest integer in the low bits.
const ROUNDER: f64 = (3u64 << 51) as f64;

const fn floats<const N: usize>(bits: [u64; N]) -> [f64; N] {
    let (mut all, mut nth) = ([0.0; N], 0);
    while nth < N {
        all[nth] = f64::from_bits(bits[nth]);
        nth += 1;
    }
    all
}

/// The kernel of the function with this name, if it has one.
pub(super) fn find(name: &str) -> Option<fn(Block)> {
    Some(match name {
        "exp" => |block| each(block, |x| x.abs() < 700.0, exp, libm::exp),
        "log" => {
            |block| each(block, |x| (f64::MIN_POSITIVE..=f64::MAX).contains(&x), log, libm::log)
        }
        _ => return None,
    })
}

#[inline(always)]
fn each(
    block: Block,
    is_plain: impl Fn(f64) -> bool,
    quick: impl Fn(f64) -> f64,
    slow: fn(f64) -> f64,
) {
    let (cells, output) = (cast_slice::<_, f64>(block.arguments[0]), cast_slice_mut(block.output));
    let is_left = |x: f64| !is_plain(x) & !x.is_nan();
    let are_any_left = vectorised!(|_| {
        for (result, &x) in output.iter_mut().zip(cells) {
            *result = select(is_plain(x), quick(x), f64::MISSING);
        }
        cells.iter().fold(false, |any, &x| any | is_left(x))
    });
    if are_any_left {
        let left = output.iter_mut().zip(cells).filter(|(_, x)| is_left(**x));
        left.for_each(|(result, &x)| *result = slow(x).canonical());
    }
}

/// The lowest power comes first.
#[inline(always)]
fn polynomial<const N: usize>(terms: [f64; N], x: f64) -> f64 {
    let mut sum = terms[N - 1];
    for nth in (0..N - 1).rev() {
        sum = terms[nth] + x * sum;
    }
    sum
}

#[inline(always)]
fn exp(x: f64) -> f64 {
    const TERMS: [f64; 5] = floats([
        0x3fc5_5555_5555_553e,
        0xbf66_c16c_16be_bd93,
        0x3f11_566a_af25_de2c,
        0xbebb_bd41_c5d2_6bf1,
        0x3e66_3769_72be_a4d0,
    ]);
    let size = x.abs().to_bits() >> 32;
    let many = (LOG2_E * x + 0.5f64.copysign(x)).trunc();
    let few = select(size > 0x3fd6_2e42, 1f64.copysign(x), 0.0);
    let twos = select(size >= 0x3ff0_a2b2, many, few);
    let (high, low) = (x - twos * LN_2[0], twos * LN_2[1]);
    let rest = high - low;
    let near = rest - rest * rest * polynomial(TERMS, rest * rest);
    let unscaled = 1.0 + (rest * near / (2.0 - near) - low + high);
    let scaled = f64::from_bits(unscaled.to_bits().wrapping_add((twos + ROUNDER).to_bits() << 52));
    select(size > 0x3e30_0000, scaled, 1.0 + x)
}

#[inline(always)]
fn log(x: f64) -> f64 {
    const EVEN: [f64; 3] =
        floats([0x3fd9_9999_9997_fa04, 0x3fcc_71c5_1d8e_78af, 0x3fc3_9a09_d078_c69f]);
    const ODD: [f64; 4] = floats([
        0x3fe5_5555_5555_5593,
        0x3fd2_4924_9422_9359,
        0x3fc7_4664_96cb_03de,
        0x3fc2_f112_df3e_5244,
    ]);
    // The first bits of the root of a half.
    let exponent = x.to_bits().wrapping_sub(0x3fe6_a09e << 32) as i64 >> 52;
    let excess = f64::from_bits(x.to_bits().wrapping_sub((exponent << 52) as u64)) - 1.0;
    let (twos, half_square) = (f64::from(exponent as i32), 0.5 * excess * excess);
    let ratio = excess / (2.0 + excess);
    let square = ratio * ratio;
    let fourth = square * square;
    let series = square * polynomial(ODD, fourth) + fourth * polynomial(EVEN, fourth);
    ratio * (half_square + series) + twos * LN_2[1] - half_square + excess + twos * LN_2[0]
}

#[cfg(test)]
mod tests {
    use halocline_core::{DType, Map};

    use super::*;
    use crate::{Named, Width, map};

    #[test]
    fn both_give_the_bits_of_libm_at_every_width() {
        let rng = &mut fastrand::Rng::with_seed(1);
        let mut cells = vec![0.0, -0.0, 1.0, f64::MAX, f64::INFINITY, f64::NEG_INFINITY, 5e-324];
        let turning_points =
            [0x3fd6_2e42, 0x3ff0_a2b2, 0x3e30_0000, 0x3fe6_a09e, 0x3ff0_0000, 0x10_0000];
        for _ in 0..100_000 {
            let point: u64 = turning_points[rng.usize(..6)];
            let near = f64::from_bits((point - 2 + rng.u64(..4)) << 32 | u64::from(rng.u32(..)));
            let (any, usual) = (f64::from_bits(rng.u64(..)), 8.0 * rng.f64() - 4.0);
            cells.extend([near, -near, any, usual, 1500.0 * rng.f64() - 750.0]);
        }
        for (name, exact) in [("exp", libm::exp as fn(f64) -> f64), ("log", libm::log)] {
            let function = Named::find(name).unwrap().function();
            let of = Map { function, input: DType::Float64, constants: vec![None] };
            Width::each(|width| {
                let mut found = vec![0u64; cells.len()];
                map(&of, &[cast_slice(&cells)], cast_slice_mut(&mut found)).unwrap();
                for (&x, found) in cells.iter().zip(found) {
                    assert_eq!(found, exact(x).canonical().to_bits(), "{name}({x:e}), {width:?}");
                }
            });
        }
    }
}
