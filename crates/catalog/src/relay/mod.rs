//! What a node does for those that call the leader through it. They choose it in `link::relays`.
//!
//! Heartbeats and writes are passed on one by one. Reads go in [batches], and those whose replies may
//! be cached go once. A relay decides nothing, and uses no lease.

mod batches;

use std::sync::Arc;

use batches::Batches;
use halocline_core::Peer;

use crate::{
    link::Link,
    view::Coalescer,
    wire::{LeaderRequest, Relayed, read::Query},
};

pub(crate) struct Relay {
    link: Arc<Link>,
    batches: Batches,
    probes: Coalescer<(), bool>,
}

impl Relay {
    pub fn new(link: Arc<Link>) -> Self {
        Self { link, batches: Batches::new(), probes: Coalescer::default() }
    }

    pub async fn run(&self) {
        self.batches.run(&self.link).await;
    }

    /// Gets the leader's answer for another node, or for this one.
    pub async fn ask(&self, from: Peer, request: LeaderRequest) -> Relayed {
        let answer = match request {
            // Only holdings depend on who asks.
            LeaderRequest::Read(query) if !matches!(query, Query::Holdings(_)) => {
                self.batches.read(query).await
            }
            request => self.link.forward(from, request).await,
        };
        Relayed { leader: self.link.leader(), answer }
    }

    /// Answers a [`Request::ProbeRelay`](crate::wire::Request::ProbeRelay).
    pub async fn reaches_leader(&self) -> bool {
        let probe = self.probes.share((), async { Ok(self.link.hears_leader().await) });
        probe.await == Ok(true)
    }
}
