//! A node's link to the rest of the cluster: its identity, whom it knows, and calls to them.

mod asking;
mod calls;
mod generation;
mod greetings;
mod home;
mod identity;
mod moves;
mod proxy;
mod relays;
mod route;
mod saving;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use halocline_core::{Error, NodeId, Peer, Result, error};
use halocline_platform::{Channel, Platform};
pub use identity::is_sealed;
pub(crate) use identity::{IDENTITY, Identity, MEMORY, Memory};
pub(crate) use moves::sealed_for_a_move;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::{
    sync::{Notify, SetOnce, watch},
    time::Instant,
};

use crate::{
    Config,
    codec::{decode, encode},
    config::Cluster,
    format,
    lineage::Standing,
    raft::{Leap, Position, generation_of},
    tenure::{Tenure, Tenures},
    timeouts,
    wire::{Envelope, Leader, Recipient, Refusal, Reply, Request, recovery::RecoveryRequest},
};

pub(crate) struct Link {
    pub platform: Platform,
    pub config: Config,
    pub me: Peer,
    /// The cluster that this node belongs to, once that is on its disk.
    pub cluster: SetOnce<Cluster>,
    /// The first cluster that an empty node hears of.
    pub offered: SetOnce<Cluster>,
    /// Set once this node knows that it is the first of the seeds.
    pub founder: SetOnce<()>,
    /// Set to this process's first incarnation, once the catalog knows that it has started.
    pub registered: SetOnce<u64>,
    pub memory: Mutex<Memory>,
    /// The largest size of the cluster that any greeting has reported since this node last got the
    /// list of members.
    reported_nodes: AtomicUsize,
    /// What the two files hold.
    saved: Arc<tokio::sync::Mutex<(Standing, Memory)>>,
    /// Whether this node has a log, or is to have one.
    pub seated: watch::Sender<bool>,
    /// Why this node cannot join or vote, for the errors that callers see.
    trouble: Mutex<Option<Error>>,
    /// Woken when the leader wants a heartbeat at once.
    pub heartbeat_wanted: Notify,
    /// Woken when the other voters' states turn out to differ from this node's.
    pub outvoted: Notify,
    standing: watch::Sender<Standing>,
    /// The node that was last heard to have a catalog which this node's [yields to](Standing::yields_to).
    pub rival: watch::Sender<Option<Peer>>,
    /// See [`Greeting::attempt`](crate::wire::Greeting::attempt).
    pub attempt: AtomicU64,
    /// See [`Greeting::may_found`](crate::wire::Greeting::may_found).
    pub may_found: AtomicBool,
    /// See [`Greeting::has_formed`](crate::wire::Greeting::has_formed).
    pub has_formed: AtomicBool,
    /// When this node last refused a message from another log, and in which generation.
    met_other_log: Mutex<Option<(Instant, u64)>>,
    /// The addresses at which nodes have these keys and another history, each with the reason.
    strangers: Mutex<BTreeMap<String, &'static str>>,
    /// The address that each node last spoke from.
    whereabouts: Mutex<BTreeMap<NodeId, String>>,
    /// The addresses from which nodes with a log have greeted this one.
    seated_colleagues: Mutex<BTreeSet<String>>,
    /// Whether this node has started at another address than it had.
    has_moved: bool,
    /// The one on record once it had started.
    first_home: Option<home::Home>,
    tenure: Mutex<Tenure>,
    /// Those that this node's log knows of, if it has one open.
    pub tenures: Mutex<Tenures>,
    leader: watch::Sender<Option<Leader>>,
    /// The previous leader, and when this node heard that it had been replaced.
    deposed: Mutex<Option<(NodeId, Instant)>>,
    /// The address of the proxy that passes requests to the leader, while the direct link is
    /// broken.
    proxy: watch::Sender<Option<String>>,
    /// Notified when a request finds the leader missing or slow, which starts a search for the
    /// leader.
    search_wanted: Notify,
    callers: asking::Callers,
    relays: relays::Relays,
}

