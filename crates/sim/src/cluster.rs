//! The machines, the processes on them, and the clock that they share.
//!
//! Time moves in ticks. In each, every process runs in turn, and then the script that drives the
//! cluster is polled once. The script is on no runtime, so it may start and kill them.

use std::{
    cell::{Cell, RefCell},
    future::poll_fn,
    ops::Range,
    pin::pin,
    sync::Arc,
    task::Poll,
    time::Duration,
};

use fastrand::Rng;
use futures::FutureExt;
use halocline_catalog::{Config, RELAYS};
use halocline_core::{Digest, Result, error};
use halocline_engine::{Engine, Rims, Settings, Sharing, Striping};
use halocline_platform::{
    Handler,
    sim::{Machine, Net},
};
use tracing::{info, info_span};

use crate::{Storage, files::Files, node::Process};

/// Ticks are short while messages flow, since a message may be up to one tick late.
const TICKS: [Duration; 2] = [Duration::from_millis(2), Duration::from_millis(64)];

/// How long a slow node's disk takes over each large read or write.
const SLOW_DISK: Duration = Duration::from_millis(200);

/// How long a client waits for one answer.
const CALL_TIMEOUT: Duration = Duration::from_secs(15);

/// How long anything may take that must happen in the end.
const EVENTUALLY: Duration = Duration::from_secs(600);

/// From this seed on, the voters of every job share their reading, however small it is.
pub const SHARING_SEEDS: u64 = 1_000_000_000;
/// From this seed on, every brick has a stored rim too.
pub const RIM_SEEDS: u64 = 1_500_000_000;
/// From this seed on, computed outputs also have parity in place of copies.
pub const STRIPE_SEEDS: u64 = 3_000_000_000;

/// The seeds whose clusters call the catalog's leader through two relays, however small they are.
pub const RELAY_SEEDS: Range<u64> = 500_000_000..600_000_000;

/// The seeds in each thousand million whose nodes have three disks each.
pub const DISK_SEEDS: Range<u64> = 700_000_000..800_000_000;

/// Those whose nodes have two, so that no majority of disks hides a wrong choice among them. Their
/// checks also excuse less.
pub const TWO_DISK_SEEDS: Range<u64> = 660_000_000..670_000_000;

/// The seeds in each thousand million that back a cluster up, and restore it on another.
pub const BACKUP_SEEDS: Range<u64> = 900_000_000..910_000_000;

/// What a cluster is made of.
#[derive(Clone, Debug)]
pub struct Setup {
    /// Decides the timing of everything.
    pub seed: u64,
    /// The number of nodes.
    pub nodes: usize,
    /// The number of disks that each has.
    pub disks: usize,
    /// The number of racks, among which the nodes are dealt in turn. It may be 0.
    pub racks: usize,
    /// The node whose disks take far longer than the others'.
    pub slow_node: Option<usize>,
    /// Every node's settings.
    pub settings: Settings,
    /// See [`Config::retention`].
    pub retention: Duration,
    /// See [`Config::dead_after`].
    pub dead_after: Duration,
    /// See [`Config::relays`].
    pub relays: usize,
    /// The longest that a worker's task waits.
    pub work_delay: Duration,
    /// How long a disk takes over each large read or write, besides. It does one at a time.
    pub disk_time: Duration,
    /// Whether some arrays get megabytes of labels.
    pub long_labels: bool,
    /// The node whose reads of files to import never return.
    pub stalled_mount: Option<usize>,
}

impl Setup {
    /// Seven nodes, and bricks so small that a tiny array is spread over them all.
    pub fn new(seed: u64) -> Self {
        Self {
            seed,
            nodes: 7,
            disks: 1,
            racks: 0,
            slow_node: None,
            settings: Settings { brick_bytes: Some(256), ..Settings::default() },
            retention: Duration::from_secs(24 * 3600),
            dead_after: Duration::from_secs(20),
            relays: RELAYS,
            work_delay: Duration::from_millis(2),
            disk_time: Duration::ZERO,
            long_labels: false,
            stalled_mount: None,
        }
    }

