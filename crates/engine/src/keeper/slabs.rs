//! Computing only the part of a brick that has changed since an earlier run.
//!
//! A *slab* is a brick's tiles at one position along time. Like the brick, it has a key that hashes
//! all that it depends on, and the keys are stored with the brick. A rerun looks at the latest brick
//! of the same [line](halocline_store::Key::line), computes from the first slab whose key differs to
//! the last, and shares the rest.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use futures::future::BoxFuture;
use halocline_core::{Digest, Region, Result};
use halocline_kernels::tile;
use halocline_store::{Brick, Contents, Inheritance, Packer, Store};
use serde::{Deserialize, Serialize};

use super::{
    brick::{Producer, TileByTile},
    run::{Run, Source},
};

/// How a brick is computed from its source, once its key is known.
pub trait Method: Send + 'static {
    /// The key of each of the brick's slabs.
    fn slab_keys(&mut self, source: &Contents) -> Vec<Digest>;

    /// Prepares to make `cells`, which are some of the slabs.
    fn start(self: Box<Self>, source: Brick, cells: Region) -> Starting;
}

pub type Starting = BoxFuture<'static, Result<Box<dyn Producer>>>;

/// What stands for some cells of a stored brick without reading them: for each slab, its span of
/// those cells and a hash of the tiles that hold them.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Marks(pub Vec<(Range<u64>, Digest)>);

impl Marks {
    pub fn of(Contents { tiling, tiles, .. }: &Contents, cells: &Region, time: usize) -> Self {
        let (all, touched) = (tiling.positions(), tiling.touching(cells));
        let first = touched.0[time].start;
        let numbers: Vec<u64> =
            touched.with(time, first..first + 1).points().map(|it| all.place(&it)).collect();
        let stride = all.cells_over(time + 1..all.rank());
        let across = Digest::of_value(&[&tiling.region, cells].map(|it| it.with(time, 0..0)));
        let mut bytes = Vec::new();
        let mark = |slab: u64| {
            let (stored, wanted) = (tiling.span(time, slab), &cells.0[time]);
            bytes.clear();
            bytes.extend(across.0);
            bytes.extend([stored.start, stored.end].into_iter().flat_map(u64::to_le_bytes));
            for number in &numbers {
                bytes.extend(tiles[(number + (slab - first) * stride) as usize].0);
            }
            (stored.start.max(wanted.start)..stored.end.min(wanted.end), tile::hash(&bytes))
        };
        Self(touched.0[time].clone().map(mark).collect())
    }

    /// The hashes of the slabs that overlap a span of time.
    pub fn within(&self, span: &Range<u64>) -> impl Iterator<Item = Digest> {
        let first = self.0.partition_point(|(slab, _)| slab.end <= span.start);
        self.0[first..].iter().take_while(|(slab, _)| slab.start < span.end).map(|&(_, hash)| hash)
    }
}

/// What is left to do for a brick.
pub struct Remainder {
    pub producer: Box<dyn Producer>,
    /// The cells that it will compute, unless that is all of them.
    pub cells: Option<Region>,
}

impl Run {
    /// The latest brick on this node that may have slabs for one of this line.
    pub fn forerunner(&self, line: u64) -> Option<Source> {
        let (entry, shard) = self.engine.store.latest_in(line).filter(|_| self.reuse)?;
        Some(Source { shard, entry })
    }

    pub async fn remainder(
        self: &Arc<Self>,
        (source, mut method): (Source, Box<dyn Method>),
        cells: &Region,
        line: u64,
    ) -> Result<Remainder> {
        let (run, forerunner) = (self.clone(), self.forerunner(line));
        let opening = self.engine.store.blocking(move |store: &Store| {
            let source = run.open_now(store, source, &run.account)?;
            let keys = method.slab_keys(source.contents());
            let open = |it: Source| store.brick(it.shard, it.entry, &run.account).ok();
            Ok((source, method, keys, forerunner.and_then(open)))
        });
        let (source, method, keys, earlier) = opening.await?;

        let (time, tiling) = (self.layout.time_axis, self.layout.tiling(cells));
        let (positions, mut stale) = (tiling.positions(), stale(&keys, earlier.as_ref()));
        if let Some(forerunner) = forerunner.filter(|_| stale.len() < keys.len())
            && !self.may_share(forerunner).await
        {
            stale = 0..keys.len();
        }
        let first = positions.0[time].start;
        let stale = first + stale.start as u64..first + stale.end as u64;
        let span = tiling.span(time, stale.start).start..tiling.span(time, stale.end - 1).end;
        let part = cells.with(time, span);
        let kept = earlier.filter(|_| part != *cells).map(|brick| {
            let tiles = positions.points_along(time).filter(|it| !stale.contains(&it[time]));
            Inheritance { brick, tiles: tiles.collect() }
        });
        let cells = kept.is_some().then(|| part.clone());
        let rest = method.start(source, part).await?;
        Ok(Remainder { producer: Box::new(Slabs { keys, kept, rest }), cells })
    }
}

/// The slabs from the first that an earlier brick lacks to the last, and at least one.
fn stale(keys: &[Digest], earlier: Option<&Brick>) -> Range<usize> {
    let known: BTreeSet<_> = earlier.iter().flat_map(|brick| &brick.contents().slabs).collect();
    let is_stale = |key| !known.contains(key);
    let last = keys.iter().rposition(is_stale).unwrap_or(keys.len() - 1);
    keys.iter().position(is_stale).unwrap_or(last)..last + 1
}

/// A producer of some slabs, with all that makes them a whole brick.
struct Slabs {
    keys: Vec<Digest>,
    kept: Option<Inheritance>,
    rest: Box<dyn Producer>,
}

impl Producer for Slabs {
    fn advance(&mut self, packer: &mut Packer) -> Result<bool> {
        self.rest.advance(packer)
    }

    fn inheritance(&mut self) -> Option<Inheritance> {
        self.kept.take()
    }

    fn slab_keys(&mut self) -> Vec<Digest> {
        std::mem::take(&mut self.keys)
    }

    fn memory_bytes(&self) -> u64 {
        self.rest.memory_bytes()
    }

    fn witness(&self) -> Digest {
        self.rest.witness()
    }
}

/// The method of a brick that is part of its source.
pub struct Copying(pub Arc<Run>, pub Region);

impl Method for Copying {
    fn slab_keys(&mut self, source: &Contents) -> Vec<Digest> {
        let (Self(run, cells), time) = (&*self, self.0.layout.time_axis);
        let base = run.key("copied slab", &cells.with(time, 0..0), &());
        let marks = Marks::of(source, cells, time);
        marks.0.iter().map(|slab| Digest::of_value(&(base, slab))).collect()
    }

    fn start(self: Box<Self>, source: Brick, cells: Region) -> Starting {
        Box::pin(async move { Ok(Box::new(TileByTile::copy(&self.0.layout, &cells, source)) as _) })
    }
}
