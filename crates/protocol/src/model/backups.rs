//! Backing up a running cluster, and restoring a backup.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Has the nodes copy one state of every name to a folder or a bucket.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewBackup {
    /// Makes a repeat go on with the same backup.
    pub request_id: String,
    /// The `file://` or `s3://` URL of a place that is empty, or holds earlier backups.
    pub url: String,
    /// It has no effect, since every backup reads and checks all its files.
    #[serde(default)]
    pub verify: bool,
}

/// Has the nodes check a backup, and then bring its names back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RestoreBackup {
    /// Tells a repeat from a new request.
    pub request_id: String,
    /// Where the backups are.
    pub url: String,
    /// The id of the one to restore. Else the newest, which must have finished.
    pub backup: Option<String>,
    /// The names to restore. Else all of them, with the policy and the quotas.
    #[serde(default)]
    pub only: Vec<String>,
    /// Only checks the backup, and changes nothing.
    #[serde(default)]
    pub check: bool,
}

/// How far a backup or a restore has come.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Backup {
    /// Whether it is done. Until it is, send the request again within ten seconds.
    pub finished: bool,
    /// The node that sees it through. Any other would have to find out what is left to do.
    pub node: String,
    /// The backup's id. It is empty until a new backup has pinned its state.
    pub backup: String,
    /// The date of the state that it holds.
    pub taken_ms: u64,
    /// The number of names.
    pub names: u64,
    /// The number of their versions.
    pub versions: u64,
    /// Those that a restore passes over, since an earlier run brought them back.
    pub versions_skipped: u64,
    /// Those that came back and have since been pruned, purged or expired. `versions` leaves them out.
    pub versions_gone: u64,
    /// The names that came back and have had another version since, which stays current.
    pub names_changed: Vec<String>,
    /// The names whose versions have new numbers, since this cluster had used the old ones.
    pub names_renumbered: Vec<String>,
    /// The cells of all the versions, uncompressed.
    pub bytes_total: u64,
    /// Those that a restore has checked, or need not.
    pub bytes_checked: u64,
    /// Those that are in place.
    pub bytes_done: u64,
    /// The compressed cells that a backup has had to write since this node took it up.
    pub bytes_copied: u64,
}
