//! A layout cuts any array, and any selection of it, into bricks and tiles with nothing left over.

use std::collections::BTreeSet;

use halocline_core::{DType, Layout, Region, Schema, limits};
use proptest::{collection::vec, prelude::*, sample::select, test_runner::RngSeed};

/// An array with sides and chunks up to these lengths, with time on any axis, and a box inside it.
fn arrays(rank: usize, side: u64, chunk: u64) -> impl Strategy<Value = (Schema, Region)> {
    let axis = (1..=side, prop_oneof![1..=3u64, 1..=chunk], 0..side, 0..side);
    (vec(axis, 1..=rank), 0..=rank, select(DType::ALL.to_vec())).prop_map(|(axes, time, dtype)| {
        let name = |axis| if axis == time { "time".into() } else { format!("d{axis}") };
        let (shape, chunks): (Vec<_>, _) = axes.iter().map(|axis| (axis.0, axis.1)).unzip();
        let schema = Schema::new((0..axes.len()).map(name).collect(), dtype, &shape, chunks);
        let inside = axes.iter().map(|&(len, _, a, b)| {
            let (a, b) = (a % len, b % len);
            a.min(b)..a.max(b) + 1
        });
        (schema.unwrap(), inside.collect())
    })
}

fn is_partition(whole: &Region, parts: &[Region]) -> bool {
    let mut cells: Vec<_> = parts.iter().flat_map(Region::points).collect();
    cells.sort();
    parts.iter().all(|part| part.cells() > 0) && cells.into_iter().eq(whole.points())
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn bricks_partition_a_selection_and_tiles_partition_a_brick(
        (schema, selection) in prop_oneof![arrays(5, 7, 10), arrays(2, 90, 120)],
        brick_bytes in prop_oneof![1..64u64, 1..8192u64],
    ) {
        let layout = Layout::choose(&schema, brick_bytes, 7);
        for region in [&schema.region, &selection] {
            let parts: Vec<_> =
                layout.bricks(region).map(|brick| layout.clip(brick, region).unwrap()).collect();
            prop_assert!(is_partition(region, &parts));
            for part in &parts {
                let tiles: Vec<_> =
                    layout.tiling(part).positions().points().map(|at| layout.tiling(part).tile(&at)).collect();
                prop_assert!(is_partition(part, &tiles));
            }
        }
    }

    #[test]
    fn a_shard_is_dealt_its_own_bricks_and_their_cells(
        (schema, selection) in arrays(4, 12, 20),
        brick_bytes in 1..512u64,
        shards in 1..13u32,
    ) {
        let layout = Layout::choose(&schema, brick_bytes, shards);
        let (even, cells) = (layout.deal_to(&selection, |n| n % 2 == 0), layout.cells_by_shard(&selection));
        for shard in 0..shards {
            let own: Vec<_> = layout.bricks(&selection).filter(|&b| layout.shard_of(b) == shard).collect();
            let sizes = own.iter().map(|&brick| layout.clip(brick, &selection).unwrap().cells());
            prop_assert_eq!(cells.get(&shard).copied(), sizes.reduce(u64::wrapping_add));
            let alone = layout.deal_to(&selection, |n| n == shard);
            prop_assert_eq!(alone.get(&shard), (!own.is_empty()).then_some(&own));
            prop_assert_eq!(even.get(&shard), (shard % 2 == 0 && !own.is_empty()).then_some(&own));
        }
    }

    #[test]
    fn a_selection_clips_tiles_without_moving_them(
        (schema, selection) in arrays(3, 40, 60),
        brick_bytes in 1..8192u64,
    ) {
        let layout = Layout::choose(&schema, brick_bytes, 7);
        for brick in layout.bricks(&selection) {
            let [whole, part] = [&schema.region, &selection].map(|r| layout.clip(brick, r).unwrap());
            for at in layout.tiling(&part).positions().points() {
                let clipped = layout.tiling(&whole).tile(&at).intersect(&selection);
                prop_assert_eq!(Some(layout.tiling(&part).tile(&at)), clipped);
            }
        }
    }

    #[test]
    fn a_brick_fits_its_budget_and_is_a_subtree_or_a_piece_of_a_chunk(
        (schema, selection) in
            prop_oneof![arrays(8, 50, 70), arrays(3, 50_000, 9000), arrays(1, 1 << 40, 1 << 40)],
        brick_bytes in 8..=limits::BRICK_BYTES,
    ) {
        let layout = Layout::choose(&schema, brick_bytes, 7);
        let brick = layout.bricks(&selection).next().unwrap();
        let cells = layout.clip(brick, &schema.region).unwrap();
        prop_assert!(cells.cells() * schema.dtype.size() as u64 <= brick_bytes);
        for ((range, whole), chunk) in cells.0.iter().zip(&schema.region.0).zip(&schema.chunks) {
            let (first, end) = (range.start / chunk, range.end.div_ceil(*chunk));
            if end - first > 1 {
                let run = (end - first).next_power_of_two() * chunk;
                prop_assert_eq!(range.start % run, 0);
                prop_assert_eq!(range.end, whole.end.min(range.start + run));
            }
        }
    }

    #[test]
    fn bricks_have_distinct_numbers_and_are_dealt_evenly(
        (schema, _) in arrays(4, 12, 15),
        brick_bytes in 1..512u64,
        shards in 1..20u32,
    ) {
        let layout = Layout::choose(&schema, brick_bytes, shards);
        let (mut numbers, mut loads) = (BTreeSet::new(), vec![0; shards as usize]);
        for position in layout.positions(&schema.region).points() {
            let brick = layout.brick_at(&position);
            prop_assert_eq!(layout.position(brick), position);
            prop_assert!(numbers.insert(brick));
            loads[layout.shard_of(brick) as usize] += 1;
        }
        prop_assert!(loads.iter().max().unwrap() - loads.iter().min().unwrap() <= 1);
    }

    #[test]
    fn a_long_array_with_enough_columns_has_each_in_one_shard(
        shape in (1..40u64, 1..40u64, 1825..3000u64),
        time_axis in 0..3usize,
        shards in 1..30u32,
    ) {
        let (mut dims, mut shape) = (["y", "x", "time"], [shape.0, shape.1, shape.2]);
        dims.swap(2, time_axis);
        shape.swap(2, time_axis);
        let schema = Schema::new(dims.map(String::from).into(), DType::Float32, &shape, vec![2; 3]);
        let Schema { region, .. } = schema.clone().unwrap();
        let dealt = Layout::choose(&schema.unwrap(), 1 << 12, shards);
        let (layout, positions) = (dealt.clone().in_columns(&region), dealt.positions(&region));
        let columns = positions.with(time_axis, 0..1);
        if 8 * columns.cells() < 5 * u64::from(shards) || columns == positions {
            prop_assert_eq!(layout, dealt);
            return Ok(());
        }
        let mut loads = std::collections::BTreeMap::new();
        for mut position in positions.points() {
            let brick = layout.brick_at(&position);
            prop_assert_eq!(&layout.position(brick), &position);
            position[time_axis] = 0;
            prop_assert_eq!(layout.shard_of(brick), layout.shard_of(layout.brick_at(&position)));
            *loads.entry(layout.shard_of(brick)).or_insert(0) += 1;
        }
        let uneven = loads.values().max().unwrap() - loads.values().min().unwrap();
        prop_assert!(uneven <= positions.len(time_axis) && loads.len() <= 2 * shards as usize);
    }

    #[test]
    fn chunks_are_counted_from_an_arrays_first((schema, selection) in arrays(3, 12, 15)) {
        let selected = Schema { region: selection, ..schema };
        let chunk_of = |cell: Vec<u64>| -> Vec<u64> {
            cell.iter().zip(&selected.chunks).map(|(x, chunk)| x / chunk).collect()
        };
        let touched: BTreeSet<_> = selected.region.points().map(chunk_of).collect();
        let counted = selected.chunks_of(&selected.region).plus(touched.first().unwrap());
        prop_assert_eq!(selected.chunk_count(), touched.len() as u64);
        prop_assert!(counted.points().eq(touched));
    }
}

/// A walk over all of these bricks would take many minutes.
#[test]
fn one_shard_is_listed_without_a_walk_over_the_others() {
    let dims = ["time", "x"].map(String::from).to_vec();
    let schema = Schema::new(dims, DType::Int8, &[1 << 26, 1 << 16], vec![1, 1]).unwrap();
    let layout = Layout::choose(&schema, 1, 1 << 16);
    let later = schema.region.with(0, 1 << 25..(1 << 25) + (1 << 19));
    assert_eq!(layout.deal_to(&later, |shard| shard == 5)[&5].len(), 1 << 19);
    assert_eq!(layout.shards(&schema.region.with(1, 3..6)), [3, 4, 5].into());
}
