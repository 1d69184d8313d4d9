//! The few vector operations that the codec needs.

use bytemuck::{Pod, bytes_of, bytes_of_mut, cast_slice, cast_slice_mut, pod_read_unaligned};

use super::{masks::GROUP, word::Word};
use crate::simd::Baseline;

/// Operations on vectors of `W`. A mask has a bit for each lane, and no others.
pub(super) trait Vectors<W: Word>: Copy {
    type Vector: Pod;
    const LANES: usize = size_of::<Self::Vector>() / size_of::<W>();

    fn splat(self, word: W) -> Self::Vector;
    fn differ(self, a: Self::Vector, b: Self::Vector) -> u64;
    fn plus(self, a: Self::Vector, b: Self::Vector) -> Self::Vector;
    fn minus(self, a: Self::Vector, b: Self::Vector) -> Self::Vector;
    fn or(self, a: Self::Vector, b: Self::Vector) -> Self::Vector;
    fn xor(self, a: Self::Vector, b: Self::Vector) -> Self::Vector;
    /// All ones in the lanes that are equal, and zeros in the others.
    fn equal(self, a: Self::Vector, b: Self::Vector) -> Self::Vector;
    /// `cell`, but `other` in the lanes where it is `blank`.
    fn replace(self, cell: Self::Vector, blank: Self::Vector, other: Self::Vector) -> Self::Vector;
    /// `set` in the masked lanes, and `clear` in the others.
    fn select(self, mask: u64, set: Self::Vector, clear: Self::Vector) -> Self::Vector;
    /// Moves the masked lanes to the front. The other lanes may hold anything.
    fn compress(self, mask: u64, vector: Self::Vector) -> Self::Vector;
    /// Moves the front lanes to the masked ones. The other lanes may hold anything.
    fn expand(self, mask: u64, vector: Self::Vector) -> Self::Vector;

    #[inline(always)]
    fn is_zero(self, vector: Self::Vector) -> bool {
        self.differ(vector, self.splat(W::ZERO)) == 0
    }

    /// Where each vector starts among this many lanes.
    #[inline(always)]
    fn starts(lanes: usize) -> impl Iterator<Item = usize> {
        (0..lanes / Self::LANES).map(|nth| nth * Self::LANES)
    }

    /// The part of a longer mask that belongs to the vector that starts `at` a lane.
    #[inline(always)]
    fn lanes(mask: u64, at: usize) -> u64 {
        mask >> at & ((1 << Self::LANES) - 1)
    }

    /// As [`Self::lanes`], for a mask in memory, whose whole bytes need no shifts.
    #[inline(always)]
    fn get_lanes(mask: &u64, at: usize) -> u64 {
        match Self::LANES {
            16 => load::<u8, u16>(&bytes_of(mask)[at / 8..]).into(),
            8 => bytes_of(mask)[at / 8].into(),
            _ => Self::lanes(*mask, at),
        }
    }

    /// Writes a vector's part of a mask to memory, given the mask so far. Parts come in order.
    #[inline(always)]
    fn set_lanes(mask: &mut u64, so_far: &mut u64, at: usize, lanes: u64) {
        *so_far |= lanes << at;
        match Self::LANES {
            16 => store(lanes as u16, &mut bytes_of_mut(mask)[at / 8..]),
            8 => bytes_of_mut(mask)[at / 8] = lanes as u8,
            _ if at + Self::LANES == GROUP => *mask = *so_far,
            _ => {}
        }
    }
}

/// Reads the front of a slice as one wider value.
#[inline(always)]
pub(super) fn load<T: Pod, V: Pod>(from: &[T]) -> V {
    pod_read_unaligned(cast_slice(&from[..size_of::<V>() / size_of::<T>()]))
}

/// Overwrites the front of a slice with one wider value.
#[inline(always)]
pub(super) fn store<T: Pod, V: Pod>(value: V, to: &mut [T]) {
    cast_slice_mut(&mut to[..size_of::<V>() / size_of::<T>()]).copy_from_slice(bytes_of(&value));
}

/// Vectors of one lane.
impl<W: Word> Vectors<W> for Baseline {
    type Vector = W;

    #[inline(always)]
    fn splat(self, word: W) -> W {
        word
    }

    #[inline(always)]
    fn differ(self, a: W, b: W) -> u64 {
        u64::from(a != b)
    }

    #[inline(always)]
    fn plus(self, a: W, b: W) -> W {
        a.plus(b)
    }

    #[inline(always)]
    fn minus(self, a: W, b: W) -> W {
        a.minus(b)
    }

    #[inline(always)]
    fn or(self, a: W, b: W) -> W {
        a | b
    }

    #[inline(always)]
    fn xor(self, a: W, b: W) -> W {
        a ^ b
    }

    #[inline(always)]
    fn equal(self, a: W, b: W) -> W {
        W::truncate(u64::from(a == b).wrapping_neg())
    }

    #[inline(always)]
    fn replace(self, cell: W, blank: W, other: W) -> W {
        std::hint::select_unpredictable(cell == blank, other, cell)
    }

    #[inline(always)]
    fn select(self, mask: u64, set: W, clear: W) -> W {
        std::hint::select_unpredictable(mask != 0, set, clear)
    }

    #[inline(always)]
    fn compress(self, _: u64, vector: W) -> W {
        vector
    }

    #[inline(always)]
    fn expand(self, _: u64, vector: W) -> W {
        vector
    }
}
