//! The catalog's folder, of which every disk has a copy.
//!
//! Each change is made to all the *current* copies. One that misses a change is no longer current,
//! until it has caught up. A start goes by what the copies hold, but may find only such a one, so
//! it is marked as [`BEHIND`] if its disk allows that.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, Weak},
};

use bytes::Bytes;
use parking_lot::Mutex;

use super::{
    CATALOG_FOLDER as FOLDER, DRAFT_PREFIX, Given, Numbered, Together,
    copies::{Arbiter, BEHIND, CatalogCopy, Choice},
    if_found, put_file, read_file,
};
use crate::{Access, Disk, File, Space, Stat};

pub(super) struct Mirror {
    /// Held for the whole of each change.
    state: Mutex<State>,
    together: Together,
    arbiter: Arbiter,
    /// The disks that had the chosen files when the node started.
    were_current: Vec<usize>,
}

struct State {
    /// It is never empty.
    current: BTreeMap<usize, Arc<dyn Disk>>,
    open: Vec<Weak<Mirrored>>,
}

/// The files that a copy is to have. None leaves one as it is.
type Wanted = BTreeMap<String, Option<Bytes>>;

/// Durably gives a copy these files and no others.
fn rewrite(disk: &dyn Disk, wanted: &Wanted) -> io::Result<()> {
    disk.create_dir(FOLDER)?;
    disk.sync_dir("")?;
    for (name, bytes) in wanted {
        let path = format!("{FOLDER}/{name}");
        match bytes {
            None => drop(disk.stat(&path)?),
            Some(bytes) if read_file(disk, &path).is_ok_and(|found| found == bytes) => {
                disk.open(&path, Access::Write)?.sync()?
            }
            Some(bytes) => put_file(disk, &format!("{FOLDER}/{DRAFT_PREFIX}copy"), &path, bytes)?,
        }
    }
    for name in disk.list(FOLDER)?.iter().filter(|&name| !wanted.contains_key(name)) {
        if name == BEHIND {
            // The mark must outlast the old files.
            disk.sync_dir(FOLDER)?;
        }
        if_found(disk.remove_file(&format!("{FOLDER}/{name}")))?;
    }
    disk.sync_dir(FOLDER)
}

