//! Groups of keepers: who has which shards, and who must fetch them.
//!
//! A shard joins only a group whose members have all given receipts for it. If those are not the
//! nodes that were meant to keep it, its group is a *stray*, and remembers its *home*.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use halocline_core::{Digest, JobId, NodeId, ShardId};
use serde::{Deserialize, Serialize};

use super::{State, nodes::Node};
use crate::{GroupId, Standing};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Group {
    pub(super) epoch: u64,
    pub(super) keepers: BTreeMap<NodeId, Standing>,
    /// A group with no shards and no strays is dropped.
    pub(super) shards: BTreeMap<ShardId, Shard>,
    /// The size of one copy of them all.
    pub(super) bytes: u64,
    /// The member whose place the arriving node will take. Until then the group takes no shards.
    pub(super) leaving: Option<NodeId>,
    /// The jobs that may have been sent to a member that has since been moved off.
    pub(super) readers: BTreeSet<JobId>,
    pub(super) home: Option<GroupId>,
    pub(super) strays: BTreeSet<GroupId>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Shard {
    pub page: Digest,
    pub bytes: u64,
}

impl Group {
    pub(super) fn with(&self, standing: Standing) -> impl Iterator<Item = NodeId> {
        self.keepers.iter().filter(move |(_, has)| **has == standing).map(|(&id, _)| id)
    }

    pub(super) fn members(&self) -> impl Iterator<Item = NodeId> {
        self.keepers.keys().copied().filter(|&id| self.has_member(id))
    }

    pub(super) fn has_member(&self, node: NodeId) -> bool {
        matches!(self.keepers.get(&node), Some(Standing::Settled | Standing::Filling))
    }

    /// Its members as they will be once its move is over.
    pub(super) fn destination(&self) -> impl Iterator<Item = NodeId> {
        self.members().filter(|&id| Some(id) != self.leaving).chain(self.with(Standing::Arriving))
    }

    /// The nodes that may have its shards, best first.
    pub(super) fn sources(&self) -> impl Iterator<Item = NodeId> {
        let order = [Standing::Settled, Standing::Filling, Standing::Former];
        order.into_iter().flat_map(|standing| self.with(standing))
    }

    /// The members that have every shard, leaving out these nodes.
    pub(super) fn safe_copies(&self, silent: &BTreeSet<NodeId>) -> u32 {
        self.with(Standing::Settled).filter(|id| !silent.contains(id)).count() as u32
    }

    pub(super) fn is_settled(&self, copies: u32) -> bool {
        self.with(Standing::Settled).count() == copies as usize
    }

    /// Whether it has settled members and nobody else.
    pub(super) fn is_still(&self, copies: u32) -> bool {
        self.is_settled(copies) && self.keepers.len() == copies as usize
    }

    pub(super) fn vacancies(&self, copies: u32) -> usize {
        copies as usize - self.members().count()
    }

    /// Whether it can take a shard that exactly these nodes have.
    pub(super) fn admits(&self, nodes: &BTreeSet<NodeId>) -> bool {
        self.leaving.is_none() && self.members().eq(nodes.iter().copied())
    }
}

impl State {
    pub(super) fn group_mut(&mut self, id: GroupId) -> &mut Group {
        Arc::make_mut(self.groups.get_mut(&id).expect("a group outlives its shards"))
    }

    pub(super) fn node_mut(&mut self, node: NodeId) -> &mut Node {
        self.nodes.get_mut(&node).expect("a keeper stays on record")
    }

    /// The groups of which a node is a member.
    pub(super) fn places_of(&self, node: NodeId) -> Vec<GroupId> {
        let groups = self.nodes[&node].groups.iter().copied();
        groups.filter(|id| self.groups[id].has_member(node)).collect()
    }

    /// The group that is no stray and has, or is being moved from, exactly these nodes.
    pub(super) fn home_on(&mut self, nodes: &BTreeSet<NodeId>) -> GroupId {
        let first = nodes.first().expect("there is at least one copy");
        let is_it =
            |group: &Group| group.home.is_none() && group.members().eq(nodes.iter().copied());
        let known = self.nodes[first].groups.iter().copied().find(|id| is_it(&self.groups[id]));
        known.unwrap_or_else(|| self.found(nodes, None))
    }

    /// Gives a shard that these nodes all have to its home, or else to a stray of that.
    pub(super) fn attach(
        &mut self,
        id: ShardId,
        shard: Shard,
        nodes: &BTreeSet<NodeId>,
        home: GroupId,
    ) -> GroupId {
        let mut family = [home].into_iter().chain(self.groups[&home].strays.iter().copied());
        let known = family.find(|group| self.groups[group].admits(nodes));
        let group = known.unwrap_or_else(|| self.found(nodes, Some(home)));
        self.add_shard(group, id, shard);
        group
    }

    pub(super) fn found(&mut self, nodes: &BTreeSet<NodeId>, home: Option<GroupId>) -> GroupId {
        self.last_group += 1;
        let id = GroupId(self.last_group);
        let keepers = nodes.iter().map(|&node| (node, Standing::Settled)).collect();
        self.groups.insert(id, Arc::new(Group { keepers, home, ..Group::default() }));
        for &node in nodes {
            self.node_mut(node).groups.insert(id);
        }
        if let Some(home) = home {
            self.group_mut(home).strays.insert(id);
            self.restless.insert(id);
        }
        id
    }

    fn add_shard(&mut self, group: GroupId, id: ShardId, shard: Shard) {
        self.group_mut(group).shards.insert(id, shard);
        self.resize(group, |bytes| bytes + shard.bytes);
    }

    pub(super) fn detach(&mut self, id: ShardId, group: GroupId) {
        let shard = self.group_mut(group).shards.remove(&id).expect("the shard is the group's");
        self.resize(group, |bytes| bytes - shard.bytes);
        self.drop_if_unused(group);
    }

    /// Passes a shard to another group on the same nodes. Nothing changes on their disks.
    pub(super) fn regroup_shard(&mut self, id: ShardId, from: GroupId, to: GroupId) {
        self.add_shard(to, id, self.groups[&from].shards[&id]);
        let stored = self.versions.get_mut(&id.stage).expect("a shard is a version's");
        Arc::make_mut(stored).shards.insert(id.index, to);
        self.detach(id, from);
    }

    fn resize(&mut self, id: GroupId, change: impl Fn(u64) -> u64) {
        let group = Arc::make_mut(self.groups.get_mut(&id).expect("a group outlives its shards"));
        group.bytes = change(group.bytes);
        for keeper in group.keepers.keys() {
            self.nodes.entry(*keeper).and_modify(|node| node.bytes = change(node.bytes));
        }
    }

    fn drop_if_unused(&mut self, id: GroupId) {
        if !self.groups[&id].shards.is_empty() || !self.groups[&id].strays.is_empty() {
            return;
        }
        let group = self.groups.remove(&id).expect("it was just read");
        self.restless.remove(&id);
        for &node in group.keepers.keys() {
            self.node_mut(node).groups.remove(&id);
        }
        if let Some(home) = group.home {
            self.group_mut(home).strays.remove(&id);
            self.drop_if_unused(home);
        }
    }

    /// Changes a node's part in a group, which voids the checks that are under way in it.
    pub(super) fn set_standing(&mut self, id: GroupId, node: NodeId, standing: Standing) {
        let group = self.group_mut(id);
        let joining_bytes = group.keepers.insert(node, standing).map_or(group.bytes, |_| 0);
        group.epoch += 1;
        let at_work: Vec<_> =
            group.with(Standing::Filling).chain(group.with(Standing::Arriving)).collect();
        at_work.into_iter().for_each(|node| self.node_mut(node).groups_clock += 1);
        let node = self.node_mut(node);
        node.groups.insert(id);
        node.bytes += joining_bytes;
        self.restless.insert(id);
    }

    /// Lets a node that is no member delete what it has of a group.
    pub(super) fn release(&mut self, id: GroupId, node: NodeId) {
        let group = self.group_mut(id);
        group.keepers.remove(&node);
        let (bytes, node) = (group.bytes, self.node_mut(node));
        node.groups.remove(&id);
        node.bytes -= bytes;
        node.groups_clock += 1;
    }

    pub(super) fn damaged(&mut self, node: NodeId, shard: ShardId) {
        let id = self.versions.get(&shard.stage).and_then(|stored| stored.shards.get(&shard.index));
        if let Some(&id) = id.filter(|id| self.groups[id].has_member(node)) {
            self.set_standing(id, node, Standing::Filling);
        }
    }
}
