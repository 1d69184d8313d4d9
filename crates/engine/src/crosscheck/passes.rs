//! The passes that one node owes to votes, and putting off those that it is late with.
//!
//! A value's three replicas each queue a pass for it, in the same order. Once two have voted, the third
//! is late by a time that can be measured. Past a [margin](Passes::margin) its pass is *deferred* to the
//! end of its queue, and a spare is asked too. So a slow node goes on with passes that no spare has,
//! and comes back to the deferred ones if the spares' links turn out to be slower still.

use std::{collections::BTreeMap, time::Duration};

use halocline_core::Digest;
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::Instant,
};
use tokio_util::sync::CancellationToken;

use crate::{timeouts, wire::Subject};

/// Sound nodes drift apart by less than one part in this many of the time that a pass has queued.
const DRIFT: u32 = 8;
/// They are also up to so many passes apart, since a node runs several at once.
const PASSES_APART: u32 = 2;
/// The weight of each new time in an average is one in this many.
const MEMORY: u32 = 4;
/// The spares that borrow from one author at once, in place of late nodes. More would only share
/// its link, so votes move as fast as links allow.
const LOANS: usize = 2;

/// One run's passes on this node.
pub struct Passes {
    state: Mutex<State>,
    loans: Semaphore,
}

#[derive(Default)]
struct State {
    /// By the hash of their subject.
    open: BTreeMap<Digest, Open>,
    /// Those that have just been deferred. A pass that queues only after that goes to the end too.
    deferred: BTreeMap<Digest, Instant>,
    /// How long a pass has lately taken.
    pass_time: Option<Duration>,
}

#[derive(Default)]
struct Open {
    passes: usize,
    has_begun: bool,
    deferral: CancellationToken,
}

/// A pass is waiting or running until this is dropped.
pub struct OpenPass<'a> {
    owner: &'a Passes,
    name: Digest,
    deferral: CancellationToken,
}

fn is_fresh(deferred: &Instant) -> bool {
    deferred.elapsed() < timeouts::AVOIDANCE
}

impl Default for Passes {
    fn default() -> Self {
        Self { state: Mutex::default(), loans: Semaphore::new(LOANS) }
    }
}

impl Passes {
    /// Notes a pass that is about to queue.
    pub fn open(&self, subject: &Subject) -> OpenPass<'_> {
        let (name, mut state) = (Digest::of_value(subject), self.state.lock());
        let is_deferred = state.deferred.get(&name).is_some_and(is_fresh);
        let open = state.open.entry(name).or_default();
        if is_deferred {
            open.deferral.cancel();
        }
        open.passes += 1;
        OpenPass { owner: self, name, deferral: open.deferral.clone() }
    }

    pub fn is_open(&self, subject: &Subject) -> bool {
        self.state.lock().open.contains_key(&Digest::of_value(subject))
    }

    /// False if the subject's pass has begun.
    pub fn defer(&self, subject: &Subject) -> bool {
        let (name, mut state) = (Digest::of_value(subject), self.state.lock());
        match state.open.get(&name) {
            Some(open) if open.has_begun => return false,
            Some(open) => open.deferral.cancel(),
            None => {}
        }
        state.deferred.retain(|_, at| is_fresh(at));
        state.deferred.insert(name, Instant::now());
        true
    }

    pub fn note_pass(&self, took: Duration) {
        let average = &mut self.state.lock().pass_time;
        *average = Some(average.map_or(took, |it| (it * (MEMORY - 1) + took) / MEMORY));
    }

    /// How late the last vote may be, if the others `took` this long.
    pub fn margin(&self, took: Duration) -> Duration {
        (PASSES_APART * self.state.lock().pass_time.unwrap_or(took)).max(took / DRIFT)
    }

    /// Waits until this node can lend to one more spare.
    pub async fn loan(&self) -> SemaphorePermit<'_> {
        self.loans.acquire().await.expect("loans are never closed")
    }
}

impl OpenPass<'_> {
    /// Waits for the pass's `turn`, or for the `last_turn` once it is deferred.
    pub async fn begin<T>(
        &self,
        turn: impl Future<Output = T>,
        last_turn: impl Future<Output = T>,
    ) -> T {
        let turn = match self.deferral.run_until_cancelled(turn).await {
            Some(turn) => turn,
            None => last_turn.await,
        };
        self.owner.state.lock().open.entry(self.name).and_modify(|open| open.has_begun = true);
        turn
    }
}

impl Drop for OpenPass<'_> {
    fn drop(&mut self) {
        let mut state = self.owner.state.lock();
        let open = state.open.get_mut(&self.name).expect("the pass is open");
        open.passes -= 1;
        if open.passes == 0 {
            state.open.remove(&self.name);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use halocline_core::BrickId;

    use super::*;
    use crate::wire::HaloTimes;

    fn subject(brick: u64) -> Subject {
        Subject::Rim { read: 0, brick: BrickId(brick), times: HaloTimes::All }
    }

    async fn goes_last(pass: &OpenPass<'_>) -> bool {
        pass.begin(ready(false), ready(true)).await
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_pass_that_has_not_begun_is_deferred() {
        let passes = Passes::default();
        let [begun, queued] = [0, 1].map(|it| passes.open(&subject(it)));
        assert!(!goes_last(&begun).await);
        assert_eq!([0, 1, 2].map(|it| passes.defer(&subject(it))), [false, true, true]);
        assert!(goes_last(&queued).await && goes_last(&passes.open(&subject(2))).await);
        tokio::time::sleep(timeouts::AVOIDANCE).await;
        assert!(!goes_last(&passes.open(&subject(2))).await);
    }
}
