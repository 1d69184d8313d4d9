//! Datasets, whose variables become current together.

use std::collections::BTreeSet;

use halocline_core::{Digest, NodeId};
use serde::{Deserialize, Serialize};

use crate::Ttl;

/// Makes some drafts of a [batch](crate::Submission::batch) the next version of a dataset.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Publication {
    /// The dataset.
    pub name: String,
    /// The batch.
    pub batch: Digest,
    /// All the variables that its record lists. Those that have no draft stay as they are.
    pub variables: Vec<String>,
    /// The names of the drafts.
    pub drafts: Vec<String>,
    /// For an append, the version of the record that must be current. Otherwise the record is a draft too.
    pub onto: Option<u64>,
    /// A new ttl for whatever has no draft.
    pub ttl: Option<Ttl>,
    /// The nodes whose copies do not count. The sender lists those that missed its roll call, and the
    /// leader puts in their place those that it finds lost.
    pub silent: BTreeSet<NodeId>,
}

/// The versions that a dataset has at one moment.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatasetVersions {
    /// Its record's.
    pub record: u64,
    /// Each variable's, in the order in which they were named. One that has been removed has none.
    pub variables: Vec<Option<u64>>,
}
