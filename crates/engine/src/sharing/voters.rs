//! The nodes that make the same pass over a brick, and this node's calls to the others.

use std::sync::Arc;

use bytes::Bytes;
use futures::stream::BoxStream;
use halocline_core::{Digest, NodeId, Peer};
use halocline_platform::Account;
use halocline_store::{Brick, Contents};
use tokio::time::sleep;

use super::{Scheduler, agenda::Pass, need::Need};
use crate::{
    local::{LocalNode, Sharing},
    timeouts,
    wire::{
        AwaitStretch, Call, ClaimStretch, FindStretch, STRETCH_BYTES, StretchName, TakeStretch,
    },
};

pub struct Voters {
    pub(super) local: LocalNode,
    scheduler: Scheduler,
    /// In the same order on each of them. This node is one.
    nodes: Vec<Peer>,
    /// The brick's place in the lineup.
    pub(super) place: Option<(usize, u32)>,
    pub(super) account: Account,
}

impl Voters {
    /// None if this work reads for itself, without the scheduler.
    pub fn new(
        scheduler: &Scheduler,
        nodes: Vec<Peer>,
        place: Option<(usize, u32)>,
        account: &Account,
    ) -> Option<Arc<Self>> {
        let (local, scheduler) = (scheduler.local.clone(), scheduler.clone());
        let has_company = nodes.len() > 1 && nodes.contains(local.me());
        let is_covered = local.settings.sharing.covers(account.priority());
        (has_company && is_covered)
            .then(|| Arc::new(Self { local, scheduler, nodes, place, account: account.clone() }))
    }

    /// Whether to share the reading of this brick. It blocks.
    pub fn should_share(&self, brick: &Brick) -> bool {
        self.local.settings.sharing == Sharing::Always || self.scheduler.was_cold(brick)
    }

    /// Whether sharing is worth its cost just now.
    pub fn pays(&self) -> bool {
        self.scheduler.pays()
    }

    /// Streams the stored forms of these tiles, with their numbers, and says how much memory that
    /// will take once the stream is polled. They are unchecked, and any that could not be had are empty.
    /// The stream ends early if sharing ceases to [pay](Self::pays).
    pub fn stream(
        self: Arc<Self>,
        (brick, hash): (&Brick, Digest),
        positions: impl Iterator<Item = Vec<u64>>,
    ) -> (BoxStream<'static, Vec<(u64, Bytes)>>, u64) {
        let numbers = Vec::from_iter(positions.map(|it| brick.contents().number(&it) as u64));
        let need = |(numbers, turn): (&[u64], usize)| {
            let name = StretchName::new(self.scheduler.stage, hash, numbers);
            Need::new(self.clone(), name, turn, numbers.into(), brick.stretch(numbers))
        };
        let turns = hash.number() as usize % self.nodes.len()..;
        let needs = numbers.chunks(stretch_length(brick.contents())).zip(turns).map(need);
        let disk = self.local.store.disk_of(brick);
        let pass = Pass::new(needs.collect(), disk, brick.is_worth_preloading(&numbers));
        let memory = pass.memory_bytes();
        (self.scheduler.announce(&self, pass), memory)
    }

    /// How many of them there are besides this node.
    pub(super) fn others(&self) -> usize {
        self.nodes.len() - 1
    }

    /// Whether the stretch with this turn is dealt to this node.
    pub(super) fn is_own(&self, turn: usize) -> bool {
        self.in_turn(turn).next().is_none_or(|node| node.id == self.local.me().id)
    }

    /// The referee of the stretch with this turn. None if that is this node.
    pub(super) fn referee(&self, turn: usize) -> Option<NodeId> {
        let mut others = self.in_turn(turn).take_while(|&node| node != self.local.me());
        others.find(|&node| self.answers(node)).map(|node| node.id)
    }

    /// Those that are not known to be slow, from the one whose turn it is.
    fn in_turn(&self, turn: usize) -> impl Iterator<Item = &Peer> {
        let (before, from) = self.nodes.split_at(turn % self.nodes.len());
        from.iter().chain(before).filter(|node| !self.local.peers.is_slow(node.id))
    }

    pub(super) async fn claim(&self, referee: NodeId, claim: ClaimStretch) -> NodeId {
        self.ask(referee, claim).await.unwrap_or(self.local.me().id)
    }

    /// Waits, perhaps for ever, until a stretch has a reader. If that is the referee, it has read it too.
    pub(super) async fn find(&self, referee: Option<NodeId>, call: FindStretch) -> Option<NodeId> {
        let Some(referee) = referee else {
            return self.local.shared_reading.claims.reader(call.name, call.failed).await;
        };
        self.local.peers.send(self.peer(referee)?, call, Some(&self.account)).await.ok()?
    }

    pub(super) async fn has_read(&self, reader: NodeId, name: StretchName) -> bool {
        self.ask(reader, AwaitStretch { name }).await == Some(true)
    }

    pub(super) async fn take(&self, reader: NodeId, name: StretchName) -> Option<Vec<Bytes>> {
        let mut take = self.scheduler.thrift.begin_take();
        let tiles = self.ask(reader, TakeStretch { name }).await??;
        take.bytes = tiles.iter().map(|tile| tile.len() as u64).sum();
        Some(tiles)
    }

    fn peer(&self, id: NodeId) -> Option<&Peer> {
        self.nodes
            .iter()
            .find(|&node| node.id == id && node != self.local.me() && self.answers(node))
    }

    fn answers(&self, peer: &Peer) -> bool {
        !self.local.peers.is_silent(peer, timeouts::HEDGE_SILENCE)
    }

    /// Asks once, and soon gives up, since this node's own disk will do instead.
    async fn ask<C: Call>(&self, node: NodeId, call: C) -> Option<C::Reply> {
        let (peers, peer) = (&self.local.peers, self.peer(node)?);
        tokio::select! {
            biased;
            reply = peers.send(peer, call, Some(&self.account)) => reply.ok(),
            () = peers.silence(peer, timeouts::HEDGE_SILENCE) => None,
            () = sleep(timeouts::SLOW_READ) => None,
        }
    }
}

/// The tiles in a stretch. It does not depend on how any copy is compressed.
fn stretch_length(Contents { dtype, tiling, .. }: &Contents) -> usize {
    (STRETCH_BYTES / (tiling.largest_tile() * dtype.size() as u64)).clamp(1, 1024) as usize
}
