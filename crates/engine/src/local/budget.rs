//! A node's memory, divided by use.
//!
//! The parts are separate so that no wait can close a circle: a holder of `inputs` may wait for
//! another node's `buffers`, and a holder of `buffers` for its `replies`, but never the other way.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::FutureExt;
use halocline_platform::{Account, Activity, Buffer, Priority, Share};
use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, oneshot},
    time::timeout,
};

const UNIT_BYTES: u64 = 4096;
/// The longest chain of exchanges in one formula.
pub const DEPTHS: usize = 16;

/// Memory that is set aside until this is dropped.
#[derive(Default)]
pub struct Reservation(Vec<OwnedSemaphorePermit>);

impl Reservation {
    /// Both together.
    #[must_use]
    pub fn and(mut self, other: Self) -> Self {
        self.0.extend(other.0);
        self
    }

    /// Bytes that give this room back when the last of them has been sent.
    pub fn attach(self, bytes: impl Into<Bytes>) -> Bytes {
        Bytes::from_owner(Held { bytes: bytes.into(), _guard: self })
    }

    /// The same for the parts of a reply, but for no longer than `limit`, in case they are never sent.
    pub(crate) fn attach_for(self, mut parts: Vec<Bytes>, limit: Duration) -> Vec<Bytes> {
        let (guard, sent) = oneshot::channel::<()>();
        tokio::spawn(timeout(limit, sent).map(|_| drop(self)));
        parts.push(Bytes::from_owner(Held { bytes: Bytes::new(), _guard: guard }));
        parts
    }
}

/// A reply's parts as one, which keeps any room that was [attached](Reservation::attach_for) to them.
pub fn join_reply(mut parts: Vec<Bytes>) -> Bytes {
    let room = parts.pop_if(|last| last.is_empty());
    Bytes::from_owner(Held { bytes: Buffer::join(&parts), _guard: room })
}

/// Bytes, and something that is dropped with them.
struct Held<Guard> {
    bytes: Bytes,
    _guard: Guard,
}

impl<Guard> AsRef<[u8]> for Held<Guard> {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Bytes that are handed out first come, first served.
pub struct Budget {
    units: u32,
    free: Arc<Semaphore>,
}

impl Budget {
    /// A budget of which nothing is taken.
    pub fn new(bytes: u64) -> Self {
        let units = (bytes / UNIT_BYTES).clamp(1, 1 << 28) as u32;
        Self { units, free: Arc::new(Semaphore::new(units as usize)) }
    }

    /// Its size.
    pub fn bytes(&self) -> u64 {
        u64::from(self.units) * UNIT_BYTES
    }

    fn reserved(&self) -> u64 {
        self.bytes() - self.free.available_permits() as u64 * UNIT_BYTES
    }

    /// Waits for room. A request for more than there is gets all of it.
    pub async fn reserve(&self, bytes: u64) -> Reservation {
        let units = bytes.div_ceil(UNIT_BYTES).min(self.units.into()) as u32;
        let permit = self.free.clone().acquire_many_owned(units).await;
        Reservation(vec![permit.expect("a budget is never closed")])
    }

    /// Room that is free now.
    pub fn try_reserve(&self, bytes: u64) -> Option<Reservation> {
        let units = bytes.div_ceil(UNIT_BYTES).try_into().ok()?;
        Some(Reservation(vec![self.free.clone().try_acquire_many_owned(units).ok()?]))
    }
}

/// A user's bytes of a [`SharedBudget`], and their one pass into its quarter for small jobs.
type UsersShare = Arc<[Budget; 2]>;

/// A budget of which large work leaves a quarter, so that small jobs and repair never queue behind it.
pub struct SharedBudget {
    all: Budget,
    large: Budget,
    /// What each user's large jobs may hold, and apart from those the medium ones.
    share_bytes: u64,
    /// The half of the small jobs' quarter that others may pass into.
    passes: Budget,
    shares: Mutex<BTreeMap<(u64, bool), UsersShare>>,
}

impl SharedBudget {
    fn new(bytes: u64) -> Self {
        let (all, large) = (Budget::new(bytes), Budget::new(bytes / 4 * 3));
        Self {
            share_bytes: large.bytes(),
            passes: Budget::new(bytes / 8),
            all,
            large,
            shares: Mutex::default(),
        }
    }

    /// One of which a user's jobs get only half.
    fn halved(bytes: u64) -> Self {
        Self { share_bytes: bytes / 2, ..Self::new(bytes) }
    }

