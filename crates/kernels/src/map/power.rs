//! Powers, with the bits of `libm`'s. The system's `pow` differs between machines.
//!
//! `libm` takes one cell at a time. A float32 result needs far less than its precision, so an estimate
//! is made in vectors, and `libm` is asked only where that lies too near the middle of two floats.

use std::{
    f64::consts::{FRAC_1_SQRT_2, LN_2, LOG2_E},
    hint::select_unpredictable as select,
};

use bytemuck::{cast_slice, cast_slice_mut};

use super::Block;
use crate::{float::Float, simd::vectorised};

/// A NaN that is no result.
pub(super) const UNDECIDED: u32 = u32::MAX;
/// Bounds the estimate's relative error, which is under 2^-42, with room to spare.
pub(super) const DOUBT: f64 = 1.0 / (1u64 << 38) as f64;
/// Adding this leaves the nearest integer in the low bits.
const ROUNDER: f64 = (3u64 << 51) as f64;

pub(super) fn float32(Block { arguments: [a, b, ..], output }: Block) {
    let (a, b) = (cast_slice::<_, f32>(a), cast_slice::<_, f32>(b));
    let output = cast_slice_mut::<_, u32>(output);
    let has_undecided = vectorised!(|_| {
        for ((cell, &a), &b) in output.iter_mut().zip(a).zip(b) {
            *cell = quick(a, b);
        }
        output.iter().fold(false, |any, &cell| any | (cell == UNDECIDED))
    });
    if has_undecided {
        let cells = output.iter_mut().zip(a).zip(b).filter(|((cell, _), _)| **cell == UNDECIDED);
        cells.for_each(|((cell, &a), &b)| *cell = exact(a, b).to_bits());
    }
}

pub(super) fn float64(block: Block) {
    block.binary(exact::<f64>);
}

#[inline(never)]
fn exact<F: Float>(a: F, b: F) -> F {
    F::round(libm::pow(a.into(), b.into())).canonical()
}

/// The result's bits, or [`UNDECIDED`].
#[inline(always)]
fn quick(a: f32, b: f32) -> u32 {
    let (size, y) = (f64::from(a.abs()), f64::from(b));
    let twos = y * log2(size);
    let estimate = exp2(twos);
    let [low, high] = [estimate * (1.0 - DOUBT), estimate * (1.0 + DOUBT)].map(|it| it as f32);
    let is_plain = (size > 0.0) & (size < f64::INFINITY) & (y.abs() < 1e9) & (twos.abs() < 125.0);
    let whole = y + ROUNDER;
    let signed = low.to_bits() | (a.to_bits() & (whole.to_bits() << 31) as u32);
    let signed = select((a < 0.0) & (whole - ROUNDER != y), f32::MISSING.to_bits(), signed);
    let bits = select(is_plain & (low == high), signed, UNDECIDED);
    // Land and zeros are too common to leave.
    let bits = select((a.to_bits() == 0) & (b > 0.0), 0, bits);
    let is_missing = (a.is_nan() & (b != 0.0)) | (b.is_nan() & (a != 1.0));
    select(is_missing, f32::MISSING.to_bits(), bits)
}

/// Of a positive, normal number, by the series of `atanh`.
#[inline(always)]
pub(super) fn log2(x: f64) -> f64 {
    let twos = x.to_bits().wrapping_sub(FRAC_1_SQRT_2.to_bits()) as i64 >> 52;
    let near_one = f64::from_bits(x.to_bits().wrapping_sub((twos << 52) as u64));
    let s = (near_one - 1.0) / (near_one + 1.0);
    let mut series = 0.0;
    for nth in (0..10).rev() {
        series = series * (s * s) + 2.0 * LOG2_E / f64::from(2 * nth + 1);
    }
    f64::from(twos as i32) + s * series
}

/// Of a number between -1000 and 1000, by Taylor's series.
#[inline(always)]
pub(super) fn exp2(twos: f64) -> f64 {
    const TERMS: [f64; 12] = {
        let (mut terms, mut nth) = ([1.0; 12], 1);
        while nth < terms.len() {
            terms[nth] = terms[nth - 1] * LN_2 / nth as f64;
            nth += 1;
        }
        terms
    };
    let whole = twos + ROUNDER;
    let (rest, mut series) = (twos - (whole - ROUNDER), 0.0);
    for &term in TERMS.iter().rev() {
        series = series * rest + term;
    }
    f64::from_bits(series.to_bits().wrapping_add(whole.to_bits() << 52))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_estimate_is_far_within_its_doubt_and_decides_as_libm_does() {
        let (rng, mut decided) = (&mut fastrand::Rng::with_seed(1), 0);
        for _ in 0..2_000_000 {
            let bases = [f32::from_bits(rng.u32(..)), 1.0 + rng.f32() / 1e4, rng.i8(..).into()];
            let a = bases[rng.usize(..3)];
            let widest = 130.0 / a.abs().log2();
            let b =
                [widest * (2.0 * rng.f32() - 1.0), f32::from(rng.i8(-9..9)) / 2.0][rng.usize(..2)];
            let bits = quick(a, b);
            assert!([UNDECIDED, exact(a, b).to_bits()].contains(&bits), "{a:e} ** {b:e}");
            if bits != UNDECIDED && f32::from_bits(bits).is_normal() {
                let (size, y) = (f64::from(a.abs()), f64::from(b));
                let error = exp2(y * log2(size)) / libm::pow(size, y) - 1.0;
                assert!(error.abs() < DOUBT / 16.0, "{a:e} ** {b:e} is off by {error:e}");
                decided += 1;
            }
        }
        assert!(decided > 1_000_000, "{decided}");
    }
}
