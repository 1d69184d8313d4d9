//! Going on from a state that lacks the end of its log, after a recovery or a restore from a
//! backup.
//!
//! Nobody knows what the missing entries did, so each rule here assumes the worst: that they handed
//! out numbers, revoked tokens, ended jobs, prolonged arrays' lives and moved shards.

mod seal;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use halocline_core::{Digest, JobId, NodeId, Result, ShardId, error};
use serde::{Deserialize, Serialize};

use super::{State, Write, names::Name};
use crate::{
    EARLIEST_DATE_MS, NUMBERS_A_GENERATION, ReplicaState, Salvage, config::VOTERS,
    floor_after_restore, timeouts,
};

/// What a restore by release 0.2.0 skipped of them.
const NUMBERS_A_RESTORE: u64 = 10_000_000;
const SKIPPED_SET_IDS: u32 = 1_000_000;
/// The arrays that a [`Salvage`] names.
const LISTED: usize = 100;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Recovered {
    /// The last recovery's generation, or 0 if there has been none.
    generation: u64,
    /// Every new version's number is above this.
    pub version_floor: u64,
    /// The nodes that have said, since that recovery, which shards they have.
    inventoried: BTreeSet<NodeId>,
    pub lost_jobs: Option<LostJobs>,
    /// Tells a repeat of the last restore from a new one.
    restore_attempt: u64,
    /// Whether the last generation began with a restore.
    is_restore: bool,
    last_seal: Option<seal::LastSeal>,
    /// For each node, the seals before the last that have come and gone since it registered.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    missed_seals: BTreeMap<NodeId, BTreeSet<u64>>,
}

/// The ids that jobs of the missing entries may have had. Their work is kept as a failed job's is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct LostJobs {
    pub ids: Range<JobId>,
    pub since_ms: u64,
}

/// Begins a generation. The source of a recovery or a restore writes this before there is a leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Recover {
    pub generation: u64,
    pub survivors: BTreeSet<NodeId>,
    /// The hash of the first administrator's token.
    pub first: Digest,
    /// A random number, if it is a restore.
    pub restore: Option<u64>,
}

impl Write for Recover {
    type Reply = ();

    fn apply(self, state: &mut State, wall_ms: u64) -> Result<()> {
        let Self { generation, survivors, first, restore } = self;
        match restore {
            Some(random) => state.restore_backup(generation, &survivors, first, wall_ms, random),
            None => state.recover(generation, &survivors, first, wall_ms),
        }
        Ok(())
    }
}

impl State {
    /// Makes this state the first of a generation. `first` is the first administrator's token.
    pub fn recover(
        &mut self,
        generation: u64,
        survivors: &BTreeSet<NodeId>,
        first: Digest,
        wall_ms: u64,
    ) {
        let ranges = generation - self.recovered.generation;
        // Numbers that go on from a restore's date are all that tells it from another restore of
        // the same backup, so they are not rounded.
        let newest = self.newest_number();
        let used = if newest > EARLIEST_DATE_MS { 0 } else { newest % NUMBERS_A_GENERATION };
        let floor = newest - used + ranges * NUMBERS_A_GENERATION;
        self.begin(generation, floor, survivors, first, wall_ms);
    }

    /// As [`recover`](Self::recover), for a state from a backup.
    pub fn restore_backup(
        &mut self,
        generation: u64,
        survivors: &BTreeSet<NodeId>,
        first: Digest,
        wall_ms: u64,
        random: u64,
    ) {
        let floor = floor_after_restore(self.newest_number(), wall_ms, random);
        self.begin(generation, floor, survivors, first, wall_ms);
        self.recovered.is_restore = true;
    }

    /// The highest job id or version number so far, or that a restore has skipped.
    fn newest_number(&self) -> u64 {
        let numbers = self.names.values().map(|name| Name::last_number(name).max(name.floor));
        numbers.fold(self.last_job.max(self.restores.floor), u64::max)
    }

    fn begin(
        &mut self,
        generation: u64,
        floor: u64,
        survivors: &BTreeSet<NodeId>,
        first: Digest,
        wall_ms: u64,
    ) {
        if let Some(id) = self.seal() {
            self.lift_seal(id);
        }
        // Their users may have been told that they had failed, or had been cancelled.
        for job in Vec::from_iter(self.running.keys().copied()) {
            let cause =
                error!(Unavailable, "the catalog was recovered while the job ran; submit it again");
            self.fail(job, cause, wall_ms);
        }
        let earlier = self.recovered.lost_jobs.take();
        let start = earlier.map_or(JobId(self.last_job + 1), |lost| lost.ids.start);
        self.skip_numbers(floor);
        let ids = start..JobId(self.last_job + 1);
        self.recovered.lost_jobs = Some(LostJobs { ids, since_ms: self.clock_ms });
        (self.recovered.generation, self.recovered.is_restore) = (generation, false);
        self.recovered.inventoried.clear();
        self.access.revoke_all(first, floor);
        self.postpone_expiries();
        self.recheck_replicas(survivors, floor);
    }

    /// Replays the entry with which release 0.2.0 ended a restore: it skips some numbers, and
    /// revokes every token.
    pub(super) fn restored(&mut self, attempt: u64, first: Digest) {
        if std::mem::replace(&mut self.recovered.restore_attempt, attempt) != attempt {
            let newest = self.newest_number();
            self.skip_numbers((newest / NUMBERS_A_RESTORE + 1) * NUMBERS_A_RESTORE);
            self.access.revoke_all(first, 0);
        }
    }

