//! Seeing one restore through. All that it needs of a backup is checked before anything is written.
//!
//! Each version then comes back by a job of its own, with a job's votes, receipts and retries. The
//! catalog knows how far each name has come, so a restore that is run again does only the rest. It
//! also knows each restore's backup, and fences off every node but the last to take it up.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use halocline_catalog::{
    JobState, Restore, RestorePart, Revived, SpaceRules, Ticket, Undo, floor_after_restore,
    name_is_taken,
};
use halocline_core::{Digest, Error, ErrorKind, JobId, Labels, Result, dataset, ensure, error};
use halocline_protocol::model::RestoreBackup;

use super::{
    Backups, NAMES_AT_ONCE, Tally,
    check::Checking,
    place::{Names, Place},
};
use crate::{
    local::user_number,
    timeouts,
    vault::{RECORD_BYTES, Root, SavedVersion},
};

/// One restore, on the node that runs it.
struct Restoring<'a> {
    node: &'a Backups,
    place: Place,
    user: &'a str,
    request: &'a RestoreBackup,
    /// The hash of its request.
    id: Digest,
    tally: &'a Tally,
}

/// What a restore is to take from its backup.
struct Chosen {
    /// The hash of the root record.
    backup: Digest,
    rules: SpaceRules,
    names: Names,
}

/// One name of a backup.
#[derive(Clone, Copy)]
struct Name<'a> {
    backup: Digest,
    name: &'a str,
    versions: &'a [SavedVersion],
}

/// The room that each of a name's versions needs, by number, if it is still to be restored.
type Needs = BTreeMap<u64, u64>;

impl Chosen {
    fn names(&self) -> impl Iterator<Item = Name<'_>> {
        self.names.iter().map(|(name, versions)| Name { backup: self.backup, name, versions })
    }
}

/// Gives the results in order, though a large name holds up no other.
async fn run_all<T>(work: Vec<impl Future<Output = Result<T>>>) -> Result<Vec<T>> {
    let numbered = work.into_iter().enumerate().map(|(at, it)| async move { Ok((at, it.await?)) });
    let results = stream::iter(Vec::from_iter(numbered)).buffer_unordered(NAMES_AT_ONCE);
    results.try_collect().await.map(|all: BTreeMap<_, _>| all.into_values().collect())
}

impl Backups {
    /// Restores a backup's names on an administrator's behalf, or only checks them. A repeat of the
    /// request goes on with the same backup, or says how that ended.
    pub async fn restore(&self, user: &str, request: &RestoreBackup, tally: &Tally) -> Result<()> {
        let (place, id) = (Place::new(self, &request.url), Digest::by_names(&(user, request)));
        let restoring = Restoring { node: self, place, user, request, id, tally };
        if !request.check {
            return Box::pin(restoring.see_through()).await;
        }
        let chosen = restoring.choose(request.backup.as_deref()).await?;
        run_all(chosen.names().map(|it| restoring.check(it, 0, false)).collect()).await.map(drop)
    }
}

