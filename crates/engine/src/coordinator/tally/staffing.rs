//! The one way in which another node is put on a shard: from what the shard wants, to a task.

use std::{collections::BTreeSet, mem::discriminant};

use halocline_catalog::Member;
use halocline_core::{Digest, ErrorKind, NodeId, Peer};

use super::{Shard, Tally, Task};
use crate::{
    coordinator::{roll::member, shards::ShardPlan},
    crosscheck::vote::{Decision, QUORUM},
    timeouts,
    wire::{ShardTask, TaskState},
};

/// Nodes tried for one shard, besides those that have its source.
const SUBSTITUTES: usize = 8;
/// A shard that nobody has made goes no further while this many nodes are down. All of them count,
/// since an earlier attempt may have killed them.
const MOST_VICTIMS: usize = 5;

/// What a shard lacks, if every task that is going well succeeds.
#[derive(Clone, Copy, PartialEq)]
enum Want {
    /// A node to make it, since it is short of votes, or no live node has it.
    Maker,
    /// Any node to copy it.
    Holder,
    /// Nothing, though its heirs should have it too.
    Heir,
}

impl Shard {
    /// Whether one more node may be tried.
    pub(super) fn has_room(&self) -> bool {
        self.tasks.len() < self.plan.sources.len() + SUBSTITUTES
    }
}

