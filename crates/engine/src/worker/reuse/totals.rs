//! Bricks' totals and scans' checkpoints on this node's disk, which spare later jobs a pass.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use halocline_core::{BrickId, Counter, DType, Digest, Result};
use halocline_store::{decode_total, encode_total};
use parking_lot::Mutex;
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
    /// In a run that may reuse nothing, the hash of each total that it has made, by brick and key.
    own: Arc<Mutex<BTreeMap<(BrickId, Digest), Digest>>>,
}

impl StoredTotals {
    pub fn new(reuse: Arc<Reuse>) -> Self {
        Self { reuse, own: Arc::default() }
    }

    /// As [`Self::get_or_make`], but a run that may reuse nothing still reads back a total that it
    /// made itself. A node that lags may ask for one long after the memo has dropped it.
    pub async fn make_once(
        &self,
        brick: BrickId,
        key: Digest,
        make: impl Future<Output = Result<Partial>>,
    ) -> Result<Partial> {
        let made = self.own.lock().get(&(brick, key)).copied();
        if let Some(hash) = made
            && let Some(total) = self.load(key).await.filter(|it| it.hash == hash)
        {
            return Ok(total);
        }
        let total = self.get_or_make(key, make).await?;
        if !self.reuse.is_allowed {
            self.own.lock().insert((brick, key), total.hash);
        }
        Ok(total)
    }

    /// The stored total with this key, or else the one that `make` gives. Either is stored for this
    /// job, so that it outlives the job that first made it.
    pub async fn get_or_make(
        &self,
        key: Digest,
        make: impl Future<Output = Result<Partial>>,
    ) -> Result<Partial> {
        // The holder may be waiting for a witness, and that for the memory which this caller holds.
        let lock = timeout(timeouts::SHARED_TOTAL, self.reuse.lock(key)).await.ok().flatten();
        let total = match self.reuse(key).await {
            Some(total) => total,
            None => make.await?,
        };
        self.store(key, &total, lock);
        Ok(total)
    }

    /// Reads a total, and counts it as reused in the job's stats.
    pub async fn reuse(&self, key: Digest) -> Option<Partial> {
        let total = self.read(key).await?;
        self.reuse.context.resources.exchange_account().add(Counter::TotalsReused, 1);
        Some(total)
    }

    /// Whether [`read`](Self::read) is likely to find this key. It does no I/O.
    pub fn has(&self, key: Digest) -> bool {
        self.reuse.context.local.totals.latest_job(key).is_some_and(|job| self.reuse.trusts(job))
    }

    pub async fn read(&self, key: Digest) -> Option<Partial> {
        if !self.has(key) {
            return None;
        }
        self.load(key).await
    }

    async fn load(&self, key: Digest) -> Option<Partial> {
        let local = self.reuse.context.local.clone();
        let read = move || {
            let [packed] = decode_total(&local.totals.get(key)?)?.try_into().ok()?;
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
