//! Keeping the nodes that earlier jobs found slow out of new stripes, and letting them back.
//!
//! Such a node is put on *trial*: it makes a few striped shards besides their holders. Nothing waits
//! for that, but it shows the node's speed, and the commit then records a new pace.

use std::collections::{BTreeMap, BTreeSet};

use halocline_core::NodeId;
use tokio::time::timeout;

use super::{shards::ShardPlan, stripes::LEAST_NODES, tally::most_sick};
use crate::{local::LocalNode, timeouts};

/// Below this pace, a node would cost a stripe more than its absence does.
const SICK_PACE: u16 = 60;
/// A sound node finishes so many well before the stage ends, and one at a quarter of its speed cannot.
const SHARDS: usize = 3;

/// Those of some nodes that are to get no place. It is only a hint, so the catalog is not waited for.
pub async fn sick_among(local: &LocalNode, nodes: &[NodeId]) -> BTreeSet<NodeId> {
    let Ok(Ok(paces)) = timeout(timeouts::HEDGE_SILENCE, local.catalog.paces()).await else {
        return BTreeSet::new();
    };
    let paces = nodes.iter().filter_map(|node| Some((*paces.get(node)?, *node)));
    let sick = BTreeSet::from_iter(paces.filter(|&(pace, _)| pace < SICK_PACE));
    let most = most_sick(nodes.len()).min(nodes.len().saturating_sub(LEAST_NODES));
    sick.into_iter().take(most).map(|(_, node)| node).collect()
}

/// Makes each sick node a further voter on some shards whose source it has, unless it has work enough.
pub fn arrange(plans: &mut BTreeMap<u32, ShardPlan>, sick: &BTreeSet<NodeId>) {
    for &node in sick {
        let work = plans.values().filter(|plan| plan.voters.iter().any(|it| it.id == node)).count();
        let chances = plans.values_mut().filter_map(|plan| {
            let mut lenders = plan.loan.values().flat_map(|source| &source.lenders);
            let peer = lenders.find(|it| it.id == node && plan.sources.contains(it))?.clone();
            (!plan.stripe.as_ref()?.nodes.contains(&node)).then_some((plan, peer))
        });
        chances.take(SHARDS.saturating_sub(work)).for_each(|(plan, peer)| plan.voters.push(peer));
    }
}
