//! What the parts of a node reserve their memory from. All of it is one [`Ledger`].

use std::{cmp::Reverse, sync::Arc};

use halocline_core::{Error, Result, error};
use halocline_platform::{Account, Activity, Priority, Share};

use super::{
    Reservation,
    ledger::{KeptUse, Ledger, Shortage, Use},
};

/// The longest chain of exchanges in one formula.
pub const DEPTHS: usize = 16;
const REMEDY: &str = "give the nodes more, or select less";

/// A handle by which to reserve memory for one [`Use`].
pub struct MemoryUse {
    ledger: Arc<Ledger>,
    purpose: Use,
}

impl MemoryUse {
    /// The most that one user's work may hold, unless a single request is larger.
    pub fn bytes(&self) -> u64 {
        self.ledger.most(self.purpose)
    }

    /// Waits for room for work that belongs to no job. It does not queue behind large jobs.
    pub async fn reserve(&self, bytes: u64) -> Reservation {
        let share = Share::outside_jobs(0).with(Priority::Small);
        let entry = self.ledger.reserve(self.purpose, share, bytes).await;
        Reservation::of(entry.expect("only a job is refused"))
    }

    /// Waits for room for a job's work. It fails if that can never fit beside what the job holds.
    pub async fn reserve_share(&self, share: Share, bytes: u64) -> Result<Reservation> {
        let entry = self.ledger.reserve(self.purpose, share, bytes).await;
        entry.map(Reservation::of).map_err(|shortage| match shortage {
            Shortage::Own(bytes) => refusal(&self.ledger, bytes),
            Shortage::Passing => error!(Unavailable, "other work fills a node's memory; {REMEDY}"),
        })
    }

    /// Whether anybody is waiting for room.
    pub fn is_wanted(&self) -> bool {
        self.ledger.is_wanted(self.purpose)
    }
}

fn refusal(ledger: &Ledger, bytes: u64) -> Error {
    error!(
        Invalid,
        "one brick of this needs {} MiB at once, and a node's --memory is {} MiB; {REMEDY}",
        bytes.div_ceil(1 << 20),
        ledger.bytes >> 20
    )
}

/// The room of something that is only kept, and can be dropped at any time.
#[derive(Clone)]
pub struct KeptRoom {
    ledger: Arc<Ledger>,
    kept_use: KeptUse,
    /// The most that it ever is.
    pub most_bytes: u64,
}

impl KeptRoom {
    /// What it is now. It shrinks when [reservations](Memory::overdrawn) need the memory.
    pub fn bytes(&self) -> u64 {
        self.ledger.room_for(self.kept_use).min(self.most_bytes)
    }

    /// Says how much is kept.
    pub fn note(&self, bytes: u64) {
        self.ledger.note_kept(self.kept_use, bytes);
    }
}

/// See [`Use`] for what each is for, and which may wait for which.
pub struct Memory {
    ledger: Arc<Ledger>,
    pub clients: MemoryUse,
    pub rows: MemoryUse,
    pub kept_tiles: MemoryUse,
    pub inputs: MemoryUse,
    pub folded_inputs: MemoryUse,
    buffers: MemoryUse,
    pub import_checks: MemoryUse,
    pub rebuilds: MemoryUse,
    pub replies: MemoryUse,
    /// For totals, carries and rims that others may ask for again.
    pub memo: KeptRoom,
    /// For stored tiles that others have yet to take.
    pub stretches: KeptRoom,
    /// What the totals of one tree's columns take on their way up. They are reserved as inputs.
    pub totals_bytes: u64,
}

