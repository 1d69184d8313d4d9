//! Gathering cells from a *table*: a stored array on another grid.
//!
//! A pass knows its steps, and so every tile that its gathers will take of a table, in order. That
//! says which decoded tiles are worth keeping, and what must be read next.

mod points;

use std::{
    collections::{BTreeMap, VecDeque},
    task::{Context, Poll, ready},
};

use halocline_core::{BrickId, Gather, Layout, Region, Result};

use self::points::Sorted;
use crate::Buffer;

/// The room for decoded tiles is the least of these that spares most decoding, or the first for an operand.
const ROOMS: [u64; 3] = [16 << 20, 64 << 20, 288 << 20];
/// A smaller tile counts as this much.
const LEAST_TILE_BYTES: u64 = 16 << 10;

/// One of a table's stored tiles.
#[derive(Clone, Debug)]
pub struct TableTile {
    /// The brick that has it.
    pub brick: BrickId,
    /// Its position there.
    pub position: Vec<u64>,
    /// Its cells.
    pub region: Region,
}

/// What a pass will read of a table.
#[derive(Clone, Debug, Default)]
pub struct TableReads {
    /// Each tile, once, in the order in which they are first read.
    pub tiles: Vec<TableTile>,
    /// The place among those of each reading. One that memory cannot keep is read again.
    pub order: Vec<usize>,
}

/// Gives a pass the tiles of its [`TableReads`], one after another.
pub trait TableSource: Send {
    /// Decodes the next tile, unless that is not at hand.
    fn read_next(&mut self, cells: &mut Buffer) -> Poll<Result<()>>;

    /// Asks for further tiles, and waits for that of a read that was `Pending`, if there was one.
    fn poll_ready(&mut self, context: &mut Context) -> Poll<Result<()>>;

    /// The most bytes that it holds of stored tiles.
    fn memory_bytes(&self) -> u64;
}

/// One use of a tile.
#[derive(Clone, Copy)]
struct Take {
    tile: u32,
    /// The place among all takes of the next that has this tile.
    next: Option<u32>,
}

/// All that one pass takes of a table, through any number of gathers.
pub(crate) struct Table {
    layout: Layout,
    region: Region,
    cell_bytes: usize,
    reads: TableReads,
    takes: Vec<Take>,
    /// Where the takes of each fill that is still to come end, and how many are done.
    ends: VecDeque<usize>,
    done: usize,
    kept: Kept<Buffer>,
    peak_bytes: u64,
    spare: Buffer,
    /// The points of the fill that is under way, if it has many.
    points: Option<Sorted>,
    source: Option<Box<dyn TableSource>>,
}

/// Decoded tiles with their sizes, by the take that next has them. Those that wait longest go first.
struct Kept<T> {
    tiles: BTreeMap<u32, (T, u64)>,
    bytes: u64,
    room: u64,
}

impl<T> Kept<T> {
    fn new(room: u64) -> Self {
        Self { tiles: BTreeMap::new(), bytes: 0, room }
    }

    fn take(&mut self, nth: usize) -> Option<T> {
        let (tile, bytes) = self.tiles.remove(&(nth as u32))?;
        self.bytes -= bytes;
        Some(tile)
    }

    /// Gives back a tile that it does not keep, if there is one.
    fn put(&mut self, next: Option<u32>, tile: T, bytes: u64) -> Option<T> {
        let Some(next) = next else { return Some(tile) };
        self.tiles.insert(next, (tile, bytes));
        self.bytes += bytes;
        let mut dropped = None;
        while self.bytes > self.room {
            dropped = self.take(*self.tiles.last_key_value()?.0 as usize);
        }
        dropped
    }
}

impl Table {
    /// A table that fills `region`, and has yet to be [planned](Self::plan).
    pub fn new(layout: Layout, region: Region, cell_bytes: usize) -> Self {
        Self {
            layout,
            region,
            cell_bytes,
            reads: TableReads::default(),
            takes: Vec::new(),
            ends: VecDeque::new(),
            done: 0,
            kept: Kept::new(0),
            peak_bytes: 0,
            spare: Buffer::default(),
            points: None,
            source: None,
        }
    }

