//! One node's state, and starting it.

use std::{collections::BTreeMap, ops::Deref, sync::Arc};

use halocline_catalog::{Catalog, Config};
use halocline_core::{Digest, JobId, Peer, Result, error};
use halocline_platform::{Platform, Share, Workers};
use halocline_store::{Account, Store, Totals};
use parking_lot::Mutex;

use crate::{
    Outside, Probe, Reservation, Settings, Witnesses,
    budget::Memory,
    coordinator::Post,
    keeper::Runs,
    peers::Peers,
    upkeep::{Alarms, Committed},
};

/// A handle to a running node.
#[derive(Clone)]
pub struct Engine(Arc<Node>);

pub struct Node {
    pub(crate) platform: Platform,
    pub(crate) outside: Arc<dyn Outside>,
    pub(crate) settings: Settings,
    pub(crate) catalog: Catalog,
    pub(crate) store: Store,
    pub(crate) totals: Totals,
    pub(crate) peers: Peers,
    pub(crate) probe: Probe,
    pub(crate) witnesses: Witnesses,
    pub(crate) memory: Memory,
    pub(crate) alarms: Arc<Alarms>,
    pub(crate) committed: Committed,
    /// The stages that it works on as a keeper.
    pub(crate) runs: Runs,
    /// The jobs that it coordinates.
    pub(crate) posts: Mutex<BTreeMap<JobId, Post>>,
    /// See [`Vitals::totals`](crate::Vitals::totals).
    pub(crate) lifetime: Account,
    pub(crate) arrivals: crate::arrival::Arrivals,
}

impl Deref for Engine {
    type Target = Node;

    fn deref(&self) -> &Node {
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
        let catalog = Catalog::start(platform.clone(), catalog).await?;
        let alarms = Arc::new(Alarms::default());
        let (machine, compress, listener) = (platform.clone(), settings.compress, alarms.clone());
        let opening = platform.workers.io(move || -> Result<_> {
            let totals = Totals::open(machine.disk.clone())?;
            crate::outside::clear(&*machine.disk);
            Ok((Store::open(machine, compress, move |shard| listener.damage(shard))?, totals))
        });
        let (store, totals) = opening.await?;
        let memory = Memory::divide(settings.memory_bytes);
        let peers = Peers::new(platform.network.clone(), catalog.clone());
        let probe = Probe {
            platform: platform.clone(),
            catalog: catalog.clone(),
            store: store.clone(),
            peers: peers.clone(),
        };
        let engine = Self(Arc::new(Node {
            witnesses: Witnesses::new(catalog.clone(), peers.clone()),
            peers,
            probe,
            runs: Runs::new(memory.memo_bytes),
            posts: Mutex::default(),
            lifetime: errand(0),
            arrivals: Default::default(),
            platform,
            outside,
            settings,
            catalog,
            store,
            totals,
            memory,
            alarms,
            committed: Committed::default(),
        }));
        tokio::spawn(engine.clone().take_over_jobs());
        tokio::spawn(engine.clone().give_inventories());
        tokio::spawn(engine.clone().keep_up());
        tokio::spawn(engine.clone().scrub());
        Ok(engine)
    }

    /// The catalog, as this node reaches it.
    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    /// Measures the cluster's hardware.
    pub fn probe(&self) -> &Probe {
        &self.probe
    }

    /// Has other nodes check what this one works out for a request.
    pub fn witnesses(&self) -> &Witnesses {
        &self.witnesses
    }

    /// Waits for room for a client's upload or read.
    pub async fn reserve(&self, bytes: u64) -> Reservation {
        self.memory.clients.reserve(bytes).await
    }

    /// Frees the buffers that are kept for the next job, unless one is running.
    pub fn shrink(&self) {
        if self.runs.is_idle() {
            self.store.shrink();
        }
    }

    pub(crate) fn me(&self) -> &Peer {
        self.catalog.me()
    }

    pub(crate) fn workers(&self) -> &dyn Workers {
        &*self.platform.workers
    }

    /// What this node's receipts cite. It gives none until the catalog knows of its restart.
    pub(crate) fn incarnation(&self) -> Result<u64> {
        let incarnation = self.catalog.duties().borrow().as_ref().map(|duties| duties.incarnation);
        incarnation.ok_or_else(|| {
            error!(Unavailable, "node {} has not yet joined the cluster", self.me().addr)
        })
    }
}

/// The number under which a user's work shares each node's time.
pub fn user_number(user: &str) -> u64 {
    Digest::of(user.as_bytes()).number() as u64
}

/// An account for a user's work that is no job's, such as a read.
pub fn errand(user: u64) -> Account {
    Account::new(Share { user, job: u64::MAX, urgent: false })
}
