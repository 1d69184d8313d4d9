//! Choosing the layout and the replicas of new cells, for a new array or an edit.

use std::collections::BTreeMap;

use halocline_catalog::{Racks, Sites, Version, placement_key};
use halocline_core::{Layout, Op, Peer, Placement, Program, Result, Schema, ensure, limits};

use crate::{
    coordinator::{
        Coordinator, arrays::with_three_workers, density::Density, patches::Patches, ring,
    },
    local::{errand, user_number},
};

/// An array gets more shards only while each has this many bricks or columns, so they stay even.
const LEAST_DEALT_A_SHARD: u64 = 4;
/// A large array has further shards, so that it can spread over more disks and over nodes that join
/// later. Each keeps at least these bytes. They number at most so many for each node, and in all.
const LARGE_SHARD_BYTES: u64 = 4 << 30;
const MOST_SHARDS_A_NODE: usize = 32;
const MOST_FURTHER_SHARDS: usize = 4096;
/// A shard is the least work that can move off a late node, and shards differ in how they compress. So
/// if a node would have fewer than this, of at least these bytes, it gets twice as many.
const FINE_SHARDS_A_NODE: usize = 6;
const COARSE_SHARD_BYTES: u64 = 512 << 20;
/// An array with less than this on each node is neither sampled nor laid in patches. Its jobs are short.
const LARGE_BYTES_A_NODE: u64 = 128 << 20;

impl Coordinator {
    /// Lays out and places the `output` of a program. The shards of an edit's `base` stay where they are.
    /// A job that may `reuse` goes where a failed try at it went, and so finds that one's bricks.
    /// The layout may be `given`.
    pub(super) async fn lay_out(
        &self,
        given: Option<Layout>,
        (user, output): (&str, &str),
        program: &Program,
        base: Option<&Version>,
        reuse: bool,
    ) -> Result<(Layout, Placement)> {
        let (schema, stage) = (program.output.clone(), &program.stages[0]);
        let recipe = placement_key(program, base.map(|base| base.cells));
        let Sites { nodes, shares, racks, last_try } =
            self.local.catalog.sites(reuse.then_some(recipe)).await?;
        let (alive, copies) = (nodes.len(), self.local.catalog.copies() as usize);
        ensure!(
            alive >= copies,
            Unavailable,
            "{copies} copies need {copies} live nodes, and there are {alive}"
        );
        let choose =
            |schema: &Schema| choose_layout(schema, alive, self.local.settings.brick_bytes);
        let fits = |(tried, _): &(Layout, _)| given.as_ref().is_none_or(|given| given == tried);
        let (tried_layout, mut tried) = last_try.filter(fits).unzip();
        let layout = given.or(tried_layout).unwrap_or_else(|| match base {
            Some(base) => base.layout.clone().grown(&schema, &stage.output, choose),
            None => choose(&schema),
        });
        check_brick_count(&layout, &schema)?;
        let kept = match base.filter(|base| base.layout == layout) {
            Some(base) => match self.local.catalog.locate(base.cells, None).await? {
                located if located.stripes.is_empty() => located.placement,
                located => with_three_workers(&located.placement, &self.local.catalog),
            },
            None => Placement::default(),
        };
        // The same recipe goes to the same nodes, where it may find a committed job's bricks.
        let first = match stage.op {
            Op::Upload => self.local.platform.host.random() as usize,
            _ => recipe.number() as usize,
        };
        let is_growing = base.is_some();
        let share = errand(user_number(user)).share;
        let mut is_large = schema.bytes() / alive as u64 >= LARGE_BYTES_A_NODE
            && alive > copies
            && kept.shards().next().is_none()
            && tried.is_none();
        // A sample of changed files could send an import away from the bricks that it can reuse.
        if is_large
            && reuse
            && base.is_none()
            && matches!(stage.op, Op::Import { .. })
            && let Ok(earlier) = self.local.catalog.open(output, None).await
            && earlier.layout == layout
            && earlier.striped_bytes == 0
        {
            tried = Some(self.local.catalog.locate(earlier.cells, None).await?.placement);
            is_large = false;
        }
        let mut density = None;
        if is_large && !is_growing {
            let array = (&stage.op, &schema, &layout);
            density = Box::pin(Density::sample(&self.local, &*self.outside, share, array)).await;
        }
        // Without its own copy of a neighbour's rim, a node gains little by storing that neighbour.
        let suits_patches = is_large && self.local.all_keep_rims(&layout);
        let dealing = self.local.workers().compute(share, move || {
            let sizes = match &density {
                Some(density) => density.by_shard(&layout, &schema.region),
                // Its shards are counted and not weighed, since it will fill them all alike.
                None if is_growing && !layout.deals_columns() => {
                    layout.shards(&schema.region).into_iter().map(|it| (it, 1)).collect()
                }
                None => layout.cells_by_shard(&schema.region),
            };
            let (array, bytes) = ((&layout, &schema.region), schema.bytes());
            let patches = suits_patches
                .then(|| Patches::plan(array, bytes, (alive, copies), density.is_some()));
            let dealer = Dealer { nodes, shares, racks, copies, first, patches: patches.flatten() };
            (layout, dealer.fill_places(&kept, &tried.unwrap_or_default(), sizes))
        });
        Ok(dealing.await)
    }
}

