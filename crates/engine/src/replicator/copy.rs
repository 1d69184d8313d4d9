//! Handing stored bricks to other nodes, and copying them from there.
//!
//! Substitutes, uploads and repair all copy this way. Each run of tiles may come from a different
//! replica and is checked on arrival, so two damaged copies can still make a whole one.

use std::ops::Range;

use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use halocline_core::{Choice, Digest, ErrorKind, Peer, ReplicaSet, Result, ShardId, ensure};
use halocline_platform::Account;
use halocline_store::{Buffer, Contents, Draft, Entry, Inheritance, Manifest};

use crate::{
    Witnesses,
    replicator::Replicator,
    timeouts,
    wire::{BATCH_BYTES, EncodedCells, GetContents, GetManifest, GetTiles, Named, batches},
};

/// A copy asks for each batch in this many parts, so that it can be [throttled](halocline_platform::Throttle).
const PARTS: u64 = 4;

/// Runs of tiles in their stored form, by number.
type Arriving<'a> = BoxStream<'a, Result<Vec<(u64, EncodedCells)>>>;

/// The memory that one copy holds.
fn copy_bytes() -> u64 {
    Draft::memory_bytes() + 2 * BATCH_BYTES
}

/// The unbroken runs of wanted tiles in a batch, none longer than one of its `parts`.
fn runs_of(batch: Range<u64>, is_wanted: &[bool], parts: u64) -> Vec<Range<u64>> {
    let longest = (batch.end - batch.start).div_ceil(parts) as usize;
    let tiles: Vec<u64> = batch.filter(|&tile| is_wanted[tile as usize]).collect();
    let runs = tiles.chunk_by(|a, b| a + 1 == *b).flat_map(|run| run.chunks(longest));
    runs.map(|run| run[0]..run[0] + run.len() as u64).collect()
}

impl Replicator {
    /// A shard's manifest, from this node's disk or else from the others.
    pub(crate) async fn fetch_manifest(
        &self,
        shard: ShardId,
        hash: Digest,
        from: &[Peer],
        account: &Account,
    ) -> Result<Manifest> {
        let call = GetManifest { shard, hash };
        if let Ok(manifest) =
            self.local.store.blocking(move |store| store.find_manifest(shard, hash)).await
        {
            return Ok(manifest);
        }
        let manifest =
            self.local.peers.any(from.to_vec(), &call, timeouts::SLOW_READ, account).await?;
        ensure!(
            manifest.hash() == hash,
            Corrupt,
            "a manifest from another node failed its checksum"
        );
        Ok(manifest)
    }

    /// Makes sure that this node has a brick, copying it if need be.
    pub(crate) async fn fetch_brick(
        &self,
        shard: ShardId,
        entry: Entry,
        from: &[Peer],
        account: &Account,
    ) -> Result<()> {
        if self.local.store.has(shard, entry) {
            return Ok(());
        }
        let contents = self.fetch_contents(shard, entry, from, account).await?;
        self.copy_brick(shard, entry, contents, None, from, account).await
    }

    /// Copies a brick of a source into `home`, for a pass that may hold memory already. It asks
    /// the lenders in the order given.
    pub(crate) async fn borrow_brick(
        &self,
        (shard, home): (ShardId, ShardId),
        entry: Entry,
        from: &[Peer],
        account: &Account,
    ) -> Result<()> {
        let from = Vec::from_iter(from.iter().filter(|&peer| peer != self.local.me()).cloned());
        let contents = self.ask_for_contents(shard, entry, from.clone(), account).await?;
        let _memory = self.local.memory.loans.reserve(copy_bytes()).await;
        let arriving = self.fetch_tiles(shard, entry, &contents, None, from, account);
        self.write_tiles(home, entry, contents, None, arriving, account).await
    }

    /// The other replicas of a brick, from one that depends on the brick, to spread the sending.
    fn senders(&self, entry: Entry, replicas: &[Peer]) -> Vec<Peer> {
        let others = replicas.iter().filter(|&peer| peer != self.local.me()).cloned();
        ReplicaSet::of_members(others.collect()).choose(Choice::turn(entry.hash.0[0].into()))
    }

    pub(crate) async fn fetch_contents(
        &self,
        shard: ShardId,
        entry: Entry,
        from: &[Peer],
        account: &Account,
    ) -> Result<Contents> {
        self.ask_for_contents(shard, entry, self.senders(entry, from), account).await
    }

    async fn ask_for_contents(
        &self,
        shard: ShardId,
        entry: Entry,
        from: Vec<Peer>,
        account: &Account,
    ) -> Result<Contents> {
        let call = GetContents { shard, entry };
        let contents = self.local.peers.any(from, &call, timeouts::SLOW_READ, account).await?;
        ensure!(
            contents.hash() == entry.hash,
            Corrupt,
            "a brick from another node failed its checksum"
        );
        Ok(contents)
    }

