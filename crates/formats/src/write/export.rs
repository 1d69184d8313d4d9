//! An array written to a Zarr store that appears whole or not at all.

use std::{
    borrow::Cow,
    collections::HashSet,
    fmt::Display,
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    sync::Arc,
};

use halocline_core::{Error, ErrorKind, Labels, Region, Result, Schema, ensure, error, limits};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tempfile::TempDir;
use zarrs::{
    array::{Array, ArrayToBytesCodecTraits, CodecOptions},
    storage::store::MemoryStore,
};

use super::group::{Group, plain_codec};
use crate::grid;

/// Smaller chunks share a file.
const LONE_CHUNK_BYTES: u64 = 1 << 20;
/// The most that a shard holds, and a part of several files.
const PART_BYTES: u64 = 16 << 20;
/// Past this many chunks, a shard's index costs a reader more than the chunk that it wants.
const SHARD_CHUNKS: u64 = 1 << 14;
/// The most that such chunks are joined to.
const JOINED_CHUNK_BYTES: u64 = 64 << 10;

/// A Zarr v3 store being written in a hidden folder beside its path. Dropping it removes the folder.
pub struct ZarrExport {
    path: PathBuf,
    overwrite: bool,
    /// Holds the new store, and for a moment the one that it replaces.
    hidden: TempDir,
    group: Group,
    /// Lends its codecs, and stores nothing.
    encoder: Array<MemoryStore>,
    cell_bytes: usize,
    part_shape: Vec<u64>,
    unwritten: Mutex<HashSet<Region>>,
}

impl ZarrExport {
    /// Starts a store. With `overwrite`, it will replace a Zarr store at `path`, and nothing else.
    pub fn create(
        path: &Path,
        name: &str,
        schema: &Schema,
        labels: &Labels,
        overwrite: bool,
    ) -> Result<Self> {
        let named = path.file_name().is_some();
        ensure!(named, Invalid, "cannot export to {}: give the store a name", path.display());
        let path: PathBuf = path.components().collect();
        is_replacing(&path, overwrite)?;
        let (files, codecs) = encoding(schema);
        let group = Group::new(name, schema, labels, files, codecs)?;
        let metadata = serde_json::from_value(group.array.metadata.clone());
        let metadata = metadata.map_err(|cause| invalid(&path, cause))?;
        let encoder = Array::new_with_metadata(Arc::new(MemoryStore::new()), "/", metadata);
        let encoder = encoder.map_err(|cause| invalid(&path, cause))?;
        let hidden =
            tempfile::Builder::new().prefix(".halocline-export-").tempdir_in(parent(&path));
        let hidden = hidden.map_err(|cause| failed(&path, &cause))?;

        let (shape, cell_bytes) = (schema.region.shape(), schema.dtype.size());
        let part_shape = grid::join(&group.array.chunks, &shape, cell_bytes, PART_BYTES);
        let unwritten = Mutex::new(grid::pieces(&group.array.region, &part_shape).collect());
        Ok(Self { path, overwrite, hidden, group, encoder, cell_bytes, part_shape, unwritten })
    }

    /// The regions to write, counted from 0. None is larger than [`limits::READ_BYTES`].
    pub fn parts(&self) -> Vec<Region> {
        grid::pieces(&self.group.array.region, &self.part_shape).collect()
    }

    /// Compresses and writes one of [`Self::parts`], once. Many threads may write at a time.
    pub fn write(&self, part: &Region, cells: &[u8]) -> Result<()> {
        let (array, size) = (&self.group.array, self.cell_bytes);
        let fits = cells.len() as u64 == grid::bytes(&part.shape(), size);
        let due = fits && self.unwritten.lock().contains(part);
        ensure!(due, Invalid, "{} bytes for {:?} are no part of the export", cells.len(), part.0);
        // Callers spread the parts over the cores.
        let options = CodecOptions::default().with_concurrent_target(1);
        let (codecs, dtype, fill) =
            (self.encoder.codecs(), self.encoder.data_type(), self.encoder.fill_value());
        for index in grid::touched(part, &array.chunks).points() {
            let shape =
                self.encoder.chunk_shape(&index).map_err(|cause| invalid(&self.path, cause))?;
            let region = grid::cells(&index, &array.chunks, part);
            let whole = if region == *part && region.shape() == array.chunks {
                Cow::Borrowed(cells)
            } else {
                grid::padded((part, cells), &region, &array.chunks, size).into()
            };
            let encoded = codecs.encode(whole.into(), &shape, dtype, fill, &options);
            self.put(&array.key(&index), &encoded.map_err(|cause| invalid(&self.path, cause))?)?;
        }
        self.unwritten.lock().remove(part);
        Ok(())
    }

