//! Who asks for what, and when, on a lab's day. The seed decides all of it.
//!
//! A few users, a few regions and the recent dates are far busier than the rest, and some jobs come
//! in bursts, as from a loop in a notebook.

use std::{ops::Range, time::Duration};

use fastrand::Rng;
use halocline_core::{Region, Schema};
use serde::Serialize;

use super::Operation;

pub const USERS: usize = 60;
const REGIONS: usize = 20;
/// Shares of the array's cells.
const SMALL: Range<f64> = 0.0001..0.001;
const MEDIUM: Range<f64> = 0.01..0.1;
/// Shares of the jobs.
const MEDIUM_JOBS: f64 = 0.02;
const ON_EARLIER_OUTPUT: f64 = 0.1;
/// The share of arrivals that are bursts, the jobs in one, and the time between them.
const BURSTS: f64 = 0.1;
const BURST_JOBS: usize = 6;
const BURST_GAP: Duration = Duration::from_millis(10);

/// One job.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Arrival {
    pub at: Duration,
    pub user: usize,
    pub operation: Operation,
    pub is_small: bool,
    /// Whether it reads the earlier output, and not the source.
    pub is_on_earlier: bool,
    pub window: Region,
}

/// Arrivals in order of time, without end.
pub struct Schedule {
    rng: Rng,
    /// The shapes of the source and of the earlier output.
    shapes: [Vec<u64>; 2],
    time_axis: usize,
    /// The centre of each region, as a fraction of each axis.
    regions: Vec<Vec<f64>>,
    mean_gap: f64,
    now: Duration,
    /// The user whose jobs are arriving, and how many more there are.
    burst: (usize, usize),
}

impl Schedule {
    /// Small jobs arrive at about `rate` a second.
    pub fn new(source: &Schema, earlier: &[u64], rate: f64, seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let regions = (0..REGIONS).map(|_| earlier.iter().map(|_| rng.f64()).collect()).collect();
        let followers = BURSTS * (BURST_JOBS - 1) as f64;
        let period = (1.0 + followers) * (1.0 - MEDIUM_JOBS) / rate;
        let mean_gap = period - (followers * BURST_GAP.as_secs_f64()).min(period / 2.0);
        let (shapes, time_axis) = ([source.region.shape(), earlier.to_vec()], source.time_axis());
        Self { rng, shapes, time_axis, regions, mean_gap, now: Duration::ZERO, burst: (0, 0) }
    }

    /// Zipf's law: the second is half as likely as the first, the third a third, and so on.
    fn skewed(&mut self, count: usize) -> usize {
        let weight = |rank: usize| 1.0 / (rank + 1) as f64;
        let mut left = self.rng.f64() * (0..count).map(weight).sum::<f64>();
        let is_drawn = |&rank: &usize| {
            left -= weight(rank);
            left < 0.0
        };
        (0..count).find(is_drawn).unwrap_or(0)
    }

    /// A box of at most `cells`, with about the same share of each axis.
    fn window(&mut self, shape: &[u64], cells: f64) -> Region {
        let mut axes: Vec<usize> = (0..shape.len()).collect();
        axes.sort_by_key(|&axis| shape[axis]);
        let (mut sides, mut share) =
            (shape.to_vec(), cells / Region::of_shape(shape).cells() as f64);
        for (done, &axis) in axes.iter().enumerate() {
            let fair = share.powf(1.0 / (shape.len() - done) as f64);
            sides[axis] = ((shape[axis] as f64 * fair) as u64).clamp(1, shape[axis]);
            share *= shape[axis] as f64 / sides[axis] as f64;
        }
        let region = self.skewed(REGIONS);
        let place = |axis: usize| {
            let fraction = if axis == self.time_axis {
                1.0 - self.rng.f64().powi(4)
            } else {
                (self.regions[region][axis] + (self.rng.f64() - 0.5) / 20.0).clamp(0.0, 1.0)
            };
            let start = ((shape[axis] - sides[axis]) as f64 * fraction).round() as u64;
            start..start + sides[axis]
        };
        (0..shape.len()).map(place).collect()
    }
}

impl Iterator for Schedule {
    type Item = Arrival;

    fn next(&mut self) -> Option<Arrival> {
        if self.burst.1 == 0 {
            self.now += Duration::from_secs_f64(-self.mean_gap * (1.0 - self.rng.f64()).ln());
            self.burst = (self.skewed(USERS), if self.rng.f64() < BURSTS { BURST_JOBS } else { 1 });
        } else {
            self.now += BURST_GAP
                .min(Duration::from_secs_f64(self.mean_gap / BURSTS / (BURST_JOBS - 1) as f64));
        }
        self.burst.1 -= 1;
        let is_small = self.rng.f64() >= MEDIUM_JOBS;
        let is_on_earlier = is_small && self.rng.f64() < ON_EARLIER_OUTPUT;
        let Range { start, end } = if is_small { SMALL } else { MEDIUM };
        let share = start * (end / start).powf(self.rng.f64());
        let cells = share * Region::of_shape(&self.shapes[0]).cells() as f64;
        let window = self.window(&self.shapes[usize::from(is_on_earlier)].clone(), cells);
        let operation = self.rng.choice(Operation::MAIN)?;
        Some(Arrival {
            at: self.now,
            user: self.burst.0,
            operation,
            is_small,
            is_on_earlier,
            window,
        })
    }
}

#[cfg(test)]
mod tests {
    use halocline_core::DType;

    use super::*;

    #[test]
    fn a_day_has_the_rate_the_sizes_and_the_skew_that_it_claims() {
        let dims = ["time", "depth", "lat", "lon"].map(String::from).into();
        let schema = Schema::new(dims, DType::Float32, &[1024, 4, 256, 1024], vec![1; 4]).unwrap();
        let earlier = Region::of_shape(&[102, 4, 256, 1024]);
        for rate in [10.0, 2000.0] {
            let day: Vec<_> =
                Schedule::new(&schema, &earlier.shape(), rate, 7).take(20_000).collect();
            let share =
                |is: &dyn Fn(&Arrival) -> bool| day.iter().filter(|a| is(a)).count() as f64 / 2e4;
            let achieved = share(&|a| a.is_small) * 2e4 / day[19_999].at.as_secs_f64();
            assert!((achieved / rate - 1.0).abs() < 0.05, "{achieved} a second, not {rate}");
            assert!(share(&|a| a.user < 5) > 0.4 && share(&|a| a.user == USERS - 1) > 0.0);
            assert!(share(&|a| a.window.0[0].end > 922) > 0.4);
            assert!(share(&|a| !a.is_small) > 0.01 && share(&|a| a.is_on_earlier) > 0.05);
            for arrival in &day {
                let within = if arrival.is_on_earlier { &earlier } else { &schema.region };
                let most = schema.region.cells() / if arrival.is_small { 1000 } else { 10 };
                assert!(within.contains(&arrival.window) && arrival.window.cells() <= most);
            }
        }
    }
}
