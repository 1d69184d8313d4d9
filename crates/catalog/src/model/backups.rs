//! What a backup takes from the catalog, and what a restore gives back to it.

use std::collections::BTreeMap;

use bytesize::ByteSize;
use halocline_core::{Digest, Error, JobId, Result, error};
use serde::{Deserialize, Serialize};

use crate::{Policy, Quota, Version};

/// Each generation takes its job ids, version numbers and stamps from a range of this size.
pub(crate) const NUMBERS_A_GENERATION: u64 = 1_000_000_000;
/// A date before this, which is in 2001, comes from a clock that has not been set.
pub(crate) const EARLIEST_DATE_MS: u64 = 1_000_000_000_000;

/// Where numbers go on from, after a backup whose `newest` is this. Nothing in it says which have
/// been used since, or whether it has been restored before. So it is the date in milliseconds, which
/// rises faster than they are used, or a `random` distance if the date is too early.
pub fn floor_after_restore(newest: u64, wall_ms: u64, random: u64) -> u64 {
    if wall_ms > newest.max(EARLIEST_DATE_MS) {
        wall_ms
    } else {
        newest + NUMBERS_A_GENERATION + random % EARLIEST_DATE_MS
    }
}

/// The policy, and the users' own quotas.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SpaceRules {
    /// The policy.
    pub policy: Policy,
    /// The quotas, by user.
    pub quotas: BTreeMap<String, Quota>,
}

/// One state of the catalog, or a page of it. It holds nothing that gives access to the cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pinned {
    /// The date at which it was pinned.
    pub taken_ms: u64,
    /// The rules at that time.
    pub rules: SpaceRules,
    /// The readable versions that have a name, in order of name and number.
    pub versions: Vec<PinnedVersion>,
    /// Whether others follow the last.
    pub has_more: bool,
}

/// A version, as it stood when it was pinned.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PinnedVersion {
    /// Its record.
    pub version: Version,
    /// What its name said of it.
    pub tenure: Tenure,
}

/// On what terms a version is kept. Backups store these fields by name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tenure {
    /// The owner of its name.
    pub owner: String,
    /// Whether it is its name's current version.
    pub is_current: bool,
    /// Whether it falls under the policy.
    pub is_computed: bool,
    /// What is left of its time to live.
    pub expires_in_ms: Option<u64>,
    /// Whether its user asked for that time, which otherwise comes from the policy.
    #[serde(default)]
    pub is_ttl_asked: bool,
}

/// What a job that brings a version back from a backup must know of it, besides its cells.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Revival {
    /// The hash of the backup's root record.
    pub backup: Digest,
    /// The number that the version had. It gets a later one if this cluster has used that.
    pub number: u64,
    /// See [`Version::user`].
    pub user: String,
    /// See [`Version::created_ms`].
    pub created_ms: u64,
    /// See [`Version::is_edited`].
    pub is_edited: bool,
    /// See [`Version::restored_from`].
    pub restored_from: Option<u64>,
    /// On what terms it is to be kept.
    pub tenure: Tenure,
    /// None in the jobs of release 0.4.0.
    #[serde(default)]
    pub part: Option<RestorePart>,
}

/// A version in a backup that an undo made, and that so has the cells of an earlier one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Undo {
    /// Their name.
    pub name: String,
    /// The backup's number for the earlier version.
    pub number: u64,
    /// The date of the earlier version.
    pub created_ms: u64,
    /// The later version.
    pub revival: Revival,
}

/// A job's part in a restore.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RestorePart {
    /// The right by which it is submitted.
    pub ticket: Ticket,
    /// The cluster that made the backup may have given out any version number up to this.
    pub floor: u64,
    /// Whether the whole backup is restored, so that the floor holds for every name.
    pub is_whole: bool,
    /// The stored size of the tiles that the version before lacks.
    pub bytes: u64,
    /// Whether it brings back the last version of its name.
    pub is_last: bool,
}

/// A node's right to go on with a restore.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ticket {
    /// The hash of the restore's request.
    pub restore: Digest,
    /// Any node that takes the restore over raises it.
    pub fence: u64,
}

/// The record of one restore.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Restore {
    /// The id of its backup.
    pub backup: String,
    /// See [`Ticket::fence`].
    pub fence: u64,
    /// How it has ended.
    pub ending: Option<Result<()>>,
}

/// The room that the disks have for one copy of what a restore has yet to commit, if it is known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RestoreRoom(pub Option<u64>);

impl RestoreRoom {
    /// Refuses a restore that needs more.
    pub fn admit(self, bytes: u64) -> Result<()> {
        let Some(room) = self.0.filter(|&room| room < bytes) else { return Ok(()) };
        let [bytes, room] = [bytes, room].map(ByteSize);
        Err(error!(
            Full,
            "the restore needs {bytes} for each of its copies, and the disks have room for {room}; \
             add nodes or free space, or restore fewer names with --only"
        ))
    }
}

/// How far one name has been restored from one backup.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Revived {
    /// The backup's number for the last version that is back, or 0.
    pub through: u64,
    /// Whether that may be the backup's last version of the name.
    pub is_complete: bool,
    /// The name's newest readable version.
    pub newest: Option<Version>,
    /// Whether something else made that version, so that no more may be restored.
    pub is_taken: bool,
    /// A job that is restoring a version now.
    pub running: Option<JobId>,
    /// How many of the versions that came back can still be read.
    pub readable: u64,
    /// This cluster's number for the last version that came back, if that can still be read.
    pub last_readable: Option<u64>,
    /// Whether the name has a current version.
    pub has_current: bool,
    /// The restore that brought the last version back.
    pub restore: Option<Digest>,
    /// The id of another backup, if the name's newest version came from that.
    pub other_backup: Option<String>,
}

impl Revived {
    /// Whether a restore has no need to bring back the version that has this number in the backup.
    pub fn has_back(&self, number: u64, restore: Digest) -> bool {
        let is_all_gone = self.is_complete && self.readable == 0 && self.restore != Some(restore);
        self.through >= number && !is_all_gone
    }
}

/// The refusal to restore a name that is in use.
pub fn name_is_taken(name: &str, found: &Revived) -> Error {
    let origin = found.other_backup.as_ref().map_or(String::new(), |id| {
        format!(". It came from another backup, whose restore goes on with --backup {id}")
    });
    error!(
        Conflict,
        "this cluster has another array named {name:?}, and a restore replaces nothing; remove it \
         with `halocline rm --purge`, or restore other names with --only{origin}"
    )
}
