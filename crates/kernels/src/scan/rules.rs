//! How each scan combines cells. A new scan is one more [`Rule`].

use std::{marker::PhantomData, ops::Add};

use bytemuck::{Pod, Zeroable};
use halocline_core::Missing;

use crate::float::Float;

mod choices;
#[cfg(target_arch = "x86_64")]
mod x86;

/// A monoid over cells. A *step* is a cell's place on the axis, counted in scan order.
///
/// Methods should be inlined and free of side effects, so that loops over them vectorise.
pub(crate) trait Rule: Copy + Send + Sync + 'static {
    type Input: Pod;
    type Output: Pod;
    /// What is known of a run of cells.
    type Total: Pod;

    /// The total of no cells.
    const IDENTITY: Self::Total;
    /// Whether bracketing never changes the bits, so that chunks and their tree can be ignored.
    const ASSOCIATIVE: bool = true;
    /// The leading bytes of a total that go into a face. The rest are zero.
    const FACE_BYTES: usize = size_of::<Self::Total>();

    /// Whether the rule has a [`Self::before`] step. That and [`Self::after`] get loops of their
    /// own, whose vectors hold more cells than the wider totals allow.
    const PREPARES: bool = false;

    /// Turns a cell into what [`Self::lift`] is given.
    #[inline(always)]
    fn before(self, cell: Self::Input) -> Self::Input {
        cell
    }

    /// The total of one cell.
    fn lift(self, cell: Self::Input, step: u64) -> Self::Total;

    /// Whether it reads a bool beside each cell, and has a [`Self::reset`] step.
    const RESETS: bool = false;

    /// Marks the total of one cell as the start of a new scan, or not.
    #[inline(always)]
    fn reset(total: Self::Total, _: bool) -> Self::Total {
        total
    }

    /// The total of two runs, given in scan order.
    fn combine(earlier: Self::Total, later: Self::Total) -> Self::Total;

    /// The output for a cell, from the total of all up to and including it. `None` is overflow.
    fn output(self, prefix: Self::Total, step: u64) -> Option<Self::Output>;

    /// Finishes an output, given the cell as it was read.
    #[inline(always)]
    fn after(self, output: Self::Output, _: Self::Input) -> Self::Output {
        output
    }

    /// The one form of a total that goes into a face.
    fn canonical(total: Self::Total) -> Self::Total {
        total
    }

    /// Does all those steps for a block, if the rule has a faster way on this CPU.
    #[inline(always)]
    fn all_steps(self, _: Block<Self>) -> bool {
        false
    }

    /// The most rows of a block of several chunks, if [`Self::all_steps`] takes those. It is a power of two.
    #[inline(always)]
    fn subtree_rows(self) -> u64 {
        1
    }
}

/// Whole rows of some columns, and each column's local total and carry.
pub(crate) struct Block<'a, R: Rule> {
    /// From the first cell of the lowest row to the last of the highest. So is the output.
    pub input: &'a [R::Input],
    pub output: Option<&'a mut [R::Output]>,
    pub rows: usize,
    /// If above 1, the rows are a whole subtree of this many chunks, whose total replaces the local one.
    pub chunks: usize,
    pub pitch: usize,
    pub reverse: bool,
    pub locals: &'a mut [R::Total],
    pub carries: &'a [R::Total],
}

/// A sum in float64. A true total is never -0.0, which therefore stands for "no value seen".
#[derive(Clone, Copy)]
pub(crate) struct FloatSum<I, O> {
    /// What a missing cell adds.
    gap: I,
    keep_gaps: bool,
    output: PhantomData<O>,
}

impl<I: Float, O> FloatSum<I, O> {
    /// Whether a sum that is not zero can round to zero.
    const NARROWS: bool = size_of::<O>() < size_of::<I>();

    pub fn new(missing: Missing) -> Self {
        let gap = match missing {
            Missing::Skip | Missing::Keep => -0.0,
            Missing::Zero => 0.0,
            Missing::Propagate => f64::MISSING,
        };
        Self { gap: I::round(gap), keep_gaps: missing == Missing::Keep, output: PhantomData }
    }
}

impl<I: Float, O: Float> Rule for FloatSum<I, O> {
    type Input = I;
    type Output = O;
    type Total = f64;

    const IDENTITY: f64 = -0.0;
    const ASSOCIATIVE: bool = false;
    const PREPARES: bool = true;

