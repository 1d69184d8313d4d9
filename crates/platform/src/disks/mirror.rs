//! The catalog's folder, of which every disk has a copy.
//!
//! Each change is made to all the *current* copies. One that misses a change is no longer current,
//! and before the change counts as made, the others move to a later *epoch*. So a start can tell which
//! copies to trust. The epoch is the name of an empty file, which even a full disk can change.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, Weak},
};

use halocline_core::Digest;
use parking_lot::Mutex;

use super::{
    CATALOG_FOLDER as FOLDER, Given, Numbered, Together, copy_over, if_found, opened, read_file,
};
use crate::{Access, Disk, File, Stat};

const EPOCH_PREFIX: &str = "epoch-";

pub(super) struct Mirror {
    /// Held for the whole of each change.
    state: Mutex<State>,
    together: Together,
    /// The disks whose copies were current when the node last stopped.
    were_current: Vec<usize>,
}

struct State {
    /// It is never empty.
    current: BTreeMap<usize, Arc<dyn Disk>>,
    epoch: u64,
    /// Whether a copy that is not current may still have the latest epoch on its disk.
    owes_epoch: bool,
    open: Vec<Weak<Mirrored>>,
}

fn epoch_of(disk: &dyn Disk) -> io::Result<Option<u64>> {
    let names = disk.list("")?;
    Ok(names.iter().filter_map(|name| name.strip_prefix(EPOCH_PREFIX)?.parse().ok()).max())
}

fn set_epoch(disk: &dyn Disk, epoch: u64) -> io::Result<()> {
    let name = |epoch| format!("{EPOCH_PREFIX}{epoch}");
    match epoch_of(disk)? {
        Some(old) => disk.rename(&name(old), &name(epoch))?,
        None => disk.open(&name(epoch), Access::Write)?.sync()?,
    }
    disk.sync_dir("")
}

/// The hash of each file in a copy.
fn contents(disk: &dyn Disk) -> io::Result<BTreeMap<String, Option<Digest>>> {
    let hashed = |name: String| {
        let bytes = read_file(disk, &format!("{FOLDER}/{name}"));
        (name, bytes.ok().map(|bytes| Digest::of(&bytes)))
    };
    Ok(if_found(disk.list(FOLDER))?.into_iter().flatten().map(hashed).collect())
}

/// The first success, or else the last failure.
fn first_ok<T>(results: impl Iterator<Item = io::Result<T>>) -> io::Result<T> {
    let mut last = Err(io::ErrorKind::NotFound.into());
    for result in results {
        last = result;
        if last.is_ok() {
            break;
        }
    }
    last
}

impl Mirror {
    /// Begins with one copy of the latest epoch: that which most agree with, since one may have rotted.
    pub fn open(given: &[Given], together: Together) -> Option<Arc<Self>> {
        let look = |it: Numbered| Some((epoch_of(&*it.1).ok()?, contents(&*it.1).ok()?, it));
        let copies = Vec::from_iter(opened(given).filter_map(look));
        let age = |(epoch, files, _): &(_, BTreeMap<_, _>, _)| (!files.is_empty(), *epoch);
        let latest = copies.iter().map(age).max()?;
        let mut best = Vec::from_iter(copies.iter().filter(|copy| age(copy) == latest));
        best.sort_by_key(|(_, files, _)| {
            let agreeing = copies.iter().filter(|(_, other, _)| other == files).count();
            std::cmp::Reverse((agreeing, files.values().flatten().count()))
        });
        let epoch = copies.iter().filter_map(|copy| copy.0).max().unwrap_or(0) + 1;
        let were_current = best.iter().map(|(.., (number, _))| *number).collect();
        let begin = |disk: &dyn Disk| disk.create_dir(FOLDER).and_then(|()| set_epoch(disk, epoch));
        let (.., first) = best.into_iter().find(|(.., (_, disk))| begin(&**disk).is_ok())?;
        let state =
            State { current: [first.clone()].into(), epoch, owes_epoch: false, open: Vec::new() };
        Some(Arc::new(Self { state: state.into(), together, were_current }))
    }

    pub fn was_current(&self, number: usize) -> bool {
        self.were_current.contains(&number)
    }

    /// Makes a disk's copy current.
    pub fn catch_up(&self, (number, disk): &Numbered) -> io::Result<()> {
        let mut state = self.state.lock();
        if state.current.contains_key(number) {
            return Ok(());
        }
        let (&from, source) = state.current.first_key_value().expect("one copy is current");
        let (wanted, found) = (contents(&**source)?, contents(&**disk)?);
        // A source that has been emptied must not empty the others.
        super::label::look_for(&**source)?;
        disk.create_dir(FOLDER)?;
        for (name, hash) in &wanted {
            match hash.is_some() && found.get(name) == Some(hash) {
                true => disk.open(&format!("{FOLDER}/{name}"), Access::Write)?.sync()?,
                false => copy_over(&**source, &**disk, FOLDER, name)?,
            }
        }
        for name in found.keys().filter(|&name| !wanted.contains_key(name)) {
            if_found(disk.remove_file(&format!("{FOLDER}/{name}")))?;
        }
        disk.sync_dir(FOLDER)?;

        // An open file may have been renamed, or have lost its name.
        let paths = wanted.keys().map(|name| format!("{FOLDER}/{name}"));
        let paths = paths.map(|path| Ok((source.stat(&path)?.id, path)));
        let paths = paths.collect::<io::Result<BTreeMap<_, _>>>()?;
        for file in state.open.iter().filter_map(Weak::upgrade) {
            let mut copies = file.copies.lock();
            copies.remove(number);
            let id = copies.get(&from).map(|it| it.stat()).transpose()?.map(|it| it.id);
            if let Some(path) = id.and_then(|id| paths.get(&id)) {
                copies.insert(*number, disk.open(path, file.access)?);
            }
        }
        // Even a call that fails may set the epoch, and the others must then leave it behind.
        let mut results = BTreeMap::from_iter(state.current.keys().map(|&it| (it, Ok(()))));
        results.insert(*number, set_epoch(&**disk, state.epoch));
        state.current.insert(*number, disk.clone());
        state.settle(results)
    }

