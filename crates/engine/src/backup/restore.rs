//! Seeing one restore through. All that it needs of a backup is checked before anything is written.
//!
//! Each version then comes back by a job of its own, with a job's votes, receipts and retries. The
//! catalog knows how far each name has come, so a restore that is run again does only the rest.

use std::{collections::BTreeSet, pin::pin};

use futures::{StreamExt, TryStreamExt, stream};
use halocline_catalog::{JobState, Revived, name_is_taken};
use halocline_core::{Digest, Error, ErrorKind, JobId, Result, ensure, error};
use halocline_protocol::model::RestoreBackup;

use super::{Backups, NAMES_AT_ONCE, RECORDS_AT_ONCE, Tally};
use crate::{
    local::user_number,
    timeouts,
    vault::{SavedShard, SavedShards, SavedVersion, Vault},
    wire::CheckSaved,
};

/// One restore, on the node that runs it.
struct Restoring<'a> {
    node: &'a Backups,
    vault: Vault,
    /// The hash of the root record.
    backup: Digest,
    user: &'a str,
    tally: &'a Tally,
}

/// A name, and those of its versions that are still to be restored.
type Rest<'a> = (&'a str, &'a [SavedVersion]);

async fn run_all<T>(work: Vec<impl Future<Output = Result<T>>>) -> Result<Vec<T>> {
    stream::iter(work).buffer_unordered(NAMES_AT_ONCE).try_collect().await
}

impl Backups {
    /// Restores a backup's names on an administrator's behalf, or only checks them.
    pub async fn restore(&self, user: &str, request: &RestoreBackup, tally: &Tally) -> Result<()> {
        let RestoreBackup { url, backup: id, only, check, .. } = request;
        let vault = self.vault(url);
        let (backup, mut root) = vault.open(id.as_deref()).await?;
        for name in only {
            let is_there = root.names.contains_key(name);
            ensure!(is_there, NotFound, "backup {} has no array named {name:?}", root.id);
        }
        root.names.retain(|name, _| only.is_empty() || only.contains(name));
        let names = super::survey(&vault, &root, tally).await?;
        let mut rest = Vec::from_iter(names.iter().map(|(name, all)| (&name[..], &all[..])));
        let restoring = Restoring { node: self, vault, backup, user, tally };
        if !check {
            rest = run_all(rest.iter().map(|&all| restoring.rest_of(all)).collect()).await?;
        }
        run_all(rest.iter().map(|&rest| restoring.check(rest)).collect()).await?;
        if *check {
            return Ok(());
        }
        run_all(rest.iter().map(|&rest| restoring.restore(rest)).collect()).await?;
        if only.is_empty() {
            self.local.catalog.adopt_rules(root.rules).await?;
        }
        Ok(())
    }
}

