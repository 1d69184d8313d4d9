//! Draining and removing nodes, as an operator asks.

use std::collections::{BTreeMap, BTreeSet};

use halocline_core::{JobId, NodeId, Result, ensure, error};

use super::State;
use crate::{DesiredState, Phase, ReplicaState, config::least_voters};

impl State {
    /// The node with this id or address.
    pub fn find_node(&self, name: &str) -> Result<NodeId> {
        let named = self.nodes().filter(|(id, node)| id.to_string() == name || node.addr == name);
        let newest = named.max_by_key(|(_, node)| (!node.retired, node.incarnation));
        let (id, _) = newest.ok_or_else(|| {
            error!(NotFound, "there is no node {name:?}; `halocline status` lists them")
        })?;
        Ok(id)
    }

    pub(super) fn set_desired_state(
        &mut self,
        id: NodeId,
        desired_state: DesiredState,
        stamp: u64,
        silent: &BTreeSet<NodeId>,
    ) -> Result<()> {
        let node = self.nodes.get(&id).ok_or_else(|| error!(NotFound, "there is no node {id}"))?;
        let clears_suspicion = desired_state == DesiredState::Stay && self.suspicion(id).is_some();
        if node.desired_state == desired_state && !clears_suspicion {
            return Ok(());
        }
        let addr = &node.addr;
        ensure!(
            node.desired_state_stamp <= stamp,
            Conflict,
            "node {addr} has been drained, resumed or removed meanwhile; try again"
        );
        ensure!(
            node.desired_state != DesiredState::Remove,
            Conflict,
            "node {addr} has been removed; to bring its machine back, empty its folder and start it"
        );
        let is_active = !node.retired;
        // A dead node may return, and is then drained unless it has been removed.
        let may_return = self.rules >= 4 && desired_state == DesiredState::Drain;
        if may_return || is_active && desired_state != DesiredState::Stay {
            self.check_enough_stay(id, silent)?;
        }
        if desired_state == DesiredState::Remove {
            self.check_spare(id, silent)?;
        }
        self.roster_stamp += 1;
        let (stamp, node) = (self.roster_stamp, self.node_mut(id));
        (node.desired_state, node.desired_state_stamp) = (desired_state, stamp);
        if clears_suspicion {
            self.clear_suspect(id);
        }
        if is_active {
            self.enlist(id);
        }
        Ok(())
    }

    /// Starts to move data to an active node or off it, according to its desired state.
    pub(super) fn enlist(&mut self, id: NodeId) {
        self.node_mut(id).last_job_before = self.last_job;
        if self.nodes[&id].desired_state == DesiredState::Stay {
            self.draining.remove(&id);
            if !self.sets.is_empty() {
                self.growing.insert(id, self.clock_ms);
            }
        } else {
            self.draining.insert(id);
            self.growing.remove(&id);
        }
    }

    /// Marks the nodes that joined after a new array's replicas were chosen, so that they get their
    /// share of it.
    pub(super) fn grow_latecomers(&mut self, job: JobId) {
        let late = self.staying().filter(|id| self.nodes[id].last_job_before >= job.0);
        let late: Vec<_> = late.map(|id| (id, self.clock_ms)).collect();
        self.growing.extend(late);
    }

    /// The retired nodes that no operator has removed. One whose address a later node has taken
    /// is left out, unless it may still be needed as a source.
    pub fn dead_nodes(&self) -> impl Iterator<Item = NodeId> {
        let mut by_age: Vec<_> = self.nodes().collect();
        by_age.sort_by_key(|(_, node)| (!node.retired, node.incarnation));
        let newest: BTreeMap<_, _> = by_age.iter().map(|(id, node)| (&node.addr, *id)).collect();
        let dead = self.nodes().filter(move |(id, node)| {
            let is_missed = newest[&node.addr] == *id || !node.sets.is_empty();
            node.retired && node.desired_state != DesiredState::Remove && is_missed
        });
        dead.map(|(id, _)| id)
    }

    /// The nodes that are neither retired nor draining.
    pub fn staying(&self) -> impl Iterator<Item = NodeId> {
        self.active_nodes()
            .filter(|(_, node)| node.desired_state == DesiredState::Stay)
            .map(|(id, _)| id)
    }

