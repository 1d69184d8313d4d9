//! Arrays written to a Zarr store that appears whole or not at all.

use std::{
    collections::{BTreeMap, HashMap},
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};

use bytes::Bytes;
use halocline_core::{Attrs, Digest, Region, Result, ensure};
use parking_lot::Mutex;
use rayon::prelude::*;

use super::{
    Collection, Member, ZarrStore,
    draft::{Draft, Kind, parent},
    group::{Group, root},
};
use crate::{
    FileSums,
    integrity::{Checksum, Manifest, Membership},
};

const STORE: Kind = Kind {
    name: "Zarr store",
    is_at: |path| metadata_in(path).is_some(),
    is_empty: |path| fs::read_dir(path).is_ok_and(|mut entries| entries.next().is_none()),
};

/// The file that makes a folder a Zarr group or array.
pub(super) fn metadata_in(folder: &Path) -> Option<PathBuf> {
    ["zarr.json", ".zgroup", ".zarray"].iter().map(|key| folder.join(key)).find(|it| it.is_file())
}

/// A Zarr v3 store being written in a hidden folder beside its path. Dropping it removes the folder.
pub struct ZarrExport {
    draft: Draft,
    attrs: Attrs,
    members: Vec<(ZarrStore, Written)>,
}

/// The files of an array's cells that have been written, by their indices.
type Written = Mutex<HashMap<Vec<u64>, FileSums>>;

impl ZarrExport {
    /// Starts a store. With `overwrite`, it will replace a Zarr store at `path`, and nothing else.
    pub fn create(path: &Path, arrays: Collection, overwrite: bool) -> Result<Self> {
        let draft = Draft::new(path, STORE, overwrite)?;
        let members = arrays.members.iter().map(|Member { name, schema, labels }| {
            Ok((ZarrStore::among(name, schema, (labels, &arrays.beside))?, Written::default()))
        });
        Ok(Self { draft, members: members.collect::<Result<_>>()?, attrs: arrays.attrs })
    }

    /// The regions to write of the `nth` array, counted from 0. See [`ZarrStore::parts`].
    pub fn parts(&self, nth: usize, tile: &[u64]) -> Vec<Region> {
        self.members[nth].0.parts(tile)
    }

    /// Compresses and writes one of [`Self::parts`], once. Many threads may write at a time.
    pub fn write(&self, nth: usize, part: &Region, cells: &[u8]) -> Result<()> {
        let (store, written) = &self.members[nth];
        store.files(part).collect::<Vec<_>>().par_iter().try_for_each(|index| {
            let is_due = !written.lock().contains_key(index);
            ensure!(is_due, Invalid, "{:?} is no part of the export that is still due", part.0);
            let file = store.encode(index, (part, cells))?;
            put(&self.draft, &file.key, &file.bytes)?;
            written.lock().insert(index.clone(), file.sums);
            Ok(())
        })
    }

    /// Makes the store durable and moves it to its path. Every part must have been written.
    pub fn finish(self) -> Result<()> {
        let Self { draft, attrs, mut members } = self;
        // The arrays share their coordinates.
        let mut files = BTreeMap::new();
        for (store, written) in &mut members {
            for (key, bytes) in store.own_description(written.get_mut())? {
                files.entry(key).or_insert(bytes);
            }
        }
        let groups = Vec::from_iter(members.iter().map(|it| &it.0.group));
        let (root_key, root) = root(groups.iter().copied(), &attrs);
        if groups.len() > 1 || !attrs.is_empty() {
            tie(&groups, &root, &mut files);
        }
        for (key, bytes) in files.into_iter().chain([(root_key, root)]) {
            put(&draft, &key, &bytes)?;
        }
        draft.write(|| sync_folders(&draft.place()))?;
        draft.publish()
    }
}

/// Has the manifest of each variable, among a dataset's `files`, vouch for the others and the `root`.
fn tie(groups: &[&Group], root: &[u8], files: &mut BTreeMap<String, Bytes>) {
    let keys = Vec::from_iter(groups.iter().map(|it| it.array.manifest_key()));
    let membership = Membership {
        variables: groups.iter().map(|it| it.array.name.clone()).collect(),
        group: Checksum::of(root),
        hash: Digest::of_value(&Vec::from_iter(keys.iter().map(|it| Digest::of(&files[it]))))
            .to_string(),
    };
    for key in keys {
        let manifest = Manifest::decode(&files[&key]).expect("it was just encoded");
        files.insert(key, Manifest { dataset: Some(membership.clone()), ..manifest }.encode());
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
