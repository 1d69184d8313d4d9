//! The one count behind every claim about what the cluster can lose.

use std::collections::BTreeSet;

use halocline_core::NodeId;

use super::liveness::Liveness;
use crate::{Domain, consensus::Metadata};

/// The cluster as it would be without some nodes, besides those that are silent.
pub(super) struct Margins<'a> {
    metadata: &'a Metadata,
    liveness: &'a Liveness,
    /// The nodes that are not retired, and cannot be counted on.
    pub down: BTreeSet<NodeId>,
}

impl<'a> Margins<'a> {
    pub fn new(
        metadata: &'a Metadata,
        liveness: &'a Liveness,
        leader: NodeId,
        without: &BTreeSet<NodeId>,
    ) -> Self {
        // A new leader answers before it has had its own heartbeat.
        let is_up = |id| liveness.live(id).is_some() || (id == leader && liveness.is_unknown(id));
        let active = metadata.state.active_nodes().map(|(id, _)| id);
        let down = active.filter(|&id| without.contains(&id) || !is_up(id)).collect();
        Self { metadata, liveness, down }
    }

    /// How many voters there are beyond a majority, which may be negative.
    pub fn spare_voters(&self) -> i32 {
        self.spare_voters_among(|_| true)
    }

    fn spare_voters_among(&self, is_left: impl Fn(NodeId) -> bool) -> i32 {
        // The last heartbeat of a voter that has just been replaced may still look fresh.
        let is_good = |&id: &NodeId| {
            let is_up = self.metadata.state.incarnation(id).is_some() && !self.down.contains(&id);
            is_up && is_left(id) && self.liveness.is_seated(id)
        };
        let spare = self.metadata.membership.get_joint_config().iter().map(|set| {
            let good = set.iter().map(|&id| NodeId(id)).filter(is_good).count();
            good as i32 - (set.len() / 2 + 1) as i32
        });
        spare.min().unwrap_or(0)
    }

    /// Whether the catalog and all data would outlast the loss of any one rack or host. A node that
    /// has no rack is alone in one.
    pub fn survives_loss_of(&self, domain: Domain) -> bool {
        let (state, voters) = (&self.metadata.state, self.metadata.membership.voter_ids());
        let is_spared =
            |lost| self.spare_voters_among(|id| !state.fail_together(domain, id, lost)) >= 0;
        voters.map(NodeId).all(is_spared) && state.outlasts_any(domain, &self.down)
    }
}
