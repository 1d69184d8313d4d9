//! What a coordinator needs to know to send work to the nodes that have done it before.

use std::collections::BTreeMap;

use halocline_core::{NodeId, StageId, Stripe};
use serde::{Deserialize, Serialize};

/// Where the work of an earlier job with the same steps is. It is only a hint: a node reuses nothing
/// but what has the right cache key, and the vote on it is the same as ever.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Precedent {
    /// The version that the job was [placed with](crate::Submission::placed_with).
    pub source: Option<StageId>,
    /// By stage and shard, the nodes that have some of it.
    pub nodes: BTreeMap<u32, BTreeMap<u32, Vec<NodeId>>>,
    /// The stripes of its last stage.
    pub stripes: Vec<Stripe>,
}

impl Precedent {
    /// The nodes that have some of a stage's shard.
    pub fn nodes_of(&self, stage: u32, shard: u32) -> &[NodeId] {
        self.nodes.get(&stage).and_then(|shards| shards.get(&shard)).map_or(&[], Vec::as_slice)
    }
}
