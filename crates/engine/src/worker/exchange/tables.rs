//! Getting hold of the cells that a pass takes from an array on another grid.
//!
//! Most tables' tiles stream to the pass through the supply, in the order in which it takes them. Its
//! voters that have a copy share one reading, and so do those that lack one.
//!
//! Many bricks take the same tiles of a *repeated* table, such as a mask or a climatology. Those are
//! read from this node's disk if they are there, and are otherwise fetched once for all of its bricks.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::{FutureExt, StreamExt, TryStreamExt, future::try_join_all, stream};
use halocline_core::{
    Action, BrickId, Choice, Digest, Gather, Index, Operator, Region, Result, Stored, Table, error,
};
use halocline_pass::{Input, Pass, TableReads};
use halocline_platform::Account;
use tokio::sync::Semaphore;

use super::answers::Answers;
use crate::{
    source::{OpenBrick, Sequence, Source},
    wire::{Kept, Named, STRETCH_BYTES},
    worker::{context::Context, plan::FormulaPlan},
};

/// The bricks of a table that one pass opens at once.
const AT_ONCE: usize = 16;
/// Going through this many places takes less time than waiting for a turn on a busy core.
const FEW_PLACES: usize = 1024;
/// What a pass reserves for the tiles that are on their way from all its tables.
const ARRIVING_BYTES: u64 = 8 << 20;
/// The most for a shard in a stripe. Its keepers have a pass for every member, and more would only
/// queue at the disks and links until the suppliers seemed slow.
const ARRIVING_IN_STRIPE: u64 = 2 << 20;
/// What an open brick counts as, which bounds the files that waiting passes hold, and the most that
/// those of one gather do.
const OPEN_BYTES: [u64; 2] = [128 << 10, 32 << 20];

#[derive(Clone)]
pub struct Tables {
    context: Arc<Context>,
    plan: Arc<FormulaPlan>,
    answers: Answers,
    has_long_lists: bool,
    repeated: Arc<BTreeSet<Stored>>,
    opening_turns: Arc<Semaphore>,
}

impl Tables {
    pub fn new(context: Arc<Context>, plan: Arc<FormulaPlan>, answers: Answers) -> Self {
        let operators = &plan.formula().operators;
        let indices = operators.iter().flat_map(|it| match &it.action {
            Action::Gather(gather) => &gather.indices[..],
            _ => &[],
        });
        let places = indices.map(|index| match index {
            Index::Lookup { places, .. } => places.len(),
            _ => 0,
        });
        let has_long_lists = places.sum::<usize>() > FEW_PLACES;
        let repeated = Arc::new(operators.iter().filter_map(|it| repeats(&plan, it)).collect());
        let workers = context.local.workers();
        let opening_turns = Arc::new(Semaphore::new(workers.cores() + workers.disks()));
        Self { has_long_lists, repeated, opening_turns, context, plan, answers }
    }

    /// Whether a pass of few tiles finds in no time which of the tables' tiles it takes.
    pub fn are_quick(&self) -> bool {
        let is_small = self.context.resources.output_account().priority().is_small();
        !self.has_long_lists && (is_small || self.plan.formula().layout.is_none())
    }

