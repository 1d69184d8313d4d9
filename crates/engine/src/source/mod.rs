//! The one way to a stored brick's bytes: from this node's disk if it has them, or else from a peer.
//! If the shard is in a stripe and neither can give them, they are [rebuilt](rebuild).
//!
//! Bytes move in [runs](run) of tiles, as they are stored, and whoever decodes a tile checks its
//! hash. A pass or a copy streams the tiles of an [`OpenBrick`]. A client's read asks for runs itself.
//! The passes of a large job use the [supply], which reads each tile once for all their workers.
//!
//! A peer [serves](serve) a run with one turn on a core and some of its memory for replies, and
//! waits for no other node, unless it is a proxy. So a taker may hold any turn and any other memory while it waits.

mod lent;
mod open;
mod places;
mod rebuild;
mod run;
pub mod serve;
mod supply;

use std::{pin::pin, sync::Arc};

use halocline_core::{Digest, Peer, Result, ShardId, ensure};
use halocline_platform::{Access, Account};
use halocline_store::{Contents, Entry, Manifest, Store};
use tokio::time::timeout;

use self::rebuild::Rebuilder;
pub use self::{
    lent::LentTiles,
    open::{OpenBrick, Sequence},
    places::Places,
    run::{TileRun, run_length},
    supply::{Cache, Lockstep, Pinned, ShardTurns, Sharers, Slot, Supply, Turns},
};
use crate::{
    local::LocalNode,
    timeouts,
    wire::{Call, GetContents, GetManifest, GetShard, Named},
};

/// Where one shard's bytes are to be had.
#[derive(Clone)]
pub struct Source {
    local: LocalNode,
    shard: ShardId,
    /// The other nodes that may have it, in the order in which to ask them.
    peers: Vec<Peer>,
    /// Whether this node should have it, so that anything missing here raises the alarm.
    is_held: bool,
    /// How this node's copy is opened.
    access: Access,
    /// The nodes that read the same tiles. Without them, it does not use the supply.
    sharers: Option<Sharers>,
    /// None unless it may be a member of a stripe.
    rebuilder: Option<Arc<Rebuilder>>,
    /// Whether the stripe's other places rebuild its tiles for it.
    is_spread: bool,
    account: Account,
}

impl Source {
    /// A shard that this node may well lack. `nodes` may have it, and are asked in this order.
    pub fn new(local: &LocalNode, shard: ShardId, nodes: &[Peer], account: &Account) -> Self {
        let peers = nodes.iter().filter(|&node| node != local.me()).cloned().collect();
        let (local, account) = (local.clone(), account.clone());
        let (sharers, rebuilder) = (None, None);
        Self {
            local,
            shard,
            peers,
            is_held: false,
            access: Access::Read,
            sharers,
            rebuilder,
            is_spread: false,
            account,
        }
    }

    /// A member of a stripe, all of whose bytes are to come from the other places.
    pub fn rebuilt(local: &LocalNode, shard: ShardId, account: &Account) -> Self {
        Self::new(local, shard, &[], account).striped(true)
    }

    /// Says whether this node should have the shard.
    pub fn held(self, is_held: bool) -> Self {
        Self { is_held, ..self }
    }

    /// Says whether the shard may be a member of a stripe.
    pub fn striped(self, is_striped: bool) -> Self {
        Self { rebuilder: is_striped.then(Arc::default), ..self }
    }

    /// The same, for one who takes all of it. Rebuilding that here would bring a whole stripe over one link.
    pub fn spread(self) -> Self {
        Self { is_spread: true, ..self }
    }

    /// Whether its bytes can come only from this node's disk.
    fn is_only_here(&self) -> bool {
        self.peers.is_empty() && self.rebuilder.is_none()
    }

    /// Says how this node's copy is to be opened.
    pub fn opened_for(self, access: Access) -> Self {
        Self { access, ..self }
    }

    /// Says which nodes are about to read the same tiles as this one.
    pub fn shared_with(self, sharers: Option<Sharers>) -> Self {
        Self { sharers, ..self }
    }

    /// All the nodes that may have it.
    fn replicas(&self) -> Vec<Peer> {
        self.peers.iter().chain(self.is_held.then(|| self.local.me())).cloned().collect()
    }

