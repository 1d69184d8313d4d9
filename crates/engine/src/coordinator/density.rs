//! Guessing, from a few rows of a large new array, how much each of its shards will store.
//!
//! Land stores nothing, so shards with equal numbers of cells differ widely. The guess only chooses
//! nodes. No cell depends on it, and an array is placed without it if it cannot be had.

use std::{
    collections::BTreeMap, f64::consts::TAU, ops::RangeInclusive, sync::Arc, time::Duration,
};

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use halocline_core::{Digest, Layout, Op, Region, Schema};
use halocline_kernels::Generator;
use halocline_platform::Share;
use halocline_store::Buffer;
use tokio::time::timeout;

use crate::{Outside, Reading, local::LocalNode};

/// The maps that are sampled, at different times and depths, and the rows of each brick in each.
/// Fewer could miss a season.
const MAPS: RangeInclusive<u64> = 4..=16;
const ROWS: u64 = 2;
/// The most that a sample decompresses, and the most rows that it has.
const MOST_BYTES: u64 = 512 << 20;
const MOST_ROWS: u64 = 4096;
/// It decompresses at most one byte in so many of the array's.
const PARTS: u64 = 64;
const ROWS_AT_ONCE: usize = 8;
const PATIENCE: Duration = Duration::from_secs(15);
/// A cell that stores nothing still takes time on a core. These are in the same unit.
const CELL_WEIGHT: u64 = 21;
const STORED_WEIGHT: u64 = 39;
/// A year in months, pentads and days, and in steps of six, three and one hours.
const YEARS: [f64; 6] = [12.0, 73.05, 365.25, 1461.0, 2922.0, 8766.0];
/// The steps from which each map's is chosen.
const CANDIDATES: u64 = 256;

/// By a brick's position on the map, its sampled cells that differ from the one before, and all of them.
#[derive(Default)]
pub struct Density(BTreeMap<[u64; 2], [u64; 2]>);

impl Density {
    /// None for an upload, whose cells only its client has, and for files that are too dear to sample.
    pub async fn sample(
        local: &LocalNode,
        outside: &dyn Outside,
        share: Share,
        (op, schema, layout): (&Op, &Schema, &Layout),
    ) -> Option<Self> {
        let sampling = async {
            match *op {
                Op::Generate { seed, time_axis, field } => {
                    let generator = Generator::new(seed, &schema.region.shape(), time_axis);
                    let reading = generated(local, share, generator.with_field(field));
                    let grain = vec![1; schema.region.rank()];
                    Self::read(local, share, (schema, layout), &grain, || reading.clone()).await
                }
                Op::Import { ref plan } => {
                    let plan = local.catalog.pieces(plan).await.ok()?;
                    let intake = outside.intake(plan).await.ok()?;
                    let reading = || intake.reading(Arc::default());
                    Self::read(local, share, (schema, layout), intake.grain(), reading).await
                }
                _ => None,
            }
        };
        timeout(PATIENCE, sampling).await.ok()?
    }

    /// A read decompresses each box of the `grain` that it touches.
    async fn read(
        local: &LocalNode,
        share: Share,
        (schema, layout): (&Schema, &Layout),
        grain: &[u64],
        reading: impl Fn() -> Reading,
    ) -> Option<Self> {
        let (whole, [Some(y), Some(x)]) = (&schema.region, layout.map_axes()) else { return None };
        let rows = layout.positions(whole).len(y) * ROWS;
        let touched = |axis: usize| match axis {
            _ if axis == x => whole.len(x),
            _ if axis == y => whole.len(y).min(rows.saturating_mul(grain[y])),
            _ => whole.len(axis).min(grain[axis]),
        };
        let bytes = (0..whole.rank()).map(touched).product::<u64>() * schema.dtype.size() as u64;
        let maps = (MOST_BYTES.min(schema.bytes() / PARTS) / bytes).min(MOST_ROWS / rows);
        let maps = Some(maps.min(*MAPS.end())).filter(|it| MAPS.contains(it))?;
        let mut density = Self::default();
        for (map, step) in (0..).zip(steps(whole.len(layout.time_axis), maps)) {
            let _memory = local.memory.import_checks.reserve_share(share, bytes).await;
            let (reading, origin) = (reading(), whole.start());
            let read = |row: Region| reading(row.minus(&origin)).map(|it| it.map(|it| (row, it)));
            let rows = stream::iter(rows_of(whole, layout, [y, x], (map, maps), step));
            let rows: Vec<_> = rows.map(read).buffered(ROWS_AT_ONCE).try_collect().await.ok()?;
            let (layout, size) = (layout.clone(), schema.dtype.size());
            let counting = local.workers().compute(share, move || {
                rows.iter().for_each(|(row, cells)| density.add(&layout, (row, x), cells, size));
                density
            });
            density = counting.await;
        }
        Some(density)
    }

    /// Counts the cells of a row along an axis.
    fn add(&mut self, layout: &Layout, (row, axis): (&Region, usize), cells: &[u8], size: usize) {
        for brick in layout.bricks(row) {
            let part = layout.clip(brick, row).expect("the row touches it").minus(&row.start());
            let part = &cells[part.0[axis].start as usize * size..part.0[axis].end as usize * size];
            let pairs = part.chunks(size).zip(part.chunks(size).skip(1));
            let [varied, all] = self.0.entry(layout.on_map(brick)).or_default();
            *all += pairs.len() as u64;
            *varied += pairs.filter(|(a, b)| a != b).count() as u64;
        }
    }

