//! Who has each shard's source, who votes on the shard, and who is to keep it.

use std::collections::BTreeMap;

use halocline_core::{Op, Peer};
use halocline_store::Manifest;

use super::arrays::{Arrays, StageSetup};
use crate::wire::{Loan, ShardTask};

/// How one shard of a stage's output is to be made.
pub struct ShardPlan {
    /// Every node that may have its source. Unless it has heirs, it is best kept on the first of them.
    pub sources: Vec<Peer>,
    /// The nodes that are given `task` at the start.
    pub voters: Vec<Peer>,
    pub task: ShardTask,
    /// Where any node that is asked for a vote later finds the source.
    pub loan: Loan,
    /// The nodes that its source is moving to, if it is. If a shard always stayed where it was
    /// computed, no move would catch up with a client that writes each version on the last.
    pub heirs: Vec<Peer>,
}

/// Plans every shard. The members of its replica set are its voters, because a member has the
/// source on its disk, and the network is slower than disks and cores.
///
/// `uploaded` has the manifests of an upload, whose bricks are already on their replicas.
pub fn plan(
    StageSetup { spec, heirs, .. }: &StageSetup,
    arrays: &Arrays,
    copies: u32,
    uploaded: Option<&BTreeMap<u32, Manifest>>,
) -> BTreeMap<u32, ShardPlan> {
    let plan = |index: u32| {
        let task = match (&spec.stage.op, uploaded.and_then(|all| all.get(&index))) {
            (Op::Formula(_) | Op::Patch { .. }, _) => ShardTask::Compute,
            (_, Some(manifest)) => ShardTask::Gather(manifest.clone()),
            (_, None) => ShardTask::Generate,
        };
        let replicas = spec.placement.replica_set(index, copies);
        ShardPlan {
            sources: replicas.all().to_vec(),
            voters: replicas.members().to_vec(),
            task,
            loan: arrays.loan(spec, index),
            heirs: heirs.replicas(index),
        }
    };
    spec.layout.shards(&spec.stage.output).into_iter().map(|index| (index, plan(index))).collect()
}
