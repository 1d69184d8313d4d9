//! Seeing one backup through: pinning a state, having its bricks copied, and writing its records.

use std::{collections::BTreeMap, pin::pin};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use halocline_catalog::{Pinned, PinnedVersion, Version};
use halocline_core::{Digest, Error, ErrorKind, Result};
use halocline_protocol::model::NewBackup;
use halocline_store::{Entry, Manifest};

use super::{Backups, NAMES_AT_ONCE, RECORDS_AT_ONCE, Tally};
use crate::{
    local::{errand, user_number},
    source::Source,
    vault::{Root, SavedShard, SavedShards, SavedVersion, Vault},
    wire::{SaveBrick, Saved},
};

/// One backup, on the node that runs it.
struct Saving<'a> {
    node: &'a Backups,
    vault: Vault,
    mark: Bytes,
    user: u64,
    verify: bool,
    tally: &'a Tally,
}

/// The records of the bricks that have been saved, by the bricks' hashes.
type Known = BTreeMap<Digest, Digest>;

impl Backups {
    /// Backs up one state of every name. A repeat of the request goes on with the same backup.
    pub async fn save(&self, user: &str, request: &NewBackup, tally: &Tally) -> Result<()> {
        let (catalog, vault) = (&self.local.catalog, self.vault(&request.url));
        let pin = Digest::of_value(&(user, &request.request_id, &vault.url));
        let mark = vault.claim(self.local.platform.host.random()).await?;
        let (id, is_finished) = vault.begin(pin).await?;
        if !is_finished {
            let pinned = catalog.pin(pin).await?;
            let (vault, user, verify) = (vault.clone(), user_number(user), request.verify);
            let saving = Saving { node: self, vault, mark, user, verify, tally };
            let saved = tokio::select! {
                biased;
                saved = saving.save(&id, pinned) => saved,
                lapsed = catalog.keep_pin(pin) => Err(lapsed),
            };
            // After a passing fault another node goes on with the pin. Any that is left ends by itself.
            if !saved.as_ref().is_err_and(|cause| cause.kind == ErrorKind::Unavailable) {
                catalog.unpin(pin).await.ok();
            }
            // Another node may have finished the same backup, and ended its pin.
            if saved.is_err() && !saving.vault.begin(pin).await.is_ok_and(|(_, is_done)| is_done) {
                return saved;
            }
        }
        let (_, root) = vault.open(Some(&id)).await?;
        super::survey(&vault, &root, tally).await?;
        let mut tally = tally.lock();
        tally.bytes_done = tally.bytes_total;
        Ok(())
    }
}

impl Saving<'_> {
    async fn save(&self, id: &str, Pinned { taken_ms, rules, versions, .. }: Pinned) -> Result<()> {
        {
            let mut tally = self.tally.lock();
            (tally.backup, tally.taken_ms) = (id.into(), taken_ms);
            tally.bytes_total = versions.iter().map(|it| it.version.schema.bytes()).sum();
        }
        let names = versions.chunk_by(|one, next| one.version.name == next.version.name);
        let saves = Vec::from_iter(names.map(|versions| self.save_name(versions)));
        let names = stream::iter(saves).buffer_unordered(NAMES_AT_ONCE).try_collect().await?;
        self.node.local.platform.host.reached("backup.before_finish");
        self.vault.finish(&Root { id: id.into(), taken_ms, rules, names }).await
    }

    /// Saves a name's versions in turn, so that what they share is copied once.
    async fn save_name(&self, versions: &[PinnedVersion]) -> Result<(String, Digest)> {
        let (mut saved, mut known) = (Vec::<SavedVersion>::new(), Known::new());
        for pinned @ PinnedVersion { version, .. } in versions {
            let Version { name, number, labels, .. } = version;
            let about =
                |it: Error| it.reworded(|it| format!("cannot back up {name}@{number}: {it}"));
            for piece in &labels.pieces {
                if saved.last().is_none_or(|last| !last.labels.pieces.contains(piece)) {
                    let bytes = self.node.local.catalog.pieces(&[*piece]).await.map_err(about)?;
                    self.vault.put_bytes(bytes.into()).await?;
                }
            }
            let shards = Box::pin(self.save_cells(version, &mut known)).await.map_err(about)?;
            saved.push(SavedVersion::new(pinned.clone(), shards));
        }
        Ok((versions[0].version.name.clone(), self.vault.put(&saved).await?))
    }

    async fn save_cells(&self, version: &Version, known: &mut Known) -> Result<Digest> {
        let manifests = self.manifests(version).await?;
        self.save_bricks(version, &manifests, known).await?;
        let known = &*known;
        let put = |(index, Manifest(bricks))| async move {
            let shard = SavedShard::from_iter(bricks.iter().map(|(&id, it)| (id, known[&it.hash])));
            Result::<_>::Ok((index, self.vault.put(&shard).await?))
        };
        let puts = stream::iter(manifests).map(put).buffer_unordered(RECORDS_AT_ONCE);
        self.vault.put(&puts.try_collect::<SavedShards>().await?).await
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
        let (&Self { user, verify, .. }, time_axis) = (self, layout.time_axis);
        let (url, mark) = (self.vault.url.clone(), self.mark.clone());
        let calls = new.into_iter().map(move |(shard, entry)| {
            let (url, mark) = (url.clone(), mark.clone());
            SaveBrick { user, url, mark, shard, entry, time_axis, verify }
        });
        let mut answers = pin!(self.node.ingest.share_calls(calls));
        while let Some(Saved { entry, record, copied_bytes }) = answers.try_next().await? {
            known.insert(entry.hash, record);
            count(entry, copied_bytes);
        }
        Ok(())
    }
}
