//! Which nodes store each of a stage's shards, and which of them to ask first.

use std::sync::Arc;

use halocline_core::{BrickId, Choice, Layout, Peer, Placement, ReplicaSet};
use parking_lot::Mutex;

use crate::local::LocalNode;

pub struct Routes {
    local: LocalNode,
    layout: Arc<Layout>,
    /// It changes only when a new coordinator sends another.
    placement: Mutex<Placement>,
}

impl Routes {
    pub fn new(local: LocalNode, layout: Arc<Layout>, placement: Placement) -> Self {
        Self { local, layout, placement: Mutex::new(placement) }
    }

    pub fn replace_with(&self, newer: Placement) {
        *self.placement.lock() = newer;
    }

    pub fn replica_set(&self, shard: u32) -> ReplicaSet {
        self.local.replicas(&self.placement.lock(), shard)
    }

    pub fn is_stored_here(&self, shard: u32) -> bool {
        self.replica_set(shard).all().contains(self.local.me())
    }

    /// The choice that starts at the replica which summarises a brick. Replicas take turns at that.
    pub fn turn_of(&self, brick: BrickId) -> Choice {
        Choice::turn(self.layout.turn_of(brick))
    }

    /// A brick's replicas, starting with the one that summarises it.
    pub fn replicas(&self, brick: BrickId) -> Vec<Peer> {
        self.replica_set(self.layout.shard_of(brick)).choose(self.turn_of(brick))
    }

    /// Every node that stores some of the stage.
    pub fn nodes(&self) -> Vec<Peer> {
        self.placement.lock().nodes().to_vec()
    }

    /// Up to `count` of the stage's nodes that are not among `others`, starting after this one.
    pub fn nodes_besides(&self, others: &[Peer], count: usize) -> Vec<Peer> {
        let placement = self.placement.lock();
        let nodes = placement.nodes();
        let me = nodes.iter().position(|peer| peer == self.local.me()).unwrap_or(0);
        let ring = nodes[me..].iter().chain(&nodes[..me]).skip(1);
        ring.filter(|peer| !others.contains(peer)).take(count).cloned().collect()
    }
}
