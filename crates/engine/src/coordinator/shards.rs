//! Who has each shard's source, who votes on the shard, and who is to keep it.

use std::{collections::BTreeMap, sync::Arc};

use halocline_core::{NodeId, Op, Peer};
use halocline_store::Manifest;

use super::{
    arrays::{Arrays, StageSetup},
    precedent::Earlier,
};
use crate::wire::{Loan, ShardTask, StripePlan};

/// How one shard of a stage's output is to be made.
pub struct ShardPlan {
    /// Every node that may have its source. Unless it has heirs, it is best kept on the first of them.
    pub sources: Vec<Peer>,
    /// The nodes that are given `task` at the start.
    pub workers: Vec<Peer>,
    pub task: ShardTask,
    /// Where any node that is asked for a vote later finds the source.
    pub loan: Loan,
    /// The room that a cell of its source takes on disk, as a multiple of that in the average shard.
    pub density: f64,
    /// The nodes that its source is moving to, if it is. If a shard always stayed where it was
    /// computed, no move would catch up with a client that writes each version on the last.
    pub heirs: Vec<Peer>,
    /// The stripe that it is in, until that dissolves. Its holder is then the first of the `workers`,
    /// and the stripe's keepers give the other votes.
    pub stripe: Option<Arc<StripePlan>>,
    /// If it is in a stripe, the nodes that have it from an earlier job. They are the first to
    /// take over from its holder.
    pub kept_on: Vec<NodeId>,
}

/// Plans every shard. The members of its replica set are its workers, because a member has the
/// source on its disk, and the network is slower than disks and cores.
///
/// `uploaded` has the manifests of an upload, whose bricks are already on their replicas.
pub fn plan(
    StageSetup { spec, heirs, .. }: &StageSetup,
    arrays: &Arrays,
    copies: u32,
    uploaded: Option<&BTreeMap<u32, Manifest>>,
    earlier: Option<&Earlier>,
) -> BTreeMap<u32, ShardPlan> {
    let mut stripes = BTreeMap::new();
    for plan in spec.stripes.iter().cloned().map(Arc::new) {
        let places = plan.holders().iter().map(|&holder| (plan.clone(), holder));
        stripes.extend(plan.stripe.members.iter().copied().zip(places));
    }
    let densities = arrays.densities(spec);
    let plan = |index: u32| {
        let (stripe, holder) = stripes.get(&index).cloned().unzip();
        let is_worker = |node: &&Peer| holder.is_none_or(|holder| node.id == holder);
        let task = match (&spec.stage.op, uploaded.and_then(|all| all.get(&index))) {
            (Op::Formula(_) | Op::Patch { .. }, _) => ShardTask::Compute,
            (_, Some(manifest)) => ShardTask::Gather(manifest.clone()),
            (_, None) => ShardTask::Generate,
        };
        let replicas = spec.placement.replica_set(index, copies);
        let earlier = earlier.filter(|_| stripe.is_some());
        ShardPlan {
            kept_on: earlier.map(|it| it.nodes_of(index).to_vec()).unwrap_or_default(),
            sources: replicas.all().to_vec(),
            workers: replicas.members().iter().filter(is_worker).cloned().collect(),
            task,
            loan: arrays.loan(spec, index),
            density: densities.get(&index).copied().unwrap_or(1.0),
            // An inherited stripe stays on its nodes, wherever its source is going.
            heirs: if stripe.is_some() { Vec::new() } else { heirs.replicas(index) },
            stripe,
        }
    };
    spec.layout.shards(&spec.stage.output).into_iter().map(|index| (index, plan(index))).collect()
}
