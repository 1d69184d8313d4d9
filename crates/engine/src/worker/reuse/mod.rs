//! Finding earlier work on this node's disk. A run that may reuse none still finds its own job's
//! totals, and the bricks in its [`Logbook`].

mod logbook;
mod totals;

use std::sync::Arc;

use halocline_core::{BrickId, Digest, JobId, ShardId};
use halocline_store::{Entry, Key, Size, parity::Attestation};

pub use self::{logbook::Logbook, totals::StoredTotals};
use super::context::{Context, Made, Origin, StoredBrick};
use crate::{
    local::{KeyLock, KeyLocks, WrittenRow},
    source::{OpenBrick, Source},
    wire::Spec,
};

/// A brick that has its name in a shard of the output.
pub struct Placed {
    pub entry: Entry,
    pub size: Size,
    /// For each scan in its pass, the hash of the brick's total.
    pub total_hashes: Vec<Digest>,
}

impl Placed {
    pub fn into_made(self, origin: Origin) -> Made {
        Made::new(self.entry, self.size, origin)
    }
}

pub struct Reuse {
    context: Arc<Context>,
    locks: Arc<KeyLocks>,
    /// False if the run is to ignore other jobs' work.
    is_allowed: bool,
    /// The last job whose work here may be a suspect's, or another machine's.
    doubted_until: Option<JobId>,
    is_sound: bool,
    pub logbook: Arc<Logbook>,
}

impl Reuse {
    pub fn new(context: Arc<Context>, locks: Arc<KeyLocks>, spec: &Spec) -> Self {
        let me = context.local.me().id;
        let doubted_until = spec.policy.cleared.get(&me).copied();
        // A node that has miscalculated may have stored wrong work.
        let is_sound = !spec.policy.suspects.contains_key(&me);
        let may_read = is_sound && doubted_until < Some(context.id.stage.job);
        let logbook = Logbook::new(context.clone(), may_read);
        let is_allowed = spec.reuse && is_sound;
        Self { context, locks, is_allowed, doubted_until, is_sound, logbook }
    }

    /// Whether the run may reuse what this node made for a job.
    fn trusts(&self, job: JobId) -> bool {
        self.is_allowed && !self.doubts(job)
    }

    /// Whether this node may have miscalculated in a job.
    pub fn doubts(&self, job: JobId) -> bool {
        Some(job) <= self.doubted_until || self.context.local.doubts_work_of(job)
    }

    /// Waits for any other job that is making this key here, and keeps others waiting in turn.
    pub async fn lock(&self, cache_key: Digest) -> Option<KeyLock> {
        if self.is_allowed { Some(self.locks.lock(cache_key).await) } else { None }
    }

    /// The latest brick on this node with the same lineage key, some of whose slabs may still hold.
    pub fn previous_output(&self, brick: BrickId) -> Option<StoredBrick> {
        self.latest_in(self.context.plan.lineage_key(brick))
    }

    /// The latest brick or row on this node with a lineage key.
    pub fn latest_in(&self, lineage_key: u64) -> Option<StoredBrick> {
        let (entry, shard) = self.context.local.store.latest_in(lineage_key)?;
        self.trusts(shard.stage.job).then_some(StoredBrick { shard, entry })
    }

    /// Whether an earlier brick may go into one of the run's, whole or in part.
    pub async fn approves(&self, earlier: StoredBrick) -> bool {
        self.trusts(earlier.shard.stage.job) && self.context.check(earlier).await.is_ok()
    }

    /// Links an earlier brick with the same cache key into a shard. None if there is no sound one.
    pub async fn link(&self, shard: ShardId, key: Key) -> Option<Placed> {
        let (entry, from) = self.context.local.store.find(key.cache_key)?;
        self.link_from(StoredBrick { shard: from, entry }, shard, key).await
    }

    /// An earlier row of parity. Its index names each member by its whole key, so the lineage must
    /// be the same too.
    pub fn find_row(&self, key: Key) -> Option<StoredBrick> {
        let store = &self.context.local.store;
        let found = [store.latest_in(key.lineage_key), store.find(key.cache_key)];
        let (entry, shard) = found.into_iter().flatten().find(|(entry, _)| entry.key == key)?;
        Some(StoredBrick { shard, entry })
    }

    /// Links that row into a shard. None if it is not sound.
    pub async fn link_row(&self, earlier: StoredBrick, shard: ShardId) -> Option<WrittenRow> {
        let entry = earlier.entry;
        let placed = self.link_from(earlier, shard, entry.key).await?;
        let attestation = Attestation::from_hashes(&placed.total_hashes)?;
        Some(WrittenRow { entry, size: placed.size, attestation })
    }

    /// Opens an earlier brick with the same cache key. None if there is no sound one.
    pub async fn open(&self, key: Key) -> Option<OpenBrick> {
        let Context { local, resources, .. } = &*self.context;
        let (entry, shard) = local.store.find(key.cache_key)?;
        self.approves(StoredBrick { shard, entry }).await.then_some(())?;
        Source::new(local, shard, &[], resources.output_account()).open_here(entry).await.ok()
    }

    async fn link_from(&self, earlier: StoredBrick, shard: ShardId, key: Key) -> Option<Placed> {
        let StoredBrick { shard: from, entry: found } = earlier;
        if !self.approves(earlier).await {
            return None;
        }
        let entry = Entry { key, ..found };
        let brick = self.context.restorer.link((found, from), entry, shard).await.ok()?;
        let total_hashes = brick.contents().total_hashes.clone();
        Some(Placed { entry, size: Size::linked(brick.stored_bytes()), total_hashes })
    }
}