    #[inline(always)]
    fn before(self, cell: I) -> I {
        // Adding +0.0 turns -0.0 into +0.0 and changes nothing else.
        if cell.is_missing() { self.gap } else { cell + I::round(0.0) }
    }

    #[inline(always)]
    fn lift(self, cell: I, _: u64) -> f64 {
        cell.into()
    }

    #[inline(always)]
    fn combine(earlier: f64, later: f64) -> f64 {
        earlier + later
    }

    #[inline(always)]
    fn output(self, prefix: f64, _: u64) -> Option<O> {
        Some(if Self::NARROWS & is_unseen(prefix) { O::MISSING } else { O::round(prefix) })
    }

    #[inline(always)]
    fn after(self, sum: O, cell: I) -> O {
        let is_gap = (!Self::NARROWS & is_unseen(sum)) | (self.keep_gaps & cell.is_missing());
        if is_gap | sum.is_missing() { O::MISSING } else { sum }
    }

    #[inline(always)]
    fn canonical(total: f64) -> f64 {
        total.canonical()
    }

    #[cfg(target_arch = "x86_64")]
    #[inline(always)]
    fn all_steps(self, block: Block<Self>) -> bool {
        !Self::NARROWS && x86::sum(self, block)
    }

    #[cfg(target_arch = "x86_64")]
    #[inline(always)]
    fn subtree_rows(self) -> u64 {
        if !Self::NARROWS && crate::simd::Avx2::get().is_some() { x86::TREE_ROWS as u64 } else { 1 }
    }
}

#[inline(always)]
pub(crate) fn is_unseen<F: Float>(sum: F) -> bool {
    sum.bits() == F::round(-0.0).bits()
}

/// An exact sum of `I`, in a type `T` that cannot overflow, giving `O`.
#[derive(Clone, Copy)]
pub(crate) struct IntegerSum<I, T, O>(PhantomData<fn(I, T) -> O>);

impl<I, T, O> IntegerSum<I, T, O> {
    pub const NEW: Self = Self(PhantomData);
}

impl<I: Pod, T: Pod + From<I> + Add<Output = T>, O: Pod + TryFrom<T>> Rule for IntegerSum<I, T, O> {
    type Input = I;
    type Output = O;
    type Total = T;

    const IDENTITY: T = bytemuck::zeroed();

    #[inline(always)]
    fn lift(self, cell: I, _: u64) -> T {
        cell.into()
    }

    #[inline(always)]
    fn combine(earlier: T, later: T) -> T {
        earlier + later
    }

    #[inline(always)]
    fn output(self, prefix: T, _: u64) -> Option<O> {
        prefix.try_into().ok()
    }
}

/// The rule of an exact sum, with its types filled in for a type of cell, in an `Arc`.
macro_rules! integer_sum {
    ($rule:ident, $input:expr) => {
        match $input {
            // An axis has at most 2^40 cells, so 57 bits hold any total of 16-bit cells.
            DType::Bool | DType::UInt8 => Arc::new($rule::<u8, u64, u64>::NEW),
            DType::UInt16 => Arc::new($rule::<u16, u64, u64>::NEW),
            DType::UInt32 => Arc::new($rule::<u32, i128, u64>::NEW),
            DType::UInt64 => Arc::new($rule::<u64, i128, u64>::NEW),
            DType::Int8 => Arc::new($rule::<i8, i64, i64>::NEW),
            DType::Int16 => Arc::new($rule::<i16, i64, i64>::NEW),
            DType::Int32 => Arc::new($rule::<i32, i128, i64>::NEW),
            DType::Int64 => Arc::new($rule::<i64, i128, i64>::NEW),
            DType::Float32 | DType::Float64 => unreachable!("a sum of floats is not exact"),
        }
    };
}

/// The [`Extreme`] of a type of cell, in an `Arc`.
macro_rules! extreme_of {
    ($max:literal, $input:expr) => {
        match $input {
            DType::Bool | DType::UInt8 => Arc::new(Extreme::<u8, $max>::NEW),
            DType::UInt16 => Arc::new(Extreme::<u16, $max>::NEW),
            DType::UInt32 => Arc::new(Extreme::<u32, $max>::NEW),
            DType::UInt64 => Arc::new(Extreme::<u64, $max>::NEW),
            DType::Int8 => Arc::new(Extreme::<i8, $max>::NEW),
            DType::Int16 => Arc::new(Extreme::<i16, $max>::NEW),
            DType::Int32 => Arc::new(Extreme::<i32, $max>::NEW),
            DType::Int64 => Arc::new(Extreme::<i64, $max>::NEW),
            DType::Float32 => Arc::new(Extreme::<f32, $max>::NEW),
            DType::Float64 => Arc::new(Extreme::<f64, $max>::NEW),
        }
    };
}

