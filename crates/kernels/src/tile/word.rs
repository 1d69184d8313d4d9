//! The integers that the codec works in.

use std::ops::{BitAnd, BitOr, Not, Shl, Shr};

use bytemuck::Pod;

/// A cell's bits: 64 for cells of that size, and otherwise 32.
pub(super) trait Word:
    Pod
    + Ord
    + Into<u64>
    + Not<Output = Self>
    + BitAnd<Output = Self>
    + BitOr<Output = Self>
    + Shl<u32, Output = Self>
    + Shr<u32, Output = Self>
{
    const BITS: u32;
    const ZERO: Self;
    const SIGN: Self;
    /// 64 bytes of words.
    type Row: Pod + AsRef<[Self]> + AsMut<[Self]>;

    /// Wraps on overflow.
    fn plus(self, other: Self) -> Self;

    /// Wraps on overflow.
    fn minus(self, other: Self) -> Self;
}

macro_rules! word {
    ($type:ty) => {
        impl Word for $type {
            const BITS: u32 = Self::BITS;
            const ZERO: Self = 0;
            const SIGN: Self = 1 << (Self::BITS - 1);
            type Row = [Self; 64 / size_of::<Self>()];

            #[inline(always)]
            fn plus(self, other: Self) -> Self {
                self.wrapping_add(other)
            }

            #[inline(always)]
            fn minus(self, other: Self) -> Self {
                self.wrapping_sub(other)
            }
        }
    };
}

word!(u32);
word!(u64);
