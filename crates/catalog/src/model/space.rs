//! Who owns a name, how long it is kept, and how much room it takes.
//!
//! Sizes are those of one copy, after compression, unless they are said to be the disks'.

use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize};

use crate::Version;

/// How long a name's current version is kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Ttl {
    /// The name is removed after this many milliseconds.
    Ms(u64),
    /// Until a user replaces or removes it.
    Never,
}

/// A period as users type it. Its longest unit is the day, since a month has no one length.
pub fn period_text(period: Duration) -> String {
    const DAY: u64 = 24 * 60 * 60;
    let days = period.as_secs() / DAY;
    let rest = period - Duration::from_secs(days * DAY);
    match days {
        0 => humantime::format_duration(rest).to_string(),
        _ if rest.is_zero() => format!("{days}d"),
        _ => format!("{days}d {}", humantime::format_duration(rest)),
    }
}

/// Reads a period with its units, such as `90m` or `1d 12h`.
pub fn parse_period(text: &str) -> Option<Duration> {
    // The library panics if the parts add up to exactly one second more than it can hold.
    halocline_core::panics::survive(|| humantime::parse_duration(text)).ok()?.ok()
}

/// The administrator's rules. The rules about time apply only to arrays that are computed from
/// others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    /// The life of an output that asks for none.
    pub default_ttl: Ttl,
    /// The longest life that a user may ask for.
    pub max_ttl: Ttl,
    /// The quota of a user who has none of their own.
    pub default_quota: Quota,
}

impl Default for Policy {
    fn default() -> Self {
        Self { default_ttl: Ttl::Never, max_ttl: Ttl::Never, default_quota: None }
    }
}

/// The most bytes that a user's names may take, if there is a limit.
pub type Quota = Option<u64>;

/// A change to names or rules that needs no job.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Act {
    /// Removes a name, and fails the jobs that are writing it. Its versions stay readable by number
    /// for the retention period, unless `purge` ends them, and its jobs' reusable work, at once.
    Remove { name: String, purge: bool },
    /// Makes a readable version current again, under a new number. Without a `number`, it is the
    /// newest that is not current.
    Restore {
        name: String,
        number: Option<u64>,
        ttl: Option<Ttl>,
        /// Whether it is refused if it would put a job's output in the place of an archive.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        spares_archive: bool,
    },
    /// Sets how much longer a name's current version stays.
    SetTtl { name: String, ttl: Ttl },
    /// Ends the retention of older versions.
    Prune(Pruning),
    /// Gives a name to another user.
    HandOver { name: String, to: String },
    /// Sets a user's own quota, or returns them to the default.
    SetQuota {
        user: String,
        #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "given")]
        quota: Option<Quota>,
    },
    /// Changes the parts of the [`Policy`] that are given.
    SetPolicy {
        default_ttl: Option<Ttl>,
        max_ttl: Option<Ttl>,
        #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "given")]
        default_quota: Option<Quota>,
    },
    /// Makes a dataset's drafts current, all or none.
    Publish(crate::Publication),
    /// Cancels a batch's jobs, and drops its drafts.
    Abandon { batch: halocline_core::Digest },
}

/// MessagePack writes `None` and `Some(None)` alike, so a quota that is not given is left out.
fn given<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Quota>, D::Error> {
    Quota::deserialize(from).map(Some)
}

/// What an [`Act`] did.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Acted {
    /// It succeeded, and has nothing to report.
    Done,
    /// It made this version.
    Restored(Box<Version>),
    /// It dropped these.
    Pruned(Pruned),
    /// Its batch has been published, as these.
    Published(crate::DatasetVersions),
}

/// Which versions to drop. A current version is never one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pruning {
    /// The names whose versions are dropped.
    pub scope: Scope,
    /// How many of each name's newest versions stay, counting the current one.
    pub keep: u64,
}

/// Some names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Scope {
    /// This one.
    Name(String),
    /// All that this user owns.
    User(String),
    /// Everybody's.
    All,
}

/// The versions that a [`Pruning`] drops.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pruned {
    /// How many names have any.
    pub names: u64,
    /// How many there are.
    pub versions: u64,
    /// What they take.
    pub bytes: u64,
    /// The names that give up most, largest first.
    pub largest: Vec<PrunedName>,
}

/// The versions that one name gives up, which are its oldest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrunedName {
    /// The name.
    pub name: String,
    /// The number of versions.
    pub versions: u64,
    /// The number of the newest of them.
    pub through: u64,
    /// What they take.
    pub bytes: u64,
}

/// The disks of the live nodes that take data. One that several nodes share counts once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Disks {
    /// Their size.
    pub total_bytes: u64,
    /// Their free space, as last reported.
    pub free_bytes: u64,
}

/// The cluster's space, and who has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// The size and free space of the disks.
    pub disks: Disks,
    /// The largest job that would fit now.
    pub room_bytes: u64,
    /// The rules.
    pub policy: Policy,
    /// Everyone who has a name, a running job or a quota of their own, in order of name.
    pub users: Vec<UserUsage>,
}

/// One user's space.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UserUsage {
    /// The user's name.
    pub user: String,
    /// What their names take.
    pub account: Account,
    /// What their running jobs are expected to write.
    pub reserved_bytes: u64,
    /// Their own quota, or else the default.
    pub quota: Quota,
}

/// What some names take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// The number of names that have a current version.
    pub arrays: u64,
    /// The size of all their readable versions. Bricks that one version shares with the next count
    /// once.
    pub bytes: u64,
    /// The part that only replaced and removed versions take.
    pub retained_bytes: u64,
}

/// One name's space.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NameUsage {
    /// The name.
    pub name: String,
    /// Who may change it, and is charged for it.
    pub owner: String,
    /// The number of its current version, unless it has been removed.
    pub current: Option<u64>,
    /// How many of its versions are readable.
    pub versions: u64,
    /// What they take.
    pub account: Account,
    /// How long until it is removed.
    pub expires_in_ms: Option<u64>,
}

/// One page of a list of names and their space.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsageListing {
    /// The names, in order.
    pub names: Vec<NameUsage>,
    /// Whether other names follow the last.
    pub has_more: bool,
}
