//! XXH3-128. Long inputs have their own loop here, since the library's is slower and stops at AVX2.

use halocline_core::Digest;
use twox_hash::XxHash3_128;

/// The XXH3-128 hash of a tile's decoded cells.
pub fn hash(cells: &[u8]) -> Digest {
    hash_of(cells, false)
}

/// If the bytes are one cell over and over, only a few of them need to be read.
#[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]
pub(super) fn hash_of(bytes: &[u8], is_constant: bool) -> Digest {
    #[cfg(target_arch = "x86_64")]
    if let Some(hash) = wide::hash(bytes, is_constant) {
        return Digest(hash.to_be_bytes());
    }
    Digest(XxHash3_128::oneshot(bytes).to_be_bytes())
}

/// The specification's algorithm for large inputs, with the eight accumulators in vectors.
#[cfg(target_arch = "x86_64")]
mod wide {
    use std::{arch::x86_64::*, array, sync::LazyLock};

    use bytemuck::{Pod, Zeroable, cast};
    use twox_hash::xxhash3_128::{RawHasher, SecretBuffer};

    use crate::{
        simd::{Avx2, Avx512},
        tile::vectors::load,
    };

    const BLOCK: usize = 16 * STRIPE;
    const STRIPE: usize = 64;
    const PRIMES_32: [u64; 3] = [0x9e37_79b1, 0x85eb_ca77, 0xc2b2_ae3d];
    const PRIMES_64: [u64; 5] = [
        0x9e37_79b1_85eb_ca87,
        0xc2b2_ae3d_27d4_eb4f,
        0x1656_67b1_9e37_79f9,
        0x85eb_ca77_c2b2_ae63,
        0x27d4_eb2f_1656_67c5,
    ];

    #[repr(C, align(64))]
    struct Secret {
        /// The part for each stripe of a block. These overlap in `bytes`, and straddle cache lines.
        keys: [[u8; STRIPE]; BLOCK / STRIPE],
        bytes: [u8; 192],
    }

    static SECRET: LazyLock<Secret> = LazyLock::new(|| {
        let bytes = *RawHasher::new(SecretBuffer::default()).into_secret();
        Secret { keys: array::from_fn(|nth| load(&bytes[8 * nth..])), bytes }
    });

    /// None if the input is short, or the CPU has no wide vectors.
    pub fn hash(bytes: &[u8], is_constant: bool) -> Option<u128> {
        if bytes.len() <= BLOCK {
            return None;
        }
        let (secret, len) = (&*SECRET, bytes.len() as u64);
        let sums = match (Avx512::get(), Avx2::get()?) {
            (Some(lanes), _) => lanes.run(
                #[inline(always)]
                || accumulate(lanes, bytes, is_constant, secret),
            ),
            (None, lanes) => lanes.run(
                #[inline(always)]
                || accumulate(lanes, bytes, is_constant, secret),
            ),
        };
        let low = merge(sums, &secret.bytes[11..], len.wrapping_mul(PRIMES_64[0]));
        let high = merge(sums, &secret.bytes[117..], !len.wrapping_mul(PRIMES_64[1]));
        Some(u128::from(high) << 64 | u128::from(low))
    }

    #[inline(always)]
    fn accumulate<L: VectorLanes>(
        lanes: L,
        bytes: &[u8],
        is_constant: bool,
        secret: &Secret,
    ) -> [u64; 8] {
        let ([a, b, c], [p, q, r, s, t]) = (PRIMES_32, PRIMES_64);
        let mut sums = cast([c, p, q, r, s, b, t, a]);
        // The last stripe is special even when it is whole.
        let (blocks, rest) = bytes[..bytes.len() - 1].as_chunks::<BLOCK>();
        let mut terms = L::Stripe::zeroed();
        for (nth, block) in blocks.iter().enumerate() {
            if nth == 0 || !is_constant {
                terms = stripes(lanes, block, &secret.keys);
            }
            sums = lanes.scramble(lanes.add(sums, terms), load(&secret.bytes[128..]));
        }
        sums = lanes.add(sums, stripes(lanes, rest, &secret.keys));
        let last = stripes(lanes, &bytes[bytes.len() - STRIPE..], &[load(&secret.bytes[121..])]);
        cast(lanes.add(sums, last))
    }

