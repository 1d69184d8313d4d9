//! The leader's background loop. It retires dead nodes, plans repairs, gives jobs new coordinators,
//! and drops what has expired.
//!
//! Each change is conditional on the state that prompted it, so one that commits late does no harm.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::future::join_all;
use halocline_core::NodeId;
use tokio::time::sleep;

use super::{liveness::Liveness, repairs, service::Service};
use crate::{
    Config, Job,
    state::{Applied, Change, Retention, State, change},
    timeouts,
};

impl Service {
    pub async fn run_background_loop(&self) {
        for tick in 0.. {
            sleep(timeouts::TICK).await;
            let changes = {
                let (metadata, liveness) = (self.voter.metadata(), self.liveness.lock());
                let (state, config) = (&metadata.state, &self.link.config);
                let mut changes = handovers(state, &liveness);
                if tick % timeouts::SLOW_ROUND_TICKS == 0 {
                    changes.extend(repairs::retirements(&metadata, &liveness, config.dead_after));
                    changes.extend(repairs::drain(state, &liveness));
                    let kept = state.retention(self.time_as_leader() < config.dead_after);
                    changes.extend(tidying(state, self.clock_ms(), kept, config));
                }
                changes
            };
            // A change that fails is proposed again in the next round, if it is still needed.
            let applied = join_all(changes.into_iter().map(|change| self.write(change))).await;
            let coordinators = applied.into_iter().filter_map(|applied| match applied {
                Ok(Applied::Job(job)) => job.coordinator.clone(),
                _ => None,
            });
            self.link.greet_members(BTreeSet::from_iter(coordinators).into_iter().collect()).await;
            if tick % timeouts::SLOW_ROUND_TICKS == 0 {
                self.plan_repairs().await;
                self.expire_shares(None).await.ok();
            }
        }
    }
}

/// Gives each job whose coordinator has gone to the live node that has the fewest.
///
/// Two nodes that keep failing always have the fewest, and would use up a job's attempts between
/// them. So a job that has had a setback since its last progress goes to the nodes in turn.
fn handovers(state: &State, liveness: &Liveness) -> Vec<Change> {
    let orphans = state
        .coordinated()
        .filter(|(_, driver)| driver.is_none_or(|node| liveness.silent().contains(&node)));
    let orphans: Vec<_> = orphans.map(|(job, _)| job).collect();
    if orphans.is_empty() {
        return Vec::new();
    }
    let live = state.active_nodes().filter(|&(id, _)| liveness.live(id).is_some());
    let mut loads: BTreeMap<NodeId, usize> = live.map(|(id, _)| (id, 0)).collect();
    for driver in state.coordinated().filter_map(|(_, driver)| driver) {
        loads.entry(driver).and_modify(|load| *load += 1);
    }
    let hand_on = |job: &Job| {
        let last = job.coordinator.as_ref().map(|peer| peer.id);
        let rank = |node: NodeId, load: usize| match job.attempts.spent {
            0 => (Some(node) == last, load),
            _ => (Some(node) <= last, 0),
        };
        let (&node, load) = loads.iter_mut().min_by_key(|(id, load)| rank(**id, **load))?;
        *load += 1;
        tracing::info!(job = %job.id, %node, "handing a job to a new coordinator");
        let assign = change::Assign { job: job.id, fence: job.fence, node };
        let gave_notice = last.is_some_and(|last| liveness.health(last).is_stopping);
        Some(if gave_notice || job.is_waiting {
            assign.into()
        } else {
            change::Rescue(assign).into()
        })
    };
    orphans.into_iter().filter_map(hand_on).collect()
}

fn tidying(state: &State, clock_ms: u64, kept: Duration, config: &Config) -> Option<Change> {
    let millis = |period: Duration| u64::try_from(period.as_millis()).unwrap_or(u64::MAX);
    let retention = Retention { version_ms: millis(kept), work_ms: millis(config.work_retention) };
    let due_ms = state.next_deadline_ms(retention)?.min(state.clock_ms() + timeouts::CLOCK_STEP_MS);
    (clock_ms >= due_ms).then_some(Change::Tidy(retention))
}
