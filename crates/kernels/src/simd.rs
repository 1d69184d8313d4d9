//! The choice of instruction set, made at run time.

use std::{cell::Cell, env, sync::LazyLock};

/// An instruction set. It changes speed, never a result.
///
/// Kernels use the widest that the CPU has. `HALOCLINE_SIMD=baseline` or `avx2` lowers it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Width {
    /// What every CPU of the target has.
    Baseline,
    /// x86-64 with AVX2 and BMI2.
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
    if !has!("avx2", "bmi1", "bmi2", "lzcnt", "popcnt") {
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

/// Compiles `work` once for each width, and runs the current one.
///
/// Only code that is inlined gains, so mark the closure and all that it calls `#[inline(always)]`.
#[inline(always)]
pub(crate) fn vectorised<R>(work: impl FnOnce() -> R) -> R {
    #[cfg(target_arch = "x86_64")]
    {
        #[target_feature(enable = "avx2,bmi1,bmi2,lzcnt,popcnt")]
        fn avx2<R>(work: impl FnOnce() -> R) -> R {
            work()
        }
        #[target_feature(enable = "avx2,bmi1,bmi2,lzcnt,popcnt")]
        #[target_feature(enable = "avx512f,avx512bw,avx512cd,avx512dq,avx512vl")]
        fn avx512<R>(work: impl FnOnce() -> R) -> R {
            work()
        }
        match Width::current() {
            // SAFETY: `detect` found each of these features.
            Width::Avx512 => return unsafe { avx512(work) },
            // SAFETY: as above.
            Width::Avx2 => return unsafe { avx2(work) },
            Width::Baseline => {}
        }
    }
    work()
}
