//! The few vector operations that a float sum needs, for AVX2 and AVX-512.

use std::arch::x86_64::*;

use bytemuck::{Pod, cast};

use crate::{
    float::Float,
    simd::{Avx2, Avx512},
};

/// An implementation is proof that the CPU has its instructions. Each pointer must have `count` cells
/// after it, which is at most [`Self::count`], and no others are touched.
pub(super) trait VectorLanes: Copy {
    type Totals: Pod;
    /// The lanes whose cells are missing.
    type Gaps: Copy;

    #[inline(always)]
    fn count(self) -> usize {
        size_of::<Self::Totals>() / size_of::<f64>()
    }

    fn unseen(self) -> Self::Totals;
    fn add(self, a: Self::Totals, b: Self::Totals) -> Self::Totals;
    /// Cells of float32 take only the first half.
    unsafe fn load<F: Float>(self, from: *const F, count: usize) -> Self::Totals;
    unsafe fn store<F: Float>(self, cells: Self::Totals, to: *mut F, count: usize);
    /// What loaded cells add: `gap` if one is missing, and never -0.0 otherwise.
    fn terms<I: Float>(self, cells: Self::Totals, gap: I) -> (Self::Totals, Self::Gaps);
    /// Sums as cells.
    fn round<O: Float>(self, sums: Self::Totals) -> Self::Totals;
    /// Whether a run of rounded sums is sure to have none that is NaN or unseen. It has none if the
    /// first is seen and the last is finite, since that has all their terms.
    #[inline(always)]
    fn are_plain<O: Float>(self, _first: Self::Totals, _last: Self::Totals) -> bool {
        false
    }
    /// Makes a rounded sum missing if it is NaN or unseen, or at a gap if those are kept.
    fn mark<O: Float>(self, sums: Self::Totals, gaps: (Self::Gaps, bool)) -> Self::Totals;
}

/// For `fixupimm`: a NaN becomes its first argument, either zero becomes +0.0, and the rest stay.
const CLEAN: i32 = 0x1111_1800;
/// For `fpclass`: either kind of NaN, or -0.0.
const NAN_OR_UNSEEN: i32 = 0x85;

#[inline(always)]
fn first(count: usize) -> __mmask16 {
    ((1u32 << count) - 1) as u16
}

#[inline(always)]
fn halves(mask: __mmask16) -> [__mmask8; 2] {
    mask.to_le_bytes()
}

/// A whole cache line of float32 at a time, since a sweep's rows evict each other's lines.
impl VectorLanes for Avx512 {
    type Totals = [__m512d; 2];
    type Gaps = __mmask16;

    #[inline(always)]
    fn unseen(self) -> Self::Totals {
        cast([-0.0f64; 16])
    }

    #[inline(always)]
    fn add(self, a: Self::Totals, b: Self::Totals) -> Self::Totals {
        // SAFETY: as the trait says, here and below.
        unsafe { [_mm512_add_pd(a[0], b[0]), _mm512_add_pd(a[1], b[1])] }
    }

    #[inline(always)]
    unsafe fn load<F: Float>(self, from: *const F, count: usize) -> Self::Totals {
        let [low, high] = halves(first(count));
        // SAFETY: as above.
        unsafe {
            if size_of::<F>() == 4 {
                return [
                    cast(_mm512_maskz_loadu_ps(first(count), from.cast())),
                    _mm512_setzero_pd(),
                ];
            }
            [
                _mm512_maskz_loadu_pd(low, from.cast()),
                _mm512_maskz_loadu_pd(high, from.wrapping_add(8).cast()),
            ]
        }
    }

    #[inline(always)]
    unsafe fn store<F: Float>(self, cells: Self::Totals, to: *mut F, count: usize) {
        let [low, high] = halves(first(count));
        // SAFETY: as above.
        unsafe {
            if size_of::<F>() == 4 {
                return _mm512_mask_storeu_ps(to.cast(), first(count), cast(cells[0]));
            }
            _mm512_mask_storeu_pd(to.cast(), low, cells[0]);
            _mm512_mask_storeu_pd(to.wrapping_add(8).cast(), high, cells[1]);
        }
    }

