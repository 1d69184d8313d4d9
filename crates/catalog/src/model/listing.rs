//! Long lists of versions and jobs, in pages that are small enough for the leader to make in a
//! millisecond or two.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Job, JobState, Version};

pub(crate) const PAGE_VERSIONS: usize = 1000;
pub(crate) const PAGE_SHARES: usize = 4096;
/// A page ends with the record that takes it past this weight.
const PAGE_BYTES: u64 = 2 << 20;
/// A page of jobs also ends once its records weighed this much before they were abridged.
const PAGE_WHOLE_BYTES: u64 = 64 << 20;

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
        let (mut page, mut bytes) = (Self::default(), 0);
        for version in all {
            if page.versions.len() == PAGE_VERSIONS || bytes >= PAGE_BYTES {
                return Self { has_more: true, ..page };
            }
            bytes += version.weight();
            page.versions.push(version.to_send());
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

/// One page of a list of jobs. Their records are abridged.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct JobListing {
    pub jobs: Vec<Job>,
    pub has_more: bool,
}

impl JobFilter {
    pub(crate) fn apply<'a>(&self, jobs: impl Iterator<Item = &'a Arc<Job>>) -> JobListing {
        let passes = |job: &&Arc<Job>| {
            self.before.is_none_or(|before| job.id.0 < before)
                && self.user.as_ref().is_none_or(|user| job.submission.user == *user)
                && self.state.as_ref().is_none_or(|state| job.state.name() == state)
        };
        let (mut page, mut bytes, mut whole_bytes) = (JobListing::default(), 0, 0);
        for whole in jobs.filter(passes).take(self.limit) {
            if bytes >= PAGE_BYTES || whole_bytes >= PAGE_WHOLE_BYTES {
                return JobListing { has_more: true, ..page };
            }
            let mut job = Job::clone(whole);
            job.abridge();
            (bytes, whole_bytes) = (bytes + job.weight(), whole_bytes + whole.weight());
            page.jobs.push(job);
        }
        page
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
