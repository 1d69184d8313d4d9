//! Turns at asking other nodes for stretches.
//!
//! A run may have as many on their way as its link has lately brought in a short time, and a few more.
//! So a fast link is soon kept full, and on a slow one no stretch waits in a long queue. Stretches that
//! the node lacks go first, and may have a longer queue, since its own disk is no way round them.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use halocline_core::NodeId;
use parking_lot::Mutex;
use tokio::{sync::oneshot, time::Instant};

use crate::wire::STRETCH_BYTES;

/// What the link brings in this time may be on its way.
const QUEUE_TIME: Duration = Duration::from_millis(100);
/// So may this many stretches besides, and one for each core.
const LEAST_STRETCHES: usize = 2;
/// Stretches that the node lacks may have this many times as much, since they wait for a disk too.
const LACKING_DEPTH: u64 = 4;
/// A link that brings less than this part of what the disk moves is slow enough to hold substitutes up.
const LEAST_SPARED: f64 = 0.15;

#[derive(Clone)]
pub struct Link(Arc<Mutex<State>>);

/// What a link has brought while stretches were waiting for a turn.
#[derive(Clone, Copy, Default)]
pub struct FullUse {
    pub time: Duration,
    pub bytes: u64,
}

/// All sizes but those of the full use are of cells, since a node may not know how they are stored.
struct State {
    least_bytes: u64,
    /// By supplier, the bytes that are on their way.
    coming: BTreeMap<NodeId, u64>,
    lacking: Queue,
    sparing: Queue,
    /// The bytes that have come, each counted for less as time passes.
    arrived: f64,
    /// The stored bytes that it has brought in place of the disk.
    spared: u64,
    is_wanted: bool,
    full_use: FullUse,
    updated: Instant,
}

/// Oldest first.
type Queue = VecDeque<Request>;

struct Request {
    supplier: NodeId,
    bytes: u64,
    sender: oneshot::Sender<Turn>,
}

/// A turn is in use until this is dropped.
pub struct Turn {
    link: Link,
    supplier: NodeId,
    bytes: u64,
    /// The size of the stored tiles, once they have come.
    pub brought: Option<u64>,
}

impl Link {
    pub fn new(cores: usize) -> Self {
        Self(Arc::new(Mutex::new(State {
            least_bytes: (LEAST_STRETCHES + cores) as u64 * STRETCH_BYTES,
            coming: BTreeMap::new(),
            lacking: VecDeque::new(),
            sparing: VecDeque::new(),
            arrived: 0.0,
            spared: 0,
            is_wanted: false,
            full_use: FullUse::default(),
            updated: Instant::now(),
        })))
    }

    /// Waits for a turn for a stretch that this node lacks, with so many bytes of cells.
    pub async fn turn_for_lacking(&self, supplier: NodeId, bytes: u64) -> Turn {
        self.turn(|state| &mut state.lacking, supplier, bytes).await
    }

    /// The same for one that it could read. A short one counts in full, since it spares the disk less.
    pub async fn turn_for_sparing(&self, supplier: NodeId) -> Turn {
        self.turn(|state| &mut state.sparing, supplier, STRETCH_BYTES).await
    }

    async fn turn(
        &self,
        queue: fn(&mut State) -> &mut Queue,
        supplier: NodeId,
        bytes: u64,
    ) -> Turn {
        let (sender, turn) = oneshot::channel();
        self.change(|state| queue(state).push_back(Request { supplier, bytes, sender }));
        turn.await.expect("the link outlives those that wait for it")
    }

    pub fn note_spared(&self, bytes: u64) {
        self.0.lock().spared += bytes;
    }

    pub fn set_wanted(&self, is_wanted: bool) {
        self.0.lock().is_wanted = is_wanted;
    }

    /// Whether to leave it to substitutes: they want it, and it has spared the disk little of its `bytes`.
    pub fn is_better_left(&self, bytes: u64) -> bool {
        let state = self.0.lock();
        state.is_wanted && (state.spared as f64) < LEAST_SPARED * bytes as f64
    }

