//! Percentiles of how long jobs waited.

use std::{fmt, time::Duration};

use serde::Serialize;

/// A job that failed has waited for ever, which JSON shows as `null`.
#[derive(Serialize)]
pub struct Waits {
    pub jobs: usize,
    pub failed: usize,
    pub p50_ms: f64,
    pub p95_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
    pub first_failure: Option<String>,
}

impl Waits {
    pub fn of<'a>(outcomes: impl Iterator<Item = Result<Duration, &'a String>> + Clone) -> Self {
        let mut failures = outcomes.clone().filter_map(Result::err);
        let ms = |wait: Duration| wait.as_secs_f64() * 1e3;
        let mut waits: Vec<f64> = outcomes.map(|wait| wait.map_or(f64::INFINITY, ms)).collect();
        waits.sort_by(f64::total_cmp);
        let percentile = |percent: usize| {
            let rank = (waits.len() * percent).div_ceil(100);
            rank.checked_sub(1).map_or(f64::NAN, |place| waits[place])
        };
        let [p50_ms, p95_ms, p99_ms, max_ms] = [50, 95, 99, 100].map(percentile);
        let (failed, first_failure) = (failures.clone().count(), failures.next().cloned());
        Self { jobs: waits.len(), failed, p50_ms, p95_ms, p99_ms, max_ms, first_failure }
    }
}

impl fmt::Display for Waits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { jobs, failed, p50_ms, p95_ms, p99_ms, max_ms, first_failure } = self;
        if *jobs == 0 {
            return f.write_str("none arrived");
        }
        write!(
            f,
            "p50 {p50_ms:.1}, p95 {p95_ms:.1}, p99 {p99_ms:.1}, max {max_ms:.1} ms, of {jobs}"
        )?;
        first_failure.iter().try_for_each(|cause| write!(f, "; {failed} failed ({cause})"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failure_is_an_endless_wait() {
        let (cause, done) = ("refused".to_owned(), (1..=98).rev().map(Duration::from_secs));
        let waits = Waits::of([Err(&cause), Err(&cause)].into_iter().chain(done.map(Ok)));
        assert_eq!((waits.jobs, waits.failed), (100, 2));
        assert_eq!([waits.p50_ms, waits.p95_ms, waits.p99_ms], [50e3, 95e3, f64::INFINITY]);
    }
}
