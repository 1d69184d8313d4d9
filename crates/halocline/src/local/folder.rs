//! The files that describe a local cluster.

use std::{
    fs::{self, File},
    io::{
        self,
        ErrorKind::{QuotaExceeded, StorageFull},
        Write,
    },
    num::NonZero,
    os::unix::fs::FileExt,
    path::Path,
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::Cluster;
use crate::node::Settings;

const REMEMBERED: &str = "up.json";

pub(super) fn write_cluster(dir: &Path, cluster: &Cluster) -> Result<()> {
    write(dir, Cluster::FILE, cluster)
}

/// What one `up` tells the next.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Remembered {
    pub settings: Settings,
    pub racks: Option<NonZero<usize>>,
    /// Whether the cluster has ever taken jobs. From then on, no node may found another.
    pub founded: bool,
}

impl Remembered {
    pub fn read(dir: &Path) -> Result<Self> {
        Ok(read(&dir.join(REMEMBERED))?.unwrap_or_default())
    }

    pub fn write(&self, dir: &Path) -> Result<()> {
        write(dir, REMEMBERED, self)
    }
}

/// Waits until nobody else holds the folder, and holds it until the file is dropped.
pub(super) fn lock(dir: &Path) -> Result<File> {
    let locked = File::open(dir).and_then(|folder| folder.lock().map(|()| folder));
    locked.with_context(|| format!("cannot open {}", dir.display()))
}

fn read<T: DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    let parsed = match fs::read(path) {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => return Ok(None),
        read => read.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)),
    };
    parsed.map(Some).with_context(|| format!("cannot read {}", path.display()))
}

/// Replaces a file whole, with one that only its owner can read. A full disk has no room for a new
/// file, and only a cluster that has started can free some, so there the old one is written over.
fn write(dir: &Path, name: &str, value: &impl Serialize) -> Result<()> {
    let (path, text) = (dir.join(name), serde_json::to_string_pretty(value)? + "\n");
    let replace = || -> io::Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(dir)?;
        file.as_file_mut().write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        Ok(())
    };
    let written = replace().or_else(|cause| match cause.kind() {
        StorageFull | QuotaExceeded if path.exists() => write_over(&path, text.as_bytes()),
        _ => Err(cause),
    });
    written.with_context(|| format!("cannot write {}", path.display()))
}

/// Any further room is taken first, and filled with spaces, so that a failure leaves the old JSON.
fn write_over(path: &Path, text: &[u8]) -> io::Result<()> {
    let file = File::options().write(true).open(path)?;
    let old_size = file.metadata()?.len();
    let mut padded = text.to_vec();
    padded.resize(text.len().max(old_size as usize), b' ');
    file.write_all_at(&vec![b' '; padded.len() - old_size as usize], old_size)?;
    file.write_all_at(&padded, 0)?;
    file.sync_all()
}
