//! Counting the nodes that have synced a shard, and choosing those that its commit cites.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
};

use halocline_catalog::{Custody, Receipt};
use halocline_core::{ErrorKind, NodeId, Peer};

use super::{Shard, Tally, Task};
use crate::{
    coordinator::roll::{Verdict, member},
    crosscheck::vote::{Decision, QUORUM},
    wire::{Sealed, TaskState},
};

/// A shard with all its receipts.
pub struct Finished {
    pub sealed: Sealed,
    /// One for each copy.
    pub storers: Vec<Storer>,
    /// The nodes that could not take a copy.
    pub unable: BTreeSet<NodeId>,
}

/// A node that has synced a shard.
pub struct Storer {
    pub peer: Peer,
    pub receipt: Receipt,
}

impl Tally<'_> {
    /// The live nodes that have a shard as the vote settled it. An outvoted copy never counts.
    pub(super) fn storers<'s>(
        &'s self,
        shard: &'s Shard,
    ) -> impl Iterator<Item = (NodeId, &'s Sealed)> {
        let heard = self.live(shard).filter(|(node, _)| self.is_heard(*node));
        heard.filter_map(|(node, task)| match &task.state {
            TaskState::Sealed(sealed) if shard.decision == Decision::Agreed(sealed.outline()) => {
                Some((node, sealed))
            }
            _ => None,
        })
    }

    /// The storers that count towards a commit.
    pub(super) fn receipts<'s>(
        &'s self,
        shard: &'s Shard,
    ) -> impl Iterator<Item = (NodeId, &'s Sealed)> {
        self.storers(shard).filter(|(node, _)| self.may_be_cited(*node))
    }

    pub(super) fn may_be_cited(&self, node: NodeId) -> bool {
        self.roll.verdict(node) == Verdict::Sound && self.custody.admits(node)
    }

    /// Whether the catalog's leader hears a node. One whose disk has failed may still answer here.
    pub(super) fn is_heard(&self, node: NodeId) -> bool {
        member(&self.members, node).is_some_and(|it| it.alive)
    }

    /// The nodes that a shard does not wait for, even if its copies must then share a rack. Three
    /// that have failed at it speak for their whole rack, whose disks may all be full.
    fn unable(&self, shard: &Shard) -> BTreeSet<NodeId> {
        let has_failed = |task: &Task| match (&task.state, shard.decision) {
            (TaskState::Failed { error, .. }, _) => {
                task.order.is_copy() || error.kind == ErrorKind::Full
            }
            (TaskState::Sealed(sealed), Decision::Agreed(agreed)) => sealed.outline() != agreed,
            _ => false,
        };
        let failed = shard.tasks.iter().filter(|(_, task)| has_failed(task));
        let failed = Vec::from_iter(failed.map(|(&node, _)| node));
        let mut unable = BTreeSet::from_iter(self.roll.unusable().chain(failed.iter().copied()));
        if failed.len() >= QUORUM || !shard.has_room() {
            unable.extend(self.members.iter().map(|it| it.peer.id).filter(|&node| {
                let mates = failed.iter().filter(|&&it| self.custody.are_together(node, it));
                !shard.tasks.contains_key(&node) && (mates.count() >= QUORUM || !shard.has_room())
            }));
        }
        unable
    }

    pub(super) fn custody_of(&self, shard: &Shard) -> Cow<'_, Custody> {
        match self.unable(shard) {
            unable if unable.is_empty() || !self.custody.keeps_apart() => {
                Cow::Borrowed(&self.custody)
            }
            unable => Cow::Owned(Custody::of_copies(&self.members, self.copies, &unable)),
        }
    }

    /// The nodes that a commit would cite now: first the shard's heirs, and then the nodes that have
    /// its source, so that a replica which caught up keeps its place.
    pub(super) fn cited(&self, shard: &Shard) -> Vec<NodeId> {
        let mut nodes = Vec::from_iter(self.receipts(shard).map(|(node, _)| node));
        nodes.sort_by_key(|&node| {
            let position = shard.plan.sources.iter().position(|source| source.id == node);
            (shard.plan.heirs.iter().all(|heir| heir.id != node), position.unwrap_or(usize::MAX))
        });
        if nodes.len() > 1 {
            nodes = self.custody_of(shard).select(nodes);
        }
        nodes.truncate(self.copies);
        nodes
    }

    /// Notes whether a shard is finished. A tied one is left alone, while the others go on, since
    /// their votes may show who is wrong.
    pub(super) fn count_receipts(&mut self, index: u32) {
        let shard = &self.shards[&index];
        let is_short = self.cited(shard).len() < self.copies_of(shard)
            || self.awaits_keeper(shard)
            || self.awaits_heir(shard);
        if is_short && shard.decision != Decision::Tied {
            self.open.insert(index);
        } else {
            self.open.remove(&index);
        }
    }

    pub(super) fn finished_so_far(&self) -> BTreeMap<u32, Finished> {
        let copied = self.shards.iter().filter_map(|(&index, it)| Some((index, self.finish(it)?)));
        copied.chain(self.stripes().filter_map(|plan| self.finish_stripe(plan)).flatten()).collect()
    }

    pub(super) fn storer(&self, node: NodeId) -> Storer {
        Storer { peer: self.roll.peer(node).clone(), receipt: self.roll.receipt(node) }
    }

    /// A shard with its storers, if it has enough.
    fn finish(&self, shard: &Shard) -> Option<Finished> {
        let cited = self.cited(shard);
        let storers = cited.get(..self.copies)?.iter().map(|&node| self.storer(node)).collect();
        let (_, sealed) = self.receipts(shard).max_by_key(|(_, sealed)| sealed.shared_bytes)?;
        Some(Finished { sealed: sealed.clone(), storers, unable: self.unable(shard) })
    }
}
