//! Deciding who computes each shard of a stage, which is a separate matter from who stores it.

use std::collections::{BTreeMap, BTreeSet};

use halocline_core::{NodeId, Op, Peer, ReplicaSet};
use halocline_store::Manifest;

use super::arrays::Arrays;
use crate::wire::{Loan, ShardTask, Spec};

/// How one shard of a stage's output is to be made.
pub struct ShardPlan {
    pub index: u32,
    /// The nodes that should store it.
    pub replicas: ReplicaSet,
    /// The nodes that are given the task at the start.
    pub makers: Vec<Peer>,
    /// The nodes that several others have failed to reach. They owe no vote if they are down or fail.
    pub cut_off: BTreeSet<NodeId>,
    pub task: ShardTask,
    /// For any other node whose vote is needed.
    pub loan: Loan,
}

/// Plans every shard. Each member of its replica set makes its own copy, because a member has the
/// source on its disk, and the network is slower than disks and cores.
///
/// `uploaded` has the manifests of an upload, whose bricks are already on their replicas.
pub fn plan(
    spec: &Spec,
    arrays: &Arrays,
    copies: u32,
    cut_off: &BTreeSet<NodeId>,
    uploaded: Option<&BTreeMap<u32, Manifest>>,
) -> Vec<ShardPlan> {
    let plan = |index: u32| {
        let task = match (&spec.stage.op, uploaded.and_then(|all| all.get(&index))) {
            (Op::Formula(_) | Op::Patch { .. }, _) => ShardTask::Compute,
            (_, Some(manifest)) => ShardTask::Gather(manifest.clone()),
            (_, None) => ShardTask::Generate,
        };
        let replicas = spec.placement.replica_set(index, copies);
        ShardPlan {
            index,
            makers: replicas.members().to_vec(),
            replicas,
            cut_off: cut_off.clone(),
            task,
            loan: arrays.loan(spec, index),
        }
    };
    spec.layout.shards(&spec.stage.output).into_iter().map(plan).collect()
}
