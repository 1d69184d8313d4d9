//! The file by which clients find a cluster that `halocline up` has started.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use halocline_core::{Result, error};
use serde::{Deserialize, Serialize};

/// What `cluster.json` holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cluster {
    /// The URL of a node that was running when the file was written.
    pub url: String,
    /// The administrator's token.
    pub token: String,
    /// Every node, by index.
    pub nodes: Vec<Node>,
}

/// One node of a local cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    /// Where it listens.
    pub url: String,
    /// The process that was last started for it.
    pub pid: u32,
    /// Its data.
    pub dir: PathBuf,
}

impl Cluster {
    /// The file's name in the cluster's folder.
    pub const FILE: &str = "cluster.json";

    /// Reads the `cluster.json` in a folder.
    pub fn read(dir: &Path) -> Result<Self> {
        Self::find(dir)?.ok_or_else(|| {
            let dir = dir.display().to_string();
            let advice = match dir.rsplit_once(':') {
                Some((_, port)) if port.parse::<u16>().is_ok() => {
                    "a node's address needs https:// before it".into()
                }
                _ => format!("start one with `halocline up --nodes 5 --dir {dir}`"),
            };
            error!(NotFound, "there is no cluster in {dir}; {advice}")
        })
    }

    /// As [`Cluster::read`], but a folder without the file is no error.
    pub fn find(dir: &Path) -> Result<Option<Self>> {
        let path = dir.join(Self::FILE);
        let parsed = match fs::read(&path) {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => return Ok(None),
            read => read.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)),
        };
        parsed
            .map(Some)
            .map_err(|cause| error!(NotFound, "cannot read {}: {cause}", path.display()))
    }
}
