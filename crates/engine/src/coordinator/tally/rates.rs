//! How fast each node has lately been getting through its tasks. It does no I/O.

use std::time::Duration;

use halocline_platform::Activity;

use crate::wire::{Load, Report};

/// A rate is taken over about this part of the stage so far.
const PART_REMEMBERED: f64 = 0.5;

/// What has been measured of one node.
#[derive(Clone, Copy, Default)]
pub struct Rates {
    /// The work a second that it has lately done. Its waits for other nodes make that uneven.
    pub making: Option<f64>,
    /// The bytes that it has lately moved in a second of its own time, which leaves those waits out.
    pub speed: Option<f64>,
    /// All the cells that it has borrowed, and the time that they took.
    pub borrowed: Gauge,
    /// The part of its own time that has gone on its cores.
    pub on_cores: f64,
    /// The stage's age when it had first finished a brick.
    pub first_brick: Option<f64>,
    /// The seconds for which its disk or its reports have stood still, if that is far too long.
    pub stopped_for: f64,
}

/// Work and the seconds that it took, in sums that fade as more is done. So an idle node keeps its
/// last rate.
#[derive(Clone, Copy, Default)]
pub struct Gauge {
    pub work: f64,
    pub seconds: f64,
}

impl Gauge {
    /// In `memory` seconds of further work, a weight falls by a factor of e.
    pub fn add(&mut self, work: f64, seconds: f64, memory: f64) {
        let fading = (-seconds / memory.max(f64::EPSILON)).exp();
        *self = Self { work: self.work * fading + work, seconds: self.seconds * fading + seconds };
    }

    pub fn rate(&self) -> Option<f64> {
        (self.seconds > 0.0).then(|| self.work / self.seconds)
    }
}

/// One node's rates.
#[derive(Clone, Copy, Default)]
pub struct Meter {
    /// That of its last report, and of the last in which it had moved any bytes.
    load: Load,
    moved: Load,
    /// The work that it has done since the latter, for itself or as a lender.
    done: f64,
    borrowed: f64,
    making: Gauge,
    speed: Gauge,
    on_cores: f64,
    longest_gap: f64,
    /// Whether its last progress came after a longer gap.
    has_stalled: bool,
    first_brick: Option<f64>,
}

impl Meter {
    /// Counts some work, for which so many cells were borrowed.
    pub fn credit(&mut self, work: f64, borrowed: f64) {
        (self.done, self.borrowed) = (self.done + work, self.borrowed + borrowed);
    }

    /// Takes in a report, in a stage of this age. A stall says little of the rate to come, so a time
    /// without progress counts only up to the `longest_gap`, and is forgotten if it comes alone.
    pub fn note(&mut self, report: &Report, age: Duration, longest_gap: f64) {
        self.longest_gap = longest_gap;
        let &Report { load, bricks_done, spent, .. } = report;
        self.first_brick = self.first_brick.or((bricks_done > 0).then_some(age.as_secs_f64()));
        let on_cores = spent[Activity::Summarise as usize] + spent[Activity::Compute as usize];
        self.on_cores = on_cores.div_duration_f64(load.own_time).min(1.0);
        let before = std::mem::replace(&mut self.load, load);
        if load.making_time < before.making_time {
            // It has restarted.
            (self.moved, self.borrowed) = Default::default();
        } else if load.bytes == before.bytes && self.done == 0.0 {
            return;
        }
        let has_stalled =
            load.own_time.saturating_sub(self.moved.own_time).as_secs_f64() > longest_gap;
        if std::mem::replace(&mut self.has_stalled, has_stalled)
            || !has_stalled
            || self.making.rate().is_none()
        {
            (self.making, self.speed) = self.gauges(0.0, age);
        }
        (self.moved, self.done) = (load, 0.0);
    }

    /// The gauges with all that has been reported, and some more seconds of nothing.
    fn gauges(&self, idle: f64, age: Duration) -> (Gauge, Gauge) {
        let Self { load, moved, done, mut making, mut speed, longest_gap, .. } = *self;
        let memory = PART_REMEMBERED * age.as_secs_f64();
        let since =
            |now: Duration, then| now.saturating_sub(then).as_secs_f64().min(longest_gap) + idle;
        let seconds = since(load.making_time, moved.making_time);
        making.add(if seconds > 0.0 { done } else { 0.0 }, seconds, memory);
        let bytes = load.bytes.saturating_sub(moved.bytes);
        speed.add(bytes as f64, since(load.own_time, moved.own_time), memory);
        (making, speed)
    }

    /// Its rates, if it has done nothing for as long as its report has been `overdue`.
    pub fn rates(&self, overdue: f64, age: Duration) -> Rates {
        let (making, speed) = self.gauges(overdue, age);
        Rates {
            making: making.rate(),
            speed: speed.rate(),
            borrowed: Gauge {
                work: self.borrowed,
                seconds: self.load.borrowing_time.as_secs_f64(),
            },
            on_cores: self.on_cores,
            first_brick: self.first_brick,
            stopped_for: 0.0,
        }
    }
}

/// The middle value, or the higher of the middle two.
pub fn median(values: impl Iterator<Item = f64>) -> Option<f64> {
    quantile(0.5, values)
}

/// The value that this part of them are below.
pub fn quantile(part: f64, values: impl Iterator<Item = f64>) -> Option<f64> {
    let mut values = Vec::from_iter(values);
    let at = (part * values.len().checked_sub(1)? as f64).round() as usize;
    Some(*values.select_nth_unstable_by(at, f64::total_cmp).1)
}
