//! Sending work to the nodes that have done it before, since only they can link it.
//!
//! Those are usually the replicas of its source. They are not if the source has moved since a job
//! failed, and a keeper seldom is. So the catalog remembers them, as a job's [`Precedent`].

use std::collections::BTreeMap;

use halocline_catalog::{Member, Precedent, Racks, Submission};
use halocline_core::{NodeId, Peer, Stripe};

use super::{
    arrays::{Arrays, StageSetup},
    protection::Choice,
    roll::member,
};
use crate::{
    local::LocalNode,
    wire::{Descent, Report, RunId, Spec, TaskState},
};

/// Nodes, by shard.
type Workers = BTreeMap<u32, Vec<NodeId>>;

/// A stripe, with the node at each of its places.
pub type Placed = (Stripe, Vec<NodeId>, Descent);

/// What a job's precedent says of one stage.
pub struct Earlier<'a> {
    local: &'a LocalNode,
    precedent: &'a Precedent,
    stage: u32,
}

impl<'a> Earlier<'a> {
    /// None if the job reads another version, most of which is on other nodes. That is a new array
    /// under an old name, and the nodes would borrow it only to find nothing that they could reuse.
    pub fn of(
        local: &'a LocalNode,
        precedent: &'a Precedent,
        (job, stage): (&Submission, u32),
        spec: &Spec,
    ) -> Option<Self> {
        let (earlier, shards) = (Self { local, precedent, stage }, precedent.nodes.get(&stage)?);
        let planned = || shards.iter().filter(|it| !spec.placement.replicas(*it.0).is_empty());
        let near = planned().filter(|(shard, nodes)| any_votes(local, spec, **shard, nodes));
        let is_alike =
            precedent.source == job.placed_with() || 2 * near.count() >= planned().count();
        is_alike.then_some(earlier)
    }

    pub fn nodes_of(&self, shard: u32) -> &[NodeId] {
        self.precedent.nodes_of(self.stage, shard)
    }

    /// Gives each shard back to the nodes that have it, if none of them would vote on it.
    pub fn recall_workers(&self, setup: &mut StageSetup, arrays: &Arrays) {
        let (members, spec) = (self.local.catalog.members(), &setup.spec);
        let is_fit = |node: &NodeId| {
            member(&members, *node).is_some_and(Member::takes_data)
                && !spec.policy.suspects.contains_key(node)
        };
        let made = spec.placement.shards().filter(|&shard| !self.nodes_of(shard).is_empty());
        let fit = |shard| (shard, self.nodes_of(shard).iter().copied().filter(is_fit).collect());
        let workers = made.map(fit).collect();
        enlist(self.local, setup, arrays, workers);
    }

    /// Those of some nodes that are `fit` and have a shard, or all of them if none is.
    pub fn narrow(&self, shard: u32, fit: &[NodeId], nodes: &mut Vec<NodeId>) {
        let has_it = |node: &NodeId| self.nodes_of(shard).contains(node) && fit.contains(node);
        if nodes.iter().any(has_it) {
            nodes.retain(has_it);
        }
    }

