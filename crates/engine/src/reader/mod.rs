//! Reading cells for a client.

mod pieces;
mod sample;
mod serve;

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use halocline_catalog::{Located, Version};
use halocline_core::{
    BrickId, Canvas, Choice, DType, Digest, Region, Result, ensure, error, limits,
};
use halocline_platform::Account;
use halocline_store::{Brick, Buffer};
use tokio::time::timeout;

use crate::{
    local::{LocalNode, errand, user_number},
    reader::pieces::Pieces,
    timeouts,
    wire::{EncodedCells, GetTiles, Named, batches},
};

/// Runs of tiles that one read keeps in flight. Together they are no larger than the read.
const WINDOW: usize = 32;
/// A read of few tiles is cut into shorter runs, so that more cores share it, but none shorter than this.
const LEAST_RUN: u64 = 2;
/// The same for tiles that are only handed on.
const LEAST_STORED_RUN: u64 = 8;

/// What a read makes of each run of tiles. Its methods block, and may be given a run again.
pub(crate) trait Output: Send + Sync + 'static {
    type Run: Send;

    /// Takes the tiles at these positions from this node's own disk.
    fn own(&self, brick: Brick, positions: Vec<Vec<u64>>) -> Result<Self::Run>;

    /// Takes boxes of cells that another node has sent.
    fn sent(&self, dtype: DType, encoded_tiles: Vec<(Region, EncodedCells)>) -> Result<Self::Run>;
}

impl Output for Canvas {
    type Run = ();

    fn own(&self, mut brick: Brick, positions: Vec<Vec<u64>>) -> Result<()> {
        let mut buffer = Buffer::default();
        for position in positions {
            let (tile, _) = brick.read_tile(&position, &mut buffer)?;
            self.paste(&tile, &buffer);
        }
        Ok(())
    }

    fn sent(&self, dtype: DType, encoded_tiles: Vec<(Region, EncodedCells)>) -> Result<()> {
        let mut buffer = Buffer::default();
        for (tile, encoded_tile) in encoded_tiles {
            encoded_tile.unpack(dtype, &tile, &mut buffer)?;
            self.paste(&tile, &buffer);
        }
        Ok(())
    }
}

/// Reads stored cells for clients, from whichever replica has them, and serves this node's to others.
#[derive(Clone)]
pub struct Reader {
    local: LocalNode,
}

struct Reading<'a, O> {
    reader: &'a Reader,
    version: &'a Version,
    located: Located,
    account: Account,
    region: Region,
    output: Arc<O>,
    /// The fewest tiles that are worth a run of their own.
    least_run: u64,
}

impl Reader {
    pub(crate) fn new(local: LocalNode) -> Self {
        Self { local }
    }

    /// The cells of a region of a version, in C order. Cells that no replica can give are an error.
    pub async fn read(&self, user: &str, version: &Version, region: &Region) -> Result<Vec<u8>> {
        check(version, region)?;
        let cells = Arc::new(Canvas::new(region, version.schema.dtype.size()));
        self.read_to(user, (version, region), cells.clone(), LEAST_RUN).await?;
        Ok(cells.take())
    }

    /// The same cells, mostly as they are stored, for [`unpack_pieces`](crate::unpack_pieces) to
    /// decode and check. If that finds damage, [`Reader::read`] has it repaired.
    pub async fn read_pieces(
        &self,
        user: &str,
        version: &Version,
        region: &Region,
    ) -> Result<Vec<Bytes>> {
        check(version, region)?;
        let pieces = Arc::new(Pieces { schema: version.schema.clone(), region: region.clone() });
        self.read_to(user, (version, region), pieces, LEAST_STORED_RUN).await
    }

    async fn read_to<O: Output>(
        &self,
        user: &str,
        (version, region): (&Version, &Region),
        output: Arc<O>,
        least_run: u64,
    ) -> Result<Vec<O::Run>> {
        let shards: Vec<u32> = version.layout.shards(region).into_iter().collect();
        let mut reading = Reading {
            reader: self,
            version,
            located: self.local.catalog.locate_recent(version.cells, &shards).await?,
            account: errand(user_number(user)),
            region: region.clone(),
            output,
            least_run,
        };
        let cause = match reading.run().await {
            Ok(runs) => return Ok(runs),
            Err(cause) => cause,
        };
        // The version may have been purged meanwhile, or its shards moved.
        let located = self.local.catalog.locate(version.cells, Some(shards)).await?;
        let Version { name, number, .. } = version;
        let lost =
            |cause| error!(Unavailable, "no replica can give part of {name}@{number}: {cause}");
        if located == std::mem::replace(&mut reading.located, located.clone()) {
            return Err(lost(cause));
        }
        reading.run().await.map_err(lost)
    }
}

