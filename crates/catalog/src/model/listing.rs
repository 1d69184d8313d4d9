//! Long lists of versions and jobs, in pages that are small enough for the leader to make in a
//! millisecond or two.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Job, JobState, Version};

pub(crate) const PAGE_VERSIONS: usize = 1000;
/// The most bytes of descriptions in a page. No other part of a version can be long.
const PAGE_TEXT_BYTES: usize = 1 << 20;

/// One page of a list.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Listing {
    /// The versions. There is at least one, unless the list has ended.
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

/// Which jobs to list.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobFilter {
    /// The most jobs to list.
    pub limit: usize,
    /// Only those with lower ids.
    pub before: Option<u64>,
    /// Only this user's.
    pub user: Option<String>,
    /// Only those whose state has this [name](JobState::name).
    pub state: Option<String>,
}

impl JobFilter {
    pub(crate) fn apply<'a>(&self, jobs: impl Iterator<Item = &'a Arc<Job>>) -> Vec<Arc<Job>> {
        let passes = |job: &&Arc<Job>| {
            self.before.is_none_or(|before| job.id.0 < before)
                && self.user.as_ref().is_none_or(|user| job.submission.user == *user)
                && self.state.as_ref().is_none_or(|state| job.state.name() == state)
        };
        jobs.filter(passes).take(self.limit).cloned().collect()
    }
}

impl JobState {
    /// What users call it.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Running => "running",
            Self::Committed(_) => "committed",
            Self::Failed { .. } => "failed",
            Self::Cancelled => "cancelled",
        }
    }
}
