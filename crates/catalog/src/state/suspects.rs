//! Naming the nodes that miscalculate, and keeping what they may have spoiled out of commits.
//!
//! Every value that nodes share is checked, or is a part of the key of whatever is made from it. So
//! only a suspect's own work is in doubt, and it reuses none of that, even after it is cleared. If
//! no vote can say who erred, the *epoch* is raised, which is in every key and so hides all work.

use std::collections::{BTreeMap, BTreeSet};

use halocline_core::{JobId, NodeId, error};
use serde::{Deserialize, Serialize};

use super::State;
use crate::{DesiredState, Dispute, Sanction, Scrutiny, Suspicion};

/// A bug that made sound nodes disagree would otherwise drain the whole cluster.
const MOST_SET_ASIDE: usize = 2;
/// A job fails once this many of its attempts have ended in a dispute.
const MOST_DISPUTED_ATTEMPTS: u32 = 3;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Suspects {
    epoch: u32,
    nodes: BTreeMap<NodeId, Suspicion>,
    /// See [`Scrutiny::cleared`].
    #[serde(default)]
    cleared: BTreeMap<NodeId, JobId>,
    /// Whether a release before 0.5.0 took a value on fewer than three votes in this epoch. Its log
    /// says so by a dispute that is settled though nobody was outvoted.
    #[serde(default)]
    has_short_votes: bool,
}

impl State {
    /// What a job that starts now is told.
    pub(super) fn scrutiny(&self) -> Scrutiny {
        let suspects = self.suspects.nodes.iter().map(|(&id, it)| (id, it.sanction)).collect();
        let cleared = self.suspects.cleared.clone();
        Scrutiny { epoch: self.suspects.epoch, suspects, cleared, ..Scrutiny::default() }
    }

    pub fn suspicion(&self, id: NodeId) -> Option<Suspicion> {
        self.suspects.nodes.get(&id).copied()
    }

    /// The nodes whose copies no claim about losses may count: those that are `down`, and those that
    /// are set aside, which cannot be trusted to read theirs.
    pub(super) fn as_good_as_lost(&self, down: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
        let aside = self.suspects.nodes.iter().filter(|(_, it)| it.sanction == Sanction::SetAside);
        let aside = aside.map(|(&id, _)| id).filter(|&id| self.incarnation(id).is_some());
        aside.chain(down.iter().copied()).collect()
    }

    /// Acts on a dispute. A repeated report changes nothing, since the job then lists its nodes as
    /// outvoted, and has moved on to another attempt if it had to.
    pub(super) fn dispute(&mut self, dispute: Dispute, silent: &BTreeSet<NodeId>, wall_ms: u64) {
        let Dispute { job: id, attempt, outvoted, is_settled, what } = dispute;
        self.suspects.has_short_votes |= is_settled && outvoted.is_empty();
        let Ok(job) = self.job(id).cloned() else { return };
        let mut has_named = false;
        for &node in outvoted.difference(&job.scrutiny.outvoted) {
            self.job_mut(id).scrutiny.outvoted.insert(node);
            has_named |= self.name_suspect(node, Some(id), silent);
        }
        let is_spoiled = !is_settled && attempt == job.scrutiny.attempt;
        if is_spoiled {
            self.job_mut(id).scrutiny.own_restarts += 1;
            self.give_up_if_hopeless(id, &what, wall_ms);
            if !self.running.contains_key(&id) {
                self.job_mut(id).scrutiny.attempt += 1;
            }
        }
        if !has_named && !is_spoiled {
            return;
        }
        // A job's second attempt checks every total, and so usually finds who spoiled the first.
        let may_have_spread = has_named && self.suspects.has_short_votes;
        self.drop_all_work_if(may_have_spread || is_spoiled && job.scrutiny.own_restarts > 0);
        for other in Vec::from_iter(self.running.keys().copied()) {
            if other != id || is_spoiled || attempt != job.scrutiny.attempt {
                self.start_again(other);
            }
        }
        self.job_mut(id).scrutiny.suspects = self.scrutiny().suspects;
    }

    /// Acts on a vote that was held outside any job. What its losers computed before is as doubtful
    /// as after a dispute, so every running job starts again.
    pub(super) fn name_suspects(&mut self, outvoted: &BTreeSet<NodeId>, silent: &BTreeSet<NodeId>) {
        let mut has_named = false;
        for &node in outvoted {
            has_named |= self.name_suspect(node, None, silent);
        }
        if has_named {
            self.drop_all_work_if(self.suspects.has_short_votes);
            for job in Vec::from_iter(self.running.keys().copied()) {
                self.start_again(job);
            }
        }
    }

