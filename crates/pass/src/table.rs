//! Gathering cells from a *table*: an array on another grid, or constants from the plan.

use std::{
    collections::{BTreeMap, VecDeque},
    task::{Context, Poll, ready},
};

use halocline_core::{BrickId, DType, Gather, Index, Layout, Region, Result, Tiling, copy_cells};

use crate::{Buffer, TileSource};

/// The decoded tiles that a pass keeps of each table. Many of its own tiles take the same cells.
const CACHE_BYTES: u64 = 16 << 20;
/// It keeps up to this much where its own tiles cut across the table's.
const RECUT_BYTES: u64 = 288 << 20;
/// It keeps a whole lane's if over this many lanes would otherwise each read them.
const SHARING_LANES: u64 = 2;
/// A smaller tile counts as this much in the cache, which bounds the number of tiles to search.
const LEAST_TILE_BYTES: usize = 16 << 10;

/// All that one brick takes of a table.
pub struct Table {
    gather: Gather,
    dtype: DType,
    cells: Cells,
    /// The brick and the tile at which a fill has stopped, because that tile was not at hand.
    stopped_at: Option<(BrickId, Vec<u64>)>,
}

enum Cells {
    Constant(Region, Buffer),
    Stored { layout: Layout, parts: BTreeMap<BrickId, TablePart>, cache: Box<Cache> },
}

/// The part of one of a table's bricks that is needed.
pub struct TablePart {
    /// Its cells, and how they are cut.
    pub tiling: Tiling,
    /// Where its tiles are read from.
    pub tiles: Box<dyn TileSource>,
}

#[derive(Default)]
struct Cache {
    /// Decoded tiles, with the most recently used first.
    tiles: VecDeque<(Region, Buffer)>,
    most_bytes: u64,
    /// Whether the pass takes no cell twice. A tile that is taken whole is then not kept.
    takes_once: bool,
    /// Room for such a tile, which stays in the core's cache.
    passing: Buffer,
}

impl Table {
    /// A table whose `cells`, which fill `region`, are all in memory.
    pub fn constant(gather: Gather, dtype: DType, region: Region, cells: Buffer) -> Self {
        Self { gather, dtype, cells: Cells::Constant(region, cells), stopped_at: None }
    }

    /// A stored table, with a part for each of its bricks that the pass takes cells from.
    pub fn stored(
        gather: Gather,
        dtype: DType,
        layout: Layout,
        parts: BTreeMap<BrickId, TablePart>,
    ) -> Self {
        let cache = Box::new(Cache { most_bytes: CACHE_BYTES, ..Cache::default() });
        let cells = Cells::Stored { layout, parts, cache };
        Self { gather, dtype, cells, stopped_at: None }
    }

    /// Makes room for the stored tiles that one of these tiles takes, if the next will take them too.
    /// The pass goes along time first, so it may need room for all that such a lane of tiles takes.
    pub(crate) fn recut_into(mut self, tiling: &Tiling, time_axis: usize) -> Self {
        let positions = tiling.positions();
        let Cells::Stored { parts, cache, .. } = &mut self.cells else { return self };
        let has_list = self.gather.indices.iter().any(Index::is_list);
        cache.takes_once =
            !has_list && self.gather.project(&tiling.region).cells() == tiling.region.cells();
        if positions.cells() > 1 {
            let middle = Vec::from_iter(positions.0.iter().map(|it| (it.start + it.end - 1) / 2));
            let bytes = |cells: &Region| -> u64 {
                let taken = self.gather.taken(cells);
                let of_part = |TablePart { tiling, .. }: &TablePart| {
                    let mut touched = tiling.clone();
                    touched.region = tiling.region.intersect(&taken.bounds)?;
                    let each = tiling.largest_tile() * self.dtype.size() as u64;
                    Some(taken.tiles(&touched).len() as u64 * each.max(LEAST_TILE_BYTES as u64))
                };
                parts.values().filter_map(of_part).sum()
            };
            let tile = tiling.tile(&middle);
            let lane = bytes(&tile.with(time_axis, tiling.region.0[time_axis].clone()));
            let lanes = positions.cells() / positions.len(time_axis);
            let all: u64 = parts.values().map(|part| part.tiling.region.cells()).sum();
            let is_shared = lane * lanes > SHARING_LANES * all * self.dtype.size() as u64;
            // Runs are in one brick because they take the same tiles.
            let outer = self.gather.indices.iter().find_map(Index::outer);
            let runs = outer.filter(|&it| positions.len(it) > 1).map(|_| bytes(&tiling.region));
            let wanted = is_shared.then_some(lane).into_iter().chain([bytes(&tile)]).chain(runs);
            cache.most_bytes = wanted.filter(|&it| it <= RECUT_BYTES).fold(CACHE_BYTES, u64::max);
        }
        self
    }