impl Tally<'_> {
    /// Gives these shards the nodes that they want, and says whose tasks have changed.
    pub(super) fn staff(&mut self, shards: BTreeSet<u32>) -> BTreeSet<Peer> {
        let mut changed = BTreeSet::new();
        for index in shards {
            while let Some((peer, order)) = self.next_task(&self.shards[&index]) {
                if let ShardTask::Borrow(loan) = &order {
                    for lender in loan.values().filter_map(|source| source.lenders.first()) {
                        *self.loans.entry(lender.id).or_default() += 1;
                    }
                }
                self.assign(index, &peer, order);
                *self.further_tasks.entry(peer.id).or_default() += 1;
                *self.burdens.entry(peer.id).or_default() +=
                    self.shards[&index].burden_on(&peer).unwrap_or(0);
                changed.insert(peer);
            }
        }
        changed
    }

    /// How many tasks have been given since the start.
    pub fn substitutes(&self) -> u64 {
        self.further_tasks.values().sum()
    }

    /// The nodes that the stage has stopped waiting for, though they may not count as down yet.
    pub fn late_nodes(&self) -> impl Iterator<Item = &Peer> {
        self.speeds.late().map(|node| self.roll.peer(node))
    }

    fn next_task(&self, shard: &Shard) -> Option<(Peer, ShardTask)> {
        let want = self.want(shard)?;
        let (order, custody) = (self.order(shard, want), self.custody_of(shard));
        let ShardPlan { sources, voters, heirs, kept_on, stripe, .. } = &shard.plan;
        let (custody, others) = match stripe {
            Some(plan) => {
                let others = plan.nodes.iter().filter(|&&it| voters.iter().all(|own| own.id != it));
                (&self.stripe_custody, others.copied().collect())
            }
            None => (&*custody, self.prospects(shard)),
        };
        let ranked = self.candidates(shard, want).into_iter().filter_map(|peer| {
            let crowds = !custody.adds(peer.id, &others);
            if want == Want::Holder && (crowds && stripe.is_none() || !self.may_be_cited(peer.id)) {
                return None;
            }
            let is_repeat = self.would_repeat(shard, peer.id, &order)?;
            let lacks_kept_work = want == Want::Maker && !kept_on.contains(&peer.id);
            let has_other_place = self.has_other_place(shard, peer.id);
            let is_poor = (is_repeat, self.is_replaced(peer.id), lacks_kept_work, has_other_place);
            let is_outside = [sources, voters].map(|nodes| !nodes.contains(peer));
            let load = (self.further_tasks.get(&peer.id), self.loans.get(&peer.id));
            // The same replicas get the same substitute from job to job, which keeps groups few.
            let draw = Digest::of_value(&(sources.first().map(|first| first.id), peer.id));
            let is_slow = self.speeds.is_slow(peer.id);
            // A stripe's trouble makes many tasks at once, whose sources are on a few nodes. It was
            // chosen for its fast links, so the disk with the least to do comes first.
            let burden = shard
                .burden_on(peer)
                .map(|more| (crowds, is_slow, more + self.burdens.get(&peer.id).unwrap_or(&0)));
            let otherwise = (is_outside, crowds, is_slow, !heirs.contains(peer), load, draw);
            Some(((is_poor, burden, otherwise), peer))
        });
        let (_, peer) = ranked.min()?;
        Some((peer.clone(), order))
    }

    /// The nodes whose copies will count, if every task that is going well succeeds.
    fn prospects(&self, shard: &Shard) -> Vec<NodeId> {
        let sealed = self.live(shard).filter(|(_, task)| match (&task.state, shard.decision) {
            (TaskState::Sealed(sealed), Decision::Agreed(agreed)) => sealed.outline() == agreed,
            (state, _) => matches!(state, TaskState::Sealed(_)),
        });
        let writing = self.hopeful(shard).filter(|node| !shard.tasks[node].folds());
        let nodes = sealed.map(|(node, _)| node).chain(writing);
        self.custody_of(shard).select(nodes.filter(|&node| self.may_be_cited(node)))
    }

    fn want(&self, shard: &Shard) -> Option<Want> {
        let (hopeful, receipts) = (self.hopeful(shard).count(), self.cited(shard).len());
        let copies = self.copies_of(shard);
        let (want, is_wanted) = match shard.decision {
            Decision::Tied => return None,
            Decision::Pending => {
                (Want::Maker, hopeful < shard.ballot.votes_wanted() || self.lacks_writer(shard))
            }
            _ if self.holders(shard).next().is_none() => (Want::Maker, hopeful == 0),
            _ if receipts < copies => {
                // A keeper that is still at work may have a copy to link, once it is free.
                let keepers = hopeful - self.hopeful_writers(shard);
                (Want::Holder, self.prospects(shard).len() + keepers < copies)
            }
            // Heirs come last, or one in a crowded rack would take a substitute's place.
            _ => (Want::Heir, self.unasked_heirs(shard).next().is_some()),
        };
        is_wanted.then_some(want)
    }

    fn order(&self, shard: &Shard, want: Want) -> ShardTask {
        if want != Want::Maker {
            let (_, sealed) = self.holders(shard).next().expect("it would want a maker otherwise");
            let from = self.holders(shard).map(|(node, _)| self.roll.peer(node).clone()).collect();
            return ShardTask::Copy { sealed: sealed.clone(), from };
        }
        if !shard.plan.task.gives_vote() {
            return shard.plan.task.clone();
        }
        // The lenders that have voted come first, since the disk of any other may have stalled.
        let mut loan = shard.plan.loan.clone();
        for source in loan.values_mut() {
            source.lenders.sort_by_key(|&Peer { id, .. }| {
                (self.speeds.is_slow(id), !shard.ballot.has_voted(id), self.loans.get(&id))
            });
        }
        ShardTask::Borrow(loan)
    }

    fn candidates<'s>(&'s self, shard: &'s Shard, want: Want) -> Vec<&'s Peer> {
        let sources = shard.plan.sources.iter().filter(|it| member(&self.members, it.id).is_some());
        match want {
            Want::Heir => self.unasked_heirs(shard).collect(),
            Want::Maker if !self.may_be_made_anywhere(shard) => {
                let earlier = self.takers(shard).filter(|it| shard.plan.kept_on.contains(&it.id));
                sources.filter(|it| !self.has_other_place(shard, it.id)).chain(earlier).collect()
            }
            Want::Maker | Want::Holder => sources.chain(self.takers(shard)).collect(),
        }
    }

    /// Until some node has shown that a shard can be made, it stays with its source, unless a node
    /// is still at it and only slow. One that has no source moves on, but not from one silent node
    /// to the next, since it may be killing them. An upload's moves on once a replica has failed at
    /// it, since another node may reach the replicas that this one cannot. The member of a
    /// dissolved stripe moves on if a node is still at it, and no more are down than may be by chance.
    fn may_be_made_anywhere(&self, shard: &Shard) -> bool {
        let is_down = |it: &&Member| !it.alive || !self.answers(it.peer.id);
        let down = || self.members.iter().filter(is_down).count();
        shard.ballot.voters().len() > 0
            || shard.tasks.keys().any(|&node| self.refusers.has_voted(node))
            || shard.has_lost_stripe() && self.hopeful(shard).next().is_some() && down() < QUORUM
            || self.has_keepers_outlived_holder(shard)
            || self.is_only_slow(shard)
            || matches!(shard.plan.task, ShardTask::Gather(_))
                && shard.tasks.values().any(|task| task.failure.is_some())
            || shard.plan.task == ShardTask::Generate
                && self.hopeful(shard).next().is_none()
                && down() < MOST_VICTIMS
    }

    /// Whether a node is late with a shard, and nothing suggests that the shard stops its nodes.
    /// One that it has stopped looks late as it comes back, and the leader still misses it.
    fn is_only_slow(&self, shard: &Shard) -> bool {
        let has_stopped = |node: &&NodeId| self.roll.has_stopped(**node) || !self.is_heard(**node);
        let is_late =
            |node| self.is_replaced(node) && (self.is_heard(node) || !self.has_had_setback());
        self.live(shard).any(|(node, task)| task.is_working() && is_late(node))
            && shard.tasks.keys().filter(has_stopped).count() < QUORUM
    }

    /// The members that may be given a shard, whether or not they have its source.
    pub(super) fn takers<'s>(&'s self, shard: &'s Shard) -> impl Iterator<Item = &'s Peer> {
        let willing = self.members.iter().filter(|it| it.takes_data()).map(|it| &it.peer);
        willing.filter(move |peer| shard.has_room() || shard.tasks.contains_key(&peer.id))
    }

    /// Whether an order would have a node repeat a failure. None if it cannot be given the order now.
    fn would_repeat(&self, shard: &Shard, node: NodeId, order: &ShardTask) -> Option<bool> {
        if !self.answers(node) {
            return None;
        }
        let Some(task) = shard.tasks.get(&node) else {
            return Some(shard.stopped.contains_key(&node));
        };
        match &task.state {
            TaskState::Working | TaskState::Stopped => None,
            TaskState::Sealed(_) => {
                let has_voted = shard.ballot.has_voted_in(node, self.roll.presence(node));
                (order.gives_vote() && !has_voted).then_some(false)
            }
            // It has voted, and has no copy.
            TaskState::Folded(_) => matches!(shard.decision, Decision::Agreed(_)).then_some(false),
            TaskState::Failed { error, .. } => {
                let is_repeat = discriminant(&task.order) == discriminant(order)
                    || error.kind == ErrorKind::Full
                    || error.kind == ErrorKind::Invalid && order.gives_vote();
                let is_due = self.now - task.since >= timeouts::TASK_RETRY && self.allows_retries();
                (!is_repeat || is_due).then_some(is_repeat)
            }
        }
    }

    /// The live nodes that are at work on a shard, and can be counted on.
    pub(super) fn hopeful<'s>(&'s self, shard: &'s Shard) -> impl Iterator<Item = NodeId> {
        let working = self.live(shard).filter(|(_, task)| task.is_working());
        working.filter(|(node, task)| !self.is_given_up(shard, *node, task)).map(|(node, _)| node)
    }

    pub(super) fn is_given_up(&self, shard: &Shard, node: NodeId, task: &Task) -> bool {
        self.is_replaced(node) || self.is_overdue(shard, node, task)
    }

    /// With one copy, a substitute would have only the slow node to borrow from.
    fn is_replaced(&self, node: NodeId) -> bool {
        self.copies > 1 && (self.speeds.should_replace(node) || !self.is_heard(node))
    }

    /// Whether a task is far behind for a cause that no report shows, such as a slow link.
    fn is_overdue(&self, shard: &Shard, node: NodeId, task: &Task) -> bool {
        let Some(quickest) = shard.quickest else { return false };
        // A copy takes as long as its shard is large, however quickly the shard was linked. So may
        // the others' work, if only one voter has been quick.
        let has_lone_vote = shard.decision == Decision::Pending && shard.ballot.voters().len() == 1;
        let may_take_long = task.order != shard.plan.task || has_lone_vote;
        let (since, allowance) = match member(&self.members, node) {
            Some(Member { alive: true, .. }) if may_take_long => {
                let stirred = self.headway.stirred(node).unwrap_or(task.since);
                (stirred.max(task.since), 4 * timeouts::SLOW_TASK)
            }
            _ => (task.since, timeouts::SLOW_TASK),
        };
        // Nodes make their shards in different orders, so one quick shard shows little.
        self.now - since > allowance + 4 * quickest.max(self.speeds.usual_length())
    }

    fn unasked_heirs<'s>(&'s self, shard: &'s Shard) -> impl Iterator<Item = &'s Peer> {
        shard.plan.heirs.iter().filter(|Peer { id, .. }| {
            let takes_data = member(&self.members, *id).is_some_and(Member::takes_data);
            let was_asked = shard.tasks.contains_key(id) || shard.stopped.contains_key(id);
            takes_data && self.answers(*id) && !was_asked
        })
    }

    /// Whether an heir may soon have a shard. One that is down, fails or is slow is not waited for.
    pub(super) fn awaits_heir(&self, shard: &Shard) -> bool {
        let ShardPlan { heirs, voters, .. } = &shard.plan;
        let is_copying =
            |heir: &Peer| !voters.contains(heir) && self.hopeful(shard).any(|node| node == heir.id);
        self.unasked_heirs(shard).next().is_some() || heirs.iter().any(is_copying)
    }
}
