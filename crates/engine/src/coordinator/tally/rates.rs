//! How fast each node has lately been getting through its tasks. It does no I/O.

use std::time::Duration;

use super::forecast::Rates;
use crate::wire::{Effort, Load, Report};

/// A rate is taken over about this part of the stage so far.
const PART_REMEMBERED: f64 = 1.0 / 3.0;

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
    load: Load,
    making: Gauge,
    speed: Gauge,
    first_brick: Option<f64>,
}

impl Meter {
    /// Takes in a report, in a stage of this age.
    pub fn note(&mut self, &Report { load, bricks_done, .. }: &Report, age: Duration) {
        self.first_brick = self.first_brick.or((bricks_done > 0).then_some(age.as_secs_f64()));
        let before = std::mem::replace(&mut self.load, load);
        let memory = PART_REMEMBERED * age.as_secs_f64();
        let making = since(before.making, load.making);
        self.making.add(making.work, making.seconds, memory);
        let own_time = load.own_time.saturating_sub(before.own_time).as_secs_f64();
        self.speed.add(load.bytes.saturating_sub(before.bytes) as f64, own_time, memory);
    }

    /// Its rates, if it has done nothing for as long as its report has been `overdue`.
    pub fn rates(mut self, overdue: f64, age: Duration) -> Rates {
        let memory = PART_REMEMBERED * age.as_secs_f64();
        self.making.add(0.0, overdue, memory);
        self.speed.add(0.0, overdue, memory);
        Rates {
            making: self.making.rate(),
            speed: self.speed.rate(),
            borrowed: since(Effort::default(), self.load.borrowing),
            first_brick: self.first_brick,
            stopped_for: 0.0,
        }
    }
}

/// What a node has done between two reports. One that restarts counts from zero again.
fn since(before: Effort, now: Effort) -> Gauge {
    let before = if now.time < before.time { Effort::default() } else { before };
    let work = now.cells.saturating_sub(before.cells) as f64;
    Gauge { work, seconds: (now.time - before.time).as_secs_f64() }
}

/// The middle value, or the higher of the middle two.
pub fn median(values: impl Iterator<Item = f64>) -> Option<f64> {
    let mut values = Vec::from_iter(values);
    let middle = values.len() / 2;
    (!values.is_empty()).then(|| *values.select_nth_unstable_by(middle, f64::total_cmp).1)
}
