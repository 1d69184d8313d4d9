//! Deadlines for calls to storage outside the cluster, whose mount may hang.
//!
//! Slow and silent are different, so a call waits for as long as its place answers other calls.

use std::{collections::BTreeMap, pin::pin};

use halocline_core::{Result, error};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::timeouts;

/// Slow storage may take minutes over several calls of this size, and answer no other meanwhile.
const LARGE_BYTES: u64 = 256 << 10;

/// How each place has been answering this node, by URL.
#[derive(Default)]
pub struct Deadlines(Mutex<BTreeMap<String, Heard>>);

#[derive(Default)]
struct Heard {
    answered: Option<Instant>,
    /// When a call was last given up, unless one has been answered since.
    given_up: Option<Instant>,
    large_calls: usize,
}

/// A call that is under way.
struct Waiting<'a> {
    deadlines: &'a Deadlines,
    place: &'a str,
    is_large: bool,
}

impl Deadlines {
    /// Waits for a call that moves about so many bytes, unless its place falls silent.
    pub async fn bound<T>(
        &self,
        place: &str,
        bytes: u64,
        call: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let waiting = Waiting { deadlines: self, place, is_large: bytes >= LARGE_BYTES };
        waiting.with(|it| it.large_calls += usize::from(waiting.is_large));
        let (start, mut call) = (Instant::now(), pin!(call));
        loop {
            if let Ok(answer) = timeout(timeouts::STORAGE_GLANCE, &mut call).await {
                waiting.with(|it| (it.answered, it.given_up) = (Some(Instant::now()), None));
                return answer;
            }
            if waiting.with(|it| it.is_silent(start)) {
                waiting.with(|it| it.given_up = Some(Instant::now()));
                let advice = "check the node's mount of it, or its link";
                return Err(error!(Unavailable, "{place} does not answer; {advice}").into_final());
            }
        }
    }
}

impl Heard {
    fn is_silent(&self, start: Instant) -> bool {
        let limit =
            if self.large_calls > 0 { timeouts::STORAGE_BUSY } else { timeouts::STORAGE_SILENCE };
        self.answered.map_or(start, |it| it.max(start)).elapsed() >= limit
            || self.given_up.is_some_and(|it| it.elapsed() < timeouts::STORAGE_BUSY)
    }
}

impl Waiting<'_> {
    fn with<T>(&self, work: impl FnOnce(&mut Heard) -> T) -> T {
        work(self.deadlines.0.lock().entry(self.place.into()).or_default())
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.with(|it| it.large_calls -= usize::from(self.is_large));
    }
}
