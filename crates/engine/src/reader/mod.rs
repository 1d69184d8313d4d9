//! Reading cells for a client.

mod crowds;
mod pieces;
mod sample;

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use halocline_catalog::{Located, Version};
use halocline_core::{Canvas, Choice, Digest, ErrorKind, Region, Result, ensure, error, limits};

use crate::{
    local::{LocalNode, errand, user_number},
    reader::{crowds::Crowds, pieces::pieces},
    source::{Source, TileRun, run_length},
    wire::{Named, StoredTile},
};

/// Runs of tiles that one read keeps in flight. Together they are no larger than the read.
const WINDOW: usize = 32;
/// A read of few tiles is cut into shorter runs, so that more cores share it, but none shorter than this.
const LEAST_RUN: usize = 2;
/// The same for tiles that are only handed on.
const LEAST_STORED_RUN: usize = 8;

/// Reads stored cells for clients, from whichever replica has them.
#[derive(Clone)]
pub struct Reader {
    local: LocalNode,
    crowds: Crowds,
}

impl Reader {
    pub(crate) fn new(local: LocalNode) -> Self {
        Self { local, crowds: Crowds::default() }
    }

    /// The cells of a region of a version, in C order. Cells that no replica can give are an error.
    pub async fn read(&self, user: &str, version: &Version, region: &Region) -> Result<Vec<u8>> {
        check(version, region)?;
        let cells = Arc::new(Canvas::new(region, version.schema.dtype.size()));
        let read = |source: Source, run: TileRun| {
            let canvas = cells.clone();
            let paste = move |tile: &StoredTile, cells: &[u8]| {
                canvas.paste(&tile.region, cells);
                true
            };
            async move { source.read_checked(&run, paste).await.map(drop) }
        };
        self.read_runs(user, (version, region), LEAST_RUN, read).await?;
        Ok(cells.take())
    }

    /// The same for a client. Those that want the same cells at once share one reading.
    pub async fn read_shared(
        &self,
        user: &str,
        version: &Version,
        region: &Region,
    ) -> Result<Bytes> {
        let reading = async { Ok(vec![self.read(user, version, region).await?.into()]) };
        Ok(self.share("cells", (version, region), reading).await?.remove(0))
    }

    /// The same cells, mostly as they are stored, for [`unpack_pieces`](crate::unpack_pieces) to
    /// decode and check. If that finds damage, [`Reader::check_copies`] has it repaired.
    pub async fn read_pieces(
        &self,
        user: &str,
        version: &Version,
        region: &Region,
    ) -> Result<Vec<Bytes>> {
        check(version, region)?;
        let schema = Arc::new(version.schema.clone());
        let read = |source: Source, run: TileRun| {
            let schema = schema.clone();
            async move { source.read_stored(&run, false, move |tiles| pieces(&schema, tiles)).await? }
        };
        let reading = self.read_runs(user, (version, region), LEAST_STORED_RUN, read);
        self.share("tiles", (version, region), reading).await
    }

    async fn share(
        &self,
        form: &str,
        (version, region): (&Version, &Region),
        reading: impl Future<Output = Result<Vec<Bytes>>>,
    ) -> Result<Vec<Bytes>> {
        let name = Digest::of_value(&(form, version.cells, &version.schema, region));
        self.crowds.share(name, &self.local.memory, Box::pin(reading)).await
    }

    /// Has every replica check its tiles of a region, and so repair any that are damaged. It shares
    /// nothing, and no later read shares an answer from before it.
    pub async fn check_copies(&self, user: &str, version: &Version, region: &Region) -> Result<()> {
        check(version, region)?;
        let read = |source: Source, run: TileRun| async move {
            source.check_copies(&run).await;
            Ok(())
        };
        let checked = self.read_runs(user, (version, region), LEAST_STORED_RUN, read).await;
        self.crowds.forget();
        checked.map(drop)
    }

    /// What `read` makes of each run of a region's tiles.
    async fn read_runs<T, F: Future<Output = Result<T>>>(
        &self,
        user: &str,
        (version, region): (&Version, &Region),
        least_run: usize,
        read: impl Fn(Source, TileRun) -> F,
    ) -> Result<Vec<T>> {
        let read = &read;
        let read_all = |located: &Located| {
            let runs = self.runs(user, (version, region), located, least_run);
            async move {
                let reads = stream::iter(runs?).map(|(source, run)| read(source, run));
                reads.buffer_unordered(WINDOW).try_collect().await
            }
        };
        let shards: Vec<u32> = version.layout.shards(region).into_iter().collect();
        let recent = self.local.catalog.locate_recent(version.cells, &shards).await?;
        let cause = match read_all(&recent).await {
            Ok(runs) => return Ok(runs),
            Err(cause) => cause,
        };
        if cause.kind == ErrorKind::Corrupt {
            self.ensure_no_suspect().await?;
        }
        // The version may have been purged meanwhile, or its shards moved.
        let located = self.local.catalog.locate(version.cells, Some(shards)).await?;
        let Version { name, number, .. } = version;
        let lost =
            |cause| error!(Unavailable, "no replica can give part of {name}@{number}: {cause}");
        let (now, before) = (&located.placement, &recent.placement);
        if now.shards().all(|shard| now.replicas(shard) == before.replicas(shard)) {
            return Err(lost(cause));
        }
        read_all(&located).await.map_err(lost)
    }

    /// A node that miscalculates takes sound packed tiles for damaged, and has been named for that by now.
    async fn ensure_no_suspect(&self) -> Result<()> {
        let (me, members) = (self.local.me(), self.local.catalog.fresh_members().await?);
        ensure!(
            members.iter().all(|it| it.peer.id != me.id || it.sanction.is_none()),
            Unavailable,
            "node {} has miscalculated, and cannot decode these cells; ask another node",
            me.addr
        );
        Ok(())
    }

    /// Cuts a read into runs, and says where each is to be had.
    fn runs(
        &self,
        user: &str,
        (Version { cells, layout, schema, .. }, region): (&Version, &Region),
        located: &Located,
        least_run: usize,
    ) -> Result<Vec<(Source, TileRun)>> {
        let (local, account) = (&self.local, errand(user_number(user)));
        let tiling =
            |brick, cells| layout.tiling(&layout.clip(brick, cells).expect("it is touched"));
        let tiles = layout.bricks(region).map(|brick| tiling(brick, region).positions().cells());
        let longest = (tiles.sum::<u64>() as usize).div_ceil(WINDOW).max(least_run);
        let mut runs = Vec::new();
        for brick in layout.bricks(region) {
            let index = layout.shard_of(brick);
            let lacking = || error!(Corrupt, "the version lacks shard {index}");
            let manifest = *located.manifests.get(&index).ok_or_else(lacking)?;
            let replicas = local.replicas(&located.placement, index);
            let name = Named::InManifest { manifest, brick };
            let length = longest.min(run_length(&tiling(brick, &schema.region)));
            for run in TileRun::all(name, schema.dtype, tiling(brick, region)).split(length) {
                // The readers of a popular brick are spread over its replicas.
                let nodes = replicas.choose(Choice::turn(local.platform.host.random()));
                let source = Source::new(local, cells.shard(index), &nodes, &account)
                    .striped(located.stripe_of(index).is_some());
                runs.push((source.held(replicas.members().contains(local.me())), run));
            }
        }
        Ok(runs)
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