pub(super) fn choose_layout(schema: &Schema, nodes: usize, given_bytes: Option<u64>) -> Layout {
    let bytes = given_bytes.unwrap_or_else(|| brick_bytes(schema.bytes(), nodes));
    let bytes = bytes.min(limits::BRICK_BYTES);
    let cut = |bytes, shards: usize| {
        Layout::choose(schema, bytes, shards as u32).in_columns(&schema.region)
    };
    let in_shards = |shards| cut(bytes, shards);
    let narrow = in_shards(nodes * ring::rounds(nodes, 0));
    let positions = narrow.positions(&schema.region);
    let dealt_together = if narrow.deals_columns() { positions.len(narrow.time_axis) } else { 1 };
    let most = (positions.cells() / dealt_together / LEAST_DEALT_A_SHARD) as usize;
    let groups = nodes * ring::rounds(nodes, most);
    let most = most.min((schema.bytes() / LARGE_SHARD_BYTES) as usize);
    let most = most.min(MOST_SHARDS_A_NODE * nodes).min(MOST_FURTHER_SHARDS);
    let layout = in_shards(groups * (most / groups).max(1));
    let shards = layout.shard_count() as usize;
    let is_coarse = shards < FINE_SHARDS_A_NODE * nodes
        && 2 * shards <= MOST_FURTHER_SHARDS
        && schema.bytes() / shards as u64 >= COARSE_SHARD_BYTES;
    // Narrower columns have more halo, so they come second.
    let finer = [bytes, given_bytes.unwrap_or(bytes / 2)].map(|bytes| cut(bytes, 2 * shards));
    let is_finer = |it: &Layout| {
        it.shard_count() as usize > shards && it.deals_columns() == layout.deals_columns()
    };
    finer.into_iter().find(|it| is_coarse && is_finer(it)).unwrap_or(layout)
}

struct Dealer {
    /// Sorted by id.
    nodes: Vec<Peer>,
    shares: Vec<u16>,
    racks: Racks<usize>,
    copies: usize,
    /// Where on the ring of nodes to begin.
    first: usize,
    /// Only if no shard has been placed.
    patches: Option<Patches>,
}

impl Dealer {
    /// Leaves the `kept` shards where they are, and the `tried` ones on those of their replicas that
    /// still take data. Every other place goes to the nodes with the least.
    fn fill_places(
        &self,
        kept: &Placement,
        tried: &Placement,
        mut sizes: BTreeMap<u32, u64>,
    ) -> Placement {
        let Self { nodes, shares, racks, copies, first, patches } = self;
        let mut loads = vec![0; nodes.len()];
        let mut load = |replicas: Vec<Peer>, size: u64| {
            let index_of =
                |replica: &Peer| nodes.binary_search_by_key(&replica.id, |it| it.id).ok();
            let group: Vec<_> = replicas.iter().take(*copies).filter_map(index_of).collect();
            group.iter().for_each(|&node| loads[node] += size);
            group
        };
        for shard in kept.shards() {
            load(kept.replicas(shard), sizes.remove(&shard).unwrap_or_default());
        }
        let again = tried.shards().filter_map(|shard| {
            let size = sizes.remove(&shard)?;
            Some((shard, size, load(tried.replicas(shard), size)))
        });
        let mut groups = BTreeMap::new();
        for (shard, size, mut group) in again.collect::<Vec<_>>() {
            while group.len() < *copies {
                let others = (0..nodes.len()).filter(|node| !group.contains(node));
                let cost = |&node: &usize| (racks.crowds(node, group.iter().copied()), loads[node]);
                let node = others.min_by_key(cost).expect("there are enough nodes");
                loads[node] += size;
                group.push(node);
            }
            groups.insert(shard, group);
        }
        let mut dealt = match patches {
            Some(patches) => patches.deal(&sizes, (nodes.len(), *copies), racks, *first),
            None => deal(sizes.clone(), loads.clone(), racks, *copies, *first),
        };
        super::shares::relieve(&mut dealt, &sizes, loads, shares, racks);

        let peers = |group: Vec<usize>| group.into_iter().map(|node| nodes[node].clone()).collect();
        let new = groups.into_iter().chain(dealt).map(|(shard, group)| (shard, peers(group)));
        kept.shards().map(|shard| (shard, kept.replicas(shard))).chain(new).collect()
    }
}

