//! Counting the nodes that have synced a shard, and choosing those that its commit cites.

use std::collections::BTreeMap;

use halocline_catalog::Receipt;
use halocline_core::{NodeId, Peer};

use super::{Shard, Tally};
use crate::{
    coordinator::roll::Verdict,
    crosscheck::vote::Decision,
    wire::{Sealed, TaskState},
};

/// A shard with all its receipts.
pub struct Finished {
    pub sealed: Sealed,
    /// One for each copy.
    pub holders: Vec<Holder>,
}

/// A node that has synced a shard.
pub struct Holder {
    pub peer: Peer,
    pub receipt: Receipt,
}

impl Tally<'_> {
    /// The live nodes that have a shard as the vote settled it. An outvoted copy never counts.
    pub(super) fn holders<'s>(
        &'s self,
        shard: &'s Shard,
    ) -> impl Iterator<Item = (NodeId, &'s Sealed)> {
        self.live(shard).filter_map(|(node, task)| match &task.state {
            TaskState::Sealed(sealed) if shard.decision == Decision::Agreed(sealed.outline()) => {
                Some((node, sealed))
            }
            _ => None,
        })
    }

    /// The holders that count towards a commit.
    pub(super) fn receipts<'s>(
        &'s self,
        shard: &'s Shard,
    ) -> impl Iterator<Item = (NodeId, &'s Sealed)> {
        self.holders(shard).filter(|(node, _)| self.roll.verdict(*node) == Verdict::Sound)
    }

    /// Notes whether a shard is finished. A tied one is left alone, while the others go on, since
    /// their votes may show who is wrong.
    pub(super) fn count_receipts(&mut self, index: u32) {
        let shard = &self.shards[&index];
        let is_short = self.receipts(shard).count() < self.copies_of(shard)
            || self.awaits_keeper(shard)
            || self.awaits_holder(shard)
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

    pub(super) fn holder(&self, node: NodeId) -> Holder {
        Holder { peer: self.roll.peer(node).clone(), receipt: self.roll.receipt(node) }
    }

    /// Chooses a shard's holders, if it has enough: first its heirs, and then the nodes that have
    /// its source, so that a replica which caught up keeps its place.
    fn finish(&self, shard: &Shard) -> Option<Finished> {
        let (mut nodes, all): (Vec<_>, Vec<_>) = self.receipts(shard).unzip();
        nodes.sort_by_key(|&node| {
            let place = shard.plan.sources.iter().position(|source| source.id == node);
            (shard.plan.heirs.iter().all(|heir| heir.id != node), place.unwrap_or(usize::MAX))
        });
        // The heirs lack the members that are leaving, which may be the only ones in some rack.
        if nodes.len() > self.copies && !shard.plan.heirs.is_empty() {
            let surplus = self.racks.thin(&mut nodes);
            nodes.extend(surplus.into_iter().rev());
        }
        let holders = nodes.get(..self.copies)?.iter().map(|&node| self.holder(node)).collect();
        let sealed = all.into_iter().max_by_key(|sealed| sealed.reused.len())?.clone();
        Some(Finished { sealed, holders })
    }
}