impl Memory {
    pub fn new(bytes: u64) -> Self {
        let ledger = Ledger::new(bytes);
        let of = |purpose| MemoryUse { ledger: ledger.clone(), purpose };
        let kept =
            |kept_use| KeptRoom { ledger: ledger.clone(), kept_use, most_bytes: bytes / 16 * 3 };
        Self {
            clients: of(Use::Clients),
            rows: of(Use::Rows),
            kept_tiles: of(Use::KeptTiles),
            inputs: of(Use::Inputs),
            folded_inputs: of(Use::FoldedInputs),
            buffers: of(Use::Buffers),
            import_checks: of(Use::ImportChecks),
            rebuilds: of(Use::Rebuilds),
            replies: of(Use::Replies),
            memo: kept(KeptUse::Memo),
            stretches: kept(KeptUse::Stretches),
            totals_bytes: bytes / 16,
            ledger,
        }
    }

    /// For the inputs of summaries with this many exchanges below them, or for those of their witnesses.
    pub fn summary_inputs(&self, depth: usize, is_witness: bool) -> MemoryUse {
        let purpose = Use::Summary { depth: Reverse(depth), is_witness };
        MemoryUse { ledger: self.ledger.clone(), purpose }
    }

    /// For a step of answering a client's request. Its owners may wait for steps with higher numbers.
    pub fn request_step(&self, number: u8) -> MemoryUse {
        MemoryUse { ledger: self.ledger.clone(), purpose: Use::Request(number) }
    }

    /// Waits until reservations need memory that is only kept. It is for one caller.
    pub async fn overdrawn(&self) {
        self.ledger.overdrawn.notified().await;
    }

    #[cfg(test)]
    pub fn refusal(&self, bytes: u64) -> Error {
        refusal(&self.ledger, bytes)
    }

    #[cfg(test)]
    pub fn unreserved(&self) -> u64 {
        self.ledger.room_for(KeptUse::Stretches)
    }

    /// Room for stretches that are asked for early, if there is any now.
    pub fn spare_room(&self, bytes: u64) -> Option<Reservation> {
        self.ledger.try_reserve(Use::Spare, bytes).map(Reservation::of)
    }

    /// Whether an error is for lack of memory. Nodes have unlike memories, so it shows no miscalculation.
    pub fn is_refusal(error: &Error) -> bool {
        error.message.contains(REMEDY)
    }

    /// The most that one job should ask for at once to read or write bricks, if it has the choice.
    pub fn large_bytes(&self) -> u64 {
        self.buffers.bytes() / 2
    }

