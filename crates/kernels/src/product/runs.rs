//! A product's innermost loop, at each width. Left to itself, the compiler keeps the sums in memory.

#[cfg(target_arch = "x86_64")]
use std::{arch::x86_64::*, mem::transmute};

use super::{Matrix, ProductKernel, ROWS, Results};
use crate::float::Float;
#[cfg(target_arch = "x86_64")]
use crate::simd::{Avx2, Avx512};

/// A type of cell that matrices are multiplied in.
pub(super) trait Factor: Float {
    /// [`ProductKernel::multiply`], at the current width.
    fn multiply<O: Float>(kernel: &mut ProductKernel, pair: &[Matrix<Self>; 2], to: Results<O>);
}

/// Returns the product at one width, if the CPU has it. A row of sums is `$count` vectors of `$lanes`.
macro_rules! at_width {
    (
        $proof:ident, $float:ty, $count:literal * $lanes:literal,
        [$vector:ty, $splat:ident, $fma:ident], ($kernel:ident, $pair:ident, $to:ident)
    ) => {
        #[cfg(target_arch = "x86_64")]
        if let Some(proof) = $proof::get() {
            type Row = [$float; $count * $lanes];

            #[inline(always)]
            fn sums(_: $proof, a: &[[$float; ROWS]], b: &[Row]) -> [Row; ROWS] {
                // SAFETY: the proof shows that the CPU has these, and any bits are floats or vectors.
                unsafe {
                    let mut sums = [[$splat(0.0); $count]; ROWS];
                    for (a, &b) in a.iter().zip(b) {
                        let b = transmute::<Row, [$vector; $count]>(b);
                        for row in 0..ROWS {
                            for nth in 0..$count {
                                sums[row][nth] = $fma($splat(a[row]), b[nth], sums[row][nth]);
                            }
                        }
                    }
                    transmute::<[[$vector; $count]; ROWS], [Row; ROWS]>(sums)
                }
            }
            return proof.run(
                #[inline(always)]
                || $kernel.multiply($pair, $to, #[inline(always)] |a, b| sums(proof, a, b)),
            );
        }
    };
}

impl Factor for f32 {
    fn multiply<O: Float>(kernel: &mut ProductKernel, pair: &[Matrix<Self>; 2], to: Results<O>) {
        at_width!(
            Avx512,
            f32,
            4 * 16,
            [__m512, _mm512_set1_ps, _mm512_fmadd_ps],
            (kernel, pair, to)
        );
        at_width!(Avx2, f32, 2 * 8, [__m256, _mm256_set1_ps, _mm256_fmadd_ps], (kernel, pair, to));
        kernel.multiply(pair, to, plain_sums::<Self, 16>);
    }
}

impl Factor for f64 {
    fn multiply<O: Float>(kernel: &mut ProductKernel, pair: &[Matrix<Self>; 2], to: Results<O>) {
        at_width!(
            Avx512,
            f64,
            4 * 8,
            [__m512d, _mm512_set1_pd, _mm512_fmadd_pd],
            (kernel, pair, to)
        );
        at_width!(Avx2, f64, 2 * 4, [__m256d, _mm256_set1_pd, _mm256_fmadd_pd], (kernel, pair, to));
        kernel.multiply(pair, to, plain_sums::<Self, 8>);
    }
}

fn plain_sums<F: Float, const N: usize>(a: &[[F; ROWS]], b: &[[F; N]]) -> [[F; N]; ROWS] {
    let mut sums = [[F::zeroed(); N]; ROWS];
    for (a, b) in a.iter().zip(b) {
        for (row, a) in sums.iter_mut().zip(a) {
            row.iter_mut().zip(b).for_each(|(sum, &b)| *sum = a.mul_add(b, *sum));
        }
    }
    sums
}
