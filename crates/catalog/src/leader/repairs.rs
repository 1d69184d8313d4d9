//! Retiring the nodes that are dead or removed, draining suspects, and asking for the next repairs and moves.

use std::{collections::BTreeSet, time::Duration};

use halocline_core::{NodeId, panics};
use halocline_platform::Space;
use tokio::time::timeout;

use super::{liveness::Liveness, service::Service};
use crate::{
    DesiredState,
    consensus::Metadata,
    state::{Change, State, Step, change},
    timeouts,
};

/// The retirements that are due. A node that is being removed is retired only once it is no longer
/// a voter.
pub(super) fn retirements(
    metadata: &Metadata,
    liveness: &Liveness,
    dead_after: Duration,
) -> Vec<Change> {
    let state = &metadata.state;
    let retire = |&id: &NodeId| {
        let (incarnation, is_silent) = (state.incarnation(id)?, liveness.silent().contains(&id));
        let is_leaving = state.desired_state(id) == DesiredState::Remove
            && metadata.membership.get_node(&id.0).is_none();
        let is_dead = liveness.is_dead(id, dead_after) && !state.is_reserved(id);
        if is_silent && (is_leaving || is_dead) {
            tracing::warn!(node = %id, addr = state.peer(id).addr, "retiring a silent node");
            return Some(Change::from(change::Retire { node: id, incarnation }));
        }
        (is_leaving && !state.is_needed(id)).then_some(Change::from(change::Dismiss { node: id }))
    };
    liveness.silent().union(state.draining()).filter_map(retire).collect()
}

/// The drain of a suspect, if one is due.
pub(super) fn drain(state: &State, liveness: &Liveness) -> Option<Change> {
    let silent = state.staying().filter(|&id| liveness.live(id).is_none()).collect();
    let (node, stamp) = (state.suspect_to_drain(&silent)?, state.roster_stamp());
    Some(change::SetDesiredState { node, desired_state: DesiredState::Drain, stamp, silent }.into())
}

impl Service {
    /// Records the next steps, and wakes the nodes that they give work to.
    pub async fn plan_repairs(&self) {
        // Every leader would meet the same mistake, and planning changes nothing.
        let (steps, receivers) = match panics::contain_step(|| self.next_steps()) {
            Ok(planned) => planned,
            Err(bug) => return tracing::error!("no repair or move was planned: {bug}"),
        };
        if !steps.is_empty() && self.write(change::ChangeReplicas(steps).into()).await.is_ok() {
            // A node that is slow to answer must not hold up the background loop.
            timeout(timeouts::TICK, self.link.greet_all(receivers)).await.ok();
        }
    }

    /// The steps, and the addresses of those nodes.
    fn next_steps(&self) -> (Vec<Step>, BTreeSet<String>) {
        let (metadata, liveness) = (self.voter.metadata(), self.liveness.lock());
        let state = &metadata.state;
        let live = state.active_nodes().filter_map(|(id, _)| {
            let heartbeat = liveness.live(id)?;
            Some((
                id,
                Space {
                    free: heartbeat.free_bytes,
                    total: heartbeat.total_bytes,
                    lacks_inodes: heartbeat.lacks_inodes,
                },
            ))
        });
        let cannot_fill = |id| liveness.live(id).is_some_and(|heartbeat| heartbeat.cannot_fill);
        let mut steps = state.bypass_uploads();
        steps.extend(state.plan(live, cannot_fill, self.clock_ms()));
        // A node that a new leader has yet to hear from may be free to take the place.
        if state.active_nodes().any(|(id, _)| liveness.is_unknown(id)) {
            steps.retain(|step| !matches!(step, Step::GiveCopies { .. }));
        }
        if !steps.is_empty() {
            self.link.platform.host.reached("catalog.planned");
        }
        let receivers = steps.iter().filter_map(Step::receiver).map(|id| state.peer(id).addr);
        let receivers = receivers.collect();
        (steps, receivers)
    }
}
