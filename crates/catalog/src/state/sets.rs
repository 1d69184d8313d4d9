//! Replica sets, which record the nodes that have each shard and the nodes that must fetch it.
//!
//! A shard joins a set only if all the set's members have given receipts for it. When a job has had
//! to use a substitute, those nodes are not the ones that were meant to keep the shard. The shard
//! then joins a *temporary set*, which remembers the *target set* that the shard is to be moved to.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use halocline_core::{JobId, NodeId, ShardId};
use serde::{Deserialize, Serialize};

use super::{State, nodes::NodeRecord, shard_ids::ShardIds, shard_table::Unpacked};
use crate::{ReplicaSetId, ReplicaState};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ReplicaSetRecord {
    pub(super) epoch: u64,
    #[serde(rename = "keepers")]
    pub(super) replicas: BTreeMap<NodeId, ReplicaState>,
    /// A set is dropped once it has no shards, and is the target of no temporary set. This
    /// list is rebuilt from the versions' tables when a snapshot is opened.
    #[serde(skip)]
    pub(super) shards: ShardIds,
    /// Empty, except while an earlier release's snapshot is being opened.
    #[serde(default, rename = "shards", skip_serializing)]
    pub(super) unpacked: BTreeMap<ShardId, Unpacked>,
    /// The size of one copy of them all.
    pub(super) bytes: u64,
    /// The member that the arriving node will replace. Until it has, the set takes no new shards.
    pub(super) leaving: Option<NodeId>,
    /// The running jobs that may still be reading from a member that has since been replaced.
    pub(super) readers: BTreeSet<JobId>,
    #[serde(rename = "home")]
    pub(super) target: Option<ReplicaSetId>,
    #[serde(rename = "strays")]
    pub(super) temporaries: BTreeSet<ReplicaSetId>,
    /// If it is a [place](super::places) of a stripe, all that stripe's places.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(super) stripe: Vec<ReplicaSetId>,
    /// Whether it is a place that has three members, since no node was fit to have it alone.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) is_tripled: bool,
    /// The replicas that have reported damage and not yet mended it, each with its incarnation then. Its
    /// own record of that may not have reached its disk.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(super) damaged: BTreeMap<NodeId, u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) last_copy: Option<LastCopy>,
}

/// The member that is to have a tripled place alone. It reads its copy before the others go, and
/// counts as settled meanwhile.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct LastCopy {
    pub node: NodeId,
    /// The set's epoch when it was chosen. At any other it means nothing.
    pub epoch: u64,
    /// When it found its copy sound, by the catalog's clock.
    pub read_ms: Option<u64>,
}

impl ReplicaSetRecord {
    /// The node that has yet to read what will be the [`LastCopy`].
    pub(super) fn proving(&self) -> Option<NodeId> {
        self.last_copy.filter(|it| it.epoch == self.epoch && it.read_ms.is_none()).map(|it| it.node)
    }

    pub(super) fn with(&self, replica_state: ReplicaState) -> impl Iterator<Item = NodeId> {
        self.replicas.iter().filter(move |(_, has)| **has == replica_state).map(|(&id, _)| id)
    }

    pub(super) fn members(&self) -> impl Iterator<Item = NodeId> {
        self.replicas.keys().copied().filter(|&id| self.has_member(id))
    }

    pub(super) fn has_member(&self, node: NodeId) -> bool {
        matches!(self.replicas.get(&node), Some(ReplicaState::Settled | ReplicaState::Filling))
    }

    /// Its members as they will be once its move is over.
    pub(super) fn destination(&self) -> impl Iterator<Item = NodeId> {
        self.members()
            .filter(|&id| Some(id) != self.leaving)
            .chain(self.with(ReplicaState::Arriving))
    }

    /// The nodes that may have its shards, best first.
    pub(super) fn sources(&self) -> impl Iterator<Item = NodeId> {
        let states = [ReplicaState::Settled, ReplicaState::Filling, ReplicaState::Former];
        states.into_iter().flat_map(|replica_state| self.with(replica_state))
    }

