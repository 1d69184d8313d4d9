//! How fast bulk replies have lately come from each peer, for all of a node's work together.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

/// In so many seconds, the weight of what has come falls by a factor of e.
const MEMORY: f64 = 1.0;
/// A longer gap in a reply is a peer's silence, and not its link's slowness.
const LONGEST_GAP: Duration = Duration::from_millis(700);
const FORGOTTEN_AFTER: Duration = Duration::from_secs(3);

/// What has lately come from one peer.
#[derive(Clone, Copy, Debug, Default)]
pub struct Inflow {
    /// Bytes a second.
    pub rate: f64,
    /// The part of the time for which a reply had begun to come, and had not ended.
    pub strain: f64,
}

impl Inflow {
    /// The bytes a second that have come between two readings of a `rate`, which were this long apart.
    pub fn rate_between(earlier: f64, later: f64, time: Duration) -> f64 {
        let fading = (-time.as_secs_f64() / MEMORY).exp();
        (later - earlier * fading) / (1.0 - fading)
    }

    fn after(self, time: Duration) -> Self {
        let fading = (-time.as_secs_f64() / MEMORY).exp();
        Self { rate: self.rate * fading, strain: self.strain * fading }
    }
}

/// Each peer's inflow as of its last bytes, by its address.
#[derive(Default)]
pub struct InflowMeter(Mutex<BTreeMap<String, (Inflow, Instant)>>);

impl InflowMeter {
    /// Notes some bytes of a reply, which have been on their way `since` that time.
    pub fn note(&self, from: &str, bytes: usize, since: Instant) {
        let (mut peers, now) = (self.0.lock(), Instant::now());
        let (inflow, noted) = match peers.get_mut(from) {
            Some(known) => known,
            None => peers.entry(from.into()).or_insert((Inflow::default(), since)),
        };
        *inflow = inflow.after(now - *noted);
        inflow.rate += bytes as f64 / MEMORY;
        inflow.strain += (now - since.max(*noted)).min(LONGEST_GAP).as_secs_f64() / MEMORY;
        *noted = now;
    }

    /// The peers from which anything has lately come.
    pub fn inflows(&self) -> BTreeMap<String, Inflow> {
        let mut peers = self.0.lock();
        peers.retain(|_, (_, noted)| noted.elapsed() < FORGOTTEN_AFTER);
        peers.iter().map(|(from, (it, noted))| (from.clone(), it.after(noted.elapsed()))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn replies_that_overlap_count_their_time_once_and_a_quiet_peer_is_forgotten() {
        let (meter, step) = (InflowMeter::default(), Duration::from_millis(10));
        for _ in 0..1000 {
            tokio::time::advance(step).await;
            (0..2).for_each(|_| meter.note("a", 5, Instant::now() - step / 2));
        }
        let Inflow { rate, strain } = meter.inflows()["a"];
        assert!((rate - 1000.0).abs() < 10.0 && (strain - 0.5).abs() < 0.01, "{rate}, {strain}");
        tokio::time::advance(FORGOTTEN_AFTER).await;
        assert!(meter.inflows().is_empty());
    }
}
