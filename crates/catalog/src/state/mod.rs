//! The state machine, which holds everything that the catalog knows and the rules for changing it.
//!
//! It is pure. Time and the health of nodes come in only through a [`Command`], so every voter that
//! applies the same log holds the same state. Large records are behind an `Arc`, which makes the
//! copy for a snapshot cheap.
//!
//! A panic here would stop every voter, and again at each replay. So a bad or late request gets an
//! error, and assertions are kept for what only a bug in this module could cause.

mod access;
mod acts;
mod archives;
mod attempts;
mod backlog;
mod burden;
mod census;
pub(crate) mod change;
mod command;
mod commit;
mod dataset_lives;
mod datasets;
mod drafts;
mod drains;
mod ended;
mod expiry;
mod holdings;
mod invariants;
mod jobs;
mod kept;
mod labels;
mod moves;
mod names;
mod nodes;
mod open_uploads;
mod owners;
pub(crate) mod pins;
mod places;
mod plan;
mod precedents;
mod racks;
mod recent;
mod recovery;
mod reservations;
mod restores;
mod returns;
mod revivals;
pub(crate) mod revocations;
mod room;
mod sets;
mod shard_ids;
mod shard_table;
mod suspects;
#[cfg(test)]
mod tests;
mod tidy;
mod trail;
mod tries;
mod undo;
mod usage;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

pub(crate) use access::AccessChange;
pub(crate) use burden::Burden;
pub(crate) use census::Census;
pub(crate) use change::{Change, Write};
pub(crate) use command::{Applied, Command, RULES};
use halocline_core::{Digest, Error, JobId, NodeId, Result, StageId};
pub(crate) use moves::Step;
pub(crate) use nodes::RosterUpdate;
pub(crate) use owners::check_submitter;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
pub(crate) use tidy::Retention;
pub(crate) use trail::Mark;

use crate::{Account, Acted, Job, Policy, Quota, ReplicaSetId};

/// How many ended jobs, and how many acts, are remembered so that retries are harmless.
const HISTORY: usize = 20_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, remote = "Self")]
pub(crate) struct State {
    /// Fixed by the first registration.
    copies: u32,
    /// See [`Command::clock_ms`].
    clock_ms: u64,
    /// The newest [`Command::rules`] so far.
    rules: u32,
    holdings_clock: u64,
    access: access::Access,
    recovered: recovery::Recovered,

    /// Raised at each registration, retirement and change of desired state. Incarnations are drawn
    /// from it.
    roster_stamp: u64,
    /// The stamp of the newest retirement that has been forgotten.
    roster_horizon: u64,
    nodes: BTreeMap<NodeId, nodes::NodeRecord>,
    /// The active nodes that are giving up their data.
    draining: BTreeSet<NodeId>,
    /// The new nodes that are still taking their share of the data, each with the time at which it
    /// began.
    growing: BTreeMap<NodeId, u64>,
    /// The active nodes that are reserved for a stop, each with the time at which that ends.
    reservations: BTreeMap<NodeId, u64>,
    suspects: suspects::Suspects,
    #[serde(rename = "last_group")]
    last_set_id: u32,
    #[serde(rename = "groups")]
    sets: BTreeMap<ReplicaSetId, Arc<sets::ReplicaSetRecord>>,
    /// The replica sets that the leader still has work to do for: the temporary ones, and those
    /// that lack a member, are filling or moving, or have former members.
    #[serde(rename = "restless")]
    unsettled: BTreeSet<ReplicaSetId>,

    names: BTreeMap<String, names::Name>,
    /// Every version that is readable, pinned, or read by a running job.
    versions: BTreeMap<StageId, Arc<names::Stored>>,
    /// The versions that are readable but not current. Each is the time at which it was superseded,
    /// its name and its number.
    superseded: BTreeSet<(u64, String, u64)>,
    /// The names that have a time to live, by when it ends.
    expiring: BTreeSet<(u64, String)>,
    /// The number of the newest result that has no name.
    last_unnamed: u64,
    acts: recent::Recent<Result<Acted>>,
    /// What the latest batches have published.
    #[serde(skip_serializing_if = "recent::Recent::is_empty")]
    published: recent::Recent<crate::DatasetVersions>,
    labels: labels::Pieces,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pins: BTreeMap<Digest, pins::Pin>,
    restores: restores::Restores,

    policy: Policy,
    quotas: BTreeMap<String, Quota>,
    /// What each owner's names take, and the sum.
    accounts: BTreeMap<String, Account>,
    charged_bytes: u64,

    last_job: u64,
    jobs: BTreeMap<JobId, Arc<Job>>,
    submissions: BTreeMap<Digest, JobId>,
    refusals: recent::Recent<Error>,
    running: BTreeMap<JobId, jobs::Running>,
    ended: ended::Ended,
    reusable: BTreeMap<JobId, jobs::Work>,
    tries: tries::Tries,
    precedents: precedents::Precedents,
    trail: trail::Trail,
}

impl Serialize for State {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for State {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut state = Self::deserialize(deserializer)?;
        state.index_shards().ok_or_else(|| de::Error::custom("its shards do not fit together"))?;
        Ok(state)
    }
}

impl State {
    pub fn apply(
        &mut self,
        Command { wall_ms, clock_ms, rules, change }: Command,
    ) -> Result<Applied> {
        if self.rules == 0 && rules > 0 {
            self.shorten_old_answers();
        }
        self.rules = self.rules.max(rules);
        self.clock_ms = self.clock_ms.max(clock_ms);
        let outcome = change.apply(self, wall_ms);
        self.extend_trail(&outcome);
        outcome
    }

    pub fn clock_ms(&self) -> u64 {
        self.clock_ms
    }

    pub fn roster_stamp(&self) -> u64 {
        self.roster_stamp
    }
}
