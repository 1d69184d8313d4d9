//! The digits by which a large quantile is found. Floats are numbered in their order, with -0.0 before +0.0.

use halocline_core::Digit;

use super::Block;

/// Each value's digit, counted from a float that is no greater. NaN unless all its higher digits are 0.
pub(super) fn find(digit: Digit, block: Block) {
    block.binary(move |value: f64, low: f64| {
        let found = number(digit, value).wrapping_sub(number(digit, low)) >> digit.shift;
        let is_within = found >> Digit::BITS == 0 && !value.is_nan() && value >= low;
        if is_within { found as f64 } else { f64::NAN }
    });
}

/// The float that lies a number of such digits above another.
pub(super) fn add(digit: Digit, block: Block) {
    block.binary(move |low: f64, count: f64| {
        let sum = number(digit, low).wrapping_add((count as u64) << digit.shift);
        match digit.is_narrow {
            true => {
                f32::from_bits(flip((sum << 32) as i64).cast_unsigned().wrapping_shr(32) as u32)
                    .into()
            }
            false => f64::from_bits(flip(sum as i64) as u64),
        }
    });
}

/// Only differences count, so these may wrap.
fn number(digit: Digit, value: f64) -> u64 {
    match digit.is_narrow {
        true => (flip(i64::from((value as f32).to_bits()) << 32) >> 32) as u64,
        false => flip(value.to_bits() as i64) as u64,
    }
}

/// From a float's bits to integers in the same order, or back.
fn flip(bits: i64) -> i64 {
    bits ^ ((bits >> 63) as u64 >> 1) as i64
}