    /// The same source, starting at the peer that this number picks.
    pub fn starting_at(&self, turn: usize) -> Self {
        let mut source = self.clone();
        source.peers.rotate_left(turn % self.peers.len().max(1));
        source
    }

    /// The shard's manifest, which has this hash.
    pub async fn manifest(&self, hash: Digest) -> Result<Manifest> {
        let shard = self.shard;
        let read = if self.is_held { Store::manifest } else { Store::find_manifest };
        let own = self.local.store.blocking(move |store| read(store, shard, hash));
        let sent = async {
            let call = GetManifest { shard, hash };
            checked_manifest(self.ask_or_rebuild(&call, Rebuilder::manifest).await?, hash)
        };
        self.own_or_sent(own, sent).await
    }

    /// Opens a brick, which reads or fetches its index and none of its tiles.
    pub async fn open(&self, entry: Entry) -> Result<OpenBrick> {
        if self.is_held && self.is_only_here() {
            return self.open_here(entry).await;
        }
        if self.local.store.has(self.shard, entry)
            && let Some(brick) = self.open_if_sound_here(Named::Entry(entry)).await
        {
            return Ok(brick);
        }
        let call = GetContents { shard: self.shard, entry };
        let contents = self.ask_or_rebuild(&call, move |it, of| it.contents(of, entry.key.brick));
        self.open_sent(entry, contents.await?)
    }

    /// Opens this node's copy of a brick, even if it is known to be damaged.
    pub async fn open_here(&self, entry: Entry) -> Result<OpenBrick> {
        let source = self.clone();
        self.local.store.blocking(move |_| OpenBrick::on_disk(source, entry)).await
    }

    /// Opens this node's copy of a brick, unless it is missing, damaged or slow to open.
    pub async fn open_if_sound_here(&self, brick: Named) -> Option<OpenBrick> {
        let source @ Self { shard, .. } = self.clone();
        let opening = self.local.store.blocking(move |store| {
            let entry = brick.entry(|hash| store.find_manifest(shard, hash))?;
            store.check_has(shard, [&entry])?;
            OpenBrick::on_disk(source, entry)
        });
        timeout(timeouts::SLOW_READ, opening).await.ok()?.ok()
    }

    /// Fetches all of a small shard in one round trip, where its manifest, indexes and tiles would
    /// take three.
    pub async fn open_all(&self, hash: Digest) -> Result<(Manifest, Vec<OpenBrick>)> {
        let call = GetShard { user: self.account.share.user, shard: self.shard, manifest: hash };
        let (manifest, bricks) = self.ask(&call).await?;
        let manifest = checked_manifest(manifest, hash)?;
        let open = |(&entry, (contents, tiles))| Ok(self.open_sent(entry, contents)?.with(tiles));
        let bricks = manifest.0.values().zip(bricks).map(open).collect::<Result<_>>()?;
        Ok((manifest, bricks))
    }

    fn open_sent(&self, entry: Entry, contents: Contents) -> Result<OpenBrick> {
        let is_sound = contents.hash() == entry.hash;
        ensure!(is_sound, Corrupt, "a brick from another node failed its checksum");
        Ok(OpenBrick::elsewhere(self.clone(), entry, contents))
    }

    async fn ask<C: Call>(&self, call: &C) -> Result<C::Reply> {
        let peers = self.peers.clone();
        Box::pin(self.local.peers.any(peers, call, timeouts::SLOW_READ, &self.account)).await
    }

    /// What this node's disk gives, or what its peers send if the disk fails or is slow.
    async fn own_or_sent<T>(
        &self,
        own: impl Future<Output = Result<T>>,
        sent: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        if self.is_only_here() {
            return own.await;
        }
        let mut own = pin!(self.local.catalog.unless_stalled(own));
        match timeout(timeouts::SLOW_READ, &mut own).await {
            Ok(Ok(Ok(value))) => Ok(value),
            Ok(_) => sent.await,
            Err(_) => match sent.await {
                Err(_) => own.await?,
                sent => sent,
            },
        }
    }
}

fn checked_manifest(manifest: Manifest, hash: Digest) -> Result<Manifest> {
    ensure!(manifest.hash() == hash, Corrupt, "a manifest from another node failed its checksum");
    Ok(manifest)
}
