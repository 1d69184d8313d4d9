//! The nodes that have kept an import waiting.
//!
//! A node whose mount has stalled still answers pings. Without this, each request to it would wait
//! in full before another node was asked.

use std::{collections::BTreeSet, time::Duration};

use halocline_core::{NodeId, Peer};
use parking_lot::Mutex;
use tokio::time::Instant;

/// The nodes that were asked first, when an answer then came late.
#[derive(Default)]
pub struct Laggards(Mutex<BTreeSet<NodeId>>);

impl Laggards {
    /// Runs `ask` with the laggards last among `peers`. It turns from one to the next after `max_wait`.
    pub async fn last<F: Future>(
        &self,
        mut peers: Vec<Peer>,
        max_wait: Duration,
        ask: impl FnOnce(Vec<Peer>) -> F,
    ) -> F::Output {
        peers.sort_by_cached_key(|peer| self.0.lock().contains(&peer.id));
        let (first, start) = (peers.first().map(|peer| peer.id), Instant::now());
        let answer = ask(peers).await;
        self.0.lock().extend(first.filter(|_| start.elapsed() >= max_wait));
        answer
    }
}
