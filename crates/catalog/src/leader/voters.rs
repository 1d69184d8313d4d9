//! Keeps five voters: a live node becomes a learner, catches up, and takes the place of one that is
//! lost, draining, or one too many for its rack.

use std::collections::{BTreeMap, BTreeSet};

use halocline_core::NodeId;
use openraft::{BasicNode, ChangeMembers, RaftMetrics, async_runtime::WatchReceiver};
use tokio::time::sleep;

use super::desk::Desk;
use crate::{Racks, config::VOTERS, raft::Types, timeouts};

type Step = ChangeMembers<u64, BasicNode>;

impl Desk {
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

    /// Decided afresh each time, so a new leader carries on wherever the last one stopped.
    fn next_step(&self, metrics: &RaftMetrics<Types>) -> Option<Step> {
        let (replica, mut liveness) = (self.voter.replica(), self.liveness.lock());
        let (state, membership) = (&replica.state, metrics.membership_config.membership());
        let voters = match membership.get_joint_config().as_slice() {
            [voters] => voters,
            joint => return joint.last().cloned().map(Step::ReplaceAllVoters),
        };
        let is_absent = |&id: &u64| {
            let gone = state.incarnation(NodeId(id)).is_none();
            id != self.link.me.id.0
                && (gone || liveness.pulse(NodeId(id)).absence >= timeouts::VOTER_LOST)
        };
        // If others have been lost since a drain began, the catalog cannot spare that node.
        let can_spare = state.staying().nth(self.link.config.least_voters() - 1).is_some();
        let is_draining = |&id: &u64| can_spare && state.draining().contains(&NodeId(id));
        let is_lost = |id: &u64| is_absent(id) || is_draining(id);
        let (mut lost, mut sound): (Vec<u64>, Vec<u64>) = voters.iter().copied().partition(is_lost);
        let (stray, learners): (Vec<u64>, Vec<u64>) =
            membership.non_write_voter_ids().partition(is_lost);
        let outside = state
            .active_nodes()
            .filter(|(id, _)| membership.get_node(&id.0).is_none() && !is_draining(&id.0));
        let mut candidates: Vec<_> =
            outside.filter_map(|(id, _)| liveness.live(id).map(|_| id.0)).collect();
        let willing = sound.iter().chain(&learners).chain(&candidates);
        let racks = Racks::for_voters(willing.map(|&id| (id, state.rack(NodeId(id)))), VOTERS);
        // The leader is the last of its rack to give way.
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
            stray.iter().chain(learners.iter().skip(wanted)).copied().collect();
        if !surplus.is_empty() {
            return Some(Step::RemoveNodes(surplus));
        }
        let matched = |id: &u64| *metrics.replication.as_ref()?.get(id)?;
        let ready: Vec<_> = learners
            .iter()
            .filter(|id| matched(id) >= *metrics.membership_config.log_id())
            .collect();
        if !ready.is_empty() {
            // A lost voter stays until it is replaced: it may come back, and removing it gains nothing.
            let next = sound.iter().chain(ready).chain(&lost).take(VOTERS);
            return Some(Step::ReplaceAllVoters(next.copied().collect()));
        }
        if learners.len() == wanted {
            return None;
        }

        // Only a cluster that keeps one copy may have fewer voters, and so nobody to seat.
        let has_no_heir = candidates.is_empty() && learners.is_empty();
        if has_no_heir
            && lost.iter().any(is_draining)
            && sound.len() >= self.link.config.least_voters()
        {
            return Some(Step::ReplaceAllVoters(sound.into_iter().collect()));
        }
        // At random, so that a node which cannot take its seat is not chosen for ever.
        candidates.sort_by_cached_key(|_| self.link.platform.host.random());
        let heirs = choose(candidates, [sound, learners].concat(), &racks);
        heirs.iter().for_each(|&id| liveness.expect(id));
        (!heirs.is_empty()).then(|| Step::AddNodes(heirs.into_iter().map(node).collect()))
    }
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
