//! What a job's driver remembers about its workers from one stage to the next.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use futures::future::join_all;
use halocline_catalog::{Member, Receipt};
use halocline_core::{NodeId, Peer};

use super::tally::Tally;
use crate::{
    crosscheck::{CONFIRMATIONS, go_betweens},
    local::LocalNode,
    timeouts,
    wire::{Assignment, Forward, Heard, RunId},
};

#[derive(Default)]
pub struct Participants {
    /// Every node that has been sent an assignment.
    assigned: BTreeSet<Peer>,
    /// Those that were not answering while the last stage stood still. Some may have come back since.
    absent: BTreeSet<NodeId>,
    /// Those that answered, and failed to give a vote that the last stage needed.
    failing: BTreeSet<NodeId>,
    /// Those of either kind that other nodes could not reach, since a stage last finished.
    cut_off: BTreeSet<NodeId>,
    /// The incarnations whose receipts the catalog has refused. A node that cannot reach the catalog
    /// may not know that its own has ended.
    refused: BTreeSet<(NodeId, u64)>,
    /// How many tasks have been given out, so that each new one gets a higher attempt number.
    tasks_given: u64,
}

impl Participants {
    pub fn note_assigned(&mut self, peer: &Peer) {
        self.assigned.insert(peer.clone());
    }

    pub fn assigned(&self) -> Vec<Peer> {
        self.assigned.iter().cloned().collect()
    }

    pub fn note_refused(&mut self, receipt: Receipt) {
        self.refused.insert((receipt.node, receipt.incarnation));
    }

    pub fn is_refused(&self, receipt: Receipt) -> bool {
        self.refused.contains(&(receipt.node, receipt.incarnation))
    }

    pub fn tasks_given(&self) -> u64 {
        self.tasks_given
    }

    pub fn note_end_of_stage(&mut self, tally: &Tally) {
        let ids = self.assigned.iter().map(|peer| peer.id);
        self.absent = ids.clone().filter(|&id| tally.has_been_absent(id)).collect();
        self.failing = ids.filter(|&id| tally.has_failed_to_vote(id)).collect();
        self.tasks_given = tally.tasks_given();
    }

    pub fn is_absent(&self, node: NodeId) -> bool {
        self.absent.contains(&node)
    }

    /// Whether the last stage had one vote for some shard, and a replica kept failing to give another.
    pub fn is_vote_owed(&self) -> bool {
        !self.failing.is_empty()
    }

    pub fn cut_off(&self) -> &BTreeSet<NodeId> {
        &self.cut_off
    }

    pub fn forget_cut_off(&mut self) {
        self.cut_off.clear();
    }

    /// Has go-betweens try the absent and failing workers that the catalog still hears, as it does a node with a
    /// single link left. True if that shows any more of them to be cut off.
    pub async fn find_cut_off(&mut self, local: &LocalNode, run: RunId) -> bool {
        let is_in_doubt = |Peer { id, .. }: &&Peer| {
            (self.absent.contains(id) || self.failing.contains(id))
                && !self.cut_off.contains(id)
                && local.catalog.hears(*id)
        };
        let doubted: Vec<_> = self.assigned.iter().filter(is_in_doubt).cloned().collect();
        if doubted.is_empty() {
            return false;
        }
        let (tasks, hold) = (BTreeMap::new(), Duration::ZERO);
        let nothing = Assignment { run, setup: None, tasks, seen: None, hold, is_watched: false };
        let assignments = doubted.iter().map(|peer| (peer.clone(), nothing.clone())).collect();
        let call = Forward { spec: Bytes::new(), assignments, max_silence: timeouts::CALL_SILENCE };
        let go_betweens = go_betweens(&local.catalog, &doubted);
        let answers =
            join_all(go_betweens.iter().map(|it| local.peers.call(it, &call, None))).await;
        let known = self.cut_off.len();
        for (place, peer) in doubted.iter().enumerate() {
            let heard = answers.iter().flatten().filter_map(|(heard, _)| heard.get(place));
            if heard.filter(|it| matches!(it, Heard::Down)).count() >= CONFIRMATIONS {
                self.cut_off.insert(peer.id);
            }
        }
        self.cut_off.len() > known
    }

    /// Whether this node may be the one that is cut off: some worker is silent to it, and no other
    /// node confirms that the worker is down. The catalog's leader cannot confirm its own view.
    pub fn may_be_out_of_reach(&self, local: &LocalNode) -> bool {
        let is_unconfirmed = |Member { peer, alive, .. }: &Member| {
            (*alive || local.catalog.leads())
                && self.assigned.contains(peer)
                && (self.absent.contains(&peer.id)
                    || local.peers.is_silent(peer, timeouts::JOB_POLL))
        };
        local.catalog.members().iter().any(is_unconfirmed)
    }
}
