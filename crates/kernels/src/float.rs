//! What the kernels need of float32 and float64.

use std::ops::Add;

use bytemuck::Pod;

/// A cell that can be missing.
pub(crate) trait Float: Pod + Add<Output = Self> + Into<f64> + Send + Sync {
    /// The bits of NumPy's `nan`, the only NaN that a kernel writes.
    const MISSING: Self;

    /// The nearest value of this type.
    fn round(value: f64) -> Self;

    /// `self * factor + term`, rounded once.
    fn mul_add(self, factor: Self, term: Self) -> Self;

    fn is_missing(self) -> bool;

    fn bits(self) -> u64;

    fn of_bits(bits: u64) -> Self;

    /// The same value, with any NaN made [`Self::MISSING`].
    #[inline(always)]
    fn canonical(self) -> Self {
        if self.is_missing() { Self::MISSING } else { self }
    }
}

macro_rules! float {
    ($type:ty, $missing:literal) => {
        impl Float for $type {
            const MISSING: Self = Self::from_bits($missing);

            #[inline(always)]
            fn round(value: f64) -> Self {
                value as Self
            }

            #[inline(always)]
            fn mul_add(self, factor: Self, term: Self) -> Self {
                Self::mul_add(self, factor, term)
            }

            #[inline(always)]
            fn is_missing(self) -> bool {
                self.is_nan()
            }

            #[inline(always)]
            fn bits(self) -> u64 {
                self.to_bits().into()
            }

            #[inline(always)]
            fn of_bits(bits: u64) -> Self {
                Self::from_bits(bits as _)
            }
        }
    };
}

float!(f32, 0x7fc0_0000);
float!(f64, 0x7ff8_0000_0000_0000);

/// Gives every NaN among these cells the bits that a job's output has.
pub fn canonicalise(dtype: halocline_core::DType, cells: &mut [u8]) {
    fn all<F: Float>(cells: &mut [F]) {
        cells.iter_mut().for_each(|cell| *cell = cell.canonical());
    }
    match dtype {
        halocline_core::DType::Float32 => all::<f32>(bytemuck::cast_slice_mut(cells)),
        halocline_core::DType::Float64 => all::<f64>(bytemuck::cast_slice_mut(cells)),
        _ => {}
    }
}
