//! Telling a node what it must keep. The answer's size depends on what has changed for that node,
//! not on how much it stores.

use std::collections::{BTreeSet, VecDeque};

use halocline_core::{Digest, JobId, NodeId};
use serde::{Deserialize, Serialize};

use super::{State, sets::ReplicaSetRecord};
use crate::{HeldSet, Holdings, Inquiry, ReplicaSetId, ReplicaState};

/// A node that has missed more discards than this is sent its whole list of shards.
const DISCARDS_KEPT: usize = 256;

/// The versions that one node kept shards of, and may now delete.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Discards {
    pub count: u64,
    /// The jobs that made the versions which were discarded most recently.
    latest: VecDeque<JobId>,
}

impl Discards {
    fn add(&mut self, job: JobId) {
        if self.latest.back() != Some(&job) {
            self.count += 1;
            self.latest.push_back(job);
            self.latest.drain(..self.latest.len().saturating_sub(DISCARDS_KEPT));
        }
    }

    fn since(&self, count: u64) -> Option<impl Iterator<Item = JobId>> {
        let missed = self.count.checked_sub(count)? as usize;
        Some(self.latest.range(self.latest.len().checked_sub(missed)?..).copied())
    }
}

impl State {
    /// Tells a replica set's nodes, and no others, that a job's shards are no longer needed.
    pub(super) fn announce_discard(&mut self, job: JobId, set: ReplicaSetId) {
        for node in self.sets[&set].replicas.keys() {
            self.nodes.entry(*node).and_modify(|node| node.discards.add(job));
        }
    }

    /// Of the nodes that are filling a set or its stripe, the one that goes first, and its place. One copy
    /// gives back a margin, and is made sooner if the others leave it the disks that they all read.
    fn rescuer(
        &self,
        id: ReplicaSetId,
        silent: &BTreeSet<NodeId>,
    ) -> Option<(ReplicaSetId, NodeId)> {
        let places = self.sets[&id].stripe.iter().copied().chain([id]);
        let fillers = places
            .flat_map(|at| self.sets[&at].with(ReplicaState::Filling).map(move |node| (at, node)));
        // The hash spreads the first copies over the nodes.
        let rank =
            |it: &(ReplicaSetId, NodeId)| (self.sets[&it.0].has_parity(), Digest::of_value(it));
        fillers.filter(|(_, node)| !silent.contains(node)).min_by_key(rank)
    }

    pub fn holdings(&self, id: NodeId, inquiry: &Inquiry, silent: &BTreeSet<NodeId>) -> Holdings {
        let (node, asked) = (self.nodes.get(&id), || inquiry.jobs.iter().copied());
        let discarded =
            node.zip(inquiry.since).and_then(|(node, since)| node.discards.since(since));
        let only: Option<BTreeSet<_>> = discarded.map(|jobs| jobs.chain(asked()).collect());
        let shards = |set: &ReplicaSetRecord| -> (Vec<_>, Vec<_>) {
            let found: Vec<_> = match &only {
                Some(jobs) => jobs.iter().flat_map(|&job| set.shards.of_job(job)).collect(),
                None => set.shards.iter().collect(),
            };
            let describe = |id| {
                let shard = self.shard(id).expect("a shard is a version's");
                ((id, shard.manifest), shard.bytes)
            };
            found.into_iter().map(describe).unzip()
        };
        let early = std::cell::LazyCell::new(|| self.early_receipts(id));
        let is_any_on_the_brink = std::cell::LazyCell::new(|| {
            let has_no_margin = |at: &&ReplicaSetId| self.safe_copies(&self.sets[at], silent) == 1;
            self.unsettled
                .iter()
                .filter(has_no_margin)
                .any(|&at| self.rescuer(at, silent).is_some())
        });
        let held = |&at: &ReplicaSetId| {
            let set = &self.sets[&at];
            let others = set.sources().filter(|&other| other != id);
            let mut others: Vec<_> = others.map(|other| self.peer(other)).collect();
            others.sort_by_key(|peer| silent.contains(&peer.id));
            let (shards, sizes) = shards(set);
            // A node treats such a set as one that is moving to it: it reads it all, and then vouches.
            // A partial list is for reporting losses, which it must still do.
            let is_proving = only.is_none() && set.proving() == Some(id);
            let is_filling = set.replicas[&id] == ReplicaState::Filling;
            let safe_copies = self.safe_copies(set, silent);
            let is_urgent = || match safe_copies {
                0 => true,
                1 => self.rescuer(at, silent) == Some((at, id)),
                _ => !*is_any_on_the_brink,
            };
            HeldSet {
                id: at,
                epoch: set.epoch,
                replica_state: if is_proving { ReplicaState::Arriving } else { set.replicas[&id] },
                safe_copies,
                is_urgent: is_filling && only.is_none() && is_urgent(),
                must_read: is_proving || self.must_read(set, id),
                is_returning: set.target.is_some()
                    && set.replicas[&id] == ReplicaState::Arriving
                    && set.is_settled(self.copies)
                    && set
                        .members()
                        .all(|it| !self.draining.contains(&it) && !silent.contains(&it)),
                is_striped: set.is_striped(),
                drafts: is_filling.then(|| early.get(&at).cloned()).flatten().unwrap_or_default(),
                others,
                shards,
                sizes,
            }
        };
        let mut sets: Vec<_> = node.iter().flat_map(|node| &node.sets).map(held).collect();
        sets.retain(|set| only.is_none() || !set.shards.is_empty());
        let kept_stages = |job| match self.reusable.get(&job) {
            Some(work) => Some(work.stages),
            None => self.is_lost_job(job).then_some(u32::MAX),
        };
        // A node that owes an inventory must delete nothing. With a `next_job` of zero, it treats
        // every job as running.
        let next_job = JobId(if self.owes_inventory(id) { 0 } else { self.last_job + 1 });
        Holdings {
            sets,
            running: asked().filter(|job| self.running.contains_key(job)).collect(),
            reusable: asked().filter_map(|job| Some((job, kept_stages(job)?))).collect(),
            next_job,
            discards: node.map_or(0, |node| node.discards.count),
            only,
        }
    }
}
