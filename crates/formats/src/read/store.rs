//! A Zarr store's keys, in a folder or a zip.
//!
//! The stores that come with `zarrs` allocate whatever length a shard's index asks for, remember
//! every key they have read, and skip a zip's checksums. This one does none of that.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, Read, Seek, SeekFrom},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;
use halocline_core::{Result, error};
use zarrs::storage::{
    MaybeBytesIterator, ReadableStorageTraits, StorageError, StoreKey,
    byte_range::{ByteRange, ByteRangeIterator},
};
use zip::{CompressionMethod, ZipArchive, result::ZipError};

use super::{damaged, stored::CHUNK_BYTES};

/// The most that is read in one piece.
const VALUE_BYTES: u64 = 4 * CHUNK_BYTES;
/// A zip's entry of up to this size is read whole even for a part, so that its checksum is checked.
const CHECKED_BYTES: u64 = 4 << 20;

/// Where the keys are.
pub enum Store {
    Folder(PathBuf),
    Zip { archive: ZipArchive<Cursor>, file: Arc<File>, folders: BTreeSet<String> },
}

impl Store {
    /// The store that `path` is or lies in, and the path within it. `None` for any other file.
    pub fn open(path: &Path) -> Result<Option<(Self, String)>> {
        let missing = |cause: io::Error| error!(Invalid, "{cause}");
        if path.is_dir() {
            let path = path.canonicalize().map_err(missing)?;
            let has =
                |folder: &Path, keys: [&str; 2]| keys.iter().any(|key| folder.join(key).is_file());
            // An array's coordinates are beside it.
            let in_group = |parent: &&Path| {
                has(&path, ["zarr.json", ".zarray"]) && has(parent, ["zarr.json", ".zgroup"])
            };
            let root = path.parent().filter(in_group).unwrap_or(&path);
            return Ok(Some((Self::Folder(root.to_owned()), within(root, &path))));
        }
        let outer = path.ancestors().find(|outer| outer.is_file()).unwrap_or(path);
        let file = Arc::new(File::open(outer).map_err(missing)?);
        let mut magic = [0; 2];
        if file.read_exact_at(&mut magic, 0).is_err() || &magic != b"PK" {
            return Ok(None);
        }
        let len = file.metadata().map_err(missing)?.len();
        let archive =
            ZipArchive::new(Cursor { file: file.clone(), at: 0, len }).map_err(damaged)?;
        let mut folders = BTreeSet::new();
        for name in archive.file_names() {
            let name = name.map_err(damaged)?;
            folders.extend(name.match_indices('/').map(|(end, _)| name[..end].to_owned()));
        }
        Ok(Some((Self::Zip { archive, file, folders }, within(outer, path))))
    }

    /// The names of the folders in a folder, sorted.
    pub fn folders(&self, path: &str) -> io::Result<BTreeSet<String>> {
        match self {
            Self::Folder(root) => {
                let entries = fs::read_dir(root.join(path))?.collect::<io::Result<Vec<_>>>()?;
                let folders = entries.iter().filter(|entry| entry.path().is_dir());
                Ok(folders.filter_map(|entry| entry.file_name().into_string().ok()).collect())
            }
            Self::Zip { folders, .. } => {
                let prefix = if path.is_empty() { String::new() } else { format!("{path}/") };
                let below = folders.range(prefix.clone()..).map_while(|f| f.strip_prefix(&prefix));
                Ok(below
                    .filter(|name| !name.is_empty() && !name.contains('/'))
                    .map(Into::into)
                    .collect())
            }
        }
    }

    /// A key's whole value.
    pub fn read(&self, key: &str) -> io::Result<Option<Bytes>> {
        self.value(key, true)?.map(|value| value.read(ByteRange::FromStart(0, None))).transpose()
    }

    fn value(&self, key: &str, whole: bool) -> io::Result<Option<Value>> {
        match self {
            Self::Folder(root) => match File::open(root.join(key)) {
                Ok(file) => Ok(Some(Value::Span {
                    len: file.metadata()?.len(),
                    file: file.into(),
                    start: 0,
                })),
                Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(None),
                Err(cause) => Err(cause),
            },
            Self::Zip { archive, file, .. } => {
                let mut archive = archive.clone();
                let entry = match archive.by_name(key) {
                    Err(ZipError::FileNotFound) => return Ok(None),
                    entry => entry?,
                };
                let in_place = !whole
                    && entry.size() > CHECKED_BYTES
                    && entry.compression() == CompressionMethod::Stored;
                if let Some(start) = entry.data_start().filter(|_| in_place) {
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

enum Value {
    Span { file: Arc<File>, start: u64, len: u64 },
    Held(Bytes),
}

impl Value {
    fn len(&self) -> u64 {
        match self {
            Self::Span { len, .. } => *len,
            Self::Held(bytes) => bytes.len() as u64,
        }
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
                let mut bytes = vec![0; count as usize];
                file.read_exact_at(&mut bytes, start.saturating_add(first))?;
                Ok(bytes.into())
            }
        }
    }
}

impl ReadableStorageTraits for Store {
    fn get(&self, key: &StoreKey) -> Result<Option<Bytes>, StorageError> {
        self.read(key.as_str()).map_err(failed(key))
    }

    fn get_partial_many<'a>(
        &'a self,
        key: &StoreKey,
        ranges: ByteRangeIterator<'a>,
    ) -> Result<MaybeBytesIterator<'a>, StorageError> {
        let Some(value) = self.value(key.as_str(), false).map_err(failed(key))? else {
            return Ok(None);
        };
        let key = key.clone();
        Ok(Some(Box::new(ranges.map(move |range| value.read(range).map_err(failed(&key))))))
    }

    fn size_key(&self, key: &StoreKey) -> Result<Option<u64>, StorageError> {
        Ok(self.value(key.as_str(), false).map_err(failed(key))?.map(|value| value.len()))
    }

    fn supports_get_partial(&self) -> bool {
        true
    }
}

fn failed(key: &StoreKey) -> impl Fn(io::Error) -> StorageError {
    move |cause| StorageError::Other(format!("{key}: {cause}"))
}

/// A position of its own in a shared file, so that threads can read one zip at a time.
#[derive(Clone)]
pub struct Cursor {
    file: Arc<File>,
    at: u64,
    len: u64,
}

impl Read for Cursor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read_at(buffer, self.at).inspect(|&count| self.at += count as u64)
    }
}

impl Seek for Cursor {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        let at = match to {
            SeekFrom::Start(at) => Some(at),
            SeekFrom::Current(by) => self.at.checked_add_signed(by),
            SeekFrom::End(by) => self.len.checked_add_signed(by),
        };
        self.at = at.ok_or(io::ErrorKind::InvalidInput)?;
        Ok(self.at)
    }
}
