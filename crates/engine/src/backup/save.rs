//! Seeing one backup through: pinning a state, having its bricks copied, and writing its records.
//!
//! No file counts until a node other than its writer has read and checked it in the same place.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use halocline_catalog::{Pinned, PinnedVersion, Version};
use halocline_core::{Digest, Error, ErrorKind, Result};
use halocline_protocol::model::NewBackup;
use halocline_store::{Entry, Manifest};
use parking_lot::Mutex;

use super::{Backups, NAMES_AT_ONCE, RECORDS_AT_ONCE, Tally, place::Place};
use crate::{
    local::{errand, user_number},
    source::Source,
    vault::{FORMAT, RECORD_BYTES, Record, Root, SavedShard, SavedShards, SavedVersion},
    wire::{CheckRecord, CheckSaved, SaveBrick, Saved},
};

/// The nodes that may write one brick in turn. What two write may go astray.
const WRITERS: usize = 3;

/// One backup, on the node that runs it.
struct Saving<'a> {
    node: &'a Backups,
    place: &'a Place,
    user: u64,
    tally: &'a Tally,
    /// The records of this node's that another has checked.
    checked: Mutex<BTreeSet<Digest>>,
}

/// The records of the bricks that have been saved, by the bricks' hashes.
type Known = BTreeMap<Digest, Digest>;

impl Backups {
    /// Backs up one state of every name. A repeat of the request goes on with the same backup.
    pub async fn save(&self, user: &str, request: &NewBackup, tally: &Tally) -> Result<()> {
        let (catalog, mut place) = (&self.local.catalog, Place::new(self, &request.url));
        let pin = Digest::of_value(&(user, &request.request_id, &place.vault.at.url));
        let (id, is_finished) = Box::pin(place.begin(pin)).await?;
        let mut saved = None;
        if !is_finished {
            let (pinned, user) = (catalog.pin(pin).await?, user_number(user));
            let saving = Saving { node: self, place: &place, user, tally, checked: <_>::default() };
            let ending = tokio::select! {
                biased;
                saved = Box::pin(saving.save(&id, pinned)) => saved,
                lapsed = catalog.keep_pin(pin) => Err(lapsed),
            };
            // After a passing fault another node goes on with the pin. Any that is left ends by itself.
            if ending.as_ref().is_err_and(|cause| cause.kind == ErrorKind::Unavailable) {
                return ending;
            }
            saved = Some(ending);
        }
        // Another node may have finished the same backup, and ended its pin.
        let opened = place.open(Some(&id)).await;
        if opened.is_ok() || matches!(saved, Some(Err(_))) {
            catalog.unpin(pin).await.ok();
        }
        match (saved, opened) {
            (Some(Err(cause)), Err(_)) => return Err(cause),
            (_, Err(cause))
                if matches!(cause.kind, ErrorKind::Corrupt | ErrorKind::Unavailable) =>
            {
                return Err(cause);
            }
            // Its last file has gone astray.
            (_, Err(cause)) => return Err(place.own_fault(&cause)),
            (Some(Ok(())), Ok(_)) => {}
            (_, Ok((_, root))) => drop(place.survey(&root, tally).await?),
        }
        let mut tally = tally.lock();
        tally.bytes_done = tally.bytes_total;
        Ok(())
    }
}

