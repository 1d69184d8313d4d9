//! Making a brick of an edited array from the version before it and the new cells.
//!
//! A brick that is all old or all new is linked. Any other shares the old one's untouched tiles.
//! Only when a small array has outgrown its layout are its cells read, and cut afresh.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use halocline_core::{BrickId, Region, Result, ShardId, Stored, Tiling, copy_cells, error};
use halocline_store::{Brick, Buffer, Inheritance, Key, Manifest, Packer, Size};
use tokio::sync::OnceCell;

use super::{
    run::{Run, Source},
    shard::Made,
};
use crate::{local::Producer, wire::Base};

const NEW_CELLS: Stored = Stored::Stage(0);

/// The version that a run patches, and its manifests, each read when first needed.
pub struct Patched {
    base: Base,
    manifests: BTreeMap<u32, OnceCell<Manifest>>,
}

impl From<Base> for Patched {
    fn from(base: Base) -> Self {
        Self {
            manifests: base.manifests.keys().map(|&shard| (shard, OnceCell::new())).collect(),
            base,
        }
    }
}

impl Run {
    pub async fn patch_brick(
        self: &Arc<Self>,
        shard: ShardId,
        brick: BrickId,
        written: &Region,
    ) -> Result<Made> {
        let patched =
            self.patched.as_ref().ok_or_else(|| error!(Internal, "a patch needs a base"))?;
        let base = &patched.base.version;
        let cells = self.layout.clip(brick, &self.stage.output).expect("the brick is the output's");
        let (new, is_shared) = (cells.intersect(written), base.layout == self.layout);
        let old = match cells.intersect(&base.schema.region) {
            Some(old) if new.as_ref() != Some(&cells) => old,
            _ => return self.adopt(self.source(NEW_CELLS, brick).await?, shard, None).await,
        };
        if is_shared && new.is_none() {
            return self
                .adopt(self.base_brick(patched, brick).await?, shard, Some(Vec::new()))
                .await;
        }

        let (dtype, tiling) = (self.stage.dtype, self.layout.tiling(&cells));
        let bytes = if is_shared { 0 } else { old.cells() * dtype.size() as u64 };
        let _memory = self.local.memory.inputs.reserve(bytes).await;
        let mut splice = Splice::new(tiling.clone(), self.layout.time_axis, dtype.size());
        if is_shared {
            let source = self.base_brick(patched, brick).await?;
            splice.keep(self.open(source, &self.account).await?, written);
            splice.stored.push(self.open(source, &self.account).await?);
        } else {
            let read = self.worker.reader.read(&base.user, base, &old).await?;
            splice.read = Some((old, read));
        }
        if new.is_some() {
            splice
                .stored
                .push(self.open(self.source(NEW_CELLS, brick).await?, &self.account).await?);
        }
        let turn = self.apply_turns.acquire().await.expect("turns are never closed");
        let (entry, size, _) = self
            .local
            .write_brick(
                shard,
                Key::in_lineage(self.lineage, brick),
                (dtype, tiling),
                Box::new(splice),
                &self.account,
                Some(turn),
            )
            .await?;
        let redone = is_shared.then(|| new.into_iter().collect());
        Ok(Made { entry, size, balance: 0, redone })
    }

    /// Links a brick in as it is.
    async fn adopt(
        &self,
        source: Source,
        shard: ShardId,
        redone: Option<Vec<Region>>,
    ) -> Result<Made> {
        let stored = self.link(source, shard, source.entry).await?.stored_bytes();
        // A brick that is all new was written by this same job.
        let size = Size { stored, shared: if redone.is_some() { stored } else { 0 } };
        Ok(Made { entry: source.entry, size, balance: 0, redone })
    }

    async fn base_brick(
        &self,
        Patched { base, manifests }: &Patched,
        brick: BrickId,
    ) -> Result<Source> {
        let shard = base.version.cells.shard(self.layout.shard_of(brick));
        let lacking = || error!(Corrupt, "the version lacks shard {}", shard.index);
        let (&hash, manifest) = base
            .manifests
            .get(&shard.index)
            .zip(manifests.get(&shard.index))
            .ok_or_else(lacking)?;
        let read = || self.local.store.blocking(move |store| store.manifest(shard, hash));
        Ok(Source { shard, entry: manifest.get_or_try_init(read).await?.entry(brick)? })
    }
}

/// Makes the tiles of a brick that are not kept, each from all that reaches it, the later on top.
struct Splice {
    tiling: Tiling,
    size: usize,
    /// The tiles still to make.
    tiles: VecDeque<Vec<u64>>,
    kept: Option<Inheritance>,
    read: Option<(Region, Vec<u8>)>,
    stored: Vec<Brick>,
    buffers: [Buffer; 2],
}

impl Splice {
    fn new(tiling: Tiling, time_axis: usize, size: usize) -> Self {
        let tiles = tiling.positions().points_along(time_axis).collect();
        let (kept, read, stored, buffers) = Default::default();
        Self { tiling, size, tiles, kept, read, stored, buffers }
    }

    /// Leaves the tiles that `written` does not touch to an earlier brick.
    fn keep(&mut self, brick: Brick, written: &Region) {
        let is_touched =
            |position: &Vec<u64>| self.tiling.tile(position).intersect(written).is_some();
        let (touched, tiles): (Vec<_>, _) = self.tiles.drain(..).partition(is_touched);
        (self.tiles, self.kept) = (touched.into(), Some(Inheritance { brick, tiles }));
    }
}

impl Producer for Splice {
    fn inheritance(&mut self) -> Option<Inheritance> {
        self.kept.take()
    }

    fn advance(&mut self, packer: &mut Packer) -> Result<bool> {
        let Some(position) = self.tiles.pop_front() else { return Ok(false) };
        let (tile, [into, part]) = (self.tiling.tile(&position), &mut self.buffers);
        let into = into.reset(tile.cells() as usize * self.size);
        if let Some((region, cells)) = &self.read {
            copy_cells((region, cells), (&tile, into), self.size);
        }
        let mut packings = Vec::new();
        for brick in &mut self.stored {
            if brick.contents().tiling.region.intersect(&tile).is_some() {
                let (region, _) = brick.read_tile(&position, part)?;
                copy_cells((&region, part), (&tile, into), self.size);
                packings.extend(brick.packings());
            }
        }
        packer.add_with(&position, into, &packings);
        Ok(true)
    }
}
