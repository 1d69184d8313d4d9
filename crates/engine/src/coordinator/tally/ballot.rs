//! Comparing the copies of a shard that its replicas computed.
//!
//! A shard counts, and may be copied to a substitute, only once a [vote](crate::crosscheck::vote) has
//! settled what it is. An outvoted replica's copy never counts, so a substitute takes its place.

use std::collections::BTreeSet;

use halocline_core::{Digest, NodeId};

use super::{Attempt, Halt, Shard, Tally, WorkerState, is_copy};
use crate::{
    crosscheck::vote::{Decision, QUORUM},
    wire::{Sealed, ShardTask, Vote},
};

/// All that replicas must agree on about a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outline {
    manifest: Digest,
    balance: u128,
}

impl Outline {
    pub fn of(sealed: &Sealed) -> Self {
        Self { manifest: sealed.manifest, balance: sealed.balance }
    }

    pub fn vote(sealed: &Sealed) -> Vote<Self> {
        Vote { value: Self::of(sealed), rests_on_kept_work: sealed.rests_on_kept_work }
    }
}

impl Tally {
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
        let voters = Vec::from_iter(tied.ballot.voters().map(|id| &*self.nodes[&id].peer.addr));
        Err(Halt::Tied(format!("nodes {} made different bricks", voters.join(" and "))))
    }

    /// Whether some shard was decided by a [short vote](halocline_catalog::Dispute::short_vote).
    pub fn has_short_vote(&self) -> bool {
        self.has_short_vote
    }

    /// Notes which nodes the catalog has missed.
    pub(super) fn note_missed(&mut self) {
        for (id, node) in &mut self.nodes {
            node.is_missed = !self.members.iter().any(|it| it.peer.id == *id && it.alive);
        }
        self.open.clone().into_iter().for_each(|index| self.count_votes(index));
    }

    /// Decides a shard if that is possible yet, and counts its receipts.
    pub(super) fn count_votes(&mut self, index: u32) {
        let shard = &self.shards[&index];
        let decision = match &shard.first_task {
            // An upload's client gave the hashes of its bricks.
            ShardTask::Gather(manifest) => {
                Decision::Agreed(Outline { manifest: manifest.hash(), balance: 0 })
            }
            _ => {
                let decision = self.decide(index);
                let is_short =
                    matches!(decision, Decision::Agreed(it) if shard.ballot.is_short(it));
                self.has_short_vote |= is_short && self.copies > 1;
                decision
            }
        };
        self.shard(index).decision = decision;
        self.recount(index);
    }

    /// Whether a node has failed at a shard that still waits for its vote.
    pub fn has_failed_to_vote(&self, node: NodeId) -> bool {
        self.open.iter().map(|index| &self.shards[index]).any(|shard| {
            let has_failed = shard.attempts.get(&node).is_some_and(|it| it.failure.is_some());
            has_failed && shard.decision == Decision::Pending && shard.ballot.voters().count() > 0
        })
    }

    fn decide(&self, index: u32) -> Decision<Outline> {
        let (Shard { ballot, decision, .. }, lost) = (&self.shards[&index], self.lost(index));
        // The return of a node that counted as lost undoes no decision, unless it then dissents.
        if matches!(*decision, Decision::Agreed(it) if ballot.dissenters(it).is_empty()) {
            return *decision;
        }
        if let Some(outline) = ballot.winner(lost) {
            return Decision::Agreed(outline);
        }
        let owing = || self.non_voters(index).filter(|(node, it)| !self.is_lost(index, node, it));
        let wants_more = ballot.votes_wanted(lost) > 0;
        if wants_more && (owing().any(|(_, it)| it.is_working()) || self.has_untried_node(index)) {
            return Decision::Pending;
        }
        // A node may lack the source only because it is new to the shard, so that is the last excuse.
        let (lacking, failing): (Vec<_>, Vec<_>) =
            owing().partition(|(node, _)| node.lost_sources.contains(&index));
        match ballot.close(lost + lacking.len(), self.members.len()) {
            Decision::Tied if wants_more && !failing.is_empty() => Decision::Pending,
            decision => decision,
        }
    }

    /// The nodes that were asked to make a shard, and have not voted on it.
    fn non_voters(&self, index: u32) -> impl Iterator<Item = (&WorkerState, &Attempt)> {
        let Shard { attempts, ballot, .. } = &self.shards[&index];
        let owing =
            attempts.iter().filter(|(id, it)| !is_copy(&it.task) && !ballot.has_voted(**id));
        owing.map(|(id, attempt)| (&self.nodes[id], attempt))
    }

    /// A disk that is full or takes no writes is no loss, and nor is a failed task. Nor is the
    /// coordinator's own failure to reach a node, since it may be the one that is cut off.
    fn is_lost(&self, index: u32, node: &WorkerState, attempt: &Attempt) -> bool {
        let is_cut_off = self.shards[&index].cut_off.contains(&node.peer.id);
        node.is_down && node.is_missed || is_cut_off && (node.is_down || attempt.failure.is_some())
    }

    /// How many votes a shard is excused. A cluster that keeps one copy computes nothing twice.
    pub(super) fn lost(&self, index: u32) -> usize {
        let lost = self.non_voters(index).filter(|(node, it)| self.is_lost(index, node, it));
        if self.copies == 1 { QUORUM - 1 } else { lost.count() }
    }
}
