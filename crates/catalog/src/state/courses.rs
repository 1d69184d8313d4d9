//! Draining and removing nodes, at an operator's word.

use std::collections::BTreeSet;

use halocline_core::{JobId, NodeId, Result, ensure, error};

use super::State;
use crate::{Course, Phase, Standing, config::least_voters};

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

    pub(super) fn steer(
        &mut self,
        id: NodeId,
        course: Course,
        stamp: u64,
        silent: &BTreeSet<NodeId>,
    ) -> Result<()> {
        let node = self.nodes.get(&id).ok_or_else(|| error!(NotFound, "there is no node {id}"))?;
        let clears_suspicion = course == Course::Stay && self.suspicion(id).is_some();
        if node.course == course && !clears_suspicion {
            return Ok(());
        }
        let addr = &node.addr;
        ensure!(node.steered_at <= stamp, Conflict, "node {addr} has newer orders; try again");
        ensure!(
            node.course != Course::Remove,
            Conflict,
            "node {addr} has been removed; to bring its machine back, empty its folder and start it"
        );
        let is_active = !node.retired;
        if is_active && course != Course::Stay {
            self.check_enough_stay(id, silent)?;
        }
        if course == Course::Remove {
            self.check_spare(id, silent)?;
        }
        self.roster_stamp += 1;
        let (stamp, node) = (self.roster_stamp, self.node_mut(id));
        (node.course, node.steered_at) = (course, stamp);
        if clears_suspicion {
            self.clear_suspect(id);
        }
        if is_active {
            self.enlist(id);
        }
        Ok(())
    }

    /// Has an active node take its share, or give up all that it has, as its course says.
    pub(super) fn enlist(&mut self, id: NodeId) {
        self.node_mut(id).last_job_before = self.last_job;
        if self.nodes[&id].course == Course::Stay {
            self.draining.remove(&id);
            self.growing.extend((!self.groups.is_empty()).then_some((id, self.clock_ms)));
        } else {
            self.draining.insert(id);
            self.growing.remove(&id);
        }
    }

    /// Gives a claim on a new array to the nodes that came after its keepers were chosen.
    pub(super) fn grow_latecomers(&mut self, job: JobId) {
        let late = self.staying().filter(|id| self.nodes[id].last_job_before >= job.0);
        let late: Vec<_> = late.map(|id| (id, self.clock_ms)).collect();
        self.growing.extend(late);
    }

    /// The nodes that are neither retired nor draining.
    pub fn staying(&self) -> impl Iterator<Item = NodeId> {
        self.active_nodes().filter(|(_, node)| node.course == Course::Stay).map(|(id, _)| id)
    }

    fn check_enough_stay(&self, id: NodeId, silent: &BTreeSet<NodeId>) -> Result<()> {
        let left = self.staying().filter(|node| *node != id && !silent.contains(node)).count();
        let least = least_voters(self.copies).max(self.copies as usize);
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
            let mut groups = node.groups.iter().map(|group| &self.groups[group]);
            ensure!(
                groups.all(|group| group.shards.is_empty() || group.safe_copies(silent) > 0),
                Conflict,
                "node {addr} may have the last copy of some data; start it or another of that \
                 data's keepers, or purge the arrays that `halocline verify` finds lost"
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
        !self.nodes[&id].groups.is_empty() || self.running.keys().any(|job| self.places(job, id))
    }

    /// The running jobs that write to a draining node, or read what has since moved off it.
    pub fn holding_up(&self, id: NodeId) -> Vec<JobId> {
        if !self.draining.contains(&id) {
            return Vec::new();
        }
        let groups = self.nodes[&id].groups.iter().map(|group| &self.groups[group]);
        let left = groups.filter(|group| group.keepers.get(&id) == Some(&Standing::Former));
        let readers: BTreeSet<_> = left.flat_map(|group| &group.readers).collect();
        let holds = |job: &&JobId| readers.contains(job) || self.places(job, id);
        self.running.keys().filter(holds).copied().collect()
    }

    fn places(&self, job: &JobId, id: NodeId) -> bool {
        let placement = self.jobs[job].submission.input.placement();
        placement.is_some_and(|placement| placement.nodes().iter().any(|peer| peer.id == id))
    }

    pub(super) fn dismiss(&mut self, id: NodeId) {
        if let Some(incarnation) = self.incarnation(id).filter(|_| !self.is_needed(id)) {
            self.retire(id, incarnation);
        }
    }

    pub fn course(&self, id: NodeId) -> Course {
        self.nodes[&id].course
    }

    /// The active nodes that are draining, or being removed.
    pub fn draining(&self) -> &BTreeSet<NodeId> {
        &self.draining
    }

    /// Where an active node is in its life. `is_seated` says whether it holds the catalog.
    pub fn phase(&self, id: NodeId, is_seated: bool) -> Phase {
        match self.nodes[&id].course {
            Course::Stay if self.growing.contains_key(&id) => Phase::Joining,
            Course::Stay => Phase::Serving,
            Course::Drain if is_seated || self.is_needed(id) => Phase::Draining,
            Course::Drain => Phase::Drained,
            Course::Remove => Phase::Leaving,
        }
    }
}
