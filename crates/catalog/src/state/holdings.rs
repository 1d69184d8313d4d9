//! Telling a node what it must keep, at a cost that follows what has changed for it.

use std::collections::{BTreeSet, VecDeque};

use halocline_core::{JobId, NodeId, StageId};
use serde::{Deserialize, Serialize};

use super::{State, groups::Group};
use crate::{GroupId, HeldGroup, Holdings, Inquiry};

/// A node that has missed more than this is told everything again.
const DISCARDS_KEPT: usize = 256;

/// The versions that one node kept shards of, and may now delete.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Discards {
    pub count: u64,
    /// The jobs that made the latest.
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
    /// Tells a group's nodes, and no others, that a job's shards are no longer needed.
    pub(super) fn announce_discard(&mut self, job: JobId, group: GroupId) {
        for node in self.groups[&group].keepers.keys() {
            self.nodes.entry(*node).and_modify(|node| node.discards.add(job));
        }
    }

    pub fn holdings(&self, id: NodeId, inquiry: &Inquiry, silent: &BTreeSet<NodeId>) -> Holdings {
        let (node, asked) = (self.nodes.get(&id), || inquiry.jobs.iter().copied());
        let discarded =
            node.zip(inquiry.since).and_then(|(node, since)| node.discards.since(since));
        let only: Option<BTreeSet<_>> = discarded.map(|jobs| jobs.chain(asked()).collect());
        let shards = |group: &Group| -> Vec<_> {
            let first = |job| StageId { job, index: 0 }.shard(0);
            let of = |&job: &JobId| group.shards.range(first(job)..first(JobId(job.0 + 1)));
            let found: Vec<_> = match &only {
                Some(jobs) => jobs.iter().flat_map(of).collect(),
                None => group.shards.iter().collect(),
            };
            found.into_iter().map(|(&id, shard)| (id, shard.page)).collect()
        };
        let held = |&at: &GroupId| {
            let group = &self.groups[&at];
            let others = group.sources().filter(|&other| other != id);
            let mut others: Vec<_> = others.map(|other| self.peer(other)).collect();
            others.sort_by_key(|peer| silent.contains(&peer.id));
            HeldGroup {
                id: at,
                epoch: group.epoch,
                standing: group.keepers[&id],
                safe_copies: group.safe_copies(silent),
                others,
                shards: shards(group),
            }
        };
        let mut groups: Vec<_> = node.iter().flat_map(|node| &node.groups).map(held).collect();
        groups.retain(|group| only.is_none() || !group.shards.is_empty());
        let kept_stages = |job| match self.reusable.get(&job) {
            Some(work) => Some(work.stages),
            None => self.is_lost_job(job).then_some(u32::MAX),
        };
        // With every job taken for a running one, the node deletes nothing.
        let next_job = JobId(if self.owes_inventory(id) { 0 } else { self.last_job + 1 });
        Holdings {
            groups,
            running: asked().filter(|job| self.running.contains_key(job)).collect(),
            reusable: asked().filter_map(|job| Some((job, kept_stages(job)?))).collect(),
            next_job,
            discards: node.map_or(0, |node| node.discards.count),
            only,
        }
    }
}
