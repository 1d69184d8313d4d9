//! An algebraic signature, which shows that a parity is the sum that it should be.
//!
//! It is linear over GF(256), so the signature of a weighted sum is the weighted sum of the
//! signatures. Each tile is cut into blocks, which are added up with pseudo-random weights. Any one
//! wrong byte changes it. Several escape only if they cancel in every lane that they touch, with a
//! chance of 1 in 255 for each. It is never stored.

use halocline_core::Digest;
use halocline_kernels::tile;

use super::code::{Parity, add};

/// A prime, so that faults at a stride of a power of two fall in different lanes.
const LANES: usize = 4093;
/// Whole vectors, since the odd bytes would take longer than all the rest. The further lanes mean nothing.
const PADDED_LANES: usize = LANES.next_multiple_of(64);

#[derive(Clone)]
pub(super) struct Signature(Vec<u8>);

impl Default for Signature {
    fn default() -> Self {
        Self(vec![0; PADDED_LANES])
    }
}

impl Signature {
    /// Takes in the tile or the sum that has this number. The order does not matter.
    pub fn add(&mut self, number: usize, bytes: &[u8]) {
        for (place, start) in (0u64..).zip((0..bytes.len()).step_by(LANES)) {
            let block = &bytes[start..bytes.len().min(start + PADDED_LANES)];
            let drawn = tile::hash(&((number as u64) << 32 | place).to_le_bytes()).number();
            add(&mut self.0, 1 + (drawn as u32 % 255) as u8, block);
        }
    }

    /// What a parity's must be, given the members' by place.
    pub fn expected<'a>(parity: Parity, members: impl Iterator<Item = (usize, &'a Self)>) -> Self {
        let mut sum = Self::default();
        members.for_each(|(place, member)| add(&mut sum.0, parity.weight(place), &member.0));
        sum
    }

    pub fn hash(&self) -> Digest {
        tile::hash(&self.0[..LANES])
    }
}
