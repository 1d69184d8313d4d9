//! What all parts of one run share. Each part of it owns its state, and none knows of formulas.

mod backlog;
mod lineup;
mod progress;
mod resources;
mod routes;
mod sources;
mod standing;
mod stripes;
mod work;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::{BoxFuture, OptionFuture};
use halocline_core::{BrickId, Choice, Counter, Peer, Placement, Result, ensure};
use halocline_platform::{Access, Priority, Stopwatch};
use tokio::{sync::SemaphorePermit, time::Instant};
use tokio_util::sync::CancellationToken;

pub use self::{
    backlog::{Backlog, Owed, Queue},
    progress::{Made, Origin, RunProgress},
    resources::Resources,
    routes::Routes,
    sources::{LazyManifest, Sources, StoredBrick},
    standing::Standings,
    stripes::Stripes,
    work::WorkMeter,
};
use super::plan::StagePlan;
use crate::{
    crosscheck::Author,
    local::LocalNode,
    replicator::Restorer,
    source::{Sharers, Supply},
    wire::{Portion, RunId, Setup, Spec, Subject},
};

pub struct Context {
    pub local: LocalNode,
    pub id: RunId,
    pub plan: Arc<StagePlan>,
    pub routes: Routes,
    pub sources: Sources,
    pub stripes: Stripes,
    pub supply: Arc<Supply>,
    pub restorer: Restorer,
    pub resources: Resources,
    pub backlog: Backlog,
    pub progress: RunProgress,
    pub work: WorkMeter,
    pub standings: Standings,
    /// Cancelled when the run is stopped.
    pub stop: CancellationToken,
    /// Its [`Spec`], as it was sent.
    pub sent_spec: Bytes,
    trust_checks_within: Duration,
    /// When it started here, and the [age](Spec::age) that it had then.
    started: (Instant, Duration),
    /// The bytes that it goes through on the average node, and the bricks that it makes there.
    bytes: u64,
    bricks: u64,
}

impl Context {
    pub fn new(
        local: LocalNode,
        id: RunId,
        (spec, sent_spec): (&Spec, Bytes),
        placement: Placement,
        most_left: impl FnOnce() -> u64,
    ) -> Self {
        let plan =
            StagePlan::new(spec.stage.clone(), spec.layout.clone(), spec.lineage, spec.epoch);
        let plan = Arc::new(plan);
        let (nodes, stopwatch) = (placement.nodes().len(), Stopwatch::new(local.workers().cores()));
        let part = f64::from(local.catalog.copies()) / nodes.max(1) as f64;
        let bytes = (spec.bytes() as f64 * part) as u64;
        // A stage may take only a little of each shard.
        let stored_bytes = bytes.min((spec.stored_bytes as f64 * part) as u64);
        let fits = stored_bytes < local.platform.host.memory_bytes() / 2;
        let access = if fits { Access::Read } else { Access::Uncached };
        let bricks =
            (spec.layout.positions(&spec.stage.output).cells() as f64 * part).ceil() as u64;
        let priority = Priority::of_job(bytes, most_left);
        let resources = Resources::new(local.clone(), id, spec, (priority, access), &stopwatch);
        let account = resources.output_account();
        let sources = Sources::new(&local, &plan, access, spec, account);
        Self {
            stripes: Stripes::new(&local, &spec.stripes, &placement),
            supply: Supply::new(&local, id, placement.nodes(), access, bytes).into(),
            sources,
            routes: Routes::new(local.clone(), plan.layout().clone(), placement),
            restorer: Restorer::new(&local, account, spec.reuse),
            sent_spec,
            bytes,
            bricks,
            trust_checks_within: spec
                .trust_checks_within
                .unwrap_or(local.settings.trust_checks_within),
            backlog: Backlog::new(&local, resources::summaries_at_once(&local)),
            started: (Instant::now(), spec.age),
            resources,
            progress: RunProgress::new(stopwatch, local.platform.disk_meter.clone()),
            stop: CancellationToken::new(),
            work: WorkMeter::new(plan.clone()),
            standings: Standings::default(),
            plan,
            local,
            id,
        }
    }

    /// About how many bytes it has yet to go through on this node.
    pub fn bytes_left(&self) -> u64 {
        if self.resources.output_account().priority().is_small() || !self.progress.is_busy() {
            return 0;
        }
        let bricks_left = self.bricks.saturating_sub(self.progress.report().bricks_done);
        self.bytes / self.bricks.max(1) * bricks_left
    }

