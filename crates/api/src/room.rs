//! The memory that requests wait for.
//!
//! A request takes room for its body, then for what that becomes when parsed, and then its turns and
//! room to plan. It may then wait for a witness, which has its own of all but the first.
//! Nothing waits in the other direction, so no wait can close a circle.

use std::{collections::HashMap, sync::Arc, time::Duration};

use halocline_catalog::Version;
use halocline_core::{Labels, Result};
use halocline_engine::{Budget, Engine, MemoryUse, Reservation};
use parking_lot::Mutex;

use crate::{
    loan::Loan,
    turns::{Turn, Turns, UserTurns},
};

/// Work that takes no more than this never waits for room, unless it is for cells.
pub const FREE_BYTES: u64 = 1 << 20;
/// About what one value of JSON takes once it is parsed, with the copies that a request makes.
const VALUE_BYTES: u64 = 400;
/// About how many copies of some text or some labels a request holds at once.
const COPIES: u64 = 3;
/// The plans of one user that a workspace makes at once, and those of all users.
const PLANS_A_USER: usize = 1;
const PLANS_AT_ONCE: usize = 8;
/// How long a plan may take if it passes those that have all the turns, or all the room.
const BRIEF_TURN: Duration = Duration::from_secs(1);
/// The plans of one user that a node has in hand, made or not, while it asks their witnesses.
const UNCONFIRMED_PLANS: usize = 8;

pub struct Room {
    engine: Engine,
    /// What each user may hold of the node's memory for bodies and answers.
    shares: Shares,
    /// Taken before a plan's witnesses are asked, and held until they have answered.
    pub unconfirmed: UserTurns,
    /// For this node's own requests.
    pub own: Workspace,
    /// For those that it repeats as a witness.
    pub witness: Workspace,
}

/// A budget of the same size for each user.
struct Shares {
    bytes: u64,
    users: Mutex<HashMap<String, Arc<Budget>>>,
}

impl Shares {
    fn new(bytes: u64) -> Self {
        Self { bytes, users: Mutex::default() }
    }

    fn of(&self, user: &str) -> Arc<Budget> {
        let new = || Arc::new(Budget::new(self.bytes));
        self.users.lock().entry(user.into()).or_insert_with(new).clone()
    }
}

pub struct Workspace {
    /// What each user may hold of `parsed`, as their plans do while they wait for a turn.
    users_parsed: Shares,
    parsed: MemoryUse,
    labels: MemoryUse,
    users_plans: UserTurns,
    plans: Turns,
    /// One more turn, with room of its own, for whoever finds those taken. It is soon taken back.
    brief: Turns,
    brief_labels: MemoryUse,
}

/// What a plan needs in order to be made.
pub struct Seat {
    pub room: Reservation,
    /// These are to be kept until the plan has been made.
    pub turns: [Turn; 2],
    /// How long it may go on. It must then be given up, and wait for a full turn.
    pub limit: Duration,
}

impl Workspace {
    /// It takes three [steps](Engine::request_memory), from this one on.
    fn new(engine: &Engine, step: u8) -> Self {
        let [parsed, labels, brief_labels] = [0, 1, 2].map(|nth| engine.request_memory(step + nth));
        let (users_plans, plans) = (UserTurns::new(PLANS_A_USER), Turns::new(PLANS_AT_ONCE));
        let users_parsed = Shares::new(engine.memory_bytes() / 16);
        let brief = Turns::new(1);
        Self { users_parsed, parsed, labels, users_plans, plans, brief, brief_labels }
    }

    /// Waits for room to parse some JSON, or a message that holds some.
    pub async fn for_parsing(&self, user: &str, text: &[u8]) -> Reservation {
        let values = memchr::memchr_iter(b',', text).count() as u64;
        let bytes = COPIES * text.len() as u64 + VALUE_BYTES * values;
        if bytes <= FREE_BYTES {
            return Reservation::default();
        }
        self.users_parsed.of(user).reserve(bytes).await.and(self.parsed.reserve(bytes).await)
    }

    /// Waits for room to plan with these versions' labels. It holds none of them while it waits.
    pub async fn for_planning(
        &self,
        engine: &Engine,
        user: &str,
        versions: &[Version],
        may_be_brief: bool,
    ) -> Result<Seat> {
        let turn = self.users_plans.take(user).await;
        let mut bytes = 0;
        for version in versions {
            bytes += engine.catalog().labels(&version.labels).await?.memory_bytes();
        }
        let take = async |labels: &MemoryUse, turns: &Turns, limit| {
            let room = match COPIES * bytes {
                ..=FREE_BYTES => Reservation::default(),
                bytes => labels.reserve(bytes).await,
            };
            (room, turns.take().await, limit)
        };
        let (room, shared, limit) = tokio::select! {
            biased;
            taken = take(&self.labels, &self.plans, Duration::MAX) => taken,
            taken = take(&self.brief_labels, &self.brief, BRIEF_TURN), if may_be_brief => taken,
        };
        Ok(Seat { room, turns: [turn, shared], limit })
    }
}

impl Room {
    pub fn new(engine: Engine) -> Self {
        let (own, witness) = (Workspace::new(&engine, 0), Workspace::new(&engine, 3));
        let unconfirmed = UserTurns::new(UNCONFIRMED_PLANS);
        Self { shares: Shares::new(engine.memory_bytes() / 4), engine, unconfirmed, own, witness }
    }

    /// Waits for room for a body or an answer. Each user queues for their own share first, which
    /// a slow client may hold for as long as it likes.
    pub async fn for_client(&self, user: &str, bytes: u64) -> Loan {
        let share = self.shares.of(user);
        let bytes = bytes.min(share.bytes());
        Loan::take(&self.engine, share.reserve(bytes).await, bytes).await
    }

    /// A version's stored labels, with room for an answer whose size they decide. It does not hold
    /// them while it waits.
    pub async fn with_labels(
        &self,
        user: &str,
        version: &Version,
        bytes: impl FnOnce(&Labels) -> u64,
    ) -> Result<(Arc<Labels>, Loan)> {
        let load = || self.engine.catalog().labels(&version.labels);
        let bytes = bytes(&*load().await?);
        let room = self.for_client(user, bytes).await;
        Ok((load().await?, room))
    }
}
