//! Whether it pays a run to spare this node's disk, by taking stretches from other workers.
//!
//! A stretch that is taken costs several times the CPU of one that is read. So it pays only if the
//! disk is far slower than the cores, and the link can carry a fair part of the disk's load. Each
//! run measures both afresh. A long one shares until it knows. A short one would be over by then, so it
//! starts from the node's last verdict on its disks.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use halocline_platform::{DiskLoad, DiskMeter};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::link::{FullUse, Link};

/// Disks that move more bytes a second than this for each core are fast, until they fall to half of it.
const FAST_RATE_A_CORE: f64 = 75e6;
/// The disks' rate is measured again once they have moved so many bytes, or been busy for so long.
/// Fast ones get the whole time, since they move those bytes in less than any one pause.
const DISK_SAMPLE: (u64, Duration) = (8 << 20, Duration::from_millis(500));
/// A run that goes through fewer bytes of cells than this on a node is short.
const SHORT_RUN_BYTES: u64 = 256 << 20;
/// A link that brings less than this part of that rate is slow.
const LEAST_LINK_PART: f64 = 0.125;
/// It is judged by its best sample, since suppliers can hold it up too. Each is this long, and the
/// first is no evidence. If it is slow, it is left alone for a while.
const LINK_SAMPLE: Duration = Duration::from_secs(1);
const LINK_REST: Duration = Duration::from_secs(20);

pub struct Thrift {
    meter: DiskMeter,
    fast_rate: f64,
    /// The node's, from any run.
    last_verdict: Arc<AtomicBool>,
    state: Mutex<State>,
}

struct State {
    /// What the meter showed when the last sample ended, and that sample's bytes a second.
    sampled: DiskLoad,
    disk_rate: f64,
    is_disk_fast: bool,
    best_link_rate: Option<f64>,
    link_rests_until: Instant,
}

impl Thrift {
    /// For a run that goes through so many `bytes` on this node.
    pub fn new(meter: &DiskMeter, cores: usize, last_verdict: Arc<AtomicBool>, bytes: u64) -> Self {
        let is_disk_fast = bytes < SHORT_RUN_BYTES && last_verdict.load(Relaxed);
        let state = State { is_disk_fast, ..State::new(meter.load()) };
        let fast_rate = FAST_RATE_A_CORE * cores as f64;
        Self { meter: meter.clone(), fast_rate, last_verdict, state: state.into() }
    }

    /// Whether the disks are too fast to be worth sparing.
    pub fn is_disk_fast(&self) -> bool {
        let mut state = self.state.lock();
        let (before, load) = (state.sampled.busy, self.meter.load());
        let is_fast = state.sample_disk(load, self.fast_rate);
        if state.sampled.busy != before {
            self.last_verdict.store(is_fast, Relaxed);
        }
        is_fast
    }

    /// Whether a link has lately been too slow to be worth using. One that halos have filled brings
    /// few stretches, so its whole `inflow` counts too.
    pub fn is_link_slow(&self, link: &Link, inflow: impl FnOnce() -> f64) -> bool {
        let mut state = self.state.lock();
        if let Some(FullUse { time, bytes }) = link.sample(LINK_SAMPLE) {
            let before = state.best_link_rate;
            let best = before.unwrap_or(0.0).max(bytes as f64 / time.as_secs_f64()).max(inflow());
            if before.is_some() && best < LEAST_LINK_PART * state.disk_rate {
                state.link_rests_until = Instant::now() + LINK_REST;
            }
            state.best_link_rate = Some(best);
        }
        Instant::now() < state.link_rests_until
    }
}

impl State {
    fn new(sampled: DiskLoad) -> Self {
        let link_rests_until = Instant::now();
        Self {
            sampled,
            disk_rate: 0.0,
            is_disk_fast: false,
            best_link_rate: None,
            link_rests_until,
        }
    }

    /// Ends the sample if it is long enough, and says whether the last one was fast.
    fn sample_disk(&mut self, load: DiskLoad, fast_rate: f64) -> bool {
        let (bytes, busy) = (load.bytes - self.sampled.bytes, load.busy - self.sampled.busy);
        let has_enough = bytes >= DISK_SAMPLE.0 && !self.is_disk_fast;
        if !busy.is_zero() && (has_enough || busy >= DISK_SAMPLE.1) {
            (self.sampled, self.disk_rate) = (load, bytes as f64 / busy.as_secs_f64());
            let least = if self.is_disk_fast { fast_rate / 2.0 } else { fast_rate };
            self.is_disk_fast = self.disk_rate >= least;
        }
        self.is_disk_fast
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_short_run_starts_from_the_last_verdict() {
        let is_fast = |(was_fast, bytes): (bool, u64)| {
            Thrift::new(&DiskMeter::new(1), 1, Arc::new(was_fast.into()), bytes).is_disk_fast()
        };
        let runs = [(true, 1 << 20), (true, SHORT_RUN_BYTES), (false, 1 << 20)];
        assert_eq!(runs.map(is_fast), [true, false, false]);
    }

    #[test]
    fn disks_are_fast_by_their_rate_for_each_core_and_may_turn_slow_again() {
        let (mut state, mut load) = (State::new(DiskLoad::default()), DiskLoad::default());
        let mut after = |bytes: u64, millis| {
            (load.bytes, load.busy) =
                (load.bytes + bytes, load.busy + Duration::from_millis(millis));
            state.sample_disk(load, 2.0 * FAST_RATE_A_CORE)
        };
        assert!(!after(1 << 20, 1), "a burst is no sample");
        assert!(!after(40_000_000, 1000));
        assert!(after(200_000_000, 1000));
        assert!(after(10_000_000, 200), "nor is a pause");
        assert!(after(100_000_000, 800));
        assert!(!after(40_000_000, 1000));
    }
}
