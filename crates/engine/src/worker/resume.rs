//! Taking up a scan in the middle of a brick.
//!
//! Along time, a slab depends on all those before it. So that a rerun need not read them, a pass
//! through an array's last brick leaves a *checkpoint* among the stored totals: the state of each
//! lane before its last tile, under a hash of all the slabs until then.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use halocline_core::{Digest, Node, Tiling};
use halocline_kernels::Lane;

use super::{run::Run, start::Goal};

/// Fewer steps than this cost less to total again than their checkpoint does to store.
const CHECKPOINT_STEPS: u64 = 128;

/// What a pass wants of a forward scan along time.
pub struct Need<'a> {
    /// The first time whose results it wants.
    pub from: u64,
    /// Where its stored bricks end.
    pub stored_end: Option<u64>,
    pub goal: &'a Goal,
}

/// Where a pass takes up each of its lanes, and where it saves them.
#[derive(Default)]
pub struct Checkpoints {
    /// The tiles that each lane leaves out, and its state after them.
    pub skipped: u64,
    states: Vec<Bytes>,
    /// The checkpoints to make: after how many tiles, their keys, and the lanes so far.
    due: Vec<(u64, Digest, BTreeMap<usize, Bytes>)>,
    run: Option<Arc<Run>>,
}

impl Checkpoints {
    /// Takes up or saves a lane that is about to be fed one of its tiles.
    pub fn visit(&mut self, lane: &mut Lane, lane_number: usize, tile_number: u64) {
        if let Some(state) = self.states.get(lane_number).filter(|_| tile_number == self.skipped) {
            lane.resume(state);
        }
        for (_, _, lanes) in self.due.iter_mut().filter(|(tiles, ..)| *tiles == tile_number) {
            lanes.insert(lane_number, lane.save().into());
        }
    }

    /// Stores what was saved, once every lane has ended.
    pub fn store(&mut self) {
        let Some(run) = &self.run else { return };
        for (_, key, lanes) in self.due.drain(..) {
            run.store_total(key, lanes.into_values().collect(), None);
        }
    }
}

impl Run {
    /// Finds the latest checkpoint before what is needed, and says which to make.
    pub async fn checkpoints(
        self: &Arc<Self>,
        node: &Node,
        scanned: &Tiling,
        prefixes: &[Digest],
        Need { from, stored_end, goal }: Need<'_>,
    ) -> Checkpoints {
        let (time, cells) = (self.layout.time_axis, &scanned.region);
        let slab = scanned.touching(&cells.with(time, from..from + 1)).0[time].start;
        let (first, last) =
            ((slab - scanned.positions().0[time].start) as usize, prefixes.len() - 1);

        let mut due = BTreeSet::new();
        if let Goal::Output { is_rerun, .. } = *goal {
            let end = cells.0[time].end;
            let may_grow = stored_end == Some(end) && node.domain.0[time].end == end;
            let is_long = cells.len(time) >= CHECKPOINT_STEPS;
            // A day that was replaced tonight is likely to be followed by the next one tomorrow.
            due.extend(is_rerun.then_some(first));
            due.extend((may_grow && (is_rerun || is_long)).then_some(last));
        }
        let due =
            due.range(1..).map(|&at| (at as u64, prefixes[at - 1], BTreeMap::new())).collect();

        let mut found = Checkpoints { due, run: Some(self.clone()), ..Checkpoints::default() };
        if let Some(slab) = prefixes[..first].iter().rposition(|&key| self.local.totals.has(key))
            && let Some(states) = self.stored_total(prefixes[slab]).await
        {
            (found.skipped, found.states) = (slab as u64 + 1, states);
        }
        found
    }
}
