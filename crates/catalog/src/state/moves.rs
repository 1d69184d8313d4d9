//! Changing a replica set's members, to repair the set or to move it.
//!
//! A move never lowers the number of copies. The new node *arrives* as a fourth replica, and
//! replaces the old one in the same write that records that it has every shard. The old node
//! deletes its copies later, once every member is settled and the jobs that may be reading from it
//! have ended.

use std::{collections::BTreeSet, sync::Arc};

use halocline_core::{JobId, NodeId, ShardId};
use serde::{Deserialize, Serialize};

use super::{
    State,
    sets::{LastCopy, ReplicaSetRecord},
};
use crate::{ReplicaSetId, ReplicaState};

/// How long the reading of a [`LastCopy`] counts.
const READING_TRUSTED_MS: u64 = 5 * 60 * 1000;

/// One of the leader's decisions. It does nothing if it no longer makes sense.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Step {
    /// Gives an empty place to a node.
    Refill {
        #[serde(rename = "group")]
        set: ReplicaSetId,
        to: NodeId,
    },
    /// Starts to move a member's place to another node.
    Move {
        #[serde(rename = "group")]
        set: ReplicaSetId,
        epoch: u64,
        from: NodeId,
        to: NodeId,
    },
    /// Calls off a move.
    Abandon {
        #[serde(rename = "group")]
        set: ReplicaSetId,
        epoch: u64,
    },
    /// Makes two replica sets of one, on the same nodes, so that half of it can move.
    Split {
        #[serde(rename = "group")]
        set: ReplicaSetId,
        epoch: u64,
    },
    /// Releases a set's former members, and merges a temporary set into its target once they have
    /// the same members.
    Review(ReplicaSetId),
    /// Records that a new node has its share of the data.
    Grown(NodeId),
    /// Gives the place of a member that cannot fill it back to a former member. Both keep what they
    /// have until the set is repaired.
    Reinstate { set: ReplicaSetId, epoch: u64, from: NodeId, to: NodeId },
    /// Stops former members from keeping their copies for an open upload to read.
    Unpin(JobId),
    /// Takes a draining node out of an open upload's replicas, with no regard for its parts. Only
    /// old logs have this.
    Excuse { job: JobId, node: NodeId },
    /// Gives a shard of an open upload one more replica, to take over from a draining one.
    Recruit { shard: ShardId, to: NodeId },
    /// Takes a draining node out of an open upload's replicas, once others have its parts.
    Relieve { job: JobId, node: NodeId },
    /// Has an upload wait for its client again, since nobody is finishing it under this fence.
    Reopen { job: JobId, fence: u64 },
    /// Gives an empty [place](super::places) room for three members, since no node is free to take it.
    Triple(ReplicaSetId),
    /// The same for any place that the leader finds no fit node for. Its member stays one.
    GiveCopies { set: ReplicaSetId, epoch: u64 },
    /// Makes a tripled place single again, on one of its members. If that has not just read its copy,
    /// it only has it do so, and the leader decides again.
    TakeCopiesBack { set: ReplicaSetId, epoch: u64, keep: NodeId },
}

impl Step {
    /// The node that it gives work to.
    pub fn receiver(&self) -> Option<NodeId> {
        match *self {
            Self::Refill { to, .. } | Self::Move { to, .. } | Self::Reinstate { to, .. } => {
                Some(to)
            }
            _ => None,
        }
    }
}

impl State {
    pub(super) fn take_step(&mut self, step: Step) {
        if step.receiver().is_some_and(|to| self.incarnation(to).is_none()) {
            return;
        }
        let at = |set, epoch| self.sets.get(&set).filter(|set| set.epoch == epoch);
        match step {
            Step::Refill { set, to } => self.refill(set, to),
            Step::Move { set, epoch, from, to } => {
                if at(set, epoch).is_some() && self.can_move(set, from, to) {
                    self.replica_set_mut(set).leaving = Some(from);
                    self.set_replica_state(set, to, ReplicaState::Arriving);
                }
            }
            Step::Abandon { set, epoch } => {
                if at(set, epoch).is_some() {
                    self.abandon(set);
                }
            }
            Step::Split { set, epoch } => {
                if at(set, epoch).is_some_and(|set| self.can_split(set)) {
                    self.split(set);
                }
            }
            Step::Reinstate { set, epoch, from, to } => {
                if at(set, epoch).is_some_and(|set| set.can_reinstate(from, to))
                    && !self.has_other_place(set, to)
                {
                    self.set_replica_state(set, from, ReplicaState::Former);
                    self.set_replica_state(set, to, ReplicaState::Filling);
                }
            }
            Step::Triple(set) => {
                if self.needs_tripling(set) {
                    self.replica_set_mut(set).is_tripled = true;
                }
            }
            Step::GiveCopies { set, epoch } => {
                if at(set, epoch).is_some_and(|set| set.is_single() && set.leaving.is_none()) {
                    self.replica_set_mut(set).is_tripled = true;
                    self.unsettled.insert(set);
                }
            }
            Step::TakeCopiesBack { set, epoch, keep } => {
                if at(set, epoch).is_some_and(|set| self.can_be_single(set, keep)) {
                    self.make_single(set, keep);
                }
            }
            Step::Unpin(job) => self.unpin(job),
            Step::Excuse { job, node } => self.excuse(job, node),
            Step::Recruit { shard, to } => self.recruit(shard, to),
            Step::Relieve { job, node } => self.relieve(job, node),
            Step::Reopen { job, fence } => self.reopen(job, fence),
            Step::Review(set) => self.review(set),
            Step::Grown(node) => drop(self.growing.remove(&node)),
        }
    }

