//! Choosing an output's stripes: who holds each shard, which shards go together, and who keeps them.
//!
//! A holder reads and writes its shards, and sends their source twice. A keeper receives all the
//! source of its stripe. A job waits for its busiest disk or link, so both are evened out in bytes.

mod gather;

use std::{array, cmp::Reverse, collections::BTreeSet};

use halocline_catalog::{Precedent, Racks};
use halocline_core::{NodeId, Stripe};

use super::{
    arrays::{Arrays, StageSetup},
    holders,
    precedent::{Earlier, Placed},
    protection::{Choice, Feed},
};
use crate::{
    local::LocalNode,
    timeouts,
    wire::{Descent, Spec, StripePlan},
};

/// More would save little disk, and make repair slower still.
const USUAL_MEMBERS: usize = 8;
/// A stripe may be this wide or this narrow, if that evens out the keepers' work.
const MOST_MEMBERS: usize = 10;
const FEW_MEMBERS: usize = 4;
/// The nodes outside a stripe, which can take over from two that are lost.
const SPARES: usize = 2;
/// The narrowest stripe has two members.
pub const LEAST_NODES: usize = 2 + Stripe::PARITIES + SPARES;
/// A node works on about twelve shards at once, and so keeps this many cores busy with one brick of each.
const CORES_A_SLOT: usize = 8;
/// How often every pair of stripes is evened out.
const SWEEPS: usize = 8;
/// About one deal in forty leaves some node a stripe too many to keep, so the best of these is taken.
const DEALS: usize = 4;

/// A shard that may go into a stripe.
#[derive(Clone)]
struct Candidate {
    index: u32,
    /// The size of its source.
    bytes: u64,
    /// The nodes that have its source. The first is to hold it.
    nodes: Vec<NodeId>,
}

impl Candidate {
    fn holder(&self) -> NodeId {
        self.nodes[0]
    }

    fn held_by(mut self, holder: NodeId) -> Self {
        self.nodes.sort_by_key(|&node| node != holder);
        self
    }
}

/// A stripe that is being put together.
#[derive(Clone, Default)]
struct Draft {
    members: Vec<Candidate>,
    keepers: Vec<NodeId>,
}

impl Draft {
    fn nodes(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.members.iter().map(Candidate::holder).chain(self.keepers.iter().copied())
    }

    fn bytes(&self) -> u64 {
        self.members.iter().map(|member| member.bytes).sum()
    }

    /// Whether a node may join, once any that is `leaving` has left.
    fn admits(&self, node: NodeId, leaving: Option<NodeId>, racks: &Racks) -> bool {
        let staying = self.nodes().filter(|&other| Some(other) != leaving);
        staying.clone().all(|other| other != node) && !racks.crowds(node, staying)
    }
}

/// Those of a stage's workers that can take data.
fn fit_workers(local: &LocalNode, spec: &Spec) -> Vec<NodeId> {
    let workers = BTreeSet::from_iter(spec.placement.nodes().iter().map(|peer| peer.id));
    fit_nodes(local, spec).into_iter().filter(|node| workers.contains(node)).collect()
}

