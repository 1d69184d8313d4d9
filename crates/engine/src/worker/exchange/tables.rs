//! Getting hold of the cells that a brick takes from an array on another grid, or from the plan.
//!
//! A table's tiles are read from this node's disk if they are there. Others come from the supply
//! before the pass, once for all of this node's bricks that take them, and stay compressed until they
//! are needed. Those of a brick's voters that lack them share one reading.

use std::{ops::Range, sync::Arc};

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use halocline_core::{
    Action, BrickId, Choice, Digest, Gather, Index, Region, Result, Table, Taken, Tiling, error,
};
use halocline_pass::{TablePart, TileSource};
use halocline_platform::Account;
use tokio::sync::Semaphore;

use super::answers::Answers;
use crate::{
    source::{OpenBrick, Source},
    wire::{Kept, Named},
    worker::{context::Context, plan::FormulaPlan},
};

/// The bricks of a table that one brick gets at once.
const AT_ONCE: usize = 4;
/// Going through this many places takes less time than waiting for a turn on a busy core.
const FEW_PLACES: usize = 1024;

#[derive(Clone)]
pub struct Tables {
    context: Arc<Context>,
    plan: Arc<FormulaPlan>,
    answers: Answers,
    has_long_lists: bool,
    opening_turns: Arc<Semaphore>,
}

impl Tables {
    pub fn new(context: Arc<Context>, plan: Arc<FormulaPlan>, answers: Answers) -> Self {
        let indices = plan.formula().operators.iter().flat_map(|it| match &it.action {
            Action::Gather(gather) => &gather.indices[..],
            _ => &[],
        });
        let places = indices.map(|index| match index {
            Index::Lookup { places, .. } => places.len(),
            _ => 0,
        });
        let has_long_lists = places.sum::<usize>() > FEW_PLACES;
        let workers = context.local.workers();
        let opening_turns = Arc::new(Semaphore::new(workers.cores() + workers.disks()));
        Self { has_long_lists, opening_turns, context, plan, answers }
    }

