//! Making a brick of a formula: gather its inputs, decide on a plan, and carry that plan out.

use std::sync::Arc;

use futures::future::{OptionFuture, join};
use halocline_core::{BrickId, Digest, Region, Result, ShardId};
use halocline_platform::Activity;
use halocline_store::{Inheritance, Key, Size, parity::Imprint};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{
    brick_plan::{BrickPlan, Work},
    output::{Output, ScanTotals},
    write::{form_of, write},
};
use crate::{
    Phase,
    local::{Producer, Reservation, Row},
    replicator::Copy,
    source::Slot,
    worker::{
        balance::PendingTerm,
        context::{Context, Made, Origin},
        exchange::{ColumnTurn, Exchange, HaloFetch, OwedTotal, PromisedTotal, Purpose, Ticket},
        inputs::{BrickInputs, Opened},
        plan::FormulaPlan,
        reuse::{Placed, Reuse, StoredTotals},
    },
};

/// What a brick holds among the node's other bricks.
#[derive(Default)]
struct Permits<'a> {
    column_turn: Option<ColumnTurn<'a>>,
    ticket: Option<Ticket<'a>>,
    slot: Option<Slot>,
    owed: Option<OwedTotal<'a>>,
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

    pub fn totals(&self) -> StoredTotals {
        StoredTotals::new(self.reuse.clone())
    }

    pub async fn make(&self, shard: ShardId, brick: BrickId) -> Result<Made> {
        let Context { local, plan, resources, stripes, .. } = &*self.context;
        // A rerun links most bricks and finds most totals stored. So it does not wait for the brick
        // before it in its column, and it fetches the cells of halos only if it turns out to need them.
        let (previous, owed) = (self.reuse.previous_output(brick), self.exchange.owe_total(brick));
        let preparing = Box::pin(async {
            let (permits, halos) = match previous {
                Some(_) => (Permits::default(), HaloFetch::Later),
                None => (self.take_permits(brick).await, HaloFetch::Now),
            };
            let memory = self.reserve_inputs(brick).await?;
            let total = permits.ticket.as_ref().map(|_| self.exchange.summarise_ahead(brick));
            let inputs =
                join(self.gather_inputs(brick, halos), OptionFuture::from(total)).await.0?;
            let (key, term) =
                (plan.brick_key(brick, inputs.output_key()), PendingTerm::of(&inputs));
            let lock = self.reuse.lock(key.cache_key).await;
            let deciding =
                BrickPlan::decide(&self.context, &self.reuse, shard, key, inputs, previous);
            Ok((deciding.await?, key, term, permits, (lock, memory)))
        });
        let (slot, (decided, key, term, permits, _held)) =
            stripes.enter(shard.index, preparing).await?;
        let permits = Permits { slot, owed, ..permits };
        let ((placed, mut imprint), origin) = match decided {
            BrickPlan::Link(placed) => ((placed, Imprint::default()), Origin::Linked),
            BrickPlan::Partial { work, stale, kept } => {
                let purpose = Purpose::Redo(stale.clone());
                let computing = self.compute(shard, key, work, purpose, Some(*kept), permits);
                (computing.await?, Origin::Redone(stale))
            }
            BrickPlan::Full(work) => {
                let purpose = Purpose::Output(plan.cells_of(brick));
                (self.compute(shard, key, work, purpose, None, permits).await?, Origin::New)
            }
        };
        let balance = term.complete(&placed.total_hashes);
        if origin != Origin::New && stripes.of(shard.index).is_some() {
            imprint = local.read_imprint(shard, placed.entry, resources.output_account()).await?;
        }
        Ok(Made { balance, imprint, ..placed.into_made(origin) })
    }

    /// Adds a brick to a row of parity at this place. It computes all of it, unless this node has a copy.
    pub async fn fold(&self, brick: BrickId, row: &Row, place: usize) -> Result<Made> {
        let Context { plan, stripes, .. } = &*self.context;
        let preparing = Box::pin(async {
            let column_turn = self.exchange.column_turn(brick).await;
            Ok((self.prepare_to_fold(brick, HaloFetch::Now).await?, column_turn))
        });
        let (_slot, ((work, key, term, _memory), column_turn)) =
            stripes.enter(plan.layout().shard_of(brick), preparing).await?;
        let (tiles, origin): (Box<dyn Producer>, _) = match self.reuse.open(key).await {
            Some(copy) => (Box::new(Copy::new(copy, None)), Origin::Linked),
            None => {
                let purpose = Purpose::Output(plan.cells_of(brick));
                let scans = column_turn.as_ref().map_or(&[][..], ColumnTurn::scans);
                let (output, promised) = self.launch(work, purpose, None, scans).await?;
                if let Some(column_turn) = column_turn {
                    self.exchange.hand_on(column_turn, promised);
                }
                (Box::new(output), Origin::New)
            }
        };
        self.fold_tiles(tiles, (key, term, origin), (row, place)).await
    }

    /// The same for only the `stale` slabs, in a row that has the others.
    pub async fn refold(
        &self,
        brick: BrickId,
        stale: Region,
        row: &Row,
        place: usize,
    ) -> Result<Made> {
        let (work, key, term, _memory) = self.prepare_to_fold(brick, HaloFetch::Later).await?;
        let (output, _) = self.launch(work, Purpose::Redo(stale.clone()), None, &[]).await?;
        self.fold_tiles(Box::new(output), (key, term, Origin::Redone(stale)), (row, place)).await
    }

    /// Finds the keys of a brick's slabs, without reading its cells.
    pub async fn slab_keys(&self, brick: BrickId) -> Result<Vec<Digest>> {
        Ok(self.prepare_to_fold(brick, HaloFetch::Later).await?.0.slab_keys)
    }

    async fn prepare_to_fold(
        &self,
        brick: BrickId,
        halos: HaloFetch,
    ) -> Result<(Work, Key, PendingTerm, Reservation)> {
        let Context { local, plan, resources, .. } = &*self.context;
        let memory = self.reserve_folded_inputs(brick).await?;
        let inputs = self.gather_inputs(brick, halos).await?;
        let (key, term) = (plan.brick_key(brick, inputs.output_key()), PendingTerm::of(&inputs));
        let opened = Opened::new(inputs, &self.context, resources.output_account()).await?;
        Ok((local.workers().io(|| Work::of(opened)).await, key, term, memory))
    }

    async fn fold_tiles(
        &self,
        tiles: Box<dyn Producer>,
        (key, term, origin): (Key, PendingTerm, Origin),
        (row, place): (&Row, usize),
    ) -> Result<Made> {
        let _phase = self.context.progress.enter(key.brick, Phase::Computing);
        let form = form_of(&self.context, key.brick);
        let folded = row.fold((place, key), (form.dtype, form.tiling), tiles).await?;
        let (balance, imprint) = (term.complete(&folded.total_hashes), folded.imprint);
        Ok(Made { balance, imprint, ..Made::new(folded.entry, Size::linked(0), origin) })
    }

    /// Finds a brick's key, and what its carries add to the balance, without reading its cells.
    pub async fn identify(&self, brick: BrickId) -> Result<(Key, PendingTerm)> {
        let _memory = self.reserve_folded_inputs(brick).await?;
        let inputs = self.gather_inputs(brick, HaloFetch::Later).await?;
        Ok((self.context.plan.brick_key(brick, inputs.output_key()), PendingTerm::of(&inputs)))
    }

    async fn reserve_folded_inputs(&self, brick: BrickId) -> Result<Reservation> {
        let bytes = self.exchange.input_bytes(brick, &[self.plan.root()]).await;
        let share = self.context.resources.output_account().share;
        self.context.local.memory.folded_inputs.reserve_share(share, bytes).await
    }

    async fn reserve_inputs(&self, brick: BrickId) -> Result<Reservation> {
        let resources = &self.context.resources;
        let _waiting = resources.output_account().lap(Activity::Reserve);
        resources.reserve_inputs(self.exchange.input_bytes(brick, &[self.plan.root()]).await).await
    }

    async fn take_permits(&self, brick: BrickId) -> Permits<'_> {
        let column_turn = self.exchange.column_turn(brick).await;
        let shard = self.plan.layout().shard_of(brick);
        // The workers of a striped shard keep to their own order, and not to the queue's. A borrowed
        // brick would hold the queue up.
        if self.context.stripes.of(shard).is_some() || self.context.borrows(shard) {
            return Permits { column_turn, ..Permits::default() };
        }
        let ticket = tokio::select! {
            biased;
            () = self.context.standings.followed(shard) => None,
            ticket = self.exchange.ticket(brick) => ticket,
        };
        Permits { column_turn, ticket, ..Permits::default() }
    }

    /// Waits for whatever the brick needs from other nodes.
    async fn gather_inputs(&self, brick: BrickId, halos: HaloFetch) -> Result<BrickInputs> {
        let progress = &self.context.progress;
        let (asked, _phase) = (Instant::now(), progress.enter(brick, Phase::Exchanging));
        let inputs = self.exchange.inputs(brick, &[self.plan.root()], halos).await?;
        progress.note_wait(asked.elapsed());
        Ok(inputs)
    }

    /// Prepares the pass, and the totals that it owes for these `scans`.
    async fn launch(
        &self,
        Work { mut opened, slab_keys }: Work,
        purpose: Purpose,
        kept: Option<Inheritance>,
        scans: &[usize],
    ) -> Result<(Output, Vec<PromisedTotal>)> {
        let Context { local, plan, stripes, supply, .. } = &*self.context;
        let sharers = stripes.sharers(plan.layout().shard_of(opened.inputs.brick()), supply);
        if let (Some(sharers), Purpose::Output(_)) = (sharers, &purpose) {
            opened.bricks.values_mut().for_each(|brick| brick.read_with(sharers.clone()));
        }
        let cells_made = self.context.work.counter(opened.inputs.brick());
        let mut totals = ScanTotals::of(&opened.inputs);
        let promised =
            scans.iter().filter_map(|&scan| totals.promise(&opened.inputs, scan)).collect();
        let launched = self.exchange.launch(opened, purpose).await?;
        let output = Output::new(launched, totals, slab_keys, kept, local.platform.host.clone());
        Ok((output.counting(cells_made), promised))
    }

    /// Runs the pass, and writes its tiles beside any that are `kept`. If the shard is in a stripe, it
    /// finds their imprint.
    async fn compute(
        &self,
        shard: ShardId,
        key: Key,
        work: Work,
        purpose: Purpose,
        kept: Option<Inheritance>,
        Permits { column_turn, ticket, slot, owed }: Permits<'_>,
    ) -> Result<(Placed, Imprint)> {
        let Context { resources, progress, standings, stripes, .. } = &*self.context;
        let handed_on = column_turn.iter().flat_map(ColumnTurn::scans).copied();
        let scans = Vec::from_iter(handed_on.chain(owed.as_ref().map(OwedTotal::scan)));
        let (output, promised) = self.launch(work, purpose, kept, &scans).await?;

        let _working = ticket.as_ref().map(Ticket::start_work);
        let turn = match self.context.borrows(shard.index) {
            true => resources.borrowed_turn().await,
            false => resources.brick_turn(key.brick, standings.followed(shard.index)).await,
        };
        match column_turn {
            Some(column_turn) => self.exchange.hand_on(column_turn, promised),
            None => self.exchange.offer(key.brick, &promised),
        }
        drop(owed);
        let _phase = progress.enter(key.brick, Phase::Computing);
        let imprint = stripes.of(shard.index).map(|_| Arc::<Mutex<Imprint>>::default());
        let output = output.imprinting(key, imprint.clone()).in_slot(slot);
        let placed = write(&self.context, shard, key, output, turn).await?;
        Ok((placed, imprint.map(|imprint| *imprint.lock()).unwrap_or_default()))
    }
}
