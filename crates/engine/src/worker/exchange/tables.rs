//! Getting hold of the cells that a brick takes from an array on another grid, or from the plan.
//!
//! A table's tiles are read from this node's disk if they are there. Others are fetched before the
//! pass, once for all of this node's bricks that take them, and stay compressed until they are needed.

use std::{ops::Range, sync::Arc};

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use halocline_core::{
    BrickId, Choice, DType, Digest, Gather, Index, Packing, Region, Result, ShardId, Table, Tiling,
    ensure, error,
};
use halocline_pass::{TablePart, TileSource};
use halocline_platform::Account;
use halocline_store::{Brick, Buffer};

use super::answers::Answers;
use crate::{
    timeouts,
    wire::{EncodedCells, GetTiles, Kept, Named, batches},
    worker::{context::Context, plan::FormulaPlan},
};

/// Requests that one brick keeps in flight, for each of a table's bricks and over all of them.
const AT_ONCE: usize = 4;

/// The tiles of a brick on this node's disk.
pub struct DiskTiles(pub Brick);

impl TileSource for DiskTiles {
    fn read(&mut self, position: &[u64], part: &Region, cells: &mut Buffer) -> Result<()> {
        self.0.read_part(position, part, cells)
    }

    fn read_ahead(&mut self, positions: &mut dyn Iterator<Item = Vec<u64>>) {
        self.0.read_ahead(positions);
    }

    fn packings(&self) -> Vec<Packing> {
        self.0.packings()
    }
}

/// Tiles that another node has sent, in C order of their `positions`.
struct FetchedTiles {
    dtype: DType,
    positions: Region,
    tiles: Arc<[EncodedCells]>,
}

impl TileSource for FetchedTiles {
    fn read(&mut self, position: &[u64], part: &Region, cells: &mut Buffer) -> Result<()> {
        self.tiles[self.positions.place(position) as usize].unpack(self.dtype, part, cells)
    }
}

/// What is wanted of one of a table's bricks.
struct Wanted {
    shard: ShardId,
    manifest: Digest,
    brick: BrickId,
    /// The tiles of the whole stored brick, and the part of it that is taken.
    stored: Tiling,
    part: Region,
}

pub struct Tables {
    context: Arc<Context>,
    plan: Arc<FormulaPlan>,
    answers: Answers,
}

impl Tables {
    pub fn new(context: Arc<Context>, plan: Arc<FormulaPlan>, answers: Answers) -> Self {
        Self { context, plan, answers }
    }

    /// How many of a table's cells must be held in memory for some cells: those that are not on this disk.
    pub fn cells_in_memory(&self, gather: &Gather, cells: &Region) -> u64 {
        let (taken, local) = (gather.project(cells), &self.context.local);
        let Table::Stored(array) = &gather.table else { return taken.cells() };
        let Ok(Kept { layout, located, .. }) = self.plan.table(*array) else { return 0 };
        let is_elsewhere = |&brick: &BrickId| {
            !local.replicas(&located.placement, layout.shard_of(brick)).all().contains(local.me())
        };
        let bricks = layout.bricks(&taken).filter(is_elsewhere);
        bricks.filter_map(|brick| layout.clip(brick, &taken)).map(|part| part.cells()).sum()
    }

    /// Gets all that some of a gather's cells take of its table.
    pub async fn fetch(
        &self,
        operator: usize,
        gather: &Gather,
        cells: &Region,
        account: &Account,
    ) -> Result<halocline_pass::Table> {
        let (taken, dtype) = (gather.project(cells), self.plan.operator(operator).dtype);
        let table = match &gather.table {
            Table::Constant(region, all) => {
                let cells = halocline_pass::cut(region, all, &taken, dtype);
                return Ok(halocline_pass::Table::constant(gather.clone(), dtype, taken, cells));
            }
            Table::Stored(array) => self.plan.table(*array)?,
        };
        let taken = &taken;
        let get = |brick| async move {
            let wanted = Wanted::new(table, brick, gather, taken)?;
            Result::<_>::Ok((brick, self.part(table, wanted, dtype, account).await?))
        };
        let bricks: Vec<_> = table.layout.bricks(taken).collect();
        let parts = stream::iter(bricks).map(get).buffer_unordered(AT_ONCE).try_collect().await?;
        Ok(halocline_pass::Table::stored(gather.clone(), dtype, table.layout.clone(), parts))
    }

    async fn part(
        &self,
        table: &Kept,
        wanted: Wanted,
        dtype: DType,
        account: &Account,
    ) -> Result<TablePart> {
        let Wanted { shard, manifest, brick, stored, part } = wanted;
        let (local, tiling) = (self.context.local.clone(), table.layout.tiling(&part));
        let replicas = local.replicas(&table.located.placement, shard.index);
        if replicas.all().contains(local.me()) {
            let account = account.clone();
            let opening = local.store.blocking(move |store| {
                let entry = store.find_manifest(shard, manifest)?.entry(brick)?;
                ensure!(store.has(shard, entry), Unavailable, "this copy is missing or damaged");
                store.brick(shard, entry, &account)
            });
            if let Ok(brick) = opening.await {
                return Ok(TablePart { tiling, tiles: Box::new(DiskTiles(brick)) });
            }
        }
        let replicas = replicas.choose(Choice::turn(local.platform.host.random()));
        let (name, account) = (Digest::of_value(&(shard, brick, &part)), account.clone());
        let fetching = async move {
            let fetch = |tiles: Range<u64>| async {
                let count = tiles.end - tiles.start;
                let (user, brick) = (account.share.user, Named::InManifest { manifest, brick });
                let call = GetTiles { user, shard, brick, cells: part.clone(), tiles };
                let sent =
                    local.peers.any(replicas.clone(), &call, timeouts::SLOW_READ, &account).await?;
                ensure!(sent.len() as u64 == count, Corrupt, "a replica sent too few tiles");
                Result::<_>::Ok(sent)
            };
            stream::iter(batches(&stored, &part)).map(fetch).buffered(AT_ONCE).try_concat().await
        };
        let tiles = self.answers.table_tiles(name, fetching.boxed()).await?;
        let tiles = FetchedTiles { dtype, positions: tiling.positions(), tiles };
        Ok(TablePart { tiling, tiles: Box::new(tiles) })
    }
}

impl Wanted {
    fn new(table: &Kept, brick: BrickId, gather: &Gather, taken: &Region) -> Result<Self> {
        let Kept { cells, layout, region, located } = table;
        let shard = cells.shard(layout.shard_of(brick));
        let lacking = || error!(Internal, "the table lacks brick {brick}");
        let unmade = || error!(Unavailable, "an earlier stage could not make brick {brick}");
        let &manifest = located.manifests.get(&shard.index).ok_or_else(unmade)?;
        let stored = layout.tiling(&layout.clip(brick, region).ok_or_else(lacking)?);
        let mut part = layout.clip(brick, taken).ok_or_else(lacking)?;
        // Taking whole tiles of groups makes a year with a leap day and one without want the same part.
        for (axis, index) in gather.indices.iter().enumerate() {
            if matches!(index, Index::Lookup { .. }) {
                let Range { start, end } = stored.touching(&part).0[axis];
                part.0[axis] = stored.span(axis, start).start..stored.span(axis, end - 1).end;
            }
        }
        Ok(Self { shard, manifest, brick, stored, part })
    }
}
