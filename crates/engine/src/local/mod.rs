//! What every part of the engine shares: this node's catalog, store, peers and memory.

mod bricks;
mod budget;
mod deadlines;
mod health;
mod ledger;
mod line;
mod locks;
mod memory;
mod peers;
mod rims;
mod row_heads;
mod rows;
mod settings;
mod tiles;
mod turns;

use std::{
    ops::Deref,
    sync::{Arc, atomic::AtomicBool},
};

pub use bricks::{Form, PRODUCER_BYTES, PollReady, Producer, STEP_TILES, TileByTile};
pub use budget::{Budget, Reservation, join_reply};
use halocline_catalog::Catalog;
use halocline_core::{Digest, ErrorKind, JobId, Peer, Placement, ReplicaSet, Result, error};
use halocline_platform::{Account, Platform, Share, Workers};
use halocline_store::{Store, Totals};
pub use health::Lag;
pub use line::Line;
pub use locks::{KeyLock, KeyLocks};
pub use memory::{DEPTHS, KeptRoom, Memory, MemoryUse};
pub use peers::Peers;
pub use rims::RimPart;
pub use row_heads::{RowHead, RowHeads};
pub use rows::{Row, WrittenRow};
pub use settings::{Rims, Settings, Sharing, Striping};
pub use tiles::*;
use tokio::{sync::Notify, time::sleep};

use crate::{
    source::{Cache, LentTiles},
    timeouts,
};

/// A handle to the services of the node that this process runs.
#[derive(Clone)]
pub struct LocalNode(Arc<Services>);

pub struct Services {
    pub platform: Platform,
    pub settings: Settings,
    pub catalog: Catalog,
    pub store: Store,
    pub totals: Totals,
    pub peers: Peers,
    pub memory: Memory,
    pub stretches: Cache,
    pub lent_tiles: LentTiles,
    pub row_heads: RowHeads,
    /// What the last run to measure them found.
    pub were_disks_fast: Arc<AtomicBool>,
    pub deadlines: deadlines::Deadlines,
    /// Told whenever work starts that needs more than its budget.
    pub oversized: Notify,
    /// Whether it has a part in a large job.
    pub has_large_run: AtomicBool,
    /// What the node has done since it started, for its metrics.
    pub lifetime: Account,
}

impl Deref for LocalNode {
    type Target = Services;

    fn deref(&self) -> &Services {
        &self.0
    }
}

impl LocalNode {
    pub fn new(
        platform: Platform,
        settings: Settings,
        catalog: Catalog,
        store: Store,
        totals: Totals,
    ) -> Self {
        let memory = Memory::new(settings.memory_bytes);
        Self(Arc::new(Services {
            peers: Peers::new(platform.network.clone(), catalog.clone()),
            stretches: Cache::new(memory.stretches.clone()),
            memory,
            lent_tiles: LentTiles::new(settings.memory_bytes),
            row_heads: RowHeads::default(),
            were_disks_fast: Arc::default(),
            deadlines: <_>::default(),
            oversized: Notify::new(),
            has_large_run: false.into(),
            lifetime: errand(0),
            platform,
            settings,
            catalog,
            store,
            totals,
        }))
    }

    pub fn me(&self) -> &Peer {
        self.catalog.me()
    }

    pub fn workers(&self) -> &dyn Workers {
        &*self.platform.workers
    }

    /// The nodes that store a shard.
    pub fn replicas(&self, placement: &Placement, shard: u32) -> ReplicaSet {
        placement.replica_set(shard, self.catalog.copies())
    }

    /// Whether a job's work in this node's folder may be a suspect's, or another machine's. The node
    /// hears that with its incarnation, and so before any coordinator that has not can use it.
    pub fn doubts_work_of(&self, job: JobId) -> bool {
        self.catalog.directives().borrow().as_ref().is_none_or(|it| Some(job) <= it.doubted_until)
    }

    /// What this node's receipts cite. It gives none until the catalog knows of its restart.
    pub fn incarnation(&self) -> Result<u64> {
        let incarnation =
            self.catalog.directives().borrow().as_ref().map(|directives| directives.incarnation);
        incarnation.ok_or_else(|| {
            error!(Unavailable, "node {} has not yet joined the cluster", self.me().addr)
        })
    }
}

/// Asks the catalog until it answers. The caller bounds the wait, by dropping the future.
pub async fn insist<T, F: Future<Output = Result<T>>>(ask: impl Fn() -> F) -> Result<T> {
    loop {
        match ask().await {
            Err(error) if error.kind == ErrorKind::Unavailable => sleep(timeouts::JOB_POLL).await,
            answer => return answer,
        }
    }
}

/// Repair shares each node's time with the users, as one more of them.
pub const REPAIR_USER: u64 = 0;

/// The number under which a user's work shares each node's time.
pub fn user_number(user: &str) -> u64 {
    Digest::of(user.as_bytes()).number() as u64
}

/// An account for a user's work that is no job's, such as a read.
pub fn errand(user: u64) -> Account {
    Account::new(Share::outside_jobs(user))
}
