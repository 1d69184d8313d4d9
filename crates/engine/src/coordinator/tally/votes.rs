//! Comparing the copies of a shard that its replicas computed.
//!
//! A shard counts, and may be copied to a substitute, only once a [vote](crate::crosscheck::vote) has
//! settled what it is. An outvoted replica's copy never counts, so a substitute takes its place.

use std::collections::BTreeSet;

use halocline_core::NodeId;

use super::{Halt, Shard, Tally, Task};
use crate::{
    crosscheck::vote::{Decision, QUORUM},
    wire::{Outline, ShardTask},
};

impl Tally<'_> {
    /// The nodes whose copy of some shard lost a vote.
    pub fn outvoted(&self) -> BTreeSet<NodeId> {
        let losers = self.shards.values().filter_map(|shard| match shard.decision {
            Decision::Agreed(outline) => Some(shard.ballot.dissenters(outline)),
            Decision::Pending | Decision::Tied => None,
        });
        losers.flatten().collect()
    }

    /// Whether a node that is not a suspect lost a vote with another balance than the winners'.
    /// It then found other totals, or was given them, and only checking every total can tell which.
    pub fn has_dissent_over_totals(&self) -> bool {
        self.shards.values().any(|shard| {
            let Decision::Agreed(agreed) = shard.decision else { return false };
            let sound = shard.ballot.voters().filter(|node| !self.suspects.contains_key(node));
            let mut votes = sound.filter_map(|node| shard.ballot.vote_of(node));
            votes.any(|vote| vote.balance != agreed.balance)
        })
    }

    /// Fails if some shard's replicas differ, with no majority.
    pub(super) fn check_ties(&self) -> Result<(), Halt> {
        let Some(tied) = self.shards.values().find(|it| it.decision == Decision::Tied) else {
            return Ok(());
        };
        let voters = Vec::from_iter(tied.ballot.voters().map(|id| &*self.roll.peer(id).addr));
        Err(Halt::Tied(format!("nodes {} made different bricks", voters.join(" and "))))
    }

    /// Whether some shard was decided by a [short vote](halocline_catalog::Dispute::short_vote).
    pub fn has_short_vote(&self) -> bool {
        self.has_short_vote
    }

    /// Decides a shard, if that is possible yet.
    pub(super) fn count_votes(&mut self, index: u32) {
        let shard = &self.shards[&index];
        let decision = self.decide(shard);
        let is_short = matches!(decision, Decision::Agreed(it) if shard.ballot.is_short(it));
        self.has_short_vote |= is_short && self.copies > 1 && shard.plan.task.gives_vote();
        self.shard(index).decision = decision;
    }

    pub(super) fn votes_wanted(&self, shard: &Shard) -> usize {
        shard.ballot.votes_wanted(self.lost(shard))
    }

    fn decide(&self, shard: &Shard) -> Decision<Outline> {
        // An upload's client gave the hashes of its bricks.
        if let ShardTask::Gather(manifest) = &shard.plan.task {
            return Decision::Agreed(Outline { manifest: manifest.hash(), balance: 0 });
        }
        let (Shard { ballot, decision, tasks, .. }, lost) = (shard, self.lost(shard));
        // The return of a node that counted as lost undoes no decision, unless it then dissents.
        if matches!(*decision, Decision::Agreed(it) if ballot.dissenters(it).is_empty()) {
            return *decision;
        }
        if let Some(outline) = ballot.winner(lost) {
            return Decision::Agreed(outline);
        }
        let owing = || shard.non_voters().filter(|(node, _)| !self.roll.verdict(*node).is_lost());
        let has_untried_node = || self.takers(shard).any(|peer| !tasks.contains_key(&peer.id));
        let wants_more = ballot.votes_wanted(lost) > 0;
        if wants_more && (owing().any(|(_, task)| !task.has_failed()) || has_untried_node()) {
            return Decision::Pending;
        }
        // A node may lack the source only because it is new to the shard, so that is the last excuse.
        let (lacking, failing): (Vec<_>, Vec<_>) = owing().partition(|(_, task)| task.lacks_source);
        match ballot.close(lost + lacking.len(), self.members.len()) {
            Decision::Tied if wants_more && !failing.is_empty() => Decision::Pending,
            decision => decision,
        }
    }

    /// How many votes a shard is excused. A disk that is full or takes no writes is no loss, and nor
    /// is a failed task. A cluster that keeps one copy computes nothing twice.
    fn lost(&self, shard: &Shard) -> usize {
        let lost = shard.non_voters().filter(|(node, _)| self.roll.verdict(*node).is_lost());
        if self.copies == 1 { QUORUM - 1 } else { lost.count() }
    }
}

impl Shard {
    /// The nodes that were asked for a vote, and have given none.
    fn non_voters(&self) -> impl Iterator<Item = (NodeId, &Task)> {
        let tasks = self.tasks.iter().map(|(&node, task)| (node, task));
        tasks.filter(|(node, task)| task.order.gives_vote() && !self.ballot.has_voted(*node))
    }
}
