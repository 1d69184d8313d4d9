//! Storing an output where it belongs, when its source has yet to get there.
//!
//! A shard is computed where its source is. If it always stayed there, no move would ever catch up
//! with a client that writes each version on the last. So the nodes that should keep it, its *heirs*,
//! copy it before the commit. An heir that is down, fails or is slow is not waited for.

use halocline_catalog::{Member, Racks};
use halocline_core::{NodeId, Peer, Placement};
use tokio::time::Instant;

use super::{Tally, WorkerState};
use crate::{timeouts, wire::ShardTask};

#[derive(Default)]
pub struct Heirs {
    all: Vec<NodeId>,
    /// Those that are not among the shard's makers, and may yet copy it.
    awaited: Vec<Peer>,
}

impl Heirs {
    pub fn is_any_awaited(&self) -> bool {
        !self.awaited.is_empty()
    }
}

impl Tally {
    /// It must be called before any report.
    pub fn name_heirs(&mut self, heirs: &Placement) {
        for (&index, shard) in &mut self.shards {
            let mut awaited = heirs.replicas(index);
            let all = awaited.iter().map(|heir| heir.id).collect();
            awaited.retain(|heir| !shard.attempts.contains_key(&heir.id));
            shard.heirs = Heirs { all, awaited };
        }
    }

    /// Has a shard's heirs copy it once it has been made. It gives those that have a new task.
    pub(super) fn staff_heirs(
        &mut self,
        index: u32,
        members: &[Member],
        now: Instant,
    ) -> Vec<Peer> {
        let mut awaited = std::mem::take(&mut self.shard(index).heirs.awaited);
        if awaited.is_empty() {
            return awaited;
        }
        awaited.retain(|heir| {
            members.iter().any(|it| it.peer.id == heir.id && it.takes_data())
                && self.may_soon_have(index, heir.id, now)
        });
        let from = Vec::from_iter(self.holders(index).map(|(node, _)| node.peer.clone()));
        let sealed = self.holders(index).next().map(|(_, sealed)| sealed.clone());
        // An heir must not stand in for a substitute, which is chosen with regard to racks.
        let sealed = sealed.filter(|_| self.receipts(index).count() >= self.copies);
        let mut asked = Vec::new();
        for heir in &awaited {
            if let Some(sealed) = sealed.clone()
                && !self.shards[&index].attempts.contains_key(&heir.id)
            {
                self.assign(index, heir, ShardTask::Copy { sealed, from: from.clone() }, now);
                asked.push(heir.clone());
            }
        }
        self.shard(index).heirs.awaited = awaited;
        self.recount(index);
        asked
    }

    /// Puts a shard's heirs first among its holders, as far as that keeps its copies in different
    /// racks. The heirs lack the members that are leaving, which may be the only ones in some rack.
    pub(super) fn prefer_heirs<T>(&self, index: u32, holders: &mut [(&WorkerState, T)]) {
        let heirs = &self.shards[&index].heirs.all;
        if heirs.is_empty() {
            return;
        }
        holders.sort_by_key(|(node, _)| !heirs.contains(&node.peer.id));
        let mut nodes = Vec::from_iter(holders.iter().map(|(node, _)| node.peer.id));
        let surplus = Racks::for_members(&self.members, self.copies).thin(&mut nodes);
        holders.sort_by_key(|(node, _)| surplus.contains(&node.peer.id));
    }

    fn may_soon_have(&self, index: u32, heir: NodeId, now: Instant) -> bool {
        let shard = &self.shards[&index];
        let patience = 4 * (timeouts::SLOW_TASK + shard.quickest.unwrap_or_default());
        !self.is_down(heir)
            && shard.attempts.get(&heir).is_none_or(|attempt| {
                let progressed = self.nodes[&heir].progressed.unwrap_or(attempt.since);
                attempt.is_working() && now - attempt.since.max(progressed) <= patience
            })
    }
}
