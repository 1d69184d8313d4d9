//! Which nodes store each of a stage's shards, and which of them to ask first.

use std::{collections::BTreeMap, sync::Arc};

use halocline_core::{BrickId, Choice, Layout, Peer, Placement, ReplicaSet, StageId};
use parking_lot::Mutex;

use crate::{
    local::LocalNode,
    wire::{Kept, Spec},
};

pub struct Routes {
    local: LocalNode,
    layout: Arc<Layout>,
    /// It changes only when a new coordinator sends another.
    placement: Mutex<Placement>,
    /// Where the tables' shards are, if a later setup has said so.
    tables: Mutex<BTreeMap<StageId, Placement>>,
}

impl Routes {
    pub fn new(local: LocalNode, layout: Arc<Layout>, placement: Placement) -> Self {
        Self { local, layout, placement: Mutex::new(placement), tables: Mutex::default() }
    }

    pub fn replace_with(&self, newer: Spec) {
        *self.placement.lock() = newer.placement;
        let tables = newer.tables.into_values();
        *self.tables.lock() = tables.map(|it| (it.cells, it.located.placement)).collect();
    }

    /// The replicas of one of a table's shards.
    pub fn replicas_of_table(&self, table: &Kept, shard: u32) -> ReplicaSet {
        let newer = self.tables.lock();
        self.local.replicas(newer.get(&table.cells).unwrap_or(&table.located.placement), shard)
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
