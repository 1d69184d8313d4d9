//! Handing out calls that any node can answer, so that two faulty nodes cost only time.

use std::{collections::BTreeMap, sync::Arc};

use futures::{
    Stream, StreamExt,
    stream::{self, FuturesUnordered},
};
use halocline_catalog::{Member, Sanction};
use halocline_core::{Error, ErrorKind, NodeId, Peer, Result, error};
use halocline_platform::MESSAGE_BYTES;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::{local::LocalNode, timeouts, wire::Call};

/// The calls that each node has in hand, so that its cores, disk and network all have work.
const NODE_CALLS: usize = 4;
/// The nodes that are asked at a time, when all must answer the same call.
const NODES_AT_ONCE: usize = 32;
const ATTEMPTS: usize = 6;
/// The nodes that must fail in the same way before the storage is blamed. Two may be faulty.
const WITNESSES: usize = 3;

/// The live nodes, as they share one piece of work. It remembers which of them have failed at it.
#[derive(Clone)]
pub struct Crew {
    local: LocalNode,
    /// Decides among nodes that are equally busy.
    first: usize,
    loads: Arc<Mutex<BTreeMap<NodeId, usize>>>,
}

impl Crew {
    pub fn new(local: &LocalNode) -> Self {
        let first = local.platform.host.random() as usize;
        Self { local: local.clone(), first, loads: Arc::default() }
    }

    /// The live nodes, without those that are set aside or are `besides`, unless that leaves none.
    fn peers(&self, besides: &[NodeId]) -> Vec<Peer> {
        let members = self.local.catalog.members();
        let live = || members.iter().filter(|it| it.alive);
        let rank =
            |it: &Member| (it.sanction == Some(Sanction::SetAside), besides.contains(&it.peer.id));
        let best = live().map(rank).min();
        live().filter(|it| Some(rank(it)) == best).map(|it| it.peer.clone()).collect()
    }

    /// The number of its nodes.
    pub fn size(&self) -> usize {
        self.peers(&[]).len()
    }

    /// How many calls at a time keep all of them busy.
    pub fn width(&self) -> usize {
        NODE_CALLS * self.size().max(4)
    }

    /// Puts a call to every node, and gives the answers as they come.
    pub fn ask_all<C: Call>(&self, call: C) -> impl Stream<Item = Result<C::Reply>> + Send {
        let ask = move |peer| self.send(peer, call.clone());
        stream::iter(self.peers(&[])).map(ask).buffer_unordered(NODES_AT_ONCE)
    }

    async fn send<C: Call>(&self, peer: Peer, call: C) -> Result<C::Reply> {
        let reply = self.local.peers.while_alive(&peer, self.repeat_if_lost(&peer, call));
        let late = |_| error!(Unavailable, "node {} has not answered for minutes", peer.addr);
        // Its list of locations, or its mounts, may differ from the others'.
        let named = |cause: Error| cause.reworded(|it| format!("{it} (on {})", peer.addr));
        timeout(timeouts::CHORE, reply).await.map_err(late).and_then(|it| it.map_err(named))
    }

    /// Sends a call again at doubling intervals, but not while the network shows that it is not lost,
    /// since that would add load to storage that is merely slow.
    async fn repeat_if_lost<C: Call>(&self, peer: &Peer, call: C) -> Result<C::Reply> {
        let (mut sent, mut interval) = (FuturesUnordered::new(), timeouts::CHORE_RESEND);
        loop {
            sent.push(self.local.peers.send(peer, call.clone(), None));
            let overdue = async {
                sleep(interval).await;
                self.local.platform.network.carrying(&peer.addr, MESSAGE_BYTES).await;
            };
            tokio::select! {
                biased;
                Some(reply) = sent.next() => return reply,
                () = overdue => {}
            }
            interval *= 2;
        }
    }

    /// Has the least busy node answer a call, and others if it fails. Says which one answered.
    pub async fn assign<C: Call>(&self, call: C, besides: &[NodeId]) -> Result<(NodeId, C::Reply)> {
        let (mut refusals, mut silence) = (BTreeMap::<NodeId, Error>::new(), None);
        for _ in 0..ATTEMPTS {
            let Some(peer) = self.choose(besides, &refusals) else { break };
            let (node, answer) = (peer.id, self.send(peer, call.clone()).await);
            self.loads.lock().entry(node).and_modify(|load| *load -= 1);
            match answer {
                Ok(reply) => {
                    refusals.into_keys().for_each(|node| self.shun(node));
                    return Ok((node, reply));
                }
                // Whatever storage answers is final, and may be due to one node's mounts.
                Err(cause) if cause.is_final() => {
                    let alike = refusals.values().filter(|it| it.kind == cause.kind);
                    if alike.count() + 1 == WITNESSES {
                        return Err(cause);
                    }
                    refusals.insert(node, cause);
                }
                Err(cause) if cause.kind == ErrorKind::Unavailable => {
                    self.shun(node);
                    silence = Some(cause);
                    sleep(timeouts::CHORE_RETRY).await;
                }
                Err(cause) => return Err(cause),
            }
        }
        Err(self.unconfirmed(refusals.into_values().collect(), silence, besides))
    }

    fn choose(&self, besides: &[NodeId], refusals: &BTreeMap<NodeId, Error>) -> Option<Peer> {
        let mut peers = self.peers(besides);
        let first = self.first % peers.len().max(1);
        peers.rotate_left(first);
        peers.retain(|it| !refusals.contains_key(&it.id));
        let mut loads = self.loads.lock();
        let peer = peers.into_iter().min_by_key(|it| loads.get(&it.id).copied().unwrap_or(0))?;
        *loads.entry(peer.id).or_default() += 1;
        Some(peer)
    }

    /// A node that has failed seems busy from then on.
    pub fn shun(&self, node: NodeId) {
        *self.loads.lock().entry(node).or_default() += 2 * NODE_CALLS;
    }

    /// The error of a call that too few nodes have refused alike. A file is not called damaged on
    /// their word if another node could have looked.
    fn unconfirmed(&self, all: Vec<Error>, silence: Option<Error>, besides: &[NodeId]) -> Error {
        let count = |kind| all.iter().filter(|it| it.kind == kind).count();
        let likeliest =
            all.iter().max_by_key(|it| (count(it.kind), it.kind != ErrorKind::Unavailable));
        let others = self.local.catalog.members().len().saturating_sub(besides.len());
        match likeliest {
            Some(it) if it.kind == ErrorKind::Corrupt && count(it.kind) < others => {
                error!(Unavailable, "too few nodes could look, to confirm that {it}")
            }
            Some(refusal) => refusal.clone(),
            None => silence.unwrap_or_else(|| error!(Unavailable, "no node is answering")),
        }
    }
}
