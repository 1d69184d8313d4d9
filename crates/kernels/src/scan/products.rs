//! Scans that multiply: running products, and totals that decay.

use std::marker::PhantomData;

use bytemuck::{Pod, Zeroable};

use super::rules::Rule;
use crate::float::Float;

/// A product in float64, but with an exponent that cannot overflow. Otherwise a subtree's total
/// could be infinite although no running product is.
#[derive(Clone, Copy)]
pub(super) struct Product<F> {
    skipna: bool,
    cell: PhantomData<F>,
}

impl<F> Product<F> {
    pub fn new(skipna: bool) -> Self {
        Self { skipna, cell: PhantomData }
    }
}

/// A fraction from 1 to 2 in size, or 0, an infinity or NaN, times a power of two.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Scaled {
    fraction: f64,
    /// Twice the exponent, plus 1 if a value has been seen.
    scale: i64,
}

impl Scaled {
    /// `number` is not subnormal.
    #[inline(always)]
    fn new(number: f64, scale: i64) -> Self {
        let own = (number.to_bits() >> 52 & 0x7ff) as i64 - 1023;
        let own = if own == -1023 || own == 1024 { 0 } else { own };
        let fraction = f64::from_bits(number.to_bits().wrapping_sub((own << 52) as u64));
        Self { fraction, scale: scale.wrapping_add(2 * own) }
    }
}

#[inline(always)]
fn power_of_two(exponent: i64) -> f64 {
    f64::from_bits(((exponent + 1023) as u64) << 52)
}

impl<F: Float> Rule for Product<F> {
    type Input = F;
    type Output = F;
    type Total = Scaled;

    const IDENTITY: Scaled = Scaled { fraction: 1.0, scale: 0 };
    const ASSOCIATIVE: bool = false;

    #[inline(always)]
    fn lift(self, cell: F, _: u64) -> Scaled {
        let is_skipped = self.skipna & cell.is_missing();
        let number = if is_skipped { 1.0 } else { cell.into() };
        let raised = if number.is_subnormal() { 64 } else { 0 };
        Scaled::new(number * power_of_two(raised), i64::from(!is_skipped) - 2 * raised)
    }

    #[inline(always)]
    fn combine(earlier: Scaled, later: Scaled) -> Scaled {
        let scale = (earlier.scale & !1).wrapping_add(later.scale) | earlier.scale & 1;
        Scaled::new(earlier.fraction * later.fraction, scale)
    }

    #[inline(always)]
    fn output(self, prefix: Scaled, _: u64) -> Option<F> {
        // The first factor is exact, so only the second rounds.
        let exponent = (prefix.scale >> 1).clamp(-2000, 2000);
        let half = exponent >> 1;
        let product = prefix.fraction * power_of_two(half) * power_of_two(exponent - half);
        Some(if prefix.scale & 1 == 1 { F::round(product).canonical() } else { F::MISSING })
    }

    fn canonical(total: Scaled) -> Scaled {
        Scaled { fraction: total.fraction.canonical(), ..total }
    }
}

/// A sum that is multiplied by this factor before each cell is added. A missing cell adds 0.
#[derive(Clone, Copy)]
pub(super) struct Decay(pub f64);

/// A run's sum, and what the run multiplies an earlier sum by.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Decayed {
    sum: f64,
    factor: f64,
}

impl Rule for Decay {
    type Input = f64;
    type Output = f64;
    type Total = Decayed;

    const IDENTITY: Decayed = Decayed { sum: 0.0, factor: 1.0 };
    const ASSOCIATIVE: bool = false;

    #[inline(always)]
    fn lift(self, cell: f64, _: u64) -> Decayed {
        Decayed { sum: if cell.is_nan() { 0.0 } else { cell + 0.0 }, factor: self.0 }
    }

    #[inline(always)]
    fn combine(earlier: Decayed, later: Decayed) -> Decayed {
        // An infinity outlasts a factor that has become 0.
        let kept = if earlier.sum.is_infinite() { 1.0 } else { later.factor };
        // A subnormal factor would never reach 0, and each product with it is slow.
        let factor = earlier.factor * later.factor;
        let factor = if factor < f64::MIN_POSITIVE { 0.0 } else { factor };
        Decayed { sum: earlier.sum * kept + later.sum, factor }
    }

    #[inline(always)]
    fn output(self, prefix: Decayed, _: u64) -> Option<f64> {
        Some(prefix.sum.canonical())
    }

    fn canonical(total: Decayed) -> Decayed {
        Decayed { sum: total.sum.canonical(), ..total }
    }
}
