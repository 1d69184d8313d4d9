//! What each function but a cast does to a cell of each type.

use std::hint::select_unpredictable as select;

use halocline_core::Function::{self, *};

use super::Block;
use crate::float::Float;

macro_rules! floats {
    ($name:ident, $F:ty, $hypot:ident) => {
        pub(super) fn $name(function: Function, block: Block) {
            let either =
                |a: $F, b: $F, c: $F| if a.is_nan() | b.is_nan() { <$F>::MISSING } else { c };
            match function {
                Add => block.binary(|a: $F, b| (a + b).canonical()),
                Subtract => block.binary(|a: $F, b| (a - b).canonical()),
                Multiply => block.binary(|a: $F, b| (a * b).canonical()),
                Divide => block.binary(|a: $F, b| (a / b).canonical()),
                Negative => block.unary(|a: $F| (-a).canonical()),
                Abs => block.unary(|a: $F| a.abs().canonical()),
                // The compiler drops a choice between a plain root and NaN, and leaves the CPU's NaN.
                Sqrt => {
                    block.unary(|a: $F| select(a >= 0.0, a.abs().sqrt().copysign(a), <$F>::MISSING))
                }
                Hypot => block.binary(|a: $F, b: $F| {
                    let endless = a.is_infinite() | b.is_infinite();
                    let length = $hypot(a, b).canonical();
                    if endless { <$F>::INFINITY } else { length }
                }),
                Power => super::power::$name(block),
                IsNull => block.unary(|a: $F| u8::from(a.is_nan())),
                Minimum => block.binary(|a: $F, b| either(a, b, if b < a { b } else { a })),
                Maximum => block.binary(|a: $F, b| either(a, b, if b > a { b } else { a })),
                Equal => block.compare(|a: $F, b| a == b),
                NotEqual => block.compare(|a: $F, b| a != b),
                Less => block.compare(|a: $F, b| a < b),
                LessEqual => block.compare(|a: $F, b| a <= b),
                Where => block.choose(<$F>::canonical),
                FillNa => block.binary(|a: $F, b: $F| if a.is_nan() { b.canonical() } else { a }),
                Interpolate { widest } => {
                    block.of_five(move |cells| interpolate::<$F>(cells, f64::from_bits(widest)))
                }
                And
                | Or
                | Xor
                | Invert
                | Cast(_)
                | Unrounded
                | Digit(_)
                | AddDigits(_)
                | Named { .. } => {
                    unreachable!("{function:?} of floats")
                }
            }
        }
    };
}

floats!(float32, f32, hypot32);
floats!(float64, f64, hypot64);

#[inline(always)]
fn interpolate<F: Float>(cells: [F; 5], widest: f64) -> F {
    let [v0, v1, x0, x1, x]: [f64; 5] =
        [cells[0].into(), cells[1].into(), cells[2].into(), cells[3].into(), cells[4].into()];
    let line = select(x1 - x0 <= widest, on_line([v0, v1, x0, x1, x]), f64::NAN);
    F::round(select(x == x0, v0, line)).canonical()
}

/// The value at `x` on the line through two points.
#[inline(always)]
pub(crate) fn on_line([v0, v1, x0, x1, x]: [f64; 5]) -> f64 {
    let on_line = (v1 - v0) / (x1 - x0) * (x - x0) + v0;
    // After an infinity the formula would subtract it from itself.
    if v0.is_infinite() { v0 + v1 } else { on_line }
}

#[inline(always)]
fn length(a: f64, b: f64) -> f64 {
    (a * a + b * b).sqrt()
}

#[inline(always)]
fn hypot32(a: f32, b: f32) -> f32 {
    length(a.into(), b.into()) as f32
}

/// After scaling, no square overflows, and one that underflows is too small to change the sum.
#[inline(always)]
fn hypot64(a: f64, b: f64) -> f64 {
    let two_to = |power: i64| f64::from_bits(((1023 + power) as u64) << 52);
    let size = a.abs() + b.abs();
    let (scale, back) = if size > two_to(400) {
        (two_to(-600), two_to(600))
    } else if size < two_to(-400) {
        (two_to(600), two_to(-600))
    } else {
        (1.0, 1.0)
    };
    length(a * scale, b * scale) * back
}

/// Most functions give the same bits with or without a sign, and share the unsigned type's loop.
macro_rules! integers {
    ($unsigned:ident, $U:ty, $signed:ident, $S:ty) => {
        pub(super) fn $unsigned(function: Function, block: Block) {
            match function {
                Add => block.binary(<$U>::wrapping_add),
                Subtract => block.binary(<$U>::wrapping_sub),
                Multiply => block.binary(<$U>::wrapping_mul),
                Negative => block.unary(<$U>::wrapping_neg),
                Abs => block.copy(),
                Equal => block.compare(|a: $U, b| a == b),
                NotEqual => block.compare(|a: $U, b| a != b),
                Where => block.choose(|a: $U| a),
                And | Or | Xor | Invert => bitwise(function, block),
                _ => ordered::<$U>(function, block),
            }
        }

        pub(super) fn $signed(function: Function, block: Block) {
            match function {
                Abs => block.unary(<$S>::wrapping_abs),
                Minimum | Maximum | Less | LessEqual => ordered::<$S>(function, block),
                _ => $unsigned(function, block),
            }
        }
    };
}

integers!(uint8, u8, int8, i8);
integers!(uint16, u16, int16, i16);
integers!(uint32, u32, int32, i32);
integers!(uint64, u64, int64, i64);

fn bitwise(function: Function, block: Block) {
    match function {
        And => block.binary(|a: u8, b| a & b),
        Or => block.binary(|a: u8, b| a | b),
        Xor => block.binary(|a: u8, b| a ^ b),
        _ => block.unary(|a: u8| !a),
    }
}

fn ordered<I: bytemuck::Pod + Ord>(function: Function, block: Block) {
    match function {
        Minimum => block.binary(I::min),
        Maximum => block.binary(I::max),
        Less => block.compare(|a: I, b| a < b),
        LessEqual => block.compare(|a: I, b| a <= b),
        _ => unreachable!("{function:?} of integers"),
    }
}
