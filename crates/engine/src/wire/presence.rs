//! When a node's process is known to have been running.

use halocline_catalog::Catalog;
use halocline_core::{Result, error};
use serde::{Deserialize, Serialize};

/// A span of the roster's stamps, throughout which one process ran.
///
/// Nothing on a machine proves which machine it is: ids go with disks, and addresses change. But a
/// node's processes run one after another, so those that ran at the same moment are of different
/// nodes. The default is the moment before the first stamp, which no process shares.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Presence {
    /// The stamp of the process's first registration.
    since: u64,
    /// The newest stamp that it is known to have outlived.
    until: u64,
}

impl Presence {
    /// That of the process which holds a vote, and so runs while all the others answer it.
    pub const THROUGHOUT: Self = Self { since: 0, until: u64::MAX };

    /// That of this process, so far.
    pub fn here(catalog: &Catalog) -> Result<Self> {
        let starting = || error!(Unavailable, "node {} is starting", catalog.me().addr);
        let since = catalog.first_incarnation().ok_or_else(starting)?;
        Ok(Self { since, until: since.max(catalog.roster_stamp()) })
    }

    #[cfg(test)]
    pub fn new(since: u64, until: u64) -> Self {
        Self { since, until }
    }

    /// The process has answered a question that was put after this stamp, of which it may not have
    /// heard yet.
    pub fn asked_after(self, stamp: u64) -> Self {
        Self { until: self.until.max(stamp), ..self }
    }

    pub fn since(self) -> u64 {
        self.since
    }

    pub fn covers(self, stamp: u64) -> bool {
        (self.since..=self.until).contains(&stamp)
    }

    /// Takes in later news of a node, if it is of the same process.
    pub fn extend(&mut self, news: Self) -> bool {
        let is_same = self.since == news.since;
        if is_same {
            self.until = self.until.max(news.until);
        }
        is_same
    }
}
