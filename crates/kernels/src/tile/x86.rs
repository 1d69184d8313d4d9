//! The codec's vector operations for AVX2 and AVX-512.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::vectors::Vectors;
use crate::simd::{Avx2, Avx512};

/// Implements [`Vectors`] with intrinsics that touch no memory.
macro_rules! vectors {
    ($proof:ty, $word:ty, $vector:ty; $(fn $name:ident($($arg:ident: $type:ty),+) -> $out:ty $body:block)+) => {
        impl Vectors<$word> for $proof {
            type Vector = $vector;
            $(
                #[inline(always)]
                fn $name(self, $($arg: $type),+) -> $out {
                    // SAFETY: `self` proves that the CPU has the instructions.
                    unsafe { $body }
                }
            )+
        }
    };
}

type Y = __m256i;
type Z = __m512i;

// On AMD, the zeroing forms of `compress` and `expand` wait for their register's old value, which
// chains every vector to the one before.
vectors! { Avx512, u32, Z;
    fn splat(word: u32) -> Z { _mm512_set1_epi32(word as i32) }
    fn differ(a: Z, b: Z) -> u64 { _mm512_cmpneq_epi32_mask(a, b).into() }
    fn plus(a: Z, b: Z) -> Z { _mm512_add_epi32(a, b) }
    fn minus(a: Z, b: Z) -> Z { _mm512_sub_epi32(a, b) }
    fn or(a: Z, b: Z) -> Z { _mm512_or_si512(a, b) }
    fn xor(a: Z, b: Z) -> Z { _mm512_xor_si512(a, b) }
    fn equal(a: Z, b: Z) -> Z { _mm512_movm_epi32(_mm512_cmpeq_epi32_mask(a, b)) }
    fn replace(cell: Z, blank: Z, other: Z) -> Z {
        _mm512_mask_blend_epi32(_mm512_cmpneq_epi32_mask(cell, blank), other, cell)
    }
    fn select(mask: u64, set: Z, clear: Z) -> Z { _mm512_mask_blend_epi32(mask as u16, clear, set) }
    fn compress(mask: u64, vector: Z) -> Z { _mm512_mask_compress_epi32(vector, mask as u16, vector) }
    fn expand(mask: u64, vector: Z) -> Z { _mm512_mask_expand_epi32(vector, mask as u16, vector) }
}

vectors! { Avx512, u64, Z;
    fn splat(word: u64) -> Z { _mm512_set1_epi64(word as i64) }
    fn differ(a: Z, b: Z) -> u64 { _mm512_cmpneq_epi64_mask(a, b).into() }
    fn plus(a: Z, b: Z) -> Z { _mm512_add_epi64(a, b) }
    fn minus(a: Z, b: Z) -> Z { _mm512_sub_epi64(a, b) }
    fn or(a: Z, b: Z) -> Z { _mm512_or_si512(a, b) }
    fn xor(a: Z, b: Z) -> Z { _mm512_xor_si512(a, b) }
    fn equal(a: Z, b: Z) -> Z { _mm512_movm_epi64(_mm512_cmpeq_epi64_mask(a, b)) }
    fn replace(cell: Z, blank: Z, other: Z) -> Z {
        _mm512_mask_blend_epi64(_mm512_cmpneq_epi64_mask(cell, blank), other, cell)
    }
    fn select(mask: u64, set: Z, clear: Z) -> Z { _mm512_mask_blend_epi64(mask as u8, clear, set) }
    fn compress(mask: u64, vector: Z) -> Z { _mm512_mask_compress_epi64(vector, mask as u8, vector) }
    fn expand(mask: u64, vector: Z) -> Z { _mm512_mask_expand_epi64(vector, mask as u8, vector) }
}