/// The stripes of a stage that is about to start. The new ones are on those of its [`fit_workers`].
pub fn of_stage(
    local: &LocalNode,
    StageSetup { spec, heirs, .. }: &StageSetup,
    arrays: &Arrays,
    earlier: Option<&Earlier>,
    feed: Feed,
) -> Vec<StripePlan> {
    let (members, copies) = (local.catalog.members(), local.catalog.copies());
    let (fit, nodes) = (fit_nodes(local, spec), fit_workers(local, spec));
    // A stage that gathers all its cells has no shards of a source to be weighed by.
    let cells = spec.reads.is_empty().then(|| spec.layout.cells_by_shard(&spec.stage.output));
    let candidate = |index| {
        let replicas = spec.placement.replica_set(index, copies);
        let mut nodes = Vec::from_iter(replicas.members().iter().map(|it| it.id));
        earlier.iter().for_each(|earlier| earlier.narrow(index, &fit, &mut nodes));
        // Two workers of a striped source only borrow it, and would have nothing to supply.
        let most = nodes.iter().map(|&node| arrays.bytes_on(spec, index, node)).max();
        nodes.retain(|&node| Some(arrays.bytes_on(spec, index, node)) == most);
        let bytes = cells.as_ref().map_or_else(|| arrays.bytes_read(spec, index), |it| it[&index]);
        Candidate { index, bytes: bytes.max(1), nodes }
    };
    let shards = spec.layout.shards(&spec.stage.output).into_iter();
    let shards = shards.filter(|&index| heirs.replicas(index).is_empty()).map(candidate);
    let racks = Racks::for_members(&members, copies as usize).for_stripes();
    let (mut shards, mut stripes) = (Vec::from_iter(shards), Vec::new());
    if let Some(earlier) = earlier {
        stripes = earlier.stripes(spec, &fit, &racks);
        let taken = BTreeSet::from_iter(stripes.iter().flat_map(|(stripe, ..)| &stripe.members));
        shards.retain(|shard| !taken.contains(&shard.index));
    }
    let new = plan(shards, &nodes, &racks, spec.layout.shard_count(), feed);
    stripes.extend(new.into_iter().map(|(stripe, nodes)| (stripe, nodes, Descent::New)));
    describe(local, spec, arrays, stripes, feed)
}

/// The same for a stage that makes only copies.
pub fn remnants(
    local: &LocalNode,
    spec: &Spec,
    arrays: &Arrays,
    earlier: &Earlier,
    choice: &Choice,
) -> Vec<StripePlan> {
    describe(
        local,
        spec,
        arrays,
        earlier.remnants(spec, &fit_nodes(local, spec), choice),
        Feed::Holders,
    )
}

/// The stripes that a job's first coordinator planned for a stage, as the job's `own` precedent has them.
pub fn resumed(
    local: &LocalNode,
    spec: &Spec,
    arrays: &Arrays,
    stage: u32,
    [own, earlier]: [&Precedent; 2],
) -> Option<Vec<StripePlan>> {
    let node = |shard| <[NodeId; 1]>::try_from(own.nodes_of(stage, shard)).ok().map(|[it]| it);
    let with_nodes = |stripe: &Stripe| {
        let nodes = stripe.shards().map(node).collect::<Option<Vec<_>>>()?;
        let descent = if BTreeSet::from_iter(&nodes).len() < nodes.len() {
            Descent::Remnant
        } else if earlier.stripes.iter().any(|it| it.members == stripe.members) {
            Descent::Inherited
        } else {
            Descent::New
        };
        Some((stripe.clone(), nodes, descent))
    };
    let stripes = own.stripes.iter().map(with_nodes).collect::<Option<Vec<_>>>()?;
    (!stripes.is_empty()).then(|| describe(local, spec, arrays, stripes, Feed::Holders))
}

/// The nodes that may have places. Groups take them in turn, so each gets its part of every rack.
fn fit_nodes(local: &LocalNode, spec: &Spec) -> Vec<NodeId> {
    let members = local.catalog.members();
    let mut fit = Vec::from_iter(members.iter().filter(|it| {
        it.takes_data()
            && !spec.policy.suspects.contains_key(&it.peer.id)
            && !local.peers.is_silent(&it.peer, timeouts::HEDGE_SILENCE)
    }));
    fit.sort_by_key(|it| (&it.rack, it.peer.id));
    fit.iter().map(|it| it.peer.id).collect()
}

/// Numbers the stripes, and adds what their workers must know.
fn describe(
    local: &LocalNode,
    spec: &Spec,
    arrays: &Arrays,
    stripes: Vec<Placed>,
    feed: Feed,
) -> Vec<StripePlan> {
    let slots = local.workers().cores().div_ceil(CORES_A_SLOT);
    let finish = |(number, (stripe, nodes, descent)): (u32, Placed)| {
        let source_bytes = stripe.members.iter().map(|&it| arrays.bytes_read(spec, it)).collect();
        let reads_own = |&shard: &u32| {
            let has_all =
                |node| arrays.bytes_on(spec, shard, node) == arrays.bytes_read(spec, shard);
            array::from_fn(|at| feed == Feed::OwnDisks && has_all(nodes[stripe.members.len() + at]))
        };
        let reads_own = stripe.members.iter().map(reads_own).collect();
        let stripe = Stripe { number, ..stripe };
        StripePlan { stripe, nodes, source_bytes, reads_own, slots, descent }
    };
    (0..).zip(stripes).map(finish).collect()
}

