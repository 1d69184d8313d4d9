//! An array written to a Zarr store that appears whole or not at all.

use std::{
    collections::HashMap,
    fs::{self, File},
    io::{self, Write},
    path::Path,
};

use halocline_core::{Labels, Region, Result, Schema, ensure};
use parking_lot::Mutex;
use rayon::prelude::*;

use super::{
    ZarrStore,
    draft::{Draft, Kind, parent},
};
use crate::FileSums;

const STORE: Kind = Kind {
    name: "Zarr store",
    is_at: |path| ["zarr.json", ".zgroup", ".zarray"].iter().any(|key| path.join(key).is_file()),
    is_empty: |path| fs::read_dir(path).is_ok_and(|mut entries| entries.next().is_none()),
};

/// A Zarr v3 store being written in a hidden folder beside its path. Dropping it removes the folder.
pub struct ZarrExport {
    draft: Draft,
    store: ZarrStore,
    /// The files of cells that have been written, by their indices.
    written: Mutex<HashMap<Vec<u64>, FileSums>>,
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
        let draft = Draft::new(path, STORE, overwrite)?;
        let store = ZarrStore::new(name, schema, labels)?;
        Ok(Self { draft, store, written: Mutex::default() })
    }

    /// The regions to write, counted from 0. See [`ZarrStore::parts`].
    pub fn parts(&self, tile: &[u64]) -> Vec<Region> {
        self.store.parts(tile)
    }

    /// Compresses and writes one of [`Self::parts`], once. Many threads may write at a time.
    pub fn write(&self, part: &Region, cells: &[u8]) -> Result<()> {
        self.store.files(part).collect::<Vec<_>>().par_iter().try_for_each(|index| {
            let is_due = !self.written.lock().contains_key(index);
            ensure!(is_due, Invalid, "{:?} is no part of the export that is still due", part.0);
            let file = self.store.encode(index, (part, cells))?;
            put(&self.draft, &file.key, &file.bytes)?;
            self.written.lock().insert(index.clone(), file.sums);
            Ok(())
        })
    }

    /// Makes the store durable and moves it to its path. Every part must have been written.
    pub fn finish(self) -> Result<()> {
        let Self { draft, store, written } = self;
        for (key, bytes) in store.description(&written.into_inner())? {
            put(&draft, &key, &bytes)?;
        }
        draft.write(|| sync_folders(&draft.place()))?;
        draft.publish()
    }
}

fn put(draft: &Draft, key: &str, bytes: &[u8]) -> Result<()> {
    let path = draft.place().join(key);
    draft.write(|| {
        fs::create_dir_all(parent(&path))?;
        let mut file = File::create(&path)?;
        file.write_all(bytes)?;
        file.sync_all()
    })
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
