//! The queue of reads at the leader, which keeps their replies from filling its link.
//!
//! Reads are answered in *rounds*. A round begins when the voters confirm that this node leads, and
//! answers reads that came before that, until their replies reach a budget. The next confirmation
//! leaves by the same link as those replies, so it waits for them, and its delay sets the next
//! budget. Raft, heartbeats and writes thus never find more than one round's replies ahead of them.

use std::{
    sync::atomic::{AtomicU64, Ordering::SeqCst},
    time::Duration,
};

use bytes::Bytes;
use tokio::{
    sync::Mutex,
    time::{Instant, timeout},
};

use crate::{timeouts, wire::Refusal};

/// The least budget takes 33 ms at 1 Mbit/s.
const LEAST_BYTES: usize = 4 << 10;
const MOST_BYTES: usize = 4 << 20;
/// About what the envelope, TLS and TCP add to a reply.
const WRAPPING_BYTES: usize = 200;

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
        let no_quorum = || Refusal::retry("its leader cannot reach enough voters");
        let too_early = self.begun.load(SeqCst);
        let mut round = self.latest.lock().await;
        if round.number <= too_early || round.spent >= round.budget {
            let (number, began) = (self.begun.fetch_add(1, SeqCst) + 1, Instant::now());
            let is_confirmed = timeout(timeouts::READ_ROUND, confirm).await == Ok(true);
            round.follow(number, began, is_confirmed);
        }
        if !round.is_confirmed {
            return Err(no_quorum());
        }
        let Ok(reply) = timeout(timeouts::READ_ROUND, read).await else {
            round.is_confirmed = false;
            return Err(no_quorum());
        };
        round.spent += WRAPPING_BYTES + reply.as_ref().map_or(0, Bytes::len);
        reply
    }
}

impl Round {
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
        *self = Self { number, is_confirmed, began, budget, spent: 0, quickest };
    }
}
