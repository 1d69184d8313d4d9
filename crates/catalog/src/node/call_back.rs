//! Testing that other nodes can call this one, by asking the voters to call back.
//!
//! A firewall or a wrong advertised address stops calls in one direction only. One voter's word is
//! enough to pass. It takes three to fail, or all that answer, since two voters may be at fault.
//! Where there are relays, five of those take the voters' part, for a node that has no seat.

use std::{collections::BTreeMap, sync::Arc};

use futures::{StreamExt, stream::FuturesUnordered};
use halocline_core::{NodeId, Peer};
use tokio::time::{Instant, sleep, timeout};

use super::LocalNode;
use crate::{
    config::VOTERS,
    link::Link,
    timeouts,
    wire::{Greeting, Request},
};

const MOST_FAULTY_VOTERS: usize = 2;

/// The nodes to ask, and when each of them last called this node.
#[derive(Default)]
pub(super) struct Callers {
    seats: Vec<Peer>,
    last_calls: BTreeMap<NodeId, Instant>,
}

impl Callers {
    pub fn learn(&mut self, link: &Link, seats: &[Peer]) {
        let mut relays = link.relays_of(link.me.id);
        relays.retain(|relay| *relay != link.me);
        let seats = relays.get(..VOTERS).filter(|_| !seats.contains(&link.me)).unwrap_or(seats);
        if self.seats != seats {
            *self = Self { seats: seats.to_vec(), last_calls: BTreeMap::new() };
        }
    }

    pub fn note_call(&mut self, from: &Peer) {
        if self.seats.contains(from) {
            self.last_calls.insert(from.id, Instant::now());
        }
    }
}

impl LocalNode {
    pub(super) async fn check_calls_periodically(self: Arc<Self>) {
        self.link.registered.wait().await;
        loop {
            let before = self.fitness.borrow().is_callable;
            // If no voter answers, nothing has been learnt.
            let is_callable = self.is_callable(before).await.or(before).unwrap_or(true);
            self.note_fitness(|fitness| fitness.is_callable = Some(is_callable));
            // A random pause spreads out the tests of nodes that started together.
            let (nodes, draw) = (self.link.nodes(), self.link.platform.host.random() % 1000);
            let pause = timeouts::call_check(nodes) * (1000 + draw as u32) / 2000;
            sleep(if is_callable { pause } else { timeouts::heartbeat_interval(nodes) }).await;
        }
    }

    async fn is_callable(&self, before: Option<bool>) -> Option<bool> {
        let leader = self.link.leader().map(|leader| leader.peer);
        let mut voters = self.callers.lock().seats.clone();
        if voters.is_empty() {
            voters.extend(leader.clone());
        }
        voters.retain(|voter| voter.id != self.link.me.id);
        // The leader is asked last, since it has every node's heartbeats to answer.
        let draw = || self.link.platform.host.random();
        voters.sort_by_cached_key(|voter| (Some(voter) == leader.as_ref(), draw()));
        let Some(first) = voters.first() else { return Some(true) };
        let patience = timeouts::grace(self.link.nodes());
        if before == Some(true)
            && timeout(patience, self.is_called_by(first)).await == Ok(Some(true))
        {
            return Some(true);
        }
        let mut answers: FuturesUnordered<_> =
            voters.iter().map(|voter| self.is_called_by(voter)).collect();
        let (mut passed, mut failed) = (0, 0);
        while (passed == 0 || voters.len() - passed > MOST_FAULTY_VOTERS)
            && let Some(answer) = answers.next().await
        {
            passed += usize::from(answer == Some(true));
            failed += usize::from(answer == Some(false));
        }
        (passed + failed > 0).then_some(passed > 0 && failed <= MOST_FAULTY_VOTERS)
    }

    /// Whether a voter can call this node, unless it does not answer. Any call of its own proves
    /// that, so a leader that is slow with the load of calls never fails.
    async fn is_called_by(&self, voter: &Peer) -> Option<bool> {
        let asked = Instant::now();
        let has_called = || {
            let last = self.callers.lock().last_calls.get(&voter.id).copied();
            last.is_some_and(|last| last + 2 * timeouts::FASTEST_HEARTBEAT > asked)
        };
        if has_called() {
            return Some(true);
        }
        let limit = timeouts::call_back(self.link.nodes()) + timeouts::VOTER_MESSAGE;
        let answer = timeout(limit, self.link.send(voter, &Request::CallBack)).await;
        if has_called() { Some(true) } else { answer.ok()?.ok() }
    }

    /// Answers a [`Request::CallBack`]: whether that node is at the address which it gives.
    pub(super) async fn call_back(&self, node: &Peer) -> bool {
        let hello = Request::Hello(self.link.greeting());
        let limit = timeouts::call_back(self.link.nodes());
        let answer = timeout(limit, self.link.send::<Greeting>(node, &hello)).await;
        matches!(answer, Ok(Ok(greeting)) if greeting.from.id == node.id)
    }
}