pub(crate) use {extreme_of, integer_sum};

/// The greatest or the least value so far.
#[derive(Clone, Copy)]
pub(crate) struct Extreme<T, const MAX: bool>(PhantomData<T>);

impl<T, const MAX: bool> Extreme<T, MAX> {
    pub const NEW: Self = Self(PhantomData);
}

macro_rules! extreme {
    ($($type:ty),+; $least:ident, $greatest:ident, $is_missing:expr) => {$(
        impl<const MAX: bool> Rule for Extreme<$type, MAX> {
            type Input = $type;
            type Output = $type;
            type Total = $type;

            const IDENTITY: $type = if MAX { <$type>::$least } else { <$type>::$greatest };

            #[inline(always)]
            fn lift(self, cell: $type, _: u64) -> $type {
                if $is_missing(cell) { Self::IDENTITY } else { cell }
            }

            #[inline(always)]
            fn combine(earlier: $type, later: $type) -> $type {
                // As one choice, this would become a masked store, which is twice as slow.
                let held = if $is_missing(earlier) { later } else { earlier };
                let wins = if MAX { later > held } else { later < held };
                if wins { later } else { held }
            }

            #[inline(always)]
            fn output(self, prefix: $type, _: u64) -> Option<$type> {
                Some(prefix)
            }

            #[inline(always)]
            fn all_steps(self, block: Block<Self>) -> bool {
                choices::scan(self, block)
            }
        }
    )+};
}

extreme!(u8, u16, u32, u64, i8, i16, i32, i64; MIN, MAX, |_| false);
extreme!(f32, f64; MISSING, MISSING, Float::is_missing);

/// The last value so far.
#[derive(Clone, Copy)]
pub(crate) struct Fill<F>(PhantomData<F>);

impl<F> Fill<F> {
    pub const NEW: Self = Self(PhantomData);
}

impl<F: Float> Rule for Fill<F> {
    type Input = F;
    type Output = F;
    type Total = F;

    const IDENTITY: F = F::MISSING;

    #[inline(always)]
    fn lift(self, cell: F, _: u64) -> F {
        cell
    }

    #[inline(always)]
    fn combine(earlier: F, later: F) -> F {
        if later.is_missing() { earlier } else { later }
    }

    #[inline(always)]
    fn output(self, prefix: F, _: u64) -> Option<F> {
        Some(prefix)
    }

    #[inline(always)]
    fn all_steps(self, block: Block<Self>) -> bool {
        choices::scan(self, block)
    }
}

/// The last value so far, while it is at most `limit` steps back.
#[derive(Clone, Copy)]
pub(crate) struct LimitedFill<F> {
    limit: u64,
    cell: PhantomData<F>,
}

impl<F> LimitedFill<F> {
    pub fn new(limit: u64) -> Self {
        // Steps are below 2^62, so this keeps their sum from overflowing.
        Self { limit: limit.min(1 << 62), cell: PhantomData }
    }
}

/// A value's bits, and the first step that it does not reach: 0 if there is no value.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Reach {
    end: u64,
    bits: u64,
}

impl<F: Float> Rule for LimitedFill<F> {
    type Input = F;
    type Output = F;
    type Total = Reach;

    const IDENTITY: Reach = Reach { end: 0, bits: 0 };
    const FACE_BYTES: usize = size_of::<u64>() + size_of::<F>();

    #[inline(always)]
    fn lift(self, cell: F, step: u64) -> Reach {
        Reach { end: if cell.is_missing() { 0 } else { step + self.limit + 1 }, bits: cell.bits() }
    }

    #[inline(always)]
    fn combine(earlier: Reach, later: Reach) -> Reach {
        if later.end == 0 { earlier } else { later }
    }

    #[inline(always)]
    fn output(self, prefix: Reach, step: u64) -> Option<F> {
        Some(if step < prefix.end { F::of_bits(prefix.bits) } else { F::MISSING })
    }
}
