//! Making a brick of a formula: gather its inputs, decide on a plan, and carry that plan out.

use std::sync::Arc;

use futures::future::{OptionFuture, join};
use halocline_core::{BrickId, Result, ShardId};
use halocline_platform::Activity;
use halocline_store::{Inheritance, Key};
use tokio::time::Instant;

use super::{
    brick_plan::{BrickPlan, Work},
    output::{Output, ScanTotals},
    write::write,
};
use crate::{
    Phase,
    worker::{
        balance::PendingTerm,
        context::{Context, Made, Origin},
        exchange::{ColumnTurn, Exchange, HaloFetch, Purpose, Ticket},
        inputs::BrickInputs,
        plan::FormulaPlan,
        reuse::{Placed, Reuse},
    },
};

/// What a brick holds among the node's other bricks.
#[derive(Default)]
struct Place<'a> {
    column_turn: Option<ColumnTurn<'a>>,
    ticket: Option<Ticket<'a>>,
}

pub struct FormulaMaker {
    context: Arc<Context>,
    plan: Arc<FormulaPlan>,
    reuse: Arc<Reuse>,
    exchange: Arc<Exchange>,
}

impl FormulaMaker {
    pub fn new(
        context: Arc<Context>,
        plan: Arc<FormulaPlan>,
        reuse: Arc<Reuse>,
        exchange: Exchange,
    ) -> Self {
        Self { context, plan, reuse, exchange: Arc::new(exchange) }
    }

    pub fn exchange(&self) -> &Arc<Exchange> {
        &self.exchange
    }

    pub async fn make(&self, shard: ShardId, brick: BrickId) -> Result<Made> {
        let Context { plan, resources, .. } = &*self.context;
        // A rerun links most bricks and finds most totals stored. So it does not wait for the brick
        // before it in its column, and it fetches the cells of halos only if it turns out to need them.
        let previous = self.reuse.previous_output(brick);
        let (place, halos) = match previous {
            Some(_) => (Place::default(), HaloFetch::Later),
            None => (self.take_place(brick).await, HaloFetch::Now),
        };

        let waiting = resources.output_account().lap(Activity::Reserve);
        let bytes = self.exchange.input_bytes(brick, &[self.plan.root()]);
        let _memory = resources.reserve_inputs(bytes).await;
        drop(waiting);
        let total = place.ticket.as_ref().map(|_| self.exchange.summarise_ahead(brick));
        let inputs = join(self.gather_inputs(brick, halos), OptionFuture::from(total)).await.0?;
        let (key, term) = (plan.brick_key(brick, inputs.output_key()), PendingTerm::of(&inputs));

        let _lock = self.reuse.lock(key.cache_key).await;
        let deciding = BrickPlan::decide(&self.context, &self.reuse, shard, key, inputs, previous);
        let (placed, origin) = match deciding.await? {
            BrickPlan::Link(placed) => (placed, Origin::Linked),
            BrickPlan::Partial { work, stale, kept } => {
                let purpose = Purpose::Redo(stale.clone());
                let computing = self.compute(shard, key, work, purpose, Some(*kept), place);
                (computing.await?, Origin::Redone(stale))
            }
            BrickPlan::Full(work) => {
                let purpose = Purpose::Output(plan.cells_of(brick));
                (self.compute(shard, key, work, purpose, None, place).await?, Origin::New)
            }
        };
        let balance = term.complete(&placed.total_hashes);
        Ok(Made { balance, ..placed.into_made(origin) })
    }

    async fn take_place(&self, brick: BrickId) -> Place<'_> {
        let column_turn = self.exchange.column_turn(brick).await;
        Place { column_turn, ticket: self.exchange.ticket(brick).await }
    }

    /// Waits for whatever the brick needs from other nodes.
    async fn gather_inputs(&self, brick: BrickId, halos: HaloFetch) -> Result<BrickInputs> {
        let progress = &self.context.progress;
        let (asked, _phase) = (Instant::now(), progress.enter(brick, Phase::Exchanging));
        let inputs = self.exchange.inputs(brick, &[self.plan.root()], halos).await?;
        progress.note_wait(asked.elapsed());
        Ok(inputs)
    }

    /// Runs the pass, and writes its tiles beside any that are `kept`.
    async fn compute(
        &self,
        shard: ShardId,
        key: Key,
        Work { opened, slab_keys }: Work,
        purpose: Purpose,
        kept: Option<Inheritance>,
        Place { column_turn, ticket }: Place<'_>,
    ) -> Result<Placed> {
        let Context { local, resources, progress, .. } = &*self.context;
        let mut totals = ScanTotals::of(&opened.inputs);
        let scans = column_turn.iter().flat_map(ColumnTurn::scans);
        let promised = scans.filter_map(|&scan| totals.promise(&opened.inputs, scan)).collect();
        let launched = self.exchange.launch(opened, purpose).await?;

        let _working = ticket.as_ref().map(Ticket::start_work);
        let turn = resources.brick_turn(key.brick).await;
        if let Some(column_turn) = column_turn {
            self.exchange.hand_on(column_turn, promised);
        }
        let _phase = progress.enter(key.brick, Phase::Computing);
        let output = Output::new(launched, totals, slab_keys, kept, local.platform.host.clone());
        write(&self.context, shard, key, output, turn).await
    }
}
