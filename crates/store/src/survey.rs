//! Looking at the store as files rather than as shards. One file may have a name in many shards.

use std::{collections::BTreeMap, io};

use halocline_core::{Digest, Result, ShardId};
use halocline_platform::{Access, Account, Share};

use crate::{
    Brick, Entry, Store,
    condition::is_damaged,
    is_shortage,
    record::v1,
    rims::RIM_PREFIX,
    sealing::MANIFEST_PREFIX,
    shards::{DRAFT_PREFIX, folder, path},
};

/// A file of the store that is not known to be damaged, under the newest of its names.
#[derive(Clone, Debug)]
pub struct StoredFile {
    shard: ShardId,
    name: String,
    /// Its size.
    pub bytes: u64,
    /// When it was written or last checked, by the wall clock.
    pub checked_ms: u64,
}

impl StoredFile {
    fn path(&self) -> String {
        format!("{}/{}", folder(self.shard), self.name)
    }

    fn manifest_hash(&self) -> Option<Digest> {
        self.name.strip_prefix(MANIFEST_PREFIX)?.parse().ok()
    }
}

impl Store {
    /// Lists each sound file once. It also raises the alarm for every brick that uses a damaged one.
    pub fn survey(&self) -> Result<Vec<StoredFile>> {
        let (disk, mut files) = (&self.platform.disk, BTreeMap::new());
        for shard in self.shards()? {
            let mut has_damage = false;
            for name in self.names_in(shard) {
                let mut file = StoredFile { shard, name, bytes: 0, checked_ms: 0 };
                match disk.stat(&file.path()) {
                    Ok(stat) if !is_damaged(stat) => {
                        (file.bytes, file.checked_ms) = (stat.size, stat.modified_ms);
                        files.insert(stat.id, file);
                    }
                    Err(cause) if cause.kind() == io::ErrorKind::NotFound => {}
                    _ => has_damage = true,
                }
            }
            if has_damage {
                self.open_each_brick(shard);
            }
        }
        Ok(files.into_values().collect())
    }

    /// If a file has lately been found damaged, raises the alarm under all its other names.
    pub fn spread_damage(&self) -> Result<()> {
        if self.conditions.take_news() {
            self.survey().inspect_err(|_| self.conditions.restore_news())?;
        }
        Ok(())
    }

    /// Looks whether the brick that follows the `last` one still has its file, and gives that brick.
    /// It costs next to nothing, and soon finds that a disk has been emptied.
    pub fn spot_check(&self, last: Option<(Entry, ShardId)>) -> Option<(Entry, ShardId)> {
        let (entry, shard) = self.bricks.lock().after(last)?;
        if self.platform.disk.stat(&path(shard, entry)).is_err() {
            drop(self.brick(shard, entry, &Account::new(Share::outside_jobs(0))));
        }
        Some((entry, shard))
    }

    /// Begins to check a file. A manifest is checked at once. Any other file is opened as a brick, of
    /// which the caller must read the [own tiles](Brick::own_tiles), and then call [`Store::end_check`].
    pub fn begin_check(&self, file: &StoredFile, account: &Account) -> Result<Option<Brick>> {
        let (store, shard) = (self.clone(), file.shard);
        let handle = match self.platform.disk.open(&file.path(), Access::Uncached) {
            Ok(handle) => handle,
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => return Ok(None),
            Err(cause) => {
                self.open_each_brick(shard);
                return Err(cause.into());
            }
        };
        if let Some(hash) = file.manifest_hash() {
            // A manifest has one name and is read at every start, so its damage needs no record.
            if let Err(error) = self.manifest_uncached(shard, hash)
                && is_shortage(&error)
            {
                return Err(error);
            }
            self.conditions.note_check(&*handle, self.platform.host.now_ms())?;
            return Ok(None);
        }
        let on_damage = Box::new(move || store.raise_alarm(shard));
        Brick::open_file(file.path(), handle, self.conditions.clone(), account.clone(), on_damage)
            .inspect_err(|_| self.raise_alarm(shard))
            .map(Some)
    }

    /// Records that a file has been read through, and is sound.
    pub fn end_check(&self, file: &Brick) -> Result<()> {
        self.conditions.note_check(file.own_file(), self.platform.host.now_ms())
    }

    /// The bricks in a shard's folder that have no known damage.
    pub fn bricks_in(&self, shard: ShardId) -> Result<Vec<Entry>> {
        let paths = self.files(&[shard])?;
        let entries = paths.iter().filter_map(|path| v1::parse_file_name(path.rsplit('/').next()?));
        Ok(entries.filter(|&entry| self.has(shard, entry)).collect())
    }

    /// The bricks, layers and manifests in a shard's folder, which may have been deleted meanwhile.
    fn names_in(&self, shard: ShardId) -> Vec<String> {
        let listing = self.platform.disk.list(&folder(shard)).inspect_err(|cause| {
            if cause.kind() != io::ErrorKind::NotFound {
                self.blame(shard, cause);
            }
        });
        let mut names = listing.unwrap_or_default();
        names.retain(|name| !name.starts_with(DRAFT_PREFIX) && !name.starts_with(RIM_PREFIX));
        names
    }

    /// Only a brick's index says which layers it uses. The alarm is raised every time that one
    /// is found damaged, so that no slip in dealing with it can be for good.
    fn open_each_brick(&self, shard: ShardId) {
        let account = Account::new(Share::outside_jobs(0));
        for entry in self.names_in(shard).iter().filter_map(|name| v1::parse_file_name(name)) {
            if self.brick(shard, entry, &account).is_ok_and(|brick| brick.is_damaged()) {
                self.raise_alarm(shard);
            }
        }
    }
}
