//! The one account of a node's `--memory`, from which every use takes what the others leave.
//!
//! **Why no wait can close a circle.** An owner of one [`Use`] waits only for uses that come later, on
//! any node. A use that holds nothing is granted its next ordinary request, whatever the others hold. So
//! the last use always goes on, and gives its memory back; then so does the one before it, and so on.
//!
//! **Why the total is bounded.** Any other request must fit under the [ceilings](CEILINGS), which leave
//! room for those first ones. A first request that is larger than an ordinary one must fit in the
//! memory, and other work drains until it does. If that comes to a standstill, a job is
//! [refused](Shortage), which also breaks any circle. What is only [kept](KeptUse) gives way to all.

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
use tokio::{
    sync::{Notify, oneshot},
    time::{Instant, timeout},
};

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
/// The most that an ordinary pass asks for.
const ORDINARY_BYTES: u64 = 16 << 20;
/// A larger first request looks this often whether memory is still coming free. If not, one that
/// belongs to no job goes ahead, since nothing could tell it to ask for less.
const STANDSTILL: Duration = Duration::from_millis(250);
/// A job is refused after a standstill of so long, if its own work is in the way.
const OWN_PATIENCE: Duration = Duration::from_secs(2);
/// The same if other jobs are. The oldest waits twice as long, so that the others give way to it.
const PATIENCE: Duration = Duration::from_secs(15);
/// What a [`KeptUse`] may have however much is reserved.
const LEAST_KEPT_BYTES: u64 = 4 << 20;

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

    fn is_for_parity(self) -> bool {
        matches!(self, Self::Rows | Self::FoldedInputs)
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

/// What holds memory without waiting for it, and can drop what it holds. The first goes first.
#[derive(Clone, Copy)]
pub enum KeptUse {
    /// It has the room that the others leave.
    Stretches,
    /// Its values are dear, so the ceilings share what it leaves.
    Memo,
}

/// Why a job's request cannot be granted.
#[derive(Debug, PartialEq, Eq)]
pub enum Shortage {
    /// With what the job holds, and cannot give back without it, it comes to so many bytes.
    Own(u64),
    /// Other jobs hold the memory and do not get on either, or its parity does, which may give way to copies.
    Passing,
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
    job: u64,
    bytes: u64,
    granted: oneshot::Sender<()>,
}

#[derive(Default)]
struct State {
    /// Only those that hold something or wait.
    queues: BTreeMap<QueueId, Queue>,
    held_by_level: [u64; CEILINGS.len()],
    held_by_job: BTreeMap<(u64, Use), u64>,
    tickets: u64,
}

pub struct Ledger {
    pub bytes: u64,
    /// What each [`KeptUse`] holds now.
    kept: [AtomicU64; 2],
    /// Told when a reservation needs some of that.
    pub overdrawn: Notify,
    state: Mutex<State>,
}

/// A request, and then its memory, until this is dropped.
pub struct Entry {
    ledger: Arc<Ledger>,
    queue: QueueId,
    ticket: u64,
    job: u64,
    bytes: u64,
}

impl Ledger {
    pub fn new(bytes: u64) -> Arc<Self> {
        let (kept, overdrawn, state) = Default::default();
        Arc::new(Self { bytes, kept, overdrawn, state })
    }

    /// The most that one user may hold for this purpose, unless one request is larger.
    pub fn most(&self, purpose: Use) -> u64 {
        self.bytes / PARTS * purpose.most_parts()
    }

    /// The most that such a use may hold now.
    pub fn room_for(&self, kept_use: KeptUse) -> u64 {
        let room = match kept_use {
            KeptUse::Stretches => self.limit(),
            KeptUse::Memo => self.total(),
        };
        room.saturating_sub(self.state.lock().held()).max(LEAST_KEPT_BYTES)
    }

    pub fn note_kept(&self, kept_use: KeptUse, bytes: u64) {
        self.kept[kept_use as usize].store(bytes, Relaxed);
    }

    pub fn is_wanted(&self, purpose: Use) -> bool {
        self.state.lock().heads().iter().any(|(id, _)| id.purpose == purpose)
    }

    fn is_huge(&self, bytes: u64) -> bool {
        bytes > ORDINARY_BYTES.max(self.bytes / PARTS * SMALL_PARTS)
    }

    /// Waits for room. Work that belongs to no job is never refused.
    pub async fn reserve(
        self: &Arc<Self>,
        purpose: Use,
        share: Share,
        bytes: u64,
    ) -> Result<Entry, Shortage> {
        let is_jobs = share.job != Share::outside_jobs(0).job;
        if is_jobs && bytes > self.total() {
            return Err(if purpose.is_for_parity() {
                Shortage::Passing
            } else {
                Shortage::Own(bytes)
            });
        }
        let (granted, mut grant) = oneshot::channel();
        let entry = {
            let mut state = self.state.lock();
            let entry = self.entry(&mut state, purpose, share, bytes);
            let waiter = Waiter { job: entry.job, bytes: entry.bytes, granted };
            state.queues.entry(entry.queue).or_default().waiting.insert(entry.ticket, waiter);
            self.grant_what_fits(&mut state);
            entry
        };
        if bytes <= ORDINARY_BYTES {
            grant.await.expect("only its entry removes a waiter");
            return Ok(entry);
        }
        let (mut least_held, mut since) = (self.state.lock().held(), Instant::now());
        while timeout(STANDSTILL, &mut grant).await.is_err() {
            let mut state = self.state.lock();
            if !state.is_first(&entry) || state.held() < least_held {
                (least_held, since) = (state.held(), Instant::now());
            } else if !is_jobs {
                state.grant(entry.queue);
                self.grant_what_fits(&mut state);
            } else {
                match self.obstacle(&state, &entry) {
                    Some((shortage, patience)) if since.elapsed() >= patience => {
                        return Err(shortage);
                    }
                    Some(_) => {}
                    None => since = Instant::now(),
                }
            }
        }
        Ok(entry)
    }

    /// What may keep a first request from ever fitting, and how long to hope that it will not.
    fn obstacle(&self, state: &State, entry: &Entry) -> Option<(Shortage, Duration)> {
        let (mut own, mut all, mut owners) = (entry.bytes, entry.bytes, Vec::new());
        let mut has_parity = false;
        for (&(job, purpose), &bytes) in &state.held_by_job {
            if purpose < entry.queue.purpose {
                (own, all) = (own + u64::from(job == entry.job) * bytes, all + bytes);
                has_parity |= job == entry.job && purpose.is_for_parity();
                owners.push(job);
            }
        }
        // Later uses always end, and their job's earlier ones may end with them.
        let gets_on = |job: u64| {
            let mut later =
                state.held_by_job.range((job, entry.queue.purpose)..=(job, Use::Replies));
            later.any(|(&(_, purpose), _)| purpose != Use::Spare)
        };
        if own > self.total() {
            let shortage = if has_parity { Shortage::Passing } else { Shortage::Own(own) };
            return (!gets_on(entry.job)).then_some((shortage, OWN_PATIENCE));
        }
        let is_oldest = owners.iter().all(|&job| job >= entry.job);
        (all > self.total() && !owners.into_iter().any(gets_on))
            .then_some((Shortage::Passing, PATIENCE * (1 + u32::from(is_oldest))))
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
        state.hold(id, entry.job, entry.bytes);
        self.grant_what_fits(&mut state);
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
        let (ticket, job) = (state.tickets, share.job);
        Entry { ledger: self.clone(), queue, ticket, job, bytes: bytes.max(1) }
    }

    fn total(&self) -> u64 {
        self.bytes.max(LEAST_LIMIT_BYTES)
    }

    /// What the ceilings are parts of.
    fn limit(&self) -> u64 {
        self.total().saturating_sub(self.kept[KeptUse::Memo as usize].load(Relaxed))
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
        if state.held() + self.kept.iter().map(|it| it.load(Relaxed)).sum::<u64>() > self.total() {
            self.overdrawn.notify_one();
        }
    }

    fn next_to_grant(&self, state: &State) -> Option<QueueId> {
        let heads = state.heads();
        let mut firsts = Vec::from_iter(heads.iter().filter(|&&(id, _)| state.is_idle(id)));
        // Ordinary ones could otherwise take the room for a larger one each time that it came free.
        firsts.sort_by_key(|&&(_, bytes)| bytes <= ORDINARY_BYTES);
        let may_go = |bytes| bytes <= ORDINARY_BYTES || state.held() + bytes <= self.total();
        if let Some(&&(id, _)) = firsts.iter().find(|&&&(_, bytes)| may_go(bytes)) {
            return Some(id);
        }
        // Large work must drain to make room for a first request that is left waiting.
        let is_draining = !firsts.is_empty();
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

    /// Whether a request is at the head of its queue, and its use and class hold nothing.
    fn is_first(&self, entry: &Entry) -> bool {
        let head = self.queues.get(&entry.queue).and_then(|it| it.waiting.first_key_value());
        head.is_some_and(|(&ticket, _)| ticket == entry.ticket) && self.is_idle(entry.queue)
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
        let (_, Waiter { job, bytes, granted }) = head.expect("the queue has a head");
        self.hold(id, job, bytes);
        // If nobody listens, its entry is about to be dropped.
        _ = granted.send(());
    }

    fn hold(&mut self, id: QueueId, job: u64, bytes: u64) {
        *self.held_by_job.entry((job, id.purpose)).or_default() += bytes;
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
            let name = (self.job, self.queue.purpose);
            let rest = state.held_by_job.remove(&name).expect("its job holds it") - self.bytes;
            state.held_by_job.extend((rest > 0).then_some((name, rest)));
        }
        if queue.held == 0 && queue.waiting.is_empty() {
            state.queues.remove(&self.queue);
        }
        self.ledger.grant_what_fits(state);
    }
}