    /// Does work that goes through the formula's lists of places. If they are long it takes a turn on
    /// a core, since the threads that pass messages must never be held up.
    pub async fn search<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        if self.has_long_lists { self.context.compute_for_exchange(work).await } else { work() }
    }

    /// See [`FormulaPlan::table_hash`].
    pub async fn hash(&self, operator: usize, gather: &Gather, cells: &Region) -> Result<Digest> {
        let (plan, gather, cells) = (self.plan.clone(), gather.clone(), cells.clone());
        self.search(move || plan.table_hash(operator, &gather, &cells)).await
    }

    /// What a pass holds, before it starts, for some of a gather's cells, which have this size.
    pub fn input_bytes(&self, gather: &Gather, cells: &Region, size: u64) -> u64 {
        let Table::Stored(array) = &gather.table else { return 0 };
        let Ok(Kept { layout, located, region, .. }) = self.plan.table(*array) else { return 0 };
        if !self.repeated.contains(array) {
            let bricks = layout.positions(&gather.project(cells)).cells();
            return bricks.saturating_mul(OPEN_BYTES[0]).min(OPEN_BYTES[1]);
        }
        let (taken, local) = (gather.taken(cells), &self.context.local);
        let is_elsewhere = |&brick: &BrickId| {
            !local.replicas(&located.placement, layout.shard_of(brick)).all().contains(local.me())
        };
        let fetched = |brick| {
            let part = layout.clip(brick, &taken.bounds).filter(|part| taken.meets(part))?;
            let stored = layout.tiling(&layout.clip(brick, region)?);
            Some(taken.tiles(&layout.tiling(&part)).len() as u64 * stored.largest_tile())
        };
        layout.bricks(&taken.bounds).filter(is_elsewhere).filter_map(fetched).sum::<u64>() * size
    }

    /// What a pass is told of a gather's table as it is built.
    pub fn input(&self, gather: &Gather) -> Result<Input> {
        let Table::Stored(array) = gather.table else { return Ok(Input::Nothing) };
        self.plan.table(array).map(|it| Input::Table(it.layout.clone(), it.region.clone()))
    }

    /// Opens all that a pass over the brick `taker` will read of its tables.
    pub async fn supply(&self, mut pass: Pass, taker: BrickId, account: &Account) -> Result<Pass> {
        let is_in_stripe = self.context.stripes.of(self.plan.layout().shard_of(taker)).is_some();
        let all = if is_in_stripe { ARRIVING_IN_STRIPE } else { ARRIVING_BYTES };
        let arriving = (all / pass.table_reads().count().max(1) as u64).max(STRETCH_BYTES);
        let source = |(array, reads): (Stored, &TableReads)| {
            let (is_repeated, reads) = (self.repeated.contains(&array), reads.clone());
            async move {
                let table = self.plan.table(array)?;
                let mut positions = BTreeMap::<_, Vec<_>>::new();
                for tile in &reads.tiles {
                    positions.entry(tile.brick).or_default().push(tile.position.clone());
                }
                let open = |(brick, positions): (BrickId, Vec<Vec<u64>>)| async move {
                    let held = is_repeated.then_some(positions);
                    Result::<_>::Ok((brick, self.open(table, brick, held, taker, account).await?))
                };
                let opening = stream::iter(positions).map(open).buffer_unordered(AT_ONCE);
                let (bricks, arriving) =
                    (opening.try_collect().await?, if is_repeated { 0 } else { arriving });
                let sequence = self.search(move || Sequence::new(bricks, &reads, arriving));
                let sequence = sequence.await;
                Result::<_>::Ok((
                    array,
                    if is_in_stripe { sequence.within_its_room() } else { sequence },
                ))
            }
        };
        let sources = Vec::from_iter(pass.table_reads().map(source));
        for (array, source) in try_join_all(sources).await? {
            pass.supply(array, Box::new(source));
        }
        Ok(pass)
    }

    /// Opens this node's copy of a table's brick. Long lists open thousands, and so take turns. They
    /// would otherwise fill the threads for I/O, which write the catalog's log and yield to no others.
    async fn open_here(&self, source: &Source, brick: Named) -> Option<OpenBrick> {
        let _turn =
            if self.has_long_lists { self.opening_turns.acquire().await.ok() } else { None };
        source.open_if_sound_here(brick).await
    }

    /// Opens one of a table's bricks. If this node lacks it, any tiles that are to be `held` come too.
    async fn open(
        &self,
        Kept { cells, layout, located, .. }: &Kept,
        brick: BrickId,
        held: Option<Vec<Vec<u64>>>,
        taker: BrickId,
        account: &Account,
    ) -> Result<OpenBrick> {
        let (Context { local, sources, .. }, shard) =
            (&*self.context, cells.shard(layout.shard_of(brick)));
        let unmade = || error!(Unavailable, "an earlier stage could not make brick {brick}");
        let &manifest = located.manifests.get(&shard.index).ok_or_else(unmade)?;
        let replicas = local.replicas(&located.placement, shard.index);
        let replicas = replicas.choose(Choice::turn(local.platform.host.random()));
        let alone = Source::new(local, shard, &replicas, account)
            .striped(located.stripe_of(shard.index).is_some());
        let voters = self.context.takers(taker).map(|it| it.placed_alike(&replicas));
        let shared = alone.clone().shared_with(voters);
        let source =
            if held.is_some() { alone } else { shared.clone().among(sources.bricks_a_node) };
        if replicas.contains(local.me())
            && let Some(own) = self.open_here(&source, Named::InManifest { manifest, brick }).await
        {
            return Ok(own);
        }
        let mut held = held.unwrap_or_default();
        held.sort_unstable();
        let name = Digest::of_value(&(shard, brick, &held));
        let fetching = async move {
            let open = shared.open(shared.manifest(manifest).await?.entry(brick)?).await?;
            let numbers = held.iter().map(|it| open.contents().number(it) as u64).collect();
            Ok(open.load(numbers).await)
        };
        Ok(source.open_pinned(self.answers.table_tiles(name, fetching.boxed()).await?))
    }
}

/// The table of a gather, if bricks take the same cells of it: those along an axis that it does not
/// follow, or those of a source's grid that look it up by groups.
fn repeats(plan: &FormulaPlan, Operator { action, wanted, .. }: &Operator) -> Option<Stored> {
    let Action::Gather(gather @ Gather { table: Table::Stored(array), indices }) = action else {
        return None;
    };
    let outers = indices.iter().map(Index::outer);
    let followed = BTreeSet::from_iter(gather.axes().chain(outers).flatten());
    let bricks = plan.layout().positions(wanted);
    let is_spread =
        (0..bricks.rank()).any(|axis| bricks.len(axis) > 1 && !followed.contains(&axis));
    let is_looked_up = plan.formula().layout.is_none() && indices.iter().any(Index::is_list);
    (is_spread || is_looked_up).then_some(*array)
}
