//! Reading the tiles of many bricks in a known order, with one window of stretches for them all.
//!
//! The stretches depend on nothing but that order, so all who read in it ask for the same ones.

use std::{
    collections::{BTreeMap, VecDeque},
    iter::repeat,
    task::{Context, Poll, Waker, ready},
};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use halocline_core::{BrickId, Result};
use halocline_pass::{TableReads, TableSource, TileSource};
use halocline_store::Buffer;

use super::OpenBrick;
use crate::{
    local::Reservation,
    source::{run_length, supply::Window},
    wire::STRETCH_BYTES,
};

/// A tile joins a stretch of its brick only if that began so few bytes earlier in the order.
const REACH_BYTES: u64 = 4 * STRETCH_BYTES;
/// While the node has room to spare, stretches of so many bytes of cells may be on their way.
const MOST_BYTES: u64 = 24 * STRETCH_BYTES;
/// A smaller stretch counts as this much, which bounds their number.
const LEAST_BYTES: u64 = STRETCH_BYTES / 8;

pub struct Sequence {
    bricks: BTreeMap<BrickId, OpenBrick>,
    reads: VecDeque<Read>,
    unasked: VecDeque<Stretch>,
    coming: VecDeque<Coming>,
    /// The stored tiles that have come, and will be read.
    held: BTreeMap<(BrickId, u64), Bytes>,
    /// The bytes that may be on their way without any room to spare, and the most that it holds in all.
    reserved: u64,
    memory_bytes: u64,
    /// The bytes that may be on their way if there is room.
    most: u64,
    /// Whether a read was `Pending`.
    is_stopped: bool,
}

struct Read {
    brick: BrickId,
    position: Vec<u64>,
    number: u64,
    /// Whether it is made from a tile that a stretch brings, and whether a later one is too.
    is_brought: bool,
    is_kept: bool,
}

struct Stretch {
    brick: BrickId,
    numbers: Vec<u64>,
    /// That of its cells.
    bytes: u64,
    /// Its position among its brick's stretches, which picks its supplier. It is counted from the first
    /// tile's number, so that passes which each take one stretch of a brick draw on all its copies.
    turn: usize,
}

struct Coming {
    stretch: Stretch,
    tiles: BoxFuture<'static, Option<Vec<Bytes>>>,
    /// None if it is in the pass's own memory.
    room: Option<Reservation>,
}

impl Sequence {
    /// It asks for nothing until it is first polled, and then has room for `reserved` bytes on their
    /// way. With none, each tile is read from its brick when it is needed.
    pub fn new(bricks: BTreeMap<BrickId, OpenBrick>, all: &TableReads, reserved: u64) -> Self {
        let mut last_reads = vec![0; all.tiles.len()];
        all.order.iter().enumerate().for_each(|(nth, &tile)| last_reads[tile] = nth);
        let (mut reads, mut unasked) = (VecDeque::new(), VecDeque::<Stretch>::new());
        // For each brick, its latest stretch, and how many bytes had been read when that began.
        let mut latest = BTreeMap::<BrickId, (usize, u64)>::new();
        let (mut seen, mut passed, mut kept, mut most_kept) = (0, 0, 0, 0);
        for (nth, &index) in all.order.iter().enumerate() {
            let (tile, is_first) = (&all.tiles[index], index == seen);
            let (brick, open) = (tile.brick, &bricks[&tile.brick]);
            let (number, position) =
                (open.contents.number(&tile.position) as u64, tile.position.clone());
            let bytes = tile.region.cells() * open.contents.dtype.size() as u64;
            // This node's own copy can be read again.
            let is_borrowed = reserved > 0 && open.own.is_none();
            let is_kept = is_borrowed && last_reads[index] > nth;
            let is_brought = is_borrowed || reserved > 0 && is_first;
            reads.push_back(Read { brick, position, number, is_brought, is_kept });
            seen += usize::from(is_first);
            kept = kept + u64::from(is_kept) * bytes - u64::from(is_borrowed && !is_first) * bytes;
            most_kept = kept.max(most_kept);
            if !(is_brought && is_first) {
                continue;
            }
            let tiling = &open.contents.tiling;
            let each = tiling.largest_tile() * open.contents.dtype.size() as u64;
            let longest = ((STRETCH_BYTES / each) as usize).min(run_length(tiling));
            match latest.get(&brick).map(|&(at, began)| (&mut unasked[at], began)) {
                Some((stretch, began))
                    if stretch.numbers.len() < longest && passed < began + REACH_BYTES =>
                {
                    stretch.numbers.push(number);
                    stretch.bytes += bytes;
                }
                earlier => {
                    let turn = earlier.map_or(number as usize, |(stretch, _)| stretch.turn + 1);
                    latest.insert(brick, (unasked.len(), passed));
                    unasked.push_back(Stretch { brick, numbers: vec![number], bytes, turn });
                }
            }
            passed += bytes;
        }
        let memory_bytes = passed.min(reserved + REACH_BYTES.min(reserved) + most_kept);
        let (coming, held) = Default::default();
        let (most, is_stopped) = (MOST_BYTES, false);
        Self { bricks, reads, unasked, coming, held, reserved, memory_bytes, most, is_stopped }
    }