    /// Waits for room that a job may hold for long. It queues for its user's share first. Each user may
    /// also have one modest reservation in the small jobs' quarter, so that others' long jobs stop nobody.
    pub async fn reserve_share(&self, share: Share, bytes: u64) -> Reservation {
        let Share { user, priority, .. } = share;
        if priority.is_small() {
            return self.reserve(bytes).await;
        }
        let new = || Arc::new([self.share_bytes, 1].map(Budget::new));
        let own =
            self.shares.lock().entry((user, priority.is_medium())).or_insert_with(new).clone();
        let [own, pass] = &*own;
        let held = own.reserve(bytes).await;
        let waiting = self.reserve_for(priority, bytes);
        if bytes > self.passes.bytes() / 2 {
            return held.and(waiting.await);
        }
        let newcomer = async {
            let pass = pass.reserve(1).await.and(self.passes.reserve(bytes).await);
            pass.and(self.all.reserve(bytes).await)
        };
        held.and(tokio::select! {
            biased;
            room = waiting => room,
            room = newcomer => room,
        })
    }

    pub fn bytes(&self) -> u64 {
        self.all.bytes()
    }

    /// Waits for room for a small job or for no job. What would not fit in the quarter is large work.
    pub async fn reserve(&self, bytes: u64) -> Reservation {
        self.reserve_for(Priority::Small, bytes).await
    }

    /// Waits for room for a job's work.
    pub async fn reserve_for(&self, priority: Priority, bytes: u64) -> Reservation {
        if priority.is_small() && bytes <= self.all.bytes() - self.large.bytes() {
            return self.all.reserve(bytes).await;
        }
        let bytes = bytes.min(self.large.bytes());
        self.large.reserve(bytes).await.and(self.all.reserve(bytes).await)
    }
}

pub struct Memory {
    /// Bodies of uploads and reads. One user may hold two thirds of it.
    pub clients: Budget,
    /// Carries and halos that wait for their brick's turn.
    pub inputs: SharedBudget,
    /// The same for summaries, by the depth of exchanges below them. Each waits only for lower ones.
    pub summary_inputs: [SharedBudget; DEPTHS],
    /// The same for summaries that check another node's, which may be holding up those above.
    pub witness_inputs: [SharedBudget; DEPTHS],
    /// Bricks being read and written.
    buffers: SharedBudget,
    /// Cells being packed for other nodes, or on their way.
    pub replies: Budget,
    /// Stored tiles that have been loaded for a brick's summaries and its output.
    pub kept_tiles: Budget,
    /// Rows of parity that are being made. It is taken before any other.
    pub rows: Budget,
    /// As `inputs`, for the bricks that go into those rows.
    pub folded_inputs: Budget,
    /// Stored tiles that a holder keeps until all their voters have them. It is used only while some
    /// memory is [unreserved](Self::unreserved), and nothing waits for it.
    pub windows: Budget,
    /// Tiles from which a lost one is being rebuilt. Its holders wait only for `replies`.
    pub rebuilds: Budget,
    /// Totals, carries and rims that others may ask for again.
    pub memo_bytes: u64,
    /// What the totals of one tree's columns take on their way up. They are reserved as inputs.
    pub totals_bytes: u64,
    /// Stored tiles that have been read, or taken from another voter, before their pass has room for them.
    pub read_early: Budget,
    pub taken_early: Budget,
    bytes: u64,
}

impl Memory {
    pub fn divide(bytes: u64) -> Self {
        let sixteenths = |count: u64| bytes / 16 * count;
        Self {
            clients: Budget::new(sixteenths(6)),
            inputs: SharedBudget::halved(sixteenths(3)),
            summary_inputs: [(); DEPTHS].map(|()| SharedBudget::halved(sixteenths(2))),
            witness_inputs: [(); DEPTHS].map(|()| SharedBudget::new(sixteenths(1))),
            buffers: SharedBudget::new(sixteenths(5)),
            replies: Budget::new(sixteenths(1)),
            kept_tiles: Budget::new(sixteenths(4)),
            rows: Budget::new(sixteenths(5)),
            folded_inputs: Budget::new(sixteenths(3)),
            windows: Budget::new(sixteenths(2)),
            rebuilds: Budget::new(sixteenths(2)),
            memo_bytes: bytes / 16 * 3,
            totals_bytes: sixteenths(1),
            read_early: Budget::new(sixteenths(1) / 2),
            taken_early: Budget::new(sixteenths(1)),
            bytes,
        }
    }

