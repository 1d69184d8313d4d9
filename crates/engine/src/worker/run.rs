//! One stage of one job, on one node.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::future::OptionFuture;
use halocline_core::{
    BrickId, Choice, Digest, Formula, Layout, Node, Peer, Placement, Region, ReplicaSet, Result,
    ShardId, Stage, StageId, Stored, ensure, error,
};
use halocline_platform::{Account, Activity, Priority, Share, Stopwatch};
use halocline_store::{Brick, Entry, Manifest, Store};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::{
    sync::{Notify, OnceCell, Semaphore, watch},
    time::{Instant, timeout},
};
use tokio_util::sync::CancellationToken;

use super::{claims::Claim, patch::Patched, relay::Relay, reuse::Inspector, shard::Made};
use crate::{
    Phase,
    crosscheck::CrossCheck,
    local::{Budget, DEPTHS, LocalNode},
    outside::Supply,
    wire::{Kept, Report, RunId, Setup, ShardTask, Spec, TaskState, Ticket},
    worker::Worker,
};

/// A stage that reads and writes no more than this on the average replica goes ahead of others at the disk.
const SMALL_BYTES: u64 = 16 << 20;

pub struct Run {
    pub worker: Worker,
    pub local: LocalNode,
    pub id: RunId,
    pub stage: Stage,
    /// Empty unless the stage has one. So are the [outlines](Node::outline) and the
    /// [depths](Formula::depths) of its nodes.
    pub formula: Formula,
    outlines: Vec<Digest>,
    pub depths: Vec<usize>,
    pub layout: Layout,
    pub reuse: bool,
    pub inspector: Inspector,
    pub lineage: u64,
    reads: BTreeMap<Stored, StageId>,
    pub tables: BTreeMap<Stored, Kept>,
    pub patched: Option<Patched>,
    /// About how many of the source's bricks each node reads.
    bricks_a_node: u64,
    routes: Mutex<Routes>,
    /// The output's bricks in the shards that this node keeps, in the order to make them.
    pub bricks: OnceCell<BTreeMap<u32, Vec<BrickId>>>,
    /// Work on this node's own bricks.
    pub account: Account,
    /// Work that other nodes wait for. Its counts go back with the replies.
    pub exchange: Account,
    /// Turns at making bricks, and at summarising them. With a few each, cores and disk stay busy,
    /// and a large job cannot queue ahead of a small one for the node's memory.
    pub apply_turns: Semaphore,
    pub summary_turns: Semaphore,
    pub witness_turns: Semaphore,
    pub crosscheck: Arc<CrossCheck>,
    /// See [`Scrutiny::epoch`](halocline_catalog::Scrutiny::epoch).
    epoch: u32,
    pub relay: Option<Relay>,
    /// This run's part of the node's memory for carries and halos.
    pub inputs: Budget,
    pub summary_inputs: [Budget; DEPTHS],
    pub generator: std::sync::OnceLock<Arc<halocline_kernels::Generator>>,
    pub supply: OnceCell<Supply>,
    pub made: Mutex<BTreeMap<BrickId, Made>>,
    pub under_way: Mutex<BTreeSet<(BrickId, Phase)>>,
    pub stopwatch: Stopwatch,
    pub news: watch::Sender<Report>,
    pub asked: Notify,
    pub stop: CancellationToken,
    started: Instant,
}

struct Routes {
    placement: Placement,
    /// The manifests that this node keeps of what the stage reads, each read when first needed.
    manifests: BTreeMap<(Stored, u32), LazyManifest>,
}

type LazyManifest = (Digest, Arc<OnceCell<Manifest>>);

/// A brick on this node's disk.
#[derive(Clone, Copy)]
pub struct Source {
    pub shard: ShardId,
    pub entry: Entry,
}

