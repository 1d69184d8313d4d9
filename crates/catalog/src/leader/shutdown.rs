//! Stopping nodes on purpose: whether that is safe, and passing the lead on.

use std::collections::BTreeSet;

use halocline_core::{NodeId, Result};
use openraft::async_runtime::WatchReceiver;

use super::service::Service;
use crate::{Outlook, consensus::Metadata};

impl Service {
    /// What would be left if the nodes with these ids or addresses stopped now.
    pub fn outlook(&self, metadata: &Metadata, names: &[String]) -> Result<Outlook> {
        let (state, liveness) = (&metadata.state, self.liveness.lock());
        let named = names.iter().map(|name| state.find_node(name));
        let named = named.collect::<Result<BTreeSet<_>>>()?;
        let active = || state.active_nodes().map(|(id, _)| id);
        let is_up = |id: &NodeId| !named.contains(id) && liveness.live(*id).is_some();
        let down = active().filter(|id| !is_up(id)).collect();
        let up: BTreeSet<_> = active().filter(is_up).collect();
        let is_seated =
            |id: &NodeId| up.contains(id) && liveness.live(*id).is_some_and(|it| it.seated);
        // A learner is about to vote.
        let has_seat = named.iter().any(|id| metadata.membership.get_node(&id.0).is_some());
        let spare_voters = metadata.membership.get_joint_config().iter().map(|set| {
            let seated = set.iter().map(|&id| NodeId(id)).filter(is_seated).count();
            seated as i32 - (set.len() / 2 + 1) as i32
        });
        Ok(Outlook {
            copies: state.fewest_copies_with(&named, &down),
            spare_voters: spare_voters.min().filter(|_| has_seat),
            nodes: up.len() as u32,
        })
    }

    /// Asks the live voter with the longest log to lead. False if there is none.
    pub async fn transfer_leadership(&self) -> bool {
        let metrics = self.voter.raft.metrics().borrow_watched().clone();
        let is_fit = |&id: &u64| {
            id != self.link.me.id.0
                && self.liveness.lock().live(NodeId(id)).is_some_and(|heartbeat| heartbeat.seated)
        };
        let voters = metrics.membership_config.membership().voter_ids().filter(is_fit);
        match voters.max_by_key(|id| *metrics.replication.as_ref()?.get(id)?) {
            Some(successor) => self.voter.raft.trigger().transfer_leader(successor).await.is_ok(),
            None => false,
        }
    }
}
