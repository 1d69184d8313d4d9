//! Getting a pass's tiles, each stretch from this node's disk or from another voter's shelf.

use std::{iter::repeat, sync::Arc};

use bytes::Bytes;
use futures::{
    FutureExt, StreamExt,
    stream::{self, BoxStream},
};
use halocline_core::{Digest, NodeId, Peer, StageId};
use halocline_platform::Account;
use halocline_store::{Brick, Stretch};
use tokio::time::{Instant, sleep};

use crate::{
    local::{LocalNode, Sharing},
    timeouts,
    wire::{AwaitStretch, Call, ClaimStretch, STRETCH_BYTES, StretchName, TakeStretch},
};

/// The stretches that are on their way to a pass at once.
const STRETCHES_AHEAD: usize = 12;
/// The most that it is handed at a time, so that a turn on a core is not cut short.
const STRETCHES_AT_HAND: usize = 3;

/// The nodes that hold a brick and are making the same pass over it. This node is one of them.
pub struct Voters {
    local: LocalNode,
    stage: StageId,
    /// In the same order on each of them.
    nodes: Vec<Peer>,
    account: Account,
}

impl Voters {
    /// None if this work's reading is not to be shared.
    pub fn new(
        local: &LocalNode,
        stage: StageId,
        nodes: Vec<Peer>,
        account: &Account,
    ) -> Option<Arc<Self>> {
        let has_company = nodes.len() > 1 && nodes.contains(local.me());
        (has_company && local.settings.sharing.covers(account.priority())).then(|| {
            Arc::new(Self { local: local.clone(), stage, nodes, account: account.clone() })
        })
    }

    /// Whether to share the reading of this brick. It blocks.
    pub fn should_share(&self, brick: &Brick) -> bool {
        self.local.settings.sharing == Sharing::Always
            || self.local.shared_reading.is_useful(&self.local.store, self.stage, brick)
    }

    /// Streams the stored forms of these tiles, with their numbers, and says how much memory that
    /// will take. They are unchecked, and any that could not be had are empty. Nothing is done until
    /// the stream is polled.
    pub fn stream(
        self: Arc<Self>,
        (brick, hash): (&Brick, Digest),
        positions: impl Iterator<Item = Vec<u64>>,
    ) -> (BoxStream<'static, Vec<(u64, Bytes)>>, u64) {
        let stretches = brick.stretches(positions, STRETCH_BYTES);
        let (count, largest) = (stretches.len(), stretches.iter().map(Stretch::memory_bytes).max());
        let memory = count.min(STRETCHES_AHEAD + STRETCHES_AT_HAND) as u64 * largest.unwrap_or(0);
        let mut start = None;
        let begin = move |(index, stretch)| {
            let (began, busy_before) =
                *start.get_or_insert_with(|| (Instant::now(), self.local.store.busy_time()));
            let voters = self.clone();
            // A task of its own goes on, and gives its turns back, while the pass is busy.
            let (getting, tiles) = async move {
                let tiles = voters.numbered(hash, stretch).await;
                let busy = voters.local.store.busy_time().saturating_sub(busy_before);
                if index + 1 == count && count > STRETCHES_AHEAD && 2 * busy < began.elapsed() {
                    voters.local.shared_reading.note_idle_disk();
                }
                tiles
            }
            .remote_handle();
            tokio::spawn(getting);
            tiles
        };
        let arriving = stream::iter(stretches).enumerate().map(begin).buffered(STRETCHES_AHEAD);
        (arriving.ready_chunks(STRETCHES_AT_HAND).map(|it| it.concat()).boxed(), memory)
    }

    async fn numbered(&self, brick: Digest, stretch: Stretch) -> Vec<(u64, Bytes)> {
        let numbers = stretch.numbers();
        let name = StretchName { stage: self.stage, tiles: Digest::of_value(&(brick, &numbers)) };
        let tiles = self.get(name, stretch).await.unwrap_or_default();
        numbers.into_iter().zip(tiles.into_iter().chain(repeat(Bytes::new()))).collect()
    }

    async fn get(&self, name: StretchName, stretch: Stretch) -> Option<Vec<Bytes>> {
        let (shared, takers) = (&self.local.shared_reading, self.nodes.len() - 1);
        if let Some(tiles) = shared.shelf.wait_for(name).await {
            return Some(tiles);
        }
        let mut failed = None;
        for _ in 0..self.nodes.len() {
            let disk_turn = shared.disk_turns.acquire().await;
            // A taker may hear that this node is the reader before this node does.
            let promise = shared.shelf.promise(name, stretch.memory_bytes(), takers);
            let Some(reader) = self.earlier_reader(name, failed).await else {
                let tiles = self.read(stretch).await?;
                promise.send_replace(Some(tiles.clone()));
                return Some(tiles);
            };
            shared.shelf.withdraw(name);
            drop((promise, disk_turn));

            // Whichever of the disk and the link has room first gets the work.
            let link_turn = async {
                self.ask(reader, AwaitStretch { name }).await.filter(|&is_there| is_there)?;
                shared.link_turns.acquire().await.ok()
            };
            let link_turn = tokio::select! {
                biased;
                spare_time = self.local.store.spare_time() => {
                    let reading = self.read(stretch);
                    drop(spare_time);
                    return reading.await;
                }
                link_turn = link_turn => link_turn,
            };
            if link_turn.is_some()
                && let Some(Some(tiles)) = self.ask(reader, TakeStretch { name }).await
            {
                return Some(tiles);
            }
            failed = Some(reader.id);
        }
        self.read(stretch).await
    }

    /// Queues a read of this node's disk at once. It goes ahead of the job's writes.
    fn read(&self, stretch: Stretch) -> impl Future<Output = Option<Vec<Bytes>>> + use<> {
        let share = self.account.share.with(self.account.priority().awaited());
        self.local.store.at_disk(share, stretch.memory_bytes(), move || stretch.read().ok())
    }

    /// Claims a stretch. Gives the voter that has claimed it already, unless that one has `failed`.
    async fn earlier_reader(&self, name: StretchName, failed: Option<NodeId>) -> Option<&Peer> {
        let (me, count) = (self.local.me(), self.nodes.len());
        let mut in_turn = self.nodes.iter().cycle().skip(name.tiles.number() as usize % count);
        let referee = in_turn.find(|&node| node == me || self.answers(node))?;
        let claim = ClaimStretch { name, claimant: me.id, failed };
        let reader = match referee == me {
            true => self.local.shared_reading.reader_of(claim),
            false => self.ask(referee, claim).await?,
        };
        self.nodes.iter().find(|&node| node.id == reader && node != me && self.answers(node))
    }

    fn answers(&self, peer: &Peer) -> bool {
        !self.local.peers.is_silent(peer, timeouts::HEDGE_SILENCE)
    }

    /// Asks once, and soon gives up, since this node's own disk will do instead.
    async fn ask<C: Call>(&self, peer: &Peer, call: C) -> Option<C::Reply> {
        let peers = &self.local.peers;
        tokio::select! {
            biased;
            reply = peers.send(peer, call, Some(&self.account)) => reply.ok(),
            () = peers.silence(peer, timeouts::HEDGE_SILENCE) => None,
            () = sleep(timeouts::SLOW_READ) => None,
        }
    }
}
