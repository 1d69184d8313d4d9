//! Files and directories that know which of their changes are durable.
//!
//! The fault model of a power cut: each unsynced write, resize or change of a name is kept or lost
//! on its own, and a write may be torn at any sector. A rename within a directory is atomic.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, ErrorKind},
    mem,
    sync::Arc,
};

use fastrand::Rng;

const SECTOR: usize = 512;
const ROOT: Inode = 0;

pub(super) type Inode = usize;

/// Changes to a directory that happen together: each name, and what it now stands for.
type Renames = Vec<(String, Option<Inode>)>;

#[derive(Clone)]
pub(super) enum Edit {
    Write(usize, Vec<u8>),
    Resize(usize),
}

impl Edit {
    fn apply(&self, bytes: &mut Vec<u8>) {
        match self {
            Self::Write(offset, new) => write(bytes, *offset, new),
            Self::Resize(size) => bytes.resize(*size, 0),
        }
    }

    fn apply_torn(&self, bytes: &mut Vec<u8>, rng: &mut Rng) {
        let Self::Write(offset, new) = self else { return self.apply(bytes) };
        let (head, tail) = new.split_at(new.len().min(SECTOR - offset % SECTOR));
        let mut at = *offset;
        for sector in [head].into_iter().chain(tail.chunks(SECTOR)) {
            if rng.bool() {
                write(bytes, at, sector);
            }
            at += sector.len();
        }
    }
}

fn write(bytes: &mut Vec<u8>, offset: usize, new: &[u8]) {
    bytes.resize(bytes.len().max(offset + new.len()), 0);
    bytes[offset..][..new.len()].copy_from_slice(new);
}

#[derive(Clone, Default)]
pub(super) struct Contents {
    pub live: Vec<u8>,
    durable: Vec<u8>,
    unsynced: Vec<Edit>,
    pub modified_ms: u64,
    durable_modified_ms: u64,
    /// Cloned by each open handle, which keeps the file after its last name has gone.
    pub handles: Arc<()>,
}

impl Contents {
    pub fn edit(&mut self, edit: Edit, now_ms: u64) {
        self.modified_ms = now_ms;
        edit.apply(&mut self.live);
        self.unsynced.push(edit);
    }

    pub fn sync(&mut self) {
        if !self.unsynced.is_empty() {
            self.sync_time();
        }
        self.unsynced.drain(..).for_each(|edit| edit.apply(&mut self.durable));
    }

    pub fn sync_time(&mut self) {
        self.durable_modified_ms = self.modified_ms;
    }

    /// As on Linux, the edits stay readable, and no later sync makes them durable.
    pub fn fail_sync(&mut self) {
        self.unsynced.clear();
    }

    pub fn flip(&mut self, byte: usize, bit: u8) {
        for bytes in [&mut self.live, &mut self.durable] {
            bytes.get_mut(byte).into_iter().for_each(|byte| *byte ^= 1 << bit);
        }
    }

    fn cut_power(&mut self, rng: &mut Rng) {
        for edit in self.unsynced.drain(..) {
            match rng.u8(..3) {
                0 => edit.apply(&mut self.durable),
                1 => edit.apply_torn(&mut self.durable, rng),
                _ => {}
            }
        }
        self.live.clone_from(&self.durable);
        self.modified_ms = self.durable_modified_ms;
    }
}

#[derive(Clone, Default)]
pub(super) struct Directory {
    pub live: BTreeMap<String, Inode>,
    durable: BTreeMap<String, Inode>,
    unsynced: Vec<Renames>,
}

impl Directory {
    pub fn change(&mut self, names: &[(&str, Option<Inode>)]) {
        let renames = names.iter().map(|&(name, inode)| (name.to_owned(), inode)).collect();
        rename(&mut self.live, &renames);
        self.unsynced.push(renames);
    }

    pub fn sync(&mut self) {
        self.unsynced.drain(..).for_each(|renames| rename(&mut self.durable, &renames));
    }

