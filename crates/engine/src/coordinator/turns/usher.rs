//! The leader's side: it hears every coordinator's claims, and tells each which may start.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use halocline_core::{NodeId, Result};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, oneshot},
    time::{Instant, sleep, timeout},
};

use super::rules::Line;
use crate::{
    timeouts,
    wire::{Claim, Positions, TakeTurns},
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
    told: Positions,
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
    pub async fn answer(&self, call: TakeTurns) -> Result<Positions> {
        let (TakeTurns { coordinator, mut claims }, (sender, answered)) =
            (call, oneshot::channel());
        {
            let mut callers = self.callers.lock();
            let Positions { positions: before, mut twins } =
                callers.remove(&coordinator).map(|it| it.told).unwrap_or_default();
            // The caller may not have heard that a job may start.
            let mut positions = BTreeMap::new();
            for claim in claims.iter_mut().filter(|claim| !claim.is_running) {
                if let Some(&position) = before.get(&claim.job) {
                    claim.is_running = position == 0;
                    positions.insert(claim.job, position);
                }
            }
            let must_wait = !claims.is_empty() && positions.values().all(|&position| position > 0);
            let call = must_wait.then_some(sender);
            twins.retain(|job, _| positions.contains_key(job));
            let told = Positions { positions, twins };
            callers.insert(coordinator, Caller { heard: Instant::now(), claims, told, call });
        }
        self.has_news.notify_one();
        drop(timeout(timeouts::JOB_POLL, answered).await);
        Ok(self.callers.lock().get(&coordinator).map(|it| it.told.clone()).unwrap_or_default())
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

    /// Gives every waiting job its position, and says how many claims there are.
    fn hold_round(&self, lines: &mut BTreeMap<u8, Line>) -> u32 {
        let mut callers = self.callers.lock();
        callers.retain(|_, caller| caller.heard.elapsed() < timeouts::CALL_SILENCE);
        let all = || callers.values().flat_map(|caller| &caller.claims);
        let running = BTreeSet::from_iter(all().filter(|it| it.is_running).map(|it| it.job));
        let mut makers = BTreeMap::new();
        makers.extend(all().filter(|it| it.is_running).filter_map(|it| Some((it.recipe?, it.job))));
        let mut by_line = BTreeMap::<_, Vec<_>>::new();
        for Caller { claims, told, .. } in callers.values() {
            let awaits_twin =
                |it: &Claim| told.twins.get(&it.job).is_some_and(|twin| running.contains(twin));
            for claim in claims.iter().filter(|it| it.is_running || !awaits_twin(it)) {
                by_line.entry(claim.line).or_default().push(claim);
            }
        }
        let (mut positions, count) = (BTreeMap::new(), all().count() as u32);
        for (line, claims) in by_line {
            positions.append(&mut lines.entry(line).or_default().positions(&claims));
        }
        for Caller { claims, told, call, .. } in callers.values_mut() {
            for claim in claims.iter_mut().filter(|claim| !claim.is_running) {
                let mut position = positions.get(&claim.job).copied().unwrap_or(1);
                // A job waits for one twin at most, so that all who have waited for it link together.
                let recipe =
                    claim.recipe.filter(|_| position == 0 && !told.twins.contains_key(&claim.job));
                let maker = recipe.map(|recipe| *makers.entry(recipe).or_insert(claim.job));
                if let Some(twin) = maker.filter(|&maker| maker != claim.job) {
                    told.twins.insert(claim.job, twin);
                    position = 1;
                    // Its room is free for another.
                    self.has_news.notify_one();
                }
                told.positions.insert(claim.job, position);
                if position == 0 {
                    (claim.is_running, *call) = (true, None);
                }
            }
        }
        count
    }
}

#[cfg(test)]
mod tests {
    use halocline_core::{Digest, JobId};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn jobs_with_one_recipe_wait_for_the_first_and_then_start_together() {
        let usher = Usher::start();
        let claim = |(job, recipe): (u64, u8)| Claim {
            job: JobId(job),
            user: job,
            line: 1,
            work: 1,
            part: 1,
            nodes: None,
            is_running: false,
            recipe: Some(Digest::of(&[recipe])),
        };
        let claims = [(1, 7), (2, 7), (3, 7), (4, 8)].map(claim);
        let ask = |claims: &[Claim]| {
            usher.answer(TakeTurns { coordinator: NodeId(1), claims: claims.into() })
        };
        for _ in 0..2 {
            assert_eq!(
                Vec::from_iter(ask(&claims).await.unwrap().positions.into_values()),
                [0, 1, 1, 0]
            );
        }
        let told = ask(&claims[1..3]).await.unwrap();
        assert_eq!(Vec::from_iter(told.positions.into_values()), [0, 0]);
        assert_eq!(Vec::from_iter(told.twins.into_values()), [JobId(1); 2]);
    }
}