impl Run {
    pub fn new(worker: Worker, id: RunId, setup: Setup) -> Result<Self> {
        let local = worker.local.clone();
        let Spec {
            user,
            reuse,
            reuse_check,
            lineage,
            stage,
            layout,
            reads,
            tables,
            base,
            placement,
            epoch,
            policy,
        } = postcard::from_bytes(&setup.spec)?;
        let manifests = setup
            .manifests
            .into_iter()
            .map(|(shard, hash)| (shard, (hash, Arc::default())))
            .collect();
        let formula = stage.formula().cloned().unwrap_or_default();
        let depths = formula.depths();
        ensure!(depths.iter().all(|&it| it < DEPTHS), Invalid, "a stage has too many exchanges");
        let made = formula.nodes.iter().map(|node| (&node.wanted, node.dtype));
        let made = made.chain([(&stage.output, stage.dtype)]);
        let bytes =
            made.map(|(cells, dtype)| cells.cells() * dtype.size() as u64).fold(0, u64::max);
        let is_small = bytes.saturating_mul(local.catalog.copies().into())
            <= SMALL_BYTES * placement.nodes().len() as u64;
        let priority = if is_small { Priority::Small } else { Priority::Large };
        let account = |priority| Account::new(Share { user, job: id.stage.job.0, priority });
        let cores = local.workers().cores();
        let stopwatch = Stopwatch::new(cores);
        let copies = layout.positions(&stage.extent()).cells() * u64::from(local.catalog.copies());
        let nodes_a_copy = placement.nodes().len() as f64 / f64::from(local.catalog.copies());
        let exchange = account(priority.awaited()).timed(&stopwatch, Activity::Summarise);
        let (catalog, peers) = (local.catalog.clone(), local.peers.clone());
        let host = local.platform.host.clone();
        let crosscheck = CrossCheck::new(id, policy, catalog, peers, host, exchange.clone());
        Ok(Self {
            reuse: reuse && !crosscheck.is_suspect(),
            crosscheck: Arc::new(crosscheck),
            epoch,
            relay: Relay::of(&formula, &layout, nodes_a_copy, cores),
            outlines: formula.nodes.iter().map(Node::outline).collect(),
            bricks_a_node: copies / placement.nodes().len().max(1) as u64,
            routes: Mutex::new(Routes { placement, manifests }),
            bricks: OnceCell::new(),
            account: account(priority).timed(&stopwatch, Activity::Compute),
            exchange,
            apply_turns: Semaphore::new(cores + 2),
            summary_turns: Semaphore::new(cores + 1),
            witness_turns: Semaphore::new(cores),
            inputs: Budget::new(local.memory.inputs.bytes() / 2),
            summary_inputs: local
                .memory
                .summary_inputs
                .each_ref()
                .map(|all| Budget::new(all.bytes() / 2)),
            generator: Default::default(),
            supply: OnceCell::new(),
            made: Mutex::default(),
            under_way: Mutex::default(),
            stopwatch,
            news: watch::Sender::default(),
            asked: Notify::new(),
            stop: CancellationToken::new(),
            started: Instant::now(),
            worker,
            local,
            id,
            stage,
            layout,
            inspector: Inspector::new(reuse_check),
            lineage,
            reads,
            tables,
            formula,
            depths,
            patched: base.map(Patched::from),
        })
    }

    pub fn reroute(&self, newer: &Self) {
        let (mut routes, mut newer) = (self.routes.lock(), newer.routes.lock());
        routes.placement = std::mem::take(&mut newer.placement);
        routes.manifests.append(&mut newer.manifests);
    }

    /// Starts each task that is new, or that failed under an older ticket.
    pub fn assign(self: &Arc<Self>, tasks: BTreeMap<u32, (Ticket, ShardTask)>) {
        self.asked.notify_one();
        self.news.send_if_modified(|news| {
            for (shard, (ticket, task)) in tasks {
                match news.tasks.get_mut(&shard) {
                    Some((held, _)) if *held >= ticket => {}
                    Some((held, TaskState::Working | TaskState::Sealed(_))) => {
                        (*held, news.revision) = (ticket, news.revision + 1);
                    }
                    _ => {
                        news.tasks.insert(shard, (ticket, TaskState::Working));
                        tokio::spawn(
                            self.stop
                                .clone()
                                .run_until_cancelled_owned(self.clone().perform(shard, task)),
                        );
                    }
                }
            }
            false
        });
    }

    async fn perform(self: Arc<Self>, shard: u32, task: ShardTask) {
        let _window = self.local.workers().window_for(self.account.priority());
        let state = self.make_shard(shard, task).await;
        self.news.send_modify(|news| {
            news.tasks.entry(shard).and_modify(|(_, held)| *held = state);
            news.revision += 1;
            if !news.is_busy() {
                news.finished_after.get_or_insert(self.started.elapsed());
            }
        });
    }

    pub fn is_busy(&self) -> bool {
        self.news.borrow().is_busy()
    }

    /// Waits until there is news and nothing left to do, so that receipts travel together.
    pub async fn report(&self, seen: Option<u64>, hold: Duration) -> Report {
        let mut news = self.news.subscribe();
        drop(
            timeout(hold, news.wait_for(|news| Some(news.revision) != seen && !news.is_busy()))
                .await,
        );
        self.account.merge(&self.exchange.take());
        let report = self.news.borrow().clone();
        Report {
            counts: self.account.counts(),
            bricks_done: self.made.lock().len() as u64,
            spent: self.stopwatch.spent(),
            ..report
        }
    }

