//! Which nodes store which shards.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Peer, ReplicaSet};

/// The replicas of some shards, best first. Each node's address is stored once, to keep
/// assignments small.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    nodes: Vec<Peer>,
    shards: BTreeMap<u32, Vec<u32>>,
}

impl Placement {
    /// Every node that keeps a shard.
    pub fn nodes(&self) -> &[Peer] {
        &self.nodes
    }

    /// Gives a node its new address.
    pub fn readdress(&mut self, moved: &Peer) {
        self.nodes
            .iter_mut()
            .filter(|node| node.id == moved.id)
            .for_each(|it| it.clone_from(moved));
    }

    /// The shards, in order.
    pub fn shards(&self) -> impl Iterator<Item = u32> {
        self.shards.keys().copied()
    }

    /// The nodes that store a shard, in a cluster that keeps this many copies.
    pub fn replica_set(&self, shard: u32, copies: u32) -> ReplicaSet {
        ReplicaSet::new(self.replicas(shard), copies)
    }

    /// A shard's replicas.
    pub fn replicas(&self, shard: u32) -> Vec<Peer> {
        let places = self.shards.get(&shard).into_iter().flatten();
        places.map(|&place| self.nodes[place as usize].clone()).collect()
    }
}

impl<K: IntoIterator<Item = Peer>> FromIterator<(u32, K)> for Placement {
    fn from_iter<I: IntoIterator<Item = (u32, K)>>(shards: I) -> Self {
        let (mut placement, mut places) = (Self::default(), BTreeMap::new());
        for (shard, replicas) in shards {
            let replicas = replicas.into_iter().map(|peer| {
                *places.entry(peer.id).or_insert_with(|| {
                    placement.nodes.push(peer);
                    placement.nodes.len() as u32 - 1
                })
            });
            let replicas = replicas.collect();
            placement.shards.insert(shard, replicas);
        }
        placement
    }
}
