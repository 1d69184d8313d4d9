//! Retiring the nodes that are dead or removed, and asking for the next repairs and moves.

use std::time::Duration;

use halocline_core::NodeId;
use halocline_platform::Space;
use tokio::time::timeout;

use super::{desk::Desk, liveness::Liveness};
use crate::{
    Course,
    consensus::Replica,
    state::{Change, Step, change},
    timeouts,
};

/// A node that is being removed goes once another has its seat.
pub(super) fn retirements(
    replica: &Replica,
    liveness: &Liveness,
    dead_after: Duration,
) -> Vec<Change> {
    let state = &replica.state;
    let retire = |&id: &NodeId| {
        let (incarnation, is_silent) = (state.incarnation(id)?, liveness.silent().contains(&id));
        let is_leaving =
            state.course(id) == Course::Remove && replica.membership.get_node(&id.0).is_none();
        if is_silent && (is_leaving || liveness.pulse(id).silence >= dead_after) {
            tracing::warn!(node = %id, addr = state.peer(id).addr, "retiring a silent node");
            return Some(Change::from(change::Retire { node: id, incarnation }));
        }
        (is_leaving && !state.is_needed(id)).then_some(Change::from(change::Dismiss { node: id }))
    };
    liveness.silent().union(state.draining()).filter_map(retire).collect()
}

impl Desk {
    /// Records the next steps, and wakes the nodes that they give work to.
    pub async fn regroup(&self) {
        let (steps, targets) = {
            let (replica, liveness) = (self.voter.replica(), self.liveness.lock());
            let state = &replica.state;
            let live = state.active_nodes().filter_map(|(id, _)| {
                let beat = liveness.live(id)?;
                Some((id, Space { free: beat.free_bytes, total: beat.total_bytes }))
            });
            let lacks_room = |id| liveness.live(id).is_some_and(|beat| beat.lacks_room);
            let steps = state.plan(live, lacks_room, self.clock_ms());
            let targets = steps.iter().filter_map(Step::target).map(|id| state.peer(id).addr);
            let targets = targets.collect();
            (steps, targets)
        };
        if !steps.is_empty() && self.write(change::Regroup(steps).into()).await.is_ok() {
            // One that is slow to answer must not hold up the steward.
            timeout(timeouts::TICK, self.link.greet_all(targets)).await.ok();
        }
    }
}
