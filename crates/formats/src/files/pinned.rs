//! Files held to the state in which an import first saw them.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use halocline_core::{Digest, Error, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{Blob, Entry, Files, Kind, Stamp, changed, fault, panics::contain};

/// The stamp of each file that a variable is made of, by a hash of its path.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pins(BTreeMap<u64, Stamp>);

impl FromIterator<(PathBuf, Stamp)> for Pins {
    fn from_iter<I: IntoIterator<Item = (PathBuf, Stamp)>>(files: I) -> Self {
        Self(files.into_iter().map(|(path, stamp)| (key(&path), stamp)).collect())
    }
}

impl Pins {
    /// The stamps, in an order that no path affects.
    pub fn stamps(&self) -> BTreeSet<Stamp> {
        self.0.values().copied().collect()
    }
}

fn key(path: &Path) -> u64 {
    let path: PathBuf = path.components().collect();
    Digest::of(path.as_os_str().as_encoded_bytes()).number() as u64
}

/// Files that refuse to open unless they are as pinned, and that remember a failure to read. The
/// libraries would call that damage, or pass over it and lose an attribute.
pub struct Pinned {
    files: Arc<dyn Files>,
    pins: Option<Arc<Pins>>,
    /// With no pins, the state in which each path was first found.
    seen: Mutex<BTreeMap<PathBuf, Option<Stamp>>>,
    failure: Arc<OnceLock<Error>>,
}

impl Pinned {
    pub fn new(files: Arc<dyn Files>, pins: Option<Arc<Pins>>) -> Arc<Self> {
        Arc::new(Self { files, pins, seen: Mutex::default(), failure: Arc::default() })
    }

    /// Fails unless every path that has been opened within these folders is still as it was.
    pub fn check_unchanged(&self, folders: &[PathBuf]) -> io::Result<()> {
        let seen: Vec<_> = self.seen.lock().keys().cloned().collect();
        let mut within = seen.iter().filter(|path| folders.iter().any(|it| path.starts_with(it)));
        within.try_for_each(|path| self.open(path).map(drop))
    }

    /// Fails if one of the files that a listing gives has been taken for absent.
    fn check_listed(&self, mut listed: impl Iterator<Item: AsRef<Path>>) -> io::Result<()> {
        let seen = self.seen.lock();
        let missed = listed.find(|path| seen.get(path.as_ref()) == Some(&None)).map(|path| {
            let path = path.as_ref().display();
            io::Error::other(format!("{path} is listed but was not found, so {}", changed()))
        });
        noted(&self.failure, missed.map_or(Ok(()), Err))
    }

    /// A hash of the state in which each path that has been opened was found.
    pub fn state(&self) -> Digest {
        Digest::of_value(&Vec::from_iter(
            self.seen.lock().iter().map(|(path, it)| (key(path), *it)),
        ))
    }

    /// The result of some parsing, unless a read has failed or the parser has panicked.
    pub fn vouch<T>(&self, parse: impl FnOnce() -> Result<T>) -> Result<T> {
        let result = contain(parse);
        self.failure.get().cloned().map_or(result, Err)
    }
}

fn noted<T>(failure: &OnceLock<Error>, result: io::Result<T>) -> io::Result<T> {
    result.inspect_err(|cause| drop(failure.set(fault(cause))))
}

impl Files for Pinned {
    fn open(&self, path: &Path) -> io::Result<Option<Arc<dyn Blob>>> {
        let file = self.files.open(path).and_then(|file| {
            let stamp = file.as_ref().map(|file| file.stamp());
            let due = match &self.pins {
                Some(pins) => pins.0.get(&key(path)).copied(),
                None => *self.seen.lock().entry(path.to_owned()).or_insert(stamp),
            };
            let is_as_due = match file.as_ref().zip(due) {
                Some((file, due)) => file.has_stamp(due)?,
                None => stamp == due,
            };
            if is_as_due { Ok(file) } else { Err(changed()) }
        });
        let watched = |file| Arc::new(Watched { file, failure: self.failure.clone() }) as _;
        Ok(noted(&self.failure, file)?.map(watched))
    }

    fn list(&self, folder: &Path) -> io::Result<Vec<Entry>> {
        let entries = noted(&self.failure, self.files.list(folder))?;
        let files = entries.iter().filter(|entry| entry.kind == Kind::File);
        self.check_listed(files.map(|entry| folder.join(&entry.name))).map(|()| entries)
    }

    fn resolve(&self, folder: &Path) -> io::Result<PathBuf> {
        self.files.resolve(folder)
    }

    fn walk(&self, folder: &Path) -> io::Result<Vec<(PathBuf, Stamp)>> {
        let files = noted(&self.failure, self.files.walk(folder))?;
        self.check_listed(files.iter().map(|(path, _)| path)).map(|()| files)
    }

    fn is_remote(&self, path: &Path) -> bool {
        self.files.is_remote(path)
    }
}

struct Watched {
    file: Arc<dyn Blob>,
    failure: Arc<OnceLock<Error>>,
}

impl Blob for Watched {
    fn size(&self) -> u64 {
        self.file.size()
    }

    fn stamp(&self) -> Stamp {
        self.file.stamp()
    }

    fn flush(&self) {
        self.file.flush();
    }

    fn read(&self, offset: u64, len: usize) -> io::Result<Bytes> {
        // A damaged header may ask for anything, and must not be given the memory for it.
        if offset.saturating_add(len as u64) > self.size() {
            let size = self.size();
            return Err(io::Error::other(format!("{len} bytes from {offset} are past its {size}")));
        }
        noted(&self.failure, self.file.read(offset, len))
    }
}
