//! How late everything is, so that an overloaded cluster waits longer instead of trying harder.
//!
//! Pings, hedges and substitutes get around one slow node. When all are slow they only add load. So
//! their timeouts stretch with the time that several different peers have just taken over a ping.

use std::{collections::VecDeque, time::Duration};

use halocline_core::NodeId;
use tokio::time::Instant;

/// This many peers can be slow or silent through faults of their own.
pub const LONE_FAULTS: usize = 3;
/// The peers whose last round trips are remembered.
const PEERS: usize = 16;
/// The longest round trip that the plain timeouts allow for.
const PROMPT: Duration = Duration::from_millis(100);
const MOST_STRETCH: u32 = 16;
/// A round trip counts for this many times its length, which outlasts the pause between pings.
const MEMORY: u32 = 10;

struct Trip {
    peer: NodeId,
    took: Duration,
    expires: Instant,
}

#[derive(Default)]
pub struct Lag {
    trips: VecDeque<Trip>,
}

impl Lag {
    /// Notes how long a peer took over a ping that it has just answered.
    pub fn note(&mut self, peer: NodeId, took: Duration) {
        let took = took.min(MOST_STRETCH * PROMPT);
        self.trips.retain(|trip| trip.peer != peer);
        self.trips.truncate(PEERS - 1);
        self.trips.push_front(Trip { peer, took, expires: Instant::now() + MEMORY * took });
    }

    /// What a timeout should be at present.
    pub fn stretch(&self, plain: Duration) -> Duration {
        let now = Instant::now();
        let slow = self.trips.iter().filter(|trip| trip.took > PROMPT && trip.expires > now);
        let mut slow: Vec<_> = slow.map(|trip| trip.took).collect();
        slow.sort_unstable();
        let shared = slow.iter().nth_back(LONE_FAULTS);
        shared.map_or(plain, |took| plain.mul_f64(took.div_duration_f64(PROMPT)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn after(trips: impl IntoIterator<Item = (u64, Duration)>) -> Lag {
        let mut lag = Lag::default();
        trips.into_iter().for_each(|(peer, took)| lag.note(NodeId(peer), took));
        lag
    }

    #[tokio::test(start_paused = true)]
    async fn a_few_slow_peers_stretch_nothing() {
        assert_eq!(after((0..100).map(|ping| (ping % 3, SECOND))).stretch(SECOND), SECOND);
    }

    #[tokio::test(start_paused = true)]
    async fn many_slow_peers_stretch_timeouts_within_a_bound() {
        let slow = |took| after((0..4).map(move |peer| (peer, took)));
        assert_eq!(slow(5 * PROMPT).stretch(SECOND), 5 * SECOND);
        assert_eq!(slow(60 * SECOND).stretch(SECOND), MOST_STRETCH * SECOND);
    }

    #[tokio::test(start_paused = true)]
    async fn prompt_answers_or_time_end_the_stretch() {
        let slow = (0..4).map(|peer| (peer, SECOND));
        let recovered = after(slow.clone().chain((4..20).map(|peer| (peer, PROMPT))));
        assert_eq!(recovered.stretch(SECOND), SECOND);
        let forgotten = after(slow);
        tokio::time::sleep(MEMORY * SECOND).await;
        assert_eq!(forgotten.stretch(SECOND), SECOND);
    }
}
