//! The memory that requests wait for.
//!
//! A request takes room for its body, then for what that becomes when parsed, and then for the labels
//! that it plans with. It may then wait for a witness, which has budgets of its own for the last two.
//! Nothing waits in the other direction, so no wait can close a circle.

use std::{collections::HashMap, sync::Arc};

use halocline_catalog::Version;
use halocline_core::{Labels, Result};
use halocline_engine::{Budget, Engine, Reservation};
use parking_lot::Mutex;

use crate::loan::Loan;

/// Work that takes no more than this never waits for room, unless it is for cells.
pub const FREE_BYTES: u64 = 1 << 20;
/// About what one value of JSON takes once it is parsed, with the copies that a request makes.
const VALUE_BYTES: u64 = 400;
/// About how many copies of some text or some labels a request holds at once.
const COPIES: u64 = 3;

pub struct Room {
    engine: Engine,
    /// What each user may hold of the node's memory for bodies and answers.
    shares: Mutex<HashMap<String, Arc<Budget>>>,
    /// For this node's own requests.
    pub own: Workspace,
    /// For those that it repeats as a witness.
    pub witness: Workspace,
}

pub struct Workspace {
    parsed: Budget,
    labels: Budget,
}

async fn reserve_unless_small(budget: &Budget, bytes: u64) -> Reservation {
    if bytes <= FREE_BYTES { Reservation::default() } else { budget.reserve(bytes).await }
}

impl Workspace {
    fn new(engine: &Engine) -> Self {
        let eighth = || Budget::new(engine.memory_bytes() / 8);
        Self { parsed: eighth(), labels: eighth() }
    }

    /// Waits for room to parse some JSON, or a message that holds some.
    pub async fn for_parsing(&self, text: &[u8]) -> Reservation {
        let values = memchr::memchr_iter(b',', text).count() as u64;
        reserve_unless_small(&self.parsed, COPIES * text.len() as u64 + VALUE_BYTES * values).await
    }

    /// Waits for room to plan with these versions' labels. It holds none of them while it waits.
    pub async fn for_planning(&self, engine: &Engine, versions: &[Version]) -> Result<Reservation> {
        let mut bytes = 0;
        for version in versions {
            bytes += engine.catalog().labels(&version.labels).await?.memory_bytes();
        }
        Ok(reserve_unless_small(&self.labels, COPIES * bytes).await)
    }
}

impl Room {
    pub fn new(engine: Engine) -> Self {
        let (own, witness) = (Workspace::new(&engine), Workspace::new(&engine));
        Self { engine, shares: Mutex::default(), own, witness }
    }

    /// Waits for room for a body or an answer. Each user queues for their own share first, which
    /// a slow client may hold for as long as it likes.
    pub async fn for_client(&self, user: &str, bytes: u64) -> Loan {
        let new = || Arc::new(Budget::new(self.engine.memory_bytes() / 4));
        let share = self.shares.lock().entry(user.into()).or_insert_with(new).clone();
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
