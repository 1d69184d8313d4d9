//! Getting hold of the cells that a pass takes from an array on another grid.
//!
//! Most tables' tiles stream to the pass through the supply, in the order in which it takes them. Its
//! workers that have a copy share one reading, and so do those that lack one.
//!
//! Many bricks take the same tiles of a *repeated* table, such as a mask or a climatology. Those are
//! read from this node's disk if they are there, and are otherwise fetched once for all of its bricks.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::{FutureExt, StreamExt, TryStreamExt, future::try_join_all, stream};
use halocline_core::{
    Action, BrickId, Choice, Digest, Gather, Index, Operator, Peer, Region, Result, Stored, Table,
    error,
};
use halocline_pass::{Input, Pass, TableReads};
use halocline_platform::Account;
use halocline_store::Manifest;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore};

use super::answers::Answers;
use crate::{
    source::{OpenBrick, Sequence, Source},
    wire::{Kept, Named, STRETCH_BYTES},
    worker::{context::Context, plan::FormulaPlan},
};

/// The bricks of a table that one pass opens at once.
const AT_ONCE: usize = 16;
/// Going through this many positions takes less time than waiting for a turn on a busy core.
const FEW_POSITIONS: usize = 1024;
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
    manifests: Arc<Mutex<Manifests>>,
    opening_turns: Arc<Semaphore>,
}

/// By their hashes.
type Manifests = BTreeMap<Digest, Arc<OnceCell<Arc<Manifest>>>>;

impl Tables {
    pub fn new(context: Arc<Context>, plan: Arc<FormulaPlan>, answers: Answers) -> Self {
        let operators = &plan.formula().operators;
        let indices = operators.iter().flat_map(|it| match &it.action {
            Action::Gather(gather) => &gather.indices[..],
            _ => &[],
        });
        let positions = indices.map(|index| match index {
            Index::Lookup { places, .. } => places.len(),
            _ => 0,
        });
        let has_long_lists = positions.sum::<usize>() > FEW_POSITIONS;
        let repeated = Arc::new(operators.iter().filter_map(|it| repeats(&plan, it)).collect());
        let workers = context.local.workers();
        let opening_turns = Arc::new(Semaphore::new(workers.cores() + workers.disks()));
        Self {
            has_long_lists,
            repeated,
            manifests: Arc::default(),
            opening_turns,
            context,
            plan,
            answers,
        }
    }

    /// Whether a pass of few tiles finds in no time which of the tables' tiles it takes.
    pub fn are_quick(&self) -> bool {
        if matches!(self.plan.formula().root().action, Action::Cascade(_)) {
            return false;
        }
        let is_small = self.context.resources.output_account().priority().is_small();
        !self.has_long_lists && (is_small || self.plan.formula().layout.is_none())
    }

