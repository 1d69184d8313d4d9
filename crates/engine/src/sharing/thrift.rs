//! Whether it pays a run to spare this node's disk, by taking stretches from other voters.
//!
//! A stretch that is taken costs several times the CPU of one that is read. So it pays only if the
//! disk is far slower than the cores, and the link can carry a fair part of the disk's load. Each
//! run measures both afresh, and shares until it knows.

use std::{sync::Arc, time::Duration};

use halocline_platform::{DiskLoad, DiskMeter};
use parking_lot::Mutex;
use tokio::time::Instant;

/// Disks that move more bytes a second than this for each core are not worth sparing, until they
/// fall to half of it.
const FAST_RATE_A_CORE: f64 = 75e6;
/// The disks' rate is measured again once they have moved so many bytes, or been busy for so long.
const DISK_SAMPLE: (u64, Duration) = (8 << 20, Duration::from_millis(500));
/// A link that brings less than this part of that rate is not worth using.
const LEAST_LINK_PART: f64 = 0.125;
/// It is judged once it has been in use for this long, and is left alone for a while if it fails.
const LINK_SAMPLE: Duration = Duration::from_secs(1);
const LINK_REST: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub struct Thrift(Arc<Mutex<State>>);

struct State {
    meter: DiskMeter,
    fast_rate: f64,
    /// What the meter showed when the last sample ended, and that sample's bytes a second.
    sampled: DiskLoad,
    disk_rate: f64,
    is_disk_fast: bool,
    /// The takes that are under way, and when that last changed.
    takes: usize,
    changed: Instant,
    /// The link's sample so far.
    link_busy: Duration,
    link_bytes: u64,
    rests_until: Instant,
}

/// A take counts as under way until this is dropped.
pub struct Take {
    thrift: Thrift,
    /// What it has brought.
    pub bytes: u64,
}

impl Thrift {
    pub fn new(meter: &DiskMeter, cores: usize) -> Self {
        Self(Arc::new(Mutex::new(State {
            meter: meter.clone(),
            fast_rate: FAST_RATE_A_CORE * cores as f64,
            sampled: meter.load(),
            disk_rate: 0.0,
            is_disk_fast: false,
            takes: 0,
            changed: Instant::now(),
            link_busy: Duration::ZERO,
            link_bytes: 0,
            rests_until: Instant::now(),
        })))
    }

    /// Whether the disks are too fast to be worth sparing.
    pub fn is_disk_fast(&self) -> bool {
        let mut state = self.0.lock();
        state.sample_disk();
        state.is_disk_fast
    }

    /// Whether the link has lately been too slow to be worth using.
    pub fn is_link_slow(&self) -> bool {
        let mut state = self.0.lock();
        state.sample_link();
        Instant::now() < state.rests_until
    }

    pub fn begin_take(&self) -> Take {
        let mut state = self.0.lock();
        state.sample_link();
        state.takes += 1;
        Take { thrift: self.clone(), bytes: 0 }
    }
}

impl Drop for Take {
    fn drop(&mut self) {
        let mut state = self.thrift.0.lock();
        state.link_bytes += self.bytes;
        state.sample_link();
        state.takes -= 1;
    }
}

impl State {
    fn sample_disk(&mut self) {
        let load = self.meter.load();
        let (bytes, busy) = (load.bytes - self.sampled.bytes, load.busy - self.sampled.busy);
        if !busy.is_zero() && (bytes >= DISK_SAMPLE.0 || busy >= DISK_SAMPLE.1) {
            (self.sampled, self.disk_rate) = (load, bytes as f64 / busy.as_secs_f64());
            let least = if self.is_disk_fast { self.fast_rate / 2.0 } else { self.fast_rate };
            self.is_disk_fast = self.disk_rate >= least;
        }
    }

    fn sample_link(&mut self) {
        let now = Instant::now();
        if self.takes > 0 {
            self.link_busy += now - self.changed;
        }
        self.changed = now;
        if self.link_busy < LINK_SAMPLE {
            return;
        }
        let rate = self.link_bytes as f64 / self.link_busy.as_secs_f64();
        if rate < LEAST_LINK_PART * self.disk_rate {
            self.rests_until = now + LINK_REST;
        }
        (self.link_busy, self.link_bytes) = (Duration::ZERO, 0);
    }
}
