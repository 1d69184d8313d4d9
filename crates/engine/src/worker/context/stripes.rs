//! The stripes that a run's shards were planned to form, and this node's part in each.

use std::{collections::BTreeMap, sync::Arc};

use halocline_core::Placement;
use halocline_platform::Account;

use crate::{
    local::LocalNode,
    source::{Feed, Relay},
    wire::{RunId, StripePlan},
};

/// Both maps are by member. A stripe that has dissolved is still listed.
#[derive(Default)]
pub struct Stripes {
    plans: BTreeMap<u32, Arc<StripePlan>>,
    /// For those of which this node is the holder or a keeper.
    relays: BTreeMap<u32, Relay>,
}

impl Stripes {
    pub fn new(
        local: &LocalNode,
        run: RunId,
        plans: &[StripePlan],
        sources: &Placement,
        account: &Account,
    ) -> Self {
        let mut stripes = Self::default();
        for plan in plans.iter().cloned().map(Arc::new) {
            for (&index, &holder) in plan.stripe.members.iter().zip(&plan.nodes) {
                stripes.plans.insert(index, plan.clone());
                let relay = if holder == local.me().id {
                    Some(Relay::Here(Feed::new(local, plan.keepers(), plan.lanes, account).into()))
                } else if plan.keepers().contains(&local.me().id) {
                    let holder = sources.replicas(index).into_iter().find(|it| it.id == holder);
                    holder.map(|holder| Relay::There { run, holder })
                } else {
                    None
                };
                stripes.relays.extend(relay.map(|relay| (index, relay)));
            }
        }
        stripes
    }

    pub fn of(&self, shard: u32) -> Option<&StripePlan> {
        self.plans.get(&shard).map(AsRef::as_ref)
    }

    pub fn relay(&self, shard: u32) -> Option<&Relay> {
        self.relays.get(&shard)
    }
}
