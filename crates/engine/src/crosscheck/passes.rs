//! The passes that one node owes to votes, and taking back those that it is late with.
//!
//! A value's three replicas each queue a pass for it, in the same order. Once two have voted, the third
//! is late by a time that can be measured. Past a [margin](Passes::margin) its pass is *withdrawn*, and
//! another node votes. A pass that has begun is not withdrawn. So a slow node makes all that it can,
//! gives up only what it has fallen behind with, and nothing is made twice.

use std::{collections::BTreeMap, time::Duration};

use halocline_core::{Digest, Error, Result, error};
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::{timeouts, wire::Subject};

/// Sound nodes drift apart by less than one part in this many of the time that a pass has queued.
const DRIFT: u32 = 8;
/// They are also up to so many passes apart, since a node runs several at once.
const PASSES_APART: u32 = 2;
/// The weight of each new time in an average is one in this many.
const MEMORY: u32 = 4;

/// One run's passes on this node.
#[derive(Default)]
pub struct Passes(Mutex<State>);

#[derive(Default)]
struct State {
    /// By the hash of their subject.
    open: BTreeMap<Digest, Open>,
    /// When each was withdrawn. It is refused for a while, so that all who want it go to the same node.
    withdrawn: BTreeMap<Digest, Instant>,
    /// How long a pass has lately taken here, and how long a spare has taken to vote.
    pass_time: Option<Duration>,
    spare_time: Option<Duration>,
}

#[derive(Default)]
struct Open {
    passes: usize,
    has_begun: bool,
    withdrawal: CancellationToken,
}

/// A pass is waiting or running until this is dropped.
pub struct OpenPass<'a> {
    owner: &'a Passes,
    name: Digest,
    withdrawal: CancellationToken,
}

/// The failure of a pass that has been withdrawn.
pub fn withdrawn() -> Error {
    error!(Unavailable, "a replica was late, and has left the work to others")
}

fn is_fresh(withdrawn: &Instant) -> bool {
    withdrawn.elapsed() < timeouts::AVOIDANCE
}

fn add_to_average(average: &mut Option<Duration>, time: Duration) {
    *average = Some(average.map_or(time, |it| (it * (MEMORY - 1) + time) / MEMORY));
}

impl Passes {
    /// Notes a pass that is about to queue. It fails if that has just been withdrawn.
    pub fn open(&self, subject: &Subject) -> Result<OpenPass<'_>> {
        let (name, mut state) = (Digest::of_value(subject), self.0.lock());
        if state.withdrawn.get(&name).is_some_and(is_fresh) {
            return Err(withdrawn());
        }
        let open = state.open.entry(name).or_default();
        if open.withdrawal.is_cancelled() {
            open.withdrawal = CancellationToken::new();
        }
        open.passes += 1;
        Ok(OpenPass { owner: self, name, withdrawal: open.withdrawal.clone() })
    }

    pub fn is_open(&self, subject: &Subject) -> bool {
        self.0.lock().open.contains_key(&Digest::of_value(subject))
    }

    /// False if the subject's pass has begun, and so goes on.
    pub fn withdraw(&self, subject: &Subject) -> bool {
        let (name, mut state) = (Digest::of_value(subject), self.0.lock());
        match state.open.get(&name) {
            Some(open) if open.has_begun => return false,
            Some(open) => open.withdrawal.cancel(),
            None => {}
        }
        state.withdrawn.retain(|_, at| is_fresh(at));
        state.withdrawn.insert(name, Instant::now());
        true
    }

    /// Lets a subject have a pass again, since no other node would vote on it.
    pub fn renew(&self, subject: &Subject) {
        self.0.lock().withdrawn.remove(&Digest::of_value(subject));
    }

    pub fn note_pass(&self, took: Duration) {
        add_to_average(&mut self.0.lock().pass_time, took);
    }

    pub fn note_spare(&self, took: Duration) {
        add_to_average(&mut self.0.lock().spare_time, took);
    }

    /// How late the last vote may be, if the others `took` this long. It grows with what a spare
    /// takes, so fewer votes move as the links fill up.
    pub fn margin(&self, took: Duration) -> Duration {
        let State { pass_time, spare_time, .. } = *self.0.lock();
        let apart = PASSES_APART * pass_time.unwrap_or(took);
        apart.max(took / DRIFT).max(spare_time.unwrap_or_default())
    }
}

impl OpenPass<'_> {
    /// Waits for the pass's turn, unless it is withdrawn first.
    pub async fn begin<T>(&self, turn: impl Future<Output = T>) -> Result<T> {
        let turn = self.withdrawal.run_until_cancelled(turn).await.ok_or_else(withdrawn)?;
        self.owner.0.lock().open.entry(self.name).and_modify(|open| open.has_begun = true);
        Ok(turn)
    }
}

impl Drop for OpenPass<'_> {
    fn drop(&mut self) {
        let mut state = self.owner.0.lock();
        let open = state.open.get_mut(&self.name).expect("the pass is open");
        open.passes -= 1;
        if open.passes == 0 {
            state.open.remove(&self.name);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use halocline_core::BrickId;

    use super::*;
    use crate::wire::HaloTimes;

    fn subject(brick: u64) -> Subject {
        Subject::Rim { read: 0, brick: BrickId(brick), times: HaloTimes::All }
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_pass_that_has_not_begun_is_withdrawn_and_only_for_a_while() {
        let passes = Passes::default();
        let [begun, queued] = [0, 1].map(|it| passes.open(&subject(it)).unwrap());
        begun.begin(ready(())).await.unwrap();
        assert_eq!([0, 1, 2].map(|it| passes.withdraw(&subject(it))), [false, true, true]);
        assert_eq!(queued.begin(pending::<()>()).await, Err(withdrawn()));

        let opens = || [1, 2].map(|it| passes.open(&subject(it)).is_ok());
        assert_eq!(opens(), [false, false]);
        passes.renew(&subject(1));
        assert_eq!(opens(), [true, false]);
        tokio::time::sleep(timeouts::AVOIDANCE).await;
        assert_eq!(opens(), [true, true]);
    }
}
