//! Works out the cluster's [`Status`].

use std::{collections::BTreeSet, time::Duration};

use halocline_core::NodeId;

use super::{margins::Margins, service::Service};
use crate::{
    DeadNode, DesiredState, Disks, Domain, NodeStatus, Phase, Status, consensus::Metadata,
    state::State,
};

/// The disks that new data can go to.
pub(super) struct MeasuredDisks {
    pub known: Disks,
    /// Whether every node that is not silent has reported its disk.
    pub is_whole: bool,
}

impl Service {
    pub fn is_ready(&self, metadata: &Metadata) -> bool {
        let has_room = self.check_room(metadata).is_ok() && !*self.door.is_shut.lock();
        let open = self.is_established(metadata) && has_room;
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

    /// The `missing` nodes count as silent, whatever their heartbeats have said.
    pub fn status(&self, metadata: &Metadata, missing: &BTreeSet<NodeId>) -> Status {
        let ready = self.is_ready(metadata);
        let (state, copies, liveness) =
            (&metadata.state, self.link.config.copies, self.liveness.lock());
        let voters: BTreeSet<_> = metadata.membership.voter_ids().map(NodeId).collect();
        let margins = Margins::new(metadata, &liveness, self.link.me.id, missing);
        let node = |id| {
            let health = liveness.health(id);
            let heartbeat = health.heartbeat.clone().unwrap_or_default();
            let mut phase = state.phase(id, metadata.membership.get_node(&id.0).is_some());
            let mut waits_for_jobs = BTreeSet::from_iter(state.holding_up(id));
            // Only the node itself knows which jobs have it as a substitute or a keeper.
            for job in state.running_before_drain(id).filter(|_| liveness.live(id).is_some()) {
                let is_used = heartbeat.jobs.as_ref().map(|jobs| jobs.contains(&job));
                waits_for_jobs.extend((is_used == Some(true)).then_some(job));
                if phase == Phase::Drained && is_used != Some(false) {
                    phase = Phase::Draining;
                }
            }
            NodeStatus {
                peer: state.peer(id),
                info: state.node_info(id).clone(),
                alive: !margins.down.contains(&id),
                trouble: liveness.trouble(id),
                voter: voters.contains(&id),
                leader: id == self.link.me.id,
                phase,
                waits_for_jobs: waits_for_jobs.into_iter().collect(),
                waits_for_nodes: state
                    .silent_partners(id, &margins.down)
                    .into_iter()
                    .map(|it| state.peer(it))
                    .collect(),
                reserved_for: state.reserved_until_ms(id).map(|until_ms| {
                    Duration::from_millis(until_ms.saturating_sub(self.clock_ms()))
                }),
                suspicion: state.suspicion(id),
                stored_bytes: state.stored_bytes(id),
                free_bytes: heartbeat.free_bytes,
                total_bytes: heartbeat.total_bytes,
                oldest_check: heartbeat.oldest_check.map(|age| age + health.silence),
                failed_disks: heartbeat.failed_disks,
                lacks_inodes: heartbeat.lacks_inodes,
            }
        };
        let nodes: Vec<_> = state.active_nodes().map(|(id, _)| node(id)).collect();
        let (backlog, safe_copies) = state.backlog(&margins.down);
        let spread = state.spread_over(Domain::Rack, &voters);
        let dead = |id| DeadNode {
            peer: state.peer(id),
            info: state.node_info(id).clone(),
            trouble: liveness.trouble(id),
            has_last_copy: state.fewest_copies_with(&[id].into(), &margins.down) == Some(0),
        };
        Status {
            dead_nodes: state.dead_nodes().map(dead).collect(),
            copies,
            ready,
            data_losses_tolerable: safe_copies.saturating_sub(1),
            catalog_losses_tolerable: margins.spare_voters().max(0) as u32,
            survives_rack_loss: spread.is_some() && margins.survives_loss_of(Domain::Rack),
            spread,
            hosts: state.spread_over(Domain::Host, &voters),
            survives_host_loss: margins.survives_loss_of(Domain::Host),
            groups: state.replica_set_count() as u64,
            backlog,
            arrays: state.array_count() as u64,
            jobs_running: state.running_count() as u64,
            catalog_writes: metadata.applied.map_or(0, |last| last.index),
            nodes,
        }
    }
}