    pub(super) fn refill(&mut self, id: ReplicaSetId, node: NodeId) {
        let has_place =
            |set: &Arc<ReplicaSetRecord>| set.vacancies(self.copies) > 0 && !set.has_member(node);
        if self.sets.get(&id).is_some_and(has_place) && !self.has_other_place(id, node) {
            self.set_replica_state(id, node, ReplicaState::Filling);
        }
    }

    pub(super) fn can_move(&self, id: ReplicaSetId, from: NodeId, to: NodeId) -> bool {
        let set = &self.sets[&id];
        let is_free = set.leaving.is_none() && set.vacancies(self.copies) == 0;
        let is_outside = !set.replicas.contains_key(&to) && !self.has_other_place(id, to);
        is_free && set.has_member(from) && is_outside
    }

    fn can_be_single(&self, set: &ReplicaSetRecord, keep: NodeId) -> bool {
        let is_free = set.has_member(keep) && !self.singly_placed(set).contains(&keep);
        let is_still = self.places(set).all(|place| place.leaving.is_none());
        set.is_tripled && is_free && is_still && self.is_whole(set)
    }

    fn make_single(&mut self, id: ReplicaSetId, keep: NodeId) {
        let set = &self.sets[&id];
        let chosen = set.last_copy.filter(|it| (it.node, it.epoch) == (keep, set.epoch));
        if chosen.and_then(|it| it.read_ms).is_none_or(|at| at + READING_TRUSTED_MS < self.clock_ms)
        {
            self.set_replica_state(id, keep, ReplicaState::Settled);
            self.node_mut(keep).sets_clock += 1;
            let set = self.replica_set_mut(id);
            set.last_copy = Some(LastCopy { node: keep, epoch: set.epoch, read_ms: None });
            return self.review(id);
        }
        let readers = self.readers(&self.sets[&id]);
        let set = self.replica_set_mut(id);
        (set.is_tripled, set.readers, set.last_copy) = (false, readers, None);
        for node in Vec::from_iter(set.members().filter(|&node| node != keep)) {
            self.set_replica_state(id, node, ReplicaState::Former);
        }
        self.review(id);
    }

    /// Ends a replica set's move, and gives the node that was arriving.
    fn end_move(&mut self, id: ReplicaSetId) -> Option<NodeId> {
        let set = self.replica_set_mut(id);
        set.leaving = None;
        set.with(ReplicaState::Arriving).next()
    }

    fn abandon(&mut self, id: ReplicaSetId) {
        if let Some(arriving) = self.end_move(id) {
            self.release(id, arriving);
        }
    }

    /// Takes a retired node out of a replica set.
    pub(super) fn leave(&mut self, id: ReplicaSetId, node: NodeId) {
        match self.sets[&id].replicas[&node] {
            ReplicaState::Former => {}
            ReplicaState::Arriving => self.abandon(id),
            ReplicaState::Settled | ReplicaState::Filling => {
                self.set_replica_state(id, node, ReplicaState::Former);
                // A node that was arriving has some of the shards already, so it gets the empty
                // place.
                if let Some(arriving) = self.end_move(id) {
                    self.set_replica_state(id, arriving, ReplicaState::Filling);
                }
            }
        }
    }

    /// Records that a node has every shard that a set had at this epoch. It does nothing if the
    /// epoch has changed.
    pub(super) fn filled(
        &mut self,
        node: NodeId,
        id: ReplicaSetId,
        epoch: u64,
        silent: &BTreeSet<NodeId>,
    ) {
        let Some(set) = self.sets.get(&id).filter(|set| set.epoch == epoch) else { return };
        match (set.replicas.get(&node), set.leaving) {
            (Some(ReplicaState::Arriving), Some(leaving)) => {
                let readers = self.readers(set);
                let set = self.replica_set_mut(id);
                (set.leaving, set.readers) = (None, readers);
                set.replicas.insert(node, ReplicaState::Settled);
                self.set_replica_state(id, leaving, ReplicaState::Former);
            }
            (Some(ReplicaState::Filling), _) => {
                self.replica_set_mut(id).replicas.insert(node, ReplicaState::Settled);
            }
            _ if set.proving() == Some(node) => {
                let read_ms = Some(self.clock_ms);
                self.replica_set_mut(id).last_copy = Some(LastCopy { node, epoch, read_ms });
                self.node_mut(node).sets_clock += 1;
            }
            _ => return,
        }
        self.replica_set_mut(id).damaged.remove(&node);
        if !self.needs_formers(&self.sets[&id], |node| silent.contains(&node)) {
            self.review(id);
        }
    }

