//! Long lists of versions, in pages that hold the leader for a millisecond or two.

use serde::{Deserialize, Serialize};

use crate::Version;

const PAGE_VERSIONS: usize = 1000;
/// Only a version's description can be long.
const PAGE_TEXT_BYTES: usize = 1 << 20;

/// One page of a list.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Listing {
    /// At least one, unless the list has ended.
    pub versions: Vec<Version>,
    /// Whether others follow the last.
    pub has_more: bool,
}

impl Listing {
    pub(crate) fn first_of<'a>(all: impl Iterator<Item = &'a Version>) -> Self {
        let (mut page, mut text_bytes) = (Self::default(), 0);
        for version in all {
            if page.versions.len() == PAGE_VERSIONS || text_bytes >= PAGE_TEXT_BYTES {
                return Self { has_more: true, ..page };
            }
            text_bytes += version.description.len();
            page.versions.push(version.clone());
        }
        page
    }
}
