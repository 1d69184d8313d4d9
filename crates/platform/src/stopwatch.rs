//! Where one node's time on one stage goes.
//!
//! Many bricks are under way at once, so their times cannot just be added. Instead each moment is
//! shared out: the part of the cores that is busy goes to the work on them, and the idle part to
//! whatever holds it up. The shares then add up to no more than the time that has passed.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

/// What some piece of work is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    /// On a core, making or passing on totals, carries and halos.
    Summarise,
    /// On a core, making the output.
    Compute,
    /// Waiting for the disk during a turn on a core.
    Read,
    /// Waiting for a write or a sync.
    Write,
    /// Waiting for a core.
    Queue,
    /// Waiting for other nodes.
    Exchange,
    /// Waiting for memory. If the stage waits for nothing else, then other jobs are holding the
    /// memory, so the time counts as `Queue`.
    Reserve,
    /// Waiting for the disk without a turn on a core. The time counts as `Read`.
    ReadAhead,
}

/// The time for each [`Activity`] before `Reserve`, in their order.
pub type Spent = [Duration; Activity::Reserve as usize];

/// Adds up the time of one stage on one node. Clones share their times.
#[derive(Clone, Debug)]
pub struct Stopwatch(Arc<Mutex<Dial>>);

#[derive(Debug)]
struct Dial {
    cores: u32,
    under_way: [u32; Activity::ReadAhead as usize + 1],
    since: Instant,
    seconds: [f64; Activity::Reserve as usize],
    core_seconds: f64,
    bytes: u64,
}

/// An activity that is under way. Dropping this ends it.
pub struct Lap(Stopwatch, Activity);

impl Stopwatch {
    /// A stopwatch for a node with this many computing threads.
    pub fn new(cores: usize) -> Self {
        let (under_way, seconds, core_seconds, bytes) = Default::default();
        let dial = Dial {
            cores: cores as u32,
            under_way,
            since: Instant::now(),
            seconds,
            core_seconds,
            bytes,
        };
        Self(Arc::new(Mutex::new(dial)))
    }

    /// Starts an activity.
    pub fn lap(&self, activity: Activity) -> Lap {
        self.0.lock().advance().under_way[activity as usize] += 1;
        Lap(self.clone(), activity)
    }

    /// The times so far.
    pub fn spent(&self) -> Spent {
        self.0.lock().advance().seconds.map(Duration::from_secs_f64)
    }

    pub(crate) fn count_bytes(&self, bytes: u64) {
        self.0.lock().bytes += bytes;
    }

    /// The bytes that the work has read, fetched or written, and its time on the average core.
    pub fn output(&self) -> (u64, Duration) {
        let mut dial = self.0.lock();
        (dial.bytes, Duration::from_secs_f64(dial.advance().core_seconds))
    }
}

impl Drop for Lap {
    fn drop(&mut self) {
        self.0.0.lock().advance().under_way[self.1 as usize] -= 1;
    }
}

impl Dial {
    /// Shares out the time since the last change.
    fn advance(&mut self) -> &mut Self {
        use Activity::*;
        let now = Instant::now();
        let passed = (now - std::mem::replace(&mut self.since, now)).as_secs_f64();
        let count = |activity: Activity| self.under_way[activity as usize];
        let tasks = count(Summarise) + count(Compute);
        // A task that waits to read leaves its core idle.
        let working = tasks.saturating_sub(count(Read));
        let holdup = [Read, Queue, ReadAhead, Write, Exchange, Reserve]
            .into_iter()
            .find(|&it| count(it) > 0);
        // If no work is held up, idle cores delay nothing, so the busy ones get all of the time.
        let parts = if holdup.is_some() { self.cores.max(working) } else { working.max(1) };
        let busy = passed * f64::from(working) / f64::from(parts);
        for activity in [Summarise, Compute] {
            let share = f64::from(count(activity)) / f64::from(tasks.max(1));
            self.seconds[activity as usize] += busy * share;
        }
        if let Some(holdup) = holdup {
            let blamed = match holdup {
                Reserve => Queue,
                ReadAhead => Read,
                other => other,
            };
            self.seconds[blamed as usize] += (passed - busy).max(0.0);
        }
        self.core_seconds += passed * f64::from(working) / f64::from(self.cores.max(working));
        self
    }
}

#[cfg(test)]
mod tests {
    use super::{Activity::*, *};

    async fn milliseconds(activities: &[Activity]) -> [u128; 6] {
        let stopwatch = Stopwatch::new(4);
        let laps: Vec<_> = activities.iter().map(|&activity| stopwatch.lap(activity)).collect();
        tokio::time::advance(Duration::from_secs(1)).await;
        drop(laps);
        tokio::time::advance(Duration::from_secs(1)).await;
        stopwatch.spent().map(|time| time.as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn idle_cores_are_blamed_on_what_holds_them_up() {
        assert_eq!(milliseconds(&[Compute, Write, Write, Exchange]).await, [0, 250, 0, 750, 0, 0]);
        assert_eq!(milliseconds(&[Summarise, Exchange, Reserve]).await, [250, 0, 0, 0, 0, 750]);
        assert_eq!(milliseconds(&[Compute, Compute, Read, Queue]).await, [0, 250, 750, 0, 0, 0]);
        assert_eq!(milliseconds(&[Compute, Compute, Queue, Write]).await, [0, 500, 0, 0, 500, 0]);
        assert_eq!(milliseconds(&[Reserve]).await, [0, 0, 0, 0, 1000, 0]);
    }

    #[tokio::test(start_paused = true)]
    async fn waits_behind_busy_cores_cost_nothing() {
        let busy = [Compute, Compute, Compute, Summarise, Queue, Write, Exchange];
        assert_eq!(milliseconds(&busy).await, [250, 750, 0, 0, 0, 0]);
        assert_eq!(milliseconds(&[Compute]).await, [0, 1000, 0, 0, 0, 0]);
    }
}
