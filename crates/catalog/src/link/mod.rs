//! A node's link to the rest of the cluster: its identity, whom it knows, and calls to them.

mod asking;
mod calls;
mod generation;
mod identity;
mod proxy;

mod route;

use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use bytes::Bytes;
use futures::{StreamExt, stream};
use halocline_core::{Error, NodeId, Peer, Result, error};
use halocline_platform::{Channel, Platform};
use identity::Identity;
pub(crate) use identity::Memory;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::{
    sync::{Notify, SetOnce, watch},
    time::{Instant, timeout},
};

use crate::{
    Config,
    codec::{decode, encode},
    config::{Cluster, VOTERS},
    raft::{Position, generation_of},
    timeouts,
    wire::{Envelope, Greeting, Leader, Recipient, Refusal, Reply, Request},
};

const GREETINGS_AT_ONCE: usize = 256;
const MOST_ADDRESSES: usize = 10_000;

pub(crate) struct Link {
    pub platform: Platform,
    pub config: Config,
    pub me: Peer,
    /// The cluster that this node belongs to, once that is on its disk.
    pub cluster: SetOnce<Cluster>,
    /// The first cluster that an empty node hears of.
    pub offered: SetOnce<Cluster>,
    /// Set once this node knows that it is the first of the seeds.
    pub founder: SetOnce<()>,
    /// Set once the catalog knows that this node has started.
    pub registered: SetOnce<()>,
    pub memory: Mutex<Memory>,
    /// The largest size of the cluster that any greeting has reported since this node last got the
    /// list of members.
    reported_nodes: AtomicUsize,
    saved: tokio::sync::Mutex<Memory>,
    /// Whether this node has a log, or is to have one.
    pub seated: watch::Sender<bool>,
    /// Why this node cannot join or vote, for the errors that callers see.
    trouble: Mutex<Option<Error>>,
    /// Woken when the leader wants a heartbeat at once.
    pub heartbeat_wanted: Notify,
    /// A copy of [`Memory::generation`] that can be waited on.
    generation: watch::Sender<u64>,
    leader: watch::Sender<Option<Leader>>,
    /// The previous leader, and when this node heard that it had been replaced.
    deposed: Mutex<Option<(NodeId, Instant)>>,
    /// The address of the proxy that passes requests to the leader, while the direct link is
    /// broken.
    proxy: watch::Sender<Option<String>>,
    /// Notified when a request finds the leader missing or slow, which starts a search for the
    /// leader.
    search_wanted: Notify,
    callers: asking::Callers,
}

impl Link {
    pub async fn open(platform: Platform, config: Config) -> Result<Self> {
        let (Identity { node, cluster }, memory) = identity::load(&platform).await?;
        cluster.map_or(Ok(()), |cluster| cluster.check(&config))?;
        let founder = config.seeds.first().is_none_or(|seed| *seed == config.advertise);
        Ok(Self {
            me: Peer { id: node, addr: config.advertise.clone() },
            platform,
            config,
            cluster: SetOnce::new_with(cluster),
            offered: SetOnce::new(),
            founder: SetOnce::new_with(founder.then_some(())),
            registered: SetOnce::new(),
            generation: watch::Sender::new(memory.generation),
            saved: memory.clone().into(),
            memory: Mutex::new(memory),
            reported_nodes: AtomicUsize::new(0),
            seated: watch::Sender::default(),
            trouble: Mutex::default(),
            heartbeat_wanted: Notify::new(),
            leader: watch::Sender::default(),
            deposed: Mutex::default(),
            proxy: watch::Sender::default(),
            search_wanted: Notify::new(),
            callers: asking::Callers::default(),
        })
    }

    /// Makes this node part of a cluster, for good.
    pub async fn join(&self, cluster: Cluster) -> Result<()> {
        Identity { node: self.me.id, cluster: Some(cluster) }.save(&self.platform).await?;
        self.cluster.set(cluster).expect("a node joins once");
        self.clear_trouble();
        Ok(())
    }

    /// Logs a problem once, and puts it in the errors that callers get until it is cleared.
    pub fn report(&self, trouble: Error) {
        if self.trouble.lock().replace(trouble.clone()).as_ref() != Some(&trouble) {
            tracing::warn!("{trouble}");
        }
    }

