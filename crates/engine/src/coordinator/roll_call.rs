//! Hearing once more from each node that a commit is to cite. It does no I/O.
//!
//! A node keeps its receipts through a silence of some seconds, and may have died as that began.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use halocline_core::{NodeId, Peer};
use tokio::time::Instant;

use super::tally::Finished;

/// A node that was heard this shortly before the last shard was finished is not called. So a small
/// job calls nobody.
const JUST_HEARD: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct RollCall {
    heard: BTreeMap<NodeId, Instant>,
    /// Since when all shards have been finished.
    began: Option<Instant>,
    awaited: BTreeSet<NodeId>,
}

impl RollCall {
    pub fn note_report(&mut self, node: NodeId, now: Instant) {
        self.heard.insert(node, now);
        self.awaited.remove(&node);
    }

    pub fn awaits(&self, node: NodeId) -> bool {
        self.awaited.contains(&node)
    }

    /// Whether it waits for a node that is not yet known to be down.
    pub fn is_waiting(&mut self, answers: impl Fn(NodeId) -> bool) -> bool {
        self.awaited.retain(|&node| answers(node));
        !self.awaited.is_empty()
    }

    /// Notes that some shard is unfinished.
    pub fn cancel(&mut self) {
        self.began = None;
    }

    /// The nodes that must report before these shards are committed.
    pub fn call(&mut self, shards: &BTreeMap<u32, Finished>, now: Instant) -> BTreeSet<Peer> {
        let began = *self.began.get_or_insert(now);
        let cited = shards.values().flat_map(|shard| &shard.storers).map(|storer| &storer.peer);
        let is_owed = |it: &&Peer| self.heard.get(&it.id).is_none_or(|&at| at + JUST_HEARD < began);
        let owed = BTreeSet::from_iter(cited.filter(is_owed));
        self.awaited = owed.iter().map(|peer| peer.id).collect();
        owed.into_iter().cloned().collect()
    }
}