    /// Learns of every fill, in order. An operand lies beside cells that the pass reads in place.
    pub fn plan<'a>(
        &mut self,
        fills: impl Iterator<Item = (&'a Gather, Region)>,
        is_operand: bool,
    ) {
        // The latest take of each tile.
        let mut latest = BTreeMap::<_, usize>::new();
        for (gather, cells) in fills {
            for tile in tiles_taken(&self.layout, &self.region, gather, &cells) {
                let nth = self.takes.len();
                let tile = match latest.insert((tile.brick, tile.position.clone()), nth) {
                    Some(before) => {
                        self.takes[before].next = Some(nth as u32);
                        self.takes[before].tile
                    }
                    None => {
                        self.reads.tiles.push(tile);
                        self.reads.tiles.len() as u32 - 1
                    }
                };
                self.takes.push(Take { tile, next: None });
            }
            self.ends.push_back(self.takes.len());
        }
        let mut best = self.rehearse(ROOMS[0]);
        for &room in ROOMS[1..].iter().filter(|_| !is_operand) {
            if 4 * best.0.len() > 5 * self.reads.tiles.len() {
                let larger = self.rehearse(room);
                best = if 4 * larger.0.len() <= 3 * best.0.len() { larger } else { best };
            }
        }
        (self.reads.order, self.peak_bytes, self.kept.room) = best;
    }

    /// The readings that this much room leaves, the most bytes that are then held, and that room.
    fn rehearse(&self, room: u64) -> (Vec<usize>, u64, u64) {
        let (mut kept, mut order, mut peak) = (Kept::new(room), Vec::new(), 0);
        for (nth, &Take { tile, next }) in self.takes.iter().enumerate() {
            if kept.take(nth).is_none() {
                order.push(tile as usize);
            }
            peak = peak.max(kept.bytes + self.bytes(tile));
            kept.put(next, (), self.bytes(tile));
        }
        (order, peak, room)
    }

    fn bytes(&self, tile: u32) -> u64 {
        let cells = self.reads.tiles[tile as usize].region.cells();
        (cells * self.cell_bytes as u64).max(LEAST_TILE_BYTES)
    }

    pub fn reads(&self) -> &TableReads {
        &self.reads
    }

    pub fn supply(&mut self, source: Box<dyn TableSource>) {
        self.source = Some(source);
    }

    /// The most that it holds of decoded tiles, and of stored ones.
    pub fn memory_bytes(&self) -> [u64; 2] {
        [self.peak_bytes, self.source.as_ref().map_or(0, |it| it.memory_bytes())]
    }

    pub fn poll_ready(&mut self, context: &mut Context) -> Poll<Result<()>> {
        self.source.as_mut().map_or(Poll::Ready(Ok(())), |it| it.poll_ready(context))
    }

    /// Makes the next fill of the plan. After `Pending` it goes on where it stopped.
    pub fn fill(&mut self, gather: &Gather, cells: &Region, into: &mut [u8]) -> Poll<Result<()>> {
        let end = *self.ends.front().expect("the fill was planned");
        let indices = Vec::from_iter(gather.indices.iter().map(|it| it.in_first_run(cells)));
        if self.points.is_none() {
            self.points = Sorted::of(&self.layout, &indices, cells, end - self.done);
        }
        while self.done < end {
            let Take { tile, next } = self.takes[self.done];
            let decoded = if let Some(decoded) = self.kept.take(self.done) {
                decoded
            } else {
                let source = self.source.as_mut().expect("the table has been supplied");
                ready!(source.read_next(&mut self.spare))?;
                std::mem::take(&mut self.spare)
            };
            let region = &self.reads.tiles[tile as usize].region;
            let some = self.points.as_ref().map(|points| points.within(&self.layout, region));
            let (from, to) = ((region, &decoded[..]), (cells, &mut *into));
            halocline_kernels::gather_some(&indices, self.cell_bytes, from, to, some);
            if let Some(dropped) = self.kept.put(next, decoded, self.bytes(tile)) {
                self.spare = dropped;
            }
            self.done += 1;
        }
        self.points = None;
        self.ends.pop_front();
        Poll::Ready(Ok(()))
    }
}

/// The tiles of a table that fills `region`, of which some of a gather's cells take any.
fn tiles_taken(
    layout: &Layout,
    region: &Region,
    gather: &Gather,
    cells: &Region,
) -> Vec<TableTile> {
    let (taken, mut tiles) = (gather.taken(cells), Vec::new());
    for brick in layout.bricks(&taken.bounds) {
        let Some(part) = layout.clip(brick, &taken.bounds).filter(|it| taken.meets(it)) else {
            continue;
        };
        let stored = layout.tiling(&layout.clip(brick, region).expect("the table has that part"));
        for position in stored.touching(&part).points_along(layout.time_axis) {
            let region = stored.tile(&position);
            tiles.extend(taken.meets(&region).then_some(TableTile { brick, position, region }));
        }
    }
    tiles
}