    /// Writes a brick, fetching the tiles that it does not inherit.
    pub(crate) async fn copy_brick(
        &self,
        shard: ShardId,
        entry: Entry,
        contents: Contents,
        inheritance: Option<Inheritance>,
        from: &[Peer],
        account: &Account,
    ) -> Result<()> {
        let arriving = self.fetch_tiles(
            shard,
            entry,
            &contents,
            inheritance.as_ref(),
            self.senders(entry, from),
            account,
        );
        self.write_copy(shard, entry, contents, inheritance, arriving, account).await
    }

    fn fetch_tiles<'a>(
        &'a self,
        shard: ShardId,
        entry: Entry,
        contents: &Contents,
        inheritance: Option<&Inheritance>,
        from: Vec<Peer>,
        account: &'a Account,
    ) -> Arriving<'a> {
        let tiling = contents.tiling.clone();
        let mut is_wanted = vec![true; contents.tiles.len()];
        for tile in inheritance.iter().flat_map(|inheritance| &inheritance.tiles) {
            is_wanted[contents.number(tile)] = false;
        }
        let parts = if account.priority().is_small() { 1 } else { PARTS };
        let runs = batches(&tiling, &tiling.region).flat_map(|it| runs_of(it, &is_wanted, parts));
        let runs: Vec<_> = runs.collect();
        let fetch = move |tiles: Range<u64>| {
            let (user, brick, cells) =
                (account.share.user, Named::Entry(entry), tiling.region.clone());
            let (call, from) = (GetTiles { user, shard, brick, cells, tiles }, from.clone());
            async move {
                let _turn =
                    self.local.peers.throttle.turn(self.local.workers(), account.priority()).await;
                let encoded_tiles =
                    self.local.peers.any(from, &call, timeouts::SLOW_READ, account).await?;
                Ok(call.tiles.zip(encoded_tiles).collect())
            }
        };
        stream::iter(runs).map(fetch).buffered(2 * parts as usize).boxed()
    }

    /// Writes a brick from tiles that arrive in their stored form, by number, and checks each.
    pub(super) async fn write_copy(
        &self,
        shard: ShardId,
        entry: Entry,
        contents: Contents,
        inheritance: Option<Inheritance>,
        arriving: Arriving<'_>,
        account: &Account,
    ) -> Result<()> {
        // A copy waits on the network, so it takes its memory from the part that is allowed to.
        let _memory = self.local.memory.inputs.reserve(copy_bytes()).await;
        self.write_tiles(shard, entry, contents, inheritance, arriving, account).await
    }

    async fn write_tiles(
        &self,
        shard: ShardId,
        entry: Entry,
        contents: Contents,
        inheritance: Option<Inheritance>,
        mut arriving: Arriving<'_>,
        account: &Account,
    ) -> Result<()> {
        let (tiling, total_hashes) = (contents.tiling.clone(), contents.total_hashes.clone());
        let mut draft =
            Draft::new(&self.local.store, shard, contents.dtype, tiling, account).await?;
        draft.set_slabs(contents.slabs.clone());
        if let Some(inheritance) = inheritance {
            draft.inherit(inheritance).await?;
        }
        let (dtype, tiling) = (contents.dtype, contents.tiling.clone());
        let mut checker = (contents, Buffer::default());
        while let Some(arrived) = arriving.try_next().await? {
            let mut encoded_tiles = arrived.clone().into_iter();
            while encoded_tiles.len() > 0 {
                let step = draft.pack(move |packer| {
                    let (contents, cells) = &mut checker;
                    while packer.has_room()
                        && let Some((number, encoded_tile)) = encoded_tiles.next()
                    {
                        let position = contents.tiling.positions().point(number);
                        contents.decode(&position, &encoded_tile.encoded, cells)?;
                        packer.add_encoded(
                            &position,
                            &encoded_tile.encoded,
                            contents.tiles[number as usize],
                        );
                    }
                    Ok((checker, encoded_tiles))
                });
                let packed = step.await;
                if packed.as_ref().is_err_and(|error| error.kind == ErrorKind::Corrupt) {
                    let (catalog, peers) = (self.local.catalog.clone(), self.local.peers.clone());
                    Witnesses::new(catalog, peers).check_decoding(dtype, &tiling, &arrived).await;
                }
                (checker, encoded_tiles) = packed?;
            }
        }
        draft.finish(entry.key, total_hashes, ()).await.map(drop)
    }
}
