//! What every node keeps on disk: who it is, and what it last knew of the cluster.

use std::{collections::BTreeSet, io};

use halocline_core::{NodeId, Result};
use halocline_platform::{Disk, Platform};
use serde::{Deserialize, Serialize};

use super::home::{Home, hold_elsewhere};
use crate::{
    Config, Notice,
    config::Cluster,
    files,
    lineage::{Hold, Standing},
    raft::{Leap, Position},
    tenure::Tenure,
};

pub(crate) const IDENTITY: &str = "identity";
pub(crate) const MEMORY: &str = "memory";
const SPARE_BYTES: usize = 4096;

/// What a node cannot learn again. It does not start if this is damaged.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub node: NodeId,
    pub cluster: Option<Cluster>,
    #[serde(default)]
    pub standing: Standing,
    /// Releases before 0.6.0 recorded none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub home: Option<Home>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tenure: Tenure,
}

impl Identity {
    pub(super) fn save(&self, disk: &dyn Disk, format: u32) -> io::Result<()> {
        files::save(disk, IDENTITY, format, self)?;
        keep_spare(disk);
        Ok(())
    }
}

/// The next draft takes this one's room, so that a full disk can still record a fence.
fn keep_spare(disk: &dyn Disk) {
    files::draft(disk, IDENTITY, &[&[0; SPARE_BYTES]]).ok();
}

/// What a node remembers of its cluster. The addresses let it find the cluster when every seed is
/// dead. After a power cut, `seen` shows whether the voters have lost a commit.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Memory {
    pub seen: Option<Position>,
    /// Those of the log that has `seen`, in its generation.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub leaps: BTreeSet<Leap>,
    pub voters: Vec<String>,
    pub addresses: BTreeSet<String>,
    /// The generation when this was saved. Catalog format 1 has it only here.
    #[serde(default)]
    pub(super) generation: u64,
}

impl Memory {
    /// Whether a node with these settings is at an address that its cluster did not have.
    pub(super) fn is_elsewhere(&self, config: &Config) -> bool {
        !self.addresses.is_empty() && !self.addresses.contains(&config.advertise)
    }

    /// The leaps that a node which has seen this position has yet to learn.
    pub fn leaps_after(&self, seen: Option<Position>) -> Vec<Leap> {
        self.leaps.iter().copied().filter(|leap| leap.is_after(seen)).collect()
    }
}

/// Whether a node's folder is known to be sealed. `read` gives the file at a path within it.
pub fn is_sealed(read: impl FnOnce(&str) -> io::Result<Vec<u8>>) -> bool {
    let bytes = read(&files::path(IDENTITY)).unwrap_or_default();
    files::parse(IDENTITY, bytes).is_ok_and(|found: Identity| found.standing.seal().is_some())
}

/// Reads both files. A folder that has none gets a new identity.
pub(super) async fn load(platform: &Platform, config: &Config) -> Result<(Identity, Memory)> {
    let (format, config) = (config.format_mark.catalog_format(), config.clone());
    // The id zero is reserved for Raft votes that are cast for no node.
    let (disk, fresh) = (platform.disk.clone(), NodeId(platform.host.random().max(1)));
    let load = move || {
        disk.create_dir(files::FOLDER)?;
        let mut identity = match files::load(&*disk, IDENTITY)? {
            Some(identity @ Identity { cluster: Some(_), .. }) => identity,
            found => {
                // A crash in the middle of founding leaves a log without a cluster. So does the
                // loss of the identity alone, and that log may be wanted.
                ["log", "snapshot", MEMORY]
                    .into_iter()
                    .try_for_each(|name| files::set_aside(&*disk, name))?;
                let (cluster, standing, home, tenure) = <_>::default();
                let new = Identity { node: fresh, cluster, standing, home, tenure };
                let identity = found.unwrap_or(new);
                files::save(&*disk, IDENTITY, format, &identity)?;
                identity
            }
        };
        disk.sync_dir("")?;
        // A node can start without its memory, and soon learns it again.
        let memory = files::load(&*disk, MEMORY).unwrap_or_else(|error| {
            tracing::warn!(%error, "starting without the addresses of other nodes");
            None
        });
        let mut memory: Memory = memory.unwrap_or_default();
        drop_abandoned_branches(&*disk, format, &mut identity, &mut memory)?;
        if identity.standing == Standing::default() && memory.generation > 0 {
            identity.standing.generation = memory.generation;
            files::save(&*disk, IDENTITY, format, &identity)?;
        }
        take_notices(&*disk, format, &mut identity)?;
        if identity.home.is_none() && memory.is_elsewhere(&config) {
            // It may hear of its new address from others, and must not then take that for its home.
            identity.home = Some(Home::unknown());
            identity.save(&*disk, format)?;
        }
        settle(&*disk, format, &config, &mut identity)?;
        if format < crate::FORMAT {
            keep_spare(&*disk);
        }
        Ok((identity, memory))
    };
    platform.workers.io(load).await
}

