//! Parts of long lists.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::ArrayInfo;

/// Up to 1,000 arrays, or versions of one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Page {
    /// In order.
    pub arrays: Vec<ArrayInfo>,
    /// What to give as `after` for the next page, if there is one.
    pub next: Option<String>,
}

/// Nodes for a client to move to.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Contacts {
    /// Up to 32 that are alive.
    pub urls: Vec<String>,
}
