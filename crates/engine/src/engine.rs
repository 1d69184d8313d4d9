//! Starting a node, and wiring its parts together.

use std::sync::Arc;

use halocline_catalog::{Catalog, Config, Version};
use halocline_core::Result;
use halocline_platform::{Buffer, Platform};
use halocline_store::{Store, Totals};

use crate::{
    Backups, Coordinator, Ingest, MemoryUse, Outside, Probe, Reader, Replicator, Reservation,
    Settings, Witnesses, coordinator::FanOut, local::LocalNode, replicator::Alarms, worker::Worker,
};

/// A handle to a running node.
#[derive(Clone)]
pub struct Engine(Arc<Parts>);

pub struct Parts {
    pub(crate) local: LocalNode,
    pub(crate) coordinator: Coordinator,
    pub(crate) fan_out: FanOut,
    pub(crate) worker: Worker,
    pub(crate) reader: Reader,
    pub(crate) replicator: Replicator,
    pub(crate) ingest: Ingest,
    pub(crate) backups: Backups,
    pub(crate) probe: Probe,
    pub(crate) witnesses: Witnesses,
}

impl std::ops::Deref for Engine {
    type Target = Parts;

    fn deref(&self) -> &Parts {
        &self.0
    }
}

impl Engine {
    /// Opens the node's folder. It joins the cluster in the background.
    pub async fn start(
        platform: Platform,
        outside: Arc<dyn Outside>,
        catalog: Config,
        settings: Settings,
    ) -> Result<Self> {
        let alarms = Arc::new(Alarms::default());
        let (machine, compress, listener) = (platform.clone(), settings.compress, alarms.clone());
        let opening = platform.workers.io(move || -> Result<_> {
            let totals = Totals::open(machine.disk.clone())?;
            crate::outside::clear(&*machine.disk);
            Ok((Store::open(machine, compress, move |shard| listener.damage(shard))?, totals))
        });
        let (store, totals) = opening.await?;
        // A node that cannot open its store must not announce itself.
        let starting = Catalog::start(platform.clone(), catalog);
        let catalog = match platform.network.catalog_runtime() {
            Some(runtime) => runtime.spawn(starting).await.expect("a panic there aborts")?,
            None => starting.await?,
        };
        let local = LocalNode::new(platform, settings, catalog, store, totals);

        let coordinator = Coordinator::start(local.clone(), outside.clone());
        let replicator = Replicator::start(local.clone(), alarms);
        let reader = Reader::new(local.clone());
        let worker =
            Worker::new(local.clone(), reader.clone(), replicator.clone(), outside.clone());
        let ingest =
            Ingest::start(local.clone(), coordinator.clone(), reader.clone(), outside.clone());
        Ok(Self(Arc::new(Parts {
            worker,
            backups: Backups::new(local.clone(), coordinator.clone(), outside),
            ingest,
            probe: Probe {
                platform: local.platform.clone(),
                catalog: local.catalog.clone(),
                store: local.store.clone(),
                peers: local.peers.clone(),
            },
            witnesses: Witnesses::new(local.catalog.clone(), local.peers.clone()),
            fan_out: FanOut::new(local.clone()),
            local,
            coordinator,
            reader,
            replicator,
        })))
    }

    /// The catalog, as this node reaches it.
    pub fn catalog(&self) -> &Catalog {
        &self.local.catalog
    }

    /// Submits jobs, and watches them.
    pub fn coordinator(&self) -> &Coordinator {
        &self.coordinator
    }

    /// Reads stored cells.
    pub fn reader(&self) -> &Reader {
        &self.reader
    }

    /// Verifies stored copies.
    pub fn replicator(&self) -> &Replicator {
        &self.replicator
    }

    /// Takes uploads, and shares out work on files.
    pub fn ingest(&self) -> &Ingest {
        &self.ingest
    }

    /// Makes backups, and restores them.
    pub fn backups(&self) -> &Backups {
        &self.backups
    }

    /// Measures the cluster's hardware.
    pub fn probe(&self) -> &Probe {
        &self.probe
    }

    /// Has other nodes check what this one works out for a request.
    pub fn witnesses(&self) -> &Witnesses {
        &self.witnesses
    }

    /// The node's `--memory`.
    pub fn memory_bytes(&self) -> u64 {
        self.local.settings.memory_bytes
    }

    /// About what a version's rims take on all disks, once it has them. None if it never will.
    pub fn rim_bytes(&self, version: &Version) -> Option<u64> {
        let (layout, copies) = (&version.layout, u64::from(self.local.catalog.copies()));
        let stored_copies = if self.local.all_keep_rims(layout) { copies } else { 1 };
        Some(self.local.rim_of(layout)?.bytes(layout, version.stored_bytes) * stored_copies)
    }

    /// Waits for room for a client's upload or read.
    pub async fn reserve(&self, bytes: u64) -> Reservation {
        self.local.memory.clients.reserve(bytes).await
    }

    /// Whether any client is waiting for that.
    pub fn is_memory_wanted(&self) -> bool {
        self.local.memory.clients.is_wanted()
    }

    /// The memory for a step of answering a request. Its owners may wait for steps with higher numbers.
    pub fn request_memory(&self, step: u8) -> MemoryUse {
        self.local.memory.request_step(step)
    }

    /// Waits until work starts that needs more memory than its budget has. It is for one caller.
    pub async fn oversized_work(&self) {
        self.local.oversized.notified().await;
    }

    /// Frees the buffers that are kept for the next job, unless one is running.
    pub fn shrink(&self) {
        if self.worker.is_idle() {
            Buffer::free_unused();
        }
    }
}
