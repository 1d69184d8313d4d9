//! All that a brick of a formula needs of other bricks: asking for it, and answering those who ask.
//!
//! | | [Scan](scans) | [Stencil](stencils) | [Reduction](reductions) |
//! |---|---|---|---|
//! | One replica *summarises* a brick, when first asked | its total | its boundary | its total |
//! | Nodes exchange | totals up the [`tree`], carries down | halos | totals up the tree |
//! | Every replica makes its output from | the carry | the halos | the results |
//!
//! There are no barriers. A brick asks for what it needs, and is made as soon as that has come.
//! A halo that is one cell wide comes from the brick's stored [rim](rims), and takes no reading.
//! A replica that stores whole columns along time makes their carries itself ([`local_carries`]).
//! In any other large scan, a [`queue`] lets a brick's total and its output share one reading.
//! A reduction's bricks are read while their seeds are awaited, and once for all jobs ([`loads`]).
//! A stripe's holders can often do without those passes ([`held_totals`]).
//!
//! The exchange is recursive, because a summary is a pass too: the boundary of a smoothed fill needs
//! that fill's carry. So [`Exchange::inputs`], [`launch`], the tree and the three kinds of operator
//! call each other. Each call goes to a lower operator or a smaller subtree, so it always ends.
//! The other modules here do not know of [`Exchange`].

mod answers;
mod boundary;
mod breadth;
mod checkpoints;
mod estimate;
mod failures;
mod held_totals;
mod launch;
mod loads;
mod local_carries;
mod losses;
mod margins;
mod memo;
mod overflow;
mod partials;
mod portions;
mod queue;
mod reductions;
mod rims;
mod scans;
mod stencils;
mod summaries;
mod tables;
mod terms;
mod tree;

use std::sync::Arc;

use futures::future::try_join_all;
use halocline_core::{Action, BrickId, Digest, Operator, Region, Result, ensure, error};
use parking_lot::Mutex;

pub use self::{
    answers::AnswerMemo,
    held_totals::OwedTotal,
    launch::{Launched, Purpose},
    loads::Loads,
    local_carries::{ColumnTurn, PromisedTotal},
    memo::{Memo, Until, Weigh},
    queue::Ticket,
    summaries::pass_bytes,
};
use self::{
    answers::Answers,
    held_totals::HeldTotals,
    local_carries::LocalCarries,
    losses::Losses,
    overflow::Overflow,
    queue::BrickQueue,
    reductions::ReduceOperator,
    rims::{ArrayRims, RimId},
    scans::ScanOperator,
    stencils::StencilOperator,
    tables::Tables,
    tree::ColumnTree,
};
use super::{
    context::Context,
    inputs::{BrickInputs, Opened, Supplied},
    plan::FormulaPlan,
    reuse::{Reuse, StoredTotals},
};
use crate::{
    crosscheck::{CrossCheck, Role},
    local::Reservation,
    wire::{
        GetHalo, GetPartial, HaloReply, HaloTimes, LostShards, PackedPartial, Subject, Term, Tree,
    },
};

/// One run's exchange.
pub struct Exchange {
    context: Arc<Context>,
    plan: Arc<FormulaPlan>,
    reuse: Arc<Reuse>,
    totals: StoredTotals,
    crosscheck: CrossCheck,
    answers: Answers,
    loads: Arc<Loads>,
    failures: failures::Failures,
    losses: Mutex<Option<Arc<Losses>>>,
    overflow: Overflow,
    tables: Tables,
    local_carries: Option<LocalCarries>,
    queue: Option<BrickQueue>,
    held_totals: Option<HeldTotals>,
}

/// When the cells of a brick's halos, and of its carries along time, are fetched. Their hashes always come at once.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum HaloFetch {
    /// With the fingerprints, which saves a round trip if the whole brick will be computed.
    Now,
    /// When a pass starts, and only for the times that it needs.
    Later,
}

impl Exchange {
    pub fn new(
        context: Arc<Context>,
        plan: Arc<FormulaPlan>,
        reuse: Arc<Reuse>,
        crosscheck: CrossCheck,
        (memo, loads): (Arc<AnswerMemo>, Arc<Loads>),
    ) -> Self {
        let answers = Answers::new(context.clone(), memo);
        let tables = Tables::new(context.clone(), plan.clone(), answers.clone());
        let local_carries = LocalCarries::of(&context, &plan);
        let queue = BrickQueue::of(&context, &plan).filter(|_| local_carries.is_none());
        Self {
            held_totals: queue.as_ref().and_then(|queue| HeldTotals::of(&context, &plan, queue)),
            queue,
            tables,
            local_carries,
            failures: Default::default(),
            losses: Mutex::default(),
            overflow: Overflow::new(context.clone()),
            totals: StoredTotals::new(reuse.clone()),
            context,
            plan,
            reuse,
            crosscheck,
            answers,
            loads,
        }
    }