    #[inline(always)]
    fn terms<I: Float>(self, cells: Self::Totals, gap: I) -> (Self::Totals, Self::Gaps) {
        // SAFETY: as above.
        unsafe {
            if size_of::<I>() == 4 {
                let cells = cast(cells[0]);
                let terms = _mm512_fixupimm_ps::<0>(
                    _mm512_set1_ps(cast(gap)),
                    cells,
                    _mm512_set1_epi32(CLEAN),
                );
                let [low, high] = cast(terms);
                let gaps = _mm512_cmp_ps_mask::<_CMP_UNORD_Q>(cells, cells);
                return ([_mm512_cvtps_pd(low), _mm512_cvtps_pd(high)], gaps);
            }
            let (mut terms, mut gaps) = (cells, [0; 2]);
            for (terms, gaps) in terms.iter_mut().zip(&mut gaps) {
                *gaps = _mm512_cmp_pd_mask::<_CMP_UNORD_Q>(*terms, *terms);
                *terms = _mm512_fixupimm_pd::<0>(
                    _mm512_set1_pd(gap.into()),
                    *terms,
                    _mm512_set1_epi64(CLEAN.into()),
                );
            }
            (terms, u16::from_le_bytes(gaps))
        }
    }

    #[inline(always)]
    fn round<O: Float>(self, sums: Self::Totals) -> Self::Totals {
        if size_of::<O>() == 8 {
            return sums;
        }
        // SAFETY: as above.
        unsafe {
            let low = _mm512_castps256_ps512(_mm512_cvtpd_ps(sums[0]));
            [cast(_mm512_insertf32x8::<1>(low, _mm512_cvtpd_ps(sums[1]))), _mm512_setzero_pd()]
        }
    }

    #[inline(always)]
    fn mark<O: Float>(
        self,
        mut sums: Self::Totals,
        (gaps, are_kept): (Self::Gaps, bool),
    ) -> Self::Totals {
        let kept = gaps & u16::from(are_kept).wrapping_neg();
        // SAFETY: as above.
        unsafe {
            if size_of::<O>() == 4 {
                let gaps = kept | _mm512_fpclass_ps_mask::<NAN_OR_UNSEEN>(cast(sums[0]));
                let missing = _mm512_set1_ps(f32::MISSING);
                return [cast(_mm512_mask_mov_ps(cast(sums[0]), gaps, missing)), sums[1]];
            }
            for (sums, kept) in sums.iter_mut().zip(halves(kept)) {
                let gaps = kept | _mm512_fpclass_pd_mask::<NAN_OR_UNSEEN>(*sums);
                *sums = _mm512_mask_mov_pd(*sums, gaps, _mm512_set1_pd(f64::MISSING));
            }
            sums
        }
    }
}

/// Reads `count` cells. AVX2's masked moves are slow on AMD, so the last few go through memory.
#[inline(always)]
unsafe fn read<T: Float, V: Pod>(from: *const T, count: usize) -> V {
    let mut vector = V::zeroed();
    // SAFETY: as the caller says.
    unsafe { from.copy_to_nonoverlapping((&raw mut vector).cast(), count) };
    vector
}

#[inline(always)]
unsafe fn write<T: Float, V: Pod>(vector: V, to: *mut T, count: usize) {
    // SAFETY: as the caller says.
    unsafe { to.copy_from_nonoverlapping((&raw const vector).cast(), count) };
}

impl VectorLanes for Avx2 {
    type Totals = [__m256d; 2];
    /// As float32.
    type Gaps = __m256;

    #[inline(always)]
    fn unseen(self) -> Self::Totals {
        cast([-0.0f64; 8])
    }

    #[inline(always)]
    fn add(self, a: Self::Totals, b: Self::Totals) -> Self::Totals {
        // SAFETY: as the trait says, here and below.
        unsafe { [_mm256_add_pd(a[0], b[0]), _mm256_add_pd(a[1], b[1])] }
    }

    #[inline(always)]
    unsafe fn load<F: Float>(self, from: *const F, count: usize) -> Self::Totals {
        // SAFETY: as above.
        unsafe { read(from, count) }
    }

