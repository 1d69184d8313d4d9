//! A Zarr store's keys, in a folder or a zip.
//!
//! The stores that come with `zarrs` allocate whatever length a shard's index asks for, remember
//! every key they have read, and skip a zip's checksums. This one does none of that.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    io::{self, Read, Seek, SeekFrom},
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use halocline_core::Result;
use parking_lot::Mutex;
use zarrs::storage::{
    MaybeBytesIterator, ReadableStorageTraits, StorageError, StoreKey,
    byte_range::{ByteRange, ByteRangeIterator},
};
use zip::{CompressionMethod, ZipArchive, result::ZipError};

use super::{damaged, dataset::child, stored::CHUNK_BYTES};
use crate::{
    files::{Blob, Files, Kind, Stamp},
    integrity::Manifest,
};

/// The most that is read in one piece.
const VALUE_BYTES: u64 = 4 * CHUNK_BYTES;
/// A zip's entry of up to this size is read whole even for a part. A larger one is checked once, and
/// is then read in place.
const HELD_BYTES: u64 = 4 << 20;

/// The file or store that `path` is or lies in, and the path within it.
pub fn find(files: &dyn Files, path: &Path) -> io::Result<(PathBuf, String)> {
    let has = |folder: &Path, [new, old]: [&str; 2]| {
        Ok::<_, io::Error>(has_file(files, folder, new)? || has_file(files, folder, old)?)
    };
    if files.open(path)?.is_some() {
        return Ok((path.to_owned(), String::new()));
    }
    if !files.list(path)?.is_empty() {
        if !has(path, ["zarr.json", ".zarray"])? && !has_file(files, path, ".zgroup")? {
            return Ok((files.resolve(path)?, String::new()));
        }
        // An array's coordinates are beside it, or in any group above: first along the path as it
        // is given, which may end in a link to another disk, and then along the real one.
        let climb = |path: &Path| {
            let mut top = path;
            while let Some(parent) = top.file_name().and(top.parent())
                && has(parent, ["zarr.json", ".zgroup"])?
            {
                top = parent;
            }
            Ok::<_, io::Error>((top.to_owned(), within(top, path)))
        };
        let (top, inner) = climb(path)?;
        let top = if top.as_os_str().is_empty() { Path::new(".") } else { &top };
        let (root, outer) = climb(&files.resolve(top)?)?;
        return Ok((root, child(&outer, &inner)));
    }
    for outer in path.ancestors().skip(1).take_while(|outer| files.reaches(outer)) {
        if files.open(outer)?.is_some() {
            return Ok((outer.to_owned(), within(outer, path)));
        }
    }
    Err(io::Error::other("there is no such file, or it is an empty folder"))
}

/// Whether a folder has a file of Zarr's metadata. It has none only if a listing agrees.
fn has_file(files: &dyn Files, folder: &Path, name: &str) -> io::Result<bool> {
    let path = folder.join(name);
    if !files.reaches(&path) {
        return Ok(false);
    }
    let is_unlisted = || files.list(folder).is_ok_and(|all| all.iter().all(|it| it.name != *name));
    let found = files.open(&path).and_then(|file| match file {
        None if files.is_lost(&path)? => Err(io::Error::other("it is listed but was not found")),
        file => Ok(file),
    });
    match found {
        Ok(file) => Ok(file.is_some()),
        Err(cause) if cause.kind() == io::ErrorKind::PermissionDenied && is_unlisted() => Ok(false),
        Err(cause) => {
            let need = "is needed to find the store's coordinates";
            Err(io::Error::new(cause.kind(), format!("{} {need}: {cause}", path.display())))
        }
    }
}

/// Where the keys are.
pub enum Store {
    Folder(Arc<dyn Files>, PathBuf),
    Zip {
        archive: ZipArchive<Cursor>,
        file: Arc<dyn Blob>,
        folders: BTreeSet<String>,
        verdicts: Verdicts,
    },
}

/// For each large entry of a zip that has been wanted, why it does not match its checksum.
type Verdicts = Mutex<HashMap<String, Arc<OnceLock<Option<String>>>>>;

impl Store {
    /// The store in a zip.
    pub fn zip(file: Arc<dyn Blob>) -> Result<Self> {
        let archive = ZipArchive::new(Cursor { file: file.clone(), at: 0 }).map_err(damaged)?;
        let mut folders = BTreeSet::new();
        for name in archive.file_names() {
            let name = name.map_err(damaged)?;
            folders.extend(name.match_indices('/').map(|(end, _)| name[..end].to_owned()));
        }
        Ok(Self::Zip { archive, file, folders, verdicts: Mutex::default() })
    }

