//! Sending each call to the disks that its path is on.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

use halocline_core::Digest;

use super::{CATALOG_FOLDER, Disks, Numbered, SHARDS_FOLDER, each, if_found};
use crate::{Access, Disk, DiskState, File, Space, Stat, Stray};

#[derive(PartialEq)]
enum Route<'a> {
    Mirror,
    /// The folder of shards itself.
    Shards,
    /// The shard's folder with this name, or a file in it.
    Home(&'a str),
    Anywhere,
}

fn route(path: &str) -> Route<'_> {
    let mut parts = path.split('/');
    match (parts.next(), parts.next()) {
        (Some(CATALOG_FOLDER), _) => Route::Mirror,
        (Some(SHARDS_FOLDER), None) => Route::Shards,
        (Some(SHARDS_FOLDER), Some(name)) => Route::Home(name),
        _ => Route::Anywhere,
    }
}

impl Disks {
    /// The disk of a file that is on only one.
    fn find(&self, path: &str) -> io::Result<Numbered> {
        if let Route::Home(name) = route(path) {
            return self.home(name);
        }
        let found = self.in_use().into_iter().find(|(_, disk)| disk.stat(path).is_ok());
        self.numbered(found.map(|(number, _)| number))
    }

    /// The disk on which a file is to get another name.
    fn find_both(&self, from: &str, to: &str) -> io::Result<Arc<dyn Disk>> {
        let (number, disk) = self.find(from)?;
        match route(to) {
            Route::Home(name) if self.home(name)?.0 != number => {
                Err(io::ErrorKind::CrossesDevices.into())
            }
            _ => Ok(disk),
        }
    }

    fn create_anywhere(&self, path: &str, access: Access) -> io::Result<Arc<dyn File>> {
        let _choosing = self.loose_folders.lock();
        let (_, disk) = self.find(path).or_else(|_| {
            let (roomy, draw) = (self.roomy(), Digest::of(path.as_bytes()).number() as usize);
            self.numbered(draw.checked_rem(roomy.len()).map(|at| roomy[at].0))
        })?;
        if let Some((folder, _)) = path.rsplit_once('/') {
            disk.create_dir(folder)?;
        }
        disk.open(path, access)
    }

    /// Makes a call on every disk. It is enough that one succeeds. That one lacks a file hides no
    /// failure of another.
    fn on_all(&self, call: impl Fn(&dyn Disk) -> io::Result<()> + Sync) -> io::Result<()> {
        let results = each(self.together, &self.in_use(), |(_, disk)| call(&**disk));
        let lacks = |result: &io::Result<()>| {
            result.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::NotFound)
        };
        results
            .into_iter()
            .min_by_key(|it| (it.is_err(), lacks(it)))
            .unwrap_or_else(|| self.numbered(None).map(drop))
    }
}

#[deny(clippy::missing_trait_methods)]
impl Disk for Disks {
    fn open(&self, path: &str, access: Access) -> io::Result<Arc<dyn File>> {
        if route(path) == Route::Mirror {
            return self.mirror.open_file(path, access);
        }
        match self.find(path) {
            Err(_) if access.writes() && route(path) == Route::Anywhere => {
                self.create_anywhere(path, access)
            }
            found => found?.1.open(path, access),
        }
    }

    fn create_dir(&self, path: &str) -> io::Result<()> {
        match route(path) {
            Route::Mirror => self.mirror.change(|disk| disk.create_dir(path)),
            Route::Home(name) => self.create_home(name, path),
            Route::Shards => self.on_all(|disk| disk.create_dir(path)),
            Route::Anywhere => {
                self.loose_folders.lock().insert(path.into());
                self.on_all(|disk| disk.create_dir(path))
            }
        }
    }

    fn list(&self, path: &str) -> io::Result<Vec<String>> {
        let mut names = BTreeSet::new();
        match route(path) {
            Route::Mirror => return self.mirror.look(|disk| disk.list(path)),
            Route::Home(name) => return self.home(name)?.1.list(path),
            Route::Shards => {
                for disk in self.in_use() {
                    let note = |_: &_| self.health.lock()[disk.0].cannot_list = true;
                    names.extend(self.list_root(&disk).inspect_err(note)?);
                }
            }
            Route::Anywhere => {
                for (_, disk) in self.in_use() {
                    names.extend(if_found(disk.list(path))?.unwrap_or_default());
                }
            }
        }
        Ok(names.into_iter().collect())
    }