    /// Whether this node makes a shard as a substitute, from the source on other nodes.
    pub fn borrows(&self, shard: u32) -> bool {
        !self.routes.is_stored_here(shard) && self.stripes.holder(shard) != Some(self.local.me().id)
    }

    /// The replicas to ask for a brick's total in a scan. A holder comes first, since it reads the brick anyway.
    pub fn summarisers(&self, brick: BrickId) -> Vec<Peer> {
        let mut nodes = self.routes.replicas(brick);
        let holder = self.stripes.holder(self.plan.layout().shard_of(brick));
        nodes.sort_by_key(|node| Some(node.id) != holder);
        nodes
    }

    /// Those with whom this node may share the reading of a brick. None if the job is too small.
    pub fn sharers(&self, brick: BrickId) -> Option<Sharers> {
        let priority = self.resources.output_account().priority();
        let sharers = || Sharers::new(&self.supply, self.routes.replicas(brick));
        self.local.settings.sharing.covers(priority).then(sharers)
    }

    /// The same for the tables that a brick takes. Its workers may be those of a stripe.
    pub fn takers(&self, brick: BrickId) -> Option<Sharers> {
        let (sharers, me) = (self.sharers(brick)?, self.local.me().id);
        let ids = self.stripes.nodes_of(self.plan.layout().shard_of(brick));
        if !ids.contains(&me) {
            return Some(sharers);
        }
        let nodes = self.routes.nodes().into_iter().filter(|node| ids.contains(&node.id));
        Some(Sharers::new(&self.supply, nodes.collect()))
    }

    /// Does some work on a core, ahead of the run's own bricks because other nodes wait for it.
    pub async fn compute_for_exchange<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.resources.exchange_account().compute(self.local.workers(), work).await
    }

    /// Reads all of an earlier brick from the disk, before the run shares any of it. A receipt says
    /// that a copy is sound, and rot that nobody has noticed shows only when the tiles are read.
    /// It passes over the files whose last check the run has been told to trust, and those that were
    /// written or checked since it started, which are as fresh as its own.
    pub async fn check(&self, StoredBrick { shard, entry }: StoredBrick) -> Result<()> {
        let _turn = self.resources.output_turn().await;
        let account = self.resources.output_account();
        let trusted = self.trust_checks_within.max(self.started.0.elapsed() + self.started.1);
        let checking = self.local.check_stale_files(shard, entry, trusted, account);
        let (brick, bytes) = checking.await?;
        account.add(Counter::BytesChecked, bytes);
        ensure!(!brick.is_damaged(), Unavailable, "a replica's copy is damaged");
        Ok(())
    }

    /// Shows bytes that this node has computed to the host, where a fault test may change them.
    pub fn computed(&self, what: &'static str, mut bytes: Vec<u8>) -> Bytes {
        self.local.platform.host.computed(what, &mut bytes);
        bytes.into()
    }
}

impl Author for Context {
    fn loan(&self, subject: &Subject) -> Setup {
        let shard = subject
            .brick()
            .or_else(|| self.plan.whole_column(subject))
            .map(|brick| self.plan.layout().shard_of(brick));
        let manifests = shard.into_iter().flat_map(|index| {
            // The disk of any other replica may have stalled.
            let me_first = Choice::turn(0).with_first(self.local.me().id);
            let mut lenders = self.routes.replica_set(index).choose(me_first);
            if lenders.iter().any(|it| !self.backlog.is_late(it.id)) {
                lenders.retain(|it| !self.backlog.is_late(it.id));
            }
            let loan = self.sources.loan(index, &lenders);
            loan.into_iter().map(move |(array, source)| ((array, index), source))
        });
        Setup { spec: self.sent_spec.clone(), manifests: manifests.collect() }
    }

    fn lending_turn(&self, subject: &Subject) -> BoxFuture<'_, Option<SemaphorePermit<'_>>> {
        let is_pass = matches!(subject, Subject::Partial { tree, .. } if matches!(tree.portion, Portion::Lanes { .. }));
        let is_large = !self.resources.output_account().priority().is_small();
        Box::pin(OptionFuture::from((is_pass && is_large).then(|| self.backlog.lending_turn())))
    }

    fn standstill(&self) -> BoxFuture<'_, ()> {
        Box::pin(self.progress.standstill())
    }
}