    /// The work that each shard of a region will give its replicas, in no particular unit.
    pub fn by_shard(&self, layout: &Layout, region: &Region) -> BTreeMap<u32, u64> {
        layout.weigh_shards(region, |brick| {
            let [varied, all] = self.0.get(&layout.on_map(brick)).copied().unwrap_or_default();
            CELL_WEIGHT + (STORED_WEIGHT * varied).checked_div(all).unwrap_or(STORED_WEIGHT)
        })
    }
}

fn generated(local: &LocalNode, share: Share, generator: Generator) -> Reading {
    let (local, generator) = (local.clone(), Arc::new(generator));
    Arc::new(move |row| {
        let (local, generator) = (local.clone(), generator.clone());
        let fill = move || {
            let mut cells = Buffer::new(row.cells() as usize * size_of::<f32>());
            generator.fill(&row, &mut cells);
            Ok(cells.to_vec())
        };
        async move { local.workers().compute(share, fill).await }.boxed()
    })
}

/// Some of so many steps, which are spread over them all and over the seasons, however long a year is.
/// Ice comes and goes, and any fixed stride falls in one season for some length of array.
pub(super) fn steps(len: u64, count: u64) -> Vec<u64> {
    let periods = YEARS.into_iter().chain([len as f64]);
    // For each period and its half, the sum of the steps' directions round it. That should be short.
    let mut sums =
        Vec::from_iter(periods.flat_map(|it| [(it, 1.0), (it, 2.0)]).map(|it| (it, [0.0; 2])));
    let with = |&((period, harmonic), [x, y]): &((f64, f64), [f64; 2]), step: u64| {
        let (sin, cos) = (TAU * harmonic * step as f64 / period).sin_cos();
        [x + cos / harmonic, y + sin / harmonic]
    };
    let next = |nth: u64| {
        let candidates =
            (0..CANDIDATES).map(|it| Digest::of_value(&(nth, it)).number() as u64 % len);
        let cost = |step| sums.iter().flat_map(|it| with(it, step)).map(|it| it * it).sum::<f64>();
        let best = candidates.map(|step| (cost(step), step)).min_by(|a, b| a.0.total_cmp(&b.0));
        let (_, step) = best.expect("there are candidates");
        sums.iter_mut().for_each(|it| it.1 = with(it, step));
        step
    };
    (0..count).map(next).collect()
}

/// The rows along `x` in one of so many maps, at a step. Other maps have other rows and depths.
fn rows_of(
    whole: &Region,
    layout: &Layout,
    [y, x]: [usize; 2],
    (map, maps): (u64, u64),
    step: u64,
) -> Vec<Region> {
    // The middle of one of so many equal parts.
    let pick = |cells: &std::ops::Range<u64>, part: u64, parts: u64| {
        let at = cells.start + (cells.end - cells.start) * (2 * part + 1) / (2 * parts);
        at..at + 1
    };
    let mut row: Region = whole.0.iter().map(|cells| pick(cells, map, maps)).collect();
    row.0[x] = whole.0[x].clone();
    let step = whole.0[layout.time_axis].start + step;
    row.0[layout.time_axis] = step..step + 1;
    let mut rows = Vec::new();
    for brick in layout.cuts[y].bricks(&whole.0[y]) {
        let own = whole.intersect(&whole.with(y, layout.cuts[y].cells(brick)));
        let own = &own.expect("the array touches it").0[y];
        rows.extend((0..ROWS).map(|nth| row.with(y, pick(own, nth * maps + map, ROWS * maps))));
    }
    rows
}

#[cfg(test)]
impl Density {
    /// That of some steps of a generated array.
    pub fn of(generator: &Generator, whole: &Region, layout: &Layout, steps: &[u64]) -> Self {
        let (mut density, axes) = (Self::default(), layout.map_axes().map(Option::unwrap));
        let rows = |(map, &step)| rows_of(whole, layout, axes, (map, steps.len() as u64), step);
        for row in (0..).zip(steps).flat_map(rows) {
            let mut cells = Buffer::new(row.cells() as usize * 4);
            generator.fill(&row, &mut cells);
            density.add(layout, (&row, axes[1]), &cells, 4);
        }
        density
    }

    /// The share of a brick's cells that vary.
    pub fn at(&self, layout: &Layout, brick: halocline_core::BrickId) -> f64 {
        let [varied, all] = self.0[&layout.on_map(brick)];
        varied as f64 / all as f64
    }
}

#[test]
fn the_fewest_maps_meet_every_season_of_any_long_array() {
    for (year, years) in YEARS.into_iter().flat_map(|year| (2..90).map(move |it| (year, it))) {
        let steps = steps((year * f64::from(years)) as u64 + 1, *MAPS.start());
        let mut seasons = Vec::from_iter(steps.iter().map(|&it| (it as f64 / year).fract()));
        seasons.sort_by(f64::total_cmp);
        seasons.push(seasons[0] + 1.0);
        assert!(seasons.windows(2).all(|it| it[1] - it[0] < 0.7), "{years} of {year}: {seasons:?}");
    }
}
