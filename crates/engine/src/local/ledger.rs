//! The one account of a node's `--memory`, from which every use takes what the others leave.
//!
//! **Why no wait can close a circle.** A holder of one [`Use`] waits only for uses that come later, on
//! any node. A use that holds nothing is granted its next request, whatever the others hold. So the
//! last use always goes on, and gives its memory back; then so does the one before it, and so on.
//!
//! **Why the total is bounded.** Any other request must fit under the [ceilings](CEILINGS), which leave
//! room for those first ones. Only first requests that together outgrow that room can pass the limit. So
//! a [huge](Class::Huge) one first waits for as long as others keep giving memory back.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use halocline_platform::Share;
use parking_lot::Mutex;
use tokio::{sync::oneshot, time::timeout};

/// Limits are given in parts, of which the memory has this many.
const PARTS: u64 = 32;
/// The parts that may be held by the uses of each [level](Use::level) and those before it together. So
/// a level always finds the step up to its ceiling, and may have all that earlier ones leave idle.
const CEILINGS: [u64; 5] = [12, 16, 19, 26, 27];
/// Every ceiling is this much higher for a small job, and for a user who holds nothing.
const SMALL_PARTS: u64 = 2;
/// One ordinary pass of each kind takes about this much. A smaller `--memory` still lowers the most for
/// each use, but not the total.
pub const LEAST_LIMIT_BYTES: u64 = 64 << 20;
/// No request is huge that an ordinary pass makes.
const LEAST_HUGE_BYTES: u64 = 16 << 20;
/// A huge request stops waiting if no memory has come free in this time.
const STANDSTILL: Duration = Duration::from_millis(250);

/// What memory is for, in the order in which one may wait for another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Use {
    /// Bodies of uploads and reads.
    Clients,
    /// Rows of parity that are being made.
    Rows,
    /// Stored tiles that have been loaded for a brick's summaries and its output.
    KeptTiles,
    /// A step of answering a client's request, by its number.
    Request(u8),
    /// Carries and halos that wait for their brick's turn.
    Inputs,
    /// The same for the bricks that go into rows.
    FoldedInputs,
    /// The same for summaries, by the depth of exchanges below them, and then for their witnesses.
    Summary { depth: Reverse<usize>, is_witness: bool },
    /// Bricks being read and written.
    Buffers,
    /// What is read early or kept for others. Nothing waits for it.
    Spare,
    /// Cells of an import that this node reads again, to check the node that read them first.
    ImportChecks,
    /// Tiles from which a lost one is being rebuilt.
    Rebuilds,
    /// Cells being packed for other nodes, or on their way.
    Replies,
}

impl Use {
    fn level(self) -> usize {
        match self {
            Self::Clients | Self::Rows | Self::KeptTiles => 0,
            Self::Request(_) | Self::Inputs | Self::FoldedInputs => 1,
            Self::Summary { .. } => 2,
            Self::Buffers | Self::Spare => 3,
            Self::ImportChecks | Self::Rebuilds | Self::Replies => 4,
        }
    }

    /// The most parts that one user may hold. Work asks for these as far ahead as it can, so without
    /// a limit each would take all of its level.
    fn most_parts(self) -> u64 {
        match self {
            Self::Buffers => 16,
            Self::Clients => 12,
            Self::Rows => 10,
            Self::KeptTiles => 8,
            Self::Inputs | Self::FoldedInputs | Self::Spare => 6,
            Self::Request(_) | Self::ImportChecks | Self::Rebuilds => 4,
            Self::Summary { .. } | Self::Replies => 2,
        }
    }
}

/// Requests of one class never queue behind those of another.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Class {
    Small,
    /// Too large for the room above the ceilings, whoever asks.
    Huge,
    Large,
}

/// Requests that are granted in the order in which they came.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct QueueId {
    purpose: Use,
    class: Class,
    user: u64,
    is_medium: bool,
}

#[derive(Default)]
struct Queue {
    held: u64,
    /// By ticket.
    waiting: BTreeMap<u64, Waiter>,
}

struct Waiter {
    bytes: u64,
    granted: oneshot::Sender<()>,
}

#[derive(Default)]
struct State {
    /// Only those that hold something or wait.
    queues: BTreeMap<QueueId, Queue>,
    held_by_level: [u64; CEILINGS.len()],
    tickets: u64,
}

