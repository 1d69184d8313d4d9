//! One scan's way through a brick, in lanes: lines of tiles along its axis.

use std::collections::BTreeMap;

use bytes::Bytes;
use halocline_core::{Digest, Node, Region, Result, Scan, ScanKind, Tiling, error};
use halocline_kernels::{Lane, Scanner, tile};
use tokio::sync::oneshot;

use super::{carries::Carry, pass::Tile, resume::Checkpoints, run::Run, schedule::place_in_lane};

pub struct Lanes {
    scan: Scan,
    scanner: Scanner,
    tiling: Tiling,
    carry: Carry,
    checkpoints: Checkpoints,
    /// Those that have started and not ended, by number, and the memory of those that have.
    open: BTreeMap<usize, Lane>,
    spare: Vec<Lane>,
    totals: BTreeMap<usize, Bytes>,
    promised: Option<oneshot::Sender<Vec<Bytes>>>,
}

impl Lanes {
    pub fn new(
        run: &Run,
        node: usize,
        scan: Scan,
        tiling: &Tiling,
        carry: Carry,
        checkpoints: Checkpoints,
    ) -> Self {
        let (scanner, tiling) = (run.scanner(node, scan), tiling.clone());
        let (open, spare, totals, promised) = Default::default();
        Self { scan, scanner, tiling, carry, checkpoints, open, spare, totals, promised }
    }

    /// Scans the next tile of some lane.
    pub fn feed(
        &mut self,
        node: &Node,
        position: &[u64],
        inputs: &[&Tile],
        output: Option<&mut Tile>,
    ) -> Result<()> {
        let (axis, positions, tile) = (self.scan.axis, self.tiling.positions(), &inputs[0].region);
        let place = place_in_lane(self.scan, &positions, position);
        let lanes = positions.with(axis, position[axis]..position[axis] + 1);
        let number = lanes.place(position) as usize;
        if place == self.checkpoints.skipped {
            self.start(number, &tile.with(axis, self.tiling.region.0[axis].clone()));
        }
        let lane = self.open.get_mut(&number).expect("a lane's tiles come in order");
        self.checkpoints.visit(lane, number, place);
        let results = output.map(|output| {
            // Every scan but a sum only moves values, so they stay as packed as they were.
            if !matches!(self.scan.kind, ScanKind::Sum { .. }) {
                output.packings.extend(&inputs[0].packings);
            }
            &mut output.cells[..]
        });
        let resets = inputs.get(1).map(|resets| &resets.cells[..]);
        lane.feed(tile, &inputs[0].cells, resets, results).map_err(|overflow| {
            let cell = node.index_of(&overflow.cell);
            error!(Invalid, "the running total overflows 64 bits at cell {cell:?}")
        })?;
        if place + 1 == positions.len(axis) {
            self.totals.insert(number, lane.finish().into());
            self.spare.extend(self.open.remove(&number));
            if self.totals.len() as u64 == lanes.cells() {
                self.checkpoints.store();
                drop(self.promised.take().map(|promised| promised.send(self.total())));
            }
        }
        Ok(())
    }

    fn start(&mut self, number: usize, cells: &Region) {
        let [carry, seed] = [&self.carry.carry, &self.carry.seed]
            .map(|face| Some(&face.as_ref()?.lanes[number][..]));
        let lane = match self.spare.pop() {
            Some(mut lane) => {
                lane.restart(cells, carry, seed);
                lane
            }
            None => self.scanner.lane(cells, carry, seed),
        };
        self.open.insert(number, lane);
    }

    /// The brick's total, once every lane has ended.
    pub fn total(&self) -> Vec<Bytes> {
        self.totals.values().cloned().collect()
    }

    pub fn promise_total(&mut self) -> oneshot::Receiver<Vec<Bytes>> {
        let (sender, receiver) = oneshot::channel();
        self.promised = Some(sender);
        receiver
    }

    /// The hash of its total, unless the scan meets no other brick.
    pub fn witness(&self) -> Digest {
        if self.carry.is_apart { Digest::default() } else { hash(&self.total()) }
    }
}

/// The hash of a total or a carry.
pub fn hash(lanes: &[Bytes]) -> Digest {
    Digest::of_value(&lanes.iter().map(|lane| tile::hash(lane)).collect::<Vec<_>>())
}
