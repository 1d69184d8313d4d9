//! Retiring the nodes that are dead or removed, and asking for the next repairs and moves.

use std::time::Duration;

use halocline_core::NodeId;
use halocline_platform::Space;
use tokio::time::timeout;

use super::{liveness::Liveness, service::Service};
use crate::{
    DesiredState,
    consensus::Metadata,
    state::{Change, Step, change},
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
        let is_dead = liveness.health(id).lost >= dead_after && !state.is_reserved(id);
        if is_silent && (is_leaving || is_dead) {
            tracing::warn!(node = %id, addr = state.peer(id).addr, "retiring a silent node");
            return Some(Change::from(change::Retire { node: id, incarnation }));
        }
        (is_leaving && !state.is_needed(id)).then_some(Change::from(change::Dismiss { node: id }))
    };
    liveness.silent().union(state.draining()).filter_map(retire).collect()
}

impl Service {
    /// Records the next steps, and wakes the nodes that they give work to.
    pub async fn plan_repairs(&self) {
        let (steps, receivers) = {
            let (metadata, liveness) = (self.voter.metadata(), self.liveness.lock());
            let state = &metadata.state;
            let live = state.active_nodes().filter_map(|(id, _)| {
                let heartbeat = liveness.live(id)?;
                Some((id, Space { free: heartbeat.free_bytes, total: heartbeat.total_bytes }))
            });
            let cannot_fill = |id| liveness.live(id).is_some_and(|heartbeat| heartbeat.cannot_fill);
            let mut steps = state.bypass_uploads();
            steps.extend(state.plan(live, cannot_fill, self.clock_ms()));
            let receivers = steps.iter().filter_map(Step::receiver).map(|id| state.peer(id).addr);
            let receivers = receivers.collect();
            (steps, receivers)
        };
        if !steps.is_empty() && self.write(change::ChangeReplicas(steps).into()).await.is_ok() {
            // A node that is slow to answer must not hold up the background loop.
            timeout(timeouts::TICK, self.link.greet_all(receivers)).await.ok();
        }
    }
}
