//! Making the names of files and of shards' folders durable.
//!
//! After a sync of a folder has failed, another may succeed without writing what the first did not.
//! So the names that it should have covered are removed, and whoever tries again makes them afresh.
//! A name that was there before stays, and only stops counting: its file may have the last good copy
//! of some tile.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

use halocline_core::{Result, ShardId};

use crate::{
    Entry, Store,
    record::v1,
    rims::RIM_PREFIX,
    shards::{DRAFT_PREFIX, ROOT, folder},
};

/// The names that no sync has covered yet, by the folder that holds them.
#[derive(Default)]
pub(crate) struct Unsynced {
    folders: BTreeMap<String, BTreeMap<String, Name>>,
    made: u64,
}

struct Name {
    shard: ShardId,
    /// Tells it from an earlier making of the same name.
    number: u64,
    /// False if it was durable already, for a file that has since been replaced.
    is_new: bool,
    /// For a shard's folder, the new names in it.
    files: BTreeSet<String>,
}

impl Store {
    /// Notes that a shard's folder, or a file in it, has just got this path.
    pub(crate) fn note_name(&self, shard: ShardId, path: &str) {
        self.note(shard, path, true);
    }

    /// Notes a file's path that may or may not be durable.
    pub(crate) fn note_old_name(&self, shard: ShardId, path: &str) {
        self.note(shard, path, false);
    }

    /// Gives a draft its name in a shard, in place of any file that has it.
    pub(crate) fn rename_draft(
        &self,
        draft: &str,
        shard: ShardId,
        path: &str,
        brick: Option<Entry>,
    ) -> io::Result<()> {
        let found = self.platform.disk.stat(path);
        self.platform.disk.rename(draft, path)?;
        brick.into_iter().for_each(|entry| self.remember(shard, entry));
        self.note(shard, path, found.is_err_and(|cause| cause.kind() == io::ErrorKind::NotFound));
        Ok(())
    }

    fn note(&self, shard: ShardId, path: &str, is_new: bool) {
        let (parent, _) = path.rsplit_once('/').expect("every name is inside the root");
        let Unsynced { folders, made } = &mut *self.unsynced.lock();
        *made += 1;
        let name = folders.entry(parent.into()).or_default().entry(path.into());
        let name = name.or_insert(Name { shard, number: 0, is_new, files: BTreeSet::new() });
        (name.number, name.is_new) = (*made, is_new || name.is_new);
        if is_new && let Some(new) = folders.get_mut(ROOT).and_then(|it| it.get_mut(parent)) {
            new.files.insert(path.into());
        }
    }

    /// Forgets the names of a shard that is being deleted.
    pub(crate) fn forget_names(&self, shard: ShardId) {
        let folders = &mut self.unsynced.lock().folders;
        folders.remove(&folder(shard));
        folders.entry(ROOT.into()).or_default().remove(&folder(shard));
    }

    /// Syncs the root, or a shard's folder. If that fails, its new names go.
    pub(crate) fn sync_folder(&self, path: &str) -> Result<()> {
        let covered = self.unsynced.lock().made;
        let synced = self.platform.disk.sync_dir(path);
        let mut unsynced = self.unsynced.lock();
        let mut names = unsynced.folders.remove(path).unwrap_or_default();
        if synced.is_ok() {
            names.retain(|_, name| name.number > covered);
            unsynced.folders.extend((!names.is_empty()).then(|| (path.into(), names)));
            return Ok(());
        }
        drop(unsynced);
        for (name, Name { shard, is_new, files, .. }) in names {
            let withdrawn = match path == ROOT {
                true => self.withdraw_folder(shard, &files),
                false => self.withdraw(shard, &name, is_new),
            };
            if let Err(cause) = withdrawn {
                tracing::warn!("cannot remove a name that may not be durable: {cause}");
            }
            self.raise_alarm(shard);
        }
        Ok(synced?)
    }

    fn withdraw(&self, shard: ShardId, path: &str, is_new: bool) -> io::Result<()> {
        if let Some(entry) = path.rsplit('/').next().and_then(v1::parse_file_name) {
            self.bricks.lock().remove(shard, entry);
        }
        match is_new.then(|| self.platform.disk.remove_file(path)) {
            Some(Err(cause)) if cause.kind() != io::ErrorKind::NotFound => Err(cause),
            _ => Ok(()),
        }
    }

