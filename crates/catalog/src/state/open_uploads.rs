//! Keeping an upload that stays open from holding up drains and moves.
//!
//! Its client may have gone for good, and it ends only after a day. Until the client finishes it, it
//! has no coordinator, and has read nothing. One that loses its coordinator is open again, since no
//! other node could finish it without the client.

use std::collections::BTreeSet;

use halocline_core::{JobId, NodeId, Peer, ShardId};

use super::{State, Step};
use crate::Input;

impl State {
    /// The steps that free former replicas from open uploads.
    pub fn bypass_uploads(&self) -> Vec<Step> {
        let readers = self.unsettled.iter().flat_map(|id| &self.sets[id].readers);
        let readers: BTreeSet<_> = readers.copied().filter(|&job| self.is_open(job)).collect();
        let orphans =
            self.orphaned_uploads().map(|job| Step::Reopen { job: job.id, fence: job.fence });
        readers.into_iter().map(Step::Unpin).chain(orphans).collect()
    }

    fn is_open(&self, job: JobId) -> bool {
        let is_waiting = |it: &crate::Job| it.submission.is_upload() && it.coordinator.is_none();
        self.running.contains_key(&job) && is_waiting(&self.jobs[&job])
    }

    /// Whether a node has a place in an open upload, and each of its parts has two other replicas.
    fn can_spare(&self, job: JobId, node: NodeId) -> bool {
        let placement = self.is_open(job).then(|| self.jobs[&job].submission.input.placement());
        let Some(placement) = placement.flatten() else { return false };
        let is_other = |peer: &&Peer| peer.id != node && self.incarnation(peer.id).is_some();
        let is_covered = |shard| {
            let replicas = placement.replica_set(shard, self.copies);
            let members = replicas.members();
            members.iter().all(|it| it.id != node) || members.iter().filter(is_other).count() >= 2
        };
        placement.nodes().iter().any(|peer| peer.id == node) && placement.shards().all(is_covered)
    }

    /// An upload finds out where its base is only once it is finished.
    pub(super) fn unpin(&mut self, job: JobId) {
        let is_pinned = |id: &_| self.is_open(job) && self.sets[id].readers.contains(&job);
        for id in Vec::from_iter(self.unsettled.iter().copied().filter(is_pinned)) {
            self.replica_set_mut(id).readers.remove(&job);
        }
    }

    /// If the upload is ever finished, substitutes copy the node's parts from their other replicas.
    pub(super) fn excuse(&mut self, job: JobId, node: NodeId) {
        if self.can_spare(job, node) {
            self.change_replicas(job, |_, replicas| replicas.retain(|it| it.id != node));
        }
    }

    pub(super) fn recruit(&mut self, shard: ShardId, to: NodeId) {
        if self.incarnation(to).is_some() && !self.draining.contains(&to) {
            let peer = self.peer(to);
            self.change_replicas(shard.stage.job, |index, replicas| {
                if index == shard.index && replicas.iter().all(|it| it.id != to) {
                    replicas.push(peer.clone());
                }
            });
        }
    }

    pub(super) fn relieve(&mut self, job: JobId, node: NodeId) {
        if self.draining.contains(&node) {
            self.change_replicas(job, |_, replicas| {
                if replicas.len() > 1 {
                    replicas.retain(|it| it.id != node);
                }
            });
        }
    }

    /// Changes the replicas of each of an upload's shards, if it is still open.
    fn change_replicas(&mut self, job: JobId, change: impl Fn(u32, &mut Vec<Peer>)) {
        if self.is_open(job)
            && let Input::Fresh(placement) | Input::Edit { placement, .. } =
                &mut self.job_mut(job).submission.input
        {
            let changed = |shard| {
                let mut replicas = placement.replicas(shard);
                change(shard, &mut replicas);
                (shard, replicas)
            };
            *placement = placement.shards().map(changed).collect();
        }
    }
}
