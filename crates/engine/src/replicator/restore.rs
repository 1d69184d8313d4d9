//! Restoring a brick from what this node has already, so that versions go on sharing their files.

use std::collections::BTreeSet;

use halocline_core::{ErrorKind, Peer, Result, ShardId};
use halocline_platform::Account;
use halocline_store::{Brick, Buffer, Contents, Entry, Inheritance};
use parking_lot::Mutex;

use crate::{local::PRODUCER_BYTES, replicator::Replicator};

/// The bricks that have been written or read through in this spell of filling. Hundreds of versions
/// may share one, and it is checked once.
#[derive(Default)]
pub struct Sound(Mutex<BTreeSet<(ShardId, Entry)>>);

/// One shard that is being filled.
pub struct Restorer<'a> {
    pub replicator: &'a Replicator,
    pub shard: ShardId,
    /// Whether damage has been found in it, so that no file in its folder can be trusted.
    pub is_suspect: bool,
    pub from: &'a [Peer],
    pub sound: &'a Sound,
    pub account: &'a Account,
}

impl Restorer<'_> {
    /// Makes sure that the shard has a brick: by a link if possible, else by copying what is new.
    pub async fn restore(&self, entry: Entry) -> Result<()> {
        let &Self { replicator, shard, .. } = self;
        // A job that woke up late may have written it while the folder was being deleted.
        if replicator.local.store.has(shard, entry)
            && self.open_undamaged(shard, entry).await.is_some()
            && (!self.is_suspect || self.open_sound(shard, entry).await.is_some())
        {
            return Ok(());
        }
        if self.link(entry).await.is_none()
            && let Err(error) = self.copy(entry).await
        {
            if error.kind == ErrorKind::Full {
                return Err(error);
            }
            self.salvage(entry).await.ok_or(error)?;
        }
        self.sound.0.lock().insert((shard, entry));
        Ok(())
    }

    async fn link(&self, entry: Entry) -> Option<()> {
        let &Self { replicator, shard, .. } = self;
        let (held, holder) = replicator.local.store.holder(entry)?;
        let brick = self.open_sound(holder, held).await?;
        replicator
            .local
            .store
            .blocking(move |store| store.link(&brick, shard, entry))
            .await
            .ok()
            .map(drop)
    }

    async fn copy(&self, entry: Entry) -> Result<()> {
        let &Self { replicator, shard, from, account, .. } = self;
        let contents = replicator.fetch_contents(shard, entry, from, account).await?;
        let inheritance = self.inheritance(entry, &contents).await;
        replicator.copy_brick(shard, entry, contents, inheritance, from, account).await
    }

    /// Rewrites a brick from the good tiles of this node's damaged copy, and fetches only the others.
    /// The damage may lie in a tile that this brick does not use, or have been a read that failed once.
    async fn salvage(&self, entry: Entry) -> Option<()> {
        let &Self { replicator, shard, from, account, .. } = self;
        let brick = self.open(shard, entry).await?;
        let (contents, unread) = (brick.contents().clone(), brick.tiles().into_iter());
        let state = (Inheritance { brick, tiles: Vec::new() }, unread, Buffer::default());
        let sorting =
            replicator.local.in_steps(account, PRODUCER_BYTES, state, |(good, unread, cells)| {
                let Some(position) = unread.next() else { return Ok(false) };
                if good.brick.read_tile(&position, cells).is_ok() {
                    good.tiles.push(position);
                }
                Ok(true)
            });
        let tiles = sorting.await.ok()?.0.tiles;
        // Opened afresh, it knows of the files that this reading has found damaged, and shares none.
        let good = Inheritance { brick: self.open(shard, entry).await?, tiles };
        replicator.copy_brick(shard, entry, contents, Some(good), from, account).await.ok()
    }

    /// The tiles that the brick shares with the last of its line.
    async fn inheritance(&self, entry: Entry, contents: &Contents) -> Option<Inheritance> {
        let (earlier, holder) = self.replicator.local.store.latest_in(entry.key.lineage_key)?;
        let brick = self.open(holder, earlier).await?;
        let (old, new) = (brick.contents(), contents);
        if (old.dtype, old.tiling.region.0.len()) != (new.dtype, new.tiling.region.0.len()) {
            return None;
        }
        let is_shared = |position: &Vec<u64>| {
            old.tile_hash(position) == new.tile_hash(position)
                && old.tiling.tile(position) == new.tiling.tile(position)
        };
        let common = old.tiling.positions().intersect(&new.tiling.positions())?;
        let tiles: Vec<_> = common.points().filter(is_shared).collect();
        if tiles.is_empty() {
            return None;
        }
        Some(Inheritance { brick: self.open_sound(holder, earlier).await?, tiles })
    }

    async fn open_sound(&self, holder: ShardId, entry: Entry) -> Option<Brick> {
        if !self.sound.0.lock().contains(&(holder, entry)) {
            self.replicator.local.check_brick(holder, entry, self.account).await.ok()?;
            self.sound.0.lock().insert((holder, entry));
        }
        self.open_undamaged(holder, entry).await
    }

    async fn open_undamaged(&self, holder: ShardId, entry: Entry) -> Option<Brick> {
        self.open(holder, entry).await.filter(|brick| !brick.is_damaged())
    }

    async fn open(&self, holder: ShardId, entry: Entry) -> Option<Brick> {
        let account = self.account.clone();
        self.replicator
            .local
            .store
            .blocking(move |store| store.brick(holder, entry, &account))
            .await
            .ok()
    }
}
