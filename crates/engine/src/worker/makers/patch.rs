//! Making a brick of an edited array, from the version before it (the *base*) and the new cells.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    task::{self, Poll, ready},
};

use halocline_catalog::Version;
use halocline_core::{
    BrickId, Digest, Packing, Program, Region, Result, ShardId, Tiling, copy_cells, error,
};
use halocline_pass::TileSource;
use halocline_store::{Buffer, Entry, Inheritance, Packer, Size};

use super::write::write;
use crate::{
    local::{PRODUCER_BYTES, Producer},
    reader::Reader,
    source::{OpenBrick, Source},
    wire::Base,
    worker::context::{Context, LazyManifest, Made, Origin, StoredBrick},
};

/// How one brick is made.
#[derive(Debug, PartialEq)]
enum PatchPlan {
    /// All its cells are new, so the brick of new cells is linked.
    LinkNew,
    /// None of its cells is new, so the base's brick is linked.
    LinkBase,
    /// The tiles that these new cells touch are made again, and the others are shared with the base.
    Splice { new: Region },
    /// A small array has outgrown its layout, so these old cells are read and cut into tiles afresh.
    Recut { old: Region },
}

/// How the base's cells are laid out, compared with the output's.
#[derive(Clone, Copy, PartialEq)]
enum BaseLayout {
    Same,
    Outgrown,
}

impl PatchPlan {
    fn of(cells: &Region, written: &Region, base: &Region, layout: BaseLayout) -> Self {
        let Some(old) = cells.intersect(base).filter(|_| !written.contains(cells)) else {
            return Self::LinkNew;
        };
        match (layout, cells.intersect(written)) {
            (BaseLayout::Outgrown, _) => Self::Recut { old },
            (BaseLayout::Same, Some(new)) => Self::Splice { new },
            (BaseLayout::Same, None) => Self::LinkBase,
        }
    }
}

/// A brick that goes into one of the output's.
struct Ingredient {
    source: Source,
    entry: Entry,
    /// The shard in which this node has a sound copy, whose files can be shared.
    sound_in: Option<ShardId>,
}

pub struct PatchMaker {
    context: Arc<Context>,
    reader: Reader,
    base: Version,
    /// The base's manifests, by shard.
    manifests: BTreeMap<u32, LazyManifest>,
    /// Where the new cells are.
    written: Region,
}

impl PatchMaker {
    pub fn new(context: Arc<Context>, reader: Reader, base: Base, written: Region) -> Self {
        let Base { version: base, manifests: hashes } = base;
        let manifest = |(index, hash)| (index, LazyManifest::new(base.cells.shard(index), hash));
        Self {
            context,
            reader,
            manifests: hashes.into_iter().map(manifest).collect(),
            base,
            written,
        }
    }

    pub async fn make(&self, shard: ShardId, brick: BrickId) -> Result<Made> {
        let Context { local, plan, resources, .. } = &*self.context;
        let (cells, size) = (plan.cells_of(brick), plan.stage().dtype.size());
        let is_same = self.base.layout == **plan.layout();
        let layout = if is_same { BaseLayout::Same } else { BaseLayout::Outgrown };
        let blank = || Splice::new(plan.layout().tiling(&cells), plan.layout().time_axis, size);
        match PatchPlan::of(&cells, &self.written, &self.base.schema.region, layout) {
            PatchPlan::LinkNew => {
                // This same job wrote the brick, so it does not count as earlier work.
                let (entry, stored) = self.adopt(self.new_brick(brick).await?, shard).await?;
                Ok(Made::new(entry, Size { stored, shared: 0 }, Origin::New))
            }
            PatchPlan::LinkBase => {
                let (entry, stored) = self.adopt(self.base_brick(brick).await?, shard).await?;
                Ok(Made::new(entry, Size::linked(stored), Origin::Linked))
            }
            PatchPlan::Splice { new } => {
                let Ingredient { source, entry, sound_in } = self.base_brick(brick).await?;
                let mut splice = Splice { stored: vec![source.open(entry).await?], ..blank() };
                let kept = splice.leave_untouched(&self.written);
                if let Some(shard) = sound_in {
                    let account = resources.output_account().clone();
                    let opening = local.store.blocking(move |it| it.brick(shard, entry, &account));
                    splice.shared = Some(Inheritance { brick: opening.await?, tiles: kept });
                } else {
                    splice.copied = kept.into();
                }
                self.finish(splice, shard, brick, Origin::Redone(new)).await
            }
            PatchPlan::Recut { old } => {
                let _memory = local.memory.inputs.reserve(old.cells() * size as u64).await;
                let read = self.reader.read(&self.base.user, &self.base, &old).await?;
                let splice = Splice { read: Some((old, read)), ..blank() };
                self.finish(splice, shard, brick, Origin::New).await
            }
        }
    }