    pub(crate) fn draw(rng: &mut Rng) -> Self {
        let sharing = if rng.get_seed() < SHARING_SEEDS {
            Settings::default().sharing
        } else {
            Sharing::Always
        };
        let is_for_rims = rng.get_seed() >= RIM_SEEDS;
        let keeps_all_rims = rng.get_seed() % 2 == 1;
        let is_for_stripes = rng.get_seed() >= STRIPE_SEEDS;
        let sizes: &[u64] = if is_for_stripes { &[6, 7, 9, 12] } else { &[5, 6, 7, 7, 7, 9] };
        let has_relays = RELAY_SEEDS.contains(&rng.get_seed());
        let disks = match rng.get_seed() % 1_000_000_000 {
            seed if DISK_SEEDS.contains(&seed) => 3,
            seed if TWO_DISK_SEEDS.contains(&seed) => 2,
            _ => 1,
        };
        let mut pick = |choices: &[u64]| choices[rng.usize(..choices.len())];
        Self {
            nodes: pick(sizes) as usize + if has_relays { 4 } else { 0 },
            disks,
            racks: 0,
            slow_node: None,
            relays: if has_relays { 2 } else { RELAYS },
            settings: Settings {
                memory_bytes: pick(&[16, 512]) << 20,
                brick_bytes: Some(pick(&[128, 256, 1024])),
                compress: pick(&[0, 1]) == 1,
                scrub_interval: Duration::from_secs(pick(&[60, 1 << 20])),
                trust_checks_within: Duration::ZERO,
                lines: pick(&[1, 2, 32, 32]) as usize,
                sharing,
                striping: if is_for_stripes {
                    Striping::Always
                } else {
                    Settings::default().striping
                },
                rims: match is_for_rims {
                    true if keeps_all_rims => Rims::Everywhere,
                    true => Rims::Always,
                    false => Settings::default().rims,
                },
            },
            retention: Duration::from_secs(pick(&[0, 5, 1 << 20])),
            dead_after: Duration::from_secs(pick(&[8, 20, 60])),
            work_delay: Duration::from_millis(pick(&[0, 3, 30])),
            disk_time: Duration::from_millis(if sharing == Sharing::Always { 20 } else { 0 }),
            long_labels: pick(&[0, 0, 0, 0, 0, 1]) == 1,
            seed: rng.u64(..),
            stalled_mount: None,
        }
    }
}

type Wrap = Arc<dyn Fn(Engine) -> Arc<dyn Handler> + Send + Sync>;

/// A simulated cluster. Nodes are named by their index.
pub struct Cluster {
    /// Its network.
    pub net: Net,
    /// Its machines.
    pub machines: Vec<Machine>,
    /// What it is made of.
    pub setup: Setup,
    /// Where its backups go.
    pub storage: Arc<Storage>,
    processes: RefCell<Vec<Option<Process>>>,
    wrap: Wrap,
    rng: RefCell<Rng>,
    now: Cell<Duration>,
    tick: Cell<Duration>,
}

impl Cluster {
    /// Boots a new cluster.
    pub fn new(setup: Setup) -> Self {
        Self::with_handler(setup, |engine| Arc::new(engine))
    }

    /// Boots a new cluster whose nodes answer through `wrap`, which may tamper with their replies.
    pub fn with_handler(
        setup: Setup,
        wrap: impl Fn(Engine) -> Arc<dyn Handler> + Send + Sync + 'static,
    ) -> Self {
        info!(?setup);
        let net = Net::new(setup.seed);
        let machine = |node| {
            Machine::new(&net, &format!("n{node}:1"))
                .with_drives(setup.disks, halocline_catalog::ARBITER)
                .with_work_delay(setup.work_delay)
                .with_disk_time(if setup.slow_node == Some(node) {
                    SLOW_DISK
                } else {
                    setup.disk_time
                })
        };
        let cluster = Self {
            machines: (0..setup.nodes).map(machine).collect(),
            processes: RefCell::new((0..setup.nodes).map(|_| None).collect()),
            wrap: Arc::new(wrap),
            rng: RefCell::new(Rng::with_seed(!setup.seed)),
            now: Cell::default(),
            tick: Cell::new(TICKS[0]),
            storage: Arc::default(),
            net,
            setup,
        };
        (0..cluster.machines.len()).for_each(|node| cluster.boot(node));
        cluster
    }

    /// Runs the cluster until the script ends.
    pub fn run<T>(&self, script: impl Future<Output = T>) -> T {
        let mut script = pin!(script);
        loop {
            let span = info_span!("script", at = ?self.now());
            if let Some(result) = span.in_scope(|| script.as_mut().now_or_never()) {
                assert_eq!(halocline_core::panics::take_count(), 0, "a node contained a panic");
                return result;
            }
            self.step();
        }
    }

    fn step(&self) {
        let (now, tick, messages) = (self.now(), self.tick.get(), self.net.messages());
        for (node, slot) in self.processes.borrow_mut().iter_mut().enumerate() {
            let _span = info_span!("node", node, at = ?now).entered();
            // A machine may go down in the middle of a step, at a point that its node marks.
            slot.take_if(|_| self.machines[node].is_down());
            slot.iter_mut().for_each(|process| process.step(now, tick));
        }
        self.now.set(now + tick);
        self.tick.set(if self.net.messages() == messages {
            TICKS[1].min(2 * tick)
        } else {
            TICKS[0]
        });
    }

