//! Guessing, from a few rows of a large new array, how much each of its shards will store.
//!
//! Land stores nothing, so shards with equal numbers of cells differ widely. The guess only chooses
//! nodes. No cell depends on it, and an array is placed without it if it cannot be had.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use halocline_core::{Layout, Op, Region, Schema};
use halocline_kernels::Generator;
use halocline_platform::Share;
use halocline_store::Buffer;
use tokio::time::timeout;

use crate::{Outside, Reading, local::LocalNode};

/// The maps that are sampled, at different times and depths, and the rows of each brick in each.
const MAPS: u64 = 8;
const ROWS: u64 = 2;
/// The most that a sample decompresses, and the most rows that it has.
const MOST_BYTES: u64 = 256 << 20;
const MOST_ROWS: u64 = 4096;
/// It decompresses at most one byte in so many of the array's.
const PARTS: u64 = 64;
const ROWS_AT_ONCE: usize = 8;
const PATIENCE: Duration = Duration::from_secs(10);
/// A cell that stores nothing still takes time on a core. These are in the same unit.
const CELL_WEIGHT: u64 = 20;
const STORED_WEIGHT: u64 = 60;

/// By a brick's place on the map, its sampled cells that differ from the one before, and all of them.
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
        let maps = MAPS.min(MOST_BYTES.min(schema.bytes() / PARTS) / bytes).min(MOST_ROWS / rows);
        let mut density = Self::default();
        for map in 0..maps {
            let _memory = local.memory.import_checks.reserve_share(share, bytes).await;
            let (reading, origin) = (reading(), whole.start());
            let read = |row: Region| reading(row.minus(&origin)).map(|it| it.map(|it| (row, it)));
            let rows = stream::iter(rows_of(whole, layout, [y, x], (map, maps)));
            let rows: Vec<_> = rows.map(read).buffered(ROWS_AT_ONCE).try_collect().await.ok()?;
            let (layout, size) = (layout.clone(), schema.dtype.size());
            let counting = local.workers().compute(share, move || {
                rows.iter().for_each(|(row, cells)| density.add(&layout, (row, x), cells, size));
                density
            });
            density = counting.await;
        }
        (maps > 0).then_some(density)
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

/// The rows along `x` in one of so many maps. Other maps have other rows, depths and seasons.
fn rows_of(
    whole: &Region,
    layout: &Layout,
    [y, x]: [usize; 2],
    (map, maps): (u64, u64),
) -> Vec<Region> {
    // The middle of one of so many equal parts.
    let pick = |cells: &std::ops::Range<u64>, part: u64, parts: u64| {
        let at = cells.start + (cells.end - cells.start) * (2 * part + 1) / (2 * parts);
        at..at + 1
    };
    let mut row: Region = whole.0.iter().map(|cells| pick(cells, map, maps)).collect();
    row.0[x] = whole.0[x].clone();
    // Equal steps through whole years would all fall in one season, which the golden ratio avoids.
    let time = layout.time_axis;
    row.0[time] = pick(&whole.0[time], (map + 1) * 61_803 % 100_000, 100_000);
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
    /// That of so many maps of a generated array.
    pub fn of(generator: &Generator, whole: &Region, layout: &Layout, maps: u64) -> Self {
        let (mut density, axes) = (Self::default(), layout.map_axes().map(Option::unwrap));
        for row in (0..maps).flat_map(|map| rows_of(whole, layout, axes, (map, maps))) {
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
