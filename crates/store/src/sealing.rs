//! Sealing a shard with its manifest, and reading that back.
//!
//! A manifest says no more than the names of its bricks do. So one whose file is missing or damaged
//! is rebuilt from its folder, and its hash shows that the result is right.

use std::io;

use futures::future::join;
use halocline_core::{Counter, Digest, Result, ShardId, ensure};
use halocline_platform::{Access, Account};

use crate::{
    Entry, Manifest, Store,
    condition::is_damaged,
    record::v1,
    shards::{ROOT, folder, missing, path},
};

/// Starts the name of a manifest's file. Format 1 fixes it.
pub(crate) const MANIFEST_PREFIX: &str = "page-";

impl Store {
    /// Reads the manifest of a shard that this node should have. It raises the alarm if the file is
    /// not sound, even if the manifest can be rebuilt.
    pub fn manifest(&self, shard: ShardId, hash: Digest) -> Result<Manifest> {
        self.stored_manifest(shard, hash, Access::Read)
            .or_else(|error| self.rebuild_manifest(shard, hash).ok().flatten().ok_or(error))
    }

    /// Checks a manifest on the disk itself, and raises the alarm if it must be written again.
    pub fn manifest_uncached(&self, shard: ShardId, hash: Digest) -> Result<Manifest> {
        self.stored_manifest(shard, hash, Access::Uncached)
    }

    /// Reads a manifest that this node may well lack, without raising the alarm.
    pub fn find_manifest(&self, shard: ShardId, hash: Digest) -> Result<Manifest> {
        self.read_manifest(shard, hash, Access::Read)
            .or_else(|error| self.rebuild_manifest(shard, hash)?.ok_or(error))
    }

    fn stored_manifest(&self, shard: ShardId, hash: Digest, access: Access) -> Result<Manifest> {
        let or_implied =
            |error| self.rebuild_manifest(shard, hash)?.filter(Manifest::is_implied).ok_or(error);
        let found = self.read_manifest(shard, hash, access).or_else(or_implied);
        found.inspect_err(|error| self.blame(shard, error))
    }

    fn read_manifest(&self, shard: ShardId, hash: Digest, access: Access) -> Result<Manifest> {
        let file = self.platform.disk.open(&manifest_path(shard, hash), access).map_err(missing)?;
        let stat = file.stat()?;
        ensure!(!is_damaged(stat), Corrupt, "a manifest could not be synced");
        let mut bytes = vec![0; stat.size as usize];
        file.read_at(&mut bytes, 0)?;
        Manifest::decode(&bytes, hash)
    }

    fn rebuild_manifest(&self, shard: ShardId, hash: Digest) -> Result<Option<Manifest>> {
        let names = self.platform.disk.list(&folder(shard)).map_err(missing)?;
        Ok(Manifest::among(names.iter().filter_map(|name| v1::parse_file_name(name)), hash))
    }

    /// Writes the manifest of a shard that has all its bricks, and makes every name in it durable.
    pub async fn seal(&self, shard: ShardId, manifest: &Manifest, account: &Account) -> Result<()> {
        self.check_has(shard, manifest.0.values())?;
        let synced = match manifest.is_implied() {
            true => self.sync_names(shard, account).await,
            false => self.sync_with_manifest(shard, manifest, account).await,
        };
        // The disk may have been emptied, or another's failed sync may have taken some names away.
        let entries = Vec::from_iter(manifest.0.values().copied());
        synced.and(self.blocking(move |store| store.look_for(shard, &entries)).await)
    }

    /// Fails unless a shard that was sealed still has its manifest, and a file for each brick.
    pub fn check_sealed(&self, shard: ShardId, manifest: Digest) -> Result<()> {
        let Manifest(bricks) = self.stored_manifest(shard, manifest, Access::Read)?;
        self.look_for(shard, &Vec::from_iter(bricks.into_values()))
    }

    /// As [`Store::check_has`], but it first forgets the bricks that have gone from the disk.
    pub fn look_for(&self, shard: ShardId, entries: &[Entry]) -> Result<()> {
        for &entry in entries {
            match self.platform.disk.stat(&path(shard, entry)) {
                Err(cause) if cause.kind() == io::ErrorKind::NotFound => {
                    self.bricks.lock().remove(shard, entry);
                    self.raise_alarm(shard);
                }
                found => _ = found?,
            }
        }
        self.check_has(shard, entries)
    }

    /// Fails unless the shard has all these bricks, with no known damage. It does not block.
    pub fn check_has<'a>(
        &self,
        shard: ShardId,
        entries: impl IntoIterator<Item = &'a Entry>,
    ) -> Result<()> {
        let is_whole = entries.into_iter().all(|&entry| self.has(shard, entry));
        ensure!(is_whole, Unavailable, "a replica's copy is missing or damaged");
        Ok(())
    }

    async fn sync_with_manifest(
        &self,
        shard: ShardId,
        manifest: &Manifest,
        account: &Account,
    ) -> Result<()> {
        let (bytes, hash) = (manifest.encode(), manifest.hash());
        let len = bytes.len() as u64;
        // The manifest is checked by its hash, so it needs no draft, and the three syncs can share a wait.
        let file = self.blocking(move |store| {
            let is_whole = store.read_manifest(shard, hash, Access::Uncached).is_ok();
            let file = store.platform.disk.open(&manifest_path(shard, hash), Access::Write)?;
            if !is_whole {
                // A file that has bytes may be committed and sound, and gets only the same again.
                if file.size()? == 0 {
                    store.note_name(shard, &manifest_path(shard, hash));
                }
                file.write_at(&bytes, 0)?;
                file.resize(len)?;
            }
            Ok(file)
        });
        let file = file.await?;
        let contents = self.blocking(move |store| {
            // After a failed sync the cache may show bytes that the disk lacks.
            Ok(file.sync().inspect_err(|_| {
                store.conditions.note_damage(&*file);
                // This node may already have given a receipt for the shard.
                store.raise_alarm(shard);
            })?)
        });
        let (contents, names) = join(contents, self.sync_names(shard, account)).await;
        contents.and(names)?;
        account.add(Counter::FilesCreated, 1);
        account.add(Counter::Fsyncs, 1);
        account.add(Counter::BytesWritten, len);
        Ok(())
    }

    /// Makes a shard's folder, and every name in it, durable.
    pub async fn sync_names(&self, shard: ShardId, account: &Account) -> Result<()> {
        let sync_dir = |path: String| self.blocking(move |store| store.sync_folder(&path));
        // Both end before a failure is reported, so that a retry finds their names gone.
        let (own, root) = join(sync_dir(folder(shard)), sync_dir(ROOT.to_owned())).await;
        own.and(root)?;
        account.add(Counter::Fsyncs, 2);
        Ok(())
    }
}

fn manifest_path(shard: ShardId, hash: Digest) -> String {
    format!("{}/{MANIFEST_PREFIX}{hash}", folder(shard))
}