    /// Starts a node, in place of any that is running there.
    pub fn boot(&self, node: usize) {
        info!(node, "boot");
        let machine = self.machines[node].clone();
        let process = Process::new(self.rng.borrow_mut().u64(..), self.now());
        let platform = {
            let _runtime = process.runtime.enter();
            machine.boot_at(self.now())
        };
        let seeds = self.machines[..3].iter().map(|seed| seed.addr().to_owned()).collect();
        let Setup { retention, dead_after, settings, .. } = self.setup.clone();
        let is_stalled = self.setup.stalled_mount == Some(node);
        let files = Files { is_stalled, node, storage: self.storage.clone() };
        let config = Config::new(machine.addr().to_owned(), seeds, Digest::of(b"admin"));
        let config = Config { retention, work_retention: retention, dead_after, ..config };
        let config = Config { checks_invariants: true, relays: self.setup.relays, ..config };
        let rack = node.checked_rem(self.setup.racks).map(|rack| rack.to_string());
        let config = Config { rack, ..config };
        let (started, wrap) = (process.engine.clone(), self.wrap.clone());
        process.runtime.spawn(async move {
            let engine =
                async { Engine::start(platform?, Arc::new(files), config, settings).await }.await;
            match &engine {
                Ok(engine) => machine.serve(wrap(engine.clone())),
                Err(refusal) => info!(%refusal, "did not start"),
            }
            started.get_or_init(|| engine);
        });
        self.processes.borrow_mut()[node] = Some(process);
    }

    /// The node that listens at an address.
    pub fn node_at(&self, addr: &str) -> usize {
        let node = self.machines.iter().position(|machine| machine.addr() == addr);
        node.expect("every address is a machine's")
    }

    /// Stops or resumes all of a node's tasks. Its clock runs on.
    pub fn pause(&self, node: usize, paused: bool) {
        self.processes.borrow_mut()[node].iter_mut().for_each(|process| process.paused = paused);
    }

    /// How a node's start went, once it is over.
    pub fn start(&self, node: usize) -> Option<Result<()>> {
        Some(self.processes.borrow()[node].as_ref()?.engine.get()?.clone().map(drop))
    }

    /// The node that was last started on a machine, unless that is down.
    pub(crate) fn engine(&self, node: usize) -> Option<Engine> {
        self.processes.borrow()[node].as_ref()?.engine.get()?.clone().ok()
    }

    /// Does what a client's request would do on one node. No answer in time is `Unavailable`.
    pub async fn ask<T, F>(&self, node: usize, request: impl FnOnce(Engine) -> F) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let silent = || error!(Unavailable, "node {node} did not answer");
        let task = self.processes.borrow()[node].as_ref().and_then(|process| {
            let engine = process.engine.get()?.as_ref().ok()?;
            Some(process.runtime.spawn(request(engine.clone())))
        });
        let mut task = task.ok_or_else(silent)?;
        self.tick.set(TICKS[0]);
        let answer = self.within(CALL_TIMEOUT, &mut task).await;
        // A request that its client has given up may be dropped, or may still take effect.
        if self.rng.borrow_mut().bool() {
            task.abort();
        }
        answer.and_then(|joined| joined.ok()).ok_or_else(silent)?
    }

    /// The virtual time since the start.
    pub fn now(&self) -> Duration {
        self.now.get()
    }

    /// Lets virtual time pass.
    pub async fn sleep(&self, time: Duration) {
        self.within(time, std::future::pending::<()>()).await;
    }

    /// Waits for a condition, which is tested at every tick.
    pub async fn until(&self, condition: impl Fn() -> bool) {
        poll_fn(|_| if condition() { Poll::Ready(()) } else { Poll::Pending }).await;
    }

    /// The future's result, unless it takes longer than `time`.
    pub async fn within<T>(&self, time: Duration, future: impl Future<Output = T>) -> Option<T> {
        let (deadline, mut future) = (self.now() + time, pin!(future));
        let poll = poll_fn(|context| match future.as_mut().poll(context) {
            Poll::Pending if self.now() >= deadline => Poll::Ready(None),
            state => state.map(Some),
        });
        poll.await
    }

    /// Repeats an attempt until it succeeds, which it must.
    pub async fn eventually<T>(
        &self,
        what: &str,
        mut attempt: impl AsyncFnMut() -> Result<T>,
    ) -> T {
        let (deadline, mut pause) = (self.now() + EVENTUALLY, Duration::from_millis(20));
        loop {
            match attempt().await {
                Ok(result) => return result,
                Err(cause) if self.now() > deadline => panic!("{what} never came: {cause}"),
                Err(cause) => tracing::debug!(%cause, "waiting for {what}"),
            }
            self.sleep(pause).await;
            pause = Duration::from_secs(1).min(2 * pause);
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        // The network holds each node's handler, which holds the network. Hooks do likewise.
        for machine in &self.machines {
            machine.crash();
            machine.on_reached(|_| {});
        }
    }
}