impl Saving<'_> {
    async fn save(&self, id: &str, Pinned { taken_ms, rules, versions, .. }: Pinned) -> Result<()> {
        let names = versions.chunk_by(|one, next| one.version.name == next.version.name);
        let saves = Vec::from_iter(names.map(|versions| self.save_name(versions)));
        {
            let mut tally = self.tally.lock();
            (tally.backup, tally.taken_ms) = (id.into(), taken_ms);
            (tally.names, tally.versions) = (saves.len() as u64, versions.len() as u64);
            tally.bytes_total = versions.iter().map(|it| it.version.schema.bytes()).sum();
        }
        let names = stream::iter(saves).buffer_unordered(NAMES_AT_ONCE).try_collect().await?;
        let root = Root { id: id.into(), taken_ms, rules, names, format: FORMAT };
        let root = self.put(Record::of(&root)?).await?;
        self.node.local.platform.host.reached("backup.before_finish");
        self.place.vault.finish(id, root).await.map_err(|cause| self.unwritten(cause))
    }

    /// Sees that the place has a sound copy of a record, and gives its hash.
    async fn put(&self, record: Record) -> Result<Digest> {
        let (Place { vault, crew, .. }, hash) = (self.place, record.hash);
        if !self.checked.lock().contains(&hash) {
            vault.put(record.clone()).await.map_err(|cause| self.unwritten(cause))?;
            let call =
                CheckRecord { vault: vault.at.clone(), record: hash, most_bytes: RECORD_BYTES };
            let besides = [self.node.local.me().id];
            match Box::pin(crew.assign(call.clone(), &besides)).await {
                Err(cause) if cause.kind == ErrorKind::Corrupt => {
                    Box::pin(vault.mend(record)).await.map_err(|cause| self.unwritten(cause))?;
                    Box::pin(crew.assign(call, &besides)).await?
                }
                checked => checked?,
            };
            self.checked.lock().insert(hash);
        }
        Ok(hash)
    }

    /// The place has taken this backup's first file, so unless it is full, another node may do better.
    fn unwritten(&self, cause: Error) -> Error {
        if cause.kind == ErrorKind::Full { cause } else { self.place.own_fault(&cause) }
    }

    /// Saves a name's versions in turn, so that what they share is copied once.
    async fn save_name(&self, versions: &[PinnedVersion]) -> Result<(String, Digest)> {
        let (mut saved, mut known) = (Vec::new(), Known::new());
        for pinned in versions {
            let Version { name, number, .. } = &pinned.version;
            let about =
                |it: Error| it.reworded(|it| format!("cannot back up {name}@{number}: {it}"));
            saved.push(Box::pin(self.save_version(pinned, &mut known)).await.map_err(about)?);
        }
        Ok((versions[0].version.name.clone(), self.put(Record::of(&saved)?).await?))
    }

    async fn save_version(&self, pinned: &PinnedVersion, known: &mut Known) -> Result<Digest> {
        for piece in &pinned.version.labels.pieces {
            if !self.checked.lock().contains(piece) {
                let bytes = self.node.local.catalog.pieces(&[*piece]).await?;
                self.put(Record::of_bytes(bytes)?).await?;
            }
        }
        let shards = self.save_cells(&pinned.version, known).await?;
        self.put(Record::of(&SavedVersion::new(pinned.clone(), shards))?).await
    }

    async fn save_cells(&self, version: &Version, known: &mut Known) -> Result<Digest> {
        let manifests = self.manifests(version).await?;
        self.save_bricks(version, &manifests, known).await?;
        let known = &*known;
        let put = |(index, Manifest(bricks))| async move {
            let shard = SavedShard::from_iter(bricks.iter().map(|(&id, it)| (id, known[&it.hash])));
            Result::<_>::Ok((index, self.put(Record::of(&shard)?).await?))
        };
        let puts = stream::iter(manifests).map(put).buffer_unordered(RECORDS_AT_ONCE);
        self.put(Record::of(&puts.try_collect::<SavedShards>().await?)?).await
    }

    async fn manifests(&self, version: &Version) -> Result<BTreeMap<u32, Manifest>> {
        let account = &errand(self.user);
        let fetch = |index: u32| async move {
            let read = |source: Source, hash| async move { source.manifest(hash).await };
            Ok((index, self.node.with_source(version.cells.shard(index), account, read).await?))
        };
        let shards = stream::iter(version.layout.shards(&version.schema.region));
        shards.map(fetch).buffer_unordered(RECORDS_AT_ONCE).try_collect().await
    }

    async fn save_bricks(
        &self,
        Version { cells, layout, schema, .. }: &Version,
        manifests: &BTreeMap<u32, Manifest>,
        known: &mut Known,
    ) -> Result<()> {
        let count = |entry: Entry, copied_bytes| {
            let cells = layout.clip(entry.key.brick, &schema.region).map_or(0, |it| it.cells());
            let mut tally = self.tally.lock();
            tally.bytes_done += cells * schema.dtype.size() as u64;
            tally.bytes_copied += copied_bytes;
        };
        let mut new = Vec::new();
        for (&index, manifest) in manifests {
            for &entry in manifest.0.values() {
                match known.contains_key(&entry.hash) {
                    true => count(entry, 0),
                    false => new.push((cells.shard(index), entry)),
                }
            }
        }
        // Neighbouring bricks are in different shards, so this order keeps every disk busy.
        new.sort_by_key(|(_, entry)| entry.key.brick);
        let (user, time_axis) = (self.user, layout.time_axis);
        let save = |(shard, entry)| async move {
            let vault = self.place.vault.at.clone();
            let call = SaveBrick { user, vault, shard, entry, time_axis, mends: false };
            Result::<_>::Ok((entry, self.save_brick(call).await?))
        };
        let mut answers = stream::iter(new).map(save).buffer_unordered(self.place.crew.width());
        while let Some((entry, Saved { record, copied_bytes })) = answers.try_next().await? {
            known.insert(entry.hash, record);
            count(entry, copied_bytes);
        }
        Ok(())
    }

    /// Has one node write what the place lacks of a brick, and another read all of it. No file is
    /// replaced unless several nodes have found the brick damaged.
    async fn save_brick(&self, mut call: SaveBrick) -> Result<Saved> {
        let (crew, mut writers, mut copied_bytes) = (&self.place.crew, Vec::new(), 0);
        loop {
            let (writer, saved) = crew.assign(call.clone(), &writers).await?;
            writers.push(writer);
            copied_bytes += saved.copied_bytes;
            let (vault, record) = (call.vault.clone(), saved.record);
            let check = CheckSaved { user: self.user, vault, record, before: None };
            match crew.assign(check, &[writer]).await {
                Err(it) if it.kind == ErrorKind::Corrupt && !call.mends => {
                    call.mends = true;
                    writers.clear();
                }
                Err(Error { kind: ErrorKind::Unavailable | ErrorKind::Corrupt, .. })
                    if writers.len() < WRITERS =>
                {
                    crew.shun(writer);
                }
                checked => return checked.map(|_| Saved { record, copied_bytes }),
            }
        }
    }
}
