//! On trial: a brick's total, made as the brick is written. It guesses a cumsum along the first axis.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use halocline_core::{BrickId, Digest, Missing, Op, Region, Scan, ScanKind, Tiling};
use halocline_kernels::{Lane, Scanner};
use parking_lot::Mutex;

use super::run::Run;

pub struct Eager {
    scan: Scan,
    scanner: Scanner,
    tiling: Tiling,
    lanes: Arc<Mutex<BTreeMap<Vec<u64>, Lane>>>,
}

pub fn key(scan: Scan, cells: &Region, brick: Digest) -> Digest {
    Digest::of_value(&("eager", scan, cells, brick))
}

impl Eager {
    pub fn observer(&self) -> Box<dyn FnMut(&[u64], &[u8]) + Send> {
        let (scanner, tiling, lanes) =
            (self.scanner.clone(), self.tiling.clone(), self.lanes.clone());
        Box::new(move |position, cells| {
            let (tile, mut lanes) = (tiling.tile(position), lanes.lock());
            let lane = lanes.entry(position[1..].to_vec()).or_insert_with(|| {
                scanner.lane(&tile.with(0, tiling.region.0[0].clone()), None, None)
            });
            lane.feed(&tile, cells, None).expect("a total cannot fail");
        })
    }
}

impl Run {
    /// Only the keeper that will be asked for the total makes it.
    pub fn eager_total(&self, brick: BrickId, cells: &Region) -> Option<Eager> {
        let (dtype, cut) = (self.stage.output_dtype(), self.layout.cuts[0]);
        let is_wanted = self.trial.has("eager")
            && matches!(self.stage.op, Op::Generate { .. })
            && cut.pieces() == 1
            && self.keepers(brick)[0] == *self.engine.me();
        let kind = ScanKind::Sum { missing: Missing::Skip, output: dtype };
        let scan = Scan { kind, axis: 0, reverse: false };
        is_wanted.then(|| Eager {
            scan,
            scanner: Scanner::new(scan, dtype, cut.chunk),
            tiling: self.layout.tiling(cells),
            lanes: Arc::default(),
        })
    }

    pub fn store_eager(&self, eager: Eager, brick: Digest) {
        let lanes = std::mem::take(&mut *eager.lanes.lock());
        let lanes = lanes.into_values().map(|lane| Bytes::from(lane.finish())).collect();
        self.store_total(key(eager.scan, &eager.tiling.region, brick), lanes, None);
    }
}
