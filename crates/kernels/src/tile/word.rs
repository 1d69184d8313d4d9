//! The integers that the codec works in.

use std::ops::{BitOr, BitXor};

use bytemuck::{Pod, cast_slice, cast_slice_mut, pod_read_unaligned};
use halocline_core::DType;

use crate::simd::vectorised;

/// A cell's bits: 64 for cells of that size, and otherwise 32.
pub(super) trait Word:
    Pod + Eq + Into<u64> + BitOr<Output = Self> + BitXor<Output = Self>
{
    const BITS: u32;
    const ZERO: Self;

    /// The low bits.
    fn truncate(bits: u64) -> Self;

    /// Wraps on overflow.
    fn plus(self, other: Self) -> Self;

    /// Wraps on overflow.
    fn minus(self, other: Self) -> Self;

    fn signed_min(self, other: Self) -> Self;

    fn signed_max(self, other: Self) -> Self;
}

macro_rules! word {
    ($type:ty) => {
        impl Word for $type {
            const BITS: u32 = Self::BITS;
            const ZERO: Self = 0;

            #[inline(always)]
            fn truncate(bits: u64) -> Self {
                bits as Self
            }

            #[inline(always)]
            fn plus(self, other: Self) -> Self {
                self.wrapping_add(other)
            }

            #[inline(always)]
            fn minus(self, other: Self) -> Self {
                self.wrapping_sub(other)
            }

            #[inline(always)]
            fn signed_min(self, other: Self) -> Self {
                self.cast_signed().min(other.cast_signed()).cast_unsigned()
            }

            #[inline(always)]
            fn signed_max(self, other: Self) -> Self {
                self.cast_signed().max(other.cast_signed()).cast_unsigned()
            }
        }
    };
}

word!(u32);
word!(u64);

/// Turns cells into words, and fills the rest of the words with `blank`.
///
/// It is kept out of line, or setting up its loops would slow the spans that do not need it.
#[inline(never)]
pub(super) fn widen<W: Word>(dtype: DType, cells: &[u8], words: &mut [W], blank: W) {
    #[inline(always)]
    fn each<T: Pod + Into<i64>, W: Word>(cells: &[u8], words: &mut [W]) {
        for (word, cell) in words.iter_mut().zip(cells.chunks_exact(size_of::<T>())) {
            *word = W::truncate(pod_read_unaligned::<T>(cell).into() as u64);
        }
    }
    let (words, rest) = words.split_at_mut(cells.len() / dtype.size());
    rest.fill(blank);
    vectorised!(|_| match dtype {
        DType::Bool | DType::UInt8 => each::<u8, W>(cells, words),
        DType::Int8 => each::<i8, W>(cells, words),
        DType::UInt16 => each::<u16, W>(cells, words),
        DType::Int16 => each::<i16, W>(cells, words),
        _ => cast_slice_mut(words).copy_from_slice(cells),
    });
}

/// The inverse of [`widen`], for cells of `size` bytes.
#[inline(never)]
pub(super) fn narrow<W: Word>(size: usize, words: &[W], cells: &mut [u8]) {
    vectorised!(|_| match size {
        1 => cells.iter_mut().zip(words).for_each(|(cell, &word)| *cell = word.into() as u8),
        2 => (cells.as_chunks_mut().0.iter_mut().zip(words))
            .for_each(|(cell, &word)| *cell = (word.into() as u16).to_le_bytes()),
        _ => cells.copy_from_slice(&cast_slice(words)[..cells.len()]),
    });
}
