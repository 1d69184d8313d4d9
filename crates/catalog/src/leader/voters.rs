//! Keeps the catalog at five voters. When a voter is lost, is draining, or is one too many for its
//! rack or host, a live node becomes a learner, catches up, and takes that voter's seat.

use std::collections::{BTreeMap, BTreeSet};

use halocline_core::NodeId;
use openraft::{BasicNode, ChangeMembers, RaftMetrics, async_runtime::WatchReceiver};
use tokio::time::sleep;

use super::{liveness::Health, service::Service};
use crate::{Racks, config::VOTERS, raft::Types, timeouts, wire::Heartbeat};

type Step = ChangeMembers<u64, BasicNode>;

/// The free space that a node needs to begin a log, with its reserve.
const LEAST_FREE_BYTES: u64 = 3 << 20;

impl Service {
    pub async fn keep_voters(&self) {
        loop {
            let metrics = self.voter.raft.metrics().borrow_watched().clone();
            if let Some(step) = self.next_step(&metrics) {
                tracing::info!(?step, "changing the catalog's voters");
                if self.voter.raft.change_membership(step, false).await.is_ok() {
                    continue;
                }
            }
            sleep(timeouts::TICK).await;
        }
    }

    /// The next change of membership. It depends only on the present state, so a new leader carries
    /// on wherever the previous one stopped.
    fn next_step(&self, metrics: &RaftMetrics<Types>) -> Option<Step> {
        let (metadata, mut liveness) = (self.voter.metadata(), self.liveness.lock());
        let (state, membership) = (&metadata.state, metrics.membership_config.membership());
        let voters = match membership.get_joint_config().as_slice() {
            [voters] => voters,
            joint => return joint.last().cloned().map(Step::ReplaceAllVoters),
        };
        let is_absent = |&id: &u64| {
            let gone = state.incarnation(NodeId(id)).is_none();
            let Health { absence, lag, heartbeat, .. } = liveness.health(NodeId(id));
            // A learner that has room may be receiving a large snapshot.
            let is_learning = !voters.contains(&id) && heartbeat.as_ref().is_some_and(has_room);
            let most_lag = if is_learning { timeouts::SNAPSHOT } else { timeouts::VOTER_LOST };
            id != self.link.me.id.0 && (gone || absence >= timeouts::VOTER_LOST || lag >= most_lag)
        };
        // If others have been lost since a drain began, the catalog cannot spare that node.
        let can_spare = state.staying().nth(self.link.config.least_voters() - 1).is_some();
        let is_draining = |&id: &u64| can_spare && state.draining().contains(&NodeId(id));
        let is_lost = |id: &u64| is_absent(id) || is_draining(id);
        let (mut lost, mut sound): (Vec<u64>, Vec<u64>) = voters.iter().copied().partition(is_lost);
        let (lost_learners, learners): (Vec<u64>, Vec<u64>) =
            membership.non_write_voter_ids().partition(is_lost);
        let outside = state
            .active_nodes()
            .filter(|(id, _)| membership.get_node(&id.0).is_none() && !is_draining(&id.0));
        let mut candidates: Vec<_> = outside
            .filter(|(id, _)| !state.is_reserved(*id))
            .filter_map(|(id, _)| liveness.live(id).is_some_and(has_room).then_some(id.0))
            .collect();
        let willing = sound.iter().chain(&learners).chain(&candidates);
        let racks = Racks::for_voters(willing.map(|&id| (id, state.spot(NodeId(id)))), VOTERS);
        // If the leader's rack has too many voters, the others in that rack are replaced first.
        sound.sort_by_key(|&id| id != self.link.me.id.0);
        lost.extend(racks.thin(&mut sound));
        lost.sort_by_key(is_absent);
        let wanted = VOTERS.saturating_sub(sound.len());
        let node = |id: NodeId| (id.0, BasicNode::new(state.peer(id).addr));

        let active = membership.nodes().filter(|(id, _)| state.incarnation(NodeId(**id)).is_some());
        let moved = active
            .map(|(&id, _)| node(NodeId(id)))
            .filter(|(id, now)| membership.get_node(id) != Some(now));
        let moved: BTreeMap<_, _> = moved.collect();
        if !moved.is_empty() {
            return Some(Step::SetNodes(moved));
        }
        let surplus: BTreeSet<u64> =
            lost_learners.iter().chain(learners.iter().skip(wanted)).copied().collect();
        if !surplus.is_empty() {
            return Some(Step::RemoveNodes(surplus));
        }
        let matched = |id: &u64| *metrics.replication.as_ref()?.get(id)?;
        let ready: Vec<_> = learners
            .iter()
            .filter(|id| matched(id) >= *metrics.membership_config.log_id())
            .collect();
        if !ready.is_empty() {
            // A lost voter stays until it is replaced: it may come back, and removing it gains
            // nothing.
            let next = sound.iter().chain(ready).chain(&lost).take(VOTERS);
            return Some(Step::ReplaceAllVoters(next.copied().collect()));
        }
        if learners.len() == wanted {
            return None;
        }

        // A cluster that keeps one copy may have fewer than five voters, so there a draining voter
        // can leave without a successor.
        let has_no_successor = candidates.is_empty() && learners.is_empty();
        if has_no_successor
            && lost.iter().any(is_draining)
            && sound.len() >= self.link.config.least_voters()
        {
            return Some(Step::ReplaceAllVoters(sound.into_iter().collect()));
        }
        // The order is random, so that a node which cannot become a voter is not chosen again and
        // again.
        candidates.sort_by_cached_key(|_| self.link.platform.host.random());
        let successors = choose(candidates, [sound, learners].concat(), &racks);
        successors.iter().for_each(|&id| liveness.expect(id));
        (!successors.is_empty()).then(|| Step::AddNodes(successors.into_iter().map(node).collect()))
    }
}

/// Whether a node has room for a log, or has yet to measure its disk.
pub(super) fn has_room(heartbeat: &Heartbeat) -> bool {
    heartbeat.total_bytes == 0 || heartbeat.catalog_free_bytes >= LEAST_FREE_BYTES
}

/// The first candidates that fill the empty seats and crowd no rack.
fn choose(candidates: Vec<u64>, mut seated: Vec<u64>, racks: &Racks<u64>) -> Vec<NodeId> {
    let before = seated.len();
    for candidate in candidates {
        if seated.len() < VOTERS && !racks.crowds(candidate, seated.iter().copied()) {
            seated.push(candidate);
        }
    }
    seated[before..].iter().map(|&id| NodeId(id)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_needs_its_room_on_one_disk() {
        let disks = Heartbeat { total_bytes: 1 << 30, free_bytes: 8 << 20, ..Heartbeat::default() };
        assert!(!has_room(&Heartbeat { catalog_free_bytes: 1 << 20, ..disks.clone() }));
        assert!(has_room(&Heartbeat { catalog_free_bytes: 4 << 20, ..disks }));
    }
}
