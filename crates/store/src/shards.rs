//! The folders of shards, and what the node remembers about them.

use std::{
    collections::BTreeSet,
    io,
    ops::Deref,
    sync::{Arc, atomic::AtomicBool},
};

use halocline_core::{Digest, Error, JobId, Result, ShardId, StageId, ensure, error};
use halocline_platform::{Access, Account, Activity, Before, Platform, Share};
pub(crate) use halocline_platform::{DRAFT_PREFIX, SHARDS_FOLDER as ROOT};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::{
    Brick, Entry,
    condition::Conditions,
    is_shortage,
    known::Known,
    names::Unsynced,
    queue::{Load, OnCore},
    record::v1,
};

/// A handle to a node's shards. Methods that are not `async` may block.
#[derive(Clone)]
pub struct Store(Arc<Shared>);

pub struct Shared {
    pub(crate) platform: Platform,
    pub(crate) compress: bool,
    pub(crate) conditions: Arc<Conditions>,
    pub(crate) bricks: Mutex<Known>,
    pub(crate) unsynced: Mutex<Unsynced>,
    pub(crate) load: watch::Sender<Load>,
    pub(crate) may_have_rims: AtomicBool,
    on_damage: Box<dyn Fn(ShardId) + Send + Sync>,
}

impl Deref for Store {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.0
    }
}

impl Store {
    /// Opens the store, clears away drafts that a crash left, and finds the damage that was known.
    /// `on_damage` hears of each shard in which a read finds something missing or wrong.
    pub fn open(
        platform: Platform,
        compress: bool,
        on_damage: impl Fn(ShardId) + Send + Sync + 'static,
    ) -> Result<Self> {
        let store = Self(Arc::new(Shared {
            load: watch::Sender::new(Load::new(platform.workers.cores(), platform.workers.disks())),
            platform,
            compress,
            conditions: Arc::default(),
            bricks: Mutex::default(),
            unsynced: Mutex::default(),
            may_have_rims: true.into(),
            on_damage: Box::new(on_damage),
        }));
        store.create_root()?;
        store.choose_homes(&Account::new(Share::outside_jobs(0)));
        for shard in store.shards()? {
            let names = match store.platform.disk.list(&folder(shard)) {
                Err(cause) if is_shortage(&cause) => return Err(cause.into()),
                Err(cause) => {
                    tracing::warn!("a shard will be repaired: {cause}");
                    store.raise_alarm(shard);
                    continue;
                }
                Ok(names) => names,
            };
            for name in names {
                if let Some(entry) = v1::parse_file_name(&name) {
                    store.remember(shard, entry);
                } else if name.starts_with(DRAFT_PREFIX) {
                    // One that stays goes with its shard.
                    drop(store.platform.disk.remove_file(&format!("{}/{name}", folder(shard))));
                }
            }
        }
        store.survey()?;
        Ok(store)
    }

    /// Makes the folder of shards, unless it exists.
    pub fn create_root(&self) -> Result<()> {
        self.platform.disk.create_dir(ROOT)?;
        Ok(self.platform.disk.sync_dir("")?)
    }

    /// Runs blocking work on an I/O thread.
    pub fn blocking<T, F>(&self, work: F) -> impl Future<Output = Result<T>> + Send + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce(&Self) -> Result<T> + Send + 'static,
    {
        let store = self.clone();
        self.platform.workers.io(move || work(&store))
    }

