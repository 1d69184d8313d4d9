//! Checking what a node works out before a job exists, such as the job's program.
//!
//! Every replica uses the one program that is recorded, so comparing their bricks cannot show that a
//! constant in it is wrong. The node therefore puts the same question to two witnesses, and compares
//! the hashes of their answers. The decoding of a tile is put to the same kind of vote.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use futures::{
    TryFutureExt,
    future::{BoxFuture, ready},
};
use halocline_catalog::{Catalog, Member};
use halocline_core::{DType, Digest, NodeId, Peer, Result, ensure, error};
use halocline_kernels::tile;
use halocline_store::Buffer;
use parking_lot::Mutex;

use crate::{
    crosscheck::{Canvass, Outcome, Panel, vote::QUORUM},
    local::{Peers, errand},
    timeouts,
    wire::{GetDigest, Presence, Query, StoredTile, Suspects, Vote},
};

/// The nodes that may be asked one question. Four settle any dispute, and the rest allow for nodes
/// that have failed without the catalog knowing yet.
const MOST_ASKED: usize = 6;

type Answerer = Box<dyn Fn(Bytes) -> BoxFuture<'static, Result<Digest>> + Send + Sync>;

/// Asks other nodes to repeat this node's work, and repeats theirs.
#[derive(Clone)]
pub struct Witnesses {
    catalog: Catalog,
    peers: Peers,
    answerer: Arc<OnceLock<Answerer>>,
    /// The last nodes to vote are asked first, since their connections are open and their caches warm.
    latest: Arc<Mutex<Vec<NodeId>>>,
}

impl Witnesses {
    pub(crate) fn new(catalog: Catalog, peers: Peers) -> Self {
        Self { catalog, peers, answerer: Arc::default(), latest: Arc::default() }
    }

    /// Sets how this node answers other nodes' questions. Only the first call has any effect.
    pub fn answer_with(
        &self,
        answerer: impl Fn(Bytes) -> BoxFuture<'static, Result<Digest>> + Send + Sync + 'static,
    ) {
        self.answerer.get_or_init(|| Box::new(answerer));
    }

    pub(crate) async fn answer(&self, GetDigest { question }: GetDigest) -> Result<Vote> {
        let hash = self.work_out(question).await?;
        Ok(Vote { hash, presence: Presence::here(&self.catalog)? })
    }

    async fn work_out(&self, question: Query) -> Result<Digest> {
        let me = self.catalog.me();
        let request = match question {
            Query::Request(request) => request,
            Query::Tile { dtype, shape, encoded } => {
                return Ok(decoded_hash(dtype, &shape, &encoded));
            }
        };
        let answerer = self
            .answerer
            .get()
            .ok_or_else(|| error!(Unavailable, "node {} is starting", me.addr))?;
        answerer(request).await
    }

    /// Gives the value that `own` works out, once a quorum has found the same hash for `question`.
    ///
    /// It is `Unavailable` otherwise, so that a client tries another node. Outvoted nodes are
    /// reported to the catalog. A witness may take `max_wait` before another is asked too, and
    /// `what` names the value in messages.
    pub async fn confirm<T>(
        &self,
        what: &str,
        question: Bytes,
        max_wait: Duration,
        own: impl Future<Output = Result<(T, Digest)>>,
    ) -> Result<T> {
        self.vote(what, Query::Request(question), max_wait, own).await
    }

    /// Puts a tile that has failed its checksum here to a vote. Decoding packed cells is
    /// arithmetic, so a node that miscalculates takes sound copies for damaged, and would never get
    /// as far as a vote on a brick. Bytes that really are damaged give every node the same cells.
    pub(crate) async fn check_decoding(&self, dtype: DType, tile: StoredTile) {
        // A node that is named already would lose the same vote at each try of its repair.
        let is_named = |it: &Member| it.peer == *self.catalog.me() && it.sanction.is_some();
        if self.catalog.members().iter().any(is_named) {
            return;
        }
        let (shape, encoded) = (tile.region.shape(), tile.cells.encoded);
        let own = decoded_hash(dtype, &shape, &encoded);
        if own != tile.cells.hash {
            let (tile, own) = (Query::Tile { dtype, shape, encoded }, ready(Ok(((), own))));
            // The read has failed either way, and the vote reports whoever loses it.
            drop(self.vote("a tile's cells", tile, timeouts::SLOW_READ, own).await);
        }
    }

