//! A pass over float32 on x86-64, which widens each cell only once and passes over land.

use std::{arch::x86_64::*, array::from_fn};

use bytemuck::cast;

use super::mean::{Pass, Runs};
use crate::{
    buffer::Buffer,
    float::Float,
    simd::{Avx2, Avx512},
    stencil::convert::VECTOR,
};

/// Cells that are widened at a time, so that they are still in the first-level cache when used.
const BAND: usize = 512;

/// The cells of a plane as float64 with 0 for a missing one, and 1 for each that is present.
#[derive(Default)]
pub(super) struct Room {
    cells: Buffer,
    flags: Buffer,
}

#[derive(Clone, Copy)]
pub(super) struct Widened {
    pass: Pass,
    avx2: Avx2,
    products: Option<Products>,
}

impl Widened {
    /// `None` unless the centre's weight is a small whole number, whose products and sums are exact.
    pub fn new(pass: Pass) -> Option<Self> {
        let is_whole = f64::from(pass.center_weight as u16) == pass.center_weight;
        let products = Avx512::get().map(|avx512| Products::new(avx512, pass.center_weight));
        Some(Self { pass, avx2: Avx2::get().filter(|_| is_whole)?, products })
    }

    /// Does what [`Pass::run`] does. The plane must go on for a vector after the last tap.
    pub fn run(&self, plane: &[f32], means: &mut [f32], runs: Runs, room: &mut Room) {
        let Self { pass, avx2, products } = *self;
        match products {
            Some(it) => it.avx512.run(
                #[inline(always)]
                move || each_vector(it, pass, plane, (means, runs), room),
            ),
            None => avx2.run(
                #[inline(always)]
                move || each_vector(avx2, pass, plane, (means, runs), room),
            ),
        }
    }
}

#[inline(always)]
fn each_vector(
    vectors: impl Vectors,
    Pass { pitch, stride, center_weight }: Pass,
    plane: &[f32],
    (means, runs): (&mut [f32], Runs),
    room: &mut Room,
) {
    assert!(runs.len >= VECTOR && stride <= pitch);
    let count = ((runs.count + 1) * pitch + runs.len).div_ceil(VECTOR);
    let plane = &plane.as_chunks().0[..count];
    let (cells, flags) = (room.cells.items(count), room.flags.items(count));
    let mut widened = 0;
    for run in 0..runs.count {
        let means = &mut means[run * runs.pitch..][..runs.len];
        for nth in 0..runs.len.div_ceil(VECTOR) {
            // The last vector overlaps the one before it.
            let column = (nth * VECTOR).min(runs.len - VECTOR);
            let at = (run + 1) * pitch + column;
            if widened * VECTOR < at + pitch + VECTOR {
                let band = widened..count.min((at + pitch + BAND) / VECTOR);
                widened = band.end;
                band.for_each(
                    #[inline(always)]
                    |nth| (cells[nth], flags[nth]) = vectors.widen(plane[nth]),
                );
            }
            let places = [at - pitch, at - stride, at, at + stride, at + pitch];
            let (cells, flags) = (cells.as_ptr().cast::<f64>(), flags.as_ptr().cast::<u8>());
            // SAFETY: the cells and flags reach the end of the row below the last run, and the vector
            // lies within its run. Every x86-64 has these instructions.
            unsafe {
                let [up, left, center, right, down] =
                    places.map(|at| _mm_loadu_si128(flags.add(at).cast()));
                let vector = if cast::<_, u128>(center) == 0 {
                    [f32::MISSING; VECTOR]
                } else {
                    let others = _mm_add_epi8(_mm_add_epi8(up, left), _mm_add_epi8(right, down));
                    vectors.means(places.map(|at| cells.add(at)), center_weight, center, others)
                };
                means.as_mut_ptr().add(column).cast::<[f32; VECTOR]>().write(vector);
            }
        }
    }
}

/// What depends on the instruction set. An implementation is proof that the CPU has it.
trait Vectors: Copy {
    fn widen(self, cells: [f32; VECTOR]) -> ([f64; VECTOR], [u8; VECTOR]);

    /// The means, given the centres' flags and the number of each one's other taps. A vector of cells
    /// must follow each of the `taps`.
    unsafe fn means(
        self,
        taps: [*const f64; 5],
        center_weight: f64,
        center: __m128i,
        others: __m128i,
    ) -> [f32; VECTOR];
}

impl Vectors for Avx2 {
    #[inline(always)]
    fn widen(self, cells: [f32; VECTOR]) -> ([f64; VECTOR], [u8; VECTOR]) {
        // SAFETY: `self` proves that the CPU has the instructions.
        unsafe {
            let [first, second]: [__m256; 2] = cast(cells);
            let present = [
                _mm256_cmp_ps::<_CMP_ORD_Q>(first, first),
                _mm256_cmp_ps::<_CMP_ORD_Q>(second, second),
            ];
            let [a, b, c, d]: [__m128i; 4] = cast(present);
            let flags = _mm_abs_epi8(_mm_packs_epi16(_mm_packs_epi32(a, b), _mm_packs_epi32(c, d)));
            let [a, b, c, d]: [__m128; 4] =
                cast([_mm256_and_ps(first, present[0]), _mm256_and_ps(second, present[1])]);
            let wide =
                [_mm256_cvtps_pd(a), _mm256_cvtps_pd(b), _mm256_cvtps_pd(c), _mm256_cvtps_pd(d)];
            (cast(wide), cast(flags))
        }
    }

