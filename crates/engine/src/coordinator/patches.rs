//! Dealing an array so that each node has a few compact *patches* of its map, and needs few halos.
//!
//! Shards are put in a line that winds through the map in bands. A *chain* is all the nodes in a
//! circle, and each three in a row take a piece of that line. A node is in three such groups, so its
//! three pieces join up. `journal/patches.md` weighs this against repair and the nodes' evenness.

use std::collections::BTreeMap;

use halocline_catalog::Racks;
use halocline_core::{Digest, Layout, Region};

use super::ring;

/// A chain puts a node in three groups, which are the units of repair. So an array has at least so
/// many chains, and one for each so many of its bytes on a node.
const LEAST_CHAINS: u64 = 2;
const CHAIN_BYTES: u64 = 8 << 30;
/// Arrays take their chains from so many, so that groups stay few.
const CHAINS: u64 = 12;
/// Unless its land is known, a node needs so many separate patches of the map to get a fair share of it.
const BLIND_PATCHES: u64 = 24;
/// A patch of fewer shards spares too few halos.
const LEAST_PATCH: f64 = 3.0;

/// How one array is laid along chains.
pub struct Patches {
    chains: u64,
    /// Its shards, in the order in which they are laid.
    line: Vec<u32>,
}

impl Patches {
    /// None if its patches would be too small. It has so many `bytes`, and its shards may be `weighed`.
    pub fn plan(
        (layout, region): (&Layout, &Region),
        bytes: u64,
        (nodes, copies): (usize, usize),
        is_weighed: bool,
    ) -> Option<Self> {
        let for_repair = (bytes / nodes as u64).div_ceil(CHAIN_BYTES).clamp(LEAST_CHAINS, CHAINS);
        let for_land = BLIND_PATCHES.div_ceil(layout.columns_in_a_shard(region));
        let chains = if is_weighed { for_repair } else { for_repair.max(for_land) };
        let shards = u64::from(layout.shard_count());
        let patch = (shards * copies as u64) as f64 / (chains * nodes as u64) as f64;
        (patch >= LEAST_PATCH && chains <= CHAINS && nodes > copies)
            .then(|| Self { chains, line: line(layout, patch) })
    }

    /// Gives each group an equal share of the shards' `sizes`. `first` picks the chains.
    pub fn deal(
        &self,
        sizes: &BTreeMap<u32, u64>,
        (nodes, copies): (usize, usize),
        racks: &Racks<usize>,
        first: usize,
    ) -> BTreeMap<u32, Vec<usize>> {
        let (total, mut before) = (sizes.values().map(|&it| u128::from(it)).sum::<u128>(), 0);
        let mut pieces = vec![Vec::new(); self.chains as usize * nodes];
        for (shard, &size) in self.line.iter().filter_map(|it| sizes.get_key_value(it)) {
            let at = (2 * before + u128::from(size)) * pieces.len() as u128 / (2 * total);
            pieces[at as usize].push(*shard);
            before += u128::from(size);
        }
        let (mut dealt, mut counts) = (BTreeMap::new(), vec![0; nodes]);
        for (number, pieces) in (first as u64 % CHAINS..).zip(pieces.chunks(nodes)) {
            let chain = chain(number % CHAINS, nodes, racks);
            let group = |at: usize| (at..at + copies).map(|it| chain[it % nodes]).collect();
            let groups = ring::kept_apart((0..nodes).map(group).collect(), nodes, copies, racks);
            let turned = |turn: usize| pieces.iter().zip(groups.iter().cycle().skip(turn));
            let counts_after = |turn: usize| {
                let mut counts: Vec<u128> = counts.clone();
                for (piece, group) in turned(turn) {
                    group.iter().for_each(|&node| counts[node] += piece.len() as u128);
                }
                counts
            };
            // A patch of land has many shards, so each chain starts where few nodes get two of those.
            let cost = |&turn: &usize| counts_after(turn).iter().map(|it| it.pow(6)).sum::<u128>();
            let turn = (0..nodes).min_by_key(cost).expect("there are nodes");
            counts = counts_after(turn);
            for (piece, group) in turned(turn) {
                dealt.extend(piece.iter().map(|&shard| (shard, group.clone())));
            }
        }
        dealt
    }
}

/// The shards in an order in which any run of `patch` is about square.
fn line(layout: &Layout, patch: f64) -> Vec<u32> {
    let (shards, width) = (u64::from(layout.shard_count()), layout.map_shape()[1]);
    let height = match layout.map_axes().map(|axis| axis.map(|it| layout.cuts[it].brick as f64)) {
        [Some(high), Some(wide)] if layout.map_shape()[0] > 1 => (patch * wide / high).sqrt(),
        _ => 1.0,
    };
    // A brick's neighbours are in the shards that are one and a row away from its own.
    let rows = shards.div_ceil(width);
    let bands = ((rows as f64 / height).round() as u64).clamp(1, rows);
    let position = |&shard: &u64| {
        let (row, column) = (shard / width, shard % width);
        let band = row * bands / rows;
        let along = if band % 2 == 0 { column } else { width - 1 - column };
        (band, along, if along % 2 == 0 { row } else { rows - row })
    };
    let mut line = Vec::from_iter(0..shards);
    line.sort_by_key(position);
    line.into_iter().map(|shard| shard as u32).collect()
}