    /// Lays any new cells over the old ones, and writes the brick.
    async fn finish(
        &self,
        mut splice: Splice,
        shard: ShardId,
        brick: BrickId,
        origin: Origin,
    ) -> Result<Made> {
        let Context { plan, resources, .. } = &*self.context;
        if splice.tiling.region.meets(&self.written) {
            let Ingredient { source, entry, .. } = self.new_brick(brick).await?;
            splice.stored.push(source.open(entry).await?);
        }
        splice.read_ahead();
        // A patched brick has no cache key, so no job looks it up by what it was made from.
        let key = plan.brick_key(brick, Digest::default());
        let turn = resources.output_turn().await;
        Ok(write(&self.context, shard, key, splice, turn).await?.into_made(origin))
    }

    /// Gives a shard a brick under the same name, and gives its size.
    async fn adopt(&self, brick: Ingredient, into: ShardId) -> Result<(Entry, u64)> {
        let (Ingredient { source, entry, sound_in }, restorer) = (brick, &self.context.restorer);
        let bytes = match sound_in {
            Some(shard) => restorer.link((entry, shard), entry, into).await?.stored_bytes(),
            None => restorer.restore(&source, entry, into).await?,
        };
        Ok((entry, bytes))
    }

    async fn new_brick(&self, brick: BrickId) -> Result<Ingredient> {
        let Context { local, sources, resources, .. } = &*self.context;
        let manifest = sources.manifest(Program::NEW_CELLS, brick)?;
        let StoredBrick { shard, entry } = sources.find(&manifest, brick).await?;
        let source = sources.source(&manifest, resources.output_account());
        Ok(Ingredient { source, entry, sound_in: local.store.has(shard, entry).then_some(shard) })
    }

    /// One of the base's bricks. This node's copy is read first, and unless it is sound the other
    /// replicas' are used. The new version must not begin with fewer good copies than it cites.
    async fn base_brick(&self, brick: BrickId) -> Result<Ingredient> {
        let Context { local, routes, sources, resources, .. } = &*self.context;
        let index = self.base.layout.shard_of(brick);
        let lacking = || error!(Corrupt, "the version lacks shard {index}");
        let manifest = self.manifests.get(&index).ok_or_else(lacking)?;
        // Only one of a striped shard's workers has the base.
        let is_striped = sources.is_striped(self.base.cells);
        is_striped.then(|| self.borrow_base(index));
        let old @ StoredBrick { shard, entry } = sources.find(manifest, brick).await?;
        let is_sound = local.store.has(shard, entry) && self.context.check(old).await.is_ok();
        let (replicas, account) = (routes.replica_set(index), resources.output_account());
        let source = Source::new(local, shard, replicas.all(), account).striped(is_striped);
        Ok(Ingredient { source, entry, sound_in: is_sound.then_some(shard) })
    }

    pub fn base_shard(&self, index: u32) -> ShardId {
        self.base.cells.shard(index)
    }

    /// Lets this node borrow what it lacks of the base's shard.
    pub fn borrow_base(&self, index: u32) {
        if let Some(manifest) = self.manifests.get(&index) {
            manifest.borrow_from(self.context.routes.replica_set(index).all().to_vec());
        }
    }
}

