//! Keeping copies of large bricks out of the way of small jobs.
//!
//! Bytes in flight cannot be overtaken, and the kernel moves them ahead of any thread. So while
//! small jobs are about, a node asks for little at a time, and both ends pause for each rush.

use std::{sync::OnceLock, time::Duration};

use halocline_platform::Workers;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::{Instant, sleep, timeout},
};

/// After this long without a rush, copying goes at full speed.
const CALM: Duration = Duration::from_secs(1);
/// The longest that one request waits for a rush to end, so that copies are never starved.
const PAUSE: Duration = Duration::from_millis(20);
const POLL: Duration = Duration::from_millis(1);
/// The longest wait for a turn, which a request to a stalled peer may be holding.
const TURN_WAIT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Throttle {
    turns: OnceLock<Semaphore>,
}

impl Throttle {
    /// Waits until tiles may be asked for. The result is to be held until they have come.
    pub async fn turn(&self, workers: &dyn Workers) -> Option<SemaphorePermit<'_>> {
        if workers.since_rush() >= CALM {
            return None;
        }
        let turns = self.turns.get_or_init(|| Semaphore::new(workers.cores() + 1));
        let turn = timeout(TURN_WAIT, turns.acquire()).await;
        Self::pause(workers).await;
        turn.ok()?.ok()
    }

    /// Waits a little for any rush to end.
    pub async fn pause(workers: &dyn Workers) {
        let start = Instant::now();
        while workers.since_rush().is_zero() && start.elapsed() < PAUSE {
            sleep(POLL).await;
        }
    }
}