/// The nodes in an order of this chain's own, with those of each rack spread evenly through it.
fn chain(number: u64, nodes: usize, racks: &Racks<usize>) -> Vec<usize> {
    let mut shuffled = Vec::from_iter(0..nodes);
    shuffled.sort_by_cached_key(|&node| Digest::of_value(&(number, node as u64)));
    let mut together: Vec<Vec<usize>> = Vec::new();
    for node in shuffled {
        let is_mate = |mates: &&mut Vec<usize>| racks.are_together(node, mates[0]);
        match together.iter_mut().filter(|_| !racks.is_empty()).find(is_mate) {
            Some(mates) => mates.push(node),
            None => together.push(vec![node]),
        }
    }
    let (mut spread, count) = (Vec::new(), together.len() as f64);
    for (nth, mates) in together.iter().enumerate() {
        let position = |at: usize| (at as f64 + nth as f64 / count) / mates.len() as f64;
        spread.extend(mates.iter().enumerate().map(|(at, &node)| (position(at), node)));
    }
    spread.sort_by(|a, b| a.0.total_cmp(&b.0));
    spread.into_iter().map(|(_, node)| node).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use halocline_core::{DType, Field, Schema};
    use halocline_kernels::Generator;

    use super::{
        super::{
            density::{self, Density},
            placement,
        },
        *,
    };

    fn sea(shape: [u64; 4], nodes: usize) -> (Schema, Layout) {
        let dims = ["time", "depth", "lat", "lon"].map(String::from).to_vec();
        let chunks = vec![1, 1, shape[2] / 2, shape[3] / 5];
        let schema = Schema::new(dims, DType::Float32, &shape, chunks).unwrap();
        let layout = placement::choose_layout(&schema, nodes, None);
        (schema, layout)
    }

    /// The share of halos that a taker does not store, and the fullest node's bytes over the mean.
    fn judge(
        (layout, region): (&Layout, &Region),
        truth: &Density,
        groups: &BTreeMap<u32, Vec<usize>>,
        nodes: usize,
    ) -> (f64, f64) {
        let (all, mut loads, mut halos) = (layout.positions(region), vec![0.0; nodes], [0.0; 2]);
        for brick in layout.bricks(region) {
            let (wet, at) = (truth.at(layout, brick), layout.position(brick));
            let group = &groups[&layout.shard_of(brick)];
            group.iter().for_each(|&node| loads[node] += wet);
            for axis in [2, 3].into_iter().filter(|&axis| at[axis] + 1 < all.len(axis)) {
                let mut next = at.clone();
                next[axis] += 1;
                let others = &groups[&layout.shard_of(layout.brick_at(&next))];
                group.iter().for_each(|node| halos[usize::from(others.contains(node))] += wet);
            }
        }
        let mean = loads.iter().sum::<f64>() / nodes as f64;
        (halos[0] / (halos[0] + halos[1]), loads.into_iter().fold(0.0, f64::max) / mean)
    }

    #[test]
    fn a_sampled_sea_in_patches_needs_far_fewer_halos_and_is_about_as_even() {
        for (shape, nodes, racks, field) in [
            ([20_000, 1, 2560, 6000], 300, 0, Field::Ocean),
            ([20_000, 1, 2560, 6000], 300, 3, Field::Simple),
            ([20_000, 1, 2560, 6000], 100, 7, Field::Ocean),
            ([7305, 1, 1440, 2880], 40, 0, Field::Ocean),
            ([1500, 1, 3600, 7200], 60, 4, Field::Simple),
        ] {
            let (schema, layout) = sea(shape, nodes);
            let (array, generator) =
                ((&layout, &schema.region), Generator::new(1, &shape, 0).with_field(field));
            let steps = [density::steps(shape[0], 4), (0..365).step_by(11).collect()];
            let [guess, truth] = steps.map(|it| Density::of(&generator, array.1, &layout, &it));
            let names = ["a", "b", "c", "d", "e", "f", "g"];
            let rack = |node: usize| (node, (racks > 0).then(|| names[node * racks / nodes]));
            let racks = Racks::for_replicas((0..nodes).map(rack), 3);

            let patches = Patches::plan(array, schema.bytes(), (nodes, 3), true).unwrap();
            let groups = patches.deal(&guess.by_shard(&layout, array.1), (nodes, 3), &racks, 5);
            for group in groups.values() {
                assert_eq!(BTreeSet::from_iter(group).len(), 3);
                assert!(racks.thin(&mut group.clone()).is_empty());
            }
            let blind =
                placement::deal(layout.cells_by_shard(array.1), vec![0; nodes], &racks, 3, 5);
            let [new, old] = [groups, blind].map(|it| judge(array, &truth, &it, nodes));
            println!("{shape:?} on {nodes}: {old:.2?} to {new:.2?}");
            assert!(new.0 < 0.45 * old.0 && new.1 < 1.25);
        }
    }

    #[test]
    fn an_array_whose_land_is_unknown_gets_patches_only_if_each_node_then_has_many() {
        let chains = |shape, nodes| {
            let (schema, layout) = sea(shape, nodes);
            let array = (&layout, &schema.region);
            Patches::plan(array, schema.bytes(), (nodes, 3), false).map(|it| it.chains)
        };
        assert_eq!(chains([20_000, 1, 2560, 6000], 300), None);
        assert!(chains([365, 1, 7200, 14_400], 12).is_some());
    }
}
