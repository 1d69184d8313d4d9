//! Restoring a brick from what this node has already, so that versions go on sharing their files.

use std::collections::BTreeSet;

use halocline_core::{Peer, Result, ShardId};
use halocline_store::{Account, Brick, Contents, Entry, Inheritance};
use parking_lot::Mutex;

use crate::Engine;

/// The bricks that have been written or read through in this spell of filling. Hundreds of versions
/// may share one, and it is checked once.
#[derive(Default)]
pub struct Sound(Mutex<BTreeSet<(ShardId, Entry)>>);

/// One shard that is being filled.
pub struct Restorer<'a> {
    pub engine: &'a Engine,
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
        let &Self { engine, shard, from, account, .. } = self;
        // A job that woke up late may have written it while the folder was being deleted.
        if engine.store.has(shard, entry)
            && self.open(shard, entry).await.is_some()
            && (!self.is_suspect || self.open_sound(shard, entry).await.is_some())
        {
            return Ok(());
        }
        if self.link(entry).await.is_none() {
            let contents = engine.fetch_contents(shard, entry, from, account).await?;
            let inheritance = self.inheritance(entry, &contents).await;
            engine.copy_brick(shard, entry, contents, inheritance, from, account).await?;
        }
        self.sound.0.lock().insert((shard, entry));
        Ok(())
    }

    async fn link(&self, entry: Entry) -> Option<()> {
        let &Self { engine, shard, account, .. } = self;
        let brick = self.open_sound(engine.store.holder(entry)?, entry).await?;
        engine.store.blocking(move |store| store.link(&brick, shard, entry)).await.ok()?;
        if self.is_suspect {
            // A layer that the folder had already is not linked again.
            engine.check_brick(shard, entry, account).await.ok()?;
        }
        Some(())
    }

    /// The tiles that the brick shares with the last of its line.
    async fn inheritance(&self, entry: Entry, contents: &Contents) -> Option<Inheritance> {
        let latest = self.engine.store.latest_in(entry.key.line);
        let (earlier, holder) = latest.filter(|_| !self.is_suspect)?;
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
            self.engine.check_brick(holder, entry, self.account).await.ok()?;
            self.sound.0.lock().insert((holder, entry));
        }
        self.open(holder, entry).await
    }

    async fn open(&self, holder: ShardId, entry: Entry) -> Option<Brick> {
        let account = self.account.clone();
        self.engine.store.blocking(move |store| store.brick(holder, entry, &account)).await.ok()
    }
}
