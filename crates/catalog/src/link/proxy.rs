//! Reaching the leader through a proxy, when the direct link to it is broken.
//!
//! A leader needs only two other voters, so it can stay leader while healthy nodes cannot reach it.
//! Those nodes send their requests through one other node that can.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use halocline_core::Peer;
use halocline_platform::{Channel, MESSAGE_BYTES};
use tokio::{
    select,
    time::{Instant, sleep, timeout},
};

use super::{Link, envelope};
use crate::{
    codec::decode,
    timeouts,
    wire::{Greeting, Refusal, Request},
};

impl Link {
    pub fn uses_proxy(&self) -> bool {
        self.proxy.borrow().is_some()
    }

    /// Passes another node's envelope to the leader, which answers only if it is the one meant.
    pub async fn pass_to_leader(&self, envelope: Bytes) -> Result<Bytes, Refusal> {
        let leader = self.leader().ok_or_else(|| Refusal::retry("it has no leader"))?;
        let reply = self.platform.network.call(&leader.peer.addr, Channel::Catalog, envelope);
        // The reply may have any size.
        let carrying = self.platform.network.carrying(&leader.peer.addr, MESSAGE_BYTES);
        select! {
            biased;
            reply = reply => reply.map_err(Refusal::retry),
            () = sleep(timeouts::REQUEST).then(|()| carrying) => Err(Refusal::retry("its leader is silent")),
        }
    }

    /// Calls the leader through the node at `via`, or else directly.
    pub(super) async fn send_via(
        &self,
        from: &Peer,
        via: Option<&str>,
        leader: &Peer,
        request: &Request,
    ) -> Result<Bytes, Refusal> {
        let inner = self.envelope_for(from, leader.id, request).await?;
        let Some(via) = via else { return self.exchange_bytes(&leader.addr, inner).await };
        self.exchange_bytes(via, envelope(&self.me, &Request::Proxy(inner))).await
    }

    /// Uses a proxy for as long as the direct link is broken and some proxy works.
    pub(super) async fn keep_proxy(self: Arc<Self>) {
        while let Some(leader) = self.leader() {
            let via = self.find_proxy(&leader.peer).await;
            if self.leader() == Some(leader) && *self.proxy.borrow() != via {
                tracing::info!(?via, "changing the way to the catalog's leader");
                self.proxy.send_replace(via);
            }
            if !self.uses_proxy() {
                return;
            }
            sleep(timeouts::grace(self.nodes())).await;
        }
    }

    async fn find_proxy(&self, leader: &Peer) -> Option<String> {
        let (present, asked) = (self.proxy.borrow().clone(), Instant::now());
        if self.reaches_leader(None, leader).await {
            return None;
        }
        // The direct link is only slow if other things have come over it meanwhile.
        let heard = self.platform.network.last_heard(&leader.addr);
        if present.is_none() && heard.is_some_and(|at| at > asked + timeouts::RAFT_HEARTBEAT) {
            return None;
        }
        // Changing the proxy restarts every request, so a proxy that works is kept.
        if present.is_some() && self.reaches_leader(present.as_deref(), leader).await {
            return present;
        }
        let others = self.contacts().into_iter().filter(|addr| *addr != leader.addr);
        let probe =
            |addr: String| async { self.reaches_leader(Some(&addr), leader).await.then_some(addr) };
        let probes: FuturesUnordered<_> = others.map(probe).collect();
        probes.filter_map(std::future::ready).next().await
    }

    async fn reaches_leader(&self, via: Option<&str>, leader: &Peer) -> bool {
        let hello = Request::Hello(self.greeting());
        // The limit is generous, so that a leader that is only busy is not probed through proxies
        // as well.
        let answer = self.send_via(&self.me, via, leader, &hello);
        let Ok(Ok(answer)) = timeout(timeouts::grace(self.nodes()), answer).await else {
            return false;
        };
        // A twin of the leader answers its own calls, and needs a proxy to be told what it is.
        let is_own = |it: &Greeting| !it.registered && it.attempt == self.attempt.load(Relaxed);
        decode::<Greeting>(&answer).is_ok_and(|it| it.from.id == leader.id && !is_own(&it))
    }
}
