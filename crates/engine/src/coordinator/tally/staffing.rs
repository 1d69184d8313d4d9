//! The one way in which another node is put on a shard: from what the shard wants, to a task.

use std::{collections::BTreeSet, mem::discriminant};

use halocline_catalog::Member;
use halocline_core::{Digest, ErrorKind, NodeId, Peer};

use super::{Shard, Tally, Task};
use crate::{
    coordinator::{roll::member, shards::ShardPlan},
    crosscheck::vote::Decision,
    timeouts,
    wire::{ShardTask, TaskState},
};

/// Nodes tried for one shard, besides those that have its source.
const SUBSTITUTES: usize = 8;

/// What a shard lacks, if every task that is going well succeeds.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Want {
    /// A node to make it, since it is short of votes, or no live node has it.
    Maker,
    /// Any node to copy it.
    Storer,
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
                self.name_substitute(index, &peer, order);
                changed.insert(peer);
            }
        }
        changed
    }

    pub(super) fn name_substitute(&mut self, index: u32, peer: &Peer, order: ShardTask) {
        let work = self.work(&self.shards[&index], peer.id, &order);
        self.forecast.add(peer.id, &work);
        tracing::debug!(
            shard = index,
            after = ?(self.now - self.started),
            copies = order.is_copy(),
            lenders = ?Vec::from_iter(work.lenders.iter().map(NodeId::to_string)),
            "a substitute is named: {}",
            self.forecast.account_of(peer.id),
        );
        self.assign(index, peer, order);
        self.substitutes += 1;
    }

    /// The nodes that the stage has stopped waiting for, though they may not count as down yet.
    pub fn late_nodes(&self) -> impl Iterator<Item = &Peer> {
        self.speeds.overdue().map(|node| self.roll.peer(node))
    }

    fn next_task(&self, shard: &Shard) -> Option<(Peer, ShardTask)> {
        let want = self.want(shard).filter(|_| !self.awaits_return(shard))?;
        let order = self.order(shard, want);
        let (peer, _) = self.best_taker(shard, (want, &order), self.prospects(shard))?;
        Some((peer.clone(), order))
    }

    /// The best node to make a shard in place of one that is late, unless even that is a poor choice.
    pub(super) fn taker_in_place_of(&self, shard: &Shard, late: NodeId) -> Option<Peer> {
        let (order, mut others) = (self.order(shard, Want::Maker), self.prospects(shard));
        others.retain(|&node| node != late);
        let (peer, is_good) = self.best_taker(shard, (Want::Maker, &order), others)?;
        (is_good && self.may_be_cited(peer.id)).then(|| peer.clone())
    }

    /// The node that would carry out an order soonest, among those that suit it best, and whether
    /// nothing speaks against it. `others` will have the shard too.
    fn best_taker<'s>(
        &'s self,
        shard: &'s Shard,
        (want, order): (Want, &ShardTask),
        others: Vec<NodeId>,
    ) -> Option<(&'s Peer, bool)> {
        let ShardPlan { sources, workers, heirs, kept_on, stripe, .. } = &shard.plan;
        let custody = self.custody_of(shard);
        let (custody, others) = match stripe {
            Some(plan) => {
                let others =
                    plan.nodes.iter().filter(|&&it| workers.iter().all(|own| own.id != it));
                (&self.stripe_custody, others.copied().collect())
            }
            None => (&*custody, others),
        };
        let ranked = self.candidates(shard, want).into_iter().filter_map(|peer| {
            let crowds = !custody.adds(peer.id, &others);
            if want == Want::Storer && (crowds && stripe.is_none() || !self.may_be_cited(peer.id)) {
                return None;
            }
            let is_repeat = self.would_repeat(shard, peer.id, order)?;
            let is_unfit = self.is_missed(peer.id)
                || self.speeds.is_slow(peer.id) && self.relieved.contains(&peer.id);
            let lacks_kept_work = want == Want::Maker && !kept_on.contains(&peer.id);
            let is_poor =
                (is_repeat, is_unfit, lacks_kept_work, self.has_other_place(shard, peer.id));
            // A stripe was chosen for its fast links, and its trouble makes many tasks at once, whose
            // sources are on a few nodes.
            let is_outside =
                [sources, workers].map(|nodes| !shard.was_striped && !nodes.contains(peer));
            let work = self.work(shard, peer.id, order);
            // Numbers that are not negative have the order of their bits.
            let end = self.forecast.end_with(peer.id, &work).to_bits();
            // The same replicas get the same substitute from job to job, which keeps groups few.
            let draw = Digest::of_value(&(sources.first().map(|first| first.id), peer.id));
            let is_slow = self.speeds.is_slow(peer.id);
            let rank = (is_poor, is_outside, crowds, is_slow, !heirs.contains(peer), end, draw);
            Some((rank, peer, !(is_repeat || is_unfit || crowds || is_slow)))
        });
        ranked.min().map(|(_, peer, is_good)| (peer, is_good))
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
            _ if self.storers(shard).next().is_none() => (Want::Maker, hopeful == 0),
            _ if receipts < copies => {
                // A keeper that is still at work may have a copy to link, once it is free.
                let keepers = hopeful - self.hopeful_writers(shard);
                (Want::Storer, self.prospects(shard).len() + keepers < copies)
            }
            // Heirs come last, or one in a crowded rack would take a substitute's place.
            _ => (Want::Heir, self.unasked_heirs(shard).next().is_some()),
        };
        is_wanted.then_some(want)
    }

    pub(super) fn order(&self, shard: &Shard, want: Want) -> ShardTask {
        if want != Want::Maker {
            let (_, sealed) = self.storers(shard).next().expect("it would want a maker otherwise");
            let from = self.storers(shard).map(|(node, _)| self.roll.peer(node).clone()).collect();
            return ShardTask::Copy { sealed: sealed.clone(), from };
        }
        if !shard.plan.task.gives_vote() {
            return shard.plan.task.clone();
        }
        // The lenders that have voted come first, since the disk of any other may have stalled.
        let mut loan = shard.plan.loan.clone();
        let has_failed = shard.tasks.values().any(|task| task.failure.is_some());
        for source in loan.values_mut() {
            // A node that is relieved of a shard lends none of it, if two others can.
            let is_free = |it: &Peer| {
                self.answers(it.id) && shard.tasks.get(&it.id).is_none_or(|task| !task.is_aside)
            };
            if !has_failed && source.lenders.iter().filter(|it| is_free(it)).count() > 1 {
                source.lenders.retain(is_free);
            }
            source.lenders.sort_by_key(|&Peer { id, .. }| {
                (
                    self.speeds.is_slow(id),
                    !shard.ballot.has_voted(id),
                    self.forecast.to_lend(id) as u64,
                )
            });
        }
        ShardTask::Borrow(loan)
    }

    fn candidates<'s>(&'s self, shard: &'s Shard, want: Want) -> Vec<&'s Peer> {
        let sources = shard.plan.sources.iter().filter(|it| member(&self.members, it.id).is_some());
        match want {
            Want::Heir => self.unasked_heirs(shard).collect(),
            Want::Maker if !self.may_be_made_anywhere(shard) => {
                let is_free = |it: &&Peer| {
                    shard.plan.kept_on.contains(&it.id) || !self.has_other_place(shard, it.id)
                };
                let all = sources.chain(self.takers(shard));
                all.filter(|it| self.is_pioneer(shard, it.id)).filter(is_free).collect()
            }
            Want::Maker | Want::Storer => sources.chain(self.takers(shard)).collect(),
        }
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
        task.is_aside || self.is_missed(node) || self.is_overdue(shard, node, task)
    }

    /// With one copy, a substitute would have only that node to borrow from.
    pub(super) fn is_missed(&self, node: NodeId) -> bool {
        self.copies > 1 && !self.is_heard(node)
    }

    /// Whether a task is far behind for a cause that no report shows, such as a slow link.
    fn is_overdue(&self, shard: &Shard, node: NodeId, task: &Task) -> bool {
        let Some(quickest) = shard.quickest else { return false };
        // A copy takes as long as its shard is large, however quickly the shard was linked. So may
        // the others' work, if only one worker has been quick.
        let has_lone_vote = shard.decision == Decision::Pending && shard.ballot.nodes().len() == 1;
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
        let ShardPlan { heirs, workers, .. } = &shard.plan;
        let is_copying = |heir: &Peer| {
            !workers.contains(heir) && self.hopeful(shard).any(|node| node == heir.id)
        };
        self.unasked_heirs(shard).next().is_some() || heirs.iter().any(is_copying)
    }
}
