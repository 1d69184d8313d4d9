//! Greetings, by which a node learns of its cluster, its leader and the others' addresses.

use std::{collections::BTreeSet, sync::atomic::Ordering::Relaxed};

use futures::{StreamExt, stream};
use halocline_core::{Peer, Result};
use tokio::time::timeout;

use super::{Link, envelope};
use crate::{
    config::VOTERS,
    timeouts,
    wire::{Greeting, Leader, Request},
};

const GREETINGS_AT_ONCE: usize = 256;
const MOST_ADDRESSES: usize = 10_000;

impl Link {
    /// Every address that this node has been given or has learnt, other than its own.
    pub fn addresses(&self) -> BTreeSet<String> {
        let memory = self.memory.lock();
        let all = memory.addresses.iter().chain(&memory.voters).chain(&self.config.seeds);
        all.filter(|addr| **addr != self.me.addr).cloned().collect()
    }

    /// Replaces the addresses that this node has learnt with those of the current members.
    pub fn learn_members(&self, addresses: BTreeSet<String>) {
        self.memory.lock().addresses = addresses;
        self.reported_nodes.store(0, Relaxed);
    }

    /// About how many nodes there are. One that is still joining goes by what others say.
    pub fn nodes(&self) -> usize {
        self.memory.lock().addresses.len().max(self.reported_nodes.load(Relaxed))
    }

    pub fn greeting(&self) -> Greeting {
        let (standing, leader) = (self.standing(), self.leader());
        let memory = self.memory.lock();
        let mut contacts = memory.voters.clone();
        if contacts.len() < VOTERS {
            // After a power cut during the founding, each voter must find five nodes.
            contacts.extend_from_slice(&self.config.seeds);
            // A restore at new addresses must find every node, and only the seeds know them all.
            let most = if standing.hold.is_some() { MOST_ADDRESSES } else { 2 * VOTERS };
            contacts.extend(memory.addresses.iter().take(most).cloned());
        }
        // Voters that have moved may know of nobody but the seeds.
        if leader.is_none() {
            contacts.extend(self.seated_colleagues.lock().iter().cloned());
        }
        Greeting {
            from: self.me.clone(),
            attempt: self.attempt.load(Relaxed),
            cluster: self.cluster.get().copied(),
            founder: self.founder.initialized(),
            may_found: self.may_found.load(Relaxed),
            registered: self.registered.initialized(),
            has_formed: self.has_formed.load(Relaxed),
            seated: *self.seated.borrow(),
            leader,
            contacts,
            nodes: memory.addresses.len(),
            seen: memory.seen,
            voters: memory.voters.len(),
            standing,
        }
    }

    /// Takes in the cluster, the leader and the addresses that a greeting tells of.
    pub fn hear(&self, greeting: &Greeting) {
        // A history without a leader may be one that a restore is about to undo.
        let may_invite = |leader: &Leader| greeting.has_formed || leader.peer == greeting.from;
        let is_offer =
            greeting.standing.hold.is_none() && greeting.leader.as_ref().is_some_and(may_invite);
        match (self.cluster.get(), greeting.cluster) {
            (Some(&mine), Some(theirs)) if mine == theirs => {
                self.hear_standing(greeting);
                if self.is_colleague(greeting) {
                    self.strangers.lock().remove(&greeting.from.addr);
                    self.note_whereabouts(&greeting.from);
                    if greeting.seated && self.leader().is_none() {
                        self.seated_colleagues.lock().insert(greeting.from.addr.clone());
                    }
                    greeting.leader.iter().for_each(|leader| self.follow(leader.clone()));
                } else if greeting.standing.lineage != self.standing().lineage {
                    return;
                }
            }
            (Some(_), Some(_)) => {
                return self.note_stranger(&greeting.from.addr, "the two were founded apart");
            }
            (None, Some(theirs)) if is_offer && self.offered.set(theirs).is_ok() => {
                self.standing.send_replace(greeting.standing.clone());
            }
            _ => {}
        }
        self.reported_nodes.fetch_max(greeting.nodes, Relaxed);
        let mut memory = self.memory.lock();
        if memory.voters.is_empty() && greeting.leader.is_some() {
            memory.voters.clone_from(&greeting.contacts);
        }
        if memory.addresses.len() < MOST_ADDRESSES {
            memory.addresses.extend(greeting.contacts.iter().chain([&greeting.from.addr]).cloned());
        }
    }

    /// Whether a greeting is from a node that takes part in the same catalog as this one.
    pub(super) fn is_colleague(&self, Greeting { cluster, standing, .. }: &Greeting) -> bool {
        let own = self.standing.borrow();
        let is_same = cluster.as_ref() == self.cluster.get() && own.lineage == standing.lineage;
        is_same && own.hold.is_none() && standing.hold.is_none()
    }

    /// Exchanges greetings with whoever is at an address. A node that has a hold or another history
    /// counts as silent.
    pub async fn greet(&self, addr: String) -> Option<Greeting> {
        let is_new = |it: &Greeting| it.cluster.is_none() || !self.cluster.initialized();
        self.greet_one(addr).await.filter(|it| is_new(it) || self.is_colleague(it))
    }

    async fn greet_one(&self, addr: String) -> Option<Greeting> {
        let is_first_seed = self.config.seeds.first() == Some(&addr);
        let greeting = self.say_hello(addr, self.greeting()).await?;
        // The first seed may be another address of this same node.
        if greeting.from.id == self.me.id && is_first_seed {
            self.founder.set(()).ok();
        }
        self.hear(&greeting);
        Some(greeting)
    }

    /// Delivers a greeting, which may be another node's, and does not take in the answer.
    pub async fn say_hello(&self, addr: String, greeting: Greeting) -> Option<Greeting> {
        let hello = envelope(&greeting.from.clone(), &Request::Hello(greeting));
        timeout(timeouts::GREETING, self.exchange(&addr, hello)).await.ok()?.ok()
    }

    /// A node's answer to a [`Request::RollCall`], or none if that is late.
    pub async fn call_roll(&self, node: &Peer) -> Result<Option<bool>> {
        let answer = timeout(timeouts::ROLL_CALL, self.send(node, &Request::RollCall)).await;
        Ok(answer.ok().transpose()?)
    }

    pub async fn greet_all(&self, addresses: BTreeSet<String>) -> Vec<Greeting> {
        gather(addresses, |addr| self.greet(addr)).await
    }

    /// As [`greet_all`](Self::greet_all), but with every answer.
    pub async fn greet_anyone(&self, addresses: BTreeSet<String>) -> Vec<Greeting> {
        gather(addresses, |addr| self.greet_one(addr)).await
    }
}

/// The greetings of those of these nodes that answer.
pub(super) async fn gather<T, F: Future<Output = Option<Greeting>>>(
    nodes: impl IntoIterator<Item = T>,
    greet: impl FnMut(T) -> F,
) -> Vec<Greeting> {
    let greetings = stream::iter(nodes).map(greet).buffer_unordered(GREETINGS_AT_ONCE);
    greetings.filter_map(std::future::ready).collect().await
}