impl Restoring<'_> {
    async fn see_through(&self) -> Result<()> {
        let catalog = &self.node.local.catalog;
        let (backup, fence) = match catalog.restore(self.id).await? {
            Some(Restore { backup, ending: Some(ending), .. }) => {
                ending?;
                return self.report(&self.choose(Some(&backup)).await?).await;
            }
            Some(Restore { backup, fence, .. }) => (backup, fence + 1),
            None => (self.place.open(self.request.backup.as_deref()).await?.1.id, 1),
        };
        let ticket = Ticket { restore: self.id, fence };
        catalog.take_restore(ticket, &backup).await?;
        let ending = tokio::select! {
            biased;
            ending = Box::pin(self.restore_all(ticket, &backup)) => ending,
            fenced = catalog.keep_restore(ticket) => Err(fenced),
        };
        // After a passing fault another node goes on with it. If none does, it ends by itself.
        if !ending.as_ref().is_err_and(|cause| cause.kind == ErrorKind::Unavailable) {
            catalog.finish_restore(ticket, ending.clone()).await?;
        }
        ending.map(drop)
    }

    async fn choose(&self, id: Option<&str>) -> Result<Chosen> {
        let ((backup, mut root), only) = (self.place.open(id).await?, &self.request.only);
        for name in only {
            let is_there = root.names.contains_key(name);
            ensure!(is_there, NotFound, "backup {} has no array named {name:?}", root.id);
        }
        let mut wanted = BTreeSet::from_iter(only.iter().cloned());
        for name in only {
            wanted.extend(self.variables_of(name, &root).await?);
        }
        root.names.retain(|name, _| only.is_empty() || wanted.contains(name));
        let names = self.place.survey(&root, self.tally).await?;
        Ok(Chosen { backup, rules: root.rules, names })
    }

    /// The names of the arrays that a name has listed, if it is the record of a dataset.
    async fn variables_of(&self, name: &str, root: &Root) -> Result<Vec<String>> {
        let newest = self.place.versions(root.format, root.names[name]).await?.pop();
        let Some(record) = newest.filter(|it| dataset::is_record(&it.schema.dims)) else {
            return Ok(Vec::new());
        };
        let mut labels = Vec::new();
        for piece in record.labels.pieces {
            labels.extend(self.place.get_bytes(piece, RECORD_BYTES).await?);
        }
        let labels = Labels::decode(&labels)?;
        let variables = dataset::variables(&labels).into_iter().flatten();
        Ok(variables.map(|variable| dataset::array_name(name, variable)).collect())
    }

    /// Gives the rules that the cluster is to adopt.
    async fn restore_all(&self, ticket: Ticket, id: &str) -> Result<SpaceRules> {
        let (chosen, local) = (self.choose(Some(id)).await?, &self.node.local);
        let starts = run_all(chosen.names().map(|name| self.start_of(name)).collect()).await?;
        let checks =
            chosen.names().zip(starts).map(|(it, (at, shares))| self.check(it, at, shares));
        let needs = run_all(checks.collect()).await?;
        self.admit(&chosen, &needs).await?;

        let newest = chosen.names().flat_map(|it| it.versions).fold(0, |at, it| it.number.max(at));
        let floor =
            floor_after_restore(newest, local.platform.host.now_ms(), self.id.number() as u64);
        let is_whole = self.request.only.is_empty();
        let part = RestorePart { ticket, floor, is_whole, bytes: 0, is_last: false };
        // A dataset is there once its record is, so records come last.
        let (records, arrays): (Vec<_>, _) = chosen.names().zip(needs).partition(|(of, _)| {
            of.versions.last().is_some_and(|it| dataset::is_record(&it.schema.dims))
        });
        for names in [arrays, records] {
            let restores = names.into_iter().map(|(it, needs)| self.restore(it, needs, part));
            run_all(restores.collect()).await?;
        }
        self.report(&chosen).await?;
        Ok(if is_whole { chosen.rules } else { SpaceRules::default() })
    }

    async fn revived(&self, name: Name<'_>) -> Result<Revived> {
        self.node.local.catalog.revived(name.name, name.backup).await
    }

    /// How many of a name's versions are back already, and whether the last of those is readable.
    /// Refuses a name that is in other use.
    async fn start_of(&self, of @ Name { name, versions, .. }: Name<'_>) -> Result<(usize, bool)> {
        let found = self.revived(of).await?;
        let back = versions.partition_point(|it| found.has_back(it.number, self.id));
        let last = versions.last().filter(|_| back == versions.len());
        match (last, found.last_readable) {
            // What has become of it since is its owner's doing.
            (Some(_), _) if found.restore == Some(self.id) => {}
            (Some(last), Some(number)) => {
                let is_removed = !found.has_current;
                let is_unwanted = found.is_taken && !self.request.only.is_empty();
                ensure!(
                    !(last.tenure.is_current && (is_removed || is_unwanted)),
                    Conflict,
                    "{name:?} was restored from this backup, and has been changed or removed since; \
                     `halocline restore {name}@{number}` makes the backup's version current again"
                );
            }
            (Some(_), None) => return Err(name_is_taken(name, &found)),
            (None, _) if found.is_taken => return Err(name_is_taken(name, &found)),
            (None, _) => {}
        }
        let bytes: u64 = versions[..back].iter().map(|version| version.schema.bytes()).sum();
        let mut tally = self.tally.lock();
        tally.bytes_checked += bytes;
        tally.bytes_done += bytes;
        tally.versions_skipped += found.readable;
        Ok((back, found.last_readable.is_some()))
    }

    /// Checks a name's versions from `start` on. The first of those `shares` with the one before.
    async fn check(&self, of: Name<'_>, start: usize, shares: bool) -> Result<Needs> {
        let (back, rest) = of.versions.split_at(start);
        let mut checking = Checking::new(&self.place, user_number(self.user), self.tally);
        if let Some(last) = back.last().filter(|_| shares && !rest.is_empty()) {
            checking.follow(last).await.map_err(about(of.name, last))?;
        }
        let mut needs = Needs::new();
        for version in rest {
            let bytes = Box::pin(checking.check(version)).await;
            needs.insert(version.number, bytes.map_err(about(of.name, version))?);
        }
        Ok(needs)
    }

    /// Refuses the restore if the disks lack room for it. Jobs that another node left may commit
    /// meanwhile, so the room is found first, and then what is still to come.
    async fn admit(&self, chosen: &Chosen, needs: &[Needs]) -> Result<()> {
        let room = self.node.local.catalog.room_to_restore(chosen.backup).await?;
        let found = run_all(chosen.names().map(|name| self.revived(name)).collect()).await?;
        let left = chosen.names().zip(needs).zip(&found).flat_map(|((of, needs), found)| {
            let left = of.versions.iter().filter(|it| !found.has_back(it.number, self.id));
            left.filter(move |it| it.original(of.versions).is_none())
                .filter_map(|it| needs.get(&it.number))
        });
        room.admit(left.sum())
    }

    /// Counts what can be read now, whichever run brought it back.
    async fn report(&self, chosen: &Chosen) -> Result<()> {
        let found = run_all(chosen.names().map(|name| self.revived(name)).collect()).await?;
        let readable: u64 = found.iter().map(|it| it.readable).sum();
        let names_that = |test: fn(&Revived) -> bool| {
            chosen.names().zip(&found).filter(|it| test(it.1)).map(|it| it.0.name.into()).collect()
        };
        let mut tally = self.tally.lock();
        tally.names = found.iter().filter(|it| it.readable > 0).count() as u64;
        tally.names_changed = names_that(|it| it.is_taken);
        tally.names_renumbered = names_that(|it| it.last_readable > Some(it.through));
        (tally.versions, tally.versions_gone) = (readable, tally.versions.saturating_sub(readable));
        (tally.bytes_checked, tally.bytes_done) = (tally.bytes_total, tally.bytes_total);
        Ok(())
    }

    async fn restore(&self, of: Name<'_>, mut needs: Needs, part: RestorePart) -> Result<()> {
        for version in of.versions {
            let Some(bytes) = needs.remove(&version.number) else { continue };
            let part = RestorePart { bytes, is_last: needs.is_empty(), ..part };
            let restored = Box::pin(self.restore_version(of, version, part)).await;
            restored.map_err(about(of.name, version))?;
            self.tally.lock().bytes_done += version.schema.bytes();
            self.node.local.platform.host.reached("restore.version_back");
        }
        Ok(())
    }

    /// Another node may be at the same work, or have left its job running. That job then counts.
    async fn restore_version(
        &self,
        of: Name<'_>,
        version: &SavedVersion,
        part: RestorePart,
    ) -> Result<()> {
        let is_back = |it: &Revived| it.has_back(version.number, self.id);
        let mut found = self.revived(of).await?;
        while let Some(job) = found.running.filter(|_| !is_back(&found)) {
            self.ending_of(job).await?.ok();
            found = self.revived(of).await?;
        }
        if is_back(&found) {
            return Ok(());
        }
        let Backups { local, coordinator, .. } = self.node;
        let revival = version.revival(of.backup, part);
        if let Some(&SavedVersion { number, created_ms, .. }) = version.original(of.versions) {
            let undo = Undo { name: of.name.into(), number, created_ms, revival: revival.clone() };
            match local.catalog.revive_undo(undo).await {
                Err(cause) if cause.kind == ErrorKind::Gone => {}
                ending => return ending,
            }
        }
        let restoring = async {
            let held = found.newest.as_ref().map_or(&[][..], |it| &it.labels.pieces);
            for &piece in version.labels.pieces.iter().filter(|it| !held.contains(it)) {
                let piece = self.place.get_bytes(piece, RECORD_BYTES).await?;
                local.catalog.put_labels("", vec![piece], &[]).await?;
            }
            let from = (&*self.place.vault.at.url, revival);
            let job = coordinator.revive(self.user, of.name, version, from, found.newest.as_ref());
            self.ending_of(job.await?).await?
        };
        match restoring.await {
            Err(it) if it.kind == ErrorKind::Conflict && is_back(&self.revived(of).await?) => {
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