impl Link {
    pub async fn open(platform: Platform, config: Config) -> Result<Self> {
        let (Identity { node, cluster, standing, home, tenure }, memory) =
            identity::load(&platform, &config).await?;
        cluster.map_or(Ok(()), |cluster| cluster.check(&config))?;
        let founder = config.seeds.first().is_none_or(|seed| *seed == config.advertise);
        let has_moved = memory.is_elsewhere(&config);
        let link = Self {
            me: Peer { id: node, addr: config.advertise.clone() },
            attempt: AtomicU64::new(0),
            may_found: false.into(),
            has_formed: false.into(),
            met_other_log: Mutex::default(),
            platform,
            config,
            cluster: SetOnce::new_with(cluster),
            offered: SetOnce::new(),
            founder: SetOnce::new_with(founder.then_some(())),
            registered: SetOnce::new(),
            standing: watch::Sender::new(standing.clone()),
            rival: watch::Sender::default(),
            outvoted: Notify::new(),
            strangers: Mutex::default(),
            whereabouts: Mutex::default(),
            seated_colleagues: Mutex::default(),
            has_moved,
            first_home: home,
            tenure: tenure.into(),
            tenures: Mutex::default(),
            saved: Arc::new((standing, memory.clone()).into()),
            memory: Mutex::new(memory),
            reported_nodes: AtomicUsize::new(0),
            seated: watch::Sender::default(),
            trouble: Mutex::default(),
            heartbeat_wanted: Notify::new(),
            leader: watch::Sender::default(),
            deposed: Mutex::default(),
            proxy: watch::Sender::default(),
            search_wanted: Notify::new(),
            callers: asking::Callers::default(),
            relays: relays::Relays::default(),
        };
        link.check_move().await?;
        Ok(link)
    }

    fn format(&self) -> u32 {
        self.config.format_mark.catalog_format()
    }

    /// See [`format::adopt`].
    pub async fn adopt_format(&self) -> Result<()> {
        Ok(format::adopt(&self.config.format_mark, &self.platform.workers).await?)
    }

    /// Makes this node part of a cluster, for good.
    pub async fn join(&self, cluster: Cluster) -> Result<()> {
        self.adopt_format().await?;
        self.save_identity(self.turn_to_save().await, Some(cluster), self.standing()).await?;
        self.spend_permit().await;
        self.cluster.set(cluster).expect("a node joins once");
        self.clear_trouble();
        Ok(())
    }

    /// Has this node's next start be that of a new one, with its log set aside.
    pub async fn leave(&self) -> Result<()> {
        self.save_identity(self.turn_to_save().await, None, Standing::default()).await.map(drop)
    }

    /// Makes sure that this machine founds nothing if it ever starts with an empty folder.
    pub async fn spend_permit(&self) {
        let Some(permit) = self.config.permit.clone() else { return };
        self.may_found.store(false, Relaxed);
        // A permit that cannot be spent is not accepted either.
        if let Err(error) = self.platform.workers.io(move || permit.spend()).await {
            tracing::warn!("{error}");
        }
    }

    /// Logs, once, that the node at an address has these keys and another history.
    fn note_stranger(&self, addr: &str, why: &'static str) {
        if self.strangers.lock().insert(addr.into(), why) != Some(why) {
            tracing::warn!("the node at {addr} has another catalog than this one: {why}");
        }
    }

    /// Logs a problem once, and puts it in the errors that callers get until it is cleared.
    pub fn report(&self, trouble: Error) {
        if self.trouble.lock().replace(trouble.clone()).as_ref() != Some(&trouble) {
            tracing::warn!("{trouble}");
        }
    }

    pub fn clear_trouble(&self) {
        *self.trouble.lock() = None;
    }

    /// The error for a call that ran out of time.
    pub fn unavailable(&self, cause: &str) -> Error {
        if let Err(refusal) = self.check_unsealed() {
            return refusal;
        }
        if self.meets_other_log() {
            return parted_by_old_disks();
        }
        let stranger = self.strangers.lock().first_key_value().map(|(addr, why)| {
            error!(Unavailable, "the node at {addr} has another catalog than this one: {why}")
        });
        if let Some(stranger) = stranger.filter(|_| !self.registered.initialized()) {
            return stranger;
        }
        match &*self.trouble.lock() {
            Some(trouble) => error!(Unavailable, "{trouble}"),
            None => error!(
                Unavailable,
                "the catalog is not answering ({cause}); check that its nodes are up"
            ),
        }
    }

    /// Refuses a message if either its sender's log or this node's lacks a commit that the other node
    /// has seen. To follow that log would erase this node's own, and then the bricks of the commits.
    /// Either side may have the higher term, and only that side's leaps show the gap.
    pub fn check_same_log(&self, seen: Option<Position>, leaps: &[Leap]) -> Result<()> {
        let generation = self.generation();
        let skips = |leap: &Leap, seen| generation_of(leap.term) == generation && leap.skips(seen);
        let are_parted = {
            let own = self.memory.lock();
            leaps.iter().any(|it| skips(it, own.seen)) || own.leaps.iter().any(|it| skips(it, seen))
        };
        if !are_parted {
            return Ok(());
        }
        if !self.meets_other_log() {
            tracing::warn!("{}", parted_by_old_disks());
        }
        *self.met_other_log.lock() = Some((Instant::now(), generation));
        Err(parted_by_old_disks())
    }

