//! Bricks' totals and scans' checkpoints on this node's disk, which spare later jobs a pass.

use std::sync::Arc;

use bytes::Bytes;
use halocline_core::{Counter, DType, Digest, JobId, Result};
use halocline_store::{decode_total, encode_total};
use tokio::time::timeout;

use super::Reuse;
use crate::{
    local::KeyLock,
    timeouts,
    wire::{PackedPartial, Partial},
    worker::context::Context,
};

/// A larger total costs more to store than to make again.
const MOST_STORED_BYTES: usize = 4 << 20;

/// Each value has one entry for each lane of a brick.
#[derive(Clone)]
pub struct StoredTotals {
    reuse: Arc<Reuse>,
}

impl StoredTotals {
    pub fn new(reuse: Arc<Reuse>) -> Self {
        Self { reuse }
    }

    /// The stored total with this key, or else the one that `make` gives. Either is stored for this
    /// job, so that it outlives the job that first made it.
    pub async fn get_or_make(
        &self,
        key: Digest,
        make: impl Future<Output = Result<Partial>>,
    ) -> Result<Partial> {
        // The owner may be waiting for a witness, and that for the memory which this caller holds.
        let lock = timeout(timeouts::SHARED_TOTAL, self.reuse.lock(key)).await.ok().flatten();
        let total = match self.reuse(key).await {
            Some(total) => total,
            None => make.await?,
        };
        self.store(key, &total, lock);
        Ok(total)
    }

    /// Reads a total, and counts it as reused in the job's stats unless the job has stored it.
    pub async fn reuse(&self, key: Digest) -> Option<Partial> {
        let Context { id, resources, .. } = &*self.reuse.context;
        let is_earlier = self.job_with(key) != Some(id.stage.job);
        let total = self.read(key).await?;
        resources.exchange_account().add(Counter::TotalsReused, is_earlier.into());
        Some(total)
    }

    /// The job whose total with this key the run may read. Its own counts even if it may reuse
    /// nothing, since a node that lags or has restarted asks long after the memo has dropped one.
    fn job_with(&self, key: Digest) -> Option<JobId> {
        let Context { local, id, .. } = &*self.reuse.context;
        let is_trusted = self.reuse.is_sound && !self.reuse.doubts(id.stage.job);
        if is_trusted && local.totals.has(id.stage.job, key) {
            return Some(id.stage.job);
        }
        local.totals.latest_job(key).filter(|&job| self.reuse.trusts(job))
    }

    /// Whether [`read`](Self::read) is likely to find this key. It does no I/O.
    pub fn has(&self, key: Digest) -> bool {
        self.job_with(key).is_some()
    }

    pub async fn read(&self, key: Digest) -> Option<Partial> {
        let (job, local) = (self.job_with(key)?, self.reuse.context.local.clone());
        let read = move || {
            let [packed] = decode_total(&local.totals.get(job, key)?)?.try_into().ok()?;
            let (dtype, packed): (DType, PackedPartial) = postcard::from_bytes(&packed).ok()?;
            packed.unpack(dtype).ok()
        };
        self.reuse.context.local.workers().io(read).await
    }

    /// Stores the state of a scan's lanes. No other node checks it.
    pub fn store_checkpoint(&self, key: Digest, lanes: Vec<Bytes>) {
        let lanes =
            lanes.into_iter().map(|it| self.reuse.context.computed("checkpoint", it.into()));
        self.store(key, &Partial::of(lanes.collect()), None);
    }

    /// Stores a value in the background, and then gives up the lock. Its hash goes with it, so
    /// that one which has changed since it was made is never read back.
    pub fn store(&self, key: Digest, total: &Partial, lock: Option<KeyLock>) {
        if total.lanes.iter().map(Bytes::len).sum::<usize>() > MOST_STORED_BYTES {
            return;
        }
        let total = Partial { proof: 0, rounds: 0, ..total.clone() };
        let Context { local, id, resources, .. } = &*self.reuse.context;
        let (node, job, account) =
            (local.clone(), id.stage.job, resources.exchange_account().clone());
        local.workers().spawn_io(Box::new(move || {
            let bytes = encode_total(&[pack(&total, node.settings.compress).into()]);
            // A total that cannot be stored costs a later job a pass, and nothing else.
            drop(node.totals.put(job, key, &bytes, &account));
            drop(lock);
        }));
    }
}

/// A total, compressed as words of whichever size suits its middle lane.
fn pack(total: &Partial, compress: bool) -> Vec<u8> {
    let encode = |partial: &Partial, dtype: DType| {
        let packed = (dtype, PackedPartial::pack(partial, dtype, compress));
        postcard::to_stdvec(&packed).expect("a partial can be serialised")
    };
    let lanes = Vec::from_iter(total.lanes.get(total.lanes.len() / 2).cloned());
    let sample = Partial { lanes, ..Partial::default() };
    let is_wide = encode(&sample, DType::Float64).len() <= encode(&sample, DType::Float32).len();
    encode(total, if is_wide { DType::Float64 } else { DType::Float32 })
}