/// Stripes stay within groups of nodes, so that three losses seldom meet in one.
fn groups(nodes: usize) -> usize {
    (nodes / (USUAL_MEMBERS + Stripe::PARITIES + SPARES)).max(1)
}

/// About how many copies of an output its stripes take on so many nodes, with their padding.
pub fn copies_written(nodes: usize) -> f64 {
    let members = nodes.saturating_sub(Stripe::PARITIES + SPARES).clamp(1, USUAL_MEMBERS);
    1.2 + Stripe::PARITIES as f64 / members as f64
}

/// About how many of a source's copies are sent to keepers that read all that they have themselves.
/// A shard's other replicas are seldom in its holder's group, unless there is only one.
pub fn sources_lacked(nodes: usize) -> f64 {
    if groups(nodes) == 1 { 1.0 } else { 2.0 }
}

/// Each stripe, with the node at each of its places. A shard that fits in none is left out.
fn plan(
    mut shards: Vec<Candidate>,
    nodes: &[NodeId],
    racks: &Racks,
    period: u32,
    feed: Feed,
) -> Vec<(Stripe, Vec<NodeId>)> {
    shards.iter_mut().for_each(|shard| shard.nodes.retain(|node| nodes.contains(node)));
    shards.retain(|shard| !shard.nodes.is_empty());
    shards.sort_by_key(|shard| Reverse(shard.bytes));
    let holders = holders::choose(shards.iter().map(|shard| (shard.bytes, &shard.nodes[..])));
    let shards =
        Vec::from_iter(shards.into_iter().zip(holders).map(|(it, holder)| it.held_by(holder)));
    let groups = groups(nodes.len());
    let drafts = (0..groups).flat_map(|group| {
        let pairs = nodes.chunks(Stripe::PARITIES).skip(group).step_by(groups);
        let mut group = Vec::from_iter(pairs.flatten().copied());
        let deals = (0..DEALS.min(group.len())).map(|_| {
            let mut drafts = deal(&shards, &group, nodes.len().saturating_sub(SPARES), racks);
            even_out(&mut drafts, racks);
            choose_keepers(&mut drafts, &group, racks);
            group.rotate_left(1);
            let kept = |node| drafts.iter().filter(|it| it.keepers.contains(node)).count();
            (group.iter().map(kept).max(), drafts)
        });
        let (_, mut drafts) = deals.min_by_key(|&(most_kept, _)| most_kept).unwrap_or_default();
        drafts.retain(|draft| draft.keepers.len() == Stripe::PARITIES);
        if feed == Feed::OwnDisks && groups == 1 {
            gather::gather(&mut drafts, &group, racks);
        }
        drafts
    });
    let finish = |(number, mut draft): (u32, Draft)| {
        draft.members.sort_by_key(|member| member.index);
        let members = draft.members.iter().map(|member| member.index).collect();
        (Stripe { number, members, period }, draft.nodes().collect())
    };
    (0..).zip(drafts).map(finish).collect()
}

/// Deals the shards that a group holds into stripes, of which its nodes can keep equally many.
fn deal(shards: &[Candidate], group: &[NodeId], most_places: usize, racks: &Racks) -> Vec<Draft> {
    let mut apart = group.to_vec();
    racks.thin(&mut apart);
    let places = apart.len().min(most_places);
    let width = places.saturating_sub(Stripe::PARITIES).clamp(1, MOST_MEMBERS);
    let held = |node: NodeId| shards.iter().filter(move |shard| shard.holder() == node);
    let counts = || group.iter().map(|&node| held(node).count());
    let total: usize = counts().sum();
    let fewest = total.div_ceil(width);
    let kept_by_each = (Stripe::PARITIES * fewest).div_ceil(group.len().max(1));
    let most = kept_by_each * group.len() / Stripe::PARITIES;
    let count = counts().fold(total / FEW_MEMBERS, usize::max).clamp(fewest, most);
    let mut drafts = vec![Draft::default(); count];
    // A node that had a shard in every stripe could keep none.
    for shard in group.iter().flat_map(|&node| held(node).take(most.saturating_sub(kept_by_each))) {
        let has_room =
            |it: &&mut Draft| it.members.len() < width && it.admits(shard.holder(), None, racks);
        let emptiest = drafts.iter_mut().filter(has_room).min_by_key(|it| it.members.len());
        emptiest.into_iter().for_each(|draft| draft.members.push(shard.clone()));
    }
    // A stripe of one would take as much room as three copies.
    drafts.retain(|draft| draft.members.len() > 1);
    drafts
}

