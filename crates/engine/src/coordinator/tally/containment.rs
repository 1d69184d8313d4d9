//! Keeping a shard that kills its nodes from killing any others.
//!
//! A shard stays with its source until something shows that it can be made. A vote is proof. A
//! replica that goes on finishing its bricks is evidence enough to start a substitute, which begins
//! at the first brick and so follows the replica. If that replica stops too, so does the substitute.

use halocline_catalog::Member;
use halocline_core::NodeId;

use super::{Shard, Tally};
use crate::{crosscheck::vote::QUORUM, wire::ShardTask};

/// A shard that has no source, and no node left, goes no further while this many nodes are down.
/// All of them count, since an earlier attempt may have killed them.
const MOST_VICTIMS: usize = 5;

impl Tally<'_> {
    /// Whether a shard may be given to a node that lacks its source.
    pub(super) fn may_be_made_anywhere(&self, shard: &Shard) -> bool {
        self.is_harmless(shard)
            || self.victims(shard) < QUORUM
                && (self.has_survivor(shard)
                    || shard.has_lost_stripe() && self.hopeful(shard).next().is_some()
                    || self.is_only_slow(shard))
            || shard.plan.task == ShardTask::Generate
                && self.hopeful(shard).next().is_none()
                && self.members.iter().filter(|it| self.is_down(it)).count() < MOST_VICTIMS
    }

    /// The substitutes that are following replicas which have since stopped.
    pub(super) fn endangered<'s>(&'s self, shard: &'s Shard) -> impl Iterator<Item = NodeId> {
        let has_source = shard.plan.task == ShardTask::Compute;
        let is_deadly = has_source && self.victims(shard) >= QUORUM && !self.is_harmless(shard);
        let working = shard.tasks.iter().filter(move |(_, task)| is_deadly && task.is_working());
        let borrowers = working.filter(|(_, task)| matches!(task.order, ShardTask::Borrow(_)));
        borrowers.map(|(&node, _)| node).filter(|node| {
            shard.plan.sources.iter().all(|it| it.id != *node) && !shard.plan.kept_on.contains(node)
        })
    }

    /// Whether some node has come through a shard alive. An upload's moves on once a replica has
    /// failed at it, since another node may reach the replicas that this one cannot.
    fn is_harmless(&self, shard: &Shard) -> bool {
        shard.ballot.voters().len() > 0
            || shard.tasks.keys().any(|&node| self.refusers.has_voted(node))
            || self.has_keepers_outlived_holder(shard)
            || matches!(shard.plan.task, ShardTask::Gather(_))
                && shard.tasks.values().any(|task| task.failure.is_some())
    }

    /// How many of a shard's nodes have stopped, for whatever reason.
    fn victims(&self, shard: &Shard) -> usize {
        shard.tasks.keys().filter(|&&node| self.has_stopped(node)).count()
    }

    fn has_stopped(&self, node: NodeId) -> bool {
        self.roll.has_stopped(node) || !self.is_heard(node)
    }

    fn is_down(&self, member: &Member) -> bool {
        !member.alive || !self.answers(member.peer.id)
    }

    /// Whether a node that has never stopped is at work on a shard, and has finished some of it.
    fn has_survivor(&self, shard: &Shard) -> bool {
        self.live(shard).any(|(node, task)| {
            task.is_working() && task.progress.bricks_done > 0 && !self.has_stopped(node)
        })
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