    /// The names of the folders in a folder, sorted, and then those of its links that lead nowhere.
    pub fn folders(&self, path: &str) -> io::Result<[BTreeSet<String>; 2]> {
        match self {
            Self::Folder(files, root) => {
                let entries = files.list(&root.join(path))?;
                let names = |kind: Kind| {
                    let wanted = entries.iter().filter(|it| it.kind == kind);
                    wanted.filter_map(|it| it.name.to_str().map(Into::into)).collect()
                };
                Ok([names(Kind::Folder), names(Kind::Lost)])
            }
            Self::Zip { folders, .. } => {
                let prefix = if path.is_empty() { String::new() } else { format!("{path}/") };
                let below = folders.range(prefix.clone()..).map_while(|f| f.strip_prefix(&prefix));
                let names = below.filter(|name| !name.is_empty() && !name.contains('/'));
                Ok([names.map(Into::into).collect(), BTreeSet::new()])
            }
        }
    }

    /// The keys below a folder, counted from it. `files` are those there, unless it is in a zip.
    pub fn keys(&self, path: &str, files: &[(PathBuf, Stamp)]) -> HashSet<String> {
        match self {
            Self::Folder(_, root) => {
                let folder = root.join(path);
                files.iter().map(|(file, _)| within(&folder, file)).collect()
            }
            Self::Zip { archive, .. } => {
                let names = archive.file_names().flatten();
                names.map(|name| within(Path::new(path), Path::new(&*name))).collect()
            }
        }
    }

    /// A key's whole value.
    pub fn read(&self, key: &str) -> io::Result<Option<Bytes>> {
        self.value(key, true)?.map(|value| value.read_all()).transpose()
    }

    fn value(&self, key: &str, whole: bool) -> io::Result<Option<Value>> {
        match self {
            Self::Folder(files, root) => {
                let file = files.open(&root.join(key))?;
                Ok(file.map(|file| Value::Span { len: file.size(), file, start: 0 }))
            }
            Self::Zip { archive, file, verdicts, .. } => {
                let mut archive = archive.clone();
                let mut entry = match archive.by_name(key) {
                    Err(ZipError::FileNotFound) => return Ok(None),
                    entry => entry?,
                };
                let in_place = !whole
                    && entry.size() > HELD_BYTES
                    && entry.compression() == CompressionMethod::Stored;
                if let Some(start) = entry.data_start().filter(|_| in_place) {
                    let verdict = verdicts.lock().entry(key.to_owned()).or_default().clone();
                    let check = || {
                        let mut entry =
                            io::BufReader::with_capacity(HELD_BYTES as usize, &mut entry);
                        io::copy(&mut entry, &mut io::sink()).err().map(|cause| cause.to_string())
                    };
                    if let Some(cause) = verdict.get_or_init(check) {
                        return Err(io::Error::other(cause.clone()));
                    }
                    return Ok(Some(Value::Span { file: file.clone(), start, len: entry.size() }));
                }
                let mut bytes = Vec::new();
                entry.take(VALUE_BYTES).read_to_end(&mut bytes)?;
                Ok(Some(Value::Held(bytes.into())))
            }
        }
    }
}

fn within(root: &Path, path: &Path) -> String {
    path.strip_prefix(root).map(|inner| inner.to_string_lossy().into_owned()).unwrap_or_default()
}

#[derive(Clone)]
enum Value {
    Span { file: Arc<dyn Blob>, start: u64, len: u64 },
    Held(Bytes),
}

impl Value {
    fn len(&self) -> u64 {
        match self {
            Self::Span { len, .. } => *len,
            Self::Held(bytes) => bytes.len() as u64,
        }
    }

    fn read_all(&self) -> io::Result<Bytes> {
        self.read(ByteRange::FromStart(0, None))
    }

    fn read(&self, range: ByteRange) -> io::Result<Bytes> {
        let len = self.len();
        let (first, count) = match range {
            ByteRange::FromStart(first, count) => {
                (first, count.unwrap_or(len.saturating_sub(first)))
            }
            ByteRange::Suffix(count) => (len.saturating_sub(count), count),
        };
        if first.saturating_add(count) > len || count > VALUE_BYTES {
            return Err(io::Error::other(format!(
                "{count} bytes from {first} are not among its {len}"
            )));
        }
        match self {
            Self::Held(bytes) => Ok(bytes.slice(first as usize..(first + count) as usize)),
            Self::Span { file, start, .. } => {
                file.read(start.saturating_add(first), count as usize)
            }
        }
    }
}

