//! One attempt at one stage of a job, on one node: it takes tasks, and reports what came of them.

use std::{
    collections::BTreeMap,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::FutureExt;
use halocline_catalog::Located;
use halocline_core::{BrickId, Counters, Digest, Result, ShardId, error, panics};
use halocline_store::Manifest;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, OnceCell},
    task::unconstrained,
    time::timeout,
};
use tokio_util::sync::CancellationToken;

use super::{
    context::{Context, Made},
    keep::keep,
    makers::{Maker, Services, collect_upload, copy_shard},
    receipts::Receipts,
    shard::{Shortfall, seal},
};
use crate::{
    Phase,
    local::Lag,
    source::{Lockstep, Supply},
    timeouts,
    wire::{
        Folded, GetStretch, Load, Loan, Need, Outline, Outlook, Report, RunId, Sealed, Setup,
        ShardTask, Spec, Standing, StripePlan, TaskNumber, TaskState,
    },
};

pub struct Run {
    context: Arc<Context>,
    maker: Maker,
    receipts: Receipts,
    /// The output's bricks in each shard that this node stores, listed when first needed.
    own_bricks: OnceCell<BTreeMap<u32, Vec<BrickId>>>,
    /// By shard, what stops its latest task.
    brakes: Mutex<BTreeMap<u32, CancellationToken>>,
    /// Notified by each assignment, which renews the run's lease.
    assigned: Notify,
    /// Whether a coordinator has sent its setup. A spare witness has only what authors have lent it.
    is_set_up: AtomicBool,
}

impl Run {
    /// `most_left` gives the most [bytes](Self::bytes_left) that another run has left on this node.
    pub fn new(
        services: &Services,
        id: RunId,
        sent_spec: Bytes,
        most_left: impl FnOnce() -> u64,
    ) -> Result<Self> {
        let mut spec = Spec::decode(&sent_spec)?;
        let placement = std::mem::take(&mut spec.placement);
        let local = services.local.clone();
        let context = Arc::new(Context::new(local, id, (&spec, sent_spec), placement, most_left));
        Ok(Self {
            maker: Maker::new(services, context.clone(), spec)?,
            receipts: Receipts::new(),
            context,
            own_bricks: OnceCell::new(),
            brakes: Mutex::default(),
            assigned: Notify::new(),
            is_set_up: false.into(),
        })
    }

    pub fn bytes_left(&self) -> u64 {
        self.context.bytes_left()
    }

    pub fn is_large(&self) -> bool {
        !self.context.resources.output_account().priority().is_small()
    }

    pub fn maker(&self) -> &Maker {
        &self.maker
    }

    /// Takes over what a newer setup of the same run says about where shards are.
    pub fn take_routes_of(&self, newer: &Setup) -> Result<()> {
        self.context.routes.replace_with(postcard::from_bytes(&newer.spec)?);
        Ok(())
    }

    /// See [`Spec::finished`].
    pub fn finished_stages(&self) -> Result<Vec<Located>> {
        Ok(postcard::from_bytes::<Spec>(&self.context.sent_spec)?.finished)
    }

    pub fn add_sources(&self, setup: Setup) {
        self.context.sources.add(setup.manifests);
    }

    pub fn note_set_up(&self) {
        self.is_set_up.store(true, SeqCst);
    }

    pub fn is_set_up(&self) -> bool {
        self.is_set_up.load(SeqCst)
    }