    /// The earlier stripes that the `fit` nodes can make again, with the node at each place. A row can
    /// be reused only in a stripe that has the same members. So one that they cannot make stays as
    /// a remnant, if it has lost a holder, whose work is then only in the rows.
    pub fn stripes(&self, spec: &Spec, fit: &[NodeId], racks: &Racks) -> Vec<Placed> {
        let staying = self.local.catalog.members().iter().filter(|it| !it.draining).count();
        let mut newcomers = BTreeMap::new();
        let mut inherit = |stripe: &Stripe| {
            // A cluster that has shrunk must still have a node for repair to use.
            (stripe.shards().count() < staying).then_some(())?;
            let mut places = vec![None; stripe.shards().count()];
            let admits = |places: &[Option<NodeId>], node: &NodeId| {
                !places.contains(&Some(*node))
                    && !racks.crowds(*node, places.iter().flatten().copied())
            };
            for (place, shard) in stripe.shards().enumerate() {
                let mut nodes = self.nodes_of(shard).iter().copied();
                places[place] = nodes.find(|node| fit.contains(node) && admits(&places, node));
            }
            for (place, shard) in stripe.shards().enumerate() {
                if places[place].is_none() {
                    // A member with copies is not computed again for the sake of a place.
                    let copies = self.nodes_of(shard).iter().filter(|node| fit.contains(node));
                    (Stripe::is_parity(shard) || copies.count() == 0).then_some(())?;
                    let lacks_source = |node| !any_votes(self.local, spec, shard, &[node]);
                    let free = fit.iter().copied().filter(|node| admits(&places, node));
                    let node =
                        free.min_by_key(|it| (lacks_source(*it), newcomers.get(it).copied()))?;
                    *newcomers.entry(node).or_insert(0) += 1;
                    places[place] = Some(node);
                }
            }
            Some((stripe.clone(), places.into_iter().flatten().collect(), Descent::Inherited))
        };
        let with_nodes = |stripe| {
            inherit(stripe).or_else(|| {
                self.remnant(spec, stripe, fit).filter(|_| self.has_lost_holder(stripe, fit))
            })
        };
        self.stripes_of(spec).filter_map(with_nodes).collect()
    }

    /// The earlier stripes, as remnants. A job that chose copies may have slow links, so its replicas
    /// compute for themselves unless a holder is lost.
    pub fn remnants(&self, spec: &Spec, fit: &[NodeId], choice: &Choice) -> Vec<Placed> {
        let is_wanted =
            |it: &&Stripe| matches!(choice, Choice::Parity(..)) || self.has_lost_holder(it, fit);
        self.stripes_of(spec)
            .filter(is_wanted)
            .filter_map(|it| self.remnant(spec, it, fit))
            .collect()
    }

    fn has_lost_holder(&self, stripe: &Stripe, fit: &[NodeId]) -> bool {
        let mut holders = stripe.members.iter().filter_map(|&shard| self.nodes_of(shard).first());
        holders.any(|node| !fit.contains(node))
    }

    /// The earlier stripes all of whose members a stage makes.
    fn stripes_of(&self, spec: &Spec) -> impl Iterator<Item = &Stripe> {
        let shards = spec.layout.shards(&spec.stage.output);
        let is_made = move |it: &&Stripe| it.members.iter().all(|index| shards.contains(index));
        self.precedent.stripes.iter().filter(is_made)
    }

    /// Only the earlier keepers are of use to a remnant, and a node may hold several of its members.
    fn remnant(&self, spec: &Spec, stripe: &Stripe, fit: &[NodeId]) -> Option<Placed> {
        let keepers = stripe.parities().map(|shard| self.nodes_of(shard).first().copied());
        let keepers =
            keepers.into_iter().collect::<Option<Vec<_>>>().filter(|it| it[0] != it[1])?;
        let holder = |&shard: &u32| {
            let sources = spec.placement.replicas(shard).into_iter().map(|peer| peer.id);
            let mut nodes =
                self.nodes_of(shard).iter().copied().chain(sources).chain(fit.iter().copied());
            nodes.find(|node| fit.contains(node) && !keepers.contains(node))
        };
        let holders = stripe.members.iter().map(holder).collect::<Option<Vec<_>>>()?;
        Some((stripe.clone(), [holders, keepers].concat(), Descent::Remnant))
    }
}

/// Whether any of these nodes is among the replicas that would vote on a shard.
fn any_votes(local: &LocalNode, spec: &Spec, shard: u32, nodes: &[NodeId]) -> bool {
    local.replicas(&spec.placement, shard).members().iter().any(|it| nodes.contains(&it.id))
}

/// Lends each of the stripes' holders its source, if it lacks that.
pub fn enlist_holders(local: &LocalNode, setup: &mut StageSetup, arrays: &Arrays) {
    let plans = setup.spec.stripes.iter();
    let holders = plans.flat_map(|plan| plan.stripe.members.iter().zip(plan.holders()));
    let holders = holders.map(|(&shard, &holder)| (shard, vec![holder])).collect();
    enlist(local, setup, arrays, holders);
}