    /// A suspect that could not be spared when it was set aside, and now can.
    pub fn suspect_to_drain(&self, silent: &BTreeSet<NodeId>) -> Option<NodeId> {
        self.as_good_as_lost(&BTreeSet::new()).into_iter().find(|&id| {
            self.desired_state(id) == DesiredState::Stay
                && self.check_enough_stay(id, silent).is_ok()
        })
    }

    fn check_enough_stay(&self, id: NodeId, silent: &BTreeSet<NodeId>) -> Result<()> {
        let is_away = |node| node == id || silent.contains(&node) || self.is_reserved(node);
        let left = self.staying().filter(|&node| !is_away(node)).count();
        let least = least_voters(self.copies).max(self.copies as usize).max(self.widest_stripe());
        ensure!(
            left >= least,
            Conflict,
            "without {} the cluster would have {left} live nodes, and it needs {least}; add a node first",
            self.nodes[&id].addr
        );
        Ok(())
    }

    fn check_spare(&self, id: NodeId, silent: &BTreeSet<NodeId>) -> Result<()> {
        let node = &self.nodes[&id];
        let (addr, copies) = (&node.addr, self.copies);
        if node.retired || silent.contains(&id) {
            let mut sets = node.sets.iter().map(|set| &self.sets[set]);
            ensure!(
                sets.all(|set| set.shards.is_empty() || self.safe_copies(set, silent) > 0),
                Conflict,
                "node {addr} may have the last copy of some data; start it or another of that \
                 data's replicas, or purge the arrays that `halocline verify` finds lost"
            );
        } else {
            ensure!(
                !self.is_needed(id),
                Conflict,
                "node {addr} keeps data that would be left with {} of its {copies} copies; first \
                 run `halocline node drain {addr} --wait`",
                copies - 1
            );
        }
        Ok(())
    }

    /// Whether a node keeps anything, or is to keep part of an array that is being made.
    pub fn is_needed(&self, id: NodeId) -> bool {
        !self.nodes[&id].sets.is_empty() || self.running.keys().any(|job| self.writes_to(job, id))
    }

    /// The running jobs that write to a draining node, or read what has since moved off it.
    pub fn holding_up(&self, id: NodeId) -> Vec<JobId> {
        if !self.draining.contains(&id) {
            return Vec::new();
        }
        let sets = self.nodes[&id].sets.iter().map(|set| &self.sets[set]);
        let left = sets.filter(|set| set.replicas.get(&id) == Some(&ReplicaState::Former));
        let readers: BTreeSet<_> = left.flat_map(|set| &set.readers).collect();
        let holds = |job: &&JobId| readers.contains(job) || self.writes_to(job, id);
        self.running.keys().filter(holds).copied().collect()
    }

    /// The silent nodes that share data with a draining node, which keeps its copies until they are
    /// back or replaced.
    pub fn silent_partners(&self, id: NodeId, silent: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
        if !self.draining.contains(&id) {
            return BTreeSet::new();
        }
        let places = self.nodes[&id].sets.iter().flat_map(|set| self.places(&self.sets[set]));
        places.flat_map(|it| it.members()).filter(|it| *it != id && silent.contains(it)).collect()
    }

    fn writes_to(&self, job: &JobId, id: NodeId) -> bool {
        let placement = self.jobs[job].submission.input.placement();
        placement.is_some_and(|placement| placement.nodes().iter().any(|peer| peer.id == id))
    }

    pub(super) fn dismiss(&mut self, id: NodeId) {
        if let Some(incarnation) = self.incarnation(id).filter(|_| !self.is_needed(id)) {
            self.retire(id, incarnation);
        }
    }

    pub fn desired_state(&self, id: NodeId) -> DesiredState {
        self.nodes[&id].desired_state
    }

    /// The active nodes that are draining, or being removed.
    pub fn draining(&self) -> &BTreeSet<NodeId> {
        &self.draining
    }

    /// An active node's phase. `is_seated` says whether it is a voter or a learner.
    pub fn phase(&self, id: NodeId, is_seated: bool) -> Phase {
        match self.nodes[&id].desired_state {
            DesiredState::Stay if self.growing.contains_key(&id) => Phase::Joining,
            DesiredState::Stay => Phase::Serving,
            DesiredState::Drain if is_seated || self.is_needed(id) => Phase::Draining,
            DesiredState::Drain => Phase::Drained,
            DesiredState::Remove => Phase::Leaving,
        }
    }
}