/// Makes the tiles of a brick that are not kept. Each is made from all the sources that reach it,
/// with later ones on top.
struct Splice {
    tiling: Tiling,
    size: usize,
    /// The tiles still to make.
    tiles: VecDeque<Vec<u64>>,
    /// The tiles that are kept are shared with this node's copy of the base, or else copied from
    /// the first of the stored bricks.
    shared: Option<Inheritance>,
    copied: VecDeque<Vec<u64>>,
    /// The sources: first any cells in memory, and then the stored bricks.
    read: Option<(Region, Vec<u8>)>,
    stored: Vec<OpenBrick>,
    /// How many of those bricks are in the tile that is being made, and their tiles' packings.
    laid: usize,
    packings: Vec<Packing>,
    buffers: [Buffer; 2],
}

impl Splice {
    fn new(tiling: Tiling, time_axis: usize, size: usize) -> Self {
        let tiles = tiling.positions().points_along(time_axis).collect();
        let (shared, copied, read, stored, laid, packings, buffers) = Default::default();
        Self { tiling, size, tiles, shared, copied, read, stored, laid, packings, buffers }
    }

    /// Gives the tiles that `written` does not touch, and will not make them.
    fn leave_untouched(&mut self, written: &Region) -> Vec<Vec<u64>> {
        let is_touched = |position: &Vec<u64>| self.tiling.tile(position).meets(written);
        let (touched, kept): (Vec<_>, _) = self.tiles.drain(..).partition(is_touched);
        self.tiles = touched.into();
        kept
    }

    fn read_ahead(&mut self) {
        for brick in &mut self.stored {
            let cells = brick.contents().tiling.region.clone();
            let tiles = self.copied.iter().chain(&self.tiles);
            brick.read_ahead(&mut tiles.filter(|it| self.tiling.tile(it).meets(&cells)).cloned());
        }
    }

    fn add_tile(&mut self, packer: &mut Packer) -> Poll<Result<()>> {
        let [into, part] = &mut self.buffers;
        if let Some(position) = self.copied.front() {
            ready!(self.stored[0].copy_tile(position, packer, part))?;
            self.copied.pop_front();
        } else if let Some(position) = self.tiles.front() {
            let tile = self.tiling.tile(position);
            if self.laid == 0 {
                into.reset(tile.cells() as usize * self.size);
                if let Some((region, cells)) = &self.read {
                    copy_cells((region, cells), (&tile, into), self.size);
                }
            }
            for brick in &mut self.stored[self.laid..] {
                if brick.contents().tiling.region.meets(&tile) {
                    let region = ready!(brick.read_tile(position, part))?;
                    copy_cells((&region, part), (&tile, into), self.size);
                    self.packings.extend(brick.packings());
                }
                self.laid += 1;
            }
            packer.add_with(position, into, &std::mem::take(&mut self.packings));
            self.laid = 0;
            self.tiles.pop_front();
        }
        Poll::Ready(Ok(()))
    }
}

impl Producer for Splice {
    fn advance(&mut self, packer: &mut Packer) -> Result<bool> {
        let _ = self.add_tile(packer)?;
        Ok(self.copied.len() + self.tiles.len() > 0)
    }

    fn poll_ready(&mut self, context: &mut task::Context) -> Poll<Result<()>> {
        for brick in &mut self.stored {
            ready!(brick.poll_ready(context))?;
        }
        Poll::Ready(Ok(()))
    }

    fn inheritance(&mut self) -> Option<Inheritance> {
        self.shared.take()
    }

    fn memory_bytes(&self) -> u64 {
        PRODUCER_BYTES + self.stored.iter().map(OpenBrick::memory_bytes).sum::<u64>()
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::{BaseLayout::*, PatchPlan::*, *};

    fn days(days: Range<u64>) -> Region {
        Region::of_shape(&[1, 5]).with(0, days)
    }

    #[test]
    fn only_a_brick_with_both_old_and_new_cells_is_written() {
        let append =
            |brick, layout| PatchPlan::of(&days(brick), &days(20..40), &days(0..20), layout);
        assert_eq!(append(0..16, Same), LinkBase);
        assert_eq!(append(16..32, Same), PatchPlan::Splice { new: days(20..32) });
        assert_eq!(append(32..40, Same), LinkNew);
        assert_eq!(append(0..16, Outgrown), Recut { old: days(0..16) });
        assert_eq!(append(0..40, Outgrown), Recut { old: days(0..20) });
        assert_eq!(PatchPlan::of(&days(0..16), &days(0..18), &days(0..20), Same), LinkNew);
    }
}