    /// Does work that goes through the formula's lists of positions. If they are long it takes a turn on
    /// a core, since the threads that pass messages must never be held up.
    pub async fn search<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        if self.has_long_lists { self.context.compute_for_exchange(work).await } else { work() }
    }

    /// Hashes that stand for what some of a gather's cells take of its table: one for each slab, if it
    /// follows time. They rest only on the bricks that are taken, so other changes to the table keep them.
    pub async fn hashes(
        &self,
        operator: usize,
        gather: &Gather,
        cells: &Region,
    ) -> Result<Vec<Digest>> {
        let (plan, own, cells) = (self.plan.clone(), gather.clone(), cells.clone());
        let finding = self.search(move || {
            let time = plan.time_axis();
            let slabs = match own.axes().any(|axis| axis == Some(time)) {
                true => {
                    plan.slab_times(&cells).into_iter().map(|it| cells.with(time, it)).collect()
                }
                false => vec![cells],
            };
            slabs
                .iter()
                .map(|slab| what_is_taken(&plan, operator, &own, slab))
                .collect::<Result<Vec<_>>>()
        });
        let (slabs, mut hashes) = (finding.await?, BTreeMap::new());
        if let Table::Stored(array) = gather.table {
            let (table, account) =
                (self.plan.table(array)?, self.context.resources.exchange_account());
            let mut shards = BTreeMap::<_, BTreeSet<_>>::new();
            for &brick in slabs.iter().flat_map(|(_, bricks)| bricks) {
                shards.entry(table.layout.shard_of(brick)).or_default().insert(brick);
            }
            let find = |(shard, bricks): (u32, BTreeSet<BrickId>)| async move {
                let manifest = self.manifest(table, shard, account).await?;
                let hash = |brick| Ok((brick, manifest.entry(brick)?.hash));
                bricks.into_iter().map(hash).collect::<Result<Vec<_>>>()
            };
            hashes.extend(
                stream::iter(shards).map(find).buffer_unordered(AT_ONCE).try_concat().await?,
            );
        }
        let hash = |(positions, bricks): (Digest, Vec<BrickId>)| {
            Digest::of_value(&(positions, Vec::from_iter(bricks.iter().map(|it| hashes[it]))))
        };
        Ok(slabs.into_iter().map(hash).collect())
    }

    /// One hash for all that a brick of a cascade takes.
    pub async fn hash_of_frames(&self, operator: usize, brick: BrickId) -> Result<Digest> {
        let plan = self.plan.clone();
        let finding = self.context.compute_for_exchange(move || {
            let frames = plan.frames(operator, brick)?.into_iter();
            Result::<_>::Ok(Vec::from_iter(
                frames.map(|(input, it, cells)| (input, it.clone(), cells)),
            ))
        });
        let frames = finding.await?;
        let each = frames.iter().map(|(input, gather, cells)| self.hashes(*input, gather, cells));
        Ok(Digest::of_value(&try_join_all(each).await?))
    }

    /// A table's shard, and its replicas in the order in which to ask them.
    fn source(
        &self,
        table @ Kept { cells, located, .. }: &Kept,
        shard: u32,
        account: &Account,
    ) -> (Source, Vec<Peer>) {
        let local = &self.context.local;
        let replicas = self.context.routes.replicas_of_table(table, shard);
        let replicas = replicas.choose(Choice::turn(local.platform.host.random()));
        let source = Source::new(local, cells.shard(shard), &replicas, account);
        (source.striped(located.stripe_of(shard).is_some()), replicas)
    }

    /// That of one of a table's shards, which is read or fetched once.
    async fn manifest(&self, table: &Kept, shard: u32, account: &Account) -> Result<Arc<Manifest>> {
        let unmade = || error!(Unavailable, "an earlier stage could not make shard {shard}");
        let &hash = table.located.manifests.get(&shard).ok_or_else(unmade)?;
        let known = self.manifests.lock().entry(hash).or_default().clone();
        let read =
            || async { self.source(table, shard, account).0.manifest(hash).await.map(Arc::new) };
        known.get_or_try_init(read).await.cloned()
    }

    /// What a pass holds, before it starts, for some of a gather's cells, which have this size.
    pub fn input_bytes(&self, gather: &Gather, cells: &Region, size: u64) -> u64 {
        let Table::Stored(array) = &gather.table else { return 0 };
        let Ok(table @ Kept { layout, region, .. }) = self.plan.table(*array) else { return 0 };
        if !self.repeated.contains(array) {
            let bricks = layout.positions(&gather.project(cells)).cells();
            return bricks.saturating_mul(OPEN_BYTES[0]).min(OPEN_BYTES[1]);
        }
        let (taken, Context { local, routes, .. }) = (gather.taken(cells), &*self.context);
        let is_elsewhere = |&brick: &BrickId| {
            !routes.replicas_of_table(table, layout.shard_of(brick)).all().contains(local.me())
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
        table: &Kept,
        brick: BrickId,
        held: Option<Vec<Vec<u64>>>,
        taker: BrickId,
        account: &Account,
    ) -> Result<OpenBrick> {
        let (Context { local, sources, .. }, shard) =
            (&*self.context, table.layout.shard_of(brick));
        let entry = self.manifest(table, shard, account).await?.entry(brick)?;
        let (alone, replicas) = self.source(table, shard, account);
        let sharers = self.context.takers(taker).map(|it| it.placed_alike(&replicas));
        let shared = alone.clone().shared_with(sharers);
        let source = if held.is_some() { alone } else { shared.clone().opened_for(sources.access) };
        if replicas.contains(local.me())
            && let Some(own) = self.open_here(&source, Named::Entry(entry)).await
        {
            return Ok(own);
        }
        let mut held = held.unwrap_or_default();
        held.sort_unstable();
        let name = Digest::of_value(&(table.cells, brick, &held));
        let fetching = async move {
            let open = shared.open(entry).await?;
            let numbers = held.iter().map(|it| open.contents().number(it) as u64).collect();
            Ok(open.load(numbers).await)
        };
        Ok(source.open_pinned(self.answers.table_tiles(name, fetching.boxed()).await?))
    }
}

/// A hash of the positions that some of a gather's cells take, with any constants there, and the stored
/// bricks that have those positions.
fn what_is_taken(
    plan: &FormulaPlan,
    operator: usize,
    gather: &Gather,
    cells: &Region,
) -> Result<(Digest, Vec<BrickId>)> {
    let positions = (gather.project(cells), gather.lookups(cells));
    match &gather.table {
        Table::Constant(region, all) => {
            let constants =
                halocline_pass::cut(region, all, &positions.0, plan.operator(operator).dtype);
            Ok((Digest::of_value(&(positions, Digest::of(&constants))), Vec::new()))
        }
        Table::Stored(array) => {
            let (layout, taken) = (&plan.table(*array)?.layout, gather.taken(cells));
            let is_taken = |&brick: &BrickId| {
                layout.clip(brick, &taken.bounds).is_some_and(|part| taken.meets(&part))
            };
            Ok((
                Digest::of_value(&positions),
                layout.bricks(&taken.bounds).filter(is_taken).collect(),
            ))
        }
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
