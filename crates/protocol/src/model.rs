//! The JSON types of the API, shared by the server and the Rust client.
//!
//! Indices here count from 0, whatever the array's grid origin. Times are milliseconds since 1970.

mod access;
mod arrays;
mod backups;
mod cluster;
mod datasets;
mod files;
mod hardware;
mod inspect;
mod jobs;
mod labels;
mod lists;
mod pictures;
mod recovery;
mod space;

pub use access::{
    Authority, Session, SignIn, Token, TokenFilter, TokenInfo, TokenRequest, UrlFilter, UrlInfo,
    ZarrUrl,
};
pub use arrays::{
    ArrayInfo, ArraySchema, Origin, Planned, PlannedStage, Ranges, UrlRequest, Verification,
};
pub use backups::{Backup, NewBackup, RestoreBackup};
pub use cluster::{
    DeadNode, FailedDisk, Health, Node, NodeId, Outlook, Phase, Racks, Status, Suspicion,
};
pub use datasets::{DatasetVersions, EndedBatch, Publish};
pub use files::{
    Contents, ContentsCheck, ContentsRequest, Export, FileVariable, FilesRequest, FilesState,
    NewExport, NewImport,
};
pub use hardware::{DiskTest, NodeTiming, NodeUsage};
pub use inspect::{Bricks, Explanation, NodeTime, Span};
pub use jobs::{
    FinishUpload, Generate, Job, JobState, NewUpload, Part, PartReceipt, Plan, Progress, Resubmit,
    Stats, Submit, Upload, Where,
};
pub use labels::{Coord, Labels};
pub use lists::{Contacts, Page};
pub use pictures::{Axis, Fixed, Map, Sample, Scale, Tick};
pub use recovery::{Attendance, Recover, Recovery, Resume};
pub use space::{
    ArrayUsage, Policy, Prune, Pruned, PrunedName, Restore, SetOwner, SetPolicy, SetQuota, SetTtl,
    Taken, Usage, UsagePage, UserUsage,
};

use halocline_core::ErrorKind;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The body of every failure. It can be read as a [`halocline_core::Error`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Failure {
    /// `invalid`, `not_found`, `gone`, `unauthenticated`, `denied`, `conflict`, `unavailable`,
    /// `full`, `corrupt` or `internal`.
    #[schema(value_type = String)]
    pub kind: ErrorKind,
    /// The cause and, where there is one, the remedy.
    pub message: String,
}

impl From<halocline_core::Error> for Failure {
    fn from(error: halocline_core::Error) -> Self {
        Self { kind: error.kind, message: error.message }
    }
}