    /// Waits for a witness's work. That renews the lease of a run which no coordinator knows of.
    pub async fn outlive<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        while !self.is_set_up() {
            self.assigned.notify_one();
            if let Ok(done) = timeout(timeouts::RUN_LEASE / 2, &mut work).await {
                return done;
            }
        }
        work.await
    }

    pub fn take_outlook(&self, outlook: &Outlook) {
        let Outlook { slow, stalled, late, unkept, still_for, lost, has_substitutes, patience } =
            outlook;
        self.context.supply.note_substitutes(*has_substitutes);
        patience.inspect(|&it| self.context.stripes.set_patience(it));
        self.maker.exchange().iter().for_each(|exchange| exchange.note_lost(lost));
        unkept
            .iter()
            .filter_map(|&shard| self.context.stripes.held(shard))
            .for_each(Lockstep::dismiss_keepers);
        for (nodes, lag) in [(stalled, Lag::Stalled), (slow, Lag::Slow)] {
            nodes.iter().for_each(|&node| self.context.local.peers.note_lag(node, lag));
        }
        self.context.backlog.note_late(late);
        self.context.progress.note_still_for(*still_for);
    }

    /// Starts each task that is new, or must be done again, and stops those that have lost.
    pub fn assign(
        self: &Arc<Self>,
        tasks: BTreeMap<u32, (TaskNumber, ShardTask)>,
        standings: BTreeMap<u32, Standing>,
    ) {
        self.assigned.notify_one();
        self.context.standings.update(standings);
        // The lock keeps a stop from overtaking the task that it is meant for.
        let (mut brakes, mut stripes) = (self.brakes.lock(), BTreeMap::<_, Vec<_>>::new());
        for (shard, task) in self.context.progress.accept(tasks) {
            match task {
                ShardTask::Stop => brakes.remove(&shard).iter().for_each(CancellationToken::cancel),
                ShardTask::Fold(loan) => {
                    let stripe = self.context.stripes.of(shard).map(|plan| plan.stripe.number);
                    stripes.entry(stripe).or_default().push((shard, loan));
                }
                task => {
                    let brake = CancellationToken::new();
                    brakes.insert(shard, brake.clone());
                    let work =
                        self.clone().perform(self.context.id.stage.shard(shard), task, brake);
                    tokio::spawn(self.context.stop.clone().run_until_cancelled_owned(work));
                }
            }
        }
        for members in stripes.into_values() {
            let brake = CancellationToken::new();
            brakes.extend(members.iter().map(|&(shard, _)| (shard, brake.clone())));
            let keeping = self.clone().perform_together(members, brake);
            tokio::spawn(self.context.stop.clone().run_until_cancelled_owned(keeping));
        }
    }

    /// Stops the tasks that are under way. It goes on serving other nodes.
    pub fn stop_tasks(&self) {
        self.brakes.lock().values().for_each(CancellationToken::cancel);
    }

    /// Folds a stripe's members. Their tasks succeed, fail or stop as one.
    async fn perform_together(
        self: Arc<Self>,
        members: Vec<(u32, Loan)>,
        brake: CancellationToken,
    ) {
        let (progress, mut indices) = (&self.context.progress, Vec::new());
        for (index, loan) in members {
            self.maker.take_loan(index, loan);
            indices.push(index);
        }
        let keeping = panics::contain(self.keep_stripe(&indices)).map(Result::flatten);
        let state = match brake.run_until_cancelled(keeping).await {
            Some(Ok(found)) => {
                for (index, (vote, folded)) in indices.into_iter().zip(found) {
                    progress.note_vote(index, vote);
                    progress.end_task(index, TaskState::Folded(folded));
                }
                return;
            }
            Some(Err(error)) => TaskState::Failed { error, unfinished: Vec::new() },
            None => TaskState::Stopped,
        };
        indices.into_iter().for_each(|index| progress.end_task(index, state.clone()));
    }

    async fn keep_stripe(&self, members: &[u32]) -> Result<Vec<(Outline, Folded)>> {
        let plan = self.context.stripes.of(members[0]).filter(|it| it.stripe.members == members);
        let plan = plan.ok_or_else(|| error!(Unavailable, "a stripe has given way to copies"))?;
        let _tries = Vec::from_iter(members.iter().map(|&it| self.context.work.begin(it, false)));
        let wanted = members.to_vec();
        let mut bricks = self.list_bricks(move |_, index| wanted.contains(&index)).await;
        for (&index, bricks) in &mut bricks {
            self.maker.order(bricks, plan.slots);
            self.context.work.note_bricks(index, bricks);
        }
        keep(&self.context, &self.maker, plan, bricks.into_values().collect()).await
    }

    pub fn supply(&self) -> &Supply {
        &self.context.supply
    }

    pub async fn give_stretch(&self, call: GetStretch) -> Result<Vec<Bytes>> {
        let Context { supply, resources, .. } = &*self.context;
        let account = match call.is_awaited {
            true => resources.exchange_account(),
            false => resources.output_account(),
        };
        let lockstep = self
            .context
            .stripes
            .held(call.stretch.shard.index)
            .filter(|_| call.need == Need::InStep);
        supply.give(call, lockstep, account).await
    }

    /// The manifest of a shard that this node feeds to keepers, if it has been read.
    pub fn fed_manifest(&self, shard: ShardId, hash: Digest) -> Option<Manifest> {
        self.context
            .stripes
            .held(shard.index)
            .and_then(|_| self.context.sources.known_manifest(shard, hash))
    }

    async fn perform(self: Arc<Self>, shard: ShardId, task: ShardTask, brake: CancellationToken) {
        let Context { local, resources, progress, .. } = &*self.context;
        let _window = local.workers().window_for(resources.output_account().priority());
        let is_borrowed = self.context.borrows(shard.index);
        let make =
            || self.context.standings.in_turn(shard.index, is_borrowed, || self.make_shard(shard));
        let sealing = async {
            let sealed = match task {
                ShardTask::Compute | ShardTask::Generate => make().await,
                ShardTask::Borrow(loan) => {
                    self.maker.take_loan(shard.index, loan);
                    make().await
                }
                ShardTask::Fold(_) | ShardTask::Stop => unreachable!("it makes no shard"),
                ShardTask::Gather(manifest) => {
                    collect_upload(&self.context, shard, &manifest).await
                }
                ShardTask::Copy { sealed, from } => {
                    copy_shard(&self.context, shard, sealed, &from).await
                }
            };
            local.platform.host.reached("shard.before_receipt");
            sealed
        };
        let sealing = panics::contain(sealing).map(|it| it.unwrap_or_else(|bug| Err(bug.into())));
        let state = match brake.run_until_cancelled(sealing).await {
            Some(Ok(sealed)) => TaskState::Sealed(sealed),
            Some(Err(Shortfall { error, unfinished })) => TaskState::Failed { error, unfinished },
            None => TaskState::Stopped,
        };
        progress.end_task(shard.index, state);
    }

    async fn make_shard(&self, shard: ShardId) -> Result<Sealed, Shortfall> {
        let _trying = self.context.work.begin(shard.index, self.context.borrows(shard.index));
        let is_own = |context: &Context, index| context.routes.is_stored_here(index);
        let own = self.own_bricks.get_or_init(|| self.list_bricks(is_own)).await;
        let mut bricks = match own.get(&shard.index) {
            Some(bricks) => bricks.clone(),
            // This node is a substitute, or has become one of the replicas since the run began.
            None => {
                let listed = self.list_bricks(move |_, index| index == shard.index).await;
                listed.into_values().flatten().collect()
            }
        };
        self.context.work.note_bricks(shard.index, &bricks);
        self.maker.choose_disk(shard, &bricks);
        let held = self.context.stripes.held(shard.index).and(self.context.stripes.of(shard.index));
        let slots = held.map_or(self.context.local.workers().cores() + 3, |plan| plan.slots);
        let at_once = held.map_or(slots, StripePlan::bricks_at_once);
        self.maker.order(&mut bricks, slots);
        self.context.resources.line_up(shard.index, &bricks);
        self.maker.take_up(shard, &bricks).await;
        let starts = &tokio::sync::Mutex::new(());
        let make = |brick| self.make_brick(shard, brick, starts).boxed();
        let check = self.maker.reuse().logbook.check(shard).boxed();
        let sealed = seal(&self.context, shard, bricks, at_once, make, check).await?;
        self.context.progress.note_vote(shard.index, sealed.outline());
        Ok(sealed)
    }

    /// A shard's bricks take turns at `starts`, since each may hand its totals to the next.
    async fn make_brick(
        &self,
        shard: ShardId,
        brick: BrickId,
        starts: &tokio::sync::Mutex<()>,
    ) -> Result<Made> {
        let Context { local, id, standings, .. } = &*self.context;
        let start = unconstrained(starts.lock()).await;
        standings.follow(&local.peers, *id, shard.index, brick).await;
        drop(start);
        self.maker.make(shard, brick).await.inspect(|_| standings.note_made())
    }

    /// Answers [`HasMade`](crate::wire::HasMade).
    pub async fn has_made(&self, brick: BrickId) -> bool {
        let Context { plan, progress, standings, .. } = &*self.context;
        let is_made = || progress.has_made(brick);
        standings.lead(plan.layout().shard_of(brick), is_made).await
    }

    async fn list_bricks(
        &self,
        is_wanted: impl Fn(&Context, u32) -> bool + Send + 'static,
    ) -> BTreeMap<u32, Vec<BrickId>> {
        let context = self.context.clone();
        let list = move || context.plan.bricks_by_shard(|shard| is_wanted(&context, shard));
        self.context.compute_for_exchange(list).await
    }

    /// Waits up to `hold` until there is news and nothing left to do, so that receipts travel together.
    pub async fn report(&self, seen: Option<u64>, hold: Duration) -> Report {
        let Context { local, progress, resources, .. } = &*self.context;
        progress.wait_for_news(seen, hold).await;
        self.receipts.check(&self.context).await;
        let is_long = progress.age() > timeouts::REPORT_HOLD;
        let flows = if is_long { local.peers.flows() } else { Vec::new() };
        // Taken after the revision that it will be seen under, so that none is missed.
        let (report, reuses) = (progress.report(), progress.reuses_since(seen));
        let (shards, making_time, borrowing_time) = self.context.work.read();
        let load = Load { making_time, borrowing_time, ..report.load };
        let backlog = self.context.backlog.passes();
        Report {
            counts: resources.counts(),
            backlog,
            flows,
            reuses,
            progress: shards,
            load,
            ..report
        }
    }

    /// See [`Report::phases`].
    pub fn phases(&self, report: &Report) -> Vec<(u16, Phase)> {
        self.context.progress.phases(&self.context.plan, report)
    }

    /// The costs of work for other nodes since this was last called. They go back with a reply.
    pub fn take_exchange_counts(&self) -> Counters {
        self.context.resources.exchange_account().take()
    }

    /// Whether it is still writing.
    pub fn may_leave_files(&self) -> bool {
        self.context.progress.is_busy()
    }

    /// Returns once no coordinator has asked about this run for as long as its lease.
    pub async fn lease_lapses(&self) {
        while timeout(timeouts::RUN_LEASE, self.assigned.notified()).await.is_ok() {}
    }

    /// Does some work, unless the run is stopped first.
    pub async fn until_stopped<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        self.context.stop.run_until_cancelled(work).await
    }

    /// Cancels all its work, and adds its costs to the node's.
    pub fn stop(&self) {
        let Context { stop, local, resources, .. } = &*self.context;
        stop.cancel();
        local.lifetime.merge(&resources.output_account().counts());
    }
}
