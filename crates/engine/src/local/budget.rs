//! A node's memory, divided by use.
//!
//! The parts are separate so that no wait can close a circle: a holder of `inputs` may wait for
//! another node's `buffers`, and a holder of `buffers` for its `replies`, but never the other way.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, future::OptionFuture};
use halocline_platform::{Account, Activity};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, oneshot},
    time::timeout,
};

const UNIT_BYTES: u64 = 4096;
/// The longest chain of exchanges in one formula.
pub const DEPTHS: usize = 16;

/// Memory that is set aside until this is dropped.
pub struct Reservation(#[expect(dead_code, reason = "held for its drop")] OwnedSemaphorePermit);

impl Reservation {
    /// Bytes that give this room back when the last of them has been sent.
    pub fn attach(self, bytes: impl Into<Bytes>) -> Bytes {
        Bytes::from_owner(Held { bytes: bytes.into(), _guard: self })
    }

    /// As [`attach`](Self::attach), but for no longer than `limit`, in case they are never sent.
    pub(crate) fn attach_for(self, bytes: Bytes, limit: Duration) -> Bytes {
        let (guard, sent) = oneshot::channel::<()>();
        tokio::spawn(timeout(limit, sent).map(|_| drop(self)));
        Bytes::from_owner(Held { bytes, _guard: guard })
    }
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
    pub fn new(bytes: u64) -> Self {
        let units = (bytes / UNIT_BYTES).clamp(1, 1 << 28) as u32;
        Self { units, free: Arc::new(Semaphore::new(units as usize)) }
    }

    pub fn bytes(&self) -> u64 {
        u64::from(self.units) * UNIT_BYTES
    }

    /// Waits for room. A request for more than there is gets all of it.
    pub async fn reserve(&self, bytes: u64) -> Reservation {
        let units = bytes.div_ceil(UNIT_BYTES).min(self.units.into()) as u32;
        Reservation(
            self.free.clone().acquire_many_owned(units).await.expect("a budget is never closed"),
        )
    }
}

pub struct Memory {
    /// Bodies of uploads and reads.
    pub clients: Budget,
    /// Carries and halos that wait for their brick's turn.
    pub inputs: Budget,
    /// The same for summaries, by the depth of exchanges below them. Each waits only for lower ones.
    pub summary_inputs: [Budget; DEPTHS],
    /// The same for summaries that check another node's, which may be holding up those above.
    pub witness_inputs: [Budget; DEPTHS],
    /// Bricks being read and written.
    buffers: Budget,
    /// The part of `buffers` that large jobs may hold, so that small ones need not queue behind them.
    large_buffers: Budget,
    /// Cells being packed for other nodes, or on their way.
    pub replies: Budget,
    /// Totals, carries and rims that others may ask for again.
    pub memo_bytes: u64,
}

impl Memory {
    pub fn divide(bytes: u64) -> Self {
        let sixteenths = |count: u64| Budget::new(bytes / 16 * count);
        Self {
            clients: sixteenths(4),
            inputs: sixteenths(3),
            summary_inputs: [(); DEPTHS].map(|()| sixteenths(2)),
            witness_inputs: [(); DEPTHS].map(|()| sixteenths(1)),
            buffers: sixteenths(5),
            large_buffers: Budget::new(bytes / 64 * 15),
            replies: sixteenths(1),
            memo_bytes: bytes / 16 * 3,
        }
    }

    /// The most that large jobs may hold for reading and writing bricks.
    pub fn large_bytes(&self) -> u64 {
        self.large_buffers.bytes()
    }

    /// Waits for room to read or write a brick.
    pub async fn buffers(&self, bytes: u64, account: &Account) -> impl Send + use<> {
        let _waiting = account.lap(Activity::Reserve);
        let large = (!account.priority().is_small()).then(|| self.large_buffers.reserve(bytes));
        (OptionFuture::from(large).await, self.buffers.reserve(bytes).await)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn bytes_that_are_never_sent_give_their_room_back_in_time() {
        let (budget, second) = (Budget::new(UNIT_BYTES), Duration::from_secs(1));
        let _unsent = budget.reserve(1).await.attach_for("tiles".into(), 2 * second);
        assert!(timeout(second, budget.reserve(1)).await.is_err());
        assert!(timeout(2 * second, budget.reserve(1)).await.is_ok());
    }
}