    /// Puts a node under suspicion. False if it was already, or is unknown.
    fn name_suspect(&mut self, id: NodeId, job: Option<JobId>, silent: &BTreeSet<NodeId>) -> bool {
        if self.suspects.nodes.contains_key(&id) || !self.nodes.contains_key(&id) {
            return false;
        }
        self.forget_departed_suspects();
        let sanctions = self.suspects.nodes.values().map(|it| it.sanction);
        let has_room = sanctions.filter(|&it| it == Sanction::SetAside).count() < MOST_SET_ASIDE;
        let sanction = if has_room { Sanction::SetAside } else { Sanction::Watched };
        self.suspects.nodes.insert(id, Suspicion { job, sanction });
        if sanction == Sanction::SetAside {
            // A cluster that cannot spare the node refuses the drain, and the node keeps its data.
            drop(self.set_desired_state(id, DesiredState::Drain, self.roster_stamp, silent));
        }
        // A request that an operator made before this moment must not clear the suspicion.
        self.roster_stamp += 1;
        self.node_mut(id).desired_state_stamp = self.roster_stamp;
        true
    }

    /// Drops the suspects that an operator has removed, or replaced by a new node at their address.
    fn forget_departed_suspects(&mut self) {
        let has_departed = |id: &NodeId| {
            let Some(node) = self.nodes.get(id) else { return true };
            let is_replaced = || self.active_nodes().any(|(_, other)| other.addr == node.addr);
            node.retired && (node.desired_state == DesiredState::Remove || is_replaced())
        };
        let departed: Vec<_> = self.suspects.nodes.keys().copied().filter(has_departed).collect();
        for id in departed {
            self.suspects.nodes.remove(&id);
        }
    }

    /// Trusts a node again. What it computed while under suspicion must not be reused.
    pub(super) fn clear_suspect(&mut self, id: NodeId) {
        if self.suspects.nodes.remove(&id).is_some() {
            self.drop_all_work_if(false);
            if self.rules > 1 {
                self.doubt_work_so_far(id);
            }
        }
    }

    pub(super) fn doubted_until(&self, id: NodeId) -> Option<JobId> {
        self.suspects.cleared.get(&id).copied()
    }

    fn doubt_work_so_far(&mut self, id: NodeId) {
        self.suspects.cleared.retain(|node, _| self.nodes.contains_key(node));
        self.suspects.cleared.insert(id, JobId(self.last_job));
    }

    /// What another machine left in a node's folder is not this machine's vote. A raised fence makes
    /// each running job tell its workers so, and costs it no attempt.
    pub(super) fn doubt_moved_work(&mut self, id: NodeId) {
        self.doubt_work_so_far(id);
        let last = JobId(self.last_job);
        for running in Vec::from_iter(self.running.keys().copied()) {
            let job = self.job_mut(running);
            if !job.submission.is_upload() {
                job.scrutiny.cleared.insert(id, last);
                job.fence += u64::from(job.coordinator.is_some());
            }
        }
    }

    /// Raises the epoch if need be. Under earlier rules, every dispute and every clearing raised it.
    fn drop_all_work_if(&mut self, is_in_doubt: bool) {
        if is_in_doubt || self.rules < 2 {
            self.suspects.epoch += 1;
            self.suspects.has_short_votes = false;
        }
    }

    /// Fails a job that cannot start again. Only an upload's client has its cells.
    fn give_up_if_hopeless(&mut self, id: JobId, what: &str, wall_ms: u64) {
        let job = &self.jobs[&id];
        let is_hopeless =
            job.scrutiny.own_restarts >= MOST_DISPUTED_ATTEMPTS || job.submission.is_upload();
        if is_hopeless && self.running.contains_key(&id) {
            let error = error!(Corrupt, "{what}, and no majority settled it; check their hardware");
            self.fail(id, error, wall_ms);
            self.count_disagreements(id);
        }
    }

    /// Gives a running job the present epoch. Its raised fence keeps what it has computed so far
    /// from being committed, and makes its coordinator begin again. An upload computes nothing.
    fn start_again(&mut self, id: JobId) {
        if self.jobs[&id].submission.is_upload() {
            return;
        }
        let Scrutiny { epoch, suspects, cleared, .. } = self.scrutiny();
        let job = self.job_mut(id);
        job.fence += 1;
        job.scrutiny.attempt += 1;
        job.scrutiny.epoch = epoch;
        job.scrutiny.suspects = suspects;
        job.scrutiny.cleared = cleared;
    }

    /// Writes the count into the stats of a job that has ended. Its last coordinator saw only some.
    pub(super) fn count_disagreements(&mut self, id: JobId) {
        let count = self.jobs[&id].scrutiny.disagreements();
        if count > 0 {
            self.job_mut(id).stats.counts.insert("disagreements".into(), count);
        }
    }
}
