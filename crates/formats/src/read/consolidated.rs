//! The copy of its arrays' metadata that a Zarr group may keep, which shows what has been lost.
//!
//! Writers do not always bring it up to date, so where a file is there, the file is what counts.
//! But an array that is shorter than the copy says may have lost its latest steps.

use std::collections::BTreeMap;

use halocline_core::{Attrs, Result, ensure};
use serde_json::Value;

use super::dataset::child;

/// What the groups that have been read so far say of the folders below them.
#[derive(Default)]
pub struct Consolidated {
    /// The shape of each array.
    arrays: BTreeMap<String, Vec<u64>>,
    /// The attributes of Zarr v2, which have a file of their own.
    attrs: BTreeMap<String, Attrs>,
}

impl Consolidated {
    /// Takes note of a group's `.zmetadata`, or of the `consolidated_metadata` in its `zarr.json`.
    pub fn note(&mut self, group: &str, copy: &Attrs) {
        for (key, document) in copy.get("metadata").and_then(Value::as_object).into_iter().flatten()
        {
            let (folder, file) = key.rsplit_once('/').unwrap_or(("", key));
            let shape = || serde_json::from_value(document["shape"].clone()).unwrap_or_default();
            match (file, document.as_object()) {
                (".zarray", _) => self.arrays.extend([(child(group, folder), shape())]),
                (".zattrs", Some(attrs)) if !attrs.is_empty() => {
                    self.attrs.insert(child(group, folder), attrs.clone());
                }
                _ if document["node_type"] == "array" => {
                    self.arrays.extend([(child(group, key), shape())])
                }
                _ => {}
            }
        }
    }

    /// The names of the folders that a group should have.
    pub fn folders(&self, group: &str) -> impl Iterator<Item = String> {
        let prefix = if group.is_empty() { String::new() } else { format!("{group}/") };
        let below =
            self.arrays.range(prefix.clone()..).map_while(move |(it, _)| it.strip_prefix(&prefix));
        below.filter_map(|path| path.split('/').next().filter(|it| !it.is_empty()).map(Into::into))
    }

    /// The attributes that a folder of Zarr v2 had.
    pub fn attrs(&self, path: &str) -> Option<&Attrs> {
        self.attrs.get(path)
    }

    /// Refuses an array that is as it was before an append which the copy shows.
    pub fn check_shape(&self, path: &str, shape: &[u64]) -> Result<()> {
        let Some(due) = self.arrays.get(path).filter(|it| it.len() == shape.len()) else {
            return Ok(());
        };
        let differing: Vec<_> = shape.iter().zip(due).filter(|(own, due)| own != due).collect();
        ensure!(
            !matches!(differing[..], [(own, due)] if own < due),
            Corrupt,
            "array {path:?} has the shape {shape:?}, and the store's consolidated metadata gives it \
             {due:?}; import a whole copy, or consolidate again if it was shortened on purpose"
        );
        Ok(())
    }

    /// Refuses a folder that has lost its array, or its array's attributes.
    pub fn check(&self, path: &str, is_array: bool, has_attrs: bool) -> Result<()> {
        const ADVICE: &str = "though the store's consolidated metadata lists it; import a whole \
                              copy, or consolidate again if it was deleted on purpose";
        let is_lost = !is_array && self.arrays.contains_key(path);
        ensure!(!is_lost, Corrupt, "array {path:?} is missing, {ADVICE}");
        let lacks_attrs = is_array && !has_attrs && self.attrs.contains_key(path);
        ensure!(!lacks_attrs, Corrupt, "{} is missing, {ADVICE}", child(path, ".zattrs"));
        Ok(())
    }
}