    fn cut_power(&mut self, rng: &mut Rng) {
        self.unsynced.retain(|_| rng.bool());
        self.sync();
        self.live.clone_from(&self.durable);
    }
}

fn rename(names: &mut BTreeMap<String, Inode>, renames: &Renames) {
    for (name, inode) in renames {
        match inode {
            Some(inode) => names.insert(name.clone(), *inode),
            None => names.remove(name),
        };
    }
}

/// All that a drive holds at one moment.
#[derive(Clone)]
pub struct Snapshot {
    pub(super) files: BTreeMap<Inode, Contents>,
    pub(super) dirs: BTreeMap<Inode, Directory>,
    last: Inode,
}

impl Snapshot {
    pub(super) fn empty() -> Self {
        Self { files: BTreeMap::new(), dirs: [(ROOT, Directory::default())].into(), last: ROOT }
    }

    pub(super) fn find(&self, path: &str) -> io::Result<Inode> {
        path.split('/').filter(|name| !name.is_empty()).try_fold(ROOT, |at, name| {
            let dir = self.dirs.get(&at).ok_or(ErrorKind::NotADirectory)?;
            Ok(*dir.live.get(name).ok_or(ErrorKind::NotFound)?)
        })
    }

    pub(super) fn find_file(&self, path: &str) -> io::Result<Inode> {
        let inode = self.find(path)?;
        if self.files.contains_key(&inode) {
            Ok(inode)
        } else {
            Err(ErrorKind::IsADirectory.into())
        }
    }

    pub(super) fn dir(&mut self, path: &str) -> io::Result<&mut Directory> {
        let inode = self.find(path)?;
        Ok(self.dirs.get_mut(&inode).ok_or(ErrorKind::NotADirectory)?)
    }

    /// Makes `path` stand for `inode`, or for nothing.
    pub(super) fn name(&mut self, path: &str, inode: Option<Inode>) -> io::Result<()> {
        let (parent, name) = split(path);
        self.dir(parent)?.change(&[(name, inode)]);
        Ok(())
    }

    /// Gives `path` a new inode, for the caller to fill.
    pub(super) fn create(&mut self, path: &str) -> io::Result<Inode> {
        self.last += 1;
        self.name(path, Some(self.last))?;
        Ok(self.last)
    }

    /// Every file's path and inode.
    pub(super) fn walk(&self) -> Vec<(String, Inode)> {
        let (mut found, mut stack) = (Vec::new(), vec![(String::new(), ROOT)]);
        while let Some((path, inode)) = stack.pop() {
            let Some(dir) = self.dirs.get(&inode) else {
                found.push((path[1..].to_owned(), inode));
                continue;
            };
            stack.extend(dir.live.iter().rev().map(|(name, at)| (format!("{path}/{name}"), *at)));
        }
        found
    }

    /// The bytes in files that have a name or are open.
    pub(super) fn used(&self) -> u64 {
        let named: BTreeSet<_> = self.walk().into_iter().map(|(_, inode)| inode).collect();
        let kept = |(inode, file): &(&Inode, &Contents)| {
            named.contains(inode) || Arc::strong_count(&file.handles) > 1
        };
        self.files.iter().filter(kept).map(|(_, file)| file.live.len() as u64).sum()
    }

    pub(super) fn cut_power(&mut self, rng: &mut Rng) {
        self.dirs.values_mut().for_each(|dir| dir.cut_power(rng));
        let mut before = mem::take(&mut self.files);
        for (_, inode) in self.walk() {
            if let Some(mut file) = before.remove(&inode) {
                file.cut_power(rng);
                self.files.insert(inode, Contents { handles: Arc::default(), ..file });
            }
        }
    }
}

/// A path's directory and last name.
pub(super) fn split(path: &str) -> (&str, &str) {
    path.rsplit_once('/').unwrap_or(("", path))
}