/// Marks a copy as one that misses changes. A full disk has room for another name of a file, or
/// else for a changed one. A disk that has failed may take neither.
fn mark_behind(disk: &dyn Disk) {
    let [mark, identity, probe] = [BEHIND, "identity", "probe"].map(|it| format!("{FOLDER}/{it}"));
    let marked = disk.stat(&mark).map(drop).or_else(|_| disk.link(&identity, &mark));
    let marked = marked.or_else(|_| disk.rename(&probe, &mark));
    marked.and_then(|()| disk.sync_dir(FOLDER)).ok();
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
    /// Begins with the copy that needs least to have the chosen files.
    pub fn open(
        given: &[Given],
        (disks, copies): (&[Numbered], &[CatalogCopy]),
        choice: &Choice,
        together: Together,
        arbiter: Arbiter,
    ) -> Option<Arc<Self>> {
        let chosen =
            |(name, &at): (&String, &usize)| (name.clone(), copies[at].files[name].clone());
        let wanted = Wanted::from_iter(choice.files.iter().map(chosen));
        let lacking = |copy: &CatalogCopy| {
            wanted.iter().filter(|&(name, bytes)| copy.files.get(name) != Some(bytes)).count()
        };
        let mut order = Vec::from_iter(copies.iter().map(lacking).zip(disks));
        order.retain(|(_, (number, _))| given[*number].disk.is_ok());
        order.sort_by_key(|&(lacking, _)| lacking);
        let were_current = order.iter().filter(|it| it.0 == 0).map(|(_, disk)| disk.0).collect();
        let (_, first) = order.into_iter().find(|(_, it)| rewrite(&*it.1, &wanted).is_ok())?;
        let state = State { current: [first.clone()].into(), open: Vec::new() };
        Some(Arc::new(Self { state: state.into(), together, arbiter, were_current }))
    }

    pub fn was_current(&self, number: usize) -> bool {
        self.were_current.contains(&number)
    }

    pub fn is_current(&self, number: usize) -> bool {
        self.state.lock().current.contains_key(&number)
    }

    /// See [`Disk::fall_back`].
    pub fn fall_back(
        &self,
        (number, disk): Numbered,
        renew: &dyn Fn(&dyn Disk) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut state = self.state.lock();
        if !state.current.contains_key(&number) {
            disk.create_dir(FOLDER)?;
            disk.sync_dir("")?;
            renew(&*disk)?;
            if_found(disk.remove_file(&format!("{FOLDER}/{BEHIND}")))?;
            for file in state.open.drain(..).filter_map(|file| file.upgrade()) {
                file.copies.lock().clear();
            }
            state.current = [(number, disk)].into();
        }
        Ok(())
    }

    /// Makes a disk's copy current.
    pub fn catch_up(&self, (number, disk): &Numbered) -> io::Result<()> {
        let mut state = self.state.lock();
        if !state.current.contains_key(number) {
            self.copy_to(&state, *number, &**disk).inspect_err(|_| mark_behind(&**disk))?;
            state.current.insert(*number, disk.clone());
        }
        Ok(())
    }

    /// Gives a disk the current files, and opens those on it that are open on the others.
    fn copy_to(&self, state: &State, number: usize, disk: &dyn Disk) -> io::Result<()> {
        let (&from, source) = state.current.first_key_value().expect("one copy is current");
        let mut wanted = Wanted::new();
        for name in source.list(FOLDER)? {
            let path = format!("{FOLDER}/{name}");
            let mut found = state.current.values().filter_map(|it| read_file(&**it, &path).ok());
            // A damaged file replaces no other.
            let bytes = match found.find(|bytes| !(self.arbiter.is_damaged)(&name, bytes)) {
                None => Some(read_file(&**source, &path)?).filter(|_| disk.stat(&path).is_err()),
                sound => sound,
            };
            wanted.insert(name, bytes);
        }
        // A source that has been emptied must not empty the others.
        super::label::look_for(&**source)?;
        rewrite(disk, &wanted)?;

        // An open file may have been renamed, or have lost its name.
        let paths = wanted.keys().map(|name| format!("{FOLDER}/{name}"));
        let paths = paths.map(|path| Ok((source.stat(&path)?.id, path)));
        let paths = paths.collect::<io::Result<BTreeMap<_, _>>>()?;
        for file in state.open.iter().filter_map(Weak::upgrade) {
            let mut copies = file.copies.lock();
            copies.remove(&number);
            let id = copies.get(&from).map(|it| it.stat()).transpose()?.map(|it| it.id);
            if let Some(path) = id.and_then(|id| paths.get(&id)) {
                copies.insert(number, disk.open(path, file.access)?);
            }
        }
        Ok(())
    }

    /// Stops using a disk's copy. False if there is no other.
    pub fn leave_out(&self, number: usize) -> bool {
        let mut state = self.state.lock();
        let others = state.current.keys().filter(|&&it| it != number);
        let results = others.map(|&it| (it, Ok(()))).collect();
        state.settle(results).is_ok()
    }

    /// The space of the current copy that has most, since it is enough that one takes a file.
    pub fn most_space(&self) -> Option<Space> {
        let disks = self.state.lock().current.clone();
        disks.values().filter_map(|disk| disk.space().ok()).max_by_key(|space| space.free)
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
    fn settle(&mut self, results: BTreeMap<usize, io::Result<()>>) -> io::Result<()> {
        if results.values().any(Result::is_ok) {
            let missed =
                |number: &usize, _: &mut _| !results.get(number).is_some_and(Result::is_ok);
            self.current.extract_if(.., missed).for_each(|(_, disk)| mark_behind(&*disk));
        }
        first_ok(results.into_values())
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
