//! An algebraic signature, which shows that a parity is the sum that it should be.
//!
//! It is linear over GF(256), so the signature of a weighted sum is the weighted sum of the
//! signatures. Each tile is cut into blocks, which are added up with pseudo-random weights. Any one
//! wrong byte changes it. Several escape only if they cancel in every sum that they touch, with a
//! chance of 1 in 255 for each. A row stores only a hash of its two, in its attestation.

use bytes::Bytes;
use halocline_core::Digest;
use halocline_kernels::tile;

use super::code::{Parity, add};

/// A prime, so that faults at a stride of a power of two fall in different sums.
const SUMS: usize = 4093;
/// Whole vectors, since the odd bytes would take longer than all the rest. The further sums mean nothing.
const PADDED_SUMS: usize = SUMS.next_multiple_of(64);

#[derive(Clone)]
pub(super) struct Signature(Vec<u8>);

impl Default for Signature {
    fn default() -> Self {
        Self(vec![0; PADDED_SUMS])
    }
}

impl Signature {
    /// Takes in the tile or the sum that has this number. The order does not matter.
    pub fn add(&mut self, number: usize, bytes: &[u8]) {
        for (place, start) in (0u64..).zip((0..bytes.len()).step_by(SUMS)) {
            let block = &bytes[start..bytes.len().min(start + PADDED_SUMS)];
            let drawn = tile::hash(&((number as u64) << 32 | place).to_le_bytes()).number();
            add(&mut self.0, 1 + (drawn as u32 % 255) as u8, block);
        }
    }

    pub fn hash(&self) -> Digest {
        tile::hash(&self.0[..SUMS])
    }
}

/// What the signatures of a row's two parities must be.
#[derive(Clone, Default)]
pub struct Signatures([Signature; 2]);

impl Signatures {
    pub(super) fn of(&self, parity: Parity) -> &Signature {
        &self.0[parity as usize]
    }

    /// Takes in that of some tiles at a data place. Doing so twice takes them out again.
    pub(super) fn add(&mut self, place: usize, tiles: &Signature) {
        for (Signature(sum), parity) in self.0.iter_mut().zip(Parity::BOTH) {
            add(sum, parity.weight(place), &tiles.0);
        }
    }

    /// The bytes of each.
    pub fn to_bytes(&self) -> Vec<Bytes> {
        self.0.iter().map(|it| it.0.clone().into()).collect()
    }

    /// The reverse. None if they cannot be signatures.
    pub fn from_bytes(both: &[Bytes]) -> Option<Self> {
        let read = |it: &Bytes| (it.len() == PADDED_SUMS).then(|| Signature(it.to_vec()));
        let [p, q] = both else { return None };
        Some(Self([read(p)?, read(q)?]))
    }
}
