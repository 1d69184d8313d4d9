//! A pass over float32 with AVX-512, which widens each cell only once and passes over land.
//!
//! No division is needed. With `high + low` within 2^-104 of `1 / n`, a fused
//! `sum * high + sum * low` is far nearer to the quotient than any point at which rounding changes,
//! since such a point is at least `1 / 2n` of a step away.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::mean::{Pass, Runs};
use crate::{buffer::Buffer, float::Float, simd::Avx512};

const LANES: usize = 16;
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
    /// The two parts of the reciprocal of the taps' weight, by the number of taps. Both are above
    /// 0, so an infinite sum stays infinite.
    high: [f64; 8],
    low: [f64; 8],
    _proof: Avx512,
}

impl Widened {
    /// `None` unless the centre's weight is a small whole number, whose products and sums are exact.
    pub fn new(pass: Pass) -> Option<Self> {
        let is_whole = f64::from(pass.center_weight as u16) == pass.center_weight;
        let _proof = Avx512::get().filter(|_| is_whole)?;
        let weight = |taps: usize| pass.center_weight + taps.max(1) as f64 - 1.0;
        let high: [f64; 8] = std::array::from_fn(|taps| weight(taps).recip().next_down());
        let low = std::array::from_fn(|taps| high[taps].mul_add(-weight(taps), 1.0) / weight(taps));
        Some(Self { pass, high, low, _proof })
    }

    /// Does what [`Pass::run`] does. The plane must go on for a vector after the last tap.
    pub fn run(&self, plane: &[f32], means: &mut [f32], runs: Runs, room: &mut Room) {
        // SAFETY: `self` proves that the CPU has AVX-512.
        unsafe { self.runs(plane, means, runs, room) }
    }

    #[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl")]
    fn runs(&self, plane: &[f32], means: &mut [f32], runs: Runs, room: &mut Room) {
        let (this @ Self { pass: Pass { pitch, stride, .. }, .. }, mut widened) = (*self, 0);
        assert!(runs.len >= LANES && stride <= pitch);
        let plane = &plane[..((runs.count + 1) * pitch + runs.len).next_multiple_of(LANES)];
        let (cells, flags) = (room.cells.items(plane.len()), room.flags.items(plane.len()));
        for run in 0..runs.count {
            let means = &mut means[run * runs.pitch..][..runs.len];
            for column in (0..runs.len.div_ceil(LANES)).map(|nth| nth * LANES) {
                // The last vector overlaps the one before it.
                let column = column.min(runs.len - LANES);
                let center = (run + 1) * pitch + column;
                if widened < center + pitch + LANES {
                    let band =
                        widened..(center + pitch + BAND).next_multiple_of(LANES).min(plane.len());
                    widened = band.end;
                    widen(&plane[band.clone()], &mut cells[band.clone()], &mut flags[band]);
                }
                // SAFETY: the cells and flags are as long as the plane, which reaches the end of the
                // row below the last run. The vector lies within its run.
                unsafe {
                    let vector = this.means(cells.as_ptr(), flags.as_ptr(), center);
                    _mm512_storeu_ps(means.as_mut_ptr().add(column), vector);
                }
            }
        }
    }

    /// The cells and flags must reach from a row before this vector to a row after it.
    #[inline]
    #[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl")]
    unsafe fn means(self, cells: *const f64, flags: *const u8, at: usize) -> __m512 {
        let (Pass { pitch, stride, center_weight }, missing) =
            (self.pass, _mm512_set1_ps(f32::MISSING));
        // SAFETY: as the caller says.
        let flag = |at: usize| unsafe { _mm_loadu_si128(flags.add(at).cast()) };
        let present = _mm_test_epi8_mask(flag(at), flag(at));
        if present == 0 {
            return missing;
        }
        let neighbours = [at - pitch, at - stride, at + stride, at + pitch];
        let taps = neighbours.iter().fold(flag(at), |taps, &at| _mm_add_epi8(taps, flag(at)));
        let half = |at: usize, taps: __m128i| {
            // SAFETY: as the caller says.
            let tap = |at: usize| unsafe { _mm512_loadu_pd(cells.add(at)) };
            let sum = _mm512_add_pd(tap(at - pitch), tap(at - stride));
            let sum = _mm512_fmadd_pd(tap(at), _mm512_set1_pd(center_weight), sum);
            let sum = _mm512_add_pd(_mm512_add_pd(sum, tap(at + stride)), tap(at + pitch));
            let part = |parts| _mm512_permutexvar_pd(_mm512_cvtepu8_epi64(taps), cast(parts));
            // The definition's sum starts at +0.0, and so is never -0.0.
            let rest = _mm512_fmadd_pd(sum, part(self.low), _mm512_setzero_pd());
            _mm512_cvtpd_ps(_mm512_fmadd_pd(sum, part(self.high), rest))
        };
        let (first, second) = (half(at, taps), half(at + 8, _mm_srli_si128::<8>(taps)));
        let both = _mm512_insertf32x8::<1>(_mm512_castps256_ps512(first), second);
        let is_number = _mm512_mask_cmp_ps_mask::<_CMP_ORD_Q>(present, both, both);
        _mm512_mask_mov_ps(missing, is_number, both)
    }
}

#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl")]
fn widen(plane: &[f32], cells: &mut [f64], flags: &mut [u8]) {
    let targets = cells.as_chunks_mut::<LANES>().0.iter_mut().zip(flags.as_chunks_mut::<LANES>().0);
    for (narrow, (cells, flags)) in plane.as_chunks::<LANES>().0.iter().zip(targets) {
        let (whole, [first, second]): (__m512, [__m256; 2]) = (cast(*narrow), cast(*narrow));
        let present = _mm512_cmp_ps_mask::<_CMP_ORD_Q>(whole, whole);
        *flags = cast(_mm_maskz_set1_epi8(present, 1));
        *cells = cast([
            _mm512_maskz_cvtps_pd(present as u8, first),
            _mm512_maskz_cvtps_pd((present >> 8) as u8, second),
        ]);
    }
}