    /// Skips job ids and version numbers up to `floor`. The floor applies to every name, since even
    /// a name that this state lacks may have had versions.
    fn skip_numbers(&mut self, floor: u64) {
        self.last_job = self.last_job.max(floor);
        self.recovered.version_floor = self.recovered.version_floor.max(floor);
    }

    /// Starts every retention afresh, and lets no ttl end soon.
    fn postpone_expiries(&mut self) {
        let (now_ms, soonest_ms) = (self.clock_ms, self.clock_ms + timeouts::RECOVERY_REPRIEVE_MS);
        for (_, name, number) in std::mem::take(&mut self.superseded) {
            self.amend(&name, |name| {
                name.readable.entry(number).and_modify(|entry| entry.superseded_ms = Some(now_ms));
            });
            self.superseded.insert((now_ms, name, number));
        }
        for (at_ms, name) in self.expiring.clone() {
            self.amend(&name, |name| name.expires_ms = Some(at_ms.max(soonest_ms)));
        }
    }

    /// Retires the nodes that did not survive. The others must register again and check every
    /// shard, since a move may have let them delete it.
    fn recheck_replicas(&mut self, survivors: &BTreeSet<NodeId>, floor: u64) {
        self.roster_stamp = self.roster_stamp.max(floor);
        // Nodes may know of members that this state does not, so each needs the whole list.
        self.roster_horizon = self.roster_stamp;
        self.last_set_id += SKIPPED_SET_IDS;
        for id in Vec::from_iter(self.sets.keys().copied()) {
            self.replica_set_mut(id).epoch += floor;
            for node in Vec::from_iter(self.sets[&id].with(ReplicaState::Settled)) {
                self.set_replica_state(id, node, ReplicaState::Filling);
            }
        }
        for id in Vec::from_iter(self.active_nodes().map(|(id, _)| id)) {
            self.roster_stamp += 1;
            self.node_mut(id).incarnation = self.roster_stamp;
            if !survivors.contains(&id) {
                self.retire(id, self.roster_stamp);
            }
        }
    }

    /// The voters that the catalog needs to take jobs, if `usual` is the number at its founding. A
    /// machine may be off during a restore. Four voters commit on three disks, as five do while one
    /// of them is down.
    pub fn least_voters(&self, usual: usize) -> usize {
        if self.recovered.is_restore { usual.min(VOTERS - 1) } else { usual }
    }

    pub fn is_recovered(&self) -> bool {
        self.recovered.generation > 0
    }

    /// Whether a node may have shards that only the missing entries knew of. It deletes nothing
    /// until it has listed them, since they may be the last copies.
    pub(super) fn owes_inventory(&self, node: NodeId) -> bool {
        self.is_recovered() && !self.recovered.inventoried.contains(&node)
    }

    /// Whether a node has had no part in this catalog since it was restored. Its address may be
    /// one of the cluster that was backed up.
    pub fn is_left_out_of_restore(&self, node: NodeId) -> bool {
        self.recovered.is_restore && self.owes_inventory(node)
    }

    /// Makes a node a former replica of these shards' sets. Reads and repairs can then find its
    /// copies, and it keeps them until every member of the set is settled.
    pub(super) fn take_inventory(
        &mut self,
        node: NodeId,
        incarnation: u64,
        shards: Vec<ShardId>,
        is_last: bool,
    ) {
        if self.incarnation(node) != Some(incarnation) {
            return;
        }
        for shard in shards {
            if let Some(set) = self.shard(shard).map(|shard| shard.set)
                && !self.sets[&set].replicas.contains_key(&node)
            {
                self.set_replica_state(set, node, ReplicaState::Former);
            }
        }
        if is_last {
            self.recovered.inventoried.retain(|node| self.nodes.contains_key(node));
            self.recovered.inventoried.insert(node);
            self.node_mut(node).sets_clock += 1;
        }
    }

    pub(super) fn is_lost_job(&self, job: JobId) -> bool {
        self.recovered.lost_jobs.as_ref().is_some_and(|lost| lost.ids.contains(&job))
    }

    pub fn salvage(&self, survivors: &BTreeSet<NodeId>, last_change_ms: Option<u64>) -> Salvage {
        // A replica in any other state may lack some of the set's shards.
        let is_kept = |(_, set)| {
            self.safe_copies_among(&self.sets[&set], |node| survivors.contains(node)) > 0
        };
        let is_unkept = |cells| !self.versions[cells].shards.sets().all(is_kept);
        let mut unkept = Vec::new();
        for (name, record) in &self.names {
            let entries = record.readable.iter().filter(|(_, entry)| is_unkept(&entry.cells));
            unkept.extend(entries.map(|(number, entry)| match entry.superseded_ms {
                None => name.clone(),
                Some(_) => format!("{name}@{number}"),
            }));
        }
        // Current versions come first.
        unkept.sort_by_key(|name| name.contains('@'));
        let unkept_count = unkept.len() as u64;
        unkept.truncate(LISTED);
        Salvage {
            last_change_ms,
            last_job: self.jobs.last_key_value().map(|(&id, _)| id),
            arrays: self.array_count() as u64,
            running_jobs: self.running.keys().copied().collect(),
            unkept,
            unkept_count,
        }
    }
}
