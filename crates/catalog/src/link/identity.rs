//! What every node keeps on disk: who it is, and what it last knew of the cluster.

use std::collections::BTreeSet;

use halocline_core::{NodeId, Result};
use halocline_platform::Platform;
use serde::{Deserialize, Serialize};

use crate::{config::Cluster, files, raft::Position};

const IDENTITY: &str = "identity";
const MEMORY: &str = "memory";

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Identity {
    pub node: NodeId,
    pub cluster: Option<Cluster>,
}

impl Identity {
    pub async fn save(self, platform: &Platform) -> Result<()> {
        let disk = platform.disk.clone();
        Ok(platform.workers.io(move || files::save(&*disk, IDENTITY, &self)).await?)
    }
}

/// What a node remembers of its cluster. The addresses let it find the cluster when every seed is
/// dead. After a power cut, `seen` shows whether the voters have lost a commit.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Memory {
    pub seen: Option<Position>,
    pub voters: Vec<String>,
    pub addresses: BTreeSet<String>,
    /// See [`Link::generation`](super::Link::generation).
    #[serde(default)]
    pub generation: u64,
}

impl Memory {
    pub async fn save(self, platform: &Platform) -> Result<()> {
        let disk = platform.disk.clone();
        Ok(platform.workers.io(move || files::save(&*disk, MEMORY, &self)).await?)
    }
}

/// Reads both files. A folder that has none gets a new identity.
pub(super) async fn load(platform: &Platform) -> Result<(Identity, Memory)> {
    // The id zero is reserved for Raft votes that are cast for no node.
    let (disk, fresh) = (platform.disk.clone(), NodeId(platform.host.random().max(1)));
    let load = move || {
        disk.create_dir(files::FOLDER)?;
        let identity = match files::load(&*disk, IDENTITY)? {
            Some(identity @ Identity { cluster: Some(_), .. }) => identity,
            found => {
                // A log without a cluster is what a crash in the middle of founding leaves.
                disk.remove_dir(files::FOLDER)?;
                disk.create_dir(files::FOLDER)?;
                let identity = found.unwrap_or(Identity { node: fresh, cluster: None });
                files::save(&*disk, IDENTITY, &identity)?;
                identity
            }
        };
        disk.sync_dir("")?;
        // A node can start without its memory, and soon learns it again.
        let memory = files::load(&*disk, MEMORY).unwrap_or_else(|error| {
            tracing::warn!(%error, "starting without the addresses of other nodes");
            None
        });
        Ok((identity, memory.unwrap_or_default()))
    };
    platform.workers.io(load).await
}