    /// Waits for room to read or write a brick.
    pub async fn buffers(&self, bytes: u64, account: &Account) -> Result<Reservation> {
        let _waiting = account.lap(Activity::Reserve);
        self.buffers.reserve_share(account.share, bytes).await
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::{FutureExt, future::join_all};
    use tokio::time::{Instant, sleep, timeout};

    use super::*;

    const MIB: u64 = 1 << 20;
    const LIMIT: u64 = 1024 * MIB;

    fn large(user: u64) -> Share {
        Share::outside_jobs(user)
    }

    fn of_job(job: u64) -> Share {
        Share { job, ..large(0) }
    }

    /// Reserves so much again and again, for as long as that needs no wait.
    fn fill(of: &MemoryUse, share: Share, bytes: u64) -> Vec<Reservation> {
        let take = |_| tokio::task::unconstrained(of.reserve_share(share, bytes)).now_or_never();
        (0..).map_while(take).map(Result::unwrap).collect()
    }

    fn uses(memory: &Memory) -> Vec<MemoryUse> {
        let summary = |depth, is_witness| Use::Summary { depth: Reverse(depth), is_witness };
        let early = [Use::Clients, Use::Rows, Use::KeptTiles, Use::Inputs, Use::FoldedInputs];
        let late = [summary(1, false), summary(0, true), Use::Buffers, Use::Rebuilds, Use::Replies];
        let handle = |purpose| MemoryUse { ledger: memory.ledger.clone(), purpose };
        early.into_iter().chain(late).map(handle).collect()
    }

    #[tokio::test]
    async fn reservations_of_all_kinds_together_stay_within_the_limit() {
        for is_reversed in [false, true] {
            let (memory, mut held) = (Memory::new(LIMIT), Vec::new());
            memory.memo.note(memory.memo.most_bytes);
            let mut uses = uses(&memory);
            is_reversed.then(|| uses.reverse());
            for priority in [Priority::Large, Priority::Medium, Priority::Small] {
                for (of, user) in uses.iter().flat_map(|of| (0..20).map(move |user| (of, user))) {
                    held.extend(fill(of, large(user).with(priority), 4 * MIB));
                }
            }
            let bytes = held.len() as u64 * 4 * MIB + memory.memo.most_bytes;
            assert!(bytes <= LIMIT && bytes > LIMIT / 8 * 7, "{} MiB", bytes / MIB);
            assert_eq!(memory.unreserved(), (LIMIT - bytes).max(4 * MIB));
            drop(held);
            assert_eq!(memory.unreserved(), LIMIT - memory.memo.most_bytes);
        }
    }

    #[tokio::test]
    async fn a_busy_use_has_what_idle_ones_leave() {
        let memory = Memory::new(LIMIT);
        assert_eq!(fill(&memory.buffers, large(0), 8 * MIB).len(), 64);
        let _others = [&memory.rows, &memory.inputs].map(|of| fill(of, large(0), 8 * MIB));
        assert_eq!(fill(&memory.buffers, large(0), 8 * MIB).len(), 40);
    }

    #[tokio::test(start_paused = true)]
    async fn small_jobs_and_further_users_do_not_queue_behind_large_jobs() {
        let memory = Arc::new(Memory::new(LIMIT));
        let uses = uses(&memory);
        let _held =
            [0, 1, 2].map(|user| Vec::from_iter(uses.iter().map(|of| fill(of, large(user), MIB))));
        let other = memory.clone();
        let waiting = tokio::spawn(async move { other.inputs.reserve_share(large(0), MIB).await });
        assert!(timeout(Duration::from_secs(1), waiting).await.is_err());
        assert!(memory.inputs.is_wanted() && memory.spare_room(MIB).is_none());
        assert_eq!(fill(&memory.inputs, large(3), 4 * MIB).len(), 1);
        assert!(fill(&memory.inputs, large(0).with(Priority::Small), 4 * MIB).len() >= 7);
    }

    #[tokio::test(start_paused = true)]
    async fn a_huge_request_of_no_job_waits_for_others_to_drain_but_not_for_ever() {
        let (memory, start) = (Memory::new(LIMIT), Instant::now());
        let mut others = fill(&memory.buffers, large(0), 8 * MIB);
        let draining = async {
            while others.len() > 10 {
                sleep(Duration::from_millis(100)).await;
                others.pop();
                assert!(fill(&memory.buffers, large(0), 8 * MIB).is_empty());
            }
        };
        let huge = memory.inputs.reserve_share(large(1), 900 * MIB).map(|it| (it, start.elapsed()));
        let (((held, waited), ()), _rest) = (tokio::join!(huge, draining), others);
        assert_eq!(waited, Duration::from_millis(100 * (64 - 15)));
        // Its owner now needs more than is left, and nothing will come free until it has that.
        let more = memory.buffers.reserve_share(large(1), 500 * MIB);
        assert!(timeout(Duration::from_secs(1), more).await.is_ok());
        drop(held);
    }

    #[tokio::test(start_paused = true)]
    async fn a_job_waits_for_slow_work_however_long_that_takes() {
        let memory = Memory::new(LIMIT);
        let inputs = memory.inputs.reserve_share(of_job(2), 400 * MIB).await.unwrap();
        let pass = memory.buffers.reserve_share(of_job(2), 400 * MIB).await.unwrap();
        let (hour, start) = (Duration::from_hours(1), Instant::now());
        let summary = memory.summary_inputs(0, false);
        let asking = summary.reserve_share(of_job(1), 700 * MIB).map(|it| (it, start.elapsed()));
        let ((granted, waited), ()) =
            tokio::join!(asking, sleep(hour).map(|()| drop((inputs, pass))));
        assert!(granted.is_ok() && waited == hour);
    }

    #[tokio::test(start_paused = true)]
    async fn a_job_is_refused_if_its_pieces_fit_only_one_by_one() {
        let (memory, job) = (Memory::new(LIMIT), of_job(1));
        let _inputs = memory.inputs.reserve_share(job, 400 * MIB).await.unwrap();
        let _summary = memory.summary_inputs(0, false).reserve_share(job, 400 * MIB).await.unwrap();
        assert!(memory.buffers.reserve_share(job, 224 * MIB).await.is_ok());
        let refusal = memory.buffers.reserve_share(job, 400 * MIB).await.err().unwrap();
        assert!(Memory::is_refusal(&refusal) && !refusal.is_retryable());
        assert!(refusal.message.contains("needs 1200 MiB at once"), "{refusal}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_job_that_lacks_room_only_for_parity_may_try_again() {
        let (memory, job) = (Memory::new(LIMIT), of_job(1));
        assert!(memory.rows.reserve_share(job, LIMIT + 1).await.err().unwrap().is_retryable());
        let _row = memory.rows.reserve_share(job, 400 * MIB).await.unwrap();
        assert!(memory.buffers.reserve_share(job, 700 * MIB).await.err().unwrap().is_retryable());
    }

    #[tokio::test(start_paused = true)]
    async fn of_two_jobs_in_each_others_way_the_younger_gives_way_and_may_try_again() {
        let memory = Memory::new(LIMIT);
        let work = async |job, first: &MemoryUse| {
            let _held = first.reserve_share(of_job(job), 400 * MIB).await?;
            sleep(Duration::from_millis(job)).await;
            memory
                .buffers
                .reserve_share(Share { user: job, ..of_job(job) }, 400 * MIB)
                .await
                .map(drop)
        };
        let (older, younger) = tokio::join!(work(1, &memory.rows), work(2, &memory.inputs));
        assert!(older.is_ok() && younger.unwrap_err().is_retryable());
    }

    #[tokio::test(start_paused = true)]
    async fn what_is_only_kept_gives_way_to_a_reservation() {
        let memory = Memory::new(LIMIT);
        [&memory.memo, &memory.stretches].iter().for_each(|it| it.note(it.bytes()));
        let _inputs = memory.inputs.reserve_share(of_job(1), 600 * MIB).await.unwrap();
        assert!(memory.overdrawn().now_or_never().is_none());
        let _pass = memory.buffers.reserve_share(of_job(1), 300 * MIB).await.unwrap();
        assert!(memory.overdrawn().now_or_never().is_some());
        assert_eq!([memory.memo.bytes(), memory.stretches.bytes()], [124 * MIB, 4 * MIB]);
    }

    #[tokio::test(start_paused = true)]
    async fn work_that_takes_uses_in_their_order_always_ends() {
        for seed in 0..20u64 {
            let memory = Memory::new(64 * MIB);
            let uses = uses(&memory);
            let work = async |nth: u64| {
                let draw =
                    |step: u64| halocline_core::Digest::of_value(&(seed, nth, step)).number();
                let priority =
                    [Priority::Large, Priority::Medium, Priority::Small][nth as usize % 3];
                let mut held = Vec::new();
                for (of, drawn) in uses.iter().zip((0..).map(draw)).filter(|it| it.1 % 3 == 0) {
                    let bytes = 1 << (16 + drawn / 3 % 10);
                    let room = of.reserve_share(large(nth % 5).with(priority), bytes);
                    // Some give up as they wait.
                    let patience = if nth.is_multiple_of(7) {
                        Duration::from_millis(5)
                    } else {
                        Duration::MAX
                    };
                    held.extend(timeout(patience, room).await);
                    sleep(Duration::from_millis(3)).await;
                }
            };
            assert!(timeout(Duration::from_hours(1), join_all((0..60).map(work))).await.is_ok());
            assert_eq!(memory.unreserved(), 64 * MIB);
        }
    }
}