    /// The bytes that are on their way from a supplier, or that the node lacks and is to ask it for.
    pub fn owed_by(&self, supplier: NodeId) -> u64 {
        let State { coming, lacking, .. } = &*self.0.lock();
        let queued = lacking.iter().filter(|it| it.supplier == supplier).map(|it| it.bytes);
        queued.chain(coming.get(&supplier).copied()).sum()
    }

    /// Its full use since the last sample, once that has lasted this long.
    pub fn sample(&self, least: Duration) -> Option<FullUse> {
        let full_use = &mut self.0.lock().full_use;
        (full_use.time >= least).then(|| std::mem::take(full_use))
    }

    /// Makes a change, and gives out the turns that it allows.
    fn change(&self, change: impl FnOnce(&mut State)) {
        let mut state = self.0.lock();
        state.update();
        change(&mut state);
        let granted = Vec::from_iter(std::iter::from_fn(|| state.grant()));
        drop(state);
        for Request { supplier, bytes, sender } in granted {
            drop(sender.send(Turn { link: self.clone(), supplier, bytes, brought: None }));
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.link.change(|state| {
            state.coming.entry(self.supplier).and_modify(|bytes| *bytes -= self.bytes);
            state.coming.retain(|_, bytes| *bytes > 0);
            if let Some(stored) = self.brought {
                state.arrived += self.bytes as f64;
                state.full_use.bytes += stored;
            }
        });
    }
}

impl State {
    fn update(&mut self) {
        let time = std::mem::replace(&mut self.updated, Instant::now()).elapsed();
        self.arrived *= (-time.div_duration_f64(QUEUE_TIME)).exp();
        if !self.sparing.is_empty() {
            self.full_use.time += time;
        }
        for queue in [&mut self.lacking, &mut self.sparing] {
            queue.retain(|request| !request.sender.is_closed());
        }
    }

    fn grant(&mut self) -> Option<Request> {
        let (most, coming) =
            (self.least_bytes + self.arrived as u64, self.coming.values().sum::<u64>());
        let next = self.lacking.pop_front_if(|_| coming < LACKING_DEPTH * most).or_else(|| {
            // A slow supplier must leave room for others.
            let part = most / 2;
            let has_room =
                |it: &Request| self.coming.get(&it.supplier).is_none_or(|&bytes| bytes < part);
            let at = (coming < most).then(|| self.sparing.iter().position(has_room))??;
            self.sparing.remove(at)
        })?;
        *self.coming.entry(next.supplier).or_default() += next.bytes;
        Some(next)
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, StreamExt, stream};
    use tokio::{sync::Semaphore, time::sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn lacking_stretches_go_first_and_a_stalled_supplier_leaves_room_for_others() {
        let (link, [stalled, other]) = (Link::new(2), [1, 2].map(NodeId));
        let take_all =
            |node| Vec::from_iter((0..).map_while(|_| link.turn_for_sparing(node).now_or_never()));
        let held = [take_all(stalled), take_all(other)];
        assert!(held.iter().all(|turns| !turns.is_empty()));
        assert!(link.turn_for_sparing(NodeId(3)).now_or_never().is_none());
        let lacking = link.turn_for_lacking(other, 100 * STRETCH_BYTES).now_or_never();
        drop(held);
        assert!(lacking.is_some() && link.turn_for_sparing(other).now_or_never().is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn a_borrower_fills_a_fast_link_and_queues_little_on_a_slow_one() {
        for each in [1, 100].map(Duration::from_millis) {
            let (link, wire, start) = (Link::new(2), Semaphore::new(1), Instant::now());
            let borrow = async |_| {
                let (mut turn, asked) =
                    (link.turn_for_lacking(NodeId(1), STRETCH_BYTES).await, Instant::now());
                // The lender's disk.
                sleep(Duration::from_millis(100)).await;
                let _sending = wire.acquire().await;
                sleep(each).await;
                turn.brought = Some(STRETCH_BYTES);
                asked.elapsed()
            };
            let waits: Vec<_> =
                stream::iter(0..3000).map(borrow).buffer_unordered(200).collect().await;
            assert!(
                start.elapsed() < 3000 * each + Duration::from_secs(1),
                "{:?}",
                start.elapsed()
            );
            assert!(waits.iter().all(|&wait| wait < crate::timeouts::SLOW_READ));
        }
    }
}