pub struct Ledger {
    bytes: u64,
    /// What the memo holds now. It cannot wait, so the others share what it leaves.
    pub memo_bytes: Arc<AtomicU64>,
    state: Mutex<State>,
}

/// A request, and then its memory, until this is dropped.
pub struct Entry {
    ledger: Arc<Ledger>,
    queue: QueueId,
    ticket: u64,
    bytes: u64,
}

impl Ledger {
    pub fn new(bytes: u64) -> Arc<Self> {
        Arc::new(Self { bytes, memo_bytes: Arc::default(), state: Mutex::default() })
    }

    /// The most that one user may hold for this purpose, unless one request is larger.
    pub fn most(&self, purpose: Use) -> u64 {
        self.bytes / PARTS * purpose.most_parts()
    }

    pub fn unreserved(&self) -> u64 {
        self.bytes.saturating_sub(self.memo_bytes.load(Relaxed) + self.state.lock().held())
    }

    pub fn is_wanted(&self, purpose: Use) -> bool {
        self.state.lock().heads().iter().any(|(id, _)| id.purpose == purpose)
    }

    fn is_huge(&self, bytes: u64) -> bool {
        bytes > LEAST_HUGE_BYTES.max(self.bytes / PARTS * SMALL_PARTS)
    }

    /// Waits for room.
    pub async fn reserve(self: &Arc<Self>, purpose: Use, share: Share, bytes: u64) -> Entry {
        let (granted, mut grant) = oneshot::channel();
        let entry = {
            let mut state = self.state.lock();
            let entry = self.entry(&mut state, purpose, share, bytes);
            let waiter = Waiter { bytes: entry.bytes, granted };
            state.queues.entry(entry.queue).or_default().waiting.insert(entry.ticket, waiter);
            self.grant_what_fits(&mut state);
            entry
        };
        if entry.queue.class != Class::Huge {
            grant.await.expect("only its entry removes a waiter");
            return entry;
        }
        let mut held_before = self.state.lock().held();
        while timeout(STANDSTILL, &mut grant).await.is_err() {
            let mut state = self.state.lock();
            if state.held() >= held_before && state.is_idle(entry.queue) {
                let rivals = state.heads().into_iter().map(|(id, _)| id);
                let next = rivals.into_iter().find(|id| id.is_like(entry.queue));
                state.grant(next.expect("this request waits there"));
                self.grant_what_fits(&mut state);
            }
            held_before = state.held();
        }
        entry
    }

    /// Room that is free now, and that no work at its level is waiting for.
    pub fn try_reserve(self: &Arc<Self>, purpose: Use, bytes: u64) -> Option<Entry> {
        let (mut state, share) = (self.state.lock(), Share::outside_jobs(0));
        let id = QueueId { purpose, class: Class::Large, user: 0, is_medium: false };
        let is_wanted = |(other, queue): (&QueueId, &Queue)| {
            !queue.waiting.is_empty() && other.purpose.level() == purpose.level()
        };
        if state.queues.iter().any(is_wanted)
            || state.held_by(id) + bytes > self.most(purpose)
            || !self.fits(&state, purpose, bytes, 0)
        {
            return None;
        }
        let mut entry = self.entry(&mut state, purpose, share, bytes);
        entry.queue = id;
        state.hold(id, entry.bytes);
        Some(entry)
    }

    fn entry(self: &Arc<Self>, state: &mut State, purpose: Use, share: Share, bytes: u64) -> Entry {
        let class = match share.priority.is_small() {
            _ if self.is_huge(bytes) => Class::Huge,
            true => Class::Small,
            false => Class::Large,
        };
        let (user, is_medium) = (share.user, share.priority.is_medium());
        state.tickets += 1;
        let queue = QueueId { purpose, class, user, is_medium };
        Entry { ledger: self.clone(), queue, ticket: state.tickets, bytes: bytes.max(1) }
    }

    fn limit(&self) -> u64 {
        self.bytes.max(LEAST_LIMIT_BYTES).saturating_sub(self.memo_bytes.load(Relaxed))
    }

