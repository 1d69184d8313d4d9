//! Reservations, and plain budgets by which one user or one kind of work limits what it asks of the ledger.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::FutureExt;
use halocline_platform::Buffer;
use tokio::{
    sync::{Semaphore, oneshot},
    time::timeout,
};

const UNIT_BYTES: u64 = 4096;

/// Memory that is set aside until this is dropped.
#[derive(Default)]
pub struct Reservation(Vec<Box<dyn Send + Sync>>);

impl Reservation {
    pub(super) fn of(guard: impl Send + Sync + 'static) -> Self {
        Self(vec![Box::new(guard)])
    }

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

    /// The same room, but for no longer than `limit`, in case a reply that holds it is never sent.
    pub(crate) fn for_at_most(self, limit: Duration) -> Self {
        let (guard, sent) = oneshot::channel::<()>();
        tokio::spawn(timeout(limit, sent).map(|_| drop(self)));
        Self::of(guard)
    }

    /// Attaches that to the parts of a reply.
    pub(crate) fn attach_for(self, mut parts: Vec<Bytes>, limit: Duration) -> Vec<Bytes> {
        parts.push(self.for_at_most(limit).attach(Bytes::new()));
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

/// Bytes that are handed out first come, first served. It is only a limit, and sets no memory aside.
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

    /// Waits for room. A request for more than there is gets all of it.
    pub async fn reserve(&self, bytes: u64) -> Reservation {
        let units = bytes.div_ceil(UNIT_BYTES).min(self.units.into()) as u32;
        let permit = self.free.clone().acquire_many_owned(units).await;
        Reservation::of(permit.expect("a budget is never closed"))
    }

    /// Room that is free now.
    pub fn try_reserve(&self, bytes: u64) -> Option<Reservation> {
        let units = bytes.div_ceil(UNIT_BYTES).try_into().ok()?;
        Some(Reservation::of(self.free.clone().try_acquire_many_owned(units).ok()?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn bytes_that_are_never_sent_give_their_room_back_in_time() {
        let (budget, second) = (Budget::new(UNIT_BYTES), Duration::from_secs(1));
        let _unsent = budget.reserve(1).await.attach_for(vec!["tiles".into()], 2 * second);
        assert!(timeout(second, budget.reserve(1)).await.is_err());
        assert!(timeout(2 * second, budget.reserve(1)).await.is_ok());
    }
}
