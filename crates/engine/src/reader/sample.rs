//! Reading a sparse grid of cells, for a picture. The replicas pick them out, so only they travel.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use halocline_catalog::{Located, Version};
use halocline_core::{Choice, DType, Region, Result, Tiling, copy_cells, ensure, error, limits};
use halocline_store::{Brick, Buffer};
use parking_lot::Mutex;

use crate::{
    local::{errand, user_number},
    reader::Reader,
    source::{Source, TileRun, run_length},
    timeouts,
    wire::{EncodedCells, GetSample, Named, StoredTile},
};

/// Bricks that are asked at once.
const WINDOW: usize = 32;
/// Tiles in one turn on a core.
const STEP_TILES: u64 = 8;

impl Reader {
    /// The cells at every combination of `picks`, in C order. Each axis's picks must ascend.
    pub async fn sample(
        &self,
        user: &str,
        version: &Version,
        picks: &[Vec<u64>],
    ) -> Result<Vec<u8>> {
        let Version { schema, layout, name, number, .. } = version;
        let (whole, size) = (check(picks, &schema.region)?, schema.dtype.size());
        let runs =
            PickGroups::new(picks, |axis, cell| layout.cuts[axis].bricks(&(cell..cell + 1)).start);
        let parts: Vec<Region> = (0..runs.count()).map(|part| runs.part(part)).collect();
        let shards: BTreeSet<_> =
            parts.iter().flat_map(|part| layout.shards(&hull(picks, part))).collect();
        let located =
            self.local.catalog.locate(version.cells, Some(Vec::from_iter(shards))).await?;
        let mut answers = stream::iter(parts)
            .map(|part| self.sample_brick(user, version, &located, picks, part))
            .buffer_unordered(WINDOW)
            .map_err(|why| {
                error!(Unavailable, "no replica can give part of {name}@{number}: {why}")
            });
        let mut cells = vec![0; whole.cells() as usize * size];
        while let Some((part, picked)) = answers.try_next().await? {
            copy_cells((&part, &picked), (&whole, &mut cells), size);
        }
        Ok(cells)
    }

    /// Fetches the part of a sample that lies in one brick.
    async fn sample_brick(
        &self,
        user: &str,
        version: &Version,
        located: &Located,
        picks: &[Vec<u64>],
        part: Region,
    ) -> Result<(Region, Buffer)> {
        let layout = &version.layout;
        let brick = layout.brick_at(&layout.positions(&hull(picks, &part)).start());
        let (index, user) = (layout.shard_of(brick), user_number(user));
        let manifest = *(located.manifests.get(&index))
            .ok_or_else(|| error!(Corrupt, "the version lacks shard {index}"))?;
        let picks = within(picks, &part).map(<[u64]>::to_vec).collect();
        let call = GetSample { user, shard: version.cells.shard(index), manifest, brick, picks };
        let replicas = self.local.replicas(&located.placement, index);
        let replicas = replicas.choose(Choice::turn(layout.turn_of(brick)));
        let (local, account) = (&self.local, errand(user));
        let rebuild = || self.rebuild_sample(version, &call).boxed();
        let encoded_tile = match located.stripe_of(index) {
            None => local.peers.any(replicas, &call, timeouts::SLOW_READ, &account).await?,
            Some(_) => local.peers.any_or(replicas, &call, rebuild, &account).await?,
        };
        let mut cells = Buffer::default();
        encoded_tile.unpack(version.schema.dtype, &part, &mut cells)?;
        Ok((part, cells))
    }

    /// Answers for a holder that cannot, from tiles that are rebuilt here.
    async fn rebuild_sample(&self, version: &Version, call: &GetSample) -> Result<EncodedCells> {
        let (Version { schema, layout, .. }, dtype) = (version, version.schema.dtype);
        let GetSample { user, shard, manifest, brick, picks } = call.clone();
        let tiling = layout.tiling(&layout.clip(brick, &schema.region).expect("it is touched"));
        let picker = Picker::new(dtype, tiling.clone(), picks)?;
        let number = |tile| tiling.positions().place(&picker.tile(tile).0);
        let tiles = (0..picker.runs.count()).map(number).collect();
        let all =
            TileRun { brick: Named::InManifest { manifest, brick }, dtype, part: tiling, tiles };
        let (source, picker) =
            (Source::rebuilt(&self.local, shard, &errand(user)), Arc::new(Mutex::new(picker)));
        for run in all.split(run_length(&all.part)) {
            let picker = picker.clone();
            let pick = move |tile: &StoredTile, cells: &[u8]| {
                picker.lock().pick(&tile.region, cells);
                true
            };
            source.read_checked(&run, pick).await?;
        }
        Ok(picker.lock().packed())
    }

    pub(crate) async fn serve_sample(&self, call: GetSample) -> Result<EncodedCells> {
        let GetSample { user, shard, manifest, brick, picks } = call;
        let (account, share) = (errand(user), errand(user).share);
        let opening = self.local.store.blocking(move |store| {
            store.brick(shard, store.manifest(shard, manifest)?.entry(brick)?, &account)
        });
        let mut brick = opening.await?;
        let contents = brick.contents();
        let mut picker = Picker::new(contents.dtype, contents.tiling.clone(), picks)?;
        for first in (0..picker.runs.count()).step_by(STEP_TILES as usize) {
            let tiles = first..picker.runs.count().min(first + STEP_TILES);
            let step = move || picker.read(&mut brick, tiles).map(|()| (picker, brick));
            (picker, brick) = self.local.workers().compute(share, step).await?;
        }
        Ok(picker.packed())
    }
}

