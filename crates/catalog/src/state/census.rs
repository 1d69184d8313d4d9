//! How much of the catalog each user holds, and whether they may have more.
//!
//! A user may hold half of what the others leave, so no one user can shut the rest out. The leader
//! counts from its own state now and then, and adds what it has admitted since. No count is stored.

use std::collections::BTreeMap;

use bytesize::ByteSize;
use halocline_core::{JobId, Result, ensure, limits};

use super::State;
use crate::{User, codec::encoded_len};

/// What a user may hold in the catalog on top of their quota, which counts only cells.
const BEYOND_QUOTA_BYTES: u64 = 256 << 20;
/// About what a name, a token or a share takes.
const SMALL_RECORD_BYTES: u64 = 256;

#[derive(Default)]
pub(crate) struct Census {
    bytes: u64,
    by_user: BTreeMap<String, u64>,
    /// The size of each running job, which is slow to find and never changes.
    running: BTreeMap<JobId, u64>,
}

impl Census {
    /// Counts afresh, and gives the number of records that it looked at.
    pub fn count(&mut self, state: &State) -> u64 {
        let size =
            |id| self.running.get(id).copied().unwrap_or_else(|| encoded_len(&state.jobs[id]));
        let running: BTreeMap<_, _> = state.running.keys().map(|id| (*id, size(id))).collect();
        let jobs = running.iter().map(|(id, &bytes)| (&*state.jobs[id].submission.user, bytes));
        let entries = state.names.values().flat_map(|name| name.readable.values());
        let restored = entries.filter_map(|entry| entry.restored.as_deref());
        let versions = state.versions.values().map(|stored| &stored.version).chain(restored);
        let versions = versions.map(|version| (&*version.user, version.weight()));

        let (mut by_user, mut records) = (BTreeMap::<&str, u64>::new(), 0);
        for (user, bytes) in jobs.chain(versions).chain(state.labels.sizes()) {
            *by_user.entry(user).or_default() += bytes;
            records += 1;
        }
        let small = (state.names.len() + state.access.record_count()) as u64;
        let shards: u64 = state.versions.values().map(|it| it.shards.packed_bytes()).sum();
        self.bytes = by_user.values().sum::<u64>() + shards + small * SMALL_RECORD_BYTES;
        self.by_user = by_user.into_iter().map(|(user, bytes)| (user.into(), bytes)).collect();
        self.running = running;
        records
    }

    /// Counts more bytes for a user, unless they would pass the catalog's `limit` or the user's share.
    pub fn admit(&mut self, state: &State, user: &User, bytes: u64, limit: u64) -> Result<()> {
        let held = self.by_user.get(&user.name).copied().unwrap_or(0);
        let left = limit.saturating_sub(self.bytes.saturating_sub(held));
        let most = match state.quota(&user.name) {
            _ if user.admin || user.name.is_empty() => left,
            Some(quota) => (left / 2).min(quota.saturating_add(BEYOND_QUOTA_BYTES)),
            None => left / 2,
        };
        ensure!(
            held + bytes <= most,
            Full,
            "the coordinates, attributes and plans of {:?} take {} in the catalog, and {} more would \
             pass their limit of {}; wait for jobs to end, or use `halocline rm --purge` and wait ten minutes",
            user.name,
            ByteSize(held),
            ByteSize(bytes),
            ByteSize(most)
        );
        self.bytes += bytes;
        self.by_user.insert(user.name.clone(), held + bytes);
        Ok(())
    }
}

impl State {
    /// Refuses a job whose user has their share of the jobs that may run at once.
    pub fn check_running_share(&self, user: &str) -> Result<()> {
        let free = limits::RUNNING_JOBS.saturating_sub(self.running.len());
        if self.running.len() < free {
            return Ok(());
        }
        let theirs = self.running.keys().filter(|id| self.jobs[id].submission.user == user).count();
        ensure!(
            theirs < free.max(1),
            Unavailable,
            "{user:?} has {theirs} jobs and uploads running, which is their share of the cluster's {}; \
             wait for some to end, or cancel them",
            limits::RUNNING_JOBS
        );
        Ok(())
    }
}