    /// Makes the store durable and moves it to its path. Every part must have been written.
    pub fn finish(self) -> Result<()> {
        let left = self.unwritten.lock().len();
        ensure!(left == 0, Invalid, "{left} parts of {} are unwritten", self.path.display());
        for key in self.group.keys() {
            self.put(&key, &self.group.get(&key).expect("a group answers its own keys"))?;
        }
        sync_folders(&self.draft()).map_err(|cause| failed(&self.path, &cause))?;
        let replacing = is_replacing(&self.path, self.overwrite)?;
        self.publish(replacing).map_err(|cause| failed(&self.path, &cause))
    }

    fn draft(&self) -> PathBuf {
        self.hidden.path().join("new")
    }

    fn put(&self, key: &str, bytes: &[u8]) -> Result<()> {
        let path = self.draft().join(key);
        let put = || {
            fs::create_dir_all(parent(&path))?;
            let mut file = File::create(&path)?;
            file.write_all(bytes)?;
            file.sync_all()
        };
        put().map_err(|cause| failed(&self.path, &cause))
    }

    fn publish(&self, replacing: bool) -> io::Result<()> {
        let old = self.hidden.path().join("old");
        if replacing {
            fs::rename(&self.path, &old)?;
        }
        if let Err(cause) = fs::rename(self.draft(), &self.path) {
            if replacing {
                fs::rename(&old, &self.path)?;
            }
            return Err(cause);
        }
        File::open(parent(&self.path))?.sync_all()
    }
}

/// The cells in each file, and the codecs that encode them.
fn encoding(schema: &Schema) -> (Vec<u64>, Value) {
    let (shape, size) = (schema.region.shape(), schema.dtype.size());
    let blosc = json!({"cname": "lz4", "clevel": 5, "shuffle": "shuffle", "typesize": size, "blocksize": 0});
    let codecs = json!([plain_codec(), {"name": "blosc", "configuration": blosc}]);
    let mut chunks = grid::divide(&grid::clip(&schema.chunks, &shape), size, limits::READ_BYTES);
    let shard_of = |chunks: &[u64]| grid::join(chunks, &shape, size, PART_BYTES);
    if grid::bytes(&shard_of(&chunks), 1) / grid::bytes(&chunks, 1) > SHARD_CHUNKS {
        chunks = grid::join(&chunks, &shape, size, JOINED_CHUNK_BYTES);
    }
    let shard = shard_of(&chunks);
    if grid::bytes(&chunks, size) >= LONE_CHUNK_BYTES || shard == chunks {
        return (chunks, codecs);
    }
    let sharding = json!({
        "chunk_shape": chunks,
        "codecs": codecs,
        "index_codecs": [plain_codec(), {"name": "crc32c"}],
        "index_location": "end",
    });
    (shard, json!([{"name": "sharding_indexed", "configuration": sharding}]))
}

/// Whether something is at `path`. Refuses what may not be replaced.
fn is_replacing(path: &Path, overwrite: bool) -> Result<bool> {
    if path.symlink_metadata().is_err() {
        return Ok(false);
    }
    let shown = path.display();
    let is_store = ["zarr.json", ".zgroup", ".zarray"].iter().any(|key| path.join(key).is_file());
    let is_empty = fs::read_dir(path).is_ok_and(|mut entries| entries.next().is_none());
    ensure!(
        is_store || is_empty,
        Conflict,
        "{shown} exists and is not a Zarr store; choose another path"
    );
    ensure!(
        overwrite || is_empty,
        Conflict,
        "{shown} exists; choose another path, or pass --overwrite"
    );
    Ok(true)
}

fn sync_folders(folder: &Path) -> io::Result<()> {
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            sync_folders(&entry.path())?;
        }
    }
    File::open(folder)?.sync_all()
}

fn parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

fn invalid(path: &Path, cause: impl Display) -> Error {
    error!(Invalid, "cannot write {}: {cause}", path.display())
}

fn failed(path: &Path, cause: &io::Error) -> Error {
    let full = matches!(cause.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded);
    Error { kind: if full { ErrorKind::Full } else { ErrorKind::Invalid }, ..invalid(path, cause) }
}
