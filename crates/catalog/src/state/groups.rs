//! Groups of keepers: who has which shards, and who must fetch them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use halocline_core::{Digest, NodeId, ShardId};
use serde::{Deserialize, Serialize};

use super::State;
use crate::{GroupId, Standing};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Group {
    pub(super) epoch: u64,
    pub(super) keepers: BTreeMap<NodeId, Standing>,
    /// Each shard, with the hash of its page. A group with none is dropped.
    pub(super) shards: BTreeMap<ShardId, Digest>,
}

impl Group {
    fn with(&self, standing: Standing) -> impl Iterator<Item = NodeId> {
        self.keepers.iter().filter(move |(_, has)| **has == standing).map(|(&id, _)| id)
    }

    fn members(&self) -> impl Iterator<Item = NodeId> {
        self.keepers.keys().copied().filter(|&id| self.has_member(id))
    }

    fn has_member(&self, node: NodeId) -> bool {
        self.keepers.get(&node).is_some_and(|standing| *standing != Standing::Former)
    }

    /// The nodes that may have its shards, best first.
    pub(super) fn sources(&self) -> impl Iterator<Item = NodeId> {
        let order = [Standing::Settled, Standing::Filling, Standing::Former];
        order.into_iter().flat_map(|standing| self.with(standing))
    }

    /// The members that have every shard, leaving out these nodes.
    pub fn safe_copies(&self, silent: &BTreeSet<NodeId>) -> u32 {
        self.with(Standing::Settled).filter(|id| !silent.contains(id)).count() as u32
    }

    pub fn is_settled(&self, copies: u32) -> bool {
        self.with(Standing::Settled).count() == copies as usize
    }
}

impl State {
    pub fn groups(&self) -> impl Iterator<Item = &Group> {
        self.groups.values().map(Arc::as_ref)
    }

    fn group_mut(&mut self, id: GroupId) -> &mut Group {
        Arc::make_mut(self.groups.get_mut(&id).expect("a group outlives its shards"))
    }

    fn groups_of(&mut self, node: NodeId) -> &mut BTreeSet<GroupId> {
        &mut self.nodes.get_mut(&node).expect("a keeper stays on record").groups
    }

    /// The groups of which a node is a member.
    pub(super) fn places_of(&self, node: NodeId) -> Vec<GroupId> {
        let groups = self.nodes[&node].groups.iter().copied();
        groups.filter(|id| self.groups[id].has_member(node)).collect()
    }

    /// Gives a shard to the group of exactly these nodes, which all have it.
    pub(super) fn attach(
        &mut self,
        shard: ShardId,
        page: Digest,
        nodes: &BTreeSet<NodeId>,
    ) -> GroupId {
        let first = nodes.first().expect("there is at least one copy");
        let mut known = self.nodes[first].groups.iter().copied();
        let known = known.find(|id| self.groups[id].members().eq(nodes.iter().copied()));
        let id = known.unwrap_or_else(|| {
            self.last_group += 1;
            let id = GroupId(self.last_group);
            let keepers = nodes.iter().map(|&node| (node, Standing::Settled)).collect();
            self.groups.insert(id, Arc::new(Group { epoch: 1, keepers, shards: BTreeMap::new() }));
            for &node in nodes {
                self.groups_of(node).insert(id);
            }
            id
        });
        self.group_mut(id).shards.insert(shard, page);
        id
    }

    pub(super) fn detach(&mut self, shard: ShardId, id: GroupId) {
        let group = self.group_mut(id);
        group.shards.remove(&shard);
        if group.shards.is_empty() {
            for node in std::mem::take(&mut group.keepers).into_keys() {
                self.groups_of(node).remove(&id);
            }
            self.groups.remove(&id);
        }
    }

    pub(super) fn start_filling(&mut self, id: GroupId, node: NodeId) {
        self.set_standing(id, node, Standing::Filling);
        self.groups_of(node).insert(id);
    }

    pub(super) fn leave(&mut self, id: GroupId, node: NodeId) {
        self.set_standing(id, node, Standing::Former);
    }

    fn set_standing(&mut self, id: GroupId, node: NodeId, standing: Standing) {
        let group = self.group_mut(id);
        group.keepers.insert(node, standing);
        group.epoch += 1;
        self.holdings_clock += 1;
    }

    pub(super) fn filled(&mut self, node: NodeId, groups: &[(GroupId, u64)]) {
        let copies = self.copies;
        for &(id, epoch) in groups {
            if !self
                .groups
                .get(&id)
                .is_some_and(|group| group.epoch == epoch && group.has_member(node))
            {
                continue;
            }
            let group = self.group_mut(id);
            group.keepers.insert(node, Standing::Settled);
            if group.is_settled(copies) {
                let former = group.keepers.extract_if(.., |_, has| *has == Standing::Former);
                for (former, _) in former.collect::<Vec<_>>() {
                    self.groups_of(former).remove(&id);
                    self.holdings_clock += 1;
                }
            }
        }
    }

    pub(super) fn damaged(&mut self, node: NodeId, shard: ShardId) {
        let id = self.versions.get(&shard.stage).and_then(|stored| stored.shards.get(&shard.index));
        if let Some(&id) = id.filter(|id| self.groups[id].has_member(node)) {
            self.start_filling(id, node);
        }
    }

    fn short_groups(&self) -> impl Iterator<Item = GroupId> {
        let short = |group: &Group| group.members().count() < self.copies as usize;
        self.groups.iter().filter(move |(_, group)| short(group)).map(|(&id, _)| id)
    }

    /// Whether some group lacks a member, and a node that is not silent could join it.
    pub fn can_refill(&self, silent: &BTreeSet<NodeId>) -> bool {
        let live = || self.active_nodes().filter(|(id, _)| !silent.contains(id));
        self.short_groups().any(|id| live().any(|(node, _)| !self.groups[&id].has_member(node)))
    }

    pub(super) fn refill(&mut self, silent: &BTreeSet<NodeId>) {
        let load = |id| self.places_of(id).iter().map(|at| self.groups[at].shards.len()).sum();
        let live = self.active_nodes().filter(|(id, _)| !silent.contains(id));
        let mut loads: BTreeMap<NodeId, usize> = live.map(|(id, _)| (id, load(id))).collect();
        for id in self.short_groups().collect::<Vec<_>>() {
            for _ in self.groups[&id].members().count()..self.copies as usize {
                let group = &self.groups[&id];
                // A former member that has come back probably has the shards already.
                let outside = loads.iter_mut().filter(|(node, _)| !group.has_member(**node));
                let best =
                    outside.min_by_key(|(node, load)| (!group.keepers.contains_key(node), **load));
                let Some((&node, load)) = best else { break };
                *load += group.shards.len();
                self.start_filling(id, node);
            }
        }
    }
}
