//! Works out the cluster's [`Status`].

use std::collections::BTreeSet;

use halocline_core::NodeId;

use super::service::Service;
use crate::{DesiredState, Disks, NodeStatus, Status, consensus::Metadata, state::State};

/// The disks that new data can go to.
pub(super) struct MeasuredDisks {
    pub known: Disks,
    /// Whether every node that is not silent has reported its disk.
    pub is_whole: bool,
}

impl Service {
    pub fn is_ready(&self, metadata: &Metadata) -> bool {
        let open = self.is_established(metadata) && self.check_room(metadata).is_ok();
        let liveness = self.liveness.lock();
        let mut live = metadata.state.active_nodes().filter_map(|(id, _)| liveness.live(id));
        open && live.nth(self.link.config.copies as usize - 1).is_some()
    }

    pub fn disks(&self, state: &State) -> MeasuredDisks {
        let liveness = self.liveness.lock();
        let (mut disks, mut volumes, mut is_whole) = (Disks::default(), BTreeSet::new(), true);
        for (id, _) in
            state.active_nodes().filter(|(_, node)| node.desired_state == DesiredState::Stay)
        {
            match liveness.live(id).filter(|heartbeat| heartbeat.total_bytes > 0) {
                Some(heartbeat) if volumes.insert(heartbeat.volume) => {
                    disks.total_bytes += heartbeat.total_bytes;
                    disks.free_bytes += heartbeat.free_bytes;
                }
                Some(_) => {}
                None => is_whole &= liveness.silent().contains(&id),
            }
        }
        MeasuredDisks { known: disks, is_whole: is_whole && !volumes.is_empty() }
    }

    pub fn status(&self, metadata: &Metadata) -> Status {
        let ready = self.is_ready(metadata);
        let (state, copies, liveness) =
            (&metadata.state, self.link.config.copies, self.liveness.lock());
        let voters: BTreeSet<_> = metadata.membership.voter_ids().map(NodeId).collect();
        let node = |id| {
            let health = liveness.health(id);
            let heartbeat = health.heartbeat.unwrap_or_default();
            NodeStatus {
                peer: state.peer(id),
                info: state.node_info(id).clone(),
                // A new leader answers before it has had its own heartbeat.
                alive: id == self.link.me.id || liveness.live(id).is_some(),
                voter: voters.contains(&id),
                leader: id == self.link.me.id,
                phase: state.phase(id, metadata.membership.get_node(&id.0).is_some()),
                waits_for_jobs: state.holding_up(id),
                suspicion: state.suspicion(id),
                pace: state.pace(id),
                stored_bytes: state.stored_bytes(id),
                free_bytes: heartbeat.free_bytes,
                total_bytes: heartbeat.total_bytes,
                oldest_check: heartbeat.oldest_check.map(|age| age + health.silence),
            }
        };
        let nodes: Vec<_> = state.active_nodes().map(|(id, _)| node(id)).collect();
        let down: BTreeSet<_> =
            nodes.iter().filter(|node| !node.alive).map(|node| node.peer.id).collect();
        let (backlog, safe_copies) = state.backlog(&down);
        let spare_voters = metadata.membership.get_joint_config().iter().map(|set| {
            // The last heartbeat of a voter that has just been replaced may still look fresh.
            let active =
                set.iter().map(|&id| NodeId(id)).filter(|&id| state.incarnation(id).is_some());
            let seated =
                active.filter(|&id| liveness.live(id).is_some_and(|heartbeat| heartbeat.seated));
            seated.count().saturating_sub(set.len() / 2 + 1) as u32
        });
        Status {
            copies,
            ready,
            data_losses_tolerable: safe_copies.saturating_sub(1),
            catalog_losses_tolerable: spare_voters.min().unwrap_or(0),
            spread: state.rack_spread(&voters),
            groups: state.replica_set_count() as u64,
            backlog,
            arrays: state.array_count() as u64,
            jobs_running: state.running_count() as u64,
            catalog_writes: metadata.applied.map_or(0, |last| last.index),
            nodes,
        }
    }
}
