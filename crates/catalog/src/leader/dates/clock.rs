//! The catalog's clock during one term.
//!
//! It follows the leader's monotonic clock, which may leap or race. So it is never let run far
//! ahead of the time that most voters have seen pass. A wrong clock can then only make things
//! expire late.

use std::collections::BTreeMap;

use halocline_core::NodeId;
use tokio::time::Instant;

/// How far the clock may be ahead of the voters. It covers several heartbeats.
const SLACK_MS: u64 = 5000;

pub(crate) struct Clock {
    now_ms: u64,
    /// When the term began, and how much of the time since has been accounted for.
    began: Instant,
    counted_ms: u64,
    /// The time that a majority of the voters vouch for.
    vouched_ms: u64,
    voters: BTreeMap<NodeId, Witness>,
}

/// The clock as one voter would have it, going by the steps between its dates.
struct Witness {
    clock_ms: u64,
    date_ms: u64,
}

impl Clock {
    pub fn new(first_ms: u64) -> Self {
        let (began, voters) = (Instant::now(), BTreeMap::new());
        Self { now_ms: first_ms, began, counted_ms: 0, vouched_ms: first_ms, voters }
    }

    pub fn now_ms(&mut self) -> u64 {
        let elapsed_ms = self.began.elapsed().as_millis() as u64;
        let step_ms = elapsed_ms - std::mem::replace(&mut self.counted_ms, elapsed_ms);
        self.now_ms = (self.now_ms + step_ms).min(self.vouched_ms + SLACK_MS);
        self.now_ms
    }

    /// Takes in the date on a node, which counts if it is one of the `voters`.
    pub fn hear(&mut self, node: NodeId, date_ms: u64, voters: &[NodeId]) {
        let now_ms = self.now_ms();
        let witness = self.voters.entry(node).or_insert(Witness { clock_ms: now_ms, date_ms });
        // A date that is set back loses one step. One that leaps ahead cannot be saved up.
        let step_ms = date_ms.saturating_sub(std::mem::replace(&mut witness.date_ms, date_ms));
        witness.clock_ms = witness.clock_ms.saturating_add(step_ms).min(now_ms + SLACK_MS);
        self.voters.retain(|node, _| voters.contains(node));
        let mut clocks = Vec::from_iter(self.voters.values().map(|witness| witness.clock_ms));
        clocks.sort_unstable();
        if let Some(&agreed_ms) = clocks.iter().rev().nth(voters.len() / 2) {
            self.vouched_ms = self.vouched_ms.max(agreed_ms);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::advance;

    use super::*;

    /// The clock after an hour in which, each second, the leader's monotonic clock and the five
    /// voters' dates move by these numbers of seconds.
    async fn after_an_hour(leader: impl Fn(u64) -> u64, dates: [i64; 5]) -> u64 {
        let (mut clock, voters) = (Clock::new(0), [0, 1, 2, 3, 4].map(NodeId));
        for second in 0..3600 {
            advance(Duration::from_secs(leader(second))).await;
            for (voter, pace) in voters.into_iter().zip(dates) {
                let date_ms = (1u64 << 41).saturating_add_signed(1000 * pace * second as i64);
                clock.hear(voter, date_ms, &voters);
            }
        }
        clock.now_ms() / 1000
    }

    #[tokio::test(start_paused = true)]
    async fn no_two_wrong_clocks_move_the_catalogs() {
        let leap = |second| if second == 9 { 8 * 86_400 } else { 1 };
        let seconds = [
            after_an_hour(|_| 1, [1; 5]).await,
            after_an_hour(leap, [1; 5]).await,
            after_an_hour(|_| 100, [100, 100, 1, 1, 1]).await,
            after_an_hour(|_| 1, [0, -50, 1, 1, 1]).await,
        ];
        assert!(seconds.iter().all(|it| (3600..3615).contains(it)), "{seconds:?}");
    }
}
