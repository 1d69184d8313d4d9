//! Conversions between types.

use bytemuck::{Pod, cast_slice};
use halocline_core::DType::{self, *};

use super::Block;
use crate::{float::Float, simd::vectorised};

/// The error is the place of the first cell that `to` cannot hold.
pub(super) fn cast(from: DType, to: DType, block: Block) -> Result<(), usize> {
    macro_rules! integer {
        ($I:ty) => {
            match to {
                Bool => block.unary(|a: $I| u8::from(a != 0)),
                Float32 => block.unary(|a: $I| a as f32),
                Float64 => block.unary(|a: $I| a as f64),
                _ if size_of::<$I>() == to.size() => block.copy(),
                Int8 | UInt8 => block.unary(|a: $I| a as u8),
                Int16 | UInt16 => block.unary(|a: $I| a as u16),
                Int32 | UInt32 => block.unary(|a: $I| a as u32),
                Int64 | UInt64 => block.unary(|a: $I| a as u64),
            }
        };
    }
    macro_rules! truncated {
        ($F:ty, $I:ty) => {{
            const PAST: $F = (<$I>::MAX / 2 + 1) as $F * 2.0;
            // The difference is exact wherever it is near -1.
            check(&block, |a: $F| (a - <$I>::MIN as $F > -1.0) & (a < PAST))?;
            // SAFETY: every cell is finite, with its whole part in range. `as` would not vectorise.
            block.unary(|a: $F| unsafe { a.to_int_unchecked::<$I>() })
        }};
    }
    macro_rules! float {
        ($F:ty) => {
            match to {
                Bool => block.unary(|a: $F| u8::from(a != 0.0)),
                Float32 => block.unary(rounded::<$F, f32>),
                Float64 => block.unary(rounded::<$F, f64>),
                Int8 => truncated!($F, i8),
                Int16 => truncated!($F, i16),
                Int32 => truncated!($F, i32),
                Int64 => truncated!($F, i64),
                UInt8 => truncated!($F, u8),
                UInt16 => truncated!($F, u16),
                UInt32 => truncated!($F, u32),
                UInt64 => truncated!($F, u64),
            }
        };
    }
    match from {
        Bool | UInt8 => integer!(u8),
        UInt16 => integer!(u16),
        UInt32 => integer!(u32),
        UInt64 => integer!(u64),
        Int8 => integer!(i8),
        Int16 => integer!(i16),
        Int32 => integer!(i32),
        Int64 => integer!(i64),
        Float32 => float!(f32),
        Float64 => float!(f64),
    }
    Ok(())
}

/// Integers of 64 bits as float64. The error is the place of the first that it would round.
pub(super) fn unrounded(from: DType, block: Block) -> Result<(), usize> {
    match from {
        UInt64 => check(&block, |a: u64| a as f64 as u128 == a.into())?,
        _ => check(&block, |a: i64| a as f64 as i128 == a.into())?,
    }
    cast(from, Float64, block)
}

#[inline(always)]
fn rounded<F: Float, T: Float>(a: F) -> T {
    T::round(a.into()).canonical()
}

/// Tests every cell with no branch, and looks for the one at fault only if there is one.
fn check<F: Pod>(block: &Block, fits: impl Fn(F) -> bool) -> Result<(), usize> {
    let cells: &[F] = cast_slice(block.arguments[0]);
    let all_fit = vectorised!(|_| cells.iter().fold(true, |all, &a| all & fits(a)));
    if all_fit { Ok(()) } else { Err(cells.iter().take_while(|&&a| fits(a)).count()) }
}