    /// Runs one turn of work that reads bricks, on a computing thread.
    pub async fn step<T: Send + 'static>(
        &self,
        account: &Account,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let paused = account.lap(Activity::Queue);
        self.platform.workers.give_way(account.priority(), Before::Reading).await;
        drop(paused);
        let _on_core = OnCore::new(&self.load);
        account.compute(&*self.platform.workers, work).await
    }

    /// The shards that have a folder.
    pub fn shards(&self) -> Result<BTreeSet<ShardId>> {
        Ok(self.platform.disk.list(ROOT)?.iter().filter_map(|name| parse_folder(name)).collect())
    }

    /// Whether the shard has this brick, with no known damage. It does not block.
    pub fn has(&self, shard: ShardId, entry: Entry) -> bool {
        self.bricks.lock().contains(shard, entry)
    }

    /// A shard that has this brick with no known damage, and the entry that it has it under, which
    /// may be of another lineage. It does not block.
    pub fn locate(&self, entry: Entry) -> Option<(Entry, ShardId)> {
        self.bricks.lock().locate(entry)
    }

    /// The newest brick with this [`Key::cache_key`](crate::Key), in any shard. It does not block.
    pub fn find(&self, cache_key: Digest) -> Option<(Entry, ShardId)> {
        self.bricks.lock().with_cache_key(cache_key)
    }

    /// The newest brick with this [`Key::lineage_key`](crate::Key), in any shard. It does not block.
    pub fn latest_in(&self, lineage_key: u64) -> Option<(Entry, ShardId)> {
        self.bricks.lock().in_lineage(lineage_key).last()
    }

    /// The bricks with this lineage key in the shards just before and just after this one, which are
    /// the likeliest to share tiles with its own. It does not block.
    pub fn neighbours(&self, lineage_key: u64, shard: ShardId) -> Vec<(Entry, ShardId)> {
        let known = self.bricks.lock();
        let before = known.in_lineage(lineage_key).take_while(|&(_, it)| it <= shard).last();
        before
            .into_iter()
            .chain(known.in_lineage(lineage_key).find(|&(_, it)| it > shard))
            .collect()
    }

    /// Opens a brick, even if it is known to be damaged. Its other tiles may still be read.
    pub fn brick(&self, shard: ShardId, entry: Entry, account: &Account) -> Result<Brick> {
        self.open_brick(shard, entry, Access::Read, account)
    }

    /// Fails unless a brick that an earlier process wrote still opens, with no known damage. That
    /// process may never have synced its name, so the shard's seal must.
    pub fn take_up(&self, shard: ShardId, entry: Entry, account: &Account) -> Result<()> {
        self.check_has(shard, [&entry])?;
        self.brick(shard, entry, account)?;
        self.note_old_name(shard, &path(shard, entry));
        self.check_has(shard, [&entry])
    }

    /// Opens a brick whose tiles are to come from the disk itself, and not from the page cache. That could
    /// hide rot, and is no use to a source that it cannot keep.
    pub fn brick_uncached(&self, shard: ShardId, entry: Entry, account: &Account) -> Result<Brick> {
        self.open_brick(shard, entry, Access::Uncached, account)
    }

    /// Opens a brick for reading, in either way.
    pub fn open_brick(
        &self,
        shard: ShardId,
        entry: Entry,
        access: Access,
        account: &Account,
    ) -> Result<Brick> {
        let store = self.clone();
        let on_damage = move || {
            // The file stays, since its other tiles may be the last good ones.
            store.bricks.lock().remove(shard, entry);
            store.raise_alarm(shard);
        };
        let open = |path: &str| self.platform.disk.open(path, access).map_err(missing);
        let (conditions, reporter) = (self.conditions.clone(), Box::new(on_damage.clone()));
        let brick = Brick::open(shard, entry, &open, conditions, account.clone(), reporter)
            .inspect_err(|error| {
                if !is_shortage(error) {
                    on_damage()
                }
            })?;
        // The damage may have been found under another name, or before a restart.
        if brick.is_damaged() && self.bricks.lock().remove(shard, entry) {
            self.raise_alarm(shard);
        }
        Ok(brick)
    }

    pub(crate) fn raise_alarm(&self, shard: ShardId) {
        (self.on_damage)(shard);
    }

    /// Raises the alarm, unless a read has failed through no fault of the shard's files.
    pub(crate) fn blame(&self, shard: ShardId, error: &(dyn std::error::Error + 'static)) {
        if !is_shortage(error) {
            self.raise_alarm(shard);
        }
    }

    /// Deletes a shard, one file in each turn at the disk, since freeing blocks can keep a disk as
    /// busy as writing them. It asks `must_stop` after each file, and gives false if it stopped early.
    pub async fn remove(
        &self,
        shard: ShardId,
        share: Share,
        must_stop: impl Fn() -> bool,
    ) -> Result<bool> {
        let list = self.blocking(move |store| Ok(store.platform.disk.list(&folder(shard))?));
        let (names, Platform { disk, workers, .. }) = (list.await?, &self.platform);
        for entry in names.iter().filter_map(|name| v1::parse_file_name(name)) {
            self.bricks.lock().remove(shard, entry);
        }
        let number = disk.number_of(&folder(shard));
        for name in names {
            let (disk, path) = (disk.clone(), format!("{}/{name}", folder(shard)));
            // A draft may remove itself meanwhile. Any other failure comes again below.
            drop(workers.disk(number, share, move || disk.remove_file(&path)).await);
            if must_stop() {
                return Ok(false);
            }
        }
        let disk = disk.clone();
        workers.disk(number, share, move || disk.remove_dir(&folder(shard))).await?;
        self.forget_names(shard);
        self.bricks.lock().contested.remove(&shard);
        Ok(true)
    }

    /// Fails unless a shard's disk can take so many more bytes.
    pub(crate) fn check_room(&self, shard: ShardId, bytes: u64) -> Result<()> {
        let fits = self.platform.disk.space_at(&folder(shard))?.has_room_for(bytes);
        ensure!(fits, Full, "a disk is full; free space with `halocline rm --purge`");
        Ok(())
    }

    pub(crate) fn create_shard(&self, shard: ShardId) -> Result<()> {
        let (disk, folder) = (&self.platform.disk, folder(shard));
        if disk.stat(&folder).is_err_and(|cause| cause.kind() == io::ErrorKind::NotFound) {
            // Noted on both sides, so that no sync by another caller can slip in between.
            self.note_name(shard, &folder);
            disk.create_dir(&folder)?;
            self.note_name(shard, &folder);
        }
        Ok(())
    }

    /// A new name for a file that is not yet in its place. A restart deletes any that is left.
    pub(crate) fn draft_path(&self, shard: ShardId) -> String {
        format!("{}/{DRAFT_PREFIX}{:x}", folder(shard), self.platform.host.random())
    }

    pub(crate) fn remember(&self, shard: ShardId, entry: Entry) {
        self.bricks.lock().insert(shard, entry);
    }

    /// Names a draft that has been synced.
    pub(crate) fn adopt(&self, draft: &str, shard: ShardId, entry: Entry) -> Result<()> {
        Ok(self.rename_draft(draft, shard, &path(shard, entry), Some(entry))?)
    }
}

pub(crate) fn missing(cause: io::Error) -> Error {
    let error = match cause.kind() {
        io::ErrorKind::NotFound => error!(
            Unavailable,
            "a replica lacks its copy; `halocline status` shows nodes that are down, and `verify` what is lost"
        ),
        _ => error!(Unavailable, "a replica cannot open its copy: {cause}"),
    };
    error.caused_by(cause)
}

pub(crate) fn folder(shard: ShardId) -> String {
    format!("{ROOT}/{}.{}.{}", shard.stage.job, shard.stage.index, shard.index)
}

pub(crate) fn parse_folder(name: &str) -> Option<ShardId> {
    let [job, stage, shard] = name.split('.').collect::<Vec<_>>()[..] else { return None };
    Some(
        StageId { job: JobId(job.parse().ok()?), index: stage.parse().ok()? }
            .shard(shard.parse().ok()?),
    )
}

pub(crate) fn path(shard: ShardId, entry: Entry) -> String {
    format!("{}/{}", folder(shard), v1::file_name(entry))
}
