//! Whom work is done for, and what it has cost.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use halocline_core::{Counter, Counters};
use parking_lot::Mutex;

use crate::{Activity, Lap, Priority, Share, Stopwatch, Workers};

/// A core's output is judged in bytes, so a function's millisecond counts as what other work moves in one.
const BYTES_A_PAUSE: u64 = 1 << 20;

/// A share of the node's time, and the costs that are charged to it. Clones count together.
#[derive(Clone, Debug)]
pub struct Account {
    /// Whose work it is, and how soon it should run.
    pub share: Share,
    /// What times the work, and the activity that its turns on a core count as.
    timer: Option<(Stopwatch, Activity)>,
    counters: Arc<Mutex<Counters>>,
    /// About how long users' functions have run.
    function_ms: Arc<AtomicU64>,
}

impl Account {
    /// An account with nothing counted.
    pub fn new(share: Share) -> Self {
        Self { share, timer: None, counters: Arc::default(), function_ms: Arc::default() }
    }

    /// The class of its work.
    pub fn priority(&self) -> Priority {
        self.share.priority
    }

    /// This account, with its turns on a core timed as `activity`.
    pub fn timed(self, stopwatch: &Stopwatch, activity: Activity) -> Self {
        Self { timer: Some((stopwatch.clone(), activity)), ..self }
    }

    /// Starts an activity, if the work is timed.
    pub fn lap(&self, activity: Activity) -> Option<Lap> {
        self.timer.as_ref().map(|(stopwatch, _)| stopwatch.lap(activity))
    }

    /// Queues `work` for a turn on a core at once, and gives a future of its result.
    pub fn compute<T, F>(
        &self,
        workers: &dyn Workers,
        work: F,
    ) -> impl Future<Output = T> + Send + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        let (queued, timer) = (self.lap(Activity::Queue), self.timer.clone());
        let priority = self.priority().after_functions(self.function_ms.load(Relaxed));
        workers.compute(self.share.with(priority), move || {
            let _working = timer.map(|(stopwatch, activity)| stopwatch.lap(activity));
            drop(queued);
            work()
        })
    }

    /// Raises a sum by this amount, or a peak to it.
    pub fn add(&self, counter: Counter, amount: u64) {
        self.counters.lock().add(counter, amount);
        let moves =
            matches!(counter, Counter::BytesRead | Counter::BytesWritten | Counter::BytesSent);
        if moves {
            self.note_work(amount);
        }
    }

    /// Notes that a user's function has run for another millisecond or so.
    pub fn note_pause(&self) {
        self.function_ms.fetch_add(1, Relaxed);
        self.note_work(BYTES_A_PAUSE);
    }

    /// Shows that the cores are getting on, as much as if they had moved this many bytes.
    pub fn note_work(&self, bytes: u64) {
        if let Some((stopwatch, _)) = &self.timer {
            stopwatch.count_bytes(bytes);
        }
    }

    /// Adds what was counted elsewhere.
    pub fn merge(&self, counters: &Counters) {
        self.counters.lock().merge(counters);
    }

    /// One count so far.
    pub fn count(&self, counter: Counter) -> u64 {
        self.counters.lock().get(counter)
    }

    /// All the counts so far.
    pub fn counts(&self) -> Counters {
        self.counters.lock().clone()
    }

    /// Hands over the counts so far, and starts again from zero.
    pub fn take(&self) -> Counters {
        std::mem::take(&mut self.counters.lock())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_function_that_runs_for_long_loses_its_class_on_the_cores_and_never_gains_one() {
        use Priority::*;
        let classes = |first: Priority| [0, 251, 4001].map(|ms| first.after_functions(ms));
        assert_eq!(classes(Small), [Small, Medium, Large]);
        assert_eq!(classes(SmallAwaited), [SmallAwaited, MediumAwaited, LargeAwaited]);
        assert_eq!(classes(MediumAwaited), [MediumAwaited, MediumAwaited, LargeAwaited]);
        assert_eq!(classes(Large), [Large; 3]);
    }
}