    /// Stops using a disk's copy. False if there is no other.
    pub fn leave_out(&self, number: usize) -> bool {
        let mut state = self.state.lock();
        let others = state.current.keys().filter(|&&it| it != number);
        let results = others.map(|&it| (it, Ok(()))).collect();
        state.settle(results).is_ok()
    }

    /// Looks at the first copy that answers.
    pub fn look<T>(&self, look: impl Fn(&dyn Disk) -> io::Result<T>) -> io::Result<T> {
        first_ok(self.state.lock().current.values().map(|disk| look(&**disk)))
    }

    /// Changes every copy.
    pub fn change(&self, change: impl Fn(&dyn Disk) -> io::Result<()> + Sync) -> io::Result<()> {
        let mut state = self.state.lock();
        let results = self.at_once(&state.current, |disk| change(&**disk));
        state.settle(results)
    }

    pub fn open_file(self: &Arc<Self>, path: &str, access: Access) -> io::Result<Arc<dyn File>> {
        let (mut state, mut copies) = (self.state.lock(), BTreeMap::new());
        let open = |(&number, disk): (&usize, &Arc<dyn Disk>)| {
            (number, disk.open(path, access).map(|file| drop(copies.insert(number, file))))
        };
        let results = state.current.iter().map(open).collect();
        state.settle(results)?;
        let file = Arc::new(Mirrored { mirror: self.clone(), access, copies: copies.into() });
        state.open.retain(|file| file.strong_count() > 0);
        state.open.push(Arc::downgrade(&file));
        Ok(file)
    }

    fn at_once<T: Sync>(
        &self,
        copies: &BTreeMap<usize, T>,
        call: impl Fn(&T) -> io::Result<()> + Sync,
    ) -> BTreeMap<usize, io::Result<()>> {
        copies.keys().copied().zip(super::each(self.together, copies.values(), call)).collect()
    }
}

impl State {
    /// Keeps the copies on which a change has succeeded, unless it has on none.
    fn settle(&mut self, mut results: BTreeMap<usize, io::Result<()>>) -> io::Result<()> {
        loop {
            if !results.values().any(Result::is_ok) {
                return first_ok(results.into_values());
            }
            let before = self.current.len();
            self.current.retain(|number, _| results.get(number).is_some_and(Result::is_ok));
            self.owes_epoch |= self.current.len() < before;
            if !self.owes_epoch {
                return Ok(());
            }
            self.epoch += 1;
            let raise =
                |(&number, disk): (_, &Arc<dyn Disk>)| (number, set_epoch(&**disk, self.epoch));
            results = self.current.iter().map(raise).collect();
            self.owes_epoch = results.values().any(Result::is_err);
        }
    }
}

/// A file that is open on each disk.
struct Mirrored {
    mirror: Arc<Mirror>,
    access: Access,
    copies: Mutex<BTreeMap<usize, Arc<dyn File>>>,
}

impl Mirrored {
    fn current(&self, state: &State) -> BTreeMap<usize, Arc<dyn File>> {
        let mut copies = self.copies.lock();
        copies.retain(|number, _| state.current.contains_key(number));
        copies.clone()
    }

    fn look<T>(&self, mut look: impl FnMut(&dyn File) -> io::Result<T>) -> io::Result<T> {
        let state = self.mirror.state.lock();
        first_ok(self.current(&state).values().map(|file| look(&**file)))
    }

    fn change(&self, change: impl Fn(&dyn File) -> io::Result<()> + Sync) -> io::Result<()> {
        let mut state = self.mirror.state.lock();
        let results = self.mirror.at_once(&self.current(&state), |file| change(&**file));
        state.settle(results)
    }
}

impl File for Mirrored {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.look(|file| file.read_at(buffer, offset))
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.change(|file| file.write_at(bytes, offset))
    }

    fn sync(&self) -> io::Result<()> {
        self.change(|file| file.sync())
    }

    fn sync_all(&self) -> io::Result<()> {
        self.change(|file| file.sync_all())
    }

    fn stat(&self) -> io::Result<Stat> {
        self.look(|file| file.stat())
    }

    fn set_modified(&self, time_ms: u64) -> io::Result<()> {
        self.change(|file| file.set_modified(time_ms))
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        self.change(|file| file.resize(size))
    }

    fn evict(&self) -> io::Result<()> {
        self.look(|file| file.evict())
    }
}
