//! Giving a shard a brick that exists already. Repair, substitutes, appends and uploads all do it so.
//!
//! What this node has is used first, so that versions go on sharing their files.

use std::{cmp::Reverse, collections::BTreeSet};

use halocline_core::{ErrorKind, Result, ShardId, Stripe};
use halocline_platform::{Account, Priority};
use halocline_store::{Brick, Buffer, Contents, Entry, Inheritance, Store, parity::StoredForm};
use parking_lot::Mutex;

use super::copy::write_copy;
use crate::{
    local::LocalNode,
    source::{OpenBrick, Source},
    wire::RimOrder,
};

/// Restores bricks for one job, or for one spell of repair. A number that it gives is a brick's size.
pub struct Restorer {
    local: LocalNode,
    account: Account,
    /// Whether a brick may share the files of other shards.
    may_share: bool,
    /// Whether its shards are places of stripes, which need certain bytes and not just certain cells.
    is_for_places: bool,
    /// The bricks that it has written or read through. Hundreds of versions may share one, and it
    /// is checked once.
    sound: Mutex<BTreeSet<(ShardId, Entry)>>,
    rim: Option<RimOrder>,
}

impl Restorer {
    pub fn new(local: &LocalNode, account: &Account, may_share: bool) -> Self {
        Self {
            local: local.clone(),
            account: account.clone(),
            may_share,
            is_for_places: false,
            sound: Mutex::default(),
            rim: None,
        }
    }

    /// The same for places of stripes.
    pub fn for_places(self) -> Self {
        Self { is_for_places: true, ..self }
    }

    /// The same for one brick, whose rim is to be cut if it is copied.
    pub fn with_rim(self, rim: Option<RimOrder>) -> Self {
        Self { rim, ..self }
    }

    /// Has it do its further work in another class.
    pub fn set_priority(&mut self, priority: Priority) {
        self.account.share.priority = priority;
    }

    /// Makes sure that a shard has a brick of a source.
    pub async fn restore(&self, source: &Source, entry: Entry, into: ShardId) -> Result<u64> {
        // A job that woke up late may have written it while the folder was being deleted.
        if self.local.store.has(into, entry)
            && let Some(brick) = self.open_undamaged(into, entry).await
        {
            return Ok(brick.stored_bytes());
        }
        self.replace(source, entry, into).await
    }

    /// The same for a shard in which damage has been found, so that none of its files is trusted unread.
    pub async fn mend(&self, source: &Source, entry: Entry, into: ShardId) -> Result<u64> {
        match self.local.store.has(into, entry) && self.check(into, entry).await.is_some() {
            true => self.restore(source, entry, into).await,
            false => self.replace(source, entry, into).await,
        }
    }

    /// Gives a shard a brick that this node has in another, under a name with the same hash.
    pub async fn link(&self, from: (Entry, ShardId), entry: Entry, into: ShardId) -> Result<Brick> {
        let ((held, folder), account) = (from, self.account.clone());
        assert_eq!(held.hash, entry.hash, "a link does not change a brick's contents");
        self.local.store.check_has(folder, [&held])?;
        let link = move |it: &Store| it.link(&it.brick(folder, held, &account)?, into, entry);
        self.local.store.blocking(link).await
    }

    /// Copies an open brick, but for the tiles that it can share with a neighbour in its line.
    pub async fn copy(&self, brick: OpenBrick, into: ShardId) -> Result<u64> {
        let (entry, contents) = (brick.entry(), brick.contents().clone());
        let neighbours = self.local.store.neighbours(entry.key.lineage_key, into);
        let inheritance = match self.best_inheritance(neighbours, &contents).await {
            Some(all) if self.is_for_places => self.covered_part(all, entry, contents, into).await,
            all => all,
        };
        write_copy(&self.local, brick, into, inheritance, self.rim.clone(), &self.account).await
    }

    /// Whether it has written a brick, or read it through.
    pub fn has_checked(&self, folder: ShardId, entry: Entry) -> bool {
        self.sound.lock().contains(&(folder, entry))
    }

    async fn replace(&self, source: &Source, entry: Entry, into: ShardId) -> Result<u64> {
        let bytes = match self.share(entry, into).await {
            Some(bytes) => bytes,
            // Each brick starts at another peer, to spread the sending.
            None => self.fetch(&source.starting_at(entry.hash.0[0].into()), entry, into).await?,
        };
        self.sound.lock().insert((into, entry));
        Ok(bytes)
    }

