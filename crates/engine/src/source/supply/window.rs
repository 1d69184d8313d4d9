//! The stretches that one pass has on their way.

use std::{
    collections::VecDeque,
    iter::repeat,
    sync::Arc,
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use halocline_store::{Entry, Extents};

use super::{sharers::Wanted, spawn};
use crate::{
    local::{PRODUCER_BYTES, Reservation},
    source::{Source, TileRun, run::encoded, run_length},
    wire::{STRETCH_BYTES, StretchName},
};

/// A pass reserves room for stretches of so many bytes.
const RESERVED_BYTES: u64 = 6 << 20;
/// While the node has room to spare, it has up to so many stretches on their way.
const MOST_STRETCHES: usize = 24;
/// The same for a shard in a stripe, since each keeper has a pass for every member.
const STRETCHES_IN_STEP: usize = 4;
/// A large pass that reads alone joins stretches into reads of up to so many bytes, and has so many on
/// their way. Each read wakes two threads, and costs the kernel little more than a short one.
const LONE_READS: (u64, usize) = (3 << 20, 4);
/// Work that has no sharers asks for runs, of which so many of full length are on their way.
const RUNS_AHEAD: usize = 2;
/// If it is large, its runs are this many times shorter, so that they can be [throttled](halocline_platform::Throttle).
const PARTS: usize = 4;

pub struct Window {
    source: Source,
    entry: Entry,
    /// This node's copy.
    own: Option<Arc<Extents>>,
    /// Whether it may be shared with other workers, as long as that pays.
    is_cold: bool,
    /// Whether it stops once it would read alone, since reading tile by tile is cheaper then.
    may_give_way: bool,
    has_given_way: bool,
    /// The stretches that have yet to be asked for, and the turn of the first.
    unasked: VecDeque<TileRun>,
    turn: usize,
    coming: VecDeque<Coming>,
    /// The bytes and the stretches that may be on their way without any room to spare.
    reserved: (u64, usize),
}

struct Coming {
    numbers: Vec<u64>,
    tiles: BoxFuture<'static, Option<Vec<Bytes>>>,
    bytes: u64,
    /// None if it is in the pass's own memory.
    room: Option<Reservation>,
}

impl Window {
    /// A window over `all` the tiles that a pass will read, in their order. It asks for none yet.
    pub fn new(
        source: &Source,
        entry: Entry,
        all: &TileRun,
        own: Option<Arc<Extents>>,
        is_cold: bool,
    ) -> Self {
        // No length depends on how any copy is compressed.
        let stretches = || all.split_by_bytes(STRETCH_BYTES);
        let (unasked, reserved) = match &source.sharers {
            Some(sharers) if sharers.lockstep.is_some() => {
                (stretches(), (STRETCHES_IN_STEP as u64 * STRETCH_BYTES, STRETCHES_IN_STEP))
            }
            Some(_) => (stretches(), (RESERVED_BYTES, MOST_STRETCHES)),
            None => {
                let parts = if source.account.priority().is_small() { 1 } else { PARTS };
                let longest = run_length(&all.part);
                let cells = (RUNS_AHEAD * longest) as u64 * all.part.largest_tile();
                let bytes = cells * all.dtype.size() as u64;
                (all.split(longest.div_ceil(parts)), (bytes, RUNS_AHEAD * parts))
            }
        };
        let (unasked, turn) = (unasked.into(), entry.hash.number() as u32 as usize);
        if let (Some(sharers), Some(own)) = (&source.sharers, &own)
            && own.is_worth_preloading(&all.tiles, source.account.priority())
        {
            sharers.supply.note_unread(own);
        }
        let (source, coming) = (source.clone(), VecDeque::new());
        let may_give_way = own.as_ref().is_some_and(|own| !own.is_direct());
        Self {
            source,
            entry,
            own,
            is_cold,
            may_give_way,
            has_given_way: false,
            unasked,
            turn,
            coming,
            reserved,
        }
    }

    /// Has it bring every stretch, even of a copy that this node reads alone.
    pub fn without_giving_way(self) -> Self {
        Self { may_give_way: false, ..self }
    }

    /// The most that it holds, beyond what any pass may read ahead.
    pub fn memory_bytes(&self) -> u64 {
        let all: u64 = self.unasked.iter().map(|run| self.bytes(run)).sum();
        (self.reserved.0 - self.reserved.0.min(PRODUCER_BYTES / 2)).min(all)
    }

    /// Whether it will ask for more. If not, the pass reads any rest from its own copy, tile by tile.
    pub fn has_more(&self) -> bool {
        !self.unasked.is_empty() && !self.has_given_way
    }

    /// The numbers of the tiles that have not been asked for.
    pub fn into_rest(self) -> impl Iterator<Item = u64> {
        self.unasked.into_iter().flat_map(|run| run.tiles)
    }

    /// Asks for as many more stretches as there is room for. It needs the async runtime.
    pub fn fill(&mut self) {
        let (is_alone, sharers) = (self.is_alone(), self.source.sharers.clone());
        sharers.iter().for_each(|sharers| sharers.supply.preload_if_fast());
        self.has_given_way |= is_alone && self.may_give_way;
        if !self.has_more() {
            return;
        }
        let joins = is_alone && !self.source.account.priority().is_small();
        let most = match &sharers {
            _ if joins => LONE_READS.1,
            Some(sharers) if !sharers.has_sound_holder() => MOST_STRETCHES,
            _ => self.reserved.1,
        };
        while !self.unasked.is_empty() && self.coming.len() < most {
            let (runs, bytes) = self.next_runs(if joins { LONE_READS.0 } else { 0 });
            let held = self.coming.iter().filter(|it| it.room.is_none());
            let (held, count) =
                held.fold((0, 0), |(bytes, count), it| (bytes + it.bytes, count + 1));
            let fits = count == 0 || (held + bytes <= self.reserved.0 && count < self.reserved.1);
            let room = if fits { None } else { self.source.local.memory.spare_room(bytes) };
            let Some(mut run) = self.unasked.pop_front_if(|_| fits || room.is_some()) else {
                break;
            };
            run.tiles.extend(self.unasked.drain(..runs - 1).flat_map(|it| it.tiles));
            let (numbers, tiles) = (run.tiles.clone(), self.ask(run, is_alone));
            self.coming.push_back(Coming { numbers, tiles, bytes, room });
            self.turn += runs;
        }
    }

    /// How many of the next stretches fit in so many bytes, which is at least one, and their bytes.
    fn next_runs(&self, most_bytes: u64) -> (usize, u64) {
        let (mut count, mut bytes) = (0, 0);
        for more in self.unasked.iter().map(|run| self.bytes(run)) {
            if count > 0 && bytes + more >= most_bytes {
                break;
            }
            (count, bytes) = (count + 1, bytes + more);
        }
        (count, bytes)
    }

    /// Fills it if nothing is on its way, and says whether that was so.
    pub fn fill_if_empty(&mut self) -> bool {
        self.coming.is_empty().then(|| self.fill()).is_some()
    }

    /// The next stretch's stored tiles, with their numbers, or None if none is on its way. They are
    /// unchecked, and any that could not be had are empty. Any thread may call this.
    pub fn poll_next(&mut self, context: &mut Context) -> Poll<Option<Vec<(u64, Bytes)>>> {
        let Some(first) = self.coming.front_mut() else { return Poll::Ready(None) };
        let tiles = ready!(first.tiles.poll_unpin(context)).into_iter().flatten();
        let numbers = self.coming.pop_front().into_iter().flat_map(|first| first.numbers);
        Poll::Ready(Some(numbers.zip(tiles.chain(repeat(Bytes::new()))).collect()))
    }

    /// Asks for one stretch, which the caller has room for, and which is the `nth` that it wants of the brick.
    pub fn ask_at_once(
        mut self,
        run: TileRun,
        nth: usize,
    ) -> BoxFuture<'static, Option<Vec<Bytes>>> {
        self.turn += nth;
        self.ask(run, self.is_alone())
    }

    fn is_alone(&self) -> bool {
        self.own.is_some() && !self.source.is_shared(self.is_cold)
    }

    fn bytes(&self, run: &TileRun) -> u64 {
        self.own.as_ref().map_or(run.most_bytes(), |own| own.stored_bytes(&run.tiles))
    }

    /// What it starts goes on while the pass is busy.
    fn ask(&self, run: TileRun, is_alone: bool) -> BoxFuture<'static, Option<Vec<Bytes>>> {
        let (source, own, turn) = (self.source.clone(), self.own.clone(), self.turn);
        if let Some(Ok(stretch)) =
            own.as_ref().filter(|_| is_alone).map(|it| it.stretch(&run.tiles, &source.account))
        {
            return source.local.store.read_stretch(stretch).map(Result::ok).boxed();
        }
        let Some(sharers) = source.sharers.clone() else {
            return spawn(async move {
                let (local, priority) = (&source.local, source.account.priority());
                let _turn = local.peers.throttle.turn(local.workers(), priority).await;
                source.fetch(&run, false).await.ok().map(encoded)
            })
            .boxed();
        };
        let name = StretchName { shard: source.shard, entry: self.entry, tiles: run.tiles.clone() };
        let wanted = Wanted { sharers, source, name, run, turn, own };
        spawn(async move {
            let tiles = wanted.get().await;
            if tiles.is_some() {
                return tiles;
            }
            let Wanted { source, run, own, .. } = wanted;
            let is_held = source.is_held || own.is_some();
            Box::pin(source.held(is_held).read_stored(&run, false, encoded)).await.ok()
        })
        .boxed()
    }
}