/// Swaps members between stripes, wherever that brings their sizes closer.
fn even_out(drafts: &mut [Draft], racks: &Racks) {
    let count = drafts.len();
    for pair in (0..count * count).cycle().take(SWEEPS * count * count) {
        let Ok([large, small]) = drafts.get_disjoint_mut([pair / count, pair % count]) else {
            continue;
        };
        let gap = large.bytes().saturating_sub(small.bytes());
        let swaps =
            (0..large.members.len()).flat_map(|a| (0..small.members.len()).map(move |b| (a, b)));
        let useful = swaps.filter_map(|(a, b)| {
            let (out, back) = (&large.members[a], &small.members[b]);
            let left = gap.abs_diff(2 * out.bytes.checked_sub(back.bytes)?);
            let is_allowed = || {
                small.admits(out.holder(), Some(back.holder()), racks)
                    && large.admits(back.holder(), Some(out.holder()), racks)
            };
            (left < gap && is_allowed()).then_some((left, a, b))
        });
        if let Some((_, a, b)) = useful.min() {
            std::mem::swap(&mut large.members[a], &mut small.members[b]);
        }
    }
}

/// Gives each stripe its keepers, so that the busiest keeps as few as may be.
fn choose_keepers(drafts: &mut [Draft], group: &[NodeId], racks: &Racks) {
    let count = drafts.len();
    for at in (0..count).cycle().take(Stripe::PARITIES * count) {
        (1..=count).any(|most| add_keeper(drafts, at, most, &mut group.to_vec(), racks));
    }
}

/// Finds a stripe one more keeper among the `untried` nodes. One that has the `most` stripes already
/// will do if one of those can find another keeper.
fn add_keeper(
    drafts: &mut [Draft],
    at: usize,
    most: usize,
    untried: &mut Vec<NodeId>,
    racks: &Racks,
) -> bool {
    while let Some(next) = untried.iter().position(|&node| drafts[at].admits(node, None, racks)) {
        let node = untried.remove(next);
        let kept =
            Vec::from_iter((0..drafts.len()).filter(|&it| drafts[it].keepers.contains(&node)));
        drafts[at].keepers.push(node);
        if kept.len() < most {
            return true;
        }
        for other in kept {
            drafts[other].keepers.retain(|&keeper| keeper != node);
            if add_keeper(drafts, other, most, untried, racks) {
                return true;
            }
            drafts[other].keepers.push(node);
        }
        drafts[at].keepers.retain(|&keeper| keeper != node);
    }
    false
}

#[cfg(test)]
mod tests {
    use halocline_core::Digest;

    use super::*;

    /// Four shards for each node, which differ in size by up to two and a half times.
    fn shards(nodes: u64, seed: u64) -> Vec<Candidate> {
        let shard = |index: u64| Candidate {
            index: index as u32,
            bytes: 200 + Digest::of_value(&(seed, index)).number() as u64 % 300,
            nodes: [0, 1 + index / nodes % 2, 3 + index / nodes / 2]
                .map(|distance| NodeId((index + distance) % nodes))
                .into(),
        };
        (0..4 * nodes).map(shard).collect()
    }