/// Sets aside all that belongs to the branches of a [`Hold::Abandoned`]. The node keeps its bricks.
fn drop_abandoned_branches(
    disk: &dyn Disk,
    format: u32,
    identity: &mut Identity,
    memory: &mut Memory,
) -> Result<()> {
    let standing = &mut identity.standing;
    if standing.hold == Some(Hold::Abandoned) && standing.provisional > 0 {
        ["log", "snapshot"].into_iter().try_for_each(|name| files::set_aside(disk, name))?;
        (memory.seen, memory.leaps, memory.voters) = <_>::default();
        files::save(disk, MEMORY, format, memory)?;
        (standing.lineage, standing.provisional) = (standing.firm(), 0);
        files::save(disk, IDENTITY, format, identity)?;
    }
    Ok(())
}

/// Holds a folder that has left its [`Home`], unless the operator says that it has moved.
fn settle(disk: &dyn Disk, format: u32, config: &Config, identity: &mut Identity) -> Result<()> {
    let (notice, home) = (Notice::Moved.file(), Some(Home::of(config)));
    let has_notice = disk.list("")?.iter().any(|name| name == notice);
    let has_left = identity.cluster.is_some()
        && identity.home.as_ref().is_some_and(|it| it.is_left_by(config));
    if has_left && !has_notice {
        identity.standing.hold = Some(hold_elsewhere(identity.standing.hold));
    }
    if identity.home != home && identity.standing.hold != Some(Hold::Moved) {
        identity.home = home;
        // A full disk must not keep a node from starting, and any later save records its home.
        if let Err(cause) = identity.save(disk, format)
            && has_left
        {
            return Err(cause.into());
        }
    }
    if has_notice {
        disk.remove_file(notice)?;
        disk.sync_dir("")?;
    }
    Ok(())
}

/// Moves what the other [`Notice`]s in the folder say into the identity.
fn take_notices(disk: &dyn Disk, format: u32, identity: &mut Identity) -> Result<()> {
    let names = disk.list("")?;
    let is_there = |notice: &Notice| names.iter().any(|name| name == notice.file());
    let notices = [Notice::Copied, Notice::Restored].into_iter().filter(is_there);
    let notices = Vec::from_iter(notices);
    let Some(strongest) = notices.last() else { return Ok(()) };
    if identity.cluster.is_some() {
        identity.standing.hold = match (strongest, identity.standing.seal()) {
            // A copy must not take the same branch as the folder that it came from.
            (Notice::Copied, Some(seal)) => Some(Hold::Sealed { seal, awaits: None }),
            (Notice::Copied, None) => Some(Hold::Copied),
            _ => Some(Hold::Restored),
        };
        files::save(disk, IDENTITY, format, identity)?;
    }
    // The strongest goes last, so that a crash here changes nothing.
    for notice in notices {
        disk.remove_file(notice.file())?;
        disk.sync_dir("")?;
    }
    Ok(())
}
