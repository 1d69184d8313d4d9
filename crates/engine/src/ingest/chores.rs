//! Work on files that makes no brick, shared among the live nodes.

use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use halocline_core::{Error, ErrorKind, Peer, Result, error};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::{
    ingest::Ingest,
    timeouts,
    wire::{Call, Chore, Perform},
};

/// The chores that each node has in hand, so that its cores, disk and network all have work.
const NODE_CHORES: usize = 4;
/// The nodes that are asked at a time, when all must do the same chore.
const NODES_AT_ONCE: usize = 32;
const ATTEMPTS: usize = 6;
/// The nodes whose storage must fail a chore before that is believed. Two may be at fault.
const OUTAGES: usize = 3;

impl Ingest {
    /// Has each chore done by the least busy node, and gives the results as they come.
    pub fn share_out(
        &self,
        user: &str,
        chores: impl Iterator<Item = Chore> + Send,
    ) -> impl Stream<Item = Result<Bytes>> + Send {
        self.share_calls(calls(user, chores))
    }

    /// The same for other calls that any node can answer.
    pub(crate) fn share_calls<C: Call>(
        &self,
        calls: impl Iterator<Item = C> + Send,
    ) -> impl Stream<Item = Result<C::Reply>> + Send {
        self.share_among(self.live_peers(), calls)
    }

    /// As [`Self::share_out`], but this node does none of the chores unless it is alone.
    pub fn share_out_to_others(
        &self,
        user: &str,
        chores: impl Iterator<Item = Chore> + Send,
    ) -> impl Stream<Item = Result<Bytes>> + Send {
        let mut peers = self.live_peers();
        if peers.len() > 1 {
            peers.retain(|peer| peer.id != self.local.catalog.me().id);
        }
        self.share_among(peers, calls(user, chores))
    }

    fn live_peers(&self) -> Vec<Peer> {
        self.local
            .catalog
            .members()
            .iter()
            .filter(|it| it.alive)
            .map(|it| it.peer.clone())
            .collect()
    }

    fn share_among<C: Call>(
        &self,
        peers: Vec<Peer>,
        calls: impl Iterator<Item = C> + Send,
    ) -> impl Stream<Item = Result<C::Reply>> + Send {
        let mut nodes: Vec<_> = peers.into_iter().map(|peer| (0, peer)).collect();
        let (count, first) = (nodes.len().max(1), self.local.platform.host.random() as usize);
        nodes.rotate_left(first % count);
        let nodes = Arc::new(Mutex::new(nodes));
        let assign = move |call| {
            let nodes = nodes.clone();
            async move { self.assign(call, &nodes).await }
        };
        stream::iter(calls).map(assign).buffer_unordered(NODE_CHORES * count.max(4))
    }

    /// Has every live node do a chore, and gives the first refusal. One that is silent, or that
    /// cannot reach the storage, is passed over.
    pub async fn on_every_node(&self, user: &str, chore: Chore) -> Result<()> {
        let call = &Perform { user: user.to_owned(), chore };
        let ask = |peer: Peer| async move {
            match self.send_chore(&peer, call).await {
                Err(cause) if cause.kind != ErrorKind::Unavailable => Err(cause),
                _ => Ok(()),
            }
        };
        stream::iter(self.live_peers()).map(ask).buffer_unordered(NODES_AT_ONCE).try_collect().await
    }

    async fn send_chore<C: Call>(&self, peer: &Peer, call: &C) -> Result<C::Reply> {
        let reply =
            self.local.peers.while_alive(peer, self.local.peers.send(peer, call.clone(), None));
        let late = |_| error!(Unavailable, "node {} has not answered for minutes", peer.addr);
        // Its list of locations, or its mounts, may differ from the others'.
        let named = |cause: Error| cause.reworded(|it| format!("{it} (on {})", peer.addr));
        timeout(timeouts::CHORE, reply).await.map_err(late).and_then(|it| it.map_err(named))
    }

    async fn assign<C: Call>(
        &self,
        call: C,
        nodes: &Mutex<Vec<(usize, Peer)>>,
    ) -> Result<C::Reply> {
        let mut outcome = Err(error!(Unavailable, "no node is answering"));
        let mut outages = 0;
        for _ in 0..ATTEMPTS {
            let chosen =
                nodes.lock().iter_mut().enumerate().min_by_key(|(_, (load, _))| *load).map(
                    |(index, (load, peer))| {
                        *load += 1;
                        (index, peer.clone())
                    },
                );
            let Some((index, peer)) = chosen else { break };
            outcome = self.send_chore(&peer, &call).await;
            let failure = outcome.as_ref().err().filter(|cause| may_be_local(cause));
            outages += usize::from(failure.is_some_and(|cause| !is_unanswered(cause)));
            if failure.is_none() || outages == OUTAGES {
                nodes.lock()[index].0 -= 1;
                break;
            }
            // A node that has failed seems busy from then on.
            nodes.lock()[index].0 += 2 * NODE_CHORES;
            sleep(timeouts::CHORE_RETRY).await;
        }
        outcome
    }

    pub(crate) async fn perform(&self, Perform { user, chore }: Perform) -> Result<Bytes> {
        let Some((version, region)) = chore.cells else {
            return self.outside.perform(chore.work, Vec::new()).await;
        };
        let _memory = self
            .local
            .memory
            .clients
            .reserve(region.cells() * version.schema.dtype.size() as u64)
            .await;
        let cells = self.reader.read(&user, &version, &region).await?;
        self.local.platform.host.reached("chore.cells_read");
        self.outside.perform(chore.work, cells).await
    }
}

fn calls(
    user: &str,
    chores: impl Iterator<Item = Chore> + Send,
) -> impl Iterator<Item = Perform> + Send {
    chores.map(|chore| Perform { user: user.to_owned(), chore })
}

/// Whether another node may do better. Whatever storage answers is final, and may be due to one node's
/// mounts, as when a file is not there.
fn may_be_local(cause: &Error) -> bool {
    cause.kind == ErrorKind::Unavailable || cause.is_final()
}

/// Whether the node failed, rather than its storage, whose client has tried again already.
fn is_unanswered(cause: &Error) -> bool {
    cause.kind == ErrorKind::Unavailable && cause.is_retryable()
}