/// Takes a sample out of one brick, decoding each tile that it touches once.
struct Picker {
    dtype: DType,
    tiling: Tiling,
    picks: Vec<Vec<u64>>,
    whole: Region,
    runs: PickGroups,
    cells: Vec<u8>,
}

impl Picker {
    fn new(dtype: DType, tiling: Tiling, picks: Vec<Vec<u64>>) -> Result<Self> {
        let whole = check(&picks, &tiling.region)?;
        let tile = |axis, cell| tiling.touching(&tiling.region.with(axis, cell..cell + 1));
        let runs = PickGroups::new(&picks, |axis, cell| tile(axis, cell).0[axis].start);
        let cells = vec![0; whole.cells() as usize * dtype.size()];
        Ok(Self { dtype, tiling, picks, whole, runs, cells })
    }

    /// The position of one of the tiles that it touches, and the hull of its picks there.
    fn tile(&self, nth: u64) -> (Vec<u64>, Region) {
        let cells = hull(&self.picks, &self.runs.part(nth));
        (self.tiling.touching(&cells).start(), cells)
    }

    fn read(&mut self, brick: &mut Brick, tiles: Range<u64>) -> Result<()> {
        let mut buffer = Buffer::default();
        for nth in tiles {
            let (position, region) = self.tile(nth);
            brick.read_part(&position, &region, &mut buffer)?;
            self.pick(&region, &buffer);
        }
        Ok(())
    }

    /// Takes the picks that lie in a box of cells.
    fn pick(&mut self, region: &Region, cells: &[u8]) {
        let inside = |(picks, range): (&Vec<u64>, &Range<u64>)| {
            let before = |cell| picks.partition_point(|&pick| pick < cell) as u64;
            before(range.start)..before(range.end)
        };
        let part = self.picks.iter().zip(&region.0).map(inside).collect();
        let positions = within(&self.picks, &part).zip(&region.0).fold(vec![0], spread);
        let size = self.dtype.size();
        let cell = |position: u64| &cells[position as usize * size..][..size];
        let picked: Vec<u8> = positions.into_iter().flat_map(cell).copied().collect();
        copy_cells((&part, &picked), (&self.whole, &mut self.cells), size);
    }

    fn packed(&self) -> EncodedCells {
        EncodedCells::pack(self.dtype, &self.whole, &self.cells, false)
    }
}

/// Extends positions in C order by one more axis, which has this range and these picks.
fn spread(outer: Vec<u64>, (picks, range): (&[u64], &Range<u64>)) -> Vec<u64> {
    let position = |outer, pick| outer * (range.end - range.start) + (pick - range.start);
    outer
        .into_iter()
        .flat_map(|outer| picks.iter().map(move |pick| position(outer, pick)))
        .collect()
}

/// Each axis's picks, cut into the runs that share a brick, or a tile.
struct PickGroups(Vec<Vec<Range<u64>>>);

impl PickGroups {
    fn new(picks: &[Vec<u64>], home: impl Fn(usize, u64) -> u64) -> Self {
        let cut = |(axis, picks): (usize, &Vec<u64>)| {
            let mut end = 0;
            let runs = picks.chunk_by(|&a, &b| home(axis, a) == home(axis, b)).map(|run| {
                end += run.len() as u64;
                end - run.len() as u64..end
            });
            runs.collect()
        };
        Self(picks.iter().enumerate().map(cut).collect())
    }

    fn count(&self) -> u64 {
        grid(&self.0).cells()
    }

    /// The box of the sample that lies in one of them.
    fn part(&self, number: u64) -> Region {
        let position = grid(&self.0).point(number);
        self.0.iter().zip(position).map(|(runs, run)| runs[run as usize].clone()).collect()
    }
}

fn grid<T>(axes: &[Vec<T>]) -> Region {
    axes.iter().map(|items| 0..items.len() as u64).collect()
}

/// The picks of a box of the sample.
fn within<'a>(picks: &'a [Vec<u64>], part: &'a Region) -> impl Iterator<Item = &'a [u64]> {
    picks.iter().zip(&part.0).map(|(picks, run)| &picks[run.start as usize..run.end as usize])
}

/// The smallest box of cells that holds a box of the sample.
fn hull(picks: &[Vec<u64>], part: &Region) -> Region {
    within(picks, part).map(|picks| picks[0]..picks[picks.len() - 1].saturating_add(1)).collect()
}

/// The sample's own shape, if it is a sound sample of a region.
fn check(picks: &[Vec<u64>], region: &Region) -> Result<Region> {
    let whole = grid(picks);
    let is_sound = (1..=limits::READ_BYTES / 8).contains(&whole.cells())
        && picks.iter().all(|picks| picks.is_sorted())
        && region.contains(&hull(picks, &whole));
    ensure!(is_sound, Invalid, "a sample is empty, too large, out of order or out of range");
    Ok(whole)
}
