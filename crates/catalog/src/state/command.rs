//! An entry of the log, and the result of applying one.

use std::{fmt, sync::Arc};

use serde::{Deserialize, Serialize};

use super::Change;
use crate::{Acted, Job, Revocation, Verdict};

/// A change, with the time at which the leader accepted it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Command {
    /// The date on the leader. It is shown to people, and no rule depends on it.
    pub wall_ms: u64,
    /// The catalog's clock, which counts how long the catalog has had a leader. Each leader
    /// advances it with a monotonic clock, so a machine with a wrong date never expires anything
    /// early.
    pub clock_ms: u64,
    /// The [`RULES`] of the leader's release.
    #[serde(default)]
    pub rules: u32,
    pub change: Change,
}

/// Rises when a command is to be applied differently. An entry replays under the rules that it was
/// accepted under, or history would change. Releases before 0.3.0 wrote none, which reads as 0.
pub(crate) const RULES: u32 = 5;

impl fmt::Display for Command {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "command at {} ms", self.clock_ms)
    }
}

/// The reply to any write. It is encoded without a tag, so the caller decodes it as the
/// [`Reply`](super::Write::Reply) of the write that it sent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
pub(crate) enum Applied {
    Done,
    Incarnation(u64),
    Job(Arc<Job>),
    Verdict(Verdict),
    Acted(Acted),
    Revocation(Revocation),
}

impl From<()> for Applied {
    fn from((): ()) -> Self {
        Self::Done
    }
}

impl From<u64> for Applied {
    fn from(incarnation: u64) -> Self {
        Self::Incarnation(incarnation)
    }
}

impl From<Arc<Job>> for Applied {
    fn from(job: Arc<Job>) -> Self {
        Self::Job(job)
    }
}

impl From<Verdict> for Applied {
    fn from(verdict: Verdict) -> Self {
        Self::Verdict(verdict)
    }
}

impl From<Acted> for Applied {
    fn from(acted: Acted) -> Self {
        Self::Acted(acted)
    }
}
