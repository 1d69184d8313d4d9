//! What the quick operations do to one lane. The interpreter makes a loop of each.

use std::hint::select_unpredictable as select;

use serde::Serialize;

/// A number that a word can hold.
pub trait Held: Copy {
    fn of(word: u64) -> Self;
    fn word(self) -> u64;
}

impl Held for i64 {
    #[inline(always)]
    fn of(word: u64) -> Self {
        word as Self
    }

    #[inline(always)]
    fn word(self) -> u64 {
        self as u64
    }
}

impl Held for f64 {
    #[inline(always)]
    fn of(word: u64) -> Self {
        Self::from_bits(word)
    }

    #[inline(always)]
    fn word(self) -> u64 {
        self.to_bits()
    }
}

impl Held for f32 {
    #[inline(always)]
    fn of(word: u64) -> Self {
        f64::of(word) as Self
    }

    #[inline(always)]
    fn word(self) -> u64 {
        f64::from(self).word()
    }
}

/// Work that is compiled anew for each operation, with that operation inlined.
pub trait Loop<R> {
    type Output;

    fn run(self, operation: impl Fn(u64, u64) -> R) -> Self::Output;
}

/// Applies an operation to one pair of words.
pub struct Once(pub u64, pub u64);

impl<R> Loop<R> for Once {
    type Output = R;

    #[inline(always)]
    fn run(self, operation: impl Fn(u64, u64) -> R) -> R {
        operation(self.0, self.1)
    }
}

macro_rules! operations {
    ($(#[$doc:meta])* $name:ident -> $result:ty, by $finish:path {
        $($variant:ident($a:pat_param, $b:pat_param): $held:ty => $body:expr,)+
    }) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
        pub enum $name {
            $($variant),+
        }

        impl $name {
            #[inline(always)]
            pub fn apply<L: Loop<$result>>(self, work: L) -> L::Output {
                match self {
                    $(Self::$variant => work.run(
                        #[inline(always)]
                        |a, b| {
                            let ($a, $b) = (<$held>::of(a), <$held>::of(b));
                            $finish($body)
                        },
                    ),)+
                }
            }
        }
    };
}

operations! {
    /// None may fail, since inactive lanes are computed too, from whatever they hold.
    Arithmetic -> u64, by Held::word {
        Copy(a, _): i64 => a,

        Add64(a, b): f64 => a + b,
        Subtract64(a, b): f64 => a - b,
        Multiply64(a, b): f64 => a * b,
        Divide64(a, b): f64 => a / b,
        Sqrt64(a, _): f64 => a.sqrt(),
        Add32(a, b): f32 => a + b,
        Subtract32(a, b): f32 => a - b,
        Multiply32(a, b): f32 => a * b,
        Divide32(a, b): f32 => a / b,
        Sqrt32(a, _): f32 => a.sqrt(),
        NegativeFloat(a, _): f64 => -a,
        AbsFloat(a, _): f64 => a.abs(),
        MinimumFloat(a, b): f64 => select((b < a) | b.is_nan(), b, a),
        MaximumFloat(a, b): f64 => select((b > a) | b.is_nan(), b, a),
        Floor(a, _): f64 => a.floor(),
        Ceil(a, _): f64 => a.ceil(),
        Trunc(a, _): f64 => a.trunc(),
        Rint(a, _): f64 => a.round_ties_even(),

        Add(a, b): i64 => a.wrapping_add(b),
        SaturatingAdd(a, b): i64 => a.saturating_add(b),
        Subtract(a, b): i64 => a.wrapping_sub(b),
        Multiply(a, b): i64 => a.wrapping_mul(b),
        Negative(a, _): i64 => a.wrapping_neg(),
        Abs(a, _): i64 => a.wrapping_abs(),
        Minimum(a, b): i64 => a.min(b),
        Maximum(a, b): i64 => a.max(b),
        And(a, b): i64 => a & b,
        Or(a, b): i64 => a | b,
        Xor(a, b): i64 => a ^ b,
        Invert(a, _): i64 => !a,
        LeftShift(a, b): i64 => select((b as u64) < 64, a << (b & 63), 0),
        RightShift(a, b): i64 => a >> (b as u64).min(63),
        FromEnd(a, b): i64 => from_end(a, b),

        FloatTo32(a, _): f32 => a,
        FloatToInteger(a, _): f64 => a as i64,
        IntegerTo32(a, _): i64 => a as f32,
        IntegerTo64(a, _): i64 => a as f64,
    }
}

operations! {
    /// A question about two words.
    Test -> bool, by std::convert::identity {
        EqualFloat(a, b): f64 => a == b,
        NotEqualFloat(a, b): f64 => a != b,
        LessFloat(a, b): f64 => a < b,
        LessEqualFloat(a, b): f64 => a <= b,
        IsInfinite(a, _): f64 => a.abs() == f64::INFINITY,
        IsFinite(a, _): f64 => a.abs() < f64::INFINITY,
        FitsInteger(a, _): f64 => (a >= i64::MIN as f64) & (a < -(i64::MIN as f64)),

        Equal(a, b): i64 => a == b,
        NotEqual(a, b): i64 => a != b,
        Less(a, b): i64 => a < b,
        LessEqual(a, b): i64 => a <= b,
        IsIndex(a, b): i64 => (a >= 0) & (a < b),
        IsIndexFromEnd(a, b): i64 => (from_end(a, b) >= 0) & (from_end(a, b) < b),
        SumFits(a, b): i64 => (a ^ a.wrapping_add(b)) & (b ^ a.wrapping_add(b)) >= 0,
        DifferenceFits(a, b): i64 => (a ^ b) & (a ^ a.wrapping_sub(b)) >= 0,
        ProductFits(a, b): i64 => a.checked_mul(b).is_some(),
    }
}

/// Counts a negative index from the end.
#[inline(always)]
fn from_end(index: i64, length: i64) -> i64 {
    index.wrapping_add(length & index >> 63)
}

/// An operation on bools.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Logic {
    And,
    Or,
    Xor,
    Equal,
    Less,
    LessEqual,
}

impl Logic {
    /// For 32 lanes.
    #[inline(always)]
    pub fn apply(self, a: u32, b: u32) -> u32 {
        match self {
            Self::And => a & b,
            Self::Or => a | b,
            Self::Xor => a ^ b,
            Self::Equal => !(a ^ b),
            Self::Less => !a & b,
            Self::LessEqual => !a | b,
        }
    }
}
