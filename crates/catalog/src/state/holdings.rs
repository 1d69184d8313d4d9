//! Telling a node what it must keep.

use std::collections::BTreeSet;

use halocline_core::{JobId, NodeId};

use super::State;
use crate::{GroupId, HeldGroup, Holdings};

impl State {
    pub fn holdings(&self, node: NodeId, silent: &BTreeSet<NodeId>) -> Holdings {
        let held = |&id: &GroupId| {
            let group = &self.groups[&id];
            let others = group.sources().filter(|&other| other != node);
            let mut others: Vec<_> = others.map(|other| self.peer(other)).collect();
            others.sort_by_key(|peer| silent.contains(&peer.id));
            HeldGroup {
                id,
                epoch: group.epoch,
                standing: group.keepers[&node],
                safe_copies: group.safe_copies(silent),
                others,
                shards: group.shards.iter().map(|(&id, shard)| (id, shard.page)).collect(),
            }
        };
        Holdings {
            groups: self.nodes.get(&node).iter().flat_map(|node| &node.groups).map(held).collect(),
            running: self.running.keys().copied().collect(),
            reusable: self.reusable.iter().map(|(&job, work)| (job, work.stages)).collect(),
            next_job: JobId(self.last_job + 1),
        }
    }
}