/// Puts nodes first among a shard's replicas, and lends them its source, unless one of them votes already.
fn enlist(local: &LocalNode, setup: &mut StageSetup, arrays: &Arrays, mut workers: Workers) {
    let (StageSetup { spec, manifests, .. }, members) = (setup, local.catalog.members());
    workers.retain(|&shard, nodes| !any_votes(local, spec, shard, nodes));
    for (&shard, nodes) in &workers {
        for (array, source) in arrays.loan(spec, shard) {
            for &node in nodes {
                manifests.entry(node).or_default().insert((array, shard), source.clone());
            }
        }
    }
    let replicas = |shard| {
        let first = workers.get(&shard).map_or(&[][..], Vec::as_slice);
        let mut others = spec.placement.replicas(shard);
        others.retain(|Peer { id, .. }| !first.contains(id));
        let first = first.iter().filter_map(|&node| Some(member(&members, node)?.peer.clone()));
        (shard, first.chain(others))
    };
    spec.placement = spec.placement.shards().map(replicas).collect();
}

/// Notes the stripes that a stage is about to make.
pub fn note_stripes(precedent: &mut Precedent, stage: u32, Spec { stripes, .. }: &Spec) {
    precedent.stripes = stripes.iter().map(|plan| plan.stripe.clone()).collect();
    let places = stripes.iter().flat_map(|plan| plan.stripe.shards().zip(&plan.nodes));
    precedent.nodes.entry(stage).or_default().extend(places.map(|(shard, &it)| (shard, vec![it])));
}

/// Notes the nodes that have finished any brick of each shard, and says whether there are any.
pub fn note_work(
    precedent: &mut Precedent,
    job: &Submission,
    reports: &BTreeMap<(RunId, NodeId), Report>,
) -> bool {
    let mut bricks = BTreeMap::new();
    let found = workers(reports, |stage, shard| {
        let index = stage as usize;
        let deal = || job.layout_of(index).deal(&job.program.stages[index].output);
        bricks.entry(index).or_insert_with(deal).get(&shard).map_or(0, |all| all.len())
    });
    let has_work = !found.is_empty();
    for (stage, shards) in found {
        precedent.nodes.entry(stage).or_default().extend(shards);
    }
    has_work
}

/// Those nodes, by stage. The one that got furthest with a shard is first, and so becomes its holder.
fn workers(
    reports: &BTreeMap<(RunId, NodeId), Report>,
    mut bricks_in: impl FnMut(u32, u32) -> usize,
) -> BTreeMap<u32, Workers> {
    let mut tasks = Vec::new();
    for ((RunId { stage, .. }, node), report) in reports {
        for (&shard, (_, state)) in &report.tasks {
            let left = match state {
                TaskState::Sealed(_) => Some(0),
                TaskState::Failed { unfinished, .. } if !unfinished.is_empty() => {
                    Some(unfinished.len()).filter(|&left| left < bricks_in(stage.index, shard))
                }
                _ => None,
            };
            tasks.extend(left.map(|left| (left, stage.index, shard, node)));
        }
    }
    tasks.sort_unstable();
    let mut found = BTreeMap::<u32, Workers>::new();
    for (_, stage, shard, node) in tasks {
        let nodes = found.entry(stage).or_default().entry(shard).or_default();
        nodes.extend((!nodes.contains(node)).then_some(node));
    }
    found
}

#[cfg(test)]
mod tests {
    use halocline_core::{BrickId, JobId, StageId, error};

    use super::*;

    #[test]
    fn the_node_that_got_furthest_with_a_shard_comes_first() {
        let run = RunId { stage: StageId { job: JobId(1), index: 0 }, attempt: 0, variant: 0 };
        let report = |(node, left)| {
            let unfinished = vec![BrickId(0); left];
            let state = TaskState::Failed { error: error!(Unavailable, "lost"), unfinished };
            let tasks = [(7, (Default::default(), state))].into();
            ((run, NodeId(node)), Report { tasks, ..Report::default() })
        };
        let reports = [(1, 3), (2, 1), (3, 4), (4, 2)].map(report).into();
        assert_eq!(workers(&reports, |_, _| 4)[&0][&7], [2, 4, 1].map(NodeId));
    }
}
