//! Exponentials and logarithms of float32 in vectors, with the bits that `libm` gives in float64.
//!
//! As for [powers](super::power), `libm` is asked only where an estimate is near the middle of two floats.

use std::{
    f64::consts::{LN_2, LOG2_E, LOG10_2},
    hint::select_unpredictable as select,
};

use bytemuck::{cast_slice, cast_slice_mut};

use super::{
    Block,
    power::{DOUBT, UNDECIDED, exp2, log2},
};
use crate::{float::Float, simd::vectorised};

/// The kernel for float32 of the function with this name, if it has one.
pub(super) fn find(name: &str) -> Option<fn(Block)> {
    Some(match name {
        "exp" => |block| each(block, |x| power_of_two(x * LOG2_E), libm::exp),
        "exp2" => |block| each(block, power_of_two, libm::exp2),
        "log" => |block| each(block, |x| logarithm(x) * LN_2, libm::log),
        "log2" => |block| each(block, logarithm, libm::log2),
        "log10" => |block| each(block, |x| logarithm(x) * LOG10_2, libm::log10),
        _ => return None,
    })
}

#[inline(always)]
fn power_of_two(twos: f64) -> f64 {
    select(twos.abs() < 1000.0, exp2(twos), f64::NAN)
}

#[inline(always)]
fn logarithm(x: f64) -> f64 {
    select((x > 0.0) & (x < f64::INFINITY), log2(x), f64::NAN)
}

/// An estimate of NaN leaves the cell to `exact`.
#[inline(always)]
fn each(block: Block, estimate: impl Fn(f64) -> f64, exact: fn(f64) -> f64) {
    let (cells, output) =
        (cast_slice::<_, f32>(block.arguments[0]), cast_slice_mut::<_, u32>(block.output));
    let has_undecided = vectorised!(|_| {
        for (bits, &x) in output.iter_mut().zip(cells) {
            let near = estimate(x.into());
            let (low, high) = ((near * (1.0 - DOUBT)) as f32, (near * (1.0 + DOUBT)) as f32);
            *bits = select(
                x.is_nan(),
                f32::MISSING.to_bits(),
                select(low == high, low.to_bits(), UNDECIDED),
            );
        }
        output.iter().fold(false, |any, &bits| any | (bits == UNDECIDED))
    });
    if has_undecided {
        for (bits, &x) in output.iter_mut().zip(cells).filter(|(bits, _)| **bits == UNDECIDED) {
            *bits = f32::canonical(exact(x.into()) as f32).to_bits();
        }
    }
}

#[cfg(test)]
mod tests {
    use halocline_core::{DType, Map};

    use super::*;
    use crate::{Named, map};

    #[test]
    fn an_estimate_decides_as_the_table_does() {
        let rng = &mut fastrand::Rng::with_seed(1);
        let mut cells = vec![0.0, -0.0, 1.0, 1000.0, -150.0, f32::INFINITY, f32::NEG_INFINITY];
        for _ in 0..400_000 {
            let (any, near_one) = (f32::from_bits(rng.u32(..)), 0.99 + rng.f32() / 50.0);
            cells.extend([any, near_one, 300.0 * rng.f32() - 160.0]);
        }
        let wide = Vec::from_iter(cells.iter().map(|&x| f64::from(x)));
        let (mut found, mut due) = (vec![0u32; cells.len()], vec![0f64; cells.len()]);
        for named in Named::ALL.iter().filter(|named| named.takes_float32()) {
            let of = |input| Map { function: named.function(), input, constants: vec![None] };
            map(&of(DType::Float32), &[cast_slice(&cells)], cast_slice_mut(&mut found)).unwrap();
            map(&of(DType::Float64), &[cast_slice(&wide)], cast_slice_mut(&mut due)).unwrap();
            for ((x, &found), &due) in cells.iter().zip(&found).zip(&due) {
                assert_eq!(found, (due as f32).canonical().to_bits(), "{}({x:e})", named.name);
            }
        }
    }
}
