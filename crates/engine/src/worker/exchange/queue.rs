//! One reading of a brick for all its passes, in a large scan that uses the tree.
//!
//! A node's bricks stand in one *queue* across all its shards, in the scan's direction. Those at its
//! head are *loaded*: their stored tiles are pinned in the cache until the output is made, and serve any
//! total, witness or boundary meanwhile. Every node has the same order, so a brick's workers load it
//! at about the same time, and share that reading.
//!
//! A summary of a brick that is further back waits for it, but only while this node has *work*: a
//! brick that is being read, or an output that has all its inputs. Neither waits for a summary, so
//! no wait closes a circle. A node without work lets one summary *overtake*, and read for itself.
//!
//! A source that is in the page cache gains nothing by this, so its bricks do not queue. One that is
//! on its way there is pinned only if its reading is shared.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{FutureExt, future::try_join_all};
use halocline_core::{Action, BrickId, Region, Result, Scan};
use halocline_store::Brick;
use tokio::{
    sync::{OnceCell, Semaphore, watch},
    time::sleep,
};

use super::summaries::grace;
use crate::{
    local::{Reservation, Sharing},
    source::{OpenBrick, Pinned},
    timeouts,
    worker::{context::Context, plan::FormulaPlan},
};

/// The time that tasks which are ready get to take their next step, before the queue is judged.
pub const SETTLING: Duration = Duration::from_millis(2);

/// Fewer would leave nodes waiting for seeds, and more would keep seeds in the memo for longer.
const COLUMNS_A_NODE: u64 = 4;

/// The head has at most this many bytes of cells, or two bricks for each core. A longer one reads no
/// less, and the fresh pages for its tiles cost more CPU than the scan (journal/large-servers.md).
const HEAD_BYTES: u64 = 1 << 30;

/// A brick's position in the queue. Lower ones go first.
pub type Rank = (u64, BrickId);

pub struct BrickQueue {
    context: Arc<Context>,
    plan: Arc<FormulaPlan>,
    /// The scans in an output's pass that cross bricks, by operator. The last one sets the order.
    scans: BTreeMap<usize, Scan>,
    /// How many bricks may be under way.
    head: usize,
    /// Whether the source has to come from the disk, to judge by the first brick that is used.
    is_cold: OnceCell<bool>,
    loads: Semaphore,
    state: watch::Sender<State>,
}

#[derive(Default)]
struct State {
    /// The bricks whose outputs have yet to end.
    queued: BTreeSet<Rank>,
    /// Those of them that have yet to get room for their tiles, and to load them.
    roomless: BTreeSet<Rank>,
    unloaded: BTreeSet<Rank>,
    /// The bricks for which a summary is waiting.
    awaited: BTreeSet<Rank>,
    /// The bricks on which work is under way, and on which a summary is overtaking.
    working: BTreeSet<Rank>,
    overtaking: BTreeSet<Rank>,
}

type Set = fn(&mut State) -> &mut BTreeSet<Rank>;

/// A brick is in one of the state's sets until this is dropped.
pub struct Mark {
    state: watch::Sender<State>,
    set: Set,
    rank: Rank,
}

impl Drop for Mark {
    fn drop(&mut self) {
        self.state.send_if_modified(|state| (self.set)(state).remove(&self.rank));
    }
}

/// One of the output's bricks at the head of the queue. It leaves when this is dropped.
pub struct Ticket<'a> {
    queue: &'a BrickQueue,
    _loaded: Option<(Vec<Arc<Pinned>>, Reservation)>,
    queued: Mark,
}

impl Ticket<'_> {
    /// Notes that the output has all its inputs.
    pub fn start_work(&self) -> Mark {
        self.queue.mark(self.queued.rank, |it| &mut it.working)
    }
}

/// A stored brick, and the cells of it that a formula reads.
type Read = (OpenBrick, Region);

/// Gives some bricks back, if any of them has to come from a disk or a link.
pub async fn are_cold(context: &Context, bricks: Vec<OpenBrick>) -> Option<Vec<OpenBrick>> {
    let is_forced = context.local.settings.sharing == Sharing::Always;
    let is_cold = |brick: &OpenBrick| !brick.own().is_some_and(Brick::seems_cached);
    let look = move || (bricks.iter().any(is_cold) || is_forced).then_some(bricks);
    context.local.workers().io(look).await
}

