//! Stopping nodes on purpose: whether that is safe, and passing the lead on.

use std::collections::BTreeSet;

use halocline_core::{NodeId, Result};
use openraft::async_runtime::WatchReceiver;
use tokio::time::sleep;

use super::{margins::Margins, service::Service};
use crate::{Outlook, Trouble, consensus::Metadata, timeouts};

impl Service {
    /// What would be left if the nodes with these ids or addresses stopped now, along with
    /// those that are reserved.
    pub fn outlook(&self, metadata: &Metadata, names: &[String]) -> Result<Outlook> {
        let (state, liveness) = (&metadata.state, self.liveness.lock());
        let named = names.iter().map(|name| state.find_node(name));
        let named = named.collect::<Result<BTreeSet<_>>>()?;
        let margins =
            Margins::new(metadata, &liveness, self.link.me.id, &(&named | &state.reserved()));
        // A learner is about to vote.
        let has_seat = named.iter().any(|id| metadata.membership.get_node(&id.0).is_some());
        Ok(Outlook {
            copies: state.fewest_copies_with(&named, &margins.down),
            spare_voters: has_seat.then(|| margins.spare_voters()),
            nodes: (state.active_nodes().count() - margins.down.len()) as u32,
        })
    }

    /// Asks the live voter with the longest log to lead. False if there is none.
    pub async fn transfer_leadership(&self) -> bool {
        let metrics = self.voter.raft.metrics().borrow_watched().clone();
        // A leader that cannot be called gets no heartbeats, and has only the logs to go by.
        let is_deaf = *self.voter.trouble.borrow() == Some(Trouble::Uncallable);
        let is_fit = |&id: &u64| {
            id != self.link.me.id.0 && (is_deaf || self.liveness.lock().is_seated(NodeId(id)))
        };
        let voters = metrics.membership_config.membership().voter_ids().filter(is_fit);
        // Among equals the choice is random, so that a dead voter is not chosen again and again.
        let matched = |id: &u64| *metrics.replication.as_ref()?.get(id)?;
        match voters.max_by_key(|id| (matched(id), self.link.platform.host.random())) {
            Some(successor) => self.voter.raft.trigger().transfer_leader(successor).await.is_ok(),
            None => false,
        }
    }

    /// Passes the lead on if this node cannot serve. Raft would not, since the leader's own calls
    /// still succeed.
    pub async fn step_down_when_unfit(&self) {
        let mut trouble = self.voter.trouble.subscribe();
        loop {
            drop(trouble.wait_for(Option::is_some).await);
            if self.transfer_leadership().await {
                tracing::warn!("giving up the lead of the catalog, since this node cannot serve");
            }
            sleep(timeouts::SUCCESSION).await;
        }
    }
}