    #[inline(always)]
    unsafe fn means(
        self,
        [up, left, middle, right, down]: [*const f64; 5],
        center_weight: f64,
        center: __m128i,
        others: __m128i,
    ) -> [f32; VECTOR] {
        // SAFETY: `self` proves that the CPU has the instructions, and the caller that the taps exist.
        unsafe {
            let (weight, zero) = (_mm256_set1_pd(center_weight), _mm256_setzero_ps());
            let (mut others, mut center, mut means) = (others, center, [zero; 2]);
            for (half, means) in means.iter_mut().enumerate() {
                let mut quarters = [_mm_setzero_ps(); 2];
                for (at, quarter) in (8 * half..).step_by(4).zip(&mut quarters) {
                    let sum =
                        _mm256_add_pd(_mm256_loadu_pd(up.add(at)), _mm256_loadu_pd(left.add(at)));
                    let sum =
                        _mm256_add_pd(sum, _mm256_mul_pd(_mm256_loadu_pd(middle.add(at)), weight));
                    let sum = _mm256_add_pd(sum, _mm256_loadu_pd(right.add(at)));
                    let sum = _mm256_add_pd(sum, _mm256_loadu_pd(down.add(at)));
                    // The definition's sum starts at +0.0, and so is never -0.0.
                    let sum = _mm256_add_pd(sum, _mm256_setzero_pd());
                    let weights =
                        _mm256_add_pd(_mm256_cvtepi32_pd(_mm_cvtepu8_epi32(others)), weight);
                    *quarter = _mm256_cvtpd_ps(_mm256_div_pd(sum, weights));
                    others = _mm_srli_si128::<4>(others);
                }
                let both: __m256 = cast(quarters);
                let present = cast(_mm256_slli_epi32::<31>(_mm256_cvtepu8_epi32(center)));
                let is_number = _mm256_and_ps(present, _mm256_cmp_ps::<_CMP_ORD_Q>(both, both));
                *means = _mm256_blendv_ps(_mm256_set1_ps(f32::MISSING), both, is_number);
                center = _mm_srli_si128::<8>(center);
            }
            cast(means)
        }
    }
}

/// Means with no division. With `high + low` within 2^-104 of `1 / n`, a fused `sum * high + sum * low`
/// is far nearer to the quotient than any point at which rounding changes, since such a point is at
/// least `1 / 2n` of a step away.
#[derive(Clone, Copy)]
struct Products {
    avx512: Avx512,
    /// By the number of other taps. Both are above 0, so an infinite sum stays infinite.
    high: [f64; 8],
    low: [f64; 8],
}

impl Products {
    fn new(avx512: Avx512, center_weight: f64) -> Self {
        let weights: [f64; 8] = from_fn(|others| center_weight + others as f64);
        let high = weights.map(|weight| weight.recip().next_down());
        let low = from_fn(|nth| high[nth].mul_add(-weights[nth], 1.0) / weights[nth]);
        Self { avx512, high, low }
    }
}

impl Vectors for Products {
    #[inline(always)]
    fn widen(self, cells: [f32; VECTOR]) -> ([f64; VECTOR], [u8; VECTOR]) {
        // SAFETY: `self` proves that the CPU has the instructions.
        unsafe {
            let [first, second]: [__m256; 2] = cast(cells);
            let present = _mm512_cmp_ps_mask::<_CMP_ORD_Q>(cast(cells), cast(cells));
            let wide = [
                _mm512_maskz_cvtps_pd(present as u8, first),
                _mm512_maskz_cvtps_pd((present >> 8) as u8, second),
            ];
            (cast(wide), cast(_mm_maskz_set1_epi8(present, 1)))
        }
    }

    #[inline(always)]
    unsafe fn means(
        self,
        [up, left, middle, right, down]: [*const f64; 5],
        center_weight: f64,
        center: __m128i,
        others: __m128i,
    ) -> [f32; VECTOR] {
        // SAFETY: `self` proves that the CPU has the instructions, and the caller that the taps exist.
        unsafe {
            let (mut others, mut halves) = (others, [_mm256_setzero_ps(); 2]);
            for (at, half) in [0, 8].into_iter().zip(&mut halves) {
                let sum = _mm512_add_pd(_mm512_loadu_pd(up.add(at)), _mm512_loadu_pd(left.add(at)));
                let sum = _mm512_fmadd_pd(
                    _mm512_loadu_pd(middle.add(at)),
                    _mm512_set1_pd(center_weight),
                    sum,
                );
                let sum = _mm512_add_pd(sum, _mm512_loadu_pd(right.add(at)));
                let sum = _mm512_add_pd(sum, _mm512_loadu_pd(down.add(at)));
                let counts = _mm512_cvtepu8_epi64(others);
                let high = _mm512_permutexvar_pd(counts, cast(self.high));
                let low = _mm512_permutexvar_pd(counts, cast(self.low));
                // The definition's sum starts at +0.0, and so is never -0.0.
                let rest = _mm512_fmadd_pd(sum, low, _mm512_setzero_pd());
                *half = _mm512_cvtpd_ps(_mm512_fmadd_pd(sum, high, rest));
                others = _mm_srli_si128::<8>(others);
            }
            let both = _mm512_insertf32x8::<1>(_mm512_castps256_ps512(halves[0]), halves[1]);
            let present = _mm_test_epi8_mask(center, center);
            let is_number = _mm512_mask_cmp_ps_mask::<_CMP_ORD_Q>(present, both, both);
            cast(_mm512_mask_mov_ps(_mm512_set1_ps(f32::MISSING), is_number, both))
        }
    }
}