    pub(crate) fn memory_bytes(&self) -> u64 {
        let Cells::Stored { parts, cache, .. } = &self.cells else { return 0 };
        let cells: u64 = parts.values().map(|part| part.tiling.region.cells()).sum();
        cache.most_bytes.min(cells * self.dtype.size() as u64)
    }

    /// Frees the decoded tiles and closes the bricks, of which no more will be taken.
    pub(crate) fn release(&mut self) {
        if let Cells::Stored { parts, cache, .. } = &mut self.cells {
            parts.clear();
            **cache = Cache::default();
        }
    }

    pub(crate) fn poll_ready(&mut self, context: &mut Context) -> Poll<Result<()>> {
        match (&mut self.cells, &self.stopped_at) {
            (Cells::Stored { parts, .. }, Some((brick, _))) => {
                parts.get_mut(brick).expect("a fill stops at a part").tiles.poll_ready(context)
            }
            _ => Poll::Ready(Ok(())),
        }
    }

    /// Writes the cells that one tile of the pass takes. After `Pending` it goes on where it stopped.
    pub(crate) fn fill(&mut self, tile: &Region, into: &mut [u8]) -> Poll<Result<()>> {
        let Self { gather, dtype, cells, stopped_at } = self;
        let mut spread = |region: &Region, cells: &[u8]| {
            halocline_kernels::gather(&gather.indices, dtype.size(), (region, cells), (tile, into));
        };
        let (layout, parts, cache) = match cells {
            Cells::Constant(region, cells) => {
                spread(region, cells);
                return Poll::Ready(Ok(()));
            }
            Cells::Stored { layout, parts, cache } => (layout, parts, cache),
        };
        let taken = gather.taken(tile);
        for brick in layout.bricks(&taken.bounds) {
            let Some(cells) = layout.clip(brick, &taken.bounds).filter(|it| taken.meets(it)) else {
                continue;
            };
            let part = parts.get_mut(&brick).expect("the table has each brick that is taken from");
            for position in part.tiling.touching(&cells).points() {
                let region = part.tiling.tile(&position);
                stopped_at.take_if(|it| (it.0, &it.1) == (brick, &position));
                if stopped_at.is_none() && taken.meets(&region) {
                    let cells = if cache.takes_once && taken.bounds.contains(&region) {
                        let read = part.tiles.read(&position, &region, &mut cache.passing)?;
                        read.map(|()| &cache.passing[..])
                    } else {
                        cache.get(&mut *part.tiles, &position, &region)?
                    };
                    let Poll::Ready(cells) = cells else {
                        *stopped_at = Some((brick, position));
                        return Poll::Pending;
                    };
                    spread(&region, cells);
                }
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl Cache {
    /// The cells of the tile at this position, read from `source` unless they are here.
    fn get(
        &mut self,
        source: &mut dyn TileSource,
        position: &[u64],
        region: &Region,
    ) -> Poll<Result<&[u8]>> {
        let tiles = &mut self.tiles;
        // Tiles that are taken round and round come back as the oldest.
        let oldest = tiles.back().filter(|(cached, _)| cached == region).map(|_| tiles.len() - 1);
        let known = oldest.or_else(|| tiles.iter().position(|(cached, _)| cached == region));
        if let Some(tile) = known.and_then(|at| tiles.remove(at)) {
            tiles.push_front(tile);
        } else {
            let held: usize = tiles.iter().map(|(_, it)| it.len().max(LEAST_TILE_BYTES)).sum();
            let oldest = if held as u64 >= self.most_bytes { tiles.pop_back() } else { None };
            let mut cells = oldest.map(|(_, cells)| cells).unwrap_or_default();
            ready!(source.read(position, region, &mut cells))?;
            tiles.push_front((region.clone(), cells));
        }
        Poll::Ready(Ok(&tiles[0].1))
    }
}

/// A copy of `part` of the `cells` that fill `region`. The region may have no axes.
pub fn cut(region: &Region, cells: &[u8], part: &Region, dtype: DType) -> Buffer {
    let mut copy = Buffer::new(part.cells() as usize * dtype.size());
    match part.rank() {
        0 => copy.copy_from_slice(cells),
        _ => copy_cells((region, cells), (part, &mut copy), dtype.size()),
    }
    copy
}