    /// A folder that has more than its new `files` only seemed new, as when its disk was out for a
    /// moment. It stays.
    fn withdraw_folder(&self, shard: ShardId, files: &BTreeSet<String>) -> io::Result<()> {
        let (disk, folder) = (&self.platform.disk, folder(shard));
        files.iter().try_for_each(|file| self.withdraw(shard, file, true))?;
        let is_spare = |it: &String| it.starts_with(DRAFT_PREFIX) || it.starts_with(RIM_PREFIX);
        if disk.list(&folder)?.iter().all(is_spare) {
            self.forget_names(shard);
            disk.remove_dir(&folder)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use halocline_core::{BrickId, JobId, StageId};
    use halocline_platform::{
        Access, Account, Share,
        sim::{DiskFaults, Machine, Net},
    };

    use super::*;
    use crate::{Key, Manifest};

    fn add(store: &Store, shard: ShardId, brick: u32) -> Entry {
        let entry = Entry { key: Key::in_lineage(1, BrickId(brick.into())), ..Entry::default() };
        store.create_shard(shard).unwrap();
        let draft = store.draft_path(shard);
        store.platform.disk.open(&draft, Access::Write).unwrap();
        store.adopt(&draft, shard, entry).unwrap();
        entry
    }

    #[tokio::test]
    async fn a_name_whose_sync_has_failed_must_be_made_again() {
        let (machine, account) =
            (Machine::new(&Net::new(1), "a:1"), Account::new(Share::outside_jobs(0)));
        let store = Store::open(machine.boot(), true, |_| {}).unwrap();
        let [old, new] = [1, 2].map(|job| StageId { job: JobId(job), index: 0 }.shard(0));
        let synced = add(&store, old, 0);
        store.sync_names(old, &account).await.unwrap();

        for shard in [old, new] {
            let manifest = Manifest::of_only(add(&store, shard, 1));
            machine.drive().set_faults(DiskFaults { sync: 1.0, ..DiskFaults::default() });
            store.seal(shard, &manifest, &account).await.unwrap_err();
            machine.drive().set_faults(DiskFaults::default());
            store.seal(shard, &manifest, &account).await.unwrap_err();
            assert_eq!(store.shards().unwrap(), [old].into());

            add(&store, shard, 1);
            store.seal(shard, &manifest, &account).await.unwrap();
            assert!(store.has(old, synced));
        }
    }

    fn one_brick() -> (Machine, Store, ShardId, Entry, Account) {
        let machine = Machine::new(&Net::new(1), "a:1");
        let store = Store::open(machine.boot(), true, |_| {}).unwrap();
        let shard = StageId { job: JobId(1), index: 0 }.shard(0);
        let entry = add(&store, shard, 0);
        (machine, store, shard, entry, Account::new(Share::outside_jobs(0)))
    }

    #[tokio::test]
    async fn a_failed_sync_leaves_a_file_that_has_replaced_another() {
        let (machine, store, shard, entry, account) = one_brick();
        let manifest = Manifest::of_only(entry);
        store.seal(shard, &manifest, &account).await.unwrap();
        add(&store, shard, 0);
        machine.drive().set_faults(DiskFaults { sync: 1.0, ..DiskFaults::default() });
        store.seal(shard, &manifest, &account).await.unwrap_err();
        machine.drive().set_faults(DiskFaults::default());
        assert_eq!(store.files(&[shard]).unwrap().len(), 1);
        store.seal(shard, &manifest, &account).await.unwrap_err();
        add(&store, shard, 0);
        store.seal(shard, &manifest, &account).await.unwrap();
    }

    async fn sealed_pair() -> (Machine, Store, ShardId, Manifest, Account) {
        let (machine, store, shard, first, account) = one_brick();
        let manifest = Manifest([first, add(&store, shard, 1)].map(|it| (it.key.brick, it)).into());
        store.seal(shard, &manifest, &account).await.unwrap();
        (machine, store, shard, manifest, account)
    }

    #[tokio::test]
    async fn failed_syncs_remove_nothing_that_was_durable() {
        for trouble in ["none", "the manifest cannot be read", "the folder is not found"] {
            let (machine, store, shard, manifest, account) = sealed_pair().await;
            let files = machine.files();
            match trouble {
                "the manifest cannot be read" => machine.drive().flip_bit(&files[2].0, 30).unwrap(),
                "the folder is not found" => store.note_name(shard, &folder(shard)),
                _ => {}
            }
            machine.drive().set_faults(DiskFaults { sync: 1.0, ..DiskFaults::default() });
            store.seal(shard, &manifest, &account).await.unwrap_err();
            assert_eq!(machine.files(), files, "{trouble}");

            machine.drive().set_faults(DiskFaults::default());
            store.seal(shard, &manifest, &account).await.unwrap();
            machine.power_cut();
            let store = Store::open(machine.boot(), true, |_| {}).unwrap();
            assert_eq!(store.manifest_uncached(shard, manifest.hash()), Ok(manifest), "{trouble}");
        }
    }

    #[tokio::test]
    async fn a_lost_manifest_is_rebuilt_from_the_names_in_its_folder() {
        let (machine, store, shard, manifest, _) = sealed_pair().await;
        let (files, disk, hash) = (machine.files(), machine.drive().mount(), manifest.hash());
        let rival = Entry { hash: halocline_core::Digest::of(b"rival"), ..manifest.0[&BrickId(1)] };
        disk.open(&crate::shards::path(shard, rival), Access::Write).unwrap();
        machine.drive().flip_bit(&files[2].0, 30).unwrap();
        assert_eq!(store.manifest(shard, hash).unwrap(), manifest);
        disk.remove_file(&files[2].0).unwrap();
        assert_eq!(store.manifest(shard, hash).unwrap(), manifest);
        assert_eq!(store.find_manifest(shard, hash).unwrap(), manifest);
        store.manifest_uncached(shard, hash).expect_err("repair must write it again");
        disk.remove_file(&files[1].0).unwrap();
        store.manifest(shard, hash).expect_err("the rival must not stand in");
    }

    #[tokio::test]
    async fn a_shard_is_not_sealed_once_a_brick_has_vanished() {
        let (machine, store, shard, entry, account) = one_brick();
        machine.drive().mount().remove_file(&store.files(&[shard]).unwrap()[0]).unwrap();
        store.seal(shard, &Manifest::of_only(entry), &account).await.unwrap_err();
        assert!(!store.has(shard, entry));
    }
}