    fn meets_other_log(&self) -> bool {
        let met = *self.met_other_log.lock();
        met.is_some_and(|(at, then)| {
            at.elapsed() < 2 * timeouts::REQUEST && then == self.generation()
        })
    }

    pub fn note_commit(&self, position: Option<Position>, leaps: Vec<Leap>) {
        let generation =
            |seen: Option<Position>| seen.map_or(0, |it| generation_of(it.leader_id.term));
        self.hear_generation(generation(position));
        let memory = &mut *self.memory.lock();
        memory.seen = position.max(memory.seen);
        let current = generation(memory.seen);
        memory.leaps.extend(leaps);
        memory.leaps.retain(|leap| generation_of(leap.term) == current);
    }

    /// Calls one node, which answers only if it is the one meant. There is no deadline.
    pub async fn send<T: DeserializeOwned>(
        &self,
        to: &Peer,
        request: &Request,
    ) -> Result<T, Refusal> {
        let envelope = self.envelope_for(&self.me, to.id, request).await?;
        match request {
            Request::Voter(_) => self.exchange(&self.whereabouts(to), envelope).await,
            Request::Recovery(RecoveryRequest::Compare(_)) => {
                Ok(decode(&self.call(&self.whereabouts(to), envelope).await?.body?)?)
            }
            // The other node may have another history, whose commits mean nothing here.
            Request::Recovery(_) => Ok(decode(&self.call(&to.addr, envelope).await?.body?)?),
            _ => self.exchange(&to.addr, envelope).await,
        }
    }

    /// How a request names a node. Only an operator's calls pass between histories, or to and from
    /// a node that has a hold.
    fn recipient(&self, node: NodeId, request: &Request) -> Option<Recipient> {
        let (cluster, own) = (self.cluster.get()?.id, self.standing.borrow());
        let cluster = match request {
            Request::Recovery(_) => cluster,
            _ if own.hold.is_some() => return None,
            _ => own.lineage.history_id(cluster),
        };
        Some(Recipient { cluster, node })
    }

    /// See [`Catalog::call_sign`](crate::Catalog::call_sign).
    pub fn call_sign(&self, node: NodeId) -> u64 {
        node.0 ^ self.standing.borrow().lineage.history_id(0)
    }

    /// Whether a request that has arrived is meant for this node.
    pub fn accepts(&self, from: &Peer, to: Option<Recipient>, request: &Request) -> bool {
        let is_meant = to.is_some() && to == self.recipient(self.me.id, request);
        if is_meant && !matches!(request, Request::Recovery(_)) {
            self.note_whereabouts(from);
        }
        is_meant
    }

    async fn envelope_for(
        &self,
        from: &Peer,
        node: NodeId,
        request: &Request,
    ) -> Result<Bytes, Refusal> {
        self.cluster.wait().await;
        let to = self.recipient(node, request);
        let to = to.ok_or_else(|| Refusal::retry("this node waits for a restore"))?;
        let (seen, leaps) = {
            let (memory, is_to_voter) = (self.memory.lock(), matches!(request, Request::Voter(_)));
            (memory.seen, if is_to_voter { memory.leaps_after(None) } else { Vec::new() })
        };
        let tenures = match request {
            Request::Voter(_) => [self.tenure(), self.tenures.lock().of(node)],
            _ => [None; 2],
        };
        Ok(encode(&Envelope { from: from.clone(), to: Some(to), seen, leaps, tenures, request }))
    }

    async fn exchange<T: DeserializeOwned>(
        &self,
        addr: &str,
        request: Bytes,
    ) -> Result<T, Refusal> {
        Ok(decode(&self.exchange_bytes(addr, request).await?)?)
    }

    async fn exchange_bytes(&self, addr: &str, request: Bytes) -> Result<Bytes, Refusal> {
        let reply = self.call(addr, request).await?;
        self.check_same_log(reply.seen, &reply.leaps).map_err(Refusal::retry)?;
        self.note_commit(reply.seen, reply.leaps);
        reply.body
    }

    async fn call(&self, addr: &str, request: Bytes) -> Result<Reply, Refusal> {
        let reply = self.platform.network.call(addr, Channel::Catalog, request).await;
        reply.and_then(|reply| decode(&reply)).map_err(Refusal::retry)
    }
}

/// The envelope of a request that whichever node has the address may answer.
fn envelope(from: &Peer, request: &Request) -> Bytes {
    let (to, seen, leaps, tenures) = <_>::default();
    encode(&Envelope { from: from.clone(), to, seen, leaps, tenures, request })
}

fn parted_by_old_disks() -> Error {
    error!(
        Unavailable,
        "most of the catalog's voters have restarted from old disks, and lack commits that other \
         nodes have seen. To get those back, stop the nodes that answer `halocline status`, and run \
         `halocline recover` on the others. To give them up, give the others new folders"
    )
}