    /// Takes the coordinator's word on which shards are lost.
    pub fn note_lost(&self, shards: &LostShards) {
        let mut losses = self.losses.lock();
        losses.take_if(|known| known.shards != *shards);
        if !shards.is_empty() {
            losses.get_or_insert_with(|| Losses::new(self.plan.clone(), shards.clone()).into());
        }
    }

    async fn ensure_not_lost(&self, brick: BrickId, goals: &[usize]) -> Result<()> {
        let Some(losses) = self.losses.lock().clone() else { return Ok(()) };
        let goals = goals.to_vec();
        let finding = self.context.compute_for_exchange(move || losses.prevent(brick, &goals));
        ensure!(!Box::pin(finding).await, Unavailable, "no live node has some of the job's cells");
        Ok(())
    }

    /// Waits for all that a pass over a brick needs, if it is to make the operators `goals`.
    pub async fn inputs(
        self: &Arc<Self>,
        brick: BrickId,
        goals: &[usize],
        halos: HaloFetch,
    ) -> Result<BrickInputs> {
        self.ensure_not_lost(brick, goals).await?;
        let supply = |operator: usize| async move {
            let cells = self.plan.cells_made(operator, brick)?;
            let supplied = self.supply(operator, brick, &cells, halos).await?;
            Result::<_>::Ok((operator, cells, supplied))
        };
        let operators = self.plan.formula().in_pass(goals);
        let mut inputs = BrickInputs::new(self.plan.clone(), brick);
        for (operator, cells, supplied) in try_join_all(operators.into_iter().map(supply)).await? {
            inputs.add(operator, cells, supplied);
        }
        Ok(inputs)
    }

    async fn supply(
        self: &Arc<Self>,
        operator: usize,
        brick: BrickId,
        cells: &Region,
        halos: HaloFetch,
    ) -> Result<Supplied> {
        Ok(match &self.plan.operator(operator).action {
            Action::Read(array) => {
                let sources = &self.context.sources;
                Supplied::Stored(sources.find(&*sources.manifest(*array, brick)?, brick).await?)
            }
            Action::Gather(gather) => {
                Supplied::Deferred(self.tables.hashes(operator, gather, cells).await?)
            }
            Action::Cascade(_) => Supplied::Deferred(vec![
                Box::pin(self.tables.hash_of_frames(operator, brick)).await?,
            ]),
            Action::Map(_)
            | Action::Chain(_)
            | Action::Run(_)
            | Action::Lines(_)
            | Action::Blocks(_)
            | Action::Product(_) => Supplied::Nothing,
            Action::Scan(_) | Action::Recur(_) => {
                Supplied::Carry(ScanOperator::new(self, operator).carry(brick, halos).await?)
            }
            Action::Stencil(_) => {
                let times = match halos {
                    HaloFetch::Now => HaloTimes::All,
                    HaloFetch::Later => HaloTimes::None,
                };
                Supplied::Halos(
                    StencilOperator::new(self, operator)?.halos(brick, cells, times).await?,
                )
            }
            Action::Reduce(_) => {
                Supplied::Deferred(ReduceOperator::new(self, operator).hashes(brick, cells).await?)
            }
        })
    }

    /// The inputs of the pass that summarises a brick for an operator.
    async fn summary_inputs(
        self: &Arc<Self>,
        operator: usize,
        brick: BrickId,
        halos: HaloFetch,
    ) -> Result<BrickInputs> {
        // In a rerun the summary is likely to be stored, or to be needed for a few slabs only.
        let is_rerun = self.reuse.previous_output(brick).is_some();
        let halos = if is_rerun { HaloFetch::Later } else { halos };
        self.inputs(brick, &self.plan.operator(operator).inputs, halos).await
    }

    /// About the memory that the inputs of a pass take, with its schedule.
    pub async fn input_bytes(&self, brick: BrickId, goals: &[usize]) -> u64 {
        let (plan, tables, goals) = (self.plan.clone(), self.tables.clone(), goals.to_vec());
        let totals = self.context.local.memory.totals_bytes;
        let estimate = move || estimate::input_bytes(&plan, &tables, totals, brick, &goals);
        self.tables.search(estimate).await
    }

    /// Waits for room for the inputs of one summary.
    async fn reserve_summary(
        &self,
        operator: usize,
        brick: BrickId,
        role: Role,
    ) -> Result<Reservation> {
        let bytes = self.input_bytes(brick, &self.plan.operator(operator).inputs).await;
        self.context.resources.reserve_summary(self.plan.depth(operator), bytes, role).await
    }

    /// Orders a shard's bricks to suit its carries, if `at_once` are made at a time.
    pub fn order(&self, bricks: &mut [BrickId], at_once: usize) {
        if let Some(local_carries) = &self.local_carries {
            local_carries.order(bricks, at_once);
        } else if let Some(queue) = &self.queue {
            bricks.sort_by_key(|&brick| queue.rank(brick));
        }
    }

