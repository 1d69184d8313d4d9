//! Datasets, whose variables become current together.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Makes the drafts of a batch the next version of a dataset.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Publish {
    /// Makes a retry harmless.
    pub request_id: String,
    /// The batch that the drafts' jobs named.
    pub batch: String,
    /// All the variables that the record lists. Those that have no draft stay as they are.
    pub variables: Vec<String>,
    /// The names of the jobs' results.
    pub drafts: Vec<String>,
    /// For an append, the version of the record that must be current. Otherwise the record is a draft too.
    pub onto: Option<u64>,
    /// A new ttl for whatever has no draft.
    pub ttl: Option<String>,
}

/// The versions that a dataset has at one moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DatasetVersions {
    /// Its record's.
    pub record: u64,
    /// Each variable's, in the record's order. One that has been removed has none.
    pub variables: Vec<Option<u64>>,
}

/// A batch that has ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EndedBatch {
    /// What it had published, if anything.
    pub published: Option<DatasetVersions>,
}
