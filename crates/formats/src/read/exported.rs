//! Telling Halocline's own Zarr exports from other stores, and refusing one that is not whole.
//!
//! Any file of an export may be lost, so each part must show by itself that it is one. An array's
//! `zarr.json` does, by a form that no other program writes and that none keeps in a copy.

use std::{collections::BTreeMap, sync::Arc};

use halocline_core::{Error, Result, ensure, error};
use serde_json::Value;

use super::{
    dataset::{Variable, child},
    store::Store,
    zarr_metadata::read,
};
use crate::integrity::{Checksum, Manifest};

/// How an export's `zarr.json` starts: in this order, and with no spaces.
const START: &[u8] = br#"{"zarr_format":3,"node_type":"array","shape":["#;
const ADVICE: &str = Manifest::ADVICE;

/// What a store's arrays have shown of an export.
#[derive(Default)]
pub struct Exported {
    /// By the path of their array.
    pub manifests: BTreeMap<String, Arc<Manifest>>,
    /// The checksum of each of those.
    checksums: BTreeMap<String, Checksum>,
    /// The arrays that were exported as another's coordinates.
    coordinates: Vec<String>,
    /// The checksum of the `zarr.json` of each folder that has no manifest.
    groups: BTreeMap<String, Checksum>,
}

impl Exported {
    /// Reads a folder's manifest, and refuses one that its `zarr.json` differs from or misses.
    pub fn note(&mut self, store: &Store, path: &str, metadata: Option<&[u8]>) -> Result<()> {
        let (key, role) = (child(path, Manifest::KEY), metadata.and_then(role));
        self.coordinates.extend((role == Some(Role::Coordinate)).then(|| path.to_owned()));
        let Some(bytes) = read(store, &key)? else {
            ensure!(
                role != Some(Role::Array),
                Corrupt,
                "{key} is missing, so the export may have lost chunks too; {ADVICE}"
            );
            self.groups.extend(metadata.map(|it| (path.to_owned(), Checksum::of(it))));
            return Ok(());
        };
        let manifest = Manifest::decode(&bytes)
            .ok_or_else(|| error!(Corrupt, "{key} is damaged; {ADVICE}"))?;
        ensure!(
            metadata.is_some_and(|bytes| Checksum::of(bytes) == manifest.metadata),
            Corrupt,
            "{} is missing, or is not the file that was exported; {ADVICE}",
            child(path, "zarr.json")
        );
        self.manifests.insert(path.to_owned(), Arc::new(manifest));
        self.checksums.insert(path.to_owned(), Checksum::of(&bytes));
        Ok(())
    }

    /// Adds to `damaged` each exported array that is absent, or that lacks its own coordinates.
    pub fn check(&self, variables: &[Variable], damaged: &mut BTreeMap<String, Error>) {
        for variable in variables {
            let is_coordinate = |it: &Variable| self.coordinates.contains(&it.path);
            let mut beside = variables.iter().filter(|it| it.group() == variable.group());
            if !is_coordinate(variable) {
                if let Err(cause) = self.check_coordinates(variable, variables, damaged) {
                    damaged.insert(variable.path.clone(), cause);
                } else if let Err(cause) = self.check_dataset(variable, variables) {
                    // No array has this name, so each variable can still be imported by itself.
                    damaged.entry(child(variable.group(), Manifest::KEY)).or_insert(cause);
                }
            } else if damaged.is_empty() && !variable.path.is_empty() && beside.all(is_coordinate) {
                let cause = error!(Corrupt, "it has only the coordinates of an export; {ADVICE}");
                // No array has this name, so a coordinate can still be imported by its own.
                damaged.insert(child(variable.group(), Manifest::KEY), cause);
            }
        }
    }

    /// Refuses a variable's group unless it is the dataset that the variable was exported in.
    fn check_dataset(&self, array: &Variable, all: &[Variable]) -> Result<()> {
        let membership = |path: &String| Some(&self.manifests.get(path)?.dataset);
        let Some(own @ Some(dataset)) = membership(&array.path) else { return Ok(()) };
        let group = array.group();
        let beside = all.iter().filter(|it| it.group() == group).map(|it| it.path.clone());
        let beside =
            beside.filter(|it| self.manifests.contains_key(it) && !self.coordinates.contains(it));
        for path in dataset.variables.iter().map(|it| child(group, it)).chain(beside) {
            let found = membership(&path).ok_or_else(|| {
                error!(Corrupt, "the export's variable {path:?} is missing; {ADVICE}")
            })?;
            let name = &array.path;
            ensure!(
                found == own,
                Corrupt,
                "{name:?} and {path:?} are from different exports; {ADVICE}"
            );
        }
        ensure!(
            self.groups.get(group) == Some(&dataset.group),
            Corrupt,
            "{} is missing, or is not the file that was exported; {ADVICE}",
            child(group, "zarr.json")
        );
        Ok(())
    }

    fn check_coordinates(
        &self,
        array: &Variable,
        all: &[Variable],
        damaged: &BTreeMap<String, Error>,
    ) -> Result<()> {
        let Some(manifest) = self.manifests.get(&array.path) else { return Ok(()) };
        for (index, name) in manifest.coordinates.iter().enumerate() {
            let path = child(array.group(), name);
            if let Some(cause) = damaged.get(&path) {
                return Err(cause.clone());
            }
            let found = self.checksums.get(&path).ok_or_else(|| {
                error!(
                    Corrupt,
                    "the export's coordinate {path:?} is missing, or its manifest is; {ADVICE}"
                )
            })?;
            let is_own = manifest.coordinate_manifests.get(index).is_none_or(|due| due == found);
            ensure!(is_own, Corrupt, "the coordinate {path:?} is from another export; {ADVICE}");
        }
        let unlisted = array.dims.iter().filter(|dim| !manifest.coordinates.contains(dim));
        for path in unlisted.map(|dim| child(array.group(), dim)) {
            let is_absent = all.iter().all(|other| other.path != path);
            ensure!(is_absent, Corrupt, "the coordinate {path:?} is from another export; {ADVICE}");
        }
        Ok(())
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Role {
    Array,
    Coordinate,
}

/// What an array is in an export, if it is from one that has checksums. Only its cells are compressed.
fn role(metadata: &[u8]) -> Option<Role> {
    let metadata: Value =
        serde_json::from_slice(metadata.starts_with(START).then_some(metadata)?).ok()?;
    let outer = &metadata["codecs"];
    let codecs = outer[0]["configuration"].get("codecs").unwrap_or(outer).as_array()?;
    match &codecs.iter().map(|it| it["name"].as_str()).collect::<Option<Vec<_>>>()?[..] {
        [_, "blosc", "crc32c"] => Some(Role::Array),
        [_, "crc32c"] => Some(Role::Coordinate),
        _ => None,
    }
}