impl BrickQueue {
    /// None unless a scan crosses bricks, and the work is large.
    pub fn of(context: &Arc<Context>, plan: &Arc<FormulaPlan>) -> Option<Self> {
        let (local, root) = (&context.local, plan.formula().root());
        let positions = plan.layout().positions(&root.wanted);
        let operators = plan.formula().in_pass(&[plan.root()]).into_iter();
        let scans =
            BTreeMap::from_iter(operators.filter_map(|it| match plan.operator(it).action {
                Action::Scan(scan) if positions.len(scan.axis) > 1 => Some((it, scan)),
                _ => None,
            }));
        let (bricks, cores) = (positions.cells(), local.workers().cores());
        let brick_bytes = root.wanted.cells() / bricks * root.dtype.size() as u64;
        let own =
            bricks * u64::from(local.catalog.copies()) / context.routes.nodes().len().max(1) as u64;
        let longest = (HEAD_BYTES / brick_bytes).max(2 * cores as u64 + 4);
        let head =
            (2 * local.memory.kept_tiles.bytes() / brick_bytes).clamp(cores as u64 + 4, longest);
        let may_share =
            local.settings.sharing.covers(context.resources.output_account().priority());
        (!scans.is_empty() && (may_share || own >= 2 * head)).then(|| Self {
            context: context.clone(),
            plan: plan.clone(),
            scans,
            head: head as usize,
            is_cold: OnceCell::new(),
            loads: Semaphore::new(cores + 1),
            state: watch::Sender::default(),
        })
    }

    pub fn scans(&self) -> impl Iterator<Item = usize> {
        self.scans.keys().copied()
    }

    pub fn rank(&self, brick: BrickId) -> Rank {
        let (_, &Scan { axis, reverse, .. }) = self.scans.last_key_value().expect("it has a scan");
        let layout = self.plan.layout();
        let mut step = brick.0;
        // The pieces of a chunk take their totals in turn. So columns start at even intervals, with
        // a few under way for each node. Along time, all of them are under way in any case.
        if layout.cuts[axis].pieces() > 1 && axis != layout.time_axis {
            let (all, at) =
                (layout.positions(&self.plan.formula().root().wanted), layout.position(brick));
            let across = (0..at.len()).filter(|&it| it != axis);
            let column = across.fold(0, |column, it| column * all.len(it) + at[it]);
            let under_way = COLUMNS_A_NODE * self.context.routes.nodes().len() as u64;
            step = column * all.len(axis) + at[axis] * under_way;
        }
        (if reverse { u64::MAX - step } else { step }, brick)
    }

    fn mark(&self, rank: Rank, set: Set) -> Mark {
        // Nobody waits for a set to grow.
        self.state.send_if_modified(|state| {
            set(state).insert(rank);
            false
        });
        Mark { state: self.state.clone(), set, rank }
    }

    async fn until(&self, holds: impl FnMut(&State) -> bool) {
        drop(self.state.subscribe().wait_for(holds).await);
    }

    async fn open(&self, brick: BrickId) -> Result<Vec<Read>> {
        let Self { context, plan, .. } = self;
        let wanted = plan.cells_stored(&[plan.root()], brick)?;
        let account = context.resources.output_account();
        let open = |(array, cells)| async move {
            let opening = context.sources.open(array, brick, context.sharers(brick), account);
            Ok((opening.await?, cells))
        };
        try_join_all(wanted.into_iter().map(open)).await
    }

    /// By the time that this first ends, the bricks of one assignment have all joined.
    async fn is_cold(&self, brick: BrickId) -> bool {
        let look = || async {
            let reads = self.open(brick).await.unwrap_or_default();
            let bricks = reads.into_iter().map(|(brick, _)| brick).collect();
            let is_cold = are_cold(&self.context, bricks).await.is_some();
            if is_cold {
                sleep(SETTLING).await;
            }
            is_cold
        };
        *self.is_cold.get_or_init(look).await
    }

