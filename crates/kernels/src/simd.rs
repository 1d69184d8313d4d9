//! The choice of instruction set, made at run time.

use std::{cell::Cell, env, sync::LazyLock};

/// An instruction set. It changes speed, never a result.
///
/// Kernels use the widest that the CPU has. `HALOCLINE_SIMD=baseline` or `avx2` lowers it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Width {
    /// What every CPU of the target has.
    Baseline,
    /// x86-64 with AVX2, FMA and BMI2.
    Avx2,
    /// x86-64 with AVX-512 F, BW, CD, DQ and VL.
    Avx512,
}

static WIDEST: LazyLock<Width> = LazyLock::new(|| {
    let asked = match env::var("HALOCLINE_SIMD").as_deref() {
        Ok("baseline") => Width::Baseline,
        Ok("avx2") => Width::Avx2,
        _ => Width::Avx512,
    };
    asked.min(detect())
});

thread_local! {
    static LIMIT: Cell<Width> = const { Cell::new(Width::Avx512) };
}

impl Width {
    /// The one in use. The CPU is known to have it.
    pub fn current() -> Self {
        LIMIT.get().min(*WIDEST)
    }

    /// Calls `work` once at each width that is available, for tests and benchmarks.
    pub fn each(mut work: impl FnMut(Self)) {
        let limit = LIMIT.get();
        for width in [Self::Baseline, Self::Avx2, Self::Avx512] {
            if width <= *WIDEST {
                LIMIT.set(width);
                work(width);
            }
        }
        LIMIT.set(limit);
    }
}

#[cfg(target_arch = "x86_64")]
fn detect() -> Width {
    macro_rules! has {
        ($($feature:tt),+) => { $(std::is_x86_feature_detected!($feature))&&+ };
    }
    if !has!("avx2", "fma", "bmi1", "bmi2", "lzcnt", "popcnt") {
        Width::Baseline
    } else if !has!("avx512f", "avx512bw", "avx512cd", "avx512dq", "avx512vl") {
        Width::Avx2
    } else {
        Width::Avx512
    }
}

#[cfg(not(target_arch = "x86_64"))]
fn detect() -> Width {
    Width::Baseline
}

/// Asks the cache for `len` bytes at any address.
#[inline(always)]
#[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]
pub(crate) fn prefetch(start: *const u8, len: usize) {
    #[cfg(target_arch = "x86_64")]
    for line in (0..len).step_by(64) {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: every x86-64 has SSE, and a prefetch of any address is harmless.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(start.wrapping_add(line).cast()) };
    }
}

macro_rules! proof {
    ($name:ident, $features:literal) => {
        #[doc = concat!("Proof that the CPU has ", $features, ".")]
        #[cfg(target_arch = "x86_64")]
        #[derive(Clone, Copy)]
        pub struct $name(());

        #[cfg(target_arch = "x86_64")]
        impl $name {
            /// The proof, if the current width is at least this one.
            pub fn get() -> Option<Self> {
                (Width::current() >= Width::$name).then_some(Self(()))
            }

            /// Runs `work`, compiled for this width as far as it is inlined.
            #[inline(always)]
            pub fn run<R>(self, work: impl FnOnce() -> R) -> R {
                #[target_feature(enable = $features)]
                fn enabled<R>(work: impl FnOnce() -> R) -> R {
                    work()
                }
                // SAFETY: `self` exists only if `detect` found each of these features.
                unsafe { enabled(work) }
            }

            /// See [`Baseline::run_apart`].
            #[inline(always)]
            pub(crate) fn run_apart<T>(self, rows: Apart<T>, work: impl FnOnce(Apart<T>)) {
                #[inline(never)]
                #[target_feature(enable = $features)]
                fn enabled<T>(
                    a: &mut [T],
                    b: &mut [T],
                    c: &mut [T],
                    d: &mut [T],
                    e: &mut [T],
                    work: impl FnOnce(Apart<T>),
                ) {
                    work([a, b, c, d, e]);
                }
                let [a, b, c, d, e] = rows;
                // SAFETY: as above.
                unsafe { enabled(a, b, c, d, e, work) }
            }
        }
    };
}

proof!(Avx2, "avx2,fma,bmi1,bmi2,lzcnt,popcnt");
proof!(Avx512, "avx2,fma,bmi1,bmi2,lzcnt,popcnt,avx512f,avx512bw,avx512cd,avx512dq,avx512vl");

/// Proof of nothing: plain code.
#[derive(Clone, Copy)]
pub struct Baseline;

/// The rows that a loop writes.
pub(crate) type Apart<'a, T> = [&'a mut [T]; 5];

impl Baseline {
    /// Runs `work`, and lets the compiler know that these rows overlap nothing. It knows that only of a
    /// function's own arguments, and with so many rows it may use no vectors rather than check them.
    #[inline(always)]
    pub(crate) fn run_apart<T>(self, [a, b, c, d, e]: Apart<T>, work: impl FnOnce(Apart<T>)) {
        #[inline(never)]
        fn plain<T>(
            a: &mut [T],
            b: &mut [T],
            c: &mut [T],
            d: &mut [T],
            e: &mut [T],
            work: impl FnOnce(Apart<T>),
        ) {
            work([a, b, c, d, e]);
        }
        plain(a, b, c, d, e, work);
    }
}

/// Compiles an expression once for each width, and evaluates the current one. The pattern is bound
/// to that width's proof. AVX-512 can be given a condition.
///
/// Only code that is inlined gains, so mark all that the expression calls `#[inline(always)]`.
#[macro_export]
macro_rules! vectorised {
    ($(avx512 if $is_wide:expr,)? |$proof:pat_param| $work:expr) => {
        'done: {
            #[cfg(target_arch = "x86_64")]
            if let Some(proof) = $crate::simd::Avx512::get()$(.filter(|_| $is_wide))? {
                let $proof = proof;
                break 'done proof.run(
                    #[inline(always)]
                    || $work,
                );
            } else if let Some(proof) = $crate::simd::Avx2::get() {
                let $proof = proof;
                break 'done proof.run(
                    #[inline(always)]
                    || $work,
                );
            }
            let $proof = $crate::simd::Baseline;
            $work
        }
    };
}

pub(crate) use vectorised;