    pub(super) fn is_settled(&self, copies: u32) -> bool {
        self.with(ReplicaState::Settled).count() == self.size(copies) as usize
    }

    /// Whether all its members are settled, and it has no arriving or former replica.
    pub(super) fn is_still(&self, copies: u32) -> bool {
        self.is_settled(copies) && self.replicas.len() == self.size(copies) as usize
    }

    pub(super) fn vacancies(&self, copies: u32) -> usize {
        self.size(copies) as usize - self.members().count()
    }

    /// Whether a member that lacks shards may change places with a former one.
    pub(super) fn can_reinstate(&self, from: NodeId, to: NodeId) -> bool {
        let states = [from, to].map(|node| self.replicas.get(&node).copied());
        self.leaving.is_none() && states == [ReplicaState::Filling, ReplicaState::Former].map(Some)
    }

    /// Whether it can take a shard that exactly these nodes have.
    pub(super) fn admits(&self, nodes: &BTreeSet<NodeId>) -> bool {
        self.leaving.is_none() && self.members().eq(nodes.iter().copied())
    }
}

impl State {
    pub(super) fn replica_set_mut(&mut self, id: ReplicaSetId) -> &mut ReplicaSetRecord {
        Arc::make_mut(self.sets.get_mut(&id).expect("a set outlives its shards"))
    }

    pub(super) fn node_mut(&mut self, node: NodeId) -> &mut NodeRecord {
        self.nodes.get_mut(&node).expect("a replica stays on record")
    }

    /// The replica sets of which a node is a member.
    pub(super) fn places_of(&self, node: NodeId) -> Vec<ReplicaSetId> {
        let sets = self.nodes[&node].sets.iter().copied();
        sets.filter(|id| self.sets[id].has_member(node)).collect()
    }

    /// Finds or creates the target set whose members are exactly these nodes. It may be in the
    /// middle of a move.
    pub(super) fn target_on(&mut self, nodes: &BTreeSet<NodeId>) -> ReplicaSetId {
        let first = nodes.first().expect("there is at least one copy");
        let is_it = |set: &ReplicaSetRecord| {
            set.target.is_none() && !set.is_striped() && set.members().eq(nodes.iter().copied())
        };
        let known = self.nodes[first].sets.iter().copied().find(|id| is_it(&self.sets[id]));
        known.unwrap_or_else(|| self.create_set(nodes, None))
    }

    /// Adds a shard that all these nodes have to its target set. If that set has other members or
    /// is moving, the shard goes to one of its temporary sets.
    pub(super) fn attach(
        &mut self,
        id: ShardId,
        bytes: u64,
        nodes: &BTreeSet<NodeId>,
        target: ReplicaSetId,
    ) -> ReplicaSetId {
        let mut family = [target].into_iter().chain(self.sets[&target].temporaries.iter().copied());
        let known = family.find(|set| self.sets[set].admits(nodes));
        let set = known.unwrap_or_else(|| self.create_set(nodes, Some(target)));
        self.add_shard(set, id, bytes);
        set
    }

    pub(super) fn create_set(
        &mut self,
        nodes: &BTreeSet<NodeId>,
        target: Option<ReplicaSetId>,
    ) -> ReplicaSetId {
        self.last_set_id += 1;
        let id = ReplicaSetId(self.last_set_id);
        let replicas = nodes.iter().map(|&node| (node, ReplicaState::Settled)).collect();
        let set = ReplicaSetRecord { replicas, target, ..ReplicaSetRecord::default() };
        let replaced = self.sets.insert(id, Arc::new(set));
        assert!(replaced.is_none(), "{id:?} was used twice");
        for &node in nodes {
            self.node_mut(node).sets.insert(id);
        }
        if let Some(target) = target {
            self.replica_set_mut(target).temporaries.insert(id);
            self.unsettled.insert(id);
        }
        id
    }

