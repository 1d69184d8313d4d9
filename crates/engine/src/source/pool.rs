//! One reading, or one rebuilding, for voters that lack a copy of their source and have no relay.
//!
//! Every voter works out the same *supplier* for a stretch: a node that stores it, or else a *proxy*,
//! which rebuilds it. The supplier gets it for whoever asks first, and leaves it on its shelf for the
//! others. Nobody waits for another voter, so one that comes too late only has it read again.
//!
//! Rebuilding takes in a whole stripe's bytes, so a shard's stretches are dealt out among many proxies.
//!
//! None of this can change an answer. Tiles are checked when they are decoded, and a voter that gets
//! nothing here asks for them as any reader would.

use std::sync::Arc;

use bytes::Bytes;
use halocline_core::{Digest, Peer, Result, ensure, error};
use halocline_platform::Account;
use halocline_store::Reach;

use super::{Run, Source, stretches::Stretches};
use crate::{
    local::LocalNode,
    timeouts,
    wire::{Errand, GetPooled, Named, Relayed, RunId, STRETCH_BYTES, StretchName},
};

/// The nodes that rebuild one shard. Each must fetch the index of every row.
const PROXIES: usize = 12;
const OPEN_BRICKS: usize = 32;

/// A run's part in that, on this node.
pub struct Pool {
    local: LocalNode,
    run: RunId,
    /// The run's nodes, in the same order on each of them.
    nodes: Vec<Peer>,
    stretches: Stretches,
    account: Account,
}

impl Pool {
    pub fn new(
        local: &LocalNode,
        run: RunId,
        nodes: &[Peer],
        bricks_a_node: u64,
        account: &Account,
    ) -> Self {
        let stretches = Stretches::new(local, OPEN_BRICKS, bricks_a_node, account);
        Self { local: local.clone(), run, nodes: nodes.into(), stretches, account: account.clone() }
    }

    /// A stretch's stored tiles, unchecked. None if no supplier can give them in good time.
    pub(super) async fn get(
        self: &Arc<Self>,
        source: &Source,
        stretch: &Relayed,
        Run { dtype, part, .. }: &Run,
    ) -> Option<Vec<Bytes>> {
        let (name, holders) = (self.name(stretch), source.holders());
        let errand = Errand { holders: holders.clone(), dtype: *dtype, tiling: part.clone() };
        let ring = self.nodes.iter().cycle().skip(stretch.shard.index as usize % self.nodes.len());
        let proxies = ring.take(PROXIES.min(self.nodes.len()));
        let proxies = proxies.filter(|node| source.rebuilder.is_some() && !holders.contains(node));
        let in_turn = |mut nodes: Vec<Peer>| {
            nodes.sort_by_cached_key(|node| Digest::of_value(&(name.tiles, node.id)));
            nodes.into_iter().filter(|node| self.is_sound(node))
        };
        let asking = async {
            for holder in in_turn(holders.clone()) {
                if let Some(tiles) = self.ask(&holder, stretch, None, &source.account).await {
                    return Some(tiles);
                }
            }
            let proxy = in_turn(proxies.cloned().collect()).next()?;
            self.ask(&proxy, stretch, Some(errand), &source.account).await
        };
        tokio::select! {
            biased;
            tiles = asking => tiles,
            () = self.local.peers.wait(2 * timeouts::SLOW_READ) => None,
        }
    }

    /// Whether a source's stretches are likely to come from proxies.
    pub(super) fn needs_proxies(&self, source: &Source) -> bool {
        source.rebuilder.is_some() && !source.holders().iter().any(|node| self.is_sound(node))
    }

    fn is_sound(&self, node: &Peer) -> bool {
        let peers = &self.local.peers;
        !peers.is_slow(node.id) && !peers.is_silent(node, timeouts::HEDGE_SILENCE)
    }

    fn name(&self, Relayed { entry, tiles, .. }: &Relayed) -> StretchName {
        StretchName::new(self.run.stage, entry.hash, tiles)
    }

    async fn ask(
        self: &Arc<Self>,
        supplier: &Peer,
        stretch: &Relayed,
        errand: Option<Errand>,
        account: &Account,
    ) -> Option<Vec<Bytes>> {
        let peers = &self.local.peers;
        let call = GetPooled { run: self.run, stretch: stretch.clone(), errand };
        let is_here = supplier == self.local.me();
        tokio::select! {
            biased;
            tiles = self.supply(call.clone()), if is_here => tiles.ok(),
            tiles = async { peers.send(supplier, call, Some(account)).await }, if !is_here => tiles.ok(),
            () = peers.silence(supplier, timeouts::HEDGE_SILENCE), if !is_here => None,
            () = peers.slowness(supplier.id) => None,
        }
    }

    /// Gives a voter a stretch of which this node is the supplier.
    pub async fn supply(self: &Arc<Self>, call: GetPooled) -> Result<Vec<Bytes>> {
        let (store, shared_reading, memory) =
            (&self.local.store, &self.local.shared_reading, &self.local.memory);
        let (name, Relayed { shard, entry, .. }) = (self.name(&call.stretch), call.stretch.clone());
        let tiles = if let Some(Errand { holders, dtype, tiling: part }) = call.errand {
            let source = Source::new(&self.local, shard, &holders, &self.account).striped(true);
            let run = Run { brick: Named::Entry(entry), dtype, part, tiles: call.stretch.tiles };
            let fetching = async move {
                let tiles = source.fetch(&run, false).await?;
                Ok(tiles.into_iter().map(|tile| tile.cells.encoded).collect())
            };
            shared_reading.get_once(name, STRETCH_BYTES, memory, fetching).await
        } else {
            ensure!(store.has(shard, entry), Unavailable, "a replica's copy is damaged or missing");
            let (stretch, store) = (self.stretches.locate(&call.stretch).await?, store.clone());
            let bytes = stretch.memory_bytes();
            let reading = async move { store.read_stretch(stretch.into(), Reach::Exact).await };
            shared_reading.get_once(name, bytes, memory, reading).await
        };
        self.local.platform.host.reached("stretch.pooled");
        tiles.ok_or_else(|| error!(Unavailable, "some tiles could not be read or rebuilt"))
    }
}