    /// Whether so many more bytes stay under every ceiling that counts them, raised by `extra_parts`.
    fn fits(&self, state: &State, purpose: Use, bytes: u64, extra_parts: u64) -> bool {
        let (part, mut held) = (self.limit() / PARTS, bytes);
        state.held_by_level.iter().zip(CEILINGS).enumerate().all(|(level, (own, ceiling))| {
            held += own;
            level < purpose.level() || held <= part * (ceiling + extra_parts)
        })
    }

    fn grant_what_fits(&self, state: &mut State) {
        while let Some(next) = self.next_to_grant(state) {
            state.grant(next);
        }
    }

    fn next_to_grant(&self, state: &State) -> Option<QueueId> {
        let heads = state.heads();
        let is_first = |&&(id, _): &&(QueueId, u64)| state.is_idle(id);
        let fits_at_all = |bytes| state.held() + bytes <= self.limit();
        let mut firsts = heads.iter().filter(is_first).peekable();
        // A first request that is left waiting is huge, and large work must drain to make room for it.
        let is_draining = firsts.peek().is_some();
        if let Some(&(id, _)) = firsts.find(|it| it.0.class != Class::Huge || fits_at_all(it.1)) {
            return Some(id);
        }
        // Requests that do not fit keep others of their kind from passing them for ever.
        let mut stuck = Vec::<QueueId>::new();
        heads.into_iter().find_map(|(id, bytes)| {
            let held = state.held_by(id);
            let is_small = id.class == Class::Small;
            let is_newcomer = held == 0 && bytes <= self.bytes / PARTS / 4;
            let extra_parts = if is_small { SMALL_PARTS } else { is_newcomer.into() };
            let must_yield = is_draining && !is_small
                || !is_newcomer && stuck.iter().any(|other| other.is_like(id));
            if must_yield || held > 0 && held + bytes > self.most(id.purpose) {
                return None;
            }
            stuck.push(id);
            self.fits(state, id.purpose, bytes, extra_parts).then_some(id)
        })
    }
}

impl QueueId {
    fn is_like(self, other: Self) -> bool {
        (self.purpose, self.class) == (other.purpose, other.class)
    }
}

impl State {
    fn held(&self) -> u64 {
        self.held_by_level.iter().sum()
    }

    fn held_by(&self, id: QueueId) -> u64 {
        self.queues.get(&id).map_or(0, |queue| queue.held)
    }

    /// Whether no user holds anything of this queue's use and class.
    fn is_idle(&self, id: QueueId) -> bool {
        let alike = self.queues.range(QueueId { user: 0, is_medium: false, ..id }..);
        alike.take_while(|(other, _)| other.is_like(id)).all(|(_, queue)| queue.held == 0)
    }

    /// The request at the head of each queue. Later uses go first, since their work is nearer its
    /// end, and then whoever holds least.
    fn heads(&self) -> Vec<(QueueId, u64)> {
        let mut heads = Vec::from_iter(self.queues.iter().filter_map(|(&id, queue)| {
            let (&ticket, waiter) = queue.waiting.first_key_value()?;
            Some(((Reverse(id.purpose), id.class, queue.held, ticket), (id, waiter.bytes)))
        }));
        heads.sort_by_key(|&(order, _)| order);
        heads.into_iter().map(|(_, head)| head).collect()
    }

    fn grant(&mut self, id: QueueId) {
        let head = self.queues.get_mut(&id).and_then(|queue| queue.waiting.pop_first());
        let (_, Waiter { bytes, granted }) = head.expect("the queue has a head");
        self.hold(id, bytes);
        // If nobody listens, its entry is about to be dropped.
        _ = granted.send(());
    }

    fn hold(&mut self, id: QueueId, bytes: u64) {
        self.queues.entry(id).or_default().held += bytes;
        self.held_by_level[id.purpose.level()] += bytes;
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        let state = &mut *self.ledger.state.lock();
        let queue = state.queues.get_mut(&self.queue).expect("a queue outlives its entries");
        if queue.waiting.remove(&self.ticket).is_none() {
            queue.held -= self.bytes;
            state.held_by_level[self.queue.purpose.level()] -= self.bytes;
        }
        if queue.held == 0 && queue.waiting.is_empty() {
            state.queues.remove(&self.queue);
        }
        self.ledger.grant_what_fits(state);
    }
}
