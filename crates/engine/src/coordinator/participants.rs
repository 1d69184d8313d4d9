//! What a job's driver remembers about its workers from one stage to the next.

use std::collections::BTreeSet;

use halocline_catalog::{Member, Receipt};
use halocline_core::{NodeId, Peer};

use super::tally::Tally;
use crate::{local::LocalNode, timeouts};

#[derive(Default)]
pub struct Participants {
    /// Every node that has been sent an assignment.
    assigned: BTreeSet<Peer>,
    /// Those that were not answering while the last stage stood still. Some may have come back since.
    absent: BTreeSet<NodeId>,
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
        self.absent = ids.filter(|&id| tally.has_been_absent(id)).collect();
        self.tasks_given = tally.tasks_given();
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
