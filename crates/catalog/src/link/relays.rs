//! Choosing the relay through which this node calls the leader.
//!
//! In a large cluster only the voters and a fixed number of *relays* have connections to the leader.
//! Nobody appoints them: each node takes the first live members of its own list that have no seat,
//! and ranks those by a hash. Any node relays for whoever asks, so lists need not agree, and a relay
//! holds nothing that another would need to take its place.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use halocline_core::{Digest, NodeId, Peer};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, timeout, timeout_at},
};

use super::{Link, greetings::gather};
use crate::{
    Member, timeouts,
    wire::{Greeting, Request},
};

/// Of so many relays, one is sound.
const ENOUGH: usize = 3;
/// How many more are tried if none of those answers, as when a rack is lost.
const SPARES: usize = 5;

#[derive(Default)]
pub(super) struct Relays {
    known: Mutex<Known>,
    /// The relay in use, unless this node calls the leader itself.
    pub chosen: watch::Sender<Option<Peer>>,
    /// Notified when a call through that relay has failed or is late.
    pub doubted: Notify,
}

/// The nodes that have connections to the leader. A small cluster has no relays.
#[derive(Default)]
struct Known {
    relays: Vec<Peer>,
    seats: Vec<Peer>,
}

impl Link {
    /// Works out the relays from the leader's latest word. One that was chosen after a failure is
    /// kept for as long as the failed one still ranks first.
    pub fn learn_relays(&self, members: &[Member], seats: &[Peer]) {
        let is_crowd = members.len() > seats.len() + self.config.relays;
        let can_relay =
            |it: &&Member| it.alive && it.sanction.is_none() && !seats.contains(&it.peer);
        let count = if is_crowd { self.config.relays } else { 0 };
        let relays = members.iter().filter(can_relay).take(count).map(|it| it.peer.clone());
        let before = self.relays_of(self.me.id);
        *self.relays.known.lock() = Known { relays: relays.collect(), seats: seats.to_vec() };
        let ranked = self.relays_of(self.me.id);
        self.relays.chosen.send_if_modified(|chosen| {
            let is_kept = |it: &&Peer| before.first() == ranked.first() && ranked.contains(it);
            let next = chosen.as_ref().filter(is_kept).or(ranked.first());
            let next = next.filter(|_| !seats.contains(&self.me)).cloned();
            std::mem::replace(chosen, next.clone()) != next
        });
    }

    /// The relays, in the order in which a node prefers them. A relay prefers itself.
    pub fn relays_of(&self, node: NodeId) -> Vec<Peer> {
        let mut relays = self.relays.known.lock().relays.clone();
        relays.sort_by_cached_key(|relay| (relay.id != node, Digest::of_value(&(node, relay.id))));
        relays
    }

    /// Changes to another relay whenever the chosen one is doubted with reason.
    pub async fn keep_relay(self: Arc<Self>) {
        loop {
            self.relays.doubted.notified().await;
            let Some(present) = self.relays.chosen.borrow().clone() else { continue };
            let next = self.find_relay(&present).await;
            let is_still_chosen = self.relays.chosen.borrow().as_ref() == Some(&present);
            if is_still_chosen && next.as_ref() != Some(&present) {
                let to = next.as_ref().map(|relay| &relay.addr);
                tracing::info!(from = present.addr, ?to, "changing relays");
                self.relays.chosen.send_replace(next);
            }
            sleep(timeouts::RELAY_LATE).await;
        }
    }

    /// A relay that reaches the leader, or else one that is at least alive, since the fault is then
    /// most likely the leader's. With neither, this node must look for the leader itself.
    async fn find_relay(&self, present: &Peer) -> Option<Peer> {
        let probe = |relay: Peer| async move {
            (self.send::<bool>(&relay, &Request::ProbeRelay).await.ok(), relay)
        };
        let asked = Instant::now();
        let answer = timeout(timeouts::RELAY_LATE, probe(present.clone())).await;
        let is_busy = self.platform.network.last_heard(&present.addr) > Some(asked);
        let mut alive = match answer {
            Ok((Some(true), relay)) => return Some(relay),
            Err(_) if is_busy => return Some(present.clone()),
            Ok((Some(false), relay)) => Some(relay),
            _ => None,
        };
        let mut others = self.relays_of(self.me.id).into_iter().filter(|it| it != present);
        let mut probes = FuturesUnordered::new();
        let last_wait = timeouts::grace(self.nodes()) / 4;
        for (count, wait) in [(ENOUGH - 1, timeouts::RELAY_LATE), (SPARES, last_wait)] {
            probes.extend(others.by_ref().take(count).map(probe));
            let end = Instant::now() + wait;
            while let Ok(Some((reaches_leader, relay))) = timeout_at(end, probes.next()).await {
                match reaches_leader {
                    Some(true) => return Some(relay),
                    Some(false) => alive = alive.or(Some(relay)),
                    None => {}
                }
            }
            if alive.is_some() {
                break;
            }
        }
        let patience = timeouts::REQUEST + timeouts::heartbeat_interval(self.nodes());
        alive.filter(|_| self.callers.was_answered_within(patience))
    }

    /// Whether the leader answers this node directly, and promptly.
    pub async fn hears_leader(&self) -> bool {
        let (Some(leader), asked) = (self.leader(), Instant::now()) else { return false };
        let greeting = timeout(timeouts::RELAY_PROBE, self.greet(leader.peer.addr.clone())).await;
        match greeting {
            Ok(greeting) => greeting.is_some_and(|it| it.from == leader.peer),
            Err(_) => self.platform.network.last_heard(&leader.peer.addr) > Some(asked),
        }
    }

    /// Greets a member as the leader must: through that member's relays, if it has any.
    pub async fn greet_member(&self, member: Peer) -> Option<Greeting> {
        let relays = self.relays_of(member.id);
        let has_seat = self.relays.known.lock().seats.contains(&member);
        if has_seat || relays.first().is_none_or(|first| *first == member) {
            return self.greet(member.addr).await;
        }
        let request = &Request::Greet { addr: member.addr, greeting: self.greeting() };
        let through = |(relay, delay): (Peer, Duration)| async move {
            sleep(delay).await;
            timeout(2 * timeouts::GREETING, self.send(&relay, request)).await.ok()?.ok()?
        };
        let delays = (0..ENOUGH as u32).map(|place| place * timeouts::RELAY_LATE);
        let tries: FuturesUnordered<_> = relays.into_iter().zip(delays).map(through).collect();
        let greeting: Greeting = tries.filter_map(std::future::ready).next().await?;
        self.hear(&greeting);
        self.is_colleague(&greeting).then_some(greeting)
    }

    /// The greetings of those members that answer [`greet_member`](Self::greet_member).
    pub async fn greet_members(&self, members: Vec<Peer>) -> Vec<Greeting> {
        gather(members, |member| self.greet_member(member)).await
    }
}
