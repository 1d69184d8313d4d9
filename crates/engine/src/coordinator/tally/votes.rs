//! Comparing the copies of a shard that its replicas computed.
//!
//! A shard counts, and may be copied to a substitute, only once a [vote](crate::crosscheck::vote) has
//! settled what it is. An outvoted replica's copy never counts, so a substitute takes its place.

use std::collections::BTreeSet;

use halocline_core::NodeId;

use super::{Halt, Shard, Tally};
use crate::{
    crosscheck::vote::Decision,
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
            let sound = shard.ballot.nodes().filter(|node| !self.suspects.contains_key(node));
            let mut votes = sound.filter_map(|node| shard.ballot.vote_of(node));
            votes.any(|vote| vote.balance != agreed.balance)
        })
    }

    /// Fails if some shard's replicas differ, with no majority.
    pub(super) fn check_ties(&self) -> Result<(), Halt> {
        let Some(tied) = self.shards.values().find(|it| it.decision == Decision::Tied) else {
            return Ok(());
        };
        let nodes = Vec::from_iter(tied.ballot.nodes().map(|id| &*self.roll.peer(id).addr));
        Err(Halt::Tied(format!("nodes {} made different bricks", nodes.join(" and "))))
    }

    /// Decides a shard, if that is possible yet.
    pub(super) fn count_votes(&mut self, index: u32) {
        let shard = self.shards.get_mut(&index).expect("the shard is the stage's");
        shard.ballot.extend(|node| self.roll.presence(node));
        self.shard(index).decision = self.decide(&self.shards[&index]);
    }

    fn decide(&self, shard: &Shard) -> Decision<Outline> {
        // An upload's client gave the hashes of its bricks.
        if let ShardTask::Gather(manifest) = &shard.plan.task {
            return match shard.decision {
                Decision::Pending => {
                    Decision::Agreed(Outline { manifest: manifest.hash(), balance: 0 })
                }
                hashed => hashed,
            };
        }
        let Shard { ballot, tasks, .. } = shard;
        if let Some(outline) = ballot.winner() {
            return Decision::Agreed(outline);
        }
        let is_owed = || shard.yet_to_vote().any(|node| !self.roll.verdict(node).is_lost());
        let has_untried_node = || self.takers(shard).any(|peer| !tasks.contains_key(&peer.id));
        let may_get_more = || ballot.votes_wanted() > 0 && (is_owed() || has_untried_node());
        if ballot.is_split() && !may_get_more() { Decision::Tied } else { Decision::Pending }
    }
}

impl Shard {
    /// The nodes that were asked for a vote, and have given none.
    fn yet_to_vote(&self) -> impl Iterator<Item = NodeId> {
        let asked = self.tasks.iter().filter(|(_, task)| task.order.gives_vote());
        asked.map(|(&node, _)| node).filter(|&node| !self.ballot.has_voted(node))
    }
}