    #[inline(always)]
    unsafe fn store<F: Float>(self, cells: Self::Totals, to: *mut F, count: usize) {
        // SAFETY: as above.
        unsafe { write(cells, to, count) }
    }

    #[inline(always)]
    fn terms<I: Float>(self, cells: Self::Totals, gap: I) -> (Self::Totals, Self::Gaps) {
        // SAFETY: as above.
        unsafe {
            // Adding +0.0 turns -0.0 into +0.0 and changes nothing else.
            if size_of::<I>() == 4 {
                let cells = _mm256_add_ps(cast(cells[0]), _mm256_setzero_ps());
                let gaps = _mm256_cmp_ps::<_CMP_UNORD_Q>(cells, cells);
                let [low, high] = cast(_mm256_blendv_ps(cells, _mm256_set1_ps(cast(gap)), gaps));
                return ([_mm256_cvtps_pd(low), _mm256_cvtps_pd(high)], gaps);
            }
            let mut terms = self.add(cells, [_mm256_setzero_pd(); 2]);
            let mut gaps = [_mm_setzero_ps(); 2];
            for (terms, gaps) in terms.iter_mut().zip(&mut gaps) {
                let is_gap = _mm256_cmp_pd::<_CMP_UNORD_Q>(*terms, *terms);
                *terms = _mm256_blendv_pd(*terms, _mm256_set1_pd(gap.into()), is_gap);
                // A mask's lanes are NaN or zero, and so keep their signs in either type.
                *gaps = _mm256_cvtpd_ps(is_gap);
            }
            (terms, cast(gaps))
        }
    }

    #[inline(always)]
    fn round<O: Float>(self, sums: Self::Totals) -> Self::Totals {
        if size_of::<O>() == 8 {
            return sums;
        }
        // SAFETY: as above.
        unsafe {
            let sums = _mm256_set_m128(_mm256_cvtpd_ps(sums[1]), _mm256_cvtpd_ps(sums[0]));
            [cast(sums), _mm256_setzero_pd()]
        }
    }

    #[inline(always)]
    fn are_plain<O: Float>(self, first: Self::Totals, last: Self::Totals) -> bool {
        // SAFETY: as above.
        size_of::<O>() == 4
            && unsafe {
                let unseen = _mm256_cmpeq_epi32(cast(first[0]), cast([-0.0f32; 8]));
                let exponent = cast([f32::INFINITY; 8]);
                let wild = _mm256_cmpeq_epi32(_mm256_and_si256(cast(last[0]), exponent), exponent);
                _mm256_movemask_ps(cast(_mm256_or_si256(unseen, wild))) == 0
            }
    }

    #[inline(always)]
    fn mark<O: Float>(
        self,
        mut sums: Self::Totals,
        (gaps, are_kept): (Self::Gaps, bool),
    ) -> Self::Totals {
        // SAFETY: as above.
        unsafe {
            let kept = _mm256_and_ps(gaps, cast([-i32::from(are_kept); 8]));
            if size_of::<O>() == 4 {
                let cells = cast(sums[0]);
                let unseen = cast(_mm256_cmpeq_epi32(cast(cells), cast([-0.0f32; 8])));
                let gaps = _mm256_or_ps(
                    _mm256_or_ps(unseen, kept),
                    _mm256_cmp_ps::<_CMP_UNORD_Q>(cells, cells),
                );
                return [
                    cast(_mm256_blendv_ps(cells, _mm256_set1_ps(f32::MISSING), gaps)),
                    sums[1],
                ];
            }
            for (sums, kept) in sums.iter_mut().zip(cast::<_, [__m128i; 2]>(kept)) {
                let unseen = _mm256_cmpeq_epi64(cast(*sums), cast([-0.0f64; 4]));
                let gaps = cast(_mm256_or_si256(unseen, _mm256_cvtepi32_epi64(kept)));
                let gaps = _mm256_or_pd(gaps, _mm256_cmp_pd::<_CMP_UNORD_Q>(*sums, *sums));
                *sums = _mm256_blendv_pd(*sums, _mm256_set1_pd(f64::MISSING), gaps);
            }
            sums
        }
    }
}
