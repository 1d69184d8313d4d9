//! The leader's side: it hears every coordinator's claims, and tells each which may start.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use halocline_core::{JobId, NodeId, Result};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, oneshot},
    time::{Instant, sleep, timeout},
};

use super::rules::Line;
use crate::{
    timeouts,
    wire::{Claim, TakeTurns},
};

/// The pause after a round, for each claim in it. It keeps a long queue from taking the leader's time.
const PAUSE_PER_CLAIM: Duration = Duration::from_micros(10);

#[derive(Default)]
pub struct Usher {
    callers: Mutex<BTreeMap<NodeId, Caller>>,
    has_news: Notify,
}

/// What one coordinator last said.
struct Caller {
    heard: Instant,
    claims: Vec<Claim>,
    places: BTreeMap<JobId, u32>,
    /// Dropped to answer its open call.
    call: Option<oneshot::Sender<()>>,
}

impl Usher {
    pub fn start() -> Arc<Self> {
        let usher = Arc::new(Self::default());
        tokio::spawn(usher.clone().hold_rounds());
        usher
    }

    /// Answers once one of the caller's jobs may start, the caller calls again, or a while has passed.
    pub async fn answer(&self, call: TakeTurns) -> Result<BTreeMap<JobId, u32>> {
        let (TakeTurns { coordinator, mut claims }, (sender, answered)) =
            (call, oneshot::channel());
        {
            let mut callers = self.callers.lock();
            let before = callers.remove(&coordinator).map(|it| it.places).unwrap_or_default();
            // The caller may not have heard that a job may start.
            let mut places = BTreeMap::new();
            for claim in claims.iter_mut().filter(|claim| !claim.is_running) {
                if let Some(&place) = before.get(&claim.job) {
                    claim.is_running = place == 0;
                    places.insert(claim.job, place);
                }
            }
            let must_wait = !claims.is_empty() && places.values().all(|&place| place > 0);
            let call = must_wait.then_some(sender);
            callers.insert(coordinator, Caller { heard: Instant::now(), claims, places, call });
        }
        self.has_news.notify_one();
        drop(timeout(timeouts::JOB_POLL, answered).await);
        Ok(self.callers.lock().get(&coordinator).map(|it| it.places.clone()).unwrap_or_default())
    }

    async fn hold_rounds(self: Arc<Self>) {
        let mut lines = BTreeMap::new();
        loop {
            self.has_news.notified().await;
            let pause = PAUSE_PER_CLAIM * self.hold_round(&mut lines);
            if pause >= Duration::from_millis(1) {
                sleep(pause).await;
            }
        }
    }

    /// Gives every waiting job its place, and says how many claims there are.
    fn hold_round(&self, lines: &mut BTreeMap<u8, Line>) -> u32 {
        let mut callers = self.callers.lock();
        callers.retain(|_, caller| caller.heard.elapsed() < timeouts::CALL_SILENCE);
        let mut by_line = BTreeMap::<_, Vec<_>>::new();
        for claim in callers.values().flat_map(|caller| &caller.claims) {
            by_line.entry(claim.line).or_default().push(claim);
        }
        let (mut places, mut count) = (BTreeMap::new(), 0);
        for (line, claims) in by_line {
            places.append(&mut lines.entry(line).or_default().places(&claims));
            count += claims.len() as u32;
        }
        for caller in callers.values_mut() {
            for claim in caller.claims.iter_mut().filter(|claim| !claim.is_running) {
                caller.places.insert(claim.job, places[&claim.job]);
                if places[&claim.job] == 0 {
                    (claim.is_running, caller.call) = (true, None);
                }
            }
        }
        count
    }
}