fn check(version: &Version, region: &Region) -> Result<()> {
    let bytes = region.cells().saturating_mul(version.schema.dtype.size() as u64);
    let is_inside = bytes > 0 && version.schema.region.contains(region);
    ensure!(is_inside, Invalid, "the box is empty or outside the array");
    let most = limits::READ_BYTES;
    ensure!(bytes <= most, Invalid, "one read is limited to {} MiB", most >> 20);
    Ok(())
}

impl<O: Output> Reading<'_, O> {
    async fn run(&self) -> Result<Vec<O::Run>> {
        let layout = &self.version.layout;
        let (mut runs, mut tiles) = (Vec::new(), 0);
        for brick in layout.bricks(&self.region) {
            let part = layout.clip(brick, &self.region).expect("the brick touches the region");
            let stored =
                layout.clip(brick, &self.version.schema.region).expect("the region is the array's");
            for run in batches(&layout.tiling(&stored), &part) {
                tiles += run.end - run.start;
                runs.push((brick, part.clone(), run));
            }
        }
        let longest = tiles.div_ceil(WINDOW as u64).max(self.least_run);
        let runs = runs.into_iter().flat_map(|(brick, part, run)| {
            let shorter =
                move |first: u64| (brick, part.clone(), first..run.end.min(first + longest));
            (run.start..run.end).step_by(longest as usize).map(shorter)
        });
        stream::iter(runs.collect::<Vec<_>>())
            .map(|(brick, part, tiles)| self.fetch(brick, part, tiles))
            .buffer_unordered(WINDOW)
            .try_collect()
            .await
    }

    async fn read_own(
        &self,
        manifest: Digest,
        brick: BrickId,
        tiles: Range<u64>,
    ) -> Result<O::Run> {
        let shard = self.version.cells.shard(self.version.layout.shard_of(brick));
        let (store, account) = (self.reader.local.store.clone(), self.account.clone());
        let (region, output) = (self.region.clone(), self.output.clone());
        let reading = self.reader.local.workers().compute(account.share, move || {
            let mut brick =
                store.brick(shard, store.manifest(shard, manifest)?.entry(brick)?, &account)?;
            let tiling = &brick.contents().tiling;
            let part = tiling.region.intersect(&region).expect("the brick touches the region");
            let touched = tiling.touching(&part);
            let positions: Vec<_> = tiles.map(|tile| touched.point(tile)).collect();
            brick.read_ahead(positions.iter().cloned());
            output.own(brick, positions)
        });
        reading.await
    }

    async fn fetch(&self, brick: BrickId, part: Region, tiles: Range<u64>) -> Result<O::Run> {
        let Self { reader, version, located, account, .. } = self;
        let index = version.layout.shard_of(brick);
        let manifest = *located
            .manifests
            .get(&index)
            .ok_or_else(|| error!(Corrupt, "the version lacks shard {index}"))?;
        // Read here if possible. Otherwise spread the readers of a popular brick over its replicas.
        let (replicas, me) = (reader.local.replicas(&located.placement, index), reader.local.me());
        let mut choice = Choice::turn(reader.local.platform.host.random());
        if replicas.members().contains(me) {
            if let Ok(Ok(run)) =
                timeout(timeouts::SLOW_READ, self.read_own(manifest, brick, tiles.clone())).await
            {
                return Ok(run);
            }
            choice = choice.with_last(me.id);
        }

        let (shard, tiling) = (version.cells.shard(index), version.layout.tiling(&part));
        let brick = Named::InManifest { manifest, brick };
        let call =
            GetTiles { user: account.share.user, shard, brick, cells: part, tiles: tiles.clone() };
        let encoded_tiles = reader
            .local
            .peers
            .any(replicas.choose(choice), &call, timeouts::SLOW_READ, account)
            .await?;
        ensure!(
            encoded_tiles.len() as u64 == tiles.end - tiles.start,
            Corrupt,
            "a replica sent too few tiles"
        );
        let (dtype, output) = (version.schema.dtype, self.output.clone());
        let tiles = tiles.map(|number| tiling.tile(&tiling.positions().point(number)));
        let encoded_tiles = tiles.zip(encoded_tiles).collect();
        reader
            .local
            .workers()
            .compute(account.share, move || output.sent(dtype, encoded_tiles))
            .await
    }
}