impl Restoring<'_> {
    async fn revived(&self, name: &str) -> Result<Revived> {
        self.node.local.catalog.revived(name, self.backup).await
    }

    /// Leaves out the versions that are back already, and refuses a name that is in other use.
    async fn rest_of<'a>(&self, (name, versions): Rest<'a>) -> Result<Rest<'a>> {
        let Revived { mut through, is_taken, newest, .. } = self.revived(name).await?;
        // All of it may have come back, and have been removed since.
        if newest.is_none() && versions.iter().all(|it| it.number <= through) {
            through = 0;
        }
        let (back, rest) = versions.split_at(versions.partition_point(|it| it.number <= through));
        if is_taken && !rest.is_empty() {
            return Err(name_is_taken(name));
        }
        let bytes: u64 = back.iter().map(|version| version.schema.bytes()).sum();
        let mut tally = self.tally.lock();
        tally.bytes_checked += bytes;
        tally.bytes_done += bytes;
        tally.versions_skipped += back.len() as u64;
        Ok((name, rest))
    }

    async fn check(&self, (name, versions): Rest<'_>) -> Result<()> {
        let mut seen = BTreeSet::new();
        for version in versions {
            Box::pin(self.check_version(version, &mut seen)).await.map_err(about(name, version))?;
        }
        Ok(())
    }

    /// Has every file of a version read, but for those under the records that have been `seen`.
    async fn check_version(
        &self,
        version: &SavedVersion,
        seen: &mut BTreeSet<Digest>,
    ) -> Result<()> {
        for &piece in &version.labels.pieces {
            if seen.insert(piece) {
                self.vault.get_bytes(piece).await?;
            }
        }
        let shards: SavedShards = self.vault.get(version.shards).await?;
        let shards = Vec::from_iter(shards.into_values().filter(|&hash| seen.insert(hash)));
        let shards = stream::iter(shards).map(|hash| self.vault.get::<SavedShard>(hash));
        let shards: Vec<_> = shards.buffer_unordered(RECORDS_AT_ONCE).try_collect().await?;
        let bricks = shards.into_iter().flat_map(SavedShard::into_values);
        let bricks = Vec::from_iter(bricks.filter(|&hash| seen.insert(hash)));

        let (user, url) = (user_number(self.user), self.vault.url.clone());
        let calls =
            bricks.into_iter().map(move |record| CheckSaved { user, url: url.clone(), record });
        let mut answers = pin!(self.node.ingest.share_calls(calls));
        let mut left = version.schema.bytes();
        while let Some(bytes) = answers.try_next().await? {
            self.tally.lock().bytes_checked += bytes.min(left);
            left = left.saturating_sub(bytes);
        }
        self.tally.lock().bytes_checked += left;
        Ok(())
    }

    async fn restore(&self, (name, versions): Rest<'_>) -> Result<()> {
        for version in versions {
            Box::pin(self.restore_version(name, version)).await.map_err(about(name, version))?;
            self.tally.lock().bytes_done += version.schema.bytes();
            self.node.local.platform.host.reached("restore.version_back");
        }
        Ok(())
    }

    /// Another node may be at the same work, or have left its job running. That job then counts.
    async fn restore_version(&self, name: &str, version: &SavedVersion) -> Result<()> {
        let is_back = |it: &Revived| it.newest.is_some() && it.through >= version.number;
        let mut found = self.revived(name).await?;
        while let Some(job) = found.running.filter(|_| !is_back(&found)) {
            self.ending_of(job).await?.ok();
            found = self.revived(name).await?;
        }
        if is_back(&found) {
            return Ok(());
        }
        let restoring = async {
            let held = found.newest.as_ref().map_or(&[][..], |it| &it.labels.pieces);
            for &piece in version.labels.pieces.iter().filter(|it| !held.contains(it)) {
                let piece = self.vault.get_bytes(piece).await?;
                self.node.local.catalog.put_labels("", vec![piece], &[]).await?;
            }
            let (from, newest) = ((&self.vault, self.backup), found.newest.as_ref());
            let job = self.node.coordinator.revive(self.user, name, version, from, newest).await?;
            self.ending_of(job).await?
        };
        match restoring.await {
            Err(it) if it.kind == ErrorKind::Conflict && is_back(&self.revived(name).await?) => {
                Ok(())
            }
            ending => ending,
        }
    }

    /// The outer error says that the job's ending is unknown.
    async fn ending_of(&self, job: JobId) -> Result<Result<()>> {
        loop {
            match self.node.coordinator.watch(job, timeouts::RESTORE_WATCH).await?.0.state {
                JobState::Running => {}
                JobState::Committed(_) => return Ok(Ok(())),
                JobState::Failed { error, .. } => return Ok(Err(error)),
                JobState::Cancelled => return Ok(Err(error!(Conflict, "job {job} was cancelled"))),
            }
        }
    }
}

fn about(name: &str, version: &SavedVersion) -> impl Fn(Error) -> Error {
    move |cause| cause.reworded(|it| format!("cannot restore {name}@{}: {it}", version.number))
}
