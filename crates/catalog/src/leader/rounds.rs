//! The queue of reads at the leader, which keeps their replies from filling its link.
//!
//! Reads are answered in *rounds*. A round begins when the voters confirm that this node leads, and
//! answers reads that came before that, until their replies reach a budget. The next confirmation
//! leaves by the same link as those replies, so it waits for them, and its delay sets the next
//! budget. Raft, heartbeats and writes thus never find more than one round's replies ahead of them.
//!
//! A round in which many relays took part is made to last longer. Their batches then grow and do not
//! multiply, so the leader's work stays bounded however many nodes read.

use std::{
    sync::atomic::{AtomicU64, Ordering::SeqCst},
    time::Duration,
};

use bytes::Bytes;
use tokio::{
    sync::{Mutex, MutexGuard},
    time::{Instant, sleep_until, timeout},
};

use crate::{timeouts, wire::Refusal};

/// The least budget takes 33 ms at 1 Mbit/s.
const LEAST_BYTES: usize = 4 << 10;
const MOST_BYTES: usize = 4 << 20;
/// About what the envelope, TLS and TCP add to a reply.
const WRAPPING_BYTES: usize = 200;
/// So many batches do not lengthen a round, so that a few clients never wait.
const FREE_BATCHES: u32 = 2;

#[derive(Default)]
pub(super) struct Rounds {
    begun: AtomicU64,
    /// Reads wait for this lock in the order in which they came.
    latest: Mutex<Round>,
}

struct Round {
    number: u64,
    is_confirmed: bool,
    began: Instant,
    budget: usize,
    spent: usize,
    batches: u32,
    /// What a confirmation takes with few replies ahead of it. Distance and other work decide that.
    quickest: Duration,
}

impl Default for Round {
    fn default() -> Self {
        Self {
            number: 0,
            is_confirmed: false,
            began: Instant::now(),
            budget: LEAST_BYTES,
            spent: 0,
            batches: 0,
            quickest: Duration::MAX,
        }
    }
}

impl Rounds {
    /// Runs `read` after a confirmation that began after this call did. It runs `confirm` if no
    /// other call's will do. While confirmations fail, every waiting read is refused.
    pub async fn answer(
        &self,
        confirm: impl Future<Output = bool>,
        read: impl Future<Output = Result<Bytes, Refusal>>,
    ) -> Result<Bytes, Refusal> {
        self.join(confirm).await?.run(read).await
    }

    /// The same for a relay's batch. It answers at least one read, and as many as the budget allows.
    pub async fn answer_batch<F: Future<Output = Result<Bytes, Refusal>>>(
        &self,
        confirm: impl Future<Output = bool>,
        queries: Vec<Bytes>,
        read: impl Fn(Bytes) -> F,
    ) -> Result<Vec<Result<Bytes, Refusal>>, Refusal> {
        let (mut round, mut answers) = (self.join(confirm).await?, Vec::new());
        round.batches += 1;
        for query in queries {
            answers.push(round.run(read(query)).await);
            if !round.is_confirmed || round.spent >= round.budget {
                break;
            }
        }
        Ok(answers)
    }

    async fn join(
        &self,
        confirm: impl Future<Output = bool>,
    ) -> Result<MutexGuard<'_, Round>, Refusal> {
        let too_early = self.begun.load(SeqCst);
        let mut round = self.latest.lock().await;
        if round.number <= too_early || round.spent >= round.budget {
            let due =
                round.began + round.batches.saturating_sub(FREE_BATCHES) * timeouts::BATCH_GAP;
            if Instant::now() < due {
                sleep_until(due).await;
            }
            let (number, began) = (self.begun.fetch_add(1, SeqCst) + 1, Instant::now());
            let is_confirmed = timeout(timeouts::READ_ROUND, confirm).await == Ok(true);
            round.follow(number, began, is_confirmed);
        }
        if round.is_confirmed { Ok(round) } else { Err(no_quorum()) }
    }
}

fn no_quorum() -> Refusal {
    Refusal::retry("its leader cannot reach enough voters")
}

impl Round {
    async fn run(
        &mut self,
        read: impl Future<Output = Result<Bytes, Refusal>>,
    ) -> Result<Bytes, Refusal> {
        let Ok(reply) = timeout(timeouts::READ_ROUND, read).await else {
            self.is_confirmed = false;
            return Err(no_quorum());
        };
        self.spent += WRAPPING_BYTES + reply.as_ref().map_or(0, Bytes::len);
        reply
    }

    fn follow(&mut self, number: u64, began: Instant, is_confirmed: bool) {
        let took = began.elapsed();
        let was_light = self.budget == LEAST_BYTES && self.spent < 3 * LEAST_BYTES;
        let quickest = if was_light { took } else { self.quickest.min(took) };
        let room = timeouts::ROUND_DELAY.div_duration_f64(took - quickest);
        let budget = if began > self.began + timeouts::READ_ROUND {
            // The link may have changed since it was last measured.
            LEAST_BYTES
        } else if room < 1.0 || self.spent >= self.budget {
            (self.budget as f64 * room.sqrt().min(2.0)) as usize
        } else {
            self.budget
        };
        let budget = budget.clamp(LEAST_BYTES, MOST_BYTES);
        *self = Self { number, is_confirmed, began, budget, spent: 0, batches: 0, quickest };
    }
}