    async fn vote<T>(
        &self,
        what: &str,
        question: Query,
        max_wait: Duration,
        own: impl Future<Output = Result<(T, Digest)>>,
    ) -> Result<T> {
        if self.catalog.copies() == 1 {
            return Ok(own.await?.0);
        }
        let (me, members, call) =
            (self.catalog.me(), self.members().await?, GetDigest { question });
        let suspects: Suspects =
            members.iter().filter_map(|it| Some((it.peer.id, it.sanction?))).collect();
        let (Self { catalog, peers, .. }, account) = (self, &errand(0));
        let panel = &Others { peers, nodes: self.choose(&members), call };
        let canvass = Canvass { catalog, peers, account, suspects: &suspects, panel, max_wait };
        let own = own.map_ok(|(value, hash)| ((value, hash), hash));
        let ((value, hash), Outcome { ballot, agreed }) = canvass.hold(own).await?;
        *self.latest.lock() = ballot.nodes().collect();
        let Some(agreed) = agreed else {
            let message = format!("nodes differ on {what}, and no majority settled it");
            tracing::error!(nodes = ?Vec::from_iter(ballot.nodes()), "{message}");
            return Err(error!(Unavailable, "{message}; check their hardware"));
        };
        // A witness reads a request by another path. If this node finds what the others did when it
        // takes that path, the request is ambiguous, and must not be able to get it named.
        if agreed != hash && self.work_out(panel.call.question.clone()).await? == agreed {
            return Err(error!(Unavailable, "node {} has worked out {what} in two ways", me.addr));
        }
        let outvoted = ballot.dissenters(agreed);
        if !outvoted.is_empty() {
            tracing::error!(?outvoted, "nodes differ on {what}");
            self.catalog.name_suspects(outvoted).await?;
        }
        ensure!(agreed == hash, Unavailable, "node {} has miscalculated {what}", me.addr);
        Ok(value)
    }

    /// A node that has just started may not have heard of the others yet.
    async fn members(&self) -> Result<Arc<Vec<Member>>> {
        let members = self.catalog.members();
        if members.iter().filter(|member| member.alive).nth(2).is_none() {
            self.catalog.fresh_members().await
        } else {
            Ok(members)
        }
    }

    /// The other nodes, in order of preference. Each node starts after itself, to share the work.
    fn choose(&self, members: &[Member]) -> Vec<Peer> {
        let (me, latest) = (self.catalog.me().id, self.latest.lock().clone());
        let mut others: Vec<_> = members.iter().filter(|it| it.peer.id != me).collect();
        others.sort_by_key(|Member { peer, alive, sanction, .. }| {
            (!alive, sanction.is_some(), !latest.contains(&peer.id), peer.id < me)
        });
        others.into_iter().take(MOST_ASKED).map(|it| it.peer.clone()).collect()
    }
}

/// The nodes that may be asked a question which any node can answer.
struct Others<'a> {
    peers: &'a Peers,
    nodes: Vec<Peer>,
    call: GetDigest,
}

impl Panel for Others<'_> {
    fn witnesses(&self) -> Vec<Peer> {
        self.nodes.clone()
    }

    /// Two nodes that are all that is left after a recovery can run no job, but must serve reads.
    fn quorum(&self) -> usize {
        (self.nodes.len() + 1).clamp(2, QUORUM)
    }

    fn ask(&self, node: Peer, _: bool) -> BoxFuture<'_, Result<Option<Vote>>> {
        Box::pin(async move { Ok(Some(self.peers.call(&node, &self.call, None).await?)) })
    }
}

/// The hash of the cells that some stored bytes give. All malformed tiles have the same.
fn decoded_hash(dtype: DType, shape: &[u64], encoded: &[u8]) -> Digest {
    let mut cells = Buffer::new(shape.iter().product::<u64>() as usize * dtype.size());
    tile::decode(dtype, shape, encoded, &mut cells)
        .map_or(Digest::default(), |()| tile::hash(&cells))
}
