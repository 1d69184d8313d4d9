//! Stopping the tasks that other nodes have beaten.
//!
//! A task is stopped only once its shard has all its votes and receipts without it, or, if it stores
//! no copy, once enough others are at work. It then counts for nothing. If the
//! shard falls short again, its node may be asked like any other.

use std::collections::BTreeSet;

use halocline_core::{NodeId, Peer};

use super::{Shard, Tally, Task};
use crate::{crosscheck::vote::Decision, wire::StripePlan};

impl Tally<'_> {
    /// Gives the nodes whose tasks have changed.
    pub(super) fn stop_losers(&mut self) -> BTreeSet<Peer> {
        let mut losers = Vec::new();
        for (&index, shard) in self.shards.iter().filter(|(index, _)| !self.open.contains(index)) {
            let beaten = shard.tasks.iter().filter(|it| self.is_beaten(shard, *it.0, it.1));
            losers.extend(beaten.map(|(&node, _)| (index, node)));
        }
        for index in &self.open {
            losers.extend(self.leaderless(&self.shards[index]).map(|node| (*index, node)));
        }
        for plan in &self.dissolved {
            for &keeper in plan.keepers() {
                if self.can_spare_keeper(plan, keeper) {
                    losers.extend(plan.stripe.members.iter().map(|&index| (index, keeper)));
                    self.unkept.extend(&plan.stripe.members);
                }
            }
        }
        let stop = |(index, node)| {
            tracing::debug!(%node, shard = index, "a task is stopped");
            let (number, shard) = (self.roll.next_task_number(), self.shard(index));
            shard.tasks.remove(&node);
            shard.stopped.insert(node, number);
            self.roll.peer(node).clone()
        };
        losers.into_iter().map(stop).collect()
    }

    /// Whether a task at a shard that is not open is of no more use. A replica or an heir that is only
    /// a little behind goes on, since its copy would save a move.
    fn is_beaten(&self, shard: &Shard, node: NodeId, task: &Task) -> bool {
        if !task.is_working() || task.folds() || shard.decision == Decision::Tied {
            return false;
        }
        let belongs = shard.plan.workers.iter().chain(&shard.plan.heirs).any(|it| it.id == node);
        let is_whole = |plan| self.finish_stripe(plan).is_some();
        (!belongs || self.is_given_up(shard, node, task))
            && shard.plan.stripe.as_deref().is_none_or(is_whole)
    }

    /// The keeper of a stripe that has dissolved has only votes to give, and the nodes that write the
    /// copies give those too.
    fn can_spare_keeper(&self, plan: &StripePlan, keeper: NodeId) -> bool {
        self.members_of(plan).all(|shard| {
            let has_votes = || match shard.decision {
                Decision::Agreed(_) => true,
                Decision::Pending => self.hopeful_writers(shard) >= shard.ballot.votes_wanted(),
                Decision::Tied => false,
            };
            let is_folding =
                shard.tasks.get(&keeper).is_some_and(|it| it.is_working() && it.folds());
            is_folding
                && !shard.keepers_may_reuse
                && self.answers(keeper)
                && has_votes()
                && self.is_led_by_writer(shard)
        })
    }
}
