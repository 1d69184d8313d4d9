//! The cells that a brick takes from an array on another grid, or from the plan.
//!
//! A table's tiles are read from this node's disk if they are there. Others are fetched before the
//! pass, once for all of this node's bricks that take them, and stay compressed until they are needed.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::Arc,
};

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use halocline_core::{
    BrickId, Choice, DType, Digest, Gather, Index, Layout, Node, Region, Result, Stored, Table,
    Tiling, copy_cells, ensure, error,
};
use halocline_platform::Account;
use halocline_store::{Brick, Buffer};

use super::{
    run::Run,
    runs::{Answer, Question},
};
use crate::{
    timeouts,
    wire::{GetTiles, Kept, Named, Parcel, batches},
};

/// Decoded tiles that a pass keeps of each table. Many of its own tiles take the same cells.
const CACHE_BYTES: u64 = 16 << 20;
/// Requests that one brick keeps in flight, for each of a table's bricks and over all of them.
const WINDOW: usize = 4;

pub struct Borrowed {
    gather: Gather,
    dtype: DType,
    /// None for constants, which are all in the cache.
    layout: Option<Layout>,
    pieces: BTreeMap<BrickId, Piece>,
    /// The latest first.
    cache: VecDeque<(Region, Buffer)>,
}

/// The part of one of a table's bricks that is needed.
struct Piece {
    tiling: Tiling,
    tiles: Tiles,
}

enum Tiles {
    Here(Box<Brick>),
    Fetched(Arc<[Parcel]>),
}

impl Run {
    fn table(&self, stored: Stored) -> Result<&Kept> {
        self.tables.get(&stored).ok_or_else(|| error!(Internal, "the order lacks {stored:?}"))
    }

    /// A hash that stands for what some cells take of a table.
    pub fn table_hash(&self, node: usize, gather: &Gather, cells: &Region) -> Result<Digest> {
        let taken = gather.project(cells);
        let table = match &gather.table {
            Table::Constant(region, all) => {
                Digest::of(&cut((region, all), &taken, self.formula.nodes[node].dtype))
            }
            Table::Stored(stored) => {
                let Kept { layout, located, .. } = self.table(*stored)?;
                let manifests = layout.shards(&taken).into_iter().map(|it| located.pages.get(&it));
                Digest::of_value(&manifests.collect::<Vec<_>>())
            }
        };
        Ok(Digest::of_value(&(taken, gather.lookups(cells), table)))
    }

    /// How many of a table's cells must be held in memory for some cells: those that are not on this disk.
    pub fn table_cells(&self, gather: &Gather, cells: &Region) -> u64 {
        let taken = gather.project(cells);
        let Table::Stored(stored) = &gather.table else { return taken.cells() };
        let Ok(Kept { layout, located, .. }) = self.table(*stored) else { return 0 };
        let is_elsewhere = |&brick: &BrickId| {
            !located.placement.keepers(layout.shard_of(brick)).contains(self.local.me())
        };
        let parts = layout.bricks(&taken).filter(is_elsewhere);
        parts.filter_map(|brick| layout.clip(brick, &taken)).map(|part| part.cells()).sum()
    }

    /// Gets hold of all that some cells take of a table.
    pub async fn borrow(
        self: &Arc<Self>,
        node: &Node,
        gather: &Gather,
        cells: &Region,
        account: &Account,
    ) -> Result<Borrowed> {
        let (taken, dtype) = (gather.project(cells), node.dtype);
        let (layout, pieces, cache) = Default::default();
        let mut borrowed = Borrowed { gather: gather.clone(), dtype, layout, pieces, cache };
        match &gather.table {
            Table::Constant(region, all) => {
                let cells = cut((region, all), &taken, dtype);
                borrowed.cache.push_back((taken, cells));
            }
            Table::Stored(stored) => {
                let table = self.table(*stored)?;
                borrowed.layout = Some(table.layout.clone());
                borrowed.pieces = stream::iter(table.layout.bricks(&taken).collect::<Vec<_>>())
                    .map(|brick| self.piece(table, brick, gather, &taken, account))
                    .buffer_unordered(WINDOW)
                    .try_collect()
                    .await?;
            }
        }
        Ok(borrowed)
    }

