//! Keeping a shard that kills its nodes from killing any others.
//!
//! A vote proves that a shard can be made. Until it has one, only its *pioneers* may be the first to
//! make one of its bricks: its replicas, or in a new stripe its holder and keepers. Those that are at
//! work on it are its *leaders*. Any other node *follows* them, and starts a brick only once one has made it.

use halocline_catalog::Member;
use halocline_core::{NodeId, Peer};

use super::{Shard, Tally};
use crate::{coordinator::roll::member, crosscheck::vote::QUORUM, wire::ShardTask};

/// A shard that has no source, and no node left, goes no further while this many nodes are down.
/// All of them count, since an earlier attempt may have killed them.
const MOST_VICTIMS: usize = 5;

impl Shard {
    fn is_replica(&self, node: NodeId) -> bool {
        self.plan.sources.iter().any(|it| it.id == node) || self.plan.kept_on.contains(&node)
    }
}

impl Tally<'_> {
    /// Whether a shard may be given to a node that lacks its source.
    pub(super) fn may_be_made_anywhere(&self, shard: &Shard) -> bool {
        self.is_harmless(shard)
            || self.may_be_followed(shard) && self.is_led(shard)
            || !self.may_be_followed(shard)
                && self.victims(shard) < QUORUM
                && self.is_only_slow(shard)
            || self.is_abandoned(shard) && self.hopeful(shard).next().is_none()
    }

    pub(super) fn is_pioneer(&self, shard: &Shard, node: NodeId) -> bool {
        shard.stripe_nodes.contains(&node) || shard.is_replica(node) && !self.rests_on_stripe(shard)
    }

    /// Whether a shard's only pioneers are its holder and keepers. Its replicas take over from one that
    /// has failed at it and lived, or has left the cluster.
    pub(super) fn rests_on_stripe(&self, shard: &Shard) -> bool {
        shard.has_new_stripe
            && shard.stripe_nodes.iter().all(|&node| member(&self.members, node).is_some())
            && shard.tasks.values().all(|task| task.failure.is_none())
    }

    /// The pioneers of a shard in a new stripe, if all are victims. Another attempt would have others.
    pub(super) fn spent_pioneers(&self, is_victim: impl Fn(NodeId) -> bool) -> Option<&[NodeId]> {
        let unproven =
            self.open_shards().filter(|it| self.rests_on_stripe(it) && !self.is_harmless(it));
        unproven.map(|it| &it.stripe_nodes[..]).find(|nodes| nodes.iter().all(|&it| is_victim(it)))
    }

    /// Whether a shard's followers could do without its keepers.
    pub(super) fn is_led_by_writer(&self, shard: &Shard) -> bool {
        let mut writers = self.hopeful(shard).filter(|node| !shard.tasks[node].folds());
        self.is_harmless(shard) || writers.any(|node| self.is_pioneer(shard, node))
    }

    /// Whether a shard that has no source may go on without a leader.
    fn is_abandoned(&self, shard: &Shard) -> bool {
        shard.plan.task == ShardTask::Generate
            && self.leaders(shard).next().is_none()
            && self.members.iter().filter(|it| self.is_down(it)).count() < MOST_VICTIMS
    }

    /// Whether a node's task at a shard may not go ahead of the pioneers'.
    pub(super) fn follows(&self, shard: &Shard, node: NodeId) -> bool {
        !self.is_pioneer(shard, node)
            && self.may_be_followed(shard)
            && !self.is_harmless(shard)
            && !self.is_abandoned(shard)
    }

    /// The nodes whose bricks a follower is to wait for: those that are counted on, if any are.
    pub(super) fn best_leaders(&self, shard: &Shard) -> Vec<Peer> {
        let (aside, others): (Vec<_>, Vec<_>) =
            self.leaders(shard).partition(|node| shard.tasks[node].is_aside);
        let best = if others.is_empty() { aside } else { others };
        best.into_iter().map(|node| self.roll.peer(node).clone()).collect()
    }

    /// The followers that have no leader left.
    pub(super) fn leaderless<'s>(&'s self, shard: &'s Shard) -> impl Iterator<Item = NodeId> {
        let working = shard.tasks.iter().filter(|(_, task)| task.is_working()).map(|(&it, _)| it);
        working.filter(|&node| self.follows(shard, node) && !self.is_led(shard))
    }

    /// A follower would mostly wait in vain behind leaders that have failed, or while inputs are lost.
    fn is_led(&self, shard: &Shard) -> bool {
        self.losses.is_none() && self.leaders(shard).any(|it| shard.tasks[&it].failure.is_none())
    }

    fn may_be_followed(&self, shard: &Shard) -> bool {
        shard.plan.task.gives_vote()
    }

    fn leaders<'s>(&'s self, shard: &'s Shard) -> impl Iterator<Item = NodeId> {
        let working = self.live(shard).filter(|(_, task)| task.is_working());
        working.map(|(node, _)| node).filter(|&node| self.is_pioneer(shard, node))
    }

    /// Whether some node has come through a shard alive. An upload's moves on once a replica has
    /// failed at it, since another node may reach the replicas that this one cannot.
    fn is_harmless(&self, shard: &Shard) -> bool {
        shard.ballot.nodes().len() > 0
            || shard.tasks.keys().any(|&node| self.refusers.has_voted(node))
            || matches!(shard.plan.task, ShardTask::Gather(_))
                && shard.tasks.values().any(|task| task.failure.is_some())
    }

    /// How many of a shard's nodes have stopped, for whatever reason.
    fn victims(&self, shard: &Shard) -> usize {
        let has_stopped = |node: NodeId| self.roll.has_stopped(node) || !self.is_heard(node);
        shard.tasks.keys().filter(|&&node| has_stopped(node)).count()
    }

    fn is_down(&self, member: &Member) -> bool {
        !member.alive || !self.answers(member.peer.id)
    }

    /// Whether a node is at work on a shard, and is not counted on. One that the shard has stopped
    /// may answer again before the leader hears it.
    fn is_only_slow(&self, shard: &Shard) -> bool {
        self.live(shard).any(|(node, task)| {
            let is_late =
                if self.is_missed(node) { !self.has_had_setback() } else { task.is_aside };
            task.is_working() && is_late
        })
    }
}
