//! The stripes that a run's shards were planned to form, and this node's part in each.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use halocline_core::{NodeId, Placement, Result};

use crate::{
    local::LocalNode,
    source::{Lockstep, ShardTurns, Sharers, Slot, Supply, Turns},
    wire::StripePlan,
};

/// The stretches that a keeper asks for at once. That is half of what its passes have room for, so a
/// shard that is behind can have more than its share.
const TAKES_A_SLOT: usize = 16;

/// Both maps are by member. A stripe that has dissolved is still listed.
pub struct Stripes {
    me: NodeId,
    plans: BTreeMap<u32, Arc<StripePlan>>,
    /// For those of which this node is the holder or a keeper.
    locksteps: BTreeMap<u32, Arc<Lockstep>>,
}

impl Stripes {
    pub fn new(local: &LocalNode, plans: &[StripePlan], sources: &Placement) -> Self {
        let mut stripes =
            Self { me: local.me().id, plans: BTreeMap::new(), locksteps: BTreeMap::new() };
        let slots = plans.iter().map(|plan| plan.slots).max().unwrap_or(0);
        let disk = Turns::new(local.workers().reads());
        let link = Turns::new(TAKES_A_SLOT * slots);
        for plan in plans.iter().cloned().map(Arc::new) {
            for (place, &index) in plan.stripe.members.iter().enumerate() {
                stripes.plans.insert(index, plan.clone());
                let (node, bytes) = (plan.nodes[place], plan.source_bytes[place]);
                let (holder, turns) = if node == local.me().id {
                    (Some(local.me().clone()), &disk)
                } else if plan.keepers().contains(&local.me().id) {
                    (sources.replicas(index).into_iter().find(|it| it.id == node), &link)
                } else {
                    continue;
                };
                let turns = ShardTurns::new(turns, bytes);
                let lockstep =
                    holder.map(|it| Lockstep::new(it, &plan.takers(place), plan.slots, turns));
                stripes.locksteps.extend(lockstep.map(|it| (index, it.into())));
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

    /// A shard's holder and keepers, if it is in a stripe.
    pub fn nodes_of(&self, shard: u32) -> Vec<NodeId> {
        let keepers = self.of(shard).into_iter().flat_map(StripePlan::keepers);
        keepers.copied().chain(self.holder(shard)).collect()
    }

    /// How many shards are in stripes, in the whole cluster.
    pub fn members(&self) -> usize {
        self.plans.len()
    }

    /// Prepares one of a shard's bricks. If its workers keep in step, it also [gets a slot](Lockstep::enter).
    pub async fn enter<T>(
        &self,
        shard: u32,
        preparing: impl Future<Output = Result<T>>,
    ) -> Result<(Option<Slot>, T)> {
        let Some(lockstep) = self.lockstep(shard) else { return Ok((None, preparing.await?)) };
        let (slot, prepared) = lockstep.enter(preparing).await;
        Ok((Some(slot), prepared?))
    }

    /// See [`Outlook::patience`](crate::wire::Outlook::patience).
    pub fn set_patience(&self, patience: Duration) {
        self.locksteps.values().for_each(|it| it.set_patience(patience));
    }

    /// None unless this node is the shard's holder.
    pub fn held(&self, shard: u32) -> Option<&Lockstep> {
        self.lockstep(shard).filter(|it| it.holder.id == self.me).map(AsRef::as_ref)
    }

    /// Those with whom this node reads a shard's source for its output. None unless it has a place.
    pub fn sharers(&self, shard: u32, supply: &Arc<Supply>) -> Option<Sharers> {
        Some(match self.lockstep(shard)? {
            lockstep if lockstep.has_company_for(self.me) => Sharers::in_step(supply, lockstep),
            _ => Sharers::new(supply, Vec::new()),
        })
    }

    fn lockstep(&self, shard: u32) -> Option<&Arc<Lockstep>> {
        self.locksteps.get(&shard)
    }
}
