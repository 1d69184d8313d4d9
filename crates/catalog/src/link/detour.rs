//! A way round a broken link to the leader.
//!
//! A leader needs only two other voters, so it can keep its office while healthy nodes cannot
//! reach it. Those pass their calls through a node that can, in one hop.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use halocline_core::Peer;
use halocline_platform::Channel;
use serde::de::DeserializeOwned;
use tokio::time::{sleep, timeout};

use super::Link;
use crate::{
    timeouts,
    wire::{Greeting, Recipient, Refusal, Request},
};

impl Link {
    pub fn is_relayed(&self) -> bool {
        self.detour.borrow().is_some()
    }

    /// Passes another node's envelope to the leader, which answers only if it is the one meant.
    pub async fn relay(&self, envelope: Bytes) -> Result<Bytes, Refusal> {
        let leader = self.leader().ok_or_else(|| Refusal::retry("it has no leader"))?;
        let reply = self.platform.network.call(&leader.peer.addr, Channel::Catalog, envelope);
        timeout(timeouts::REQUEST, reply).await.map_err(Refusal::retry)?.map_err(Refusal::retry)
    }

    /// Calls the leader through the node at `via`, or else directly.
    pub(super) async fn send_via<T: DeserializeOwned>(
        &self,
        via: Option<&str>,
        leader: &Peer,
        request: &Request,
    ) -> Result<T, Refusal> {
        let Some(via) = via else { return self.send(leader, request).await };
        let to = Recipient { cluster: self.cluster.wait().await.id, node: leader.id };
        let envelope = self.seal(Some(to), request);
        self.exchange(via, self.seal(None, &Request::Relay(envelope))).await
    }

    /// Keeps a detour for as long as one is both needed and to be had.
    pub(super) async fn keep_detour(self: Arc<Self>) {
        while let Some(leader) = self.leader() {
            let via = self.find_detour(&leader.peer).await;
            if self.leader() == Some(leader) && *self.detour.borrow() != via {
                tracing::info!(?via, "changing the way to the catalog's leader");
                self.detour.send_replace(via);
            }
            if !self.is_relayed() {
                return;
            }
            sleep(timeouts::grace(self.nodes())).await;
        }
    }

    async fn find_detour(&self, leader: &Peer) -> Option<String> {
        let present = self.detour.borrow().clone();
        if self.is_way(None, leader).await {
            return None;
        }
        // A change of way restarts every call, so one that works is kept.
        if present.is_some() && self.is_way(present.as_deref(), leader).await {
            return present;
        }
        let others = self.contacts().into_iter().filter(|addr| *addr != leader.addr);
        let probe = |addr: String| async { self.is_way(Some(&addr), leader).await.then_some(addr) };
        let probes: FuturesUnordered<_> = others.map(probe).collect();
        probes.filter_map(std::future::ready).next().await
    }

    async fn is_way(&self, via: Option<&str>, leader: &Peer) -> bool {
        let hello = Request::Hello(self.greeting());
        // A leader that is only busy must not be probed through others as well.
        let answer =
            timeout(timeouts::grace(self.nodes()), self.send_via::<Greeting>(via, leader, &hello))
                .await;
        matches!(answer, Ok(Ok(greeting)) if greeting.from.id == leader.id)
    }
}
