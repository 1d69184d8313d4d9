//! How evenly the nodes are loaded, and how much a move would help.
//!
//! A job waits for its slowest node, so it is not enough to even out the total. Load is measured in
//! several ways: the total is one *measure*, and each of the largest arrays is another. Every move
//! lowers the sum, over measures and nodes, of the load squared divided by the fair load.

use std::{cmp::Reverse, collections::BTreeMap};

use halocline_core::NodeId;

use crate::{
    ReplicaSetId,
    state::{State, names::Stored},
};

/// The largest versions that are looked at, and how many unlike ones among them are measured.
const VERSIONS: usize = 256;
const ARRAYS: usize = 32;
/// The fullest nodes by each measure, from which a new node may take a place.
const DONORS: usize = 4;
/// A move must narrow a gap of this much of a fair load.
const LEAST_GAP: f64 = 0.04;

/// The fraction of all data that each staying node should keep. One with small disks keeps less.
pub fn share(state: &State) -> impl Fn(NodeId) -> f64 {
    let shares = state.data_shares();
    let total: f64 = state.staying().map(|node| f64::from(shares(node))).sum();
    move |node| f64::from(shares(node)) / total
}

/// The loads as they will be once every move is over, and every temporary set has reached its
/// target.
pub struct Loads {
    /// The nodes that take data.
    nodes: BTreeMap<NodeId, NodeLoad>,
    /// Each measure's bytes, counting every copy.
    totals: Vec<f64>,
    /// For each target set, the measures that it has bytes of, and how many.
    parts: BTreeMap<ReplicaSetId, Vec<(usize, f64)>>,
}

struct NodeLoad {
    /// The fraction of all data that the node should keep.
    share: f64,
    /// Its bytes by each measure. The first measure is the total.
    loads: Vec<f64>,
}

impl Loads {
    pub fn of(state: &State) -> Self {
        let arrays = largest_arrays(state);
        let mut parts = BTreeMap::<_, Vec<(usize, f64)>>::new();
        let mut add = |measure, id: ReplicaSetId, bytes: f64| {
            let target = parts.entry(state.sets[&id].target.unwrap_or(id)).or_default();
            match target.last_mut() {
                Some((last, sum)) if *last == measure => *sum += bytes,
                _ => target.push((measure, bytes)),
            }
        };
        state.sets.iter().for_each(|(&id, set)| add(0, id, set.bytes as f64));
        for (measure, (stored, bytes)) in (1..).zip(&arrays) {
            let scale = *bytes as f64 / stored.version.stored_bytes as f64;
            for shard in stored.shards.iter() {
                add(measure, shard.set, shard.bytes as f64 * scale);
            }
        }

        let (share, mut totals) = (share(state), vec![0.0; 1 + arrays.len()]);
        let nodes = state
            .staying()
            .map(|id| (id, NodeLoad { share: share(id), loads: totals.clone() }))
            .collect();
        for (id, parts) in &parts {
            let copies = f64::from(state.sets[id].size(state.copies));
            parts.iter().for_each(|&(measure, bytes)| totals[measure] += bytes * copies);
        }
        let mut loads = Self { nodes, totals, parts };
        for (&id, set) in state.sets.iter().filter(|(_, set)| set.target.is_none()) {
            set.destination().for_each(|node| loads.add(id, node, 1.0));
        }
        loads
    }

    /// Adds a number of copies of a replica set, which may be negative, to a node.
    pub fn add(&mut self, set: ReplicaSetId, node: NodeId, copies: f64) {
        if let Some((parts, NodeLoad { loads, .. })) =
            self.parts.get(&set).zip(self.nodes.get_mut(&node))
        {
            parts.iter().for_each(|&(measure, bytes)| loads[measure] += copies * bytes);
        }
    }

    fn parts(&self, set: ReplicaSetId) -> &[(usize, f64)] {
        self.parts.get(&set).map_or(&[], Vec::as_slice)
    }

    /// A node's load over its fair load, once it has this many more bytes.
    pub fn fullness(&self, node: NodeId) -> impl Fn(usize, f64) -> f64 {
        let known = self.nodes.get(&node);
        move |measure, more| {
            known.map_or(f64::MAX, |NodeLoad { share, loads }| {
                (loads[measure] + more) / (share * self.totals[measure]).max(1.0)
            })
        }
    }

    /// What it costs for a node to take (1) a copy of a replica set, or saves for it to give one up
    /// (-1).
    pub fn price(&self, set: ReplicaSetId, node: NodeId, copies: f64) -> f64 {
        let fullness = self.fullness(node);
        let term =
            |&(measure, bytes): &(usize, f64)| bytes * fullness(measure, copies * bytes / 2.0);
        self.parts(set).iter().map(term).sum()
    }

    /// What a move gains, unless that is too little or takes the receiving node well past its
    /// share.
    pub fn gain(&self, set: ReplicaSetId, from: NodeId, to: NodeId) -> Option<f64> {
        let parts = self.parts(set);
        let least = LEAST_GAP * parts.iter().map(|(_, bytes)| bytes).sum::<f64>();
        let gain = self.price(set, from, -1.0) - self.price(set, to, 1.0);
        (gain > least && self.fullness(to)(0, parts[0].1 / 2.0) < 1.0).then_some(gain)
    }

    /// All that a node has. One that is not staying counts as the fullest.
    pub fn bytes(&self, node: NodeId) -> f64 {
        self.nodes.get(&node).map_or(f64::MAX, |it| it.loads[0])
    }

    pub fn measures(&self) -> usize {
        self.totals.len()
    }

    /// The nodes that are fullest by one measure, of those that pass a test.
    pub fn donors(&self, measure: usize, test: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
        let loads =
            self.nodes.iter().map(|(&id, NodeLoad { share, loads })| (loads[measure] / share, id));
        let mut loads: Vec<_> = loads.filter(|&(_, id)| test(id)).collect();
        if loads.len() > DONORS {
            loads.select_nth_unstable_by(DONORS, |a, b| b.0.total_cmp(&a.0));
        }
        loads.into_iter().take(DONORS).map(|(_, id)| id).collect()
    }
}

/// The largest versions, leaving out any whose shards are in the same sets as another's. Each comes
/// with the total bytes of the versions that are placed as it is.
fn largest_arrays(state: &State) -> Vec<(&Stored, u64)> {
    let mut versions: Vec<&Stored> = state.versions.values().map(AsRef::as_ref).collect();
    versions.retain(|stored| stored.version.stored_bytes > 0);
    versions.sort_by_cached_key(|stored| Reverse(stored.version.stored_bytes));
    let mut arrays = Vec::<(&Stored, u64)>::new();
    for stored in versions.into_iter().take(VERSIONS) {
        match arrays.iter().position(|(other, _)| other.shards.sets().eq(stored.shards.sets())) {
            Some(alike) => arrays[alike].1 += stored.version.stored_bytes,
            None if arrays.len() < ARRAYS => arrays.push((stored, stored.version.stored_bytes)),
            None => {}
        }
    }
    arrays
}