fn check_brick_count(layout: &Layout, schema: &Schema) -> Result<()> {
    let (bricks, most) = (layout.positions(&schema.region).cells(), limits::BRICKS);
    ensure!(
        bricks <= most,
        Invalid,
        "the array would have {bricks} bricks, past the limit of {most}"
    );
    Ok(())
}

/// Large bricks have little surface, but every node and core should get several.
fn brick_bytes(array_bytes: u64, nodes: usize) -> u64 {
    (array_bytes / (6 * nodes as u64).max(48)).max(4 << 20)
}

/// Times that each shard is dealt, unless every group gets as many.
const SWEEPS: usize = 4;
/// With more pairs of a shard and a group than this, dealing again would hold the job up.
const SWEPT_CHOICES: usize = 1 << 21;

/// Gives each shard, largest first, to the group whose nodes have the least `loads` so far.
pub(super) fn deal(
    cells: BTreeMap<u32, u64>,
    mut loads: Vec<u64>,
    racks: &Racks<usize>,
    copies: usize,
    first: usize,
) -> BTreeMap<u32, Vec<usize>> {
    let nodes = loads.len();
    let mut groups = ring::groups(nodes, ring::rounds(nodes, cells.len()), copies, racks);
    groups.chunks_mut(nodes).for_each(|round| round.rotate_left(first % nodes));
    let mut shards: Vec<_> = cells.into_iter().collect();
    shards.sort_by_key(|&(_, cells)| std::cmp::Reverse(cells));
    let mut uses = vec![0u32; groups.len()];
    let mut chosen: Vec<Option<usize>> = vec![None; shards.len()];
    // The first shards were placed with no regard for the last, so each is taken out and dealt again.
    let is_even = shards.len().is_multiple_of(groups.len());
    let sweeps = if is_even || shards.len() * groups.len() > SWEPT_CHOICES { 1 } else { SWEEPS };
    for at in (0..shards.len()).cycle().take(sweeps * shards.len()) {
        let cells = shards[at].1;
        if let Some(group) = chosen[at] {
            groups[group].iter().for_each(|&node| loads[node] -= cells);
            uses[group] -= 1;
        }
        let cost = |&group: &usize| {
            let squares = groups[group].iter().map(|&node| u128::from(loads[node]).pow(2));
            (uses[group], squares.sum::<u128>(), chosen[at] == Some(group))
        };
        let group = (0..groups.len()).min_by_key(cost).expect("there are groups");
        groups[group].iter().for_each(|&node| loads[node] += cells);
        uses[group] += 1;
        chosen[at] = Some(group);
    }
    let chosen = chosen.into_iter().flatten().map(|group| groups[group].clone());
    shards.into_iter().map(|(shard, _)| shard).zip(chosen).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn ocean(shape: [u64; 4], chunks: [u64; 4]) -> Schema {
        let dims = ["time", "depth", "lat", "lon"].map(String::from).to_vec();
        Schema::new(dims, halocline_core::DType::Float32, &shape, chunks.into()).unwrap()
    }

    #[test]
    fn an_array_of_788_terabytes_fits_whatever_its_chunks() {
        let shape = [20_000, 50, 10_000, 19_700];
        let sides: [&[u64]; 4] = [
            &[1, 24, 365, 20_000],
            &[1, 10, 50],
            &[100, 720, 2500, 10_000],
            &[100, 1440, 4925, 19_700],
        ];
        let mut past_the_old_limit = 0;
        for at in halocline_core::Region::of_shape(&sides.map(|it| it.len() as u64)).points() {
            let schema = ocean(shape, std::array::from_fn(|axis| sides[axis][at[axis] as usize]));
            let layout = choose_layout(&schema, 1000, None);
            check_brick_count(&layout, &schema).unwrap();
            past_the_old_limit += u32::from(layout.positions(&schema.region).cells() > 1 << 24);
        }
        assert!(past_the_old_limit > 0);
    }

    #[test]
    fn a_large_archive_on_few_nodes_has_shards_for_many_and_keeps_its_columns_whole() {
        let shards = |depth, nodes| {
            let schema = ocean([20_000, depth, 2560, 6000], [1, 1, 1280, 1200]);
            let layout = choose_layout(&schema, nodes, None);
            assert!(layout.deals_columns());
            layout.shard_count()
        };
        assert_eq!([shards(32, 12), shards(32, 40), shards(32, 1000)], [384, 1280, 4000]);
    }

    #[test]
    fn few_large_shards_are_halved_and_columns_are_narrowed_only_if_that_takes_it() {
        let cut = |steps, lon, nodes| {
            let schema = ocean([steps, 1, 2560, lon], [1, 1, 1280, 1200]);
            let layout = choose_layout(&schema, nodes, None);
            let brick = layout.clip(halocline_core::BrickId(0), &schema.region).unwrap();
            (layout.shard_count() as usize / nodes, brick.cells() * 4 > limits::BRICK_BYTES / 2)
        };
        assert_eq!(cut(20_000, 6000, 300), (8, false));
        assert_eq!(cut(20_000, 6000, 100), (12, true), "each shard is then one column");
        assert_eq!(cut(2000, 6000, 300).0, 4);
    }

    #[test]
    fn dealing_keeps_copies_apart_and_balances_nodes() {
        for (nodes, shards) in
            [(3, 12), (5, 20), (6, 24), (7, 9), (12, 48), (13, 30), (30, 120), (100, 400)]
        {
            let cells = (0..shards).map(|shard| (shard, 1000)).collect();
            let groups = deal(cells, vec![0; nodes], &Racks::default(), 3, 17);
            let mut loads = vec![0; nodes];
            for group in groups.values() {
                assert!(
                    group[0] != group[1] && group[1] != group[2] && group[0] != group[2],
                    "{group:?}"
                );
                group.iter().for_each(|&node| loads[node] += 1);
            }
            assert!(loads.iter().max().unwrap() - loads.iter().min().unwrap() <= 2, "{loads:?}");
        }
    }

    #[test]
    fn shards_that_can_be_even_are_even() {
        for (nodes, shards) in [(8, 16), (8, 48), (12, 32), (12, 64)] {
            let cells = (0..shards).map(|shard| (shard, 1000)).collect();
            let mut loads = vec![0; nodes];
            let groups = deal(cells, vec![0; nodes], &Racks::default(), 3, 0);
            groups.values().flatten().for_each(|&node| loads[node] += 1);
            assert_eq!(loads, vec![3 * shards as usize / nodes; nodes]);
        }
    }

    #[test]
    fn dealing_keeps_racks_apart_and_their_nodes_even() {
        // Each rack's nodes, the most copies in one rack, and the most of 12 fair places on a node.
        let cases: [(&[usize], usize, u32); 7] = [
            (&[4, 4, 4], 1, 12),
            (&[100, 100, 100], 1, 12),
            (&[6, 6, 6, 6, 6], 1, 13),
            (&[9, 8, 7, 6], 1, 13),
            (&[3, 2, 1], 1, 24),
            (&[6, 6], 2, 13),
            (&[10, 10, 1], 2, 13),
        ];
        for (sizes, most_copies, most_places) in cases {
            let names = ["a", "b", "c", "d", "e"].into_iter().zip(sizes);
            let mut names: Vec<_> = names.flat_map(|(name, &size)| vec![name; size]).collect();
            let mut draws = (0..).map(|at: u32| halocline_core::Digest::of_value(&at));
            names.sort_by_cached_key(|_| draws.next());
            let racks = Racks::for_replicas(names.iter().map(|&it| Some(it)).enumerate(), 3);
            let cells = (0..4 * names.len() as u32).map(|shard| (shard, 1000)).collect();
            let mut places = vec![0; names.len()];
            for group in deal(cells, vec![0; names.len()], &racks, 3, 17).into_values() {
                assert_eq!(BTreeSet::from_iter(&group).len(), 3);
                for &node in &group {
                    let mates = group.iter().filter(|&&other| names[other] == names[node]);
                    assert!(mates.count() <= most_copies, "{sizes:?}: {group:?}");
                    places[node] += 1;
                }
            }
            assert!(places.iter().all(|&it| it <= most_places), "{sizes:?}: {places:?}");
        }
    }
}
