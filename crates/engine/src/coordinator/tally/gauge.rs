//! The recent speed of one node's disk, or of its cores.

use std::time::Duration;

use crate::wire::{Load, Usage};

/// What a node may be slow at.
#[derive(Clone, Copy)]
pub enum Resource {
    Disk,
    Cores,
}

impl Resource {
    pub const ALL: [Self; 2] = [Self::Disk, Self::Cores];

    pub fn usage(self, load: &Load) -> Usage {
        match self {
            Self::Disk => load.disk,
            Self::Cores => load.cores,
        }
    }

    /// The part of the median rate below which a node is slow. A core's rate also depends on
    /// whether it is making totals or output, so it is allowed more.
    pub fn slow_pace(self) -> f64 {
        match self {
            Self::Disk => 0.6,
            Self::Cores => 0.35,
        }
    }

    /// How many times longer than a disk it is watched. Other programs borrow cores in bursts.
    pub fn caution(self) -> f64 {
        match self {
            Self::Disk => 1.0,
            Self::Cores => 2.5,
        }
    }
}

/// Sums in which old work fades as new work is done. So an idle node keeps its last rate.
#[derive(Debug, Default)]
pub struct Gauge {
    bytes: f64,
    seconds: f64,
    /// The part of its recent time for which the stage was held up here.
    strain: f64,
}

impl Gauge {
    /// Takes in what happened between two reports. In `memory` seconds, a weight falls by a factor of e.
    pub fn add(&mut self, [before, after]: [Usage; 2], passed: Duration, memory: f64) {
        let fading = |seconds: f64| (-seconds / memory).exp();
        // A node that restarts counts from zero again.
        let busy = after.busy.saturating_sub(before.busy).as_secs_f64();
        self.bytes = self.bytes * fading(busy) + after.bytes.saturating_sub(before.bytes) as f64;
        self.seconds = self.seconds * fading(busy) + busy;
        if !passed.is_zero() {
            let strain = after.held_up.saturating_sub(before.held_up).div_duration_f64(passed);
            self.strain +=
                (strain.min(1.0) - self.strain) * (1.0 - fading(2.0 * passed.as_secs_f64()));
        }
    }

    /// Bytes for each second that it was busy.
    pub fn rate(&self) -> Option<f64> {
        (self.seconds > 0.0).then(|| self.bytes / self.seconds)
    }

    /// The same, if it rests on this many seconds of work.
    pub fn rate_over(&self, seconds: f64) -> Option<f64> {
        self.rate().filter(|_| self.seconds >= seconds)
    }

    pub fn is_bottleneck(&self) -> bool {
        self.strain > 0.6
    }
}