    pub fn clear_trouble(&self) {
        *self.trouble.lock() = None;
    }

    /// The error for a call that ran out of time.
    pub fn unavailable(&self, cause: &str) -> Error {
        match &*self.trouble.lock() {
            Some(trouble) => error!(Unavailable, "{trouble}"),
            None => error!(
                Unavailable,
                "the catalog is not answering ({cause}); check that its nodes are up"
            ),
        }
    }

    pub fn note_commit(&self, position: Option<Position>) {
        self.hear_generation(position.map_or(0, |it| generation_of(it.leader_id.term)));
        let seen = &mut self.memory.lock().seen;
        *seen = position.max(*seen);
    }

    /// Saves this node's memory, unless it is just as it was last saved.
    pub async fn save_memory(&self) -> Result<()> {
        let mut saved = self.saved.lock().await;
        if self.cluster.initialized() && *self.memory.lock() != *saved {
            let memory = self.memory.lock().clone();
            memory.clone().save(&self.platform).await?;
            *saved = memory;
        }
        Ok(())
    }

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
        let memory = self.memory.lock();
        let mut contacts = memory.voters.clone();
        if contacts.len() < VOTERS {
            // After a power cut during the founding, each voter must find five nodes.
            contacts.extend_from_slice(&self.config.seeds);
            contacts.extend(memory.addresses.iter().take(2 * VOTERS).cloned());
        }
        Greeting {
            from: self.me.clone(),
            cluster: self.cluster.get().copied(),
            founder: self.founder.initialized(),
            registered: self.registered.initialized(),
            seated: *self.seated.borrow(),
            leader: self.leader(),
            contacts,
            nodes: memory.addresses.len(),
            seen: memory.seen,
            generation: memory.generation,
        }
    }

    /// Takes in the cluster, the leader and the addresses that a greeting tells of.
    pub fn hear(&self, greeting: &Greeting) {
        match (self.cluster.get(), greeting.cluster) {
            (Some(&mine), Some(theirs)) if mine == theirs => {
                self.hear_generation(greeting.generation);
                greeting.leader.iter().for_each(|leader| self.follow(leader.clone()));
            }
            (Some(_), Some(_)) => return,
            (None, Some(theirs)) => drop(self.offered.set(theirs)),
            (_, None) => {}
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

    /// Exchanges greetings with whoever is at an address.
    pub async fn greet(&self, addr: String) -> Option<Greeting> {
        let hello = self.seal(None, &Request::Hello(self.greeting()));
        let greeting: Greeting =
            timeout(timeouts::GREETING, self.exchange(&addr, hello)).await.ok()?.ok()?;
        // The first seed may be another address of this same node.
        if greeting.from.id == self.me.id && self.config.seeds.first() == Some(&addr) {
            self.founder.set(()).ok();
        }
        self.hear(&greeting);
        Some(greeting)
    }

    pub async fn greet_all(&self, addresses: BTreeSet<String>) -> Vec<Greeting> {
        let greetings = stream::iter(addresses).map(|addr| self.greet(addr));
        let greetings: Vec<_> = greetings.buffer_unordered(GREETINGS_AT_ONCE).collect().await;
        greetings.into_iter().flatten().collect()
    }

    /// Calls one node, which answers only if it is the one meant. There is no deadline.
    pub async fn send<T: DeserializeOwned>(
        &self,
        to: &Peer,
        request: &Request,
    ) -> Result<T, Refusal> {
        let cluster = self.cluster.wait().await;
        self.exchange(
            &to.addr,
            self.seal(Some(Recipient { cluster: cluster.id, node: to.id }), request),
        )
        .await
    }

    fn seal(&self, to: Option<Recipient>, request: &Request) -> Bytes {
        encode(&Envelope { from: self.me.clone(), to, request })
    }

    async fn exchange<T: DeserializeOwned>(
        &self,
        addr: &str,
        request: Bytes,
    ) -> Result<T, Refusal> {
        let reply = self.platform.network.call(addr, Channel::Catalog, request).await;
        let reply: Reply = reply.and_then(|reply| decode(&reply)).map_err(Refusal::retry)?;
        self.note_commit(reply.seen);
        Ok(decode(&reply.body?)?)
    }
}
