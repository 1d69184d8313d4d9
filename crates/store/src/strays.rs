//! Merging the two folders that a shard has, once a disk returns that was repaired around.
//!
//! Either may have the last sound copy of a brick. So the stray goes only once each of its bricks has
//! been read at the home.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

use halocline_core::{Digest, Result, ShardId, ensure};
use halocline_platform::{Access, Account, Disk, Stray};

use crate::{
    Brick, Entry, Store,
    record::v1,
    sealing::MANIFEST_PREFIX,
    shards::{folder, missing, parse_folder},
};

/// Tells a file from all others: its disk, its number there, and the hash of its index.
type FileId = (usize, u64, Digest);

/// The bricks in one folder, each with its size unless it is known to be damaged.
type Bricks = BTreeMap<Entry, Option<u64>>;

/// What one round of merging has done. Hundreds of versions may share a file.
#[derive(Default)]
struct Round {
    /// Where each file has been copied to.
    copied: BTreeMap<FileId, String>,
    /// The files of each brick that has been read through.
    sound: BTreeSet<Vec<FileId>>,
}

fn ids(disk: usize, brick: &Brick) -> Vec<FileId> {
    brick.layers().enumerate().map(|(file, id)| (disk, brick.stat(file).id, id)).collect()
}

/// The bricks that one folder could give another.
fn gifts<'a>(from: &'a Bricks, to: &'a Bricks) -> impl Iterator<Item = (Entry, u64)> {
    let is_better = |(entry, size): &(&Entry, &Option<u64>)| {
        to.get(entry).is_none_or(|theirs| theirs.is_none() && size.is_some())
    };
    from.iter().filter(is_better).map(|(&entry, size)| (entry, size.unwrap_or(0)))
}

impl Store {
    /// Merges every stray folder into its shard's home. One that fails stays for another try.
    pub async fn merge_strays(&self, account: &Account) -> Result<()> {
        if self.strays().is_empty() {
            return Ok(());
        }
        let reader = account.clone();
        let choosing = self.blocking(move |store| {
            store.choose_homes(&reader);
            Ok(())
        });
        let (mut round, mut result, mut gathered) = (Round::default(), choosing.await, Vec::new());
        // Reading the homes may take hours, so they all get what they lack first.
        for (shard, stray) in self.strays() {
            match self.gather(shard, &stray, &mut round, account).await {
                Ok(()) => gathered.push((shard, stray)),
                failed => result = failed,
            }
        }
        for (shard, stray) in gathered {
            result = result.and(self.release(shard, stray, &mut round, account).await);
        }
        result
    }

    fn strays(&self) -> Vec<(ShardId, Stray)> {
        let strays = self.platform.disk.strays().into_iter();
        strays.filter_map(|stray| Some((parse_folder(&stray.name)?, stray))).collect()
    }

    /// Of each shard's two folders, uses the one that has room for what it lacks, and lacks least.
    pub(crate) fn choose_homes(&self, account: &Account) {
        let home = &*self.platform.disk;
        for (shard, stray) in self.strays() {
            let Ok(strayed) = self.bricks_on(&*stray.disk, shard, account) else { continue };
            let at_home = self.bricks_on(home, shard, account).unwrap_or_default();
            let cost = |disk: &dyn Disk, own, other| {
                let bytes = gifts(other, own).map(|(_, bytes)| bytes).sum::<u64>();
                let fits = disk.space_at(&folder(shard)).is_ok_and(|it| it.has_room_for(bytes));
                (bytes > 0 && !fits, bytes)
            };
            if cost(&*stray.disk, &strayed, &at_home) < cost(home, &at_home, &strayed) {
                home.make_home(&stray);
                self.look_again(&[shard].into());
            }
        }
    }

    fn bricks_on(&self, disk: &dyn Disk, shard: ShardId, account: &Account) -> Result<Bricks> {
        let with_size = |entry| {
            let brick = self.brick_on(disk, shard, entry, account).ok();
            (entry, brick.filter(|it| !it.is_damaged()).map(|it| it.stored_bytes()))
        };
        let names = names_on(disk, shard)?;
        Ok(names.iter().filter_map(|name| v1::parse_file_name(name)).map(with_size).collect())
    }

    fn brick_on(
        &self,
        disk: &dyn Disk,
        shard: ShardId,
        entry: Entry,
        account: &Account,
    ) -> Result<Brick> {
        let open = |path: &str| disk.open(path, Access::Uncached).map_err(missing);
        Brick::open(shard, entry, &open, self.conditions.clone(), account.clone(), Box::new(|| {}))
    }

