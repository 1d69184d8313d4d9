//! What a backup takes from the catalog, and what a restore gives back to it.

use std::collections::BTreeMap;

use halocline_core::{Digest, Error, JobId, error};
use serde::{Deserialize, Serialize};

use crate::{Policy, Quota, Version};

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
}

/// How far one name has been restored from one backup.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Revived {
    /// The backup's number for the last version that is back, or 0.
    pub through: u64,
    /// The name's newest readable version.
    pub newest: Option<Version>,
    /// Whether something else made that version, so that no more may be restored.
    pub is_taken: bool,
    /// A job that is restoring a version now.
    pub running: Option<JobId>,
}

/// The refusal to restore a name that is in use.
pub fn name_is_taken(name: &str) -> Error {
    error!(
        Conflict,
        "this cluster has another array named {name:?}, and a restore replaces nothing; remove it \
         with `halocline rm --purge`, or restore other names with --only"
    )
}