/// One array's keys, as a store of its own. `zarrs` would refuse some paths that Python writes, such
/// as that of a DataArray with no name.
pub struct Keys {
    store: Arc<Store>,
    folder: String,
    /// The files that it must have, if it is an export.
    manifest: Option<Arc<Manifest>>,
    /// The key of which parts were last wanted. `zarrs` asks for each chunk of a shard by itself.
    last: Mutex<Option<(StoreKey, Option<Value>)>>,
}

impl Keys {
    pub fn new(store: Arc<Store>, folder: String, manifest: Option<Arc<Manifest>>) -> Self {
        Self { store, folder, manifest, last: Mutex::default() }
    }

    /// The same keys for one read, so that reads do not take each other's last key away.
    pub fn afresh(&self) -> Self {
        Self::new(self.store.clone(), self.folder.clone(), self.manifest.clone())
    }

    fn path(&self, key: &StoreKey) -> String {
        child(&self.folder, key.as_str())
    }

    /// A chunk's value, unless it is absent from an export or is not the one that was exported.
    fn value(&self, key: &StoreKey, whole: bool) -> io::Result<Option<Value>> {
        let Some(manifest) = &self.manifest else {
            return self.store.value(&self.path(key), whole);
        };
        let refuse = |what| io::Error::other(format!("{what}; {}", Manifest::ADVICE));
        match self.store.read(&self.path(key))? {
            Some(bytes) if manifest.has(key.as_str(), &bytes) => Ok(Some(Value::Held(bytes))),
            Some(_) => Err(refuse("it is not the file that was exported")),
            None => Err(refuse("this file of the export is missing")),
        }
    }

    /// A value of which only parts are wanted.
    fn parts(&self, key: &StoreKey) -> Result<Option<Value>, StorageError> {
        let mut last = self.last.lock();
        if let Some((_, value)) = last.as_ref().filter(|(last, _)| last == key) {
            return Ok(value.clone());
        }
        let value = self.value(key, false).map_err(failed(&self.path(key)))?;
        *last = Some((key.clone(), value.clone()));
        Ok(value)
    }
}

impl ReadableStorageTraits for Keys {
    fn get(&self, key: &StoreKey) -> Result<Option<Bytes>, StorageError> {
        let read = || self.value(key, true)?.map(|value| value.read_all()).transpose();
        read().map_err(failed(&self.path(key)))
    }

    fn get_partial_many<'a>(
        &'a self,
        key: &StoreKey,
        ranges: ByteRangeIterator<'a>,
    ) -> Result<MaybeBytesIterator<'a>, StorageError> {
        let path = self.path(key);
        let Some(value) = self.parts(key)? else {
            return Ok(None);
        };
        Ok(Some(Box::new(ranges.map(move |range| value.read(range).map_err(failed(&path))))))
    }

    fn size_key(&self, key: &StoreKey) -> Result<Option<u64>, StorageError> {
        Ok(self.parts(key)?.map(|value| value.len()))
    }

    fn supports_get_partial(&self) -> bool {
        true
    }
}

fn failed(key: &str) -> impl Fn(io::Error) -> StorageError {
    move |cause| StorageError::Other(format!("{key}: {cause}"))
}

/// A position of its own in a shared file, so that threads can read one zip at a time.
#[derive(Clone)]
pub struct Cursor {
    file: Arc<dyn Blob>,
    at: u64,
}

impl Read for Cursor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.file.size().saturating_sub(self.at).min(buffer.len() as u64) as usize;
        if count > 0 {
            buffer[..count].copy_from_slice(&self.file.read(self.at, count)?);
        }
        self.at += count as u64;
        Ok(count)
    }
}

impl Seek for Cursor {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        let at = match to {
            SeekFrom::Start(at) => Some(at),
            SeekFrom::Current(by) => self.at.checked_add_signed(by),
            SeekFrom::End(by) => self.file.size().checked_add_signed(by),
        };
        self.at = at.ok_or(io::ErrorKind::InvalidInput)?;
        Ok(self.at)
    }
}
