//! Computing only the part of a brick that has changed since an earlier run.
//!
//! Like the brick, each slab has a key that hashes all that it depends on, and the keys are stored
//! with the brick. A rerun looks at the latest brick of the same [line](halocline_store::Key::line),
//! computes from the first slab whose key differs to the last, and shares the rest.

use std::{collections::BTreeSet, ops::Range};

use futures::FutureExt;
use halocline_core::{Digest, Region, Result};
use halocline_store::{Brick, Inheritance, Packer, Store};

use super::{
    pass::Pass,
    relay::Promise,
    run::{Run, Source},
    scan::Lanes,
    start::Goal,
    task::Task,
};
use crate::local::Producer;

/// What is left to do for a brick.
pub struct Remainder {
    pub producer: Box<dyn Producer>,
    /// The cells that it will compute, unless that is all of them.
    pub cells: Option<Region>,
    /// The totals that it will make for a relay.
    pub promises: Vec<Promise>,
}

impl Run {
    /// The latest brick on this node that may have slabs for one of this line.
    pub fn forerunner(&self, line: u64) -> Option<Source> {
        let (entry, shard) = self.local.store.latest_in(line).filter(|_| self.reuse)?;
        Some(Source { shard, entry })
    }

    pub async fn remainder(&self, task: Task, cells: &Region, line: u64) -> Result<Remainder> {
        let (time, tiling) = (self.layout.time_axis, self.layout.tiling(cells));
        let (positions, forerunner) = (tiling.positions(), self.forerunner(line));
        let spans: Vec<_> = positions.0[time].clone().map(|it| tiling.span(time, it)).collect();
        let (account, across) = (self.account.clone(), cells.with(time, 0..0));
        let relayed = self.relay.iter().flat_map(|relay| &relay.scans);
        let totals: Vec<_> =
            relayed.filter_map(|&node| Some((node, task.total_key(node)?))).collect();
        let opening = self.local.store.blocking(move |store: &Store| {
            let opened = task.open_now(store, &account)?;
            let (_, marks) = opened.marks.last_key_value().expect("a task has a part");
            let key = |span| Digest::of_value(&(&across, span, marks.within(span)));
            let keys: Vec<_> = spans.iter().map(key).collect();
            let open = |it: Source| store.brick(it.shard, it.entry, &account).ok();
            Ok((opened, keys, forerunner.and_then(open).filter(|brick| !brick.is_damaged())))
        });
        let (opened, keys, earlier) = opening.await?;

        let mut stale = stale(&keys, earlier.as_ref());
        if let Some(forerunner) = forerunner.filter(|_| stale.len() < keys.len())
            && !self.inspector.approves(self, forerunner, line).await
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
        let redone = kept.is_some().then(|| part.clone());
        let goal = Goal::Output { cells: part.clone(), is_rerun: kept.is_some() };
        let mut pass = opened.start(goal, &self.account).await?;
        let promise = |(node, key)| Promise { node, key, lanes: pass.promise_total(node).shared() };
        let promises = totals.into_iter().map(promise).collect();
        let producer = Box::new(Slabs { keys, kept, pass, cells: part });
        Ok(Remainder { producer, cells: redone, promises })
    }
}

/// The slabs from the first that an earlier brick lacks to the last, and at least one.
fn stale(keys: &[Digest], earlier: Option<&Brick>) -> Range<usize> {
    let known: BTreeSet<_> = earlier.iter().flat_map(|brick| &brick.contents().slabs).collect();
    let is_stale = |key| !known.contains(key);
    let last = keys.iter().rposition(is_stale).unwrap_or(keys.len() - 1);
    keys.iter().position(is_stale).unwrap_or(last)..last + 1
}

/// A pass that makes some slabs, with all that makes them a whole brick.
struct Slabs {
    keys: Vec<Digest>,
    kept: Option<Inheritance>,
    pass: Pass,
    cells: Region,
}

impl Producer for Slabs {
    fn advance(&mut self, packer: &mut Packer) -> Result<bool> {
        self.pass.advance(&self.cells, |at, tile| packer.add_with(at, &tile.cells, &tile.packings))
    }

    fn inheritance(&mut self) -> Option<Inheritance> {
        self.kept.take()
    }

    fn slab_keys(&mut self) -> Vec<Digest> {
        std::mem::take(&mut self.keys)
    }

    fn memory_bytes(&self) -> u64 {
        self.pass.memory_bytes()
    }

    fn total_hashes(&self) -> Vec<Digest> {
        self.pass.scans().map(Lanes::witness).collect()
    }
}
