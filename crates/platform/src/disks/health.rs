//! Testing each disk, leaving out one that fails, and taking it back once it works again.

use std::io;

use super::{Disks, Given, Numbered, SHARDS_FOLDER, each, if_found, is_full, label};
use crate::Disk;

const PROBE: &str = "probe";
/// A write or a sync may fail now and then on a disk that is still of use.
const TRIES: usize = 3;
/// What has failed is tried again once the disk has passed this many tests in a row.
const PASSES: u32 = 10;

pub(super) struct Health {
    /// Why it is out.
    pub fault: Option<String>,
    /// Whether its folder of shards could not be listed.
    pub cannot_list: bool,
    passes: u32,
}

impl Health {
    pub fn new(given: &Given) -> Self {
        Self { fault: given.disk.as_ref().err().cloned(), cannot_list: false, passes: 0 }
    }
}

/// A full disk passes, since it still gives what it has.
fn test(disk: &dyn Disk) -> io::Result<()> {
    let once = || {
        label::look_for(disk)?;
        let tested = disk.create_dir(SHARDS_FOLDER).and_then(|()| disk.test(PROBE));
        tested.or_else(|cause| if is_full(&cause) { Ok(()) } else { Err(cause) })
    };
    (1..TRIES).fold(once(), |result, _| result.or_else(|_| once()))
}

impl Disks {
    /// Starts to use the disks that work. Where two have a folder, one that was in use to the last keeps it.
    pub(super) fn admit_all(&self) {
        let disks = Vec::from_iter(self.opened());
        let results = each(self.together, &disks, |disk| self.test_one(disk));
        let mut tested = Vec::from_iter(disks.into_iter().zip(results));
        tested.sort_by_key(|((number, _), _)| !self.mirror.was_current(*number));
        for (disk, result) in tested {
            if let Err(cause) = result.and_then(|()| self.admit(&disk)) {
                self.note_fault(disk.0, &cause);
            }
        }
    }

    /// See [`Disk::check`].
    pub(super) fn check_one(&self, number: usize) -> Vec<String> {
        let Some(disk) = self.opened().find(|it| it.0 == number) else { return Vec::new() };
        let result = self.test_one(&disk);
        let mut all = self.health.lock();
        let health = &mut all[number];
        health.passes = if result.is_ok() { health.passes % PASSES + 1 } else { 0 };
        let (is_due, is_out) = (health.passes == PASSES, health.fault.is_some());
        drop(all);
        // If all fail, the fault is the node's, and it counts as silent until they work again.
        let has_sound_disk =
            || self.in_use().iter().any(|other| other.0 != number && self.test_one(other).is_ok());
        match result {
            Ok(()) if is_due && is_out => {
                return self.admit(&disk).unwrap_or_else(|cause| self.note_fault(number, &cause));
            }
            Ok(()) if is_due => drop(self.mirror.catch_up(&disk)),
            Err(cause) if !is_out && has_sound_disk() && self.mirror.leave_out(number) => {
                return self.note_fault(number, &cause);
            }
            _ => {}
        }
        Vec::new()
    }

    /// A disk that works, unless any that does has a current copy of the catalog.
    pub(super) fn fallback(&self) -> Option<Numbered> {
        let mut sound = self.in_use();
        sound.retain(|disk| self.test_one(disk).is_ok());
        let is_needed = !sound.iter().any(|(number, _)| self.mirror.is_current(*number));
        sound
            .into_iter()
            .max_by_key(|(_, disk)| disk.space().map_or(0, |it| it.free))
            .filter(|_| is_needed)
    }

    fn test_one(&self, (number, disk): &Numbered) -> io::Result<()> {
        test(&**disk)?;
        // A listing is dear, so it is tested only after one has failed.
        if self.health.lock()[*number].cannot_list {
            disk.list(SHARDS_FOLDER)?;
            self.health.lock()[*number].cannot_list = false;
        }
        Ok(())
    }

    /// Leaves a disk out, and gives the folders that have gone with it.
    fn note_fault(&self, number: usize, cause: &io::Error) -> Vec<String> {
        tracing::warn!(dir = self.given[number].name, "a disk has failed: {cause}");
        let mut homes = self.homes.lock();
        self.health.lock()[number].fault = Some(cause.to_string());
        homes.vacate(number)
    }

    /// The node has since made them again on other disks, or has forgotten them.
    fn clear_loose_files(&self, disk: &dyn Disk) -> io::Result<()> {
        let folders = self.loose_folders.lock().clone();
        folders.iter().try_for_each(|folder| if_found(disk.remove_dir(folder)).map(drop))
    }

    /// Uses a disk, and gives the folders whose home it is.
    fn admit(&self, disk: &Numbered) -> io::Result<Vec<String>> {
        let (number, dir) = (disk.0, &self.given[disk.0].name);
        disk.1.sync_dir("")?;
        if let Err(cause) = self.mirror.catch_up(disk) {
            tracing::warn!(dir, "a disk has no copy of the catalog's files for now: {cause}");
        }
        let was_out = self.health.lock()[number].fault.is_some();
        if was_out {
            self.clear_loose_files(&*disk.1)?;
            self.health.lock()[number].fault = None;
        }
        let mut names = self.list_root(disk)?;
        names.retain(|name| self.home(name).is_ok_and(|(home, _)| home == number));
        if was_out {
            tracing::info!(dir, "a disk works again");
        }
        Ok(names)
    }
}