    async fn share(&self, entry: Entry, into: ShardId) -> Option<u64> {
        let from @ (held, folder) = self.local.store.locate(entry).filter(|_| self.may_share)?;
        self.check(folder, held).await?;
        // A row's cells decide its bytes.
        if self.is_for_places && !Stripe::is_parity(into.index) {
            let forms = self.local.read_forms(folder, held, &self.account).await.ok()?;
            self.covered_forms(entry, into).await.filter(|covered| *covered == forms)?;
        }
        Some(self.link(from, entry, into).await.ok()?.stored_bytes())
    }

    /// The forms that a member's tiles must have. None if no parity says, or if it is itself one.
    async fn covered_forms(&self, entry: Entry, into: ShardId) -> Option<Vec<StoredForm>> {
        let member = (!Stripe::is_parity(into.index)).then_some(into)?;
        let source = Source::rebuilt(&self.local, member, &self.account);
        source.covered_forms(entry.key.brick).await.ok()
    }

    /// Those of some tiles that have the very bytes which a member's parity covers.
    async fn covered_part(
        &self,
        Inheritance { mut brick, mut tiles }: Inheritance,
        entry: Entry,
        contents: Contents,
        into: ShardId,
    ) -> Option<Inheritance> {
        let covered = self.covered_forms(entry, into).await?;
        let choosing = self.local.store.blocking(move |_| {
            let mut cells = Buffer::default();
            tiles.retain(|position| {
                let form = brick.form(position, &mut cells);
                form.is_ok_and(|form| covered.get(contents.number(position)) == Some(&form))
            });
            Ok(Inheritance { brick, tiles })
        });
        choosing.await.ok().filter(|it| !it.tiles.is_empty())
    }

    /// If the peers cannot give all of a brick, this node's damaged copy gives what it can. The
    /// damage may lie in a tile that the brick does not use, or have been a read that failed once.
    async fn fetch(&self, source: &Source, entry: Entry, into: ShardId) -> Result<u64> {
        let copy = async |brick: Result<OpenBrick>| Box::pin(self.copy(brick?, into)).await;
        match copy(source.open(entry).await).await {
            Err(error) if error.kind != ErrorKind::Full => {
                copy(source.open_here(entry).await).await.or(Err(error))
            }
            copied => copied,
        }
    }

    /// The tiles that the brick shares with the last of its line.
    pub async fn inheritance(&self, entry: Entry, contents: &Contents) -> Option<Inheritance> {
        let latest = self.local.store.latest_in(entry.key.lineage_key);
        self.best_inheritance(Vec::from_iter(latest), contents).await
    }

    /// The tiles that a brick shares with whichever of these has most of them, and is sound.
    async fn best_inheritance(
        &self,
        others: Vec<(Entry, ShardId)>,
        contents: &Contents,
    ) -> Option<Inheritance> {
        let mut offers = Vec::new();
        for (other, folder) in if self.may_share { others } else { Vec::new() } {
            let tiles = self.shared_tiles(folder, other, contents).await;
            offers.extend(tiles.map(|tiles| (tiles, other, folder)));
        }
        let (tiles, other, folder) = offers.into_iter().min_by_key(|it| Reverse(it.0.len()))?;
        self.check(folder, other).await?;
        Some(Inheritance { brick: self.open_undamaged(folder, other).await?, tiles })
    }

    /// None if there are none.
    async fn shared_tiles(
        &self,
        folder: ShardId,
        other: Entry,
        contents: &Contents,
    ) -> Option<Vec<Vec<u64>>> {
        let brick = self.open_undamaged(folder, other).await?;
        let (old, new) = (brick.contents(), contents);
        if (old.dtype, old.tiling.region.0.len()) != (new.dtype, new.tiling.region.0.len()) {
            return None;
        }
        let is_shared = |position: &Vec<u64>| {
            old.tile_hash(position) == new.tile_hash(position)
                && old.tiling.tile(position) == new.tiling.tile(position)
        };
        let common = old.tiling.positions().intersect(&new.tiling.positions())?;
        Some(Vec::from_iter(common.points().filter(is_shared))).filter(|tiles| !tiles.is_empty())
    }

    /// None unless all of a brick is sound.
    pub(super) async fn check(&self, folder: ShardId, entry: Entry) -> Option<()> {
        if !self.has_checked(folder, entry) {
            self.local.check_brick(folder, entry, &self.account).await.ok()?;
            self.sound.lock().insert((folder, entry));
        }
        Some(())
    }

    async fn open_undamaged(&self, folder: ShardId, entry: Entry) -> Option<Brick> {
        let account = self.account.clone();
        let opening = self.local.store.blocking(move |store| store.brick(folder, entry, &account));
        opening.await.ok().filter(|brick| !brick.is_damaged())
    }
}