    /// What nothing has reserved. It may be used for what can be dropped at any time.
    pub fn unreserved(&self) -> u64 {
        let shared = self.summary_inputs.iter().chain(&self.witness_inputs);
        let shared = shared.chain([&self.inputs, &self.buffers]).map(|it| &it.all);
        let plain =
            [&self.clients, &self.replies, &self.kept_tiles, &self.read_early, &self.taken_early];
        let striped = [&self.rows, &self.folded_inputs, &self.windows, &self.rebuilds];
        let reserved: u64 = shared.chain(plain).chain(striped).map(Budget::reserved).sum();
        self.bytes.saturating_sub(reserved + self.memo_bytes)
    }

    /// Room in the [windows](Self::windows), if there is any now.
    pub fn spare_room(&self, bytes: u64) -> Option<Reservation> {
        self.windows.try_reserve(bytes).filter(|_| self.unreserved() > 0)
    }

    /// The most that large jobs may hold for reading and writing bricks.
    pub fn large_bytes(&self) -> u64 {
        self.buffers.large.bytes()
    }

    /// Waits for room to read or write a brick.
    pub async fn buffers(&self, bytes: u64, account: &Account) -> impl Send + use<> {
        let _waiting = account.lap(Activity::Reserve);
        self.buffers.reserve_for(account.priority(), bytes).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn small_work_does_not_queue_behind_large_work() {
        let memory = Arc::new(Memory::divide(512 << 20));
        let _held = memory.inputs.reserve_for(Priority::Large, 1 << 30).await;
        for (priority, bytes) in [(Priority::Large, 1), (Priority::Small, 64 << 20)] {
            let memory = memory.clone();
            let waiting =
                tokio::spawn(async move { memory.inputs.reserve_for(priority, bytes).await });
            assert!(timeout(Duration::from_secs(1), waiting).await.is_err());
        }
        assert!(timeout(Duration::from_secs(1), memory.inputs.reserve(16 << 20)).await.is_ok());
    }

    #[tokio::test]
    async fn long_jobs_leave_room_for_each_further_user() {
        let memory = Memory::divide(512 << 20);
        let mut held = Vec::new();
        for user in 0..4 {
            let share = |job| Share { user, job, priority: Priority::Large };
            let take = |job| memory.inputs.reserve_share(share(job), 4 << 20);
            let take = |job| tokio::task::unconstrained(take(job)).now_or_never();
            held.push(Vec::from_iter((0..).map_while(take)));
        }
        assert_eq!(Vec::from_iter(held.iter().map(Vec::len)), [12, 7, 1, 1]);
        assert!(memory.inputs.all.try_reserve(12 << 20).is_some(), "small jobs have room too");
    }

    /// An open bug: each use has a budget of its own, and those add up to more than there is.
    #[tokio::test]
    #[should_panic(expected = "more than the limit")]
    async fn reservations_of_all_kinds_together_stay_within_the_limit() {
        let memory = Memory::divide(512 << 20);
        let all = [&memory.clients, &memory.kept_tiles, &memory.rows, &memory.buffers.all];
        let held = all.map(|it| it.try_reserve(it.bytes()));
        let bytes: u64 = all.map(Budget::reserved).iter().sum();
        assert!(bytes <= memory.bytes, "more than the limit is reserved");
        drop(held);
    }

    #[tokio::test]
    async fn reservations_of_any_kind_leave_less_unreserved() {
        let memory = Memory::divide(16 << 20);
        assert_eq!(memory.unreserved(), 13 << 20);
        let inputs = memory.summary_inputs[3].reserve_for(Priority::Large, 1 << 20).await;
        let held = inputs.and(memory.clients.reserve(6 << 20).await);
        assert_eq!(memory.unreserved(), 6 << 20);
        drop(held);
        assert_eq!(memory.unreserved(), 13 << 20);
    }

    #[tokio::test(start_paused = true)]
    async fn bytes_that_are_never_sent_give_their_room_back_in_time() {
        let (budget, second) = (Budget::new(UNIT_BYTES), Duration::from_secs(1));
        let _unsent = budget.reserve(1).await.attach_for(vec!["tiles".into()], 2 * second);
        assert!(timeout(second, budget.reserve(1)).await.is_err());
        assert!(timeout(2 * second, budget.reserve(1)).await.is_ok());
    }
}
