//! Which disk each shard's folder is on.
//!
//! A folder goes beside one whose files it will share, since a hard link cannot cross disks. Otherwise
//! a stage's folders are dealt out evenly, since a job waits for its busiest disk.
//!
//! A disk that returns may have a folder that has been made again on another. That is a *stray*, until
//! the store has merged the two.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    io,
};

use super::{Disks, Numbered, SHARDS_FOLDER as ROOT, each};
use crate::{Space, Stray};

/// The most wishes that are remembered. One is left over whenever its folder is never made.
const WISHES: usize = 4096;
/// A disk with less than one such part free gets nothing new, while another has more.
const SHORT_PARTS: u64 = 16;
/// Disks count as equally full if they differ by less than about one such part.
const LEVELS: u64 = 32;

pub(super) struct Homes {
    by_name: BTreeMap<String, usize>,
    /// For a folder that is yet to be made, the one that it should be beside.
    wishes: BTreeMap<String, String>,
    /// Each stray, with its disk.
    strays: BTreeSet<(String, usize)>,
    roots: Vec<Root>,
}

/// One disk's folder of shards.
#[derive(Clone, Copy, Default)]
struct Root {
    /// Rises before and after each folder is made in it.
    made: u64,
    /// What that count was when the last sync began.
    synced: u64,
    /// The folders that are being made.
    making: u32,
}

impl Homes {
    pub fn new(disks: usize) -> Self {
        let (by_name, wishes, strays) = Default::default();
        Self { by_name, wishes, strays, roots: vec![Root::default(); disks] }
    }

    pub fn wish(&mut self, name: &str, beside: &str) {
        if name == beside || self.by_name.contains_key(name) {
            return;
        }
        if self.wishes.len() == WISHES {
            self.wishes.clear();
        }
        self.wishes.entry(name.into()).or_insert_with(|| beside.into());
    }

    /// Forgets the folders on a disk, and gives their names. Their strays take their places.
    pub fn vacate(&mut self, disk: usize) -> Vec<String> {
        let gone = self.by_name.extract_if(.., |_, home| *home == disk);
        let gone = gone.map(|(name, _)| name).collect();
        for (name, other) in std::mem::take(&mut self.strays) {
            if other != disk {
                self.find(name, other);
            }
        }
        gone
    }

    /// Notes that a disk has a folder.
    fn find(&mut self, name: String, disk: usize) {
        match self.by_name.get(&name) {
            Some(&home) if home == disk => {}
            Some(_) => drop(self.strays.insert((name, disk))),
            None => {
                self.by_name.insert(name.clone(), disk);
                self.strays.remove(&(name, disk));
                self.roots[disk].made += 2;
            }
        }
    }

    /// Each stray's name, disk and home.
    pub fn strays(&self) -> impl Iterator<Item = (String, usize, usize)> {
        let with_home = |(name, disk): &(String, usize)| {
            let home = self.by_name.get(name).filter(|&home| home != disk)?;
            Some((name.clone(), *disk, *home))
        };
        self.strays.iter().filter_map(with_home)
    }

    /// Forgets a stray. False if it is not one, or has another home.
    pub fn take_stray(&mut self, Stray { name, number, home, .. }: &Stray) -> bool {
        self.by_name.get(name) == Some(home) && self.strays.remove(&(name.clone(), *number))
    }

    pub fn swap(&mut self, stray: &Stray) {
        if self.take_stray(stray) {
            self.by_name.remove(&stray.name);
            self.find(stray.name.clone(), stray.number);
            self.find(stray.name.clone(), stray.home);
        }
    }

    /// The disk that was wished for. If the other folder is not there yet, it will follow this one.
    fn take_wish(&mut self, name: &str) -> Option<usize> {
        let beside = self.wishes.remove(name)?;
        if let Some(&home) = self.by_name.get(&beside) {
            return Some(home);
        }
        self.by_name.get(self.wishes.entry(beside).or_insert_with(|| name.into())).copied()
    }

    /// Gives a folder a home among these disks, unless it has one. It may also wish for a `tight` one.
    fn settle(
        &mut self,
        name: &str,
        roomy: &[(usize, Space)],
        tight: Option<usize>,
    ) -> Option<usize> {
        if let Some(&home) = self.by_name.get(name) {
            return Some(home);
        }
        let is_allowed = |&disk: &usize| tight == Some(disk) || roomy.iter().any(|it| it.0 == disk);
        let wished = self.take_wish(name).filter(is_allowed);
        let stage = name.trim_end_matches(|letter| letter != '.');
        let later = self.by_name.range(stage.to_owned()..);
        let siblings = later.take_while(|(other, _)| other.starts_with(stage));
        let burden = |&&(disk, space): &&(usize, Space)| {
            let level = space.free / (space.total / LEVELS).max(1);
            let siblings = siblings.clone().filter(|&(_, &home)| home == disk).count();
            (siblings, Reverse(level), self.roots[disk].made)
        };
        let home = wished.or_else(|| Some(roomy.iter().min_by_key(burden)?.0))?;
        self.by_name.insert(name.into(), home);
        Some(home)
    }
}