vectors! { Avx2, u32, Y;
    fn splat(word: u32) -> Y { _mm256_set1_epi32(word as i32) }
    fn differ(a: Y, b: Y) -> u64 {
        _mm256_movemask_ps(_mm256_castsi256_ps(_mm256_cmpeq_epi32(a, b))) as u64 ^ 0xff
    }
    fn plus(a: Y, b: Y) -> Y { _mm256_add_epi32(a, b) }
    fn minus(a: Y, b: Y) -> Y { _mm256_sub_epi32(a, b) }
    fn or(a: Y, b: Y) -> Y { _mm256_or_si256(a, b) }
    fn xor(a: Y, b: Y) -> Y { _mm256_xor_si256(a, b) }
    fn equal(a: Y, b: Y) -> Y { _mm256_cmpeq_epi32(a, b) }
    fn replace(cell: Y, blank: Y, other: Y) -> Y {
        _mm256_blendv_epi8(cell, other, _mm256_cmpeq_epi32(cell, blank))
    }
    fn select(mask: u64, set: Y, clear: Y) -> Y { select(&MOVES_32, mask, set, clear) }
    fn compress(mask: u64, vector: Y) -> Y { compress(&MOVES_32, mask, vector) }
    fn expand(mask: u64, vector: Y) -> Y { expand(&MOVES_32, mask, vector) }
}

vectors! { Avx2, u64, Y;
    fn splat(word: u64) -> Y { _mm256_set1_epi64x(word as i64) }
    fn differ(a: Y, b: Y) -> u64 {
        _mm256_movemask_pd(_mm256_castsi256_pd(_mm256_cmpeq_epi64(a, b))) as u64 ^ 0xf
    }
    fn plus(a: Y, b: Y) -> Y { _mm256_add_epi64(a, b) }
    fn minus(a: Y, b: Y) -> Y { _mm256_sub_epi64(a, b) }
    fn or(a: Y, b: Y) -> Y { _mm256_or_si256(a, b) }
    fn xor(a: Y, b: Y) -> Y { _mm256_xor_si256(a, b) }
    fn equal(a: Y, b: Y) -> Y { _mm256_cmpeq_epi64(a, b) }
    fn replace(cell: Y, blank: Y, other: Y) -> Y {
        _mm256_blendv_epi8(cell, other, _mm256_cmpeq_epi64(cell, blank))
    }
    fn select(mask: u64, set: Y, clear: Y) -> Y { select(&MOVES_64, mask, set, clear) }
    fn compress(mask: u64, vector: Y) -> Y { compress(&MOVES_64, mask, vector) }
    fn expand(mask: u64, vector: Y) -> Y { expand(&MOVES_64, mask, vector) }
}

/// AVX2 has no masks, so it looks up each one's permutations of 32-bit parts.
#[repr(C, align(64))]
struct Moves<const MASKS: usize> {
    compress: [[i32; 8]; MASKS],
    /// Negative in the parts that are not masked.
    expand: [[i32; 8]; MASKS],
}

static MOVES_32: Moves<256> = Moves::new();
static MOVES_64: Moves<16> = Moves::new();

impl<const MASKS: usize> Moves<MASKS> {
    const fn new() -> Self {
        let mut moves = Self { compress: [[0; 8]; MASKS], expand: [[-1; 8]; MASKS] };
        let parts_a_lane = 8 / MASKS.ilog2() as usize;
        let mut mask = 0;
        while mask < MASKS {
            let (mut part, mut front) = (0, 0);
            while part < 8 {
                if mask >> (part / parts_a_lane) & 1 == 1 {
                    moves.compress[mask][front] = part as i32;
                    moves.expand[mask][part] = front as i32;
                    front += 1;
                }
                part += 1;
            }
            mask += 1;
        }
        moves
    }
}

#[inline]
#[target_feature(enable = "avx2")]
fn look_up<const MASKS: usize>(table: &[[i32; 8]; MASKS], mask: u64) -> Y {
    cast(table[mask as usize % MASKS])
}

#[inline]
#[target_feature(enable = "avx2")]
fn select<const MASKS: usize>(moves: &Moves<MASKS>, mask: u64, set: Y, clear: Y) -> Y {
    // The compiler would turn a blend of floats into a masked store, which is slow on AMD.
    _mm256_blendv_epi8(set, clear, look_up(&moves.expand, mask))
}

#[inline]
#[target_feature(enable = "avx2")]
fn compress<const MASKS: usize>(moves: &Moves<MASKS>, mask: u64, vector: Y) -> Y {
    _mm256_permutevar8x32_epi32(vector, look_up(&moves.compress, mask))
}

#[inline]
#[target_feature(enable = "avx2")]
fn expand<const MASKS: usize>(moves: &Moves<MASKS>, mask: u64, vector: Y) -> Y {
    _mm256_permutevar8x32_epi32(vector, look_up(&moves.expand, mask))
}