    /// Whether a set's former members must keep their copies, because it or its stripe has a silent member.
    pub(super) fn needs_formers(
        &self,
        set: &ReplicaSetRecord,
        is_silent: impl Fn(NodeId) -> bool,
    ) -> bool {
        set.with(ReplicaState::Former).any(|node| self.incarnation(node).is_some())
            && self.places(set).flat_map(ReplicaSetRecord::members).any(is_silent)
    }

    /// The running jobs whose source has a shard in a replica set.
    fn readers(&self, set: &ReplicaSetRecord) -> BTreeSet<JobId> {
        let reads = |job: &JobId| {
            self.jobs[job]
                .submission
                .input
                .versions()
                .any(|(.., cells)| set.shards.of_job(cells.job).next().is_some())
        };
        self.running.keys().copied().filter(reads).collect()
    }

    /// See [`HeldSet::must_read`](crate::HeldSet::must_read). A retired node deletes nothing.
    pub(super) fn must_read(&self, set: &ReplicaSetRecord, node: NodeId) -> bool {
        let is_active = |former| self.incarnation(former).is_some();
        let may_have_forgotten =
            set.damaged.get(&node).is_some_and(|&then| self.incarnation(node) != Some(then));
        match set.replicas[&node] {
            ReplicaState::Arriving => true,
            ReplicaState::Filling => {
                may_have_forgotten || set.with(ReplicaState::Former).any(is_active)
            }
            ReplicaState::Settled | ReplicaState::Former => false,
        }
    }

    fn can_release(&self, set: &ReplicaSetRecord) -> bool {
        self.is_whole(set)
            && set.with(ReplicaState::Former).next().is_some()
            && !set.readers.iter().any(|job| self.running.contains_key(job))
    }

    /// The target of a temporary set, if the two now have the same members and can be merged.
    fn merger(&self, set: &ReplicaSetRecord) -> Option<ReplicaSetId> {
        let target = set.target.filter(|_| set.is_still(self.copies))?;
        self.sets[&target].admits(&set.members().collect()).then_some(target)
    }

    /// The members of a temporary set's target that are to stay.
    pub(super) fn heirs(&self, set: &ReplicaSetRecord) -> Option<impl Iterator<Item = NodeId>> {
        let target = &self.sets[&set.target?];
        let stays = |node: &NodeId| target.leaving != Some(*node) && !self.draining.contains(node);
        Some(target.members().filter(stays))
    }

    pub(super) fn is_at_rest(&self, set: &ReplicaSetRecord) -> bool {
        set.is_still(self.copies) && set.target.is_none()
    }

    /// Whether a review would change anything for an unsettled replica set.
    pub(super) fn needs_review(&self, set: &ReplicaSetRecord) -> bool {
        self.can_release(set) || self.merger(set).is_some() || self.is_at_rest(set)
    }

    fn review(&mut self, id: ReplicaSetId) {
        let Some(set) = self.sets.get(&id) else { return };
        if self.can_release(set) {
            for former in set.with(ReplicaState::Former).collect::<Vec<_>>() {
                self.release(id, former);
            }
            self.replica_set_mut(id).readers.clear();
        }
        let set = &self.sets[&id];
        if self.is_at_rest(set) {
            self.unsettled.remove(&id);
        } else if let Some(target) = self.merger(set) {
            let shards: Vec<_> = set.shards.iter().collect();
            shards.into_iter().for_each(|shard| self.move_shard_between_sets(shard, id, target));
        }
    }

    pub(super) fn can_split(&self, set: &ReplicaSetRecord) -> bool {
        let first = set.shards.iter().next().map(|shard| shard.index);
        self.is_at_rest(set)
            && !set.is_striped()
            && set.temporaries.is_empty()
            && set.shards.iter().any(|shard| Some(shard.index) != first)
    }

    /// Splits a set in two by the indices of its shards, so that an output's shard stays with the
    /// source's shard of the same index.
    fn split(&mut self, id: ReplicaSetId) {
        let set = self.sets[&id].clone();
        let numbers: BTreeSet<u32> = set.shards.iter().map(|shard| shard.index).collect();
        let half: BTreeSet<u32> = numbers.into_iter().step_by(2).collect();
        let new = self.create_set(&set.members().collect(), None);
        for shard in set.shards.iter().filter(|shard| half.contains(&shard.index)) {
            self.move_shard_between_sets(shard, id, new);
        }
        self.replica_set_mut(id).epoch += 1;
    }
}
