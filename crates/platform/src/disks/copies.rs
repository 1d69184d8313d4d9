//! Choosing among the disks' copies of the catalog's folder, when a node starts.
//!
//! Any copy may be old or damaged, and only the catalog can tell from what it holds.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

use bytes::Bytes;
use halocline_core::Result;

use super::{CATALOG_FOLDER as FOLDER, Given, Numbered, if_found, read_file};
use crate::Disk;

/// Starts the name, in a node's folder, of each file of a copy that was set aside.
pub const SET_ASIDE_PREFIX: &str = "set-aside.";
/// The file that marks a copy which has missed a change. Only its name counts.
pub const BEHIND: &str = "behind";

/// What one disk has of the catalog.
pub struct CatalogCopy {
    /// The folder that the node was given.
    pub dir: String,
    /// The names in that folder.
    pub names: Vec<String>,
    /// The catalog's files. None stands for one that cannot be read.
    pub files: BTreeMap<String, Option<Bytes>>,
}

/// What a node goes on with. A number is a copy's place in the list.
#[derive(Debug, Default, PartialEq)]
pub struct Choice {
    /// Each file that every disk is to have, and the copy to take it from.
    pub files: BTreeMap<String, usize>,
    /// The copies that may hold something which those files lack.
    pub set_aside: BTreeSet<usize>,
}

/// The catalog's knowledge of its own files.
#[derive(Clone, Copy)]
pub struct Arbiter {
    /// Chooses among copies, or refuses the start.
    pub choose: fn(&[CatalogCopy]) -> Result<Choice>,
    /// Whether the file with this name and these bytes fails its own check.
    pub is_damaged: fn(&str, &Bytes) -> bool,
}

impl Arbiter {
    /// For disks on which no catalog is kept.
    pub const NONE: Self = Self { choose: |_| Ok(Choice::default()), is_damaged: |_, _| false };
}

/// Reads every copy. A disk whose copy cannot be listed is not used, since it has not been compared.
pub(super) fn read_all(given: &mut [Given]) -> (Vec<Numbered>, Vec<CatalogCopy>) {
    let (mut disks, mut copies) = (Vec::new(), Vec::new());
    for (number, it) in given.iter_mut().enumerate() {
        let Ok(disk) = it.disk.clone() else { continue };
        match read(&*disk, &it.name, &copies) {
            Ok(copy) => {
                disks.push((number, disk));
                copies.push(copy);
            }
            Err(cause) => it.disk = Err(cause.to_string()),
        }
    }
    (disks, copies)
}

fn read(disk: &dyn Disk, dir: &str, earlier: &[CatalogCopy]) -> io::Result<CatalogCopy> {
    let with_bytes = |name: String| {
        let bytes = read_file(disk, &format!("{FOLDER}/{name}")).ok();
        // Equal files share their memory.
        let same = earlier.iter().filter_map(|it| it.files.get(&name)).find(|it| **it == bytes);
        (name, same.cloned().unwrap_or(bytes))
    };
    let files = if_found(disk.list(FOLDER))?.into_iter().flatten().map(with_bytes).collect();
    Ok(CatalogCopy { dir: dir.into(), names: disk.list("")?, files })
}

/// Keeps a copy's files under other names, in place of any that were kept before. It needs no room.
pub(super) fn set_aside(disk: &dyn Disk, copy: &CatalogCopy) -> io::Result<()> {
    let mut earlier = copy.names.iter().filter(|name| name.starts_with(SET_ASIDE_PREFIX));
    earlier.try_for_each(|name| disk.remove_file(name))?;
    let keep = |name| disk.link(&format!("{FOLDER}/{name}"), &format!("{SET_ASIDE_PREFIX}{name}"));
    copy.files.keys().try_for_each(keep)?;
    tracing::warn!(dir = copy.dir, "a disk's catalog files are superseded, and are set aside");
    Ok(())
}
