//! Space, owners and times to live. Sizes are of one copy, after compression, unless stated.
//!
//! A `ttl` is text such as `90m`, `7d` or `never`. A `quota` is text such as `500GiB` or `none`.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The cluster's space, and who has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Usage {
    /// The copies kept of each brick.
    pub copies: u32,
    /// The size of the disks that take new data, which hold all the copies.
    pub capacity_bytes: u64,
    /// Their free space.
    pub free_bytes: u64,
    /// The largest job that would fit now.
    pub room_bytes: u64,
    /// The sums over all users.
    #[serde(flatten)]
    pub total: Taken,
    /// The rules.
    pub policy: Policy,
    /// Everyone who has a name, a running job or a quota of their own, largest first.
    pub users: Vec<UserUsage>,
}

/// The space that one or more users take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Taken {
    /// Their names that have a current version.
    pub arrays: u64,
    /// All their readable versions. What one shares with the next of its name counts once.
    pub bytes: u64,
    /// The part that only replaced and removed versions take.
    pub retained_bytes: u64,
    /// What their running jobs are expected to write.
    pub reserved_bytes: u64,
}

/// One user's space.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UserUsage {
    /// Who.
    pub user: String,
    /// What they take.
    #[serde(flatten)]
    pub taken: Taken,
    /// Their own quota, or else the default, if there is either.
    pub quota_bytes: Option<u64>,
}

/// The administrator's rules. Null means no limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Policy {
    /// The life of a computed array that asks for none.
    pub default_ttl_seconds: Option<u64>,
    /// The longest life that a user may give a computed array.
    pub max_ttl_seconds: Option<u64>,
    /// The quota of a user who has none of their own.
    pub default_quota_bytes: Option<u64>,
}

/// One name's space.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ArrayUsage {
    /// The name.
    pub name: String,
    /// Who may change it, and is charged for it.
    pub owner: String,
    /// The number of its current version, unless it has been removed.
    pub version: Option<u64>,
    /// How many of its versions are readable.
    pub versions: u64,
    /// What they take.
    pub bytes: u64,
    /// The part that only replaced and removed versions take.
    pub retained_bytes: u64,
    /// How long until it is removed, if it has a ttl.
    pub expires_in_seconds: Option<u64>,
}

/// One page of names, in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UsagePage {
    /// At most 1,000.
    pub arrays: Vec<ArrayUsage>,
    /// What to give as `after` for the next page, if there is one.
    pub next: Option<String>,
}

/// Makes a replaced or removed version current again, under a new number.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Restore {
    /// Makes a retry harmless.
    pub request_id: String,
    /// The version, or else the newest that is not current.
    pub version: Option<u64>,
    /// How long it is to stay, or else as the policy says.
    pub ttl: Option<String>,
    /// Lets a job's output replace imported or uploaded cells.
    #[serde(default)]
    pub overwrite: bool,
}

/// Sets how much longer an array stays.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SetTtl {
    /// Makes a retry harmless.
    pub request_id: String,
    /// Counted from now.
    pub ttl: String,
}

/// Gives a name to another user.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SetOwner {
    /// Makes a retry harmless.
    pub request_id: String,
    /// The new owner.
    pub user: String,
}

/// Drops older versions: of one `name`, of one `user`'s names, of `all`, or else of the caller's.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Prune {
    /// Makes a retry harmless.
    pub request_id: String,
    /// How many of each name's newest versions stay. The current one counts, and always stays.
    pub keep: u64,
    /// Only this name.
    pub name: Option<String>,
    /// This user's names.
    pub user: Option<String>,
    /// Everybody's names.
    #[serde(default)]
    pub all: bool,
    /// Whether only to say what would go.
    #[serde(default)]
    pub dry_run: bool,
}

/// The versions that were dropped, or would be.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Pruned {
    /// How many names have any.
    pub names: u64,
    /// How many there are.
    pub versions: u64,
    /// What they take.
    pub bytes: u64,
    /// The 100 names that give up most, largest first.
    pub largest: Vec<PrunedName>,
}

/// The versions that one name gives up, which are its oldest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PrunedName {
    /// The name.
    pub name: String,
    /// How many.
    pub versions: u64,
    /// The number of the newest of them.
    pub through: u64,
    /// What they take.
    pub bytes: u64,
}

/// Sets one user's quota.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SetQuota {
    /// Makes a retry harmless.
    pub request_id: String,
    /// Whose.
    pub user: String,
    /// A size, `none`, or `default`.
    pub quota: String,
}

/// Changes the parts of the [`Policy`] that are given.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SetPolicy {
    /// Makes a retry harmless.
    pub request_id: String,
    /// The life of a computed array that asks for none.
    pub default_ttl: Option<String>,
    /// The longest life that a user may give a computed array.
    pub max_ttl: Option<String>,
    /// The quota of a user who has none of their own.
    pub default_quota: Option<String>,
}