    async fn piece(
        self: &Arc<Self>,
        Kept { cells, layout, region, located }: &Kept,
        brick: BrickId,
        gather: &Gather,
        taken: &Region,
        account: &Account,
    ) -> Result<(BrickId, Piece)> {
        let (local, index) = (&self.local, layout.shard_of(brick));
        let [part, stored] = [taken, region].map(|it| layout.clip(brick, it));
        let lacking = || error!(Internal, "the table lacks brick {brick}");
        let ((mut part, stored), &manifest) =
            part.zip(stored).zip(located.pages.get(&index)).ok_or_else(lacking)?;
        // Whole tiles of groups make the same piece for a year with a leap day and one without.
        let stored = layout.tiling(&stored);
        for (axis, index) in gather.indices.iter().enumerate() {
            if matches!(index, Index::Lookup { .. }) {
                let Range { start, end } = stored.touching(&part).0[axis];
                part.0[axis] = stored.span(axis, start).start..stored.span(axis, end - 1).end;
            }
        }
        let (shard, tiling) = (cells.shard(index), layout.tiling(&part));
        let replicas = local.replicas(&located.placement, index);
        if replicas.all().contains(local.me()) {
            let account = account.clone();
            let opening = local.store.blocking(move |store| {
                let entry = store.find_manifest(shard, manifest)?.entry(brick)?;
                ensure!(store.has(shard, entry), Unavailable, "this copy is missing or damaged");
                store.brick(shard, entry, &account)
            });
            if let Ok(here) = opening.await {
                return Ok((brick, Piece { tiling, tiles: Tiles::Here(Box::new(here)) }));
            }
        }
        let replicas = replicas.choose(Choice::turn(local.platform.host.random()));
        let question = Question::Piece(Digest::of_value(&(shard, brick, &part)));
        let (run, account) = (self.clone(), account.clone());
        let fetching = async move {
            let fetch = |tiles: Range<u64>| async {
                let count = tiles.end - tiles.start;
                let (user, brick) = (account.share.user, Named::InManifest { manifest, brick });
                let call = GetTiles { user, shard, brick, cells: part.clone(), tiles };
                let parcels = run
                    .local
                    .peers
                    .any(replicas.clone(), &call, timeouts::SLOW_READ, &account)
                    .await?;
                ensure!(parcels.len() as u64 == count, Corrupt, "a replica sent too few tiles");
                Ok::<_, halocline_core::Error>(parcels)
            };
            let runs = stream::iter(batches(&stored, &part));
            Ok(Answer::Piece(runs.map(fetch).buffered(WINDOW).try_concat().await?.into()))
        };
        let Answer::Piece(parcels) = self.answer(question, fetching.boxed()).await? else {
            unreachable!("a piece's key holds a piece")
        };
        Ok((brick, Piece { tiling, tiles: Tiles::Fetched(parcels) }))
    }
}

fn cut(whole: (&Region, &[u8]), part: &Region, dtype: DType) -> Buffer {
    let mut cells = Buffer::new(part.cells() as usize * dtype.size());
    match part.rank() {
        0 => cells.copy_from_slice(whole.1),
        _ => copy_cells(whole, (part, &mut cells), dtype.size()),
    }
    cells
}

impl Borrowed {
    pub fn memory_bytes(&self) -> u64 {
        let cells: u64 = self.pieces.values().map(|piece| piece.tiling.region.cells()).sum();
        CACHE_BYTES.min(cells * self.dtype.size() as u64)
    }

    pub fn fill(&mut self, tile: &Region, into: &mut [u8]) -> Result<()> {
        let Self { gather, dtype, layout, pieces, cache } = self;
        let mut spread = |(region, cells): &(Region, Buffer)| {
            halocline_kernels::gather(&gather.indices, dtype.size(), (region, cells), (tile, into));
        };
        let Some(layout) = layout else {
            spread(&cache[0]);
            return Ok(());
        };
        let (taken, lookups) = (gather.project(tile), gather.lookups(tile));
        for brick in layout.bricks(&taken) {
            let piece = pieces.get_mut(&brick).expect("it was borrowed");
            let part = piece.tiling.region.intersect(&taken).expect("the brick touches the cells");
            for position in piece.tiling.touching(&part).points() {
                let region = piece.tiling.tile(&position);
                let is_hit = |(axis, places): &(usize, Vec<u64>)| {
                    places.iter().any(|place| region.0[*axis].contains(place))
                };
                if lookups.iter().all(is_hit) {
                    piece.load(cache, *dtype, &position, region)?;
                    spread(&cache[0]);
                }
            }
        }
        Ok(())
    }
}

impl Piece {
    /// Puts a tile at the front of the cache.
    fn load(
        &mut self,
        cache: &mut VecDeque<(Region, Buffer)>,
        dtype: DType,
        position: &[u64],
        region: Region,
    ) -> Result<()> {
        let known = cache.iter().position(|(cached, _)| *cached == region);
        if let Some(tile) = known.and_then(|at| cache.remove(at)) {
            cache.push_front(tile);
            return Ok(());
        }
        let held: usize = cache.iter().map(|(_, cells)| cells.len().max(16 << 10)).sum();
        let oldest = (held as u64 >= CACHE_BYTES).then(|| cache.pop_back()).flatten();
        let mut cells = oldest.map(|(_, cells)| cells).unwrap_or_default();
        match &mut self.tiles {
            Tiles::Here(brick) => brick.read_part(position, &region, &mut cells)?,
            Tiles::Fetched(parcels) => {
                let number = self.tiling.positions().place(position) as usize;
                parcels[number].unpack(dtype, &region, &mut cells)?;
            }
        }
        cache.push_front((region, cells));
        Ok(())
    }
}
