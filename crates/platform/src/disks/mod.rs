//! Several disks that a node uses as one [`Disk`].
//!
//! | Path | Where it is |
//! |---|---|
//! | `shards/NAME/` | All on one disk, its *home* (`homes`) |
//! | `catalog/` | On every disk, so that the node can lose any (`copies`, `mirror`) |
//! | Any other file | On any one disk. Such files can be made again |
//!
//! A disk that fails its test is *out*: all that it has seems deleted, until it passes again (`health`).

pub(crate) mod copies;
mod health;
mod homes;
pub(crate) mod label;
mod mirror;
mod routes;

use std::{collections::BTreeSet, io, sync::Arc};

use halocline_core::{Result, error};
use parking_lot::Mutex;

use self::{copies::Arbiter, health::Health, homes::Homes, mirror::Mirror};
use crate::{Access, Disk, Host};

/// The folder whose folders are dealt out among the disks.
pub const SHARDS_FOLDER: &str = "shards";
/// The folder that every disk has a copy of.
pub const CATALOG_FOLDER: &str = "catalog";
/// Starts the name of a file that is not yet whole.
pub const DRAFT_PREFIX: &str = "draft.";

/// A folder that a node was given.
pub(crate) struct Given {
    /// What the operator calls it.
    pub name: String,
    /// Where its file system is mounted.
    pub mount: String,
    /// The folder, or why it cannot be used.
    pub disk: Result<Arc<dyn Disk>, String>,
}

/// Makes some blocking calls, at once if it can.
pub(crate) type Together = fn(&[&(dyn Fn() -> io::Result<()> + Sync)]) -> Vec<io::Result<()>>;

/// A disk, with its place among those that were given.
type Numbered = (usize, Arc<dyn Disk>);

pub(crate) struct Disks {
    given: Vec<Given>,
    health: Mutex<Vec<Health>>,
    homes: Mutex<Homes>,
    /// The folders whose files may be on any disk. It is held while a disk is chosen for such a file,
    /// so that two callers choose the same.
    loose_folders: Mutex<BTreeSet<String>>,
    mirror: Arc<Mirror>,
    together: Together,
}

/// Joins a node's folders. One that has never been among others is used as it is. It blocks.
pub(crate) fn join(
    mut given: Vec<Given>,
    host: &dyn Host,
    together: Together,
    arbiter: Arbiter,
) -> Result<Arc<dyn Disk>> {
    if let [Given { disk: Ok(only), .. }] = &given[..]
        && matches!(label::read(&**only), Ok(None))
    {
        return Ok(only.clone());
    }
    let survey = label::Survey::of(&mut given)?;
    let (disks, copies) = copies::read_all(&mut given);
    if copies.iter().all(|copy| copy.files.is_empty()) {
        check_all_usable(&given)?;
    }
    let choice = (arbiter.choose)(&copies)?;
    survey.renew(&mut given, host)?;
    for &place in &choice.set_aside {
        let (number, disk) = &disks[place];
        if let Err(cause) = copies::set_aside(&**disk, &copies[place]) {
            given[*number].disk = Err(cause.to_string());
        }
    }
    for Given { name, disk, .. } in &given {
        if let Err(cause) = disk {
            tracing::warn!(dir = name, "a disk has failed: {cause}");
        }
    }
    let mirror = Mirror::open(&given, (&disks, &copies), &choice, together, arbiter);
    let mirror = mirror.ok_or_else(|| none_usable(&given))?;
    let health = Mutex::new(given.iter().map(Health::new).collect());
    let (homes, loose_folders) = (Mutex::new(Homes::new(given.len())), Mutex::default());
    let disks = Disks { given, health, homes, loose_folders, mirror, together };
    disks.admit_all();
    if disks.in_use().is_empty() { Err(none_usable(&disks.given)) } else { Ok(Arc::new(disks)) }
}

/// A folder that cannot be read is not an empty one, so no node begins afresh beside it.
fn check_all_usable(given: &[Given]) -> Result<()> {
    match given.iter().find_map(|it| Some((&it.name, it.disk.as_ref().err()?))) {
        Some((name, cause)) => Err(error!(
            Invalid,
            "cannot use {name} as a data folder: {cause}. No other folder has this node's \
             identity; mend that one, or leave it out to begin as a new node"
        )),
        None => Ok(()),
    }
}

pub(crate) fn none_usable(given: &[Given]) -> halocline_core::Error {
    let fault = |it: &Given| {
        let cause = it.disk.as_ref().err().map_or("it cannot be read and written", String::as_str);
        format!("cannot use {} as a data folder: {cause}", it.name)
    };
    error!(Invalid, "{}", Vec::from_iter(given.iter().map(fault)).join("; "))
}

impl Disks {
    /// The disks that could be opened, even if they are out.
    fn opened(&self) -> impl Iterator<Item = Numbered> {
        opened(&self.given)
    }

    fn in_use(&self) -> Vec<Numbered> {
        let health = self.health.lock();
        self.opened().filter(|&(number, _)| health[number].fault.is_none()).collect()
    }
}

fn opened(given: &[Given]) -> impl Iterator<Item = Numbered> {
    given.iter().enumerate().filter_map(|(number, it)| Some((number, it.disk.clone().ok()?)))
}

/// Makes a call for each item, at once if it can.
fn each<'a, T: Sync + 'a>(
    together: Together,
    items: impl IntoIterator<Item = &'a T>,
    call: impl Fn(&T) -> io::Result<()> + Sync,
) -> Vec<io::Result<()>> {
    let call = &call;
    let calls = Vec::from_iter(items.into_iter().map(|item| move || call(item)));
    together(&Vec::from_iter(calls.iter().map(|call| call as _)))
}

fn is_full(cause: &io::Error) -> bool {
    matches!(cause.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// None if the file or folder does not exist.
fn if_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

fn read_file(disk: &dyn Disk, path: &str) -> io::Result<bytes::Bytes> {
    let file = disk.open(path, Access::Read)?;
    file.read_range(0..file.size()?)
}

/// Writes a file, which gets its name only once it is whole and synced.
fn put_file(disk: &dyn Disk, draft: &str, path: &str, bytes: &[u8]) -> io::Result<()> {
    let write = || {
        let file = disk.open(draft, Access::Write)?;
        file.resize(0)?;
        file.write_at(bytes, 0)?;
        file.sync()?;
        disk.rename(draft, path)
    };
    write().inspect_err(|_| drop(disk.remove_file(draft)))
}