    /// Has it ask for no more than it has reserved room for.
    pub fn within_its_room(self) -> Self {
        Self { most: self.reserved.max(1), ..self }
    }

    /// Asks for as many more stretches as there is room for. It needs the async runtime.
    fn fill(&mut self) {
        let sum = |all: &mut dyn Iterator<Item = &Coming>| {
            all.map(|it| it.stretch.bytes.max(LEAST_BYTES)).sum::<u64>()
        };
        while let Some(&Stretch { brick, bytes, .. }) = self.unasked.front()
            && sum(&mut self.coming.iter()) < self.most
        {
            let own = sum(&mut self.coming.iter().filter(|it| it.room.is_none()));
            let (open, fits) = (
                self.bricks.get_mut(&brick).expect("every brick is open"),
                own == 0 || own + bytes <= self.reserved,
            );
            let room = if fits { None } else { open.source.local.memory.spare_room(bytes) };
            let Some(stretch) = self.unasked.pop_front_if(|_| fits || room.is_some()) else {
                break;
            };
            let (run, own) = (open.run(stretch.numbers.clone()), open.own_extents());
            let window = Window::new(&open.source, open.entry, &run, own, open.is_cold);
            self.coming.push_back(Coming {
                tiles: window.ask_at_once(run, stretch.turn),
                stretch,
                room,
            });
        }
    }

    /// Takes stretches until the next read's tile has come. That may not have been asked for yet.
    fn poll_next_tile(&mut self, context: &mut Context) -> Poll<()> {
        let Some(read) = self.reads.front().filter(|it| it.is_brought) else {
            return Poll::Ready(());
        };
        while !self.held.contains_key(&(read.brick, read.number)) {
            let Some(first) = self.coming.front_mut() else { return Poll::Pending };
            // One that could not be had is empty, and is then fetched by itself.
            let tiles = ready!(first.tiles.poll_unpin(context)).into_iter().flatten();
            let Stretch { brick, numbers, .. } = &first.stretch;
            let names = numbers.iter().map(|&number| (*brick, number));
            self.held.extend(names.zip(tiles.chain(repeat(Bytes::new()))));
            self.coming.pop_front();
        }
        Poll::Ready(())
    }
}

impl TableSource for Sequence {
    fn read_next(&mut self, cells: &mut Buffer) -> Poll<Result<()>> {
        self.is_stopped = true;
        ready!(self.poll_next_tile(&mut Context::from_waker(Waker::noop())));
        let read = self.reads.front().expect("the reading was announced");
        let (name, open) = ((read.brick, read.number), self.bricks.get_mut(&read.brick));
        let open = open.expect("every brick is open");
        open.arrived.extend(self.held.get(&name).map(|tile| (read.number, tile.clone())));
        ready!(open.read_tile(&read.position, cells))?;
        // Each of thousands of bricks would otherwise hold a tile.
        (open.arrived, open.last_sent) = Default::default();
        if !read.is_kept {
            self.held.remove(&name);
        }
        self.reads.pop_front();
        self.is_stopped = false;
        Poll::Ready(Ok(()))
    }

    fn poll_ready(&mut self, context: &mut Context) -> Poll<Result<()>> {
        self.fill();
        let Some(&Read { brick, .. }) = self.reads.front().filter(|_| self.is_stopped) else {
            return Poll::Ready(Ok(()));
        };
        while self.poll_next_tile(context).is_pending() {
            if !self.coming.is_empty() {
                return Poll::Pending;
            }
            self.fill();
        }
        self.fill();
        self.bricks.get_mut(&brick).expect("every brick is open").poll_ready(context)
    }

    fn memory_bytes(&self) -> u64 {
        self.memory_bytes
    }
}
