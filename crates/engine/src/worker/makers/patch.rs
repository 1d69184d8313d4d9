//! Making a brick of an edited array, from the version before it (the *base*) and the new cells.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use halocline_catalog::Version;
use halocline_core::{
    BrickId, Digest, Program, Region, Result, ShardId, Tiling, copy_cells, error,
};
use halocline_store::{Brick, Buffer, Inheritance, Packer, Size};

use super::write::write;
use crate::{
    local::Producer,
    reader::Reader,
    replicator::Replicator,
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

pub struct PatchMaker {
    context: Arc<Context>,
    reader: Reader,
    replicator: Replicator,
    base: Version,
    /// The base's manifests, by shard.
    manifests: BTreeMap<u32, LazyManifest>,
    /// Where the new cells are.
    written: Region,
}

impl PatchMaker {
    pub fn new(
        context: Arc<Context>,
        reader: Reader,
        replicator: Replicator,
        base: Base,
        written: Region,
    ) -> Self {
        let Base { version: base, manifests: hashes } = base;
        let manifest = |(index, hash)| (index, LazyManifest::new(base.cells.shard(index), hash));
        Self {
            context,
            reader,
            replicator,
            manifests: hashes.into_iter().map(manifest).collect(),
            base,
            written,
        }
    }

    pub async fn make(&self, shard: ShardId, brick: BrickId) -> Result<Made> {
        let Context { local, plan, sources, .. } = &*self.context;
        let (cells, size) = (plan.cells_of(brick), plan.stage().dtype.size());
        let is_same = self.base.layout == **plan.layout();
        let layout = if is_same { BaseLayout::Same } else { BaseLayout::Outgrown };
        let blank = || Splice::new(plan.layout().tiling(&cells), plan.layout().time_axis, size);
        match PatchPlan::of(&cells, &self.written, &self.base.schema.region, layout) {
            PatchPlan::LinkNew => {
                let new = sources.fetch(Program::NEW_CELLS, brick).await?;
                // This same job wrote the brick, so it does not count as earlier work.
                let stored = self.link(new, shard).await?;
                Ok(Made::new(new.entry, Size { stored, shared: 0 }, Origin::New))
            }
            PatchPlan::LinkBase => {
                let old = self.base_brick(brick).await?;
                Ok(Made::new(old.entry, Size::linked(self.link(old, shard).await?), Origin::Linked))
            }
            PatchPlan::Splice { new } => {
                let (old, mut splice) = (self.base_brick(brick).await?, blank());
                splice.keep(self.open(old).await?, &self.written);
                splice.stored.push(self.open(old).await?);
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
        let Context { plan, sources, resources, .. } = &*self.context;
        if splice.tiling.region.meets(&self.written) {
            splice.stored.push(self.open(sources.fetch(Program::NEW_CELLS, brick).await?).await?);
        }
        // A patched brick has no cache key, so no job looks it up by what it was made from.
        let key = plan.brick_key(brick, Digest::default());
        let turn = resources.output_turn().await;
        Ok(write(&self.context, shard, key, splice, turn).await?.into_made(origin))
    }

    /// Links a brick into a shard under the same name, and gives its size.
    async fn link(&self, brick: StoredBrick, shard: ShardId) -> Result<u64> {
        let Context { sources, resources, .. } = &*self.context;
        let linking =
            sources.link(brick, StoredBrick { shard, ..brick }, resources.output_account());
        Ok(linking.await?.stored_bytes())
    }

    async fn open(&self, brick: StoredBrick) -> Result<Brick> {
        let context = self.context.clone();
        let open = move || context.sources.open(brick, context.resources.output_account());
        self.context.local.store.blocking(move |_| open()).await
    }

    /// One of the base's bricks, once it has been read and found sound, or else copied afresh from
    /// the other replicas. The new version must not begin with fewer good copies than it cites.
    async fn base_brick(&self, brick: BrickId) -> Result<StoredBrick> {
        let Context { routes, sources, resources, .. } = &*self.context;
        let index = self.base.layout.shard_of(brick);
        let lacking = || error!(Corrupt, "the version lacks shard {index}");
        let old = sources.fetch_in(self.manifests.get(&index).ok_or_else(lacking)?, brick).await?;
        if self.context.check(old).await.is_err() {
            let (replicas, account) = (routes.replica_set(index), resources.output_account());
            self.replicator.fetch_brick(old.shard, old.entry, replicas.all(), account).await?;
            self.context.check(old).await?;
        }
        Ok(old)
    }

    /// Lets this node borrow what it lacks of the base's shard.
    pub fn borrow_base(&self, index: u32) {
        if let Some(manifest) = self.manifests.get(&index) {
            manifest.borrow_from(self.context.routes.replica_set(index).all().to_vec());
        }
    }

    /// Whether this node's copy of the base's shard is needed, and is damaged or missing.
    pub async fn has_lost_base(&self, index: u32) -> bool {
        let Context { plan, sources, .. } = &*self.context;
        match self.manifests.get(&index).filter(|_| self.base.layout == **plan.layout()) {
            Some(manifest) => sources.is_lost(manifest).await,
            None => false,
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
    kept: Option<Inheritance>,
    /// The sources: first any cells in memory, and then the stored bricks.
    read: Option<(Region, Vec<u8>)>,
    stored: Vec<Brick>,
    buffers: [Buffer; 2],
}

impl Splice {
    fn new(tiling: Tiling, time_axis: usize, size: usize) -> Self {
        let tiles = tiling.positions().points_along(time_axis).collect();
        Self {
            tiling,
            size,
            tiles,
            kept: None,
            read: None,
            stored: Vec::new(),
            buffers: Default::default(),
        }
    }

    /// Leaves the tiles that `written` does not touch to an earlier brick.
    fn keep(&mut self, brick: Brick, written: &Region) {
        let is_touched = |position: &Vec<u64>| self.tiling.tile(position).meets(written);
        let (touched, tiles): (Vec<_>, _) = self.tiles.drain(..).partition(is_touched);
        self.tiles = touched.into();
        self.kept = Some(Inheritance { brick, tiles });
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
            if brick.contents().tiling.region.meets(&tile) {
                let (region, _) = brick.read_tile(&position, part)?;
                copy_cells((&region, part), (&tile, into), self.size);
                packings.extend(brick.packings());
            }
        }
        packer.add_with(&position, into, &packings);
        Ok(true)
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
