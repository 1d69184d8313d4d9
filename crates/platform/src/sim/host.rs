//! A seeded host whose wall clock follows tokio's.

use std::{sync::Arc, time::Duration};

use fastrand::Rng;
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::Host;

/// Where simulated wall clocks start: the first moment of 2027.
const START_MS: u64 = 1_798_761_600_000;

pub(super) type Hook = Arc<dyn Fn(&'static str) + Send + Sync>;
pub(super) type Flaw = Arc<dyn Fn(&'static str, &mut [u8]) + Send + Sync>;

/// The part of a host that outlives a boot.
pub(super) struct Hardware {
    pub rng: Rng,
    pub skew_ms: i64,
    pub hook: Option<Hook>,
    pub flaw: Option<Flaw>,
}

pub(super) struct SimHost {
    pub hardware: Arc<Mutex<Hardware>>,
    pub booted: Instant,
    /// How long after the start of the simulation that was.
    pub booted_after: Duration,
    pub life: CancellationToken,
}

impl Host for SimHost {
    fn now_ms(&self) -> u64 {
        let exact = START_MS + (self.booted_after + self.booted.elapsed()).as_millis() as u64;
        exact.saturating_add_signed(self.hardware.lock().skew_ms)
    }

    fn random(&self) -> u64 {
        self.hardware.lock().rng.u64(..)
    }

    fn computed(&self, what: &'static str, bytes: &mut [u8]) {
        let flaw = self.hardware.lock().flaw.clone();
        if let Some(flaw) = flaw {
            flaw(what, bytes);
        }
    }

    fn reached(&self, step: &'static str) {
        let hook = self.hardware.lock().hook.clone();
        if let Some(hook) = hook.filter(|_| !self.life.is_cancelled()) {
            hook(step);
        }
    }
}