impl Disks {
    pub(super) fn numbered(&self, number: Option<usize>) -> io::Result<Numbered> {
        let found = number.and_then(|it| Some((it, self.given[it].disk.clone().ok()?)));
        found.ok_or_else(|| io::Error::new(io::ErrorKind::NotFound, "no disk in use has the file"))
    }

    pub(super) fn home(&self, name: &str) -> io::Result<Numbered> {
        self.numbered(self.homes.lock().by_name.get(name).copied())
    }

    /// The disks that are not short of space, or else the one that has most.
    pub(super) fn roomy(&self) -> Vec<(usize, Space)> {
        let measure = |(number, disk): Numbered| Some((number, disk.space().ok()?));
        let mut disks = Vec::from_iter(self.in_use().into_iter().filter_map(measure));
        let most = disks.iter().map(|(_, space)| space.free).max().unwrap_or(0);
        disks.retain(|(_, it)| it.free == most || it.free > it.total.max(most) / SHORT_PARTS);
        disks
    }

    /// The disk that a folder wishes for, if that is short of space and is still best, since no other
    /// can spare room for copies of all the files that the folder would share.
    fn tight_wish(&self, name: &str, roomy: &[(usize, Space)]) -> Option<usize> {
        let beside = self.homes.lock().wishes.get(name)?.clone();
        let (number, disk) = self.home(&beside).ok()?;
        if roomy.iter().any(|it| it.0 == number) {
            return None;
        }
        let size = |file: &String| Some(disk.stat(&format!("{ROOT}/{beside}/{file}")).ok()?.size);
        let bytes = disk.list(&format!("{ROOT}/{beside}")).ok()?.iter().filter_map(size).sum();
        let is_full = !disk.space().ok()?.has_room_for(0);
        let can_spare = |(_, it): &(usize, Space)| match is_full {
            true => it.has_room_for(bytes),
            false => !Space { free: it.free.saturating_sub(bytes), ..*it }.is_short(),
        };
        (!roomy.iter().any(can_spare)).then_some(number)
    }

    pub(super) fn create_home(&self, name: &str, path: &str) -> io::Result<()> {
        let mut roomy = self.roomy();
        let (tight, mut homes) = (self.tight_wish(name, &roomy), self.homes.lock());
        let is_in_use = |&number: &usize| self.health.lock()[number].fault.is_none();
        roomy.retain(|(number, _)| is_in_use(number));
        let (number, disk) = self.numbered(homes.settle(name, &roomy, tight.filter(is_in_use)))?;
        homes.roots[number].made += 1;
        homes.roots[number].making += 1;
        drop(homes);
        let created = disk.create_dir(path);
        let root = &mut self.homes.lock().roots[number];
        (root.made, root.making) = (root.made + 1, root.making - 1);
        created
    }

    pub(super) fn remove_home(&self, name: &str, path: &str) -> io::Result<()> {
        let (_, disk) = self.home(name)?;
        disk.remove_dir(path)?;
        // If it has been made again meanwhile, the next listing finds it.
        self.homes.lock().by_name.remove(name);
        Ok(())
    }

    /// Syncs the folder of shards on each disk that has new names in it.
    pub(super) fn sync_roots(&self) -> io::Result<()> {
        let (mut disks, roots) = (self.in_use(), self.homes.lock().roots.clone());
        disks.retain(|&(it, _)| roots[it].synced < roots[it].made || roots[it].making > 0);
        let sync = |(number, disk): &Numbered| {
            disk.sync_dir(ROOT)?;
            let synced = &mut self.homes.lock().roots[*number].synced;
            *synced = roots[*number].made.max(*synced);
            Ok(())
        };
        each(self.together, &disks, sync).into_iter().collect()
    }

    /// The folders on a disk. It becomes the home of those that have none.
    pub(super) fn list_root(&self, (number, disk): &Numbered) -> io::Result<Vec<String>> {
        let (names, mut homes) = (disk.list(ROOT)?, self.homes.lock());
        if self.health.lock()[*number].fault.is_some() {
            return Ok(Vec::new());
        }
        names.iter().for_each(|name| homes.find(name.clone(), *number));
        Ok(names)
    }
}
