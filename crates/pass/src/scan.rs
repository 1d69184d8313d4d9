//! A scan's way through a brick. It goes in *lanes*, which are lines of tiles along its axis.
//!
//! A total, a carry and a checkpoint each have one entry for each lane, in C order.

use std::{collections::BTreeMap, mem};

use bytes::Bytes;
use halocline_core::{Action, Formula, Layout, Operator, Region, Result, Scan, Tiling, error};
use halocline_kernels::{Lane, Scanner};

use crate::{Tile, schedule::place_in_lane};

/// The state in which a scan enters a brick, and what is wanted of it besides its cells.
#[derive(Default)]
pub struct ScanStart {
    /// The total of all the chunks before the brick, if there are any.
    pub carry: Option<Vec<Bytes>>,
    /// If the brick is a later piece of a chunk, the total of the pieces before it.
    pub seed: Option<Vec<Bytes>>,
    /// Where an earlier pass over the same cells left the lanes. By default they start at the start.
    pub resume: Checkpoint,
    /// A checkpoint is made after each of these numbers of tiles.
    pub save_after: Vec<u64>,
    /// Whether every lane must run to its end, even through tiles that the goal does not need.
    pub wants_total: bool,
}

/// The state of every lane of a scan after some of its tiles. It does not depend on the carry.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Checkpoint {
    /// How many tiles each lane had been fed.
    pub tiles: u64,
    /// Each lane's state.
    pub lanes: Vec<Bytes>,
}

/// What a scan leaves once all its lanes have ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FinishedScan {
    /// Its place in the formula.
    pub operator: usize,
    /// The total of the seed and the brick's cells, without the carry.
    pub total: Vec<Bytes>,
    /// One for each of [`ScanStart::save_after`].
    pub checkpoints: Vec<Checkpoint>,
}

/// The kernel of a formula's operator, which must be a scan.
pub fn scanner(formula: &Formula, layout: &Layout, operator: usize) -> Scanner {
    let Action::Scan(scan) = formula.operators[operator].action else {
        panic!("operator {operator} is not a scan")
    };
    Scanner::new(scan, formula.input_of(operator).dtype, layout.cuts[scan.axis].chunk)
}

/// The lanes of one scan. The maps are by lane number.
pub struct Lanes {
    operator: usize,
    scan: Scan,
    scanner: Scanner,
    tiling: Tiling,
    start: ScanStart,
    /// The lanes that have started and not ended.
    open: BTreeMap<usize, Lane>,
    /// Lanes that have ended, whose memory the next ones use.
    spare: Vec<Lane>,
    totals: BTreeMap<usize, Bytes>,
    /// The states so far of each checkpoint that is being made, by its number of tiles.
    saved: BTreeMap<u64, BTreeMap<usize, Bytes>>,
}

impl Lanes {
    pub fn new(
        operator: usize,
        scan: Scan,
        scanner: Scanner,
        tiling: &Tiling,
        start: ScanStart,
    ) -> Self {
        let count = tiling.positions().with(scan.axis, 0..1).cells() as usize;
        for partial in start.carry.iter().chain(&start.seed) {
            assert_eq!(partial.len(), count, "a carry or a seed has an entry for each lane");
        }
        let resumed = if start.resume.tiles > 0 { count } else { 0 };
        assert_eq!(start.resume.lanes.len(), resumed, "a checkpoint has a state for each lane");
        let visited = start.resume.tiles..tiling.positions().len(scan.axis);
        let is_reached = start.save_after.iter().all(|tiles| visited.contains(tiles));
        assert!(is_reached, "a checkpoint is made before a tile that the lanes are fed");
        Self {
            operator,
            scan,
            scanner,
            tiling: tiling.clone(),
            open: BTreeMap::new(),
            spare: Vec::new(),
            totals: BTreeMap::new(),
            saved: start.save_after.iter().map(|&tiles| (tiles, BTreeMap::new())).collect(),
            start,
        }
    }

    /// Scans the next tile of some lane. Returns the total if this ends the last lane.
    pub fn feed(
        &mut self,
        operator: &Operator,
        position: &[u64],
        inputs: &[&Tile],
        output: Option<&mut Tile>,
    ) -> Result<Option<FinishedScan>> {
        let (axis, positions, tile) = (self.scan.axis, self.tiling.positions(), &inputs[0].region);
        let place = place_in_lane(self.scan, &positions, position);
        let lanes = positions.with(axis, position[axis]..position[axis] + 1);
        let number = lanes.place(position) as usize;
        if place == self.start.resume.tiles {
            self.open_lane(number, &tile.with(axis, self.tiling.region.0[axis].clone()));
        }
        let lane = self.open.get_mut(&number).expect("a lane's tiles come in order");
        if let Some(states) = self.saved.get_mut(&place) {
            states.insert(number, lane.save().into());
        }
        let results = output.map(|output| {
            // Values that only move stay as packed as they were.
            if self.scan.kind.only_moves() {
                output.packings.extend(&inputs[0].packings);
            }
            &mut output.cells[..]
        });
        let resets = inputs.get(1).map(|resets| &resets.cells[..]);
        lane.feed(tile, &inputs[0].cells, resets, results).map_err(|overflow| {
            let cell = operator.index_of(&overflow.cell);
            error!(Invalid, "the running total overflows 64 bits at cell {cell:?}")
        })?;
        if place + 1 == positions.len(axis) {
            self.totals.insert(number, lane.finish().into());
            self.spare.extend(self.open.remove(&number));
            if self.totals.len() as u64 == lanes.cells() {
                return Ok(Some(self.finish()));
            }
        }
        Ok(None)
    }

    fn open_lane(&mut self, number: usize, cells: &Region) {
        let carry = self.start.carry.as_ref().map(|lanes| &lanes[number][..]);
        let seed = self.start.seed.as_ref().map(|lanes| &lanes[number][..]);
        let mut lane = match self.spare.pop() {
            Some(mut lane) => {
                lane.restart(cells, carry, seed);
                lane
            }
            None => self.scanner.lane(cells, carry, seed),
        };
        if let Some(state) = self.start.resume.lanes.get(number) {
            lane.resume(state);
        }
        self.open.insert(number, lane);
    }

    fn finish(&mut self) -> FinishedScan {
        let checkpoints = mem::take(&mut self.saved)
            .into_iter()
            .map(|(tiles, states)| Checkpoint { tiles, lanes: states.into_values().collect() });
        FinishedScan {
            operator: self.operator,
            checkpoints: checkpoints.collect(),
            total: mem::take(&mut self.totals).into_values().collect(),
        }
    }
}