    /// Waits until a brick is at the head of this node's queue and is loaded, if the run has one.
    pub async fn ticket<'a>(self: &'a Arc<Self>, brick: BrickId) -> Option<Ticket<'a>> {
        let queue = self.queue.as_ref()?;
        let has_part = |scan| ScanOperator::new(self, scan).part_in_total(brick).is_some();
        let is_summarised = queue.scans().any(has_part);
        queue.join(brick, is_summarised).await
    }

    /// Makes those totals of a queued brick that this node will be asked for. After the output, they
    /// would take another reading.
    pub async fn summarise_ahead(self: &Arc<Self>, brick: BrickId) {
        for scan in Vec::from_iter(self.queue.iter().flat_map(BrickQueue::scans)) {
            ScanOperator::new(self, scan).summarise_ahead(brick).await;
        }
    }

    /// Opens the inputs of a summary, once the [`queue`] has loaded them if it is about to. Keep the
    /// second result until the pass has ended.
    async fn open_in_turn(&self, inputs: BrickInputs) -> Result<(Opened, impl Send + use<>)> {
        let overtaking = match &self.queue {
            Some(queue) => queue.wait_for(inputs.brick()).await,
            None => None,
        };
        Ok((Opened::for_summary(inputs, &self.context).await?, overtaking))
    }

    /// Waits for the brick before this one in its column, if this node makes its own carries.
    pub async fn column_turn<'a>(self: &'a Arc<Self>, brick: BrickId) -> Option<ColumnTurn<'a>> {
        let fetch = |scan| {
            Box::pin(async move {
                self.ensure_not_lost(brick, &[self.plan.root()]).await?;
                ScanOperator::new(self, scan).totals_before(brick).await
            })
        };
        self.local_carries.as_ref()?.turn(brick, fetch).await
    }

    /// Passes the totals that a brick's pass is about to find to the next brick in its column, and
    /// to any other node that asks the tree for them.
    pub fn hand_on(self: &Arc<Self>, turn: ColumnTurn, totals: Vec<PromisedTotal>) {
        self.offer(turn.brick(), &totals);
        turn.hand_on(totals);
    }

    /// The same for the tree alone.
    pub fn offer(self: &Arc<Self>, brick: BrickId, totals: &[PromisedTotal]) {
        for total in totals {
            ScanOperator::new(self, total.operator).offer(brick, total);
        }
    }

    /// Answers another node's request for a total, a carry or a reduction's results.
    pub async fn serve_partial(self: &Arc<Self>, call: GetPartial) -> Result<PackedPartial> {
        let GetPartial { tree, term, is_outline, .. } = call;
        let partial = ColumnTree::new(self, tree)?.give_out(term).await?;
        let partial = if is_outline { partial.outline() } else { partial };
        let local = &self.context.local;
        let (dtype, compress) =
            (partials::dtype(&self.plan, tree.operator, term), local.settings.compress);
        let pack = move || PackedPartial::pack(&partial, dtype, compress);
        let packed = self.context.compute_for_exchange(pack).await;
        let is_carry = matches!(term, Term::Carry(_));
        local.platform.host.reached(if is_carry {
            "carry.before_send"
        } else {
            "total.before_send"
        });
        Ok(packed)
    }

    /// Answers [`HasTotal`](crate::wire::HasTotal).
    pub fn has_total(&self, tree: Tree, brick: BrickId) -> bool {
        self.answers.has_total(tree, brick)
    }

    /// Answers a request for a halo.
    pub async fn serve_halo(self: &Arc<Self>, call: GetHalo) -> Result<HaloReply> {
        self.crosscheck.admit()?;
        if let Some(Operator { action: Action::Read(_), .. }) =
            self.plan.formula().operators.get(call.operator)
        {
            let Some(rims) = ArrayRims::of(self, call.operator) else {
                return Ok(HaloReply::default());
            };
            return Ok(rims.serve(call.brick, &call.region, call.times).await?.unwrap_or_default());
        }
        StencilOperator::new(self, call.operator)?.serve(call).await
    }

    /// Computes again what another node is about to give out, and votes on its hash.
    pub async fn witness(self: &Arc<Self>, subject: Subject) -> Result<Digest> {
        match subject {
            Subject::Partial { tree, term } => {
                let evaluating = ColumnTree::new(self, tree)?.evaluate(term, Role::Witness);
                Ok(evaluating.await?.hash)
            }
            Subject::Boundary { operator, brick, bands, times } => {
                StencilOperator::new(self, operator)?.witness(brick, bands, times).await
            }
            Subject::Rim { read, brick, times } => {
                ArrayRims::witness(self, RimId { read, brick, times }).await
            }
            Subject::Imported(_) => Err(error!(Internal, "a formula imports nothing")),
        }
    }
}
