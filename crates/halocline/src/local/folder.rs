//! The files that describe a local cluster.

use std::{
    fs::{self, File},
    io::{self, Write},
    num::NonZero,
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

/// Replaces a file whole, with one that only its owner can read.
fn write(dir: &Path, name: &str, value: &impl Serialize) -> Result<()> {
    let replace = || -> io::Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(dir)?;
        writeln!(file, "{}", serde_json::to_string_pretty(value)?)?;
        file.as_file().sync_all()?;
        file.persist(dir.join(name))?;
        Ok(())
    };
    replace().with_context(|| format!("cannot write {}", dir.join(name).display()))
}
