//! Whether each stripe still stands, and whether it is whole.
//!
//! While it stands, each of its members needs one holder. Any other node can take a holder's place.
//! A keeper may [restart](super::absences), and is never replaced: if one is in trouble, or the places do not fit together, the stripe
//! *dissolves*, and its members need their copies like any other shard.

use halocline_core::{Digest, NodeId};

use super::{Finished, Shard, Tally, Task};
use crate::{
    coordinator::roll::member,
    crosscheck::vote::Decision,
    wire::{Folded, Sealed, ShardTask, StripePlan, TaskState},
};

impl Shard {
    fn has_lost_stripe(&self) -> bool {
        self.was_striped && self.plan.stripe.is_none()
    }

    fn folded_by(&self, keeper: NodeId) -> Option<&Folded> {
        match &self.tasks.get(&keeper)?.state {
            TaskState::Folded(folded) => Some(folded),
            _ => None,
        }
    }
}

impl Tally<'_> {
    /// Has a keeper fold a shard. It borrows what the supply does not give, from the holder if it can.
    pub(super) fn assign_keeper(&mut self, index: u32, keeper: NodeId) {
        let (plan, members) = (&self.shards[&index].plan, self.members.clone());
        let mut loan = plan.loan.clone();
        loan.values_mut()
            .for_each(|it| it.lenders.sort_by_key(|node| !plan.workers.contains(node)));
        if let Some(keeper) = member(&members, keeper) {
            self.assign(index, &keeper.peer, ShardTask::Fold(loan));
        }
    }

    /// The stripes that still stand.
    pub(super) fn stripes(&self) -> impl Iterator<Item = &StripePlan> {
        let all =
            self.shards.iter().filter_map(|(index, it)| Some((index, it.plan.stripe.as_deref()?)));
        all.filter(|(index, plan)| plan.stripe.members[0] == **index).map(|(_, plan)| plan)
    }

    /// A whole stripe may cease to be so, if its nodes change racks.
    pub(super) fn review_stripes(&mut self) {
        let firsts = Vec::from_iter(self.stripes().map(|plan| plan.stripe.members[0]));
        firsts.into_iter().for_each(|index| self.review_stripe(index));
    }

    /// The receipts that a shard needs.
    pub(super) fn copies_of(&self, shard: &Shard) -> usize {
        if shard.plan.stripe.is_some() { 1 } else { self.copies }
    }

    pub(super) fn awaits_keeper(&self, shard: &Shard) -> bool {
        let mut keepers = shard.plan.stripe.iter().flat_map(|stripe| stripe.keepers());
        keepers.any(|&keeper| shard.folded_by(keeper).is_none() || !self.may_be_cited(keeper))
    }

    /// Whether too few nodes are storing a shard that has keepers. Their votes would settle it in the
    /// end, but they store nothing, and a node that starts only then would hold up the whole job.
    /// Keepers that have it already vote early, so one writer is enough then, and the rest copy from it.
    pub(super) fn lacks_writer(&self, shard: &Shard) -> bool {
        let sealed = self.live(shard).filter(|(_, it)| matches!(it.state, TaskState::Sealed(_)));
        let writers = self.hopeful_writers(shard) + sealed.count();
        let wanted = if shard.keepers_may_reuse { 1 } else { self.copies_of(shard) };
        (shard.has_lost_stripe() || shard.tasks.values().any(Task::folds)) && writers < wanted
    }

    pub(super) fn hopeful_writers(&self, shard: &Shard) -> usize {
        self.hopeful(shard).filter(|node| !shard.tasks[node].folds()).count()
    }

    /// Whether a node has, or may get, another place in a shard's stripe.
    pub(super) fn has_other_place(&self, shard: &Shard, node: NodeId) -> bool {
        let mut members = shard.plan.stripe.iter().flat_map(|plan| self.members_of(plan));
        members.any(|other| !std::ptr::eq(other, shard) && other.tasks.contains_key(&node))
    }

    pub(super) fn members_of<'s>(
        &'s self,
        plan: &'s StripePlan,
    ) -> impl Iterator<Item = &'s Shard> {
        plan.stripe.members.iter().map(|index| &self.shards[index])
    }

    /// Dissolves a shard's stripe, if that can no longer become whole.
    pub(super) fn review_stripe(&mut self, index: u32) {
        let shard = &self.shards[&index];
        let Some(plan) = shard.plan.stripe.clone() else { return };
        let has_ended = plan.stripe.members.iter().all(|member| !self.open.contains(member));
        let is_in_trouble = plan.keepers().iter().any(|&keeper| !self.keeps_well(shard, keeper));
        if is_in_trouble || has_ended && self.finish_stripe(&plan).is_none() {
            tracing::warn!(shards = ?plan.stripe.members, "a stripe gives way to copies");
            for &member in &plan.stripe.members {
                self.shard(member).plan.stripe = None;
                self.count_receipts(member);
            }
            self.dissolved.push(plan);
        }
    }

    fn keeps_well(&self, shard: &Shard, keeper: NodeId) -> bool {
        let Some(task) = shard.tasks.get(&keeper) else { return false };
        let is_outvoted = match shard.decision {
            Decision::Agreed(outline) => shard.ballot.dissenters(outline).contains(&keeper),
            Decision::Pending => false,
            Decision::Tied => true,
        };
        let is_late = task.is_working() && self.hopeful(shard).all(|node| node != keeper);
        (self.may_be_cited(keeper) && !is_late || self.is_awaited(keeper) && !task.is_aside)
            && task.folds()
            // An earlier coordinator may have had it make a copy instead.
            && !matches!(task.state, TaskState::Sealed(_))
            && !(task.has_failed() || is_outvoted)
    }

    /// The shard at each place of a stripe, with its one receipt. None unless both parities cover the
    /// very bytes that the holders have, and all are on different nodes, with no rack crowded.
    pub(super) fn finish_stripe(&self, plan: &StripePlan) -> Option<Vec<(u32, Finished)>> {
        let keepers = plan.keepers();
        let mut places = Vec::<(NodeId, Sealed)>::new();
        let mut taken = keepers.to_vec();
        for member in self.members_of(plan) {
            let fitting = self.receipts(member).filter(|&(node, sealed)| {
                let covers = |&keeper: &NodeId| {
                    member.ballot.vote_of(keeper) == Some(sealed.outline())
                        && member.folded_by(keeper).is_some_and(|it| it.imprint == sealed.imprint)
                };
                !taken.contains(&node)
                    && self.stripe_custody.adds(node, &taken)
                    && keepers.iter().all(covers)
            });
            let planned = member.plan.workers.first().map(|holder| holder.id);
            let (node, sealed) = fitting.min_by_key(|&(node, _)| Some(node) != planned)?;
            taken.push(node);
            places.push((node, sealed.clone()));
        }
        let first = self.members_of(plan).next()?;
        for (&keeper, index) in keepers.iter().zip(plan.stripe.parities()) {
            let &Folded { stripe, shard, parity, stored_bytes, shared_bytes, attestation, .. } =
                first.folded_by(keeper)?;
            let is_right = (stripe, shard) == (Digest::of_value(&plan.stripe), index)
                && self.may_be_cited(keeper)
                && attestation == first.folded_by(keepers[0])?.attestation;
            let sealed =
                Sealed { manifest: parity, stored_bytes, shared_bytes, ..Sealed::default() };
            places.push(is_right.then_some((keeper, sealed))?);
        }
        let finished = |(node, sealed)| Finished {
            sealed,
            storers: vec![self.storer(node)],
            unable: [].into(),
        };
        Some(plan.stripe.shards().zip(places.into_iter().map(finished)).collect())
    }
}