    #[test]
    fn places_are_on_different_nodes_and_at_most_two_in_a_rack() {
        let clusters = [(5, 0), (6, 0), (7, 0), (12, 0), (12, 3), (18, 6), (30, 10), (100, 0)];
        let cases = clusters.into_iter().flat_map(|it| [(it, Feed::Holders), (it, Feed::OwnDisks)]);
        for ((count, rack_count), feed) in cases {
            let nodes = Vec::from_iter((0..count).map(NodeId));
            let rack = |node: NodeId| node.0.checked_rem(rack_count).map(|it| it.to_string());
            let names = Vec::from_iter(nodes.iter().map(|&node| (node, rack(node))));
            let racks = Racks::for_replicas(names.iter().map(|it| (it.0, it.1.as_deref())), 3);
            let (shards, mut striped) = (shards(count, 0), BTreeSet::new());
            for (stripe, places) in plan(shards.clone(), &nodes, &racks.for_stripes(), 1, feed) {
                assert_eq!(BTreeSet::from_iter(&places).len(), stripe.shards().count());
                assert!(places.len() + SPARES <= nodes.len());
                for name in places.iter().filter_map(|&node| rack(node)) {
                    assert!(
                        places.iter().filter(|&&it| rack(it) == Some(name.clone())).count() <= 2
                    );
                }
                for (&index, holder) in stripe.members.iter().zip(&places) {
                    assert!(striped.insert(index) && shards[index as usize].nodes.contains(holder));
                }
            }
            let least = if count < 6 { 0 } else { shards.len() * 9 / 10 };
            assert!(striped.len() >= least, "{} on {count} nodes", striped.len());
        }
    }

    #[test]
    fn twelve_nodes_hold_and_keep_about_the_same() {
        let nodes = Vec::from_iter((0..12).map(NodeId));
        for shards in (0..20).map(|seed| shards(12, seed)) {
            let (mut held, mut kept) = ([0; 12], [0; 12]);
            for (stripe, places) in
                plan(shards.clone(), &nodes, &Racks::default(), 1, Feed::Holders)
            {
                for (&index, holder) in stripe.members.iter().zip(&places) {
                    let bytes = shards[index as usize].bytes;
                    held[holder.0 as usize] += bytes;
                    places[8..].iter().for_each(|keeper| kept[keeper.0 as usize] += bytes);
                }
            }
            let fair = shards.iter().map(|shard| shard.bytes).sum::<u64>() / 12;
            assert!(held.iter().all(|&bytes| bytes < fair * 106 / 100), "{held:?}");
            assert!(kept.iter().all(|&bytes| bytes < 2 * fair * 102 / 100), "{kept:?}");
        }
    }

    #[test]
    fn keepers_that_read_their_own_disks_have_most_of_the_source() {
        for count in [6, 9, 12, 16] {
            let (nodes, shards) = (Vec::from_iter((0..count).map(NodeId)), shards(count, count));
            let (mut held, mut lacked) = (vec![0; nodes.len()], 0);
            for (stripe, places) in
                plan(shards.clone(), &nodes, &Racks::default(), 1, Feed::OwnDisks)
            {
                for (&index, holder) in stripe.members.iter().zip(&places) {
                    let Candidate { bytes, nodes, .. } = &shards[index as usize];
                    let keepers = places[stripe.members.len()..].iter();
                    lacked += bytes * keepers.filter(|it| !nodes.contains(it)).count() as u64;
                    held[holder.0 as usize] += bytes;
                }
            }
            let all = shards.iter().map(|shard| shard.bytes).sum::<u64>();
            assert!(
                lacked as f64 <= sources_lacked(nodes.len()) * all as f64,
                "{count}: {lacked} of {all}"
            );
            assert!(held.iter().all(|&bytes| bytes < all / count * 14 / 10), "{held:?}");
        }
    }

    #[test]
    fn no_keeper_has_much_more_than_its_share_on_any_number_of_nodes() {
        for count in (6..40).chain([100, 301, 1000]) {
            let (nodes, shards) = (Vec::from_iter((0..count).map(NodeId)), shards(count, count));
            let mut kept = vec![0; nodes.len()];
            for (stripe, places) in
                plan(shards.clone(), &nodes, &Racks::default(), 1, Feed::Holders)
            {
                let bytes: u64 = stripe.members.iter().map(|&it| shards[it as usize].bytes).sum();
                places[stripe.members.len()..].iter().for_each(|it| kept[it.0 as usize] += bytes);
            }
            let fair = 2 * shards.iter().map(|shard| shard.bytes).sum::<u64>() / count;
            assert!(kept.iter().sum::<u64>() > fair * count * 95 / 100, "{count}: {kept:?}");
            assert!(kept.iter().all(|&bytes| bytes < fair * 115 / 100), "{count}: {kept:?}");
        }
    }
}
