//! An array written to a Zarr store that appears whole or not at all.

use std::{
    collections::HashSet,
    fmt::Display,
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};

use halocline_core::{Error, ErrorKind, Labels, Region, Result, Schema, ensure, error};
use parking_lot::Mutex;
use rayon::prelude::*;
use tempfile::TempDir;

use super::ZarrStore;

/// A Zarr v3 store being written in a hidden folder beside its path. Dropping it removes the folder.
pub struct ZarrExport {
    path: PathBuf,
    overwrite: bool,
    /// Holds the new store, and for a moment the one that it replaces.
    hidden: TempDir,
    store: ZarrStore,
    /// The indices of the files of cells that are still due.
    unwritten: Mutex<HashSet<Vec<u64>>>,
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
        let store = ZarrStore::new(name, schema, labels)?;
        let hidden =
            tempfile::Builder::new().prefix(".halocline-export-").tempdir_in(parent(&path));
        let hidden = hidden.map_err(|cause| failed(&path, &cause))?;
        let unwritten =
            Mutex::new(store.files(&Region::of_shape(&schema.region.shape())).collect());
        Ok(Self { path, overwrite, hidden, store, unwritten })
    }

    /// The regions to write, counted from 0. See [`ZarrStore::parts`].
    pub fn parts(&self, tile: &[u64]) -> Vec<Region> {
        self.store.parts(tile)
    }

    /// Compresses and writes one of [`Self::parts`], once. Many threads may write at a time.
    pub fn write(&self, part: &Region, cells: &[u8]) -> Result<()> {
        self.store.files(part).collect::<Vec<_>>().par_iter().try_for_each(|index| {
            let is_due = self.unwritten.lock().contains(index);
            ensure!(is_due, Invalid, "{:?} is no part of the export that is still due", part.0);
            let (key, bytes) = self.store.encode(index, (part, cells))?;
            self.put(&key, &bytes)?;
            self.unwritten.lock().remove(index);
            Ok(())
        })
    }

    /// Makes the store durable and moves it to its path. Every part must have been written.
    pub fn finish(self) -> Result<()> {
        let left = self.unwritten.lock().len();
        ensure!(left == 0, Invalid, "{left} files of {} are unwritten", self.path.display());
        self.store.description().try_for_each(|(key, bytes)| self.put(&key, &bytes))?;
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

pub(super) fn parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

fn invalid(path: &Path, cause: impl Display) -> Error {
    error!(Invalid, "cannot write {}: {cause}", path.display())
}

pub(super) fn failed(path: &Path, cause: &io::Error) -> Error {
    let full = matches!(cause.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded);
    Error { kind: if full { ErrorKind::Full } else { ErrorKind::Invalid }, ..invalid(path, cause) }
}
