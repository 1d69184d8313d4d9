//! A scan's way through a brick. It goes in *lanes*, which are lines of tiles along its axis.
//!
//! A total, a carry and a checkpoint each have one entry for each lane, in C order.

use std::{
    collections::BTreeMap,
    mem,
    task::{Poll, ready},
};

use bytes::Bytes;
use halocline_core::{Action, Course, Formula, Layout, Operator, Region, Result, Tiling, error};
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

/// What takes lanes through their tiles.
pub trait Walker {
    type Lane;

    /// Starts one over some cells, with any carry, any seed and any state that it had [saved](Self::save).
    fn open(&mut self, cells: &Region, start: [Option<&[u8]>; 3]) -> Self::Lane;

    /// Its state between two tiles.
    fn save(lane: &mut Self::Lane) -> Bytes;

    /// Takes its next tile. After `Pending`, it must be given that one again before any other.
    fn feed(
        &mut self,
        lane: &mut Self::Lane,
        operator: &Operator,
        inputs: &[&Tile],
        output: Option<&mut Tile>,
    ) -> Poll<Result<()>>;

    /// Ends it, and gives its total.
    fn finish(&mut self, lane: Self::Lane) -> Bytes;
}

/// A scan's kernel, and the lanes that have ended, whose memory the next ones use.
pub struct Scanning(Scanner, Vec<Lane>);

impl Scanning {
    pub fn new(scanner: Scanner) -> Self {
        Self(scanner, Vec::new())
    }
}

impl Walker for Scanning {
    type Lane = Lane;

    fn open(&mut self, cells: &Region, [carry, seed, saved]: [Option<&[u8]>; 3]) -> Lane {
        let mut lane = match self.1.pop() {
            Some(mut lane) => {
                lane.restart(cells, carry, seed);
                lane
            }
            None => self.0.lane(cells, carry, seed),
        };
        if let Some(state) = saved {
            lane.resume(state);
        }
        lane
    }

    fn save(lane: &mut Lane) -> Bytes {
        lane.save().into()
    }

    fn feed(
        &mut self,
        lane: &mut Lane,
        operator: &Operator,
        inputs: &[&Tile],
        output: Option<&mut Tile>,
    ) -> Poll<Result<()>> {
        let results = output.map(|output| {
            // Values that only move stay as packed as they were.
            if matches!(operator.action, Action::Scan(scan) if scan.kind.only_moves()) {
                output.packings.extend(&inputs[0].packings);
            }
            &mut output.cells[..]
        });
        let resets = inputs.get(1).map(|resets| &resets.cells[..]);
        Poll::Ready(lane.feed(&inputs[0].region, &inputs[0].cells, resets, results).map_err(
            |overflow| {
                let cell = operator.index_of(&overflow.cell);
                error!(Invalid, "the running total overflows 64 bits at cell {cell:?}")
            },
        ))
    }

    fn finish(&mut self, mut lane: Lane) -> Bytes {
        let total = lane.finish();
        self.1.push(lane);
        total.into()
    }
}

/// The lanes of one scan. The maps are by lane number.
pub struct Lanes<W: Walker> {
    operator: usize,
    scan: Course,
    pub walker: W,
    tiling: Tiling,
    start: ScanStart,
    /// The lanes that have started and not ended.
    open: BTreeMap<usize, W::Lane>,
    totals: BTreeMap<usize, Bytes>,
    /// The states so far of each checkpoint that is being made, by its number of tiles.
    saved: BTreeMap<u64, BTreeMap<usize, Bytes>>,
}

impl<W: Walker> Lanes<W> {
    pub fn new(
        operator: usize,
        scan: Course,
        walker: W,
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
            walker,
            tiling: tiling.clone(),
            open: BTreeMap::new(),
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
    ) -> Poll<Result<Option<FinishedScan>>> {
        let (axis, positions, tile) = (self.scan.axis, self.tiling.positions(), &inputs[0].region);
        let place = place_in_lane(self.scan, &positions, position);
        let lanes = positions.with(axis, position[axis]..position[axis] + 1);
        let number = lanes.place(position) as usize;
        let lane = self.open.entry(number).or_insert_with(|| {
            let ScanStart { carry, seed, resume, .. } = &self.start;
            assert_eq!(place, resume.tiles, "a lane's tiles come in order");
            let lanes = [carry.as_deref(), seed.as_deref(), Some(&resume.lanes[..])];
            let cells = tile.with(axis, self.tiling.region.0[axis].clone());
            self.walker.open(&cells, lanes.map(|it| Some(&it?.get(number)?[..])))
        });
        if let Some(states) = self.saved.get_mut(&place) {
            states.entry(number).or_insert_with(|| W::save(lane));
        }
        ready!(self.walker.feed(lane, operator, inputs, output))?;
        if place + 1 == positions.len(axis) {
            let lane = self.open.remove(&number).expect("it is open");
            self.totals.insert(number, self.walker.finish(lane));
            if self.totals.len() as u64 == lanes.cells() {
                return Poll::Ready(Ok(Some(self.finish())));
            }
        }
        Poll::Ready(Ok(None))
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
