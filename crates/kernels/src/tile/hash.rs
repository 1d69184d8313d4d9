//! XXH3-128. The library stops at AVX2, so long inputs have an AVX-512 path here.

use halocline_core::Digest;
use twox_hash::XxHash3_128;

/// The XXH3-128 hash of a tile's decoded cells.
pub fn hash(cells: &[u8]) -> Digest {
    #[cfg(target_arch = "x86_64")]
    if let Some(avx512) = crate::simd::Avx512::get().filter(|_| cells.len() > wide::BLOCK) {
        return Digest(wide::hash(avx512, cells).to_be_bytes());
    }
    Digest(XxHash3_128::oneshot(cells).to_be_bytes())
}

/// The specification's algorithm for large inputs, with the eight accumulators in one vector.
#[cfg(target_arch = "x86_64")]
mod wide {
    use std::{arch::x86_64::*, sync::LazyLock};

    use twox_hash::xxhash3_128::{RawHasher, SecretBuffer};

    use crate::{simd::Avx512, tile::vectors::load};

    pub const BLOCK: usize = 16 * STRIPE;
    const STRIPE: usize = 64;
    const PRIMES_32: [u64; 3] = [0x9e37_79b1, 0x85eb_ca77, 0xc2b2_ae3d];
    const PRIMES_64: [u64; 5] = [
        0x9e37_79b1_85eb_ca87,
        0xc2b2_ae3d_27d4_eb4f,
        0x1656_67b1_9e37_79f9,
        0x85eb_ca77_c2b2_ae63,
        0x27d4_eb2f_1656_67c5,
    ];

    static SECRET: LazyLock<&[u8; 192]> =
        LazyLock::new(|| RawHasher::new(SecretBuffer::default()).into_secret());

    pub fn hash(_: Avx512, bytes: &[u8]) -> u128 {
        let (secret, len) = (*SECRET, bytes.len() as u64);
        // SAFETY: the first argument proves that the CPU has AVX-512.
        let sums = unsafe { accumulate(bytes, secret) };
        let low = merge(sums, &secret[11..], len.wrapping_mul(PRIMES_64[0]));
        let high = merge(sums, &secret[117..], !len.wrapping_mul(PRIMES_64[1]));
        u128::from(high) << 64 | u128::from(low)
    }

    #[target_feature(enable = "avx512f,avx512dq")]
    fn accumulate(bytes: &[u8], secret: &[u8; 192]) -> [u64; 8] {
        let ([a, b, c], [p, q, r, s, t]) = (PRIMES_32, PRIMES_64);
        let mut sums = bytemuck::cast([c, p, q, r, s, b, t, a]);
        // The last stripe is special even when it is whole.
        let (blocks, rest) = bytes[..bytes.len() - 1].as_chunks::<BLOCK>();
        for block in blocks {
            sums = _mm512_add_epi64(sums, stripes(block, secret));
            let mixed = _mm512_xor_si512(sums, _mm512_srli_epi64::<47>(sums));
            let keyed = _mm512_xor_si512(mixed, load(&secret[128..]));
            sums = _mm512_mullo_epi64(keyed, _mm512_set1_epi64(a as i64));
        }
        sums = _mm512_add_epi64(sums, stripes(rest, secret));
        let last = stripes(&bytes[bytes.len() - STRIPE..], &secret[121..]);
        bytemuck::cast(_mm512_add_epi64(sums, last))
    }

    /// What the whole stripes add to the accumulators. Lanes are swapped once, after summing.
    #[inline]
    #[target_feature(enable = "avx512f")]
    fn stripes(bytes: &[u8], secret: &[u8]) -> __m512i {
        let (mut products, mut plain) = (_mm512_setzero_si512(), _mm512_setzero_si512());
        for (nth, stripe) in bytes.as_chunks::<STRIPE>().0.iter().enumerate() {
            let keyed = _mm512_xor_si512(load(stripe), load(&secret[8 * nth..]));
            let product = _mm512_mul_epu32(keyed, _mm512_srli_epi64::<32>(keyed));
            products = _mm512_add_epi64(products, product);
            plain = _mm512_add_epi64(plain, load(stripe));
        }
        _mm512_add_epi64(products, _mm512_shuffle_epi32::<_MM_PERM_BADC>(plain))
    }

    fn merge(sums: [u64; 8], secret: &[u8], start: u64) -> u64 {
        let keyed = |lane: usize| u128::from(sums[lane] ^ load::<u8, u64>(&secret[8 * lane..]));
        let products = (0..4).map(|pair| keyed(2 * pair) * keyed(2 * pair + 1));
        let x = products.map(|x| x as u64 ^ (x >> 64) as u64).fold(start, u64::wrapping_add);
        let x = (x ^ x >> 37).wrapping_mul(0x1656_6791_9e37_79f9);
        x ^ x >> 32
    }
}