    pub(super) fn add_shard(&mut self, set: ReplicaSetId, id: ShardId, bytes: u64) {
        assert!(self.replica_set_mut(set).shards.insert(id), "{id:?} joined {set:?} twice");
        self.resize(set, |before| before + bytes);
    }

    pub(super) fn detach(&mut self, id: ShardId, set: ReplicaSetId, bytes: u64) {
        assert!(self.replica_set_mut(set).shards.remove(id), "{id:?} is not in {set:?}");
        self.resize(set, |before| before - bytes);
        self.drop_if_unused(set);
    }

    /// Passes a shard to another replica set on the same nodes. Nothing changes on their disks.
    pub(super) fn move_shard_between_sets(
        &mut self,
        id: ShardId,
        from: ReplicaSetId,
        to: ReplicaSetId,
    ) {
        let bytes = self.shard(id).expect("a shard is a version's").bytes;
        self.add_shard(to, id, bytes);
        let stored = self.versions.get_mut(&id.stage).expect("it was just read");
        Arc::make_mut(stored).shards.reassign(id.index, to);
        self.detach(id, from, bytes);
    }

    fn resize(&mut self, id: ReplicaSetId, change: impl Fn(u64) -> u64) {
        let set = Arc::make_mut(self.sets.get_mut(&id).expect("a set outlives its shards"));
        set.bytes = change(set.bytes);
        for replica in set.replicas.keys() {
            self.nodes.entry(*replica).and_modify(|node| node.bytes = change(node.bytes));
        }
    }

    fn drop_if_unused(&mut self, id: ReplicaSetId) {
        if !self.sets[&id].shards.is_empty() || !self.sets[&id].temporaries.is_empty() {
            return;
        }
        let set = self.sets.remove(&id).expect("it was just read");
        self.unsettled.remove(&id);
        for &node in set.replicas.keys() {
            self.node_mut(node).sets.remove(&id);
        }
        if let Some(target) = set.target {
            self.replica_set_mut(target).temporaries.remove(&id);
            self.drop_if_unused(target);
        }
    }

    /// Changes a node's state in a set. This raises the set's epoch, so any node that is checking
    /// or filling the set must start again.
    pub(super) fn set_replica_state(
        &mut self,
        id: ReplicaSetId,
        node: NodeId,
        replica_state: ReplicaState,
    ) {
        if replica_state == ReplicaState::Filling && !self.sets[&id].has_member(node) {
            self.void_early_receipts(id, node);
        }
        let set = self.replica_set_mut(id);
        let joining_bytes = set.replicas.insert(node, replica_state).map_or(set.bytes, |_| 0);
        set.epoch += 1;
        let at_work: Vec<_> =
            set.with(ReplicaState::Filling).chain(set.with(ReplicaState::Arriving)).collect();
        at_work.into_iter().for_each(|node| self.node_mut(node).sets_clock += 1);
        let node = self.node_mut(node);
        node.sets.insert(id);
        node.bytes += joining_bytes;
        self.unsettled.insert(id);
    }

    /// Takes a former or arriving replica out of a set, so that it may delete its copies.
    pub(super) fn release(&mut self, id: ReplicaSetId, node: NodeId) {
        let set = self.replica_set_mut(id);
        set.replicas.remove(&node);
        set.damaged.remove(&node);
        let (bytes, node) = (set.bytes, self.node_mut(node));
        node.sets.remove(&id);
        node.bytes -= bytes;
        node.sets_clock += 1;
    }

    pub(super) fn damaged(&mut self, node: NodeId, shard: ShardId) {
        let id = self.shard(shard).map(|shard| shard.set);
        if let Some(id) = id.filter(|id| self.sets[id].has_member(node)) {
            self.set_replica_state(id, node, ReplicaState::Filling);
            self.void_early_receipts(id, node);
            if self.rules >= 4 {
                let incarnation = self.nodes[&node].incarnation;
                self.replica_set_mut(id).damaged.entry(node).or_insert(incarnation);
            }
        }
    }
}
