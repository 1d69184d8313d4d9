//! Comparing the copies of a shard that its replicas computed.
//!
//! A shard counts, and may be copied to a substitute, only once a [vote](crate::crosscheck::vote) has
//! settled what it is. An outvoted replica's copy never counts, so a substitute takes its place.

use std::collections::BTreeSet;

use halocline_catalog::Member;
use halocline_core::{Digest, NodeId};

use super::{Halt, Tally, is_copy};
use crate::{
    crosscheck::vote::Decision,
    wire::{Sealed, ShardTask},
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

    /// Notes which nodes the catalog has missed.
    pub(super) fn note_missed(&mut self, members: &[Member]) {
        for (id, node) in &mut self.nodes {
            let is_heard = |member: &Member| member.peer.id == *id && member.alive;
            node.is_missed = !members.iter().any(is_heard);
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
            _ => shard.ballot.decide(&self.suspects, self.expects_vote(index)),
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

    /// Whether some node still owes the shard a vote. Only one that counts as lost is excused: a
    /// full disk or a failed task is no loss. Nor is the coordinator's own failure to reach it,
    /// since the coordinator may be the node that is cut off.
    fn expects_vote(&self, index: u32) -> bool {
        let shard = &self.shards[&index];
        shard.attempts.iter().any(|(id, attempt)| {
            let node = &self.nodes[id];
            let is_in_trouble = node.is_down || attempt.failure.is_some();
            let is_gone = is_in_trouble && (node.is_missed || shard.cut_off.contains(id));
            let is_excused = is_gone || node.lost_sources.contains(&index);
            !is_copy(&attempt.task) && !shard.ballot.has_voted(*id) && !is_excused
        })
    }
}