    /// What the whole stripes add to the accumulators. Lanes are swapped once, after summing.
    #[inline(always)]
    fn stripes<L: VectorLanes>(lanes: L, bytes: &[u8], keys: &[[u8; STRIPE]]) -> L::Stripe {
        let (mut products, mut plain) = Zeroable::zeroed();
        for (stripe, key) in bytes.as_chunks::<STRIPE>().0.iter().zip(keys) {
            products = lanes.add(products, lanes.product(load(stripe), load(key)));
            plain = lanes.add(plain, load(stripe));
        }
        lanes.add(products, lanes.swap(plain))
    }

    fn merge(sums: [u64; 8], secret: &[u8], start: u64) -> u64 {
        let keyed = |lane: usize| u128::from(sums[lane] ^ load::<u8, u64>(&secret[8 * lane..]));
        let products = (0..4).map(|pair| keyed(2 * pair) * keyed(2 * pair + 1));
        let x = products.map(|x| x as u64 ^ (x >> 64) as u64).fold(start, u64::wrapping_add);
        let x = (x ^ x >> 37).wrapping_mul(0x1656_6791_9e37_79f9);
        x ^ x >> 32
    }

    /// Operations on eight lanes of 64 bits.
    trait VectorLanes: Copy {
        type Stripe: Pod;

        fn add(self, a: Self::Stripe, b: Self::Stripe) -> Self::Stripe;
        /// Of the two halves of each keyed lane.
        fn product(self, stripe: Self::Stripe, key: Self::Stripe) -> Self::Stripe;
        /// Exchanges each even lane with the next.
        fn swap(self, stripe: Self::Stripe) -> Self::Stripe;
        fn scramble(self, sums: Self::Stripe, key: Self::Stripe) -> Self::Stripe;
    }

    /// Implements [`VectorLanes`] with what each method does to the vectors at these places in a stripe.
    macro_rules! lanes {
        ($proof:ty, $stripe:ty, $places:tt; $(fn $name:ident $args:tt $body:block)+) => {
            impl VectorLanes for $proof {
                type Stripe = $stripe;
                $(lanes!(@method $places, $name $args $body);)+
            }
        };
        (@method [$($place:literal),+], $name:ident ($($arg:ident),+) $body:block) => {
            #[inline(always)]
            fn $name(self, $($arg: Self::Stripe),+) -> Self::Stripe {
                let one = std::convert::identity(
                    #[inline(always)]
                    |place: usize| {
                        $(let $arg = $arg[place];)+
                        // SAFETY: `self` proves that the CPU has the instructions.
                        unsafe { $body }
                    },
                );
                [$(one($place)),+]
            }
        };
    }

    lanes! { Avx512, [__m512i; 1], [0];
        fn add(a, b) { _mm512_add_epi64(a, b) }
        fn product(stripe, key) {
            let keyed = _mm512_xor_si512(stripe, key);
            _mm512_mul_epu32(keyed, _mm512_srli_epi64::<32>(keyed))
        }
        fn swap(stripe) { _mm512_shuffle_epi32::<_MM_PERM_BADC>(stripe) }
        fn scramble(sums, key) {
            let mixed = _mm512_xor_si512(sums, _mm512_srli_epi64::<47>(sums));
            _mm512_mullo_epi64(_mm512_xor_si512(mixed, key), _mm512_set1_epi64(PRIMES_32[0] as i64))
        }
    }

    lanes! { Avx2, [__m256i; 2], [0, 1];
        fn add(a, b) { _mm256_add_epi64(a, b) }
        fn product(stripe, key) {
            let keyed = _mm256_xor_si256(stripe, key);
            _mm256_mul_epu32(keyed, _mm256_srli_epi64::<32>(keyed))
        }
        fn swap(stripe) { _mm256_shuffle_epi32::<0b0100_1110>(stripe) }
        fn scramble(sums, key) {
            let mixed = _mm256_xor_si256(sums, _mm256_srli_epi64::<47>(sums));
            let (keyed, prime) = (_mm256_xor_si256(mixed, key), _mm256_set1_epi64x(PRIMES_32[0] as i64));
            let high = _mm256_mul_epu32(_mm256_srli_epi64::<32>(keyed), prime);
            _mm256_add_epi64(_mm256_mul_epu32(keyed, prime), _mm256_slli_epi64::<32>(high))
        }
    }
}
