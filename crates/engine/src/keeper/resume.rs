//! Taking up a scan in the middle of a brick.
//!
//! Along time, a slab depends on all those before it. So that a rerun need not read them, a pass
//! through an array's last brick leaves a *checkpoint* among the stored totals: the state of each
//! lane before its last tile, under a hash of all the slabs until then.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use bytes::Bytes;
use halocline_core::{Digest, Region, Scan};
use halocline_kernels::{Lane, tile};
use halocline_store::{Brick, Contents};

use super::{
    run::Run,
    scan::{ScanPass, hash},
    slabs::{Marks, Method, Starting},
};
use crate::wire::Face;

/// Fewer steps than this cost less to total again than their checkpoint does to store.
const CHECKPOINT_STEPS: u64 = 128;

/// The method of a scan's brick.
pub struct Scanning {
    pub run: Arc<Run>,
    pub scan: Scan,
    /// The cells whose results are wanted, and those that are read for them.
    pub cells: Region,
    pub scanned: Region,
    pub carry: Option<Face>,
    pub seed: Option<Face>,
    /// Whether it crosses time and meets no other brick, so that a slab can be scanned alone.
    pub is_apart: bool,
}

impl Method for Scanning {
    fn slab_keys(&mut self, source: &Contents) -> Vec<Digest> {
        let Self { run, scan, cells, scanned, carry, seed, .. } = &*self;
        let time = run.layout.time_axis;
        let marks = Marks::of(source, scanned, time);
        let base = run.key("scanned slab", &cells.with(time, 0..0), &());
        if scan.axis == time {
            let carry = carry.as_ref().map(|carry| hash(&carry.lanes));
            let mut prefixes = run.prefixes(*scan, &marks, seed.as_ref());
            if scan.reverse {
                prefixes.reverse();
            }
            let key = |((span, _), prefix): (&(Range<u64>, _), Digest)| {
                let wanted = cells.intersect(&cells.with(time, span.clone()))?;
                Some(Digest::of_value(&(base, wanted, prefix, carry)))
            };
            return marks.0.iter().zip(prefixes).filter_map(key).collect();
        }
        // Each lane lies in one slab, and brings its own part of the carry and the seed.
        let lanes = run.layout.tiling(scanned).positions().with(scan.axis, 0..1);
        let mut inputs = vec![Vec::new(); marks.0.len()];
        for (lane, position) in lanes.points().enumerate() {
            let parts = [carry, seed].map(|face| Some(tile::hash(&face.as_ref()?.lanes[lane])));
            inputs[(position[time] - lanes.0[time].start) as usize].push(parts);
        }
        marks.0.iter().zip(inputs).map(|slab| Digest::of_value(&(base, slab))).collect()
    }

    fn start(self: Box<Self>, source: Brick, wanted: Region) -> Starting {
        let Self { run, scan, cells, mut scanned, carry, seed, is_apart } = *self;
        let time = run.layout.time_axis;
        if is_apart {
            scanned.0[time] = wanted.0[time].clone();
        }
        Box::pin(async move {
            let from = Output { cell: wanted.0[time].start, is_rerun: wanted != cells };
            let checkpoints =
                run.checkpoints(scan, source.contents(), &scanned, seed.as_ref(), Some(from));
            let checkpoints = checkpoints.await;
            let mut pass = ScanPass::new(&run, scan, source, &scanned, [carry, seed], checkpoints);
            (pass.wanted.0, pass.has_witness) = (wanted, !is_apart);
            Ok(Box::new(pass) as _)
        })
    }
}

/// Where a pass's output starts along time, and whether an earlier run made the rest.
pub struct Output {
    cell: u64,
    is_rerun: bool,
}

/// Where a pass takes up each of its lanes, and where it saves them.
#[derive(Default)]
pub struct Checkpoints {
    /// The tiles that each lane leaves out, and its state after them.
    pub skipped: u64,
    states: Vec<Bytes>,
    /// The checkpoints to make: after how many tiles, their keys, and the lanes so far.
    due: Vec<(u64, Digest, Vec<Bytes>)>,
    run: Option<Arc<Run>>,
}

impl Checkpoints {
    /// Takes up or saves a lane that is about to be fed one of its tiles.
    pub fn visit(&mut self, lane: &mut Lane, lane_number: usize, tile_number: u64) {
        if let Some(state) = self.states.get(lane_number).filter(|_| tile_number == self.skipped) {
            lane.resume(state);
        }
        for (_, _, lanes) in self.due.iter_mut().filter(|(tiles, ..)| *tiles == tile_number) {
            lanes.push(lane.save().into());
        }
    }

    /// Stores what was saved, once every lane has ended.
    pub fn store(&mut self) {
        let Some(run) = &self.run else { return };
        self.due.drain(..).for_each(|(_, key, lanes)| run.store_total(key, lanes, None));
    }
}

impl Run {
    /// For each slab in the scan's order, a hash of it and of all that the brick's lanes met before.
    fn prefixes(&self, scan: Scan, marks: &Marks, seed: Option<&Face>) -> Vec<Digest> {
        let mut prefix = self.key("prefix", &Region(Vec::new()), &seed.map(|it| hash(&it.lanes)));
        let mut slabs: Vec<_> = marks.0.iter().collect();
        if scan.reverse {
            slabs.reverse();
        }
        let extend = |slab| {
            prefix = Digest::of_value(&(prefix, slab));
            prefix
        };
        slabs.into_iter().map(extend).collect()
    }

    /// Finds the latest checkpoint before a pass's output, which a pass for a total does not have.
    pub async fn checkpoints(
        self: &Arc<Self>,
        scan: Scan,
        source: &Contents,
        scanned: &Region,
        seed: Option<&Face>,
        output: Option<Output>,
    ) -> Checkpoints {
        let time = self.layout.time_axis;
        if scan.axis != time || scan.reverse {
            return Checkpoints::default();
        }
        let marks = Marks::of(source, scanned, time);
        let (prefixes, last) = (self.prefixes(scan, &marks, seed), marks.0.len() - 1);
        let before = |start: &Output| marks.0.partition_point(|(span, _)| span.end <= start.cell);
        let first = output.as_ref().map_or(last, before);

        let is_rerun = output.as_ref().is_some_and(|start| start.is_rerun);
        let ends = [&source.tiling.region, &self.stage.domain].map(|it| it.0[time].end);
        let may_grow = ends == [scanned.0[time].end; 2];
        let is_long = output.is_some() && scanned.len(time) >= CHECKPOINT_STEPS;
        // A day that was replaced tonight is likely to be followed by the next one tomorrow.
        let due = [(first, is_rerun), (last, may_grow && (is_rerun || is_long))];
        let due: BTreeSet<_> =
            due.iter().filter(|(at, is_due)| *is_due && *at > 0).map(|it| it.0).collect();
        let due = due.into_iter().map(|at| (at as u64, prefixes[at - 1], Vec::new())).collect();

        let mut found = Checkpoints { due, run: Some(self.clone()), ..Checkpoints::default() };
        if let Some(slab) = prefixes[..first].iter().rposition(|&key| self.engine.totals.has(key))
            && let Some(states) = self.stored_total(prefixes[slab]).await
        {
            (found.skipped, found.states) = (slab as u64 + 1, states);
        }
        found
    }
}