    /// Gives a shard's home the bricks that it lacks or has damaged, and its manifest.
    async fn gather(
        &self,
        shard: ShardId,
        stray: &Stray,
        round: &mut Round,
        account: &Account,
    ) -> Result<()> {
        let (disk, reader) = (stray.disk.clone(), account.clone());
        let listing = self.blocking(move |store| {
            store.gather_manifests(&*disk, shard)?;
            let at_home = store.bricks_on(&*store.platform.disk, shard, &reader)?;
            Ok((store.bricks_on(&*disk, shard, &reader)?, at_home))
        });
        let ((strayed, at_home), mut result) = (listing.await?, Ok(()));
        for (entry, _) in Vec::from_iter(gifts(&strayed, &at_home)) {
            // One brick that cannot be had must not keep the rest from being copied.
            result = result.and(self.take_brick(shard, entry, stray, round, account).await);
        }
        result
    }

    fn gather_manifests(&self, from: &dyn Disk, shard: ShardId) -> Result<()> {
        let at_home = names_on(&*self.platform.disk, shard)?;
        for name in names_on(from, shard)? {
            if name.starts_with(MANIFEST_PREFIX) && !at_home.contains(&name) {
                self.create_shard(shard)?;
                let path = format!("{}/{name}", folder(shard));
                // If it cannot be copied, it is rebuilt.
                drop(self.copy_over(from, &path, shard, &path));
            }
        }
        Ok(())
    }

    /// Copies a stray brick and its layers. One that is damaged replaces nothing, but its other tiles
    /// may be the last good ones.
    async fn take_brick(
        &self,
        shard: ShardId,
        entry: Entry,
        stray: &Stray,
        round: &mut Round,
        account: &Account,
    ) -> Result<()> {
        let (disk, reader) = (stray.disk.clone(), account.clone());
        let brick =
            self.blocking(move |store| store.brick_on(&*disk, shard, entry, &reader)).await?;
        let files = ids(stray.number, &brick).into_iter().enumerate();
        let files = Vec::from_iter(files.map(|(file, id)| (id, brick.path(file).to_owned())));
        let is_sound = self.read_through(stray.number, brick, round).await.is_ok();
        for (id, path) in files.into_iter().rev() {
            let (disk, earlier) = (stray.disk.clone(), round.copied.get(&id).cloned());
            let copying = self.blocking(move |store| {
                let found = store.platform.disk.open(&path, Access::Read);
                if !is_sound && !found.is_err_and(|it| it.kind() == io::ErrorKind::NotFound) {
                    return Ok(None);
                }
                store.create_shard(shard)?;
                if earlier.is_none_or(|earlier| store.link_over(&earlier, shard, &path).is_err()) {
                    store.copy_over(&*disk, &path, shard, &path)?;
                }
                Ok(Some((id, path)))
            });
            round.copied.extend(copying.await?);
        }
        ensure!(is_sound, Corrupt, "a brick on a disk that has returned is damaged");
        self.remember(shard, entry);
        Ok(())
    }

    /// Removes a stray, if its home durably has all its bricks and they are sound.
    async fn release(
        &self,
        shard: ShardId,
        stray: Stray,
        round: &mut Round,
        account: &Account,
    ) -> Result<()> {
        let disk = stray.disk.clone();
        let names = self.blocking(move |_| Ok(names_on(&*disk, shard)?)).await?;
        let entries = Vec::from_iter(names.iter().filter_map(|name| v1::parse_file_name(name)));
        self.check_has(shard, &entries)?;
        if !entries.is_empty() {
            self.sync_names(shard, account).await?;
        }
        for entry in entries {
            let reader = account.clone();
            let opening = self.blocking(move |store| store.brick_uncached(shard, entry, &reader));
            self.read_through(stray.home, opening.await?, round).await?;
        }
        self.blocking(move |store| Ok(store.platform.disk.remove_stray(&stray)?)).await
    }

    async fn read_through(&self, disk: usize, brick: Brick, round: &mut Round) -> Result<()> {
        ensure!(!brick.is_damaged(), Unavailable, "a replica's copy is damaged");
        let files = ids(disk, &brick);
        if round.sound.contains(&files) {
            return Ok(());
        }
        let tiles = brick.tiles();
        self.check_tiles(brick, tiles).await?;
        round.sound.insert(files);
        Ok(())
    }
}

fn names_on(disk: &dyn Disk, shard: ShardId) -> io::Result<Vec<String>> {
    match disk.list(&folder(shard)) {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        names => names,
    }
}
