//! Finding the shards of a job's inputs that no node can give or rebuild.
//!
//! Workers are told of these, and fail what needs them without asking anybody.

use std::collections::BTreeSet;

use futures::{StreamExt, future::join_all, stream};
use halocline_catalog::Located;
use halocline_core::{Peer, StageId, Stored, Stripe};

use super::arrays::Arrays;
use crate::{
    local::LocalNode,
    timeouts,
    wire::{Call, GetManifest, Kept, LostShards, Ping},
};

/// Shards that are asked for at once.
const AT_ONCE: usize = 32;

#[derive(Default)]
pub struct Losses {
    pub shards: LostShards,
    /// The nodes that had them.
    pub nodes: BTreeSet<Peer>,
}

impl Losses {
    /// It sends no message while the catalog's leader hears all but two of the arrays' nodes.
    pub async fn among(local: &LocalNode, arrays: &Arrays, wanted: &[Stored]) -> Self {
        let mut losses = Self::default();
        for &array in wanted {
            losses.add(local, array, arrays.get(array)).await;
        }
        losses
    }

    async fn add(&mut self, local: &LocalNode, array: Stored, kept: &Kept) {
        let (Kept { cells, layout, region, located }, catalog) = (kept, &local.catalog);
        if unheard(local, located).next().is_none() {
            return;
        }
        if matches!(array, Stored::Stage(_)) {
            let is_unmade = |shard: &u32| !located.manifests.contains_key(shard);
            let unmade = layout.shards(region).into_iter().filter(is_unmade);
            self.shards.extend(unmade.map(|shard| (array, shard)));
        }
        // A job may read only some of a stripe's places.
        let mut shards = BTreeSet::from_iter(located.stripes.iter().flat_map(Stripe::shards));
        let with_places;
        let mut all = located;
        if !shards.is_empty() {
            shards.extend(located.placement.shards());
            let Ok(found) = catalog.locate_recent(*cells, &Vec::from_iter(shards)).await else {
                return;
            };
            with_places = found;
            all = &with_places;
        }
        let (copies, missed) = (catalog.copies() as usize, Vec::from_iter(unheard(local, all)));
        if missed.len() < copies {
            return;
        }
        let answers = join_all(missed.iter().map(|node| answers(local, node, Ping {}))).await;
        let gone = missed.into_iter().zip(answers).filter(|(_, answers)| !answers);
        let gone = BTreeSet::from_iter(gone.map(|(node, _)| node.clone()));
        let mut doubtful = Vec::new();
        for shard in located.placement.shards().filter(|&shard| !Stripe::is_parity(shard)) {
            let places = all.stripe_of(shard).map_or(vec![shard], |it| it.shards().collect());
            let nodes = places.iter().flat_map(|&place| all.placement.replicas(place));
            let nodes = Vec::from_iter(nodes.filter(|node| gone.contains(node)));
            if nodes.len() >= copies {
                doubtful.push((shard, places, nodes));
            }
        }
        let places = BTreeSet::from_iter(doubtful.iter().flat_map(|it| &it.1).copied());
        let looks =
            Vec::from_iter(places.into_iter().map(|it| absent(local, *cells, all, it, &gone)));
        let absent: Vec<_> = stream::iter(looks).buffered(AT_ONCE).collect().await;
        let absent = BTreeSet::from_iter(absent.into_iter().flatten());
        for (shard, places, nodes) in doubtful {
            let spare = if places.len() > 1 { Stripe::PARITIES } else { 0 };
            let lacking = places.iter().filter(|place| absent.contains(place)).count();
            if absent.contains(&shard) && lacking > spare {
                self.shards.insert((array, shard));
                self.nodes.extend(nodes);
            }
        }
    }
}

fn unheard<'a>(local: &LocalNode, located: &'a Located) -> impl Iterator<Item = &'a Peer> {
    located.placement.nodes().iter().filter(|node| !local.catalog.hears(node.id))
}

/// Gives a shard's number, if none of its nodes has it. One that takes a dead node's place may have nothing.
async fn absent(
    local: &LocalNode,
    cells: StageId,
    located: &Located,
    index: u32,
    gone: &BTreeSet<Peer>,
) -> Option<u32> {
    let call = GetManifest { shard: cells.shard(index), hash: *located.manifests.get(&index)? };
    for node in located.placement.replicas(index) {
        if !gone.contains(&node) && answers(local, &node, call.clone()).await {
            return None;
        }
    }
    Some(index)
}

async fn answers(local: &LocalNode, node: &Peer, call: impl Call) -> bool {
    tokio::select! {
        biased;
        reply = local.peers.call(node, &call, None) => reply.is_ok(),
        () = local.peers.silence(node, timeouts::worker_silence(0)) => false,
    }
}