    /// Waits until a brick is at the head of the queue, and loads it. One that no other worker reads
    /// with this node is loaded only if it `is_summarised` here.
    pub async fn join(&self, brick: BrickId, is_summarised: bool) -> Option<Ticket<'_>> {
        let rank = self.rank(brick);
        let sets: [Set; 3] = [|it| &mut it.queued, |it| &mut it.roomless, |it| &mut it.unloaded];
        let [queued, roomless, _unloaded] = sets.map(|set| self.mark(rank, set));
        if !self.is_cold(brick).await {
            return None;
        }
        self.until(|state| state.queued.range(..rank).nth(self.head - 1).is_none()).await;
        Some(Ticket {
            queue: self,
            _loaded: self.load(brick, is_summarised, roomless).await,
            queued,
        })
    }

    /// None leaves each pass to read for itself, and to meet any failure.
    async fn load(
        &self,
        brick: BrickId,
        is_summarised: bool,
        roomless: Mark,
    ) -> Option<(Vec<Arc<Pinned>>, Reservation)> {
        let rank = roomless.rank;
        let opening = self.mark(rank, |it| &mut it.working);
        let reads = self.open(brick).await.ok()?;
        drop(opening);
        let is_read_once =
            |reads: &[Read]| !is_summarised && reads.iter().all(|(it, _)| it.is_read_alone());
        if is_read_once(&reads) {
            return None;
        }
        let bytes = reads.iter().map(|(source, cells)| source.stored_bytes(cells)).sum();
        let room = self.make_room(rank, bytes).await?;
        let _working = self.mark(rank, |it| &mut it.working);
        let _turn = self.loads.acquire().await;
        drop(roomless);
        // The disks may have proved fast meanwhile, which ends the sharing.
        let is_cheap = self.is_reading_cheap() && reads.iter().all(|(it, _)| it.own().is_some());
        if is_cheap || is_read_once(&reads) {
            return None;
        }
        let (time_axis, mut loaded) = (self.plan.time_axis(), Vec::new());
        for (source, cells) in reads {
            if !source.preload(&cells, time_axis) {
                loaded.push(source.pin(&cells, time_axis).await);
            }
        }
        Some((loaded, room))
    }

    /// Whether the cores hold the work up, and a fast disk could as well read a brick again. Tiles
    /// that wait in memory cost more CPU than that.
    fn is_reading_cheap(&self) -> bool {
        let Context { local, resources, .. } = &*self.context;
        let is_large = !resources.output_account().priority().is_small();
        is_large && local.store.load().borrow().is_reading_cheap()
    }

    /// Waits for room in the queue's order. None if the brick would take most of it, or if another
    /// job keeps it all.
    async fn make_room(&self, rank: Rank, bytes: u64) -> Option<Reservation> {
        let budget = &self.context.local.memory.kept_tiles;
        if 2 * bytes > budget.bytes() {
            return None;
        }
        self.until(|state| state.roomless.range(..rank).next().is_none()).await;
        let holds_none = self.until(|state| state.queued.len() <= state.roomless.len());
        tokio::select! {
            biased;
            room = budget.reserve_share(self.context.resources.output_account().share, bytes) => room.ok(),
            () = holds_none.then(|()| sleep(timeouts::SLOW_READ)) => None,
        }
    }

    /// Waits until a summary of a brick may start. Keep the result until its pass has ended.
    pub async fn wait_for(&self, brick: BrickId) -> Option<Mark> {
        let is_in_output = self.plan.cells_made(self.plan.root(), brick).is_ok();
        if !is_in_output || !self.is_cold(brick).await {
            return None;
        }
        let rank = self.rank(brick);
        tokio::select! {
            biased;
            () = self.until(|state| !state.unloaded.contains(&rank)) => None,
            overtaking = self.overtake(rank) => Some(overtaking),
            () = sleep(timeouts::SLOW_SUMMARY).then(|()| grace(&self.context)) => None,
        }
    }

    /// Waits until this node has no work, and no summary waits for an earlier brick.
    async fn overtake(&self, rank: Rank) -> Mark {
        let _awaited = self.mark(rank, |it| &mut it.awaited);
        let may_overtake = |State { working, overtaking, awaited, .. }: &State| {
            working.is_empty() && overtaking.is_empty() && awaited.range(..rank).next().is_none()
        };
        loop {
            self.until(may_overtake).await;
            sleep(SETTLING).await;
            if may_overtake(&self.state.borrow()) {
                return self.mark(rank, |it| &mut it.overtaking);
            }
        }
    }
}