    pub fn has_long_lists(&self) -> bool {
        self.has_long_lists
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

    /// How many of a table's cells must be held in memory for some cells: those that are not on this disk.
    pub fn cells_in_memory(&self, gather: &Gather, cells: &Region) -> u64 {
        let (taken, local) = (gather.taken(cells), &self.context.local);
        let Table::Stored(array) = &gather.table else { return taken.bounds.cells() };
        let Ok(Kept { layout, located, region, .. }) = self.plan.table(*array) else { return 0 };
        let is_elsewhere = |&brick: &BrickId| {
            !local.replicas(&located.placement, layout.shard_of(brick)).all().contains(local.me())
        };
        let fetched = |brick| {
            let part = layout.clip(brick, &taken.bounds).filter(|part| taken.meets(part))?;
            let stored = layout.tiling(&layout.clip(brick, region)?);
            Some(taken.tiles(&layout.tiling(&part)).len() as u64 * stored.largest_tile())
        };
        layout.bricks(&taken.bounds).filter(is_elsewhere).filter_map(fetched).sum()
    }

    /// Gets all that some of a gather's cells take of its table, for a pass over the brick `taker`.
    pub async fn fetch(
        &self,
        (taker, operator): (BrickId, usize),
        gather: &Gather,
        cells: &Region,
        account: &Account,
    ) -> Result<halocline_pass::Table> {
        let dtype = self.plan.operator(operator).dtype;
        let table = match &gather.table {
            Table::Constant(region, all) => {
                let taken = gather.project(cells);
                let cells = halocline_pass::cut(region, all, &taken, dtype);
                return Ok(halocline_pass::Table::constant(gather.clone(), dtype, taken, cells));
            }
            Table::Stored(array) => self.plan.table(*array)?,
        };
        let (own, cells, layout) = (gather.clone(), cells.clone(), table.layout.clone());
        let finding = self.search(move || {
            let taken = own.taken(&cells);
            let is_taken = |&brick: &BrickId| {
                layout.clip(brick, &taken.bounds).is_some_and(|part| taken.meets(&part))
            };
            (Vec::from_iter(layout.bricks(&taken.bounds).filter(is_taken)), Arc::new(taken))
        });
        let (bricks, taken) = finding.await;
        let taken = &taken;
        let get = |brick| async move {
            Result::<_>::Ok((
                brick,
                self.part(table, brick, (gather, taken), taker, account).await?,
            ))
        };
        let parts = stream::iter(bricks).map(get).buffer_unordered(AT_ONCE).try_collect().await?;
        Ok(halocline_pass::Table::stored(gather.clone(), dtype, table.layout.clone(), parts))
    }

    /// Opens this node's copy of a table's brick. Long lists open thousands, and so take turns. They
    /// would otherwise fill the threads for I/O, which write the catalog's log and yield to no others.
    async fn open(&self, source: &Source, brick: Named) -> Option<OpenBrick> {
        let _turn =
            if self.has_long_lists { self.opening_turns.acquire().await.ok() } else { None };
        source.open_if_sound_here(brick).await
    }

    /// What a gather has `taken` of one of a table's bricks.
    async fn part(
        &self,
        Kept { cells, layout, region, located }: &Kept,
        brick: BrickId,
        (gather, taken): (&Gather, &Arc<Taken>),
        taker: BrickId,
        account: &Account,
    ) -> Result<TablePart> {
        let shard = cells.shard(layout.shard_of(brick));
        let lacking = || error!(Internal, "the table lacks brick {brick}");
        let unmade = || error!(Unavailable, "an earlier stage could not make brick {brick}");
        let &manifest = located.manifests.get(&shard.index).ok_or_else(unmade)?;
        let stored = layout.tiling(&layout.clip(brick, region).ok_or_else(lacking)?);
        let part =
            whole_groups(gather, &stored, layout.clip(brick, &taken.bounds).ok_or_else(lacking)?);

        let (local, tiling) = (&self.context.local, layout.tiling(&part));
        let replicas = local.replicas(&located.placement, shard.index);
        let replicas = replicas.choose(Choice::turn(local.platform.host.random()));
        let source = Source::new(local, shard, &replicas, account)
            .striped(located.stripe_of(shard.index).is_some());
        let (taken, searched) = (taken.clone(), tiling.clone());
        // Any other stage's tables are operands, which many bricks take and so find cached.
        let (reads_ahead, time_axis) = (self.plan.formula().layout.is_some(), layout.time_axis);
        let searching = self.search(move || {
            let (numbers, all) = (taken.tiles(&searched), searched.positions());
            let is_taken = |it: &Vec<u64>| numbers.binary_search(&all.place(it)).is_ok();
            let ahead =
                reads_ahead.then(|| Vec::from_iter(all.points_along(time_axis).filter(is_taken)));
            (Digest::of_value(&(shard, brick, &part, &numbers)), numbers, ahead)
        });
        let (name, numbers, ahead) = searching.await;
        if replicas.contains(local.me())
            && let Some(mut brick) = self.open(&source, Named::InManifest { manifest, brick }).await
        {
            if let Some(ahead) = ahead {
                brick.read_ahead(&mut ahead.into_iter());
            }
            return Ok(TablePart { tiling, tiles: Box::new(brick) });
        }
        // Only a whole tile has a hash that its sender did not make.
        let (all, wanted) = (stored.positions(), tiling.positions());
        let tiles = numbers.iter().map(|&number| all.place(&wanted.point(number))).collect();
        let voters = self.context.voters(taker).map(|it| it.lacking(&replicas));
        let shared = source.clone().shared_with(voters);
        let fetching = async move {
            let entry = shared.manifest(manifest).await?.entry(brick)?;
            Ok(shared.open(entry).await?.load(tiles).await)
        };
        let tiles = self.answers.table_tiles(name, fetching.boxed()).await?;
        Ok(TablePart { tiling, tiles: Box::new(source.open_pinned(tiles)) })
    }
}

/// Taking whole tiles of groups makes a year with a leap day and one without want the same part.
fn whole_groups(gather: &Gather, stored: &Tiling, mut part: Region) -> Region {
    for (axis, index) in gather.indices.iter().enumerate() {
        if matches!(index, Index::Lookup { .. }) {
            let Range { start, end } = stored.touching(&part).0[axis];
            part.0[axis] = stored.span(axis, start).start..stored.span(axis, end - 1).end;
        }
    }
    part
}