    fn stat(&self, path: &str) -> io::Result<Stat> {
        if route(path) == Route::Mirror {
            return self.mirror.look(|disk| disk.stat(path));
        }
        let (number, disk) = self.find(path)?;
        // File systems number their files from the bottom.
        disk.stat(path).map(|it| Stat { id: it.id ^ (number as u64).reverse_bits(), ..it })
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        match route(from) {
            Route::Mirror => self.mirror.change(|disk| disk.rename(from, to)),
            _ => self.find_both(from, to)?.rename(from, to),
        }
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        match route(from) {
            Route::Mirror => self.mirror.change(|disk| disk.link(from, to)),
            _ => self.find_both(from, to)?.link(from, to),
        }
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        match route(path) {
            Route::Mirror => self.mirror.change(|disk| disk.remove_file(path)),
            Route::Home(name) => self.home(name)?.1.remove_file(path),
            Route::Shards | Route::Anywhere => self.on_all(|disk| disk.remove_file(path)),
        }
    }

    fn remove_dir(&self, path: &str) -> io::Result<()> {
        match route(path) {
            Route::Mirror => self.mirror.change(|disk| disk.remove_dir(path)),
            Route::Home(name) => self.remove_home(name, path),
            Route::Shards | Route::Anywhere => self.on_all(|disk| disk.remove_dir(path)),
        }
    }

    fn sync_dir(&self, path: &str) -> io::Result<()> {
        match route(path) {
            Route::Mirror => self.mirror.change(|disk| disk.sync_dir(path)),
            Route::Home(name) => self.home(name)?.1.sync_dir(path),
            Route::Shards => self.sync_roots(),
            Route::Anywhere => self.on_all(|disk| disk.sync_dir(path)),
        }
    }

    fn space(&self) -> io::Result<Space> {
        let measure = |(_, disk): Numbered| disk.device().ok().zip(disk.space().ok());
        let devices = BTreeMap::from_iter(self.in_use().into_iter().filter_map(measure));
        let sum = |part: fn(&Space) -> u64| devices.values().map(part).sum();
        let lacks_inodes = devices.values().any(|it| it.lacks_inodes);
        Ok(Space { total: sum(|it| it.total), free: sum(|it| it.free), lacks_inodes })
    }

    fn device(&self) -> io::Result<u64> {
        let devices = self.in_use().into_iter().filter_map(|(_, disk)| disk.device().ok());
        devices.min().ok_or_else(|| io::Error::other("no disk answers"))
    }

    fn space_at(&self, path: &str) -> io::Result<Space> {
        let space = match route(path) {
            Route::Mirror => self.mirror.most_space(),
            Route::Home(name) if self.home(name).is_ok() => return self.home(name)?.1.space(),
            _ => self.roomy().into_iter().map(|(_, space)| space).min_by_key(|it| it.free),
        };
        space.ok_or_else(|| io::Error::other("no disk answers"))
    }

    fn number_of(&self, path: &str) -> usize {
        let Route::Home(name) = route(path) else { return 0 };
        self.home(name).map_or(0, |(number, _)| number)
    }

    fn wish_beside(&self, folder: &str, other: &str) {
        if let (Route::Home(name), Route::Home(beside)) = (route(folder), route(other)) {
            self.homes.lock().wish(name, beside);
        }
    }

    fn check(&self, number: usize) -> Vec<String> {
        self.check_one(number)
    }

    fn has_only_old_catalog(&self) -> bool {
        self.fallback().is_some()
    }

    fn fall_back(&self, renew: &dyn Fn(&dyn Disk) -> io::Result<()>) -> io::Result<()> {
        self.fallback().map_or(Ok(()), |disk| self.mirror.fall_back(disk, renew))
    }

    fn strays(&self) -> Vec<Stray> {
        let with_disk = |(name, number, home)| {
            Some(Stray { name, disk: self.numbered(Some(number)).ok()?.1, number, home })
        };
        self.homes.lock().strays().filter_map(with_disk).collect()
    }

    fn make_home(&self, stray: &Stray) {
        self.homes.lock().swap(stray);
    }

    fn remove_stray(&self, stray: &Stray) -> io::Result<()> {
        if self.homes.lock().take_stray(stray) {
            if_found(stray.disk.remove_dir(&format!("{SHARDS_FOLDER}/{}", stray.name)))?;
        }
        Ok(())
    }

    fn states(&self) -> Vec<DiskState> {
        let faults = Vec::from_iter(self.health.lock().iter().map(|it| it.fault.clone()));
        let states = self.given.iter().zip(faults).map(|(given, fault)| {
            let disk = given.disk.as_ref().ok().filter(|_| fault.is_none());
            let space = disk.and_then(|disk| disk.space().ok()).unwrap_or_default();
            DiskState { dir: given.name.clone(), fault, space }
        });
        states.collect()
    }
}
