//! The stripes that a run's shards were planned to form, and this node's part in each.

use std::{collections::BTreeMap, sync::Arc};

use halocline_core::{NodeId, Placement, Result};
use halocline_platform::Account;

use crate::{
    local::LocalNode,
    source::{Feed, Holder, Lane, Pace, Relay, Turns},
    wire::{RunId, StripePlan},
};

/// The stretches that a keeper asks for at once. That is half of what its passes have room for, so a
/// shard that is behind can have more than its share.
const TAKES_A_LANE: usize = 16;

/// Both maps are by member. A stripe that has dissolved is still listed.
#[derive(Default)]
pub struct Stripes {
    plans: BTreeMap<u32, Arc<StripePlan>>,
    /// For those of which this node is the holder or a keeper.
    relays: BTreeMap<u32, Arc<Relay>>,
}

impl Stripes {
    pub fn new(
        local: &LocalNode,
        run: RunId,
        plans: &[StripePlan],
        sources: &Placement,
        bricks_a_node: u64,
        account: &Account,
    ) -> Self {
        let mut stripes = Self::default();
        let lanes = plans.iter().map(|plan| plan.lanes).max().unwrap_or(0);
        let disk = Turns::new(local.workers().reads());
        let link = Turns::new(TAKES_A_LANE * lanes);
        for plan in plans.iter().cloned().map(Arc::new) {
            for (place, &index) in plan.stripe.members.iter().enumerate() {
                stripes.plans.insert(index, plan.clone());
                let (node, bytes) = (plan.nodes[place], plan.source_bytes[place]);
                let holder = if node == local.me().id {
                    let pace = Pace::new(&disk, bytes);
                    let feed =
                        Feed::new(local, plan.keepers(), plan.lanes, pace, bricks_a_node, account);
                    Some(Holder::Here(feed.into()))
                } else if plan.keepers().contains(&local.me().id) {
                    let peer = sources.replicas(index).into_iter().find(|it| it.id == node);
                    peer.map(|peer| Holder::There { run, peer, pace: Pace::new(&link, bytes) })
                } else {
                    None
                };
                stripes.relays.extend(holder.map(|it| (index, Relay::new(it, plan.lanes).into())));
            }
        }
        stripes
    }

    pub fn of(&self, shard: u32) -> Option<&StripePlan> {
        self.plans.get(&shard).map(AsRef::as_ref)
    }

    pub fn holder(&self, shard: u32) -> Option<NodeId> {
        let plan = self.of(shard)?;
        Some(plan.nodes[plan.stripe.place_of(shard)?])
    }

    /// How many shards are in stripes, in the whole cluster.
    pub fn members(&self) -> usize {
        self.plans.len()
    }

    /// Prepares one of a shard's bricks. If the shard has a relay, it also [gets a lane](Relay::enter).
    pub async fn enter<T>(
        &self,
        shard: u32,
        preparing: impl Future<Output = Result<T>>,
    ) -> Result<(Option<Lane>, T)> {
        let Some(relay) = self.relay(shard) else { return Ok((None, preparing.await?)) };
        let (lane, prepared) = relay.enter(preparing).await;
        Ok((Some(lane), prepared?))
    }

    pub fn relay(&self, shard: u32) -> Option<&Arc<Relay>> {
        self.relays.get(&shard)
    }
}