    /// Every node that keeps some of the stage.
    pub fn nodes(&self) -> Vec<Peer> {
        self.routes.lock().placement.nodes().to_vec()
    }

    /// Some nodes of the stage that are not among `others`, starting after this one.
    pub fn nodes_besides(&self, others: &[Peer], count: usize) -> Vec<Peer> {
        let routes = self.routes.lock();
        let nodes = routes.placement.nodes();
        let me = nodes.iter().position(|peer| peer == self.local.me()).unwrap_or(0);
        let ring = nodes[me..].iter().chain(&nodes[..me]).skip(1);
        ring.filter(|peer| !others.contains(peer)).take(count).cloned().collect()
    }

    /// Takes some bytes that this node has computed past the simulator's hook.
    pub fn computed(&self, what: &'static str, mut bytes: Vec<u8>) -> Bytes {
        self.local.platform.host.computed(what, &mut bytes);
        bytes.into()
    }

    pub fn replica_set(&self, shard: u32) -> ReplicaSet {
        self.local.replicas(&self.routes.lock().placement, shard)
    }

    pub fn replicas_of(&self, shard: u32) -> Vec<Peer> {
        self.routes.lock().placement.keepers(shard)
    }

    /// A brick's replicas, starting with the one that summarises it. They take turns at that.
    pub fn replicas(&self, brick: BrickId) -> Vec<Peer> {
        self.replica_set(self.layout.shard_of(brick))
            .choose(Choice::turn(self.layout.turn_of(brick)))
    }

    /// How long to wait for a node's summary, which may first wait for those below it.
    pub fn max_wait(&self, node: usize, for_one: Duration) -> Duration {
        for_one * (1 + self.depths[node] as u32)
    }

    pub async fn source(&self, stored: Stored, brick: BrickId) -> Result<Source> {
        let index = self.layout.shard_of(brick);
        let kept = self
            .reads
            .get(&stored)
            .zip(self.routes.lock().manifests.get(&(stored, index)).cloned());
        let (stage, (hash, manifest)) =
            kept.ok_or_else(|| error!(Unavailable, "this node does not keep brick {brick}"))?;
        let shard = stage.shard(index);
        let manifest = manifest
            .get_or_try_init(|| self.local.store.blocking(move |store| store.manifest(shard, hash)))
            .await?;
        Ok(Source { shard, entry: manifest.entry(brick)? })
    }

    pub async fn open(self: &Arc<Self>, source: Source, account: &Account) -> Result<Brick> {
        let (run, account) = (self.clone(), account.clone());
        self.local.store.blocking(move |store| run.open_now(store, source, &account)).await
    }

    /// As [`Run::open`], but it blocks.
    pub fn open_now(&self, store: &Store, source: Source, account: &Account) -> Result<Brick> {
        store.brick_of_many(source.shard, source.entry, self.bricks_a_node, account)
    }

    /// Gives a shard a brick that this node has, under a name with the same hash.
    pub async fn link(&self, from: Source, to: ShardId, entry: Entry) -> Result<Brick> {
        let Source { shard, entry: found } = from;
        let is_sound = self.local.store.has(shard, found);
        ensure!(is_sound, Unavailable, "a replica's copy is missing or damaged");
        let account = self.account.clone();
        let link =
            move |store: &Store| store.link(&store.brick(shard, found, &account)?, to, entry);
        self.local.store.blocking(link).await
    }

    /// Waits for any other job that is making this key here, unless earlier work is to be ignored.
    pub async fn claim(&self, key: Digest) -> Option<Claim> {
        OptionFuture::from(self.reuse.then(|| self.worker.runs.claims.claim(key))).await
    }

    /// The key of one of a node's results: the hash of all that it depends on.
    pub fn key(&self, node: usize, what: &str, cells: &Region, inputs: &impl Serialize) -> Digest {
        self.key_of(cells, &(self.outlines[node], what, inputs))
    }

    pub fn key_of(&self, cells: &Region, inputs: &impl Serialize) -> Digest {
        let grid = (&self.layout.cuts, self.layout.time_axis);
        self.in_epoch(Digest::of_value(&(halocline_kernels::VERSION, grid, cells, inputs)))
    }

    /// A key that finds only the work of this job's epoch. The first epoch's keys are plain.
    pub fn in_epoch(&self, key: Digest) -> Digest {
        if self.epoch == 0 { key } else { Digest::of_value(&(key, self.epoch)) }
    }
}
