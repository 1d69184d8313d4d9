//! The order in which a pass makes its tiles. Choosing it touches no cells.
//!
//! Each tile that is wanted pulls the tiles that it needs, depth first, and each is made once. That
//! fixes when a tile can be dropped, what the disk will be asked for, and how much memory the pass
//! takes. A scan holds least if it goes lane by lane, and a stencil if it goes plane by plane. So a
//! few orders are tried, and the one that holds least is taken.

use std::collections::{BTreeMap, BTreeSet};

use halocline_core::{Action, Course, Formula, LineKind, Lines, Region, TILE_CELLS, Tiling};

/// An order that holds no more than this stays in a core's cache, so no other is tried.
const LEAN_BYTES: u64 = 1 << 20;
/// About what an open lane holds for each cell of its cross-section.
const LANE_BYTES: u64 = 48;

/// One operator's part of the brick.
pub struct Extent {
    pub tiling: Tiling,
    /// For a stencil, the [sheets](crate::sheets) that its tiles are cut from.
    pub sheets: Option<Tiling>,
    /// For a scan, how many tiles of each lane a checkpoint stands for.
    pub skipped: u64,
    /// Whether it is a scan whose every lane must reach its end.
    pub is_totalled: bool,
}

/// What a pass is to do.
pub struct Work<'a> {
    pub formula: &'a Formula,
    pub time_axis: usize,
    /// By operator.
    pub extents: &'a BTreeMap<usize, Extent>,
    /// The operators whose tiles are delivered, if they touch any of the `boxes`.
    pub delivered: &'a [usize],
    pub boxes: &'a [Region],
    /// An axis along which they must come in order.
    pub ascending: Option<usize>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum StepKind {
    /// It makes one tile of one operator.
    Make,
    /// It gives its one input to the caller.
    Deliver,
}

pub struct Step {
    pub kind: StepKind,
    pub operator: usize,
    pub position: Vec<u64>,
    /// The earlier steps whose tiles it reads.
    pub inputs: Vec<usize>,
    /// How many later steps read its tile.
    pub uses: u32,
}

pub struct Schedule {
    pub steps: Vec<Step>,
    /// The most that its tiles and lanes take at once.
    pub bytes: u64,
}

impl Work<'_> {
    pub fn schedule(&self) -> Schedule {
        let mut best: Option<Schedule> = None;
        for fastest in self.orders() {
            let schedule = self.in_order(&fastest);
            if best.as_ref().is_none_or(|best| schedule.bytes < best.bytes) {
                best = Some(schedule);
            }
            if best.as_ref().is_some_and(|best| best.bytes <= LEAN_BYTES) {
                break;
            }
        }
        best.expect("there is an order")
    }

    fn actions(&self) -> impl Iterator<Item = &Action> {
        self.extents.keys().rev().map(|&operator| &self.formula.operators[operator].action)
    }

    /// The orders to try. Each lists the axes that vary fastest, as one of the operators would have
    /// them. If none cares, time varies fastest, since that is how a later scan will read the brick.
    fn orders(&self) -> Vec<Vec<usize>> {
        let wishes = self.actions().filter_map(|action| match action {
            Action::Stencil(stencil) => Some(stencil.reaches.iter().map(|it| it.axis).collect()),
            // All the tiles of some lines' results are made at once.
            Action::Lines(Lines { kind, results })
                if matches!(kind, LineKind::Run(_))
                    || results.iter().product::<u64>() > TILE_CELLS =>
            {
                let rank = self.formula.root().wanted.rank();
                Some((rank - results.len()..rank).collect())
            }
            _ => action.course().map(|scan| vec![scan.axis]),
        });
        let mut orders: Vec<Vec<usize>> = Vec::new();
        for order in self.ascending.map(|axis| vec![axis]).into_iter().chain(wishes) {
            if !orders.contains(&order) {
                orders.push(order);
            }
        }
        if orders.is_empty() {
            orders.push(vec![self.time_axis]);
        } else if orders.len() > 1 {
            orders.push((0..self.extents[&self.delivered[0]].tiling.region.rank()).collect());
        }
        orders
    }

    /// Some positions, with these axes varying fastest. Each axis runs in the direction of the last
    /// scan along it.
    fn sorted(&self, positions: Region, fastest: &[usize]) -> impl Iterator<Item = Vec<u64>> {
        let slower = (0..positions.rank()).filter(|axis| !fastest.contains(axis));
        let is_reversed = |axis| {
            let last = self.actions().filter_map(Action::course).find(|scan| scan.axis == axis);
            last.is_some_and(|scan| scan.reverse) && self.ascending != Some(axis)
        };
        let axes: Vec<_> =
            slower.chain(fastest.iter().copied()).map(|axis| (axis, is_reversed(axis))).collect();
        (0..positions.cells()).map(move |mut place| {
            let mut position = vec![0; axes.len()];
            for &(axis, is_reversed) in axes.iter().rev() {
                position[axis] = nth(&positions, axis, is_reversed, place % positions.len(axis));
                place /= positions.len(axis);
            }
            position
        })
    }

    fn in_order(&self, fastest: &[usize]) -> Schedule {
        let made = self.extents.iter().map(|(&operator, Extent { tiling, .. })| {
            (operator, (tiling.positions(), vec![None; tiling.positions().cells() as usize]))
        });
        let mut puller =
            Puller { work: self, made: made.collect(), sheets: BTreeSet::new(), steps: Vec::new() };
        let tiling = &self.extents[&self.delivered[0]].tiling;
        let touched: Vec<_> = self.boxes.iter().map(|cells| tiling.touching(cells)).collect();
        let hull = touched.iter().cloned().reduce(|a, b| a.hull(&b));
        for position in hull.into_iter().flat_map(|hull| self.sorted(hull, fastest)) {
            let holds =
                |it: &Region| it.0.iter().zip(&position).all(|(range, x)| range.contains(x));
            if touched.iter().any(holds) {
                let tiles = self.delivered.iter().map(|&it| (it, puller.pull(it, &position)));
                for (operator, tile) in Vec::from_iter(tiles) {
                    puller.push(operator, position.clone(), vec![tile], StepKind::Deliver);
                }
            }
        }
        for (&operator, extent) in self.extents.iter().rev().filter(|(_, it)| it.is_totalled) {
            let mut positions = extent.tiling.positions();
            positions.0[self.time_axis].start += extent.skipped;
            for position in self.sorted(positions, fastest) {
                puller.pull(operator, &position);
            }
        }
        Schedule { bytes: self.peak(&puller.steps), steps: puller.steps }
    }

    /// The most bytes that these steps hold at once.
    fn peak(&self, steps: &[Step]) -> u64 {
        let (mut held, mut peak) = (0, 0);
        // For each step so far, the readers that are still to come and the size of its tile.
        let mut tiles: Vec<(u32, u64)> = Vec::with_capacity(steps.len());
        // For each sheet so far, the cells that are still to be taken.
        let mut untaken = BTreeMap::new();
        for step in steps {
            let operator = &self.formula.operators[step.operator];
            let Extent { tiling, skipped, sheets, .. } = &self.extents[&step.operator];
            let tile = tiling.tile(&step.position);
            let bytes = u64::from(step.uses > 0) * tile.cells() * operator.dtype.size() as u64;
            let mut ended = 0;
            if let (Some(scan), StepKind::Make) = (operator.action.course(), step.kind) {
                let each = match &operator.action {
                    Action::Recur(recur) => 3 * recur.state_bytes,
                    _ => LANE_BYTES,
                };
                let (positions, lane) = (tiling.positions(), tile.cells() / tile.len(scan.axis));
                let place = place_in_lane(scan, &positions, &step.position);
                held += u64::from(place == *skipped) * lane * each;
                ended += u64::from(place + 1 == positions.len(scan.axis)) * lane * each;
            }
            if let (Some(sheets), StepKind::Make) = (sheets, step.kind) {
                let position = sheets.touching(&tile).start();
                let (cells, size) = (sheets.tile(&position).cells(), operator.dtype.size() as u64);
                let left = untaken.entry((step.operator, position)).or_insert(cells);
                held += u64::from(*left == cells) * cells * size;
                *left -= tile.cells();
                ended += u64::from(*left == 0) * cells * size;
            }
            tiles.push((step.uses, bytes));
            held += bytes;
            peak = peak.max(held);
            for &input in &step.inputs {
                tiles[input].0 -= 1;
                ended += u64::from(tiles[input].0 == 0) * tiles[input].1;
            }
            held -= ended;
        }
        peak
    }
}

/// The position on an axis that comes at some place, counted from either end.
fn nth(positions: &Region, axis: usize, is_reversed: bool, place: u64) -> u64 {
    let along = &positions.0[axis];
    if is_reversed { along.end - 1 - place } else { along.start + place }
}

/// How many tiles of its lane a scan meets before this one.
pub fn place_in_lane(scan: Course, positions: &Region, position: &[u64]) -> u64 {
    position[scan.axis].abs_diff(nth(positions, scan.axis, scan.reverse, 0))
}

/// Writes down the steps of one order.
struct Puller<'a> {
    work: &'a Work<'a>,
    /// For each operator, its positions, and the step that makes the tile at each.
    made: BTreeMap<usize, (Region, Vec<Option<usize>>)>,
    /// The sheets that have been made, by operator and position.
    sheets: BTreeSet<(usize, Vec<u64>)>,
    steps: Vec<Step>,
}

impl Puller<'_> {
    fn slot(&mut self, operator: usize, position: &[u64]) -> &mut Option<usize> {
        let (positions, steps) = self.made.get_mut(&operator).expect("the operator is in the pass");
        &mut steps[positions.place(position) as usize]
    }

    /// The step that makes a tile, which comes after all that it needs.
    fn pull(&mut self, operator: usize, position: &[u64]) -> usize {
        if let Some(step) = *self.slot(operator, position) {
            return step;
        }
        if let Some(scan) = self.work.formula.operators[operator].action.course() {
            let (positions, skipped) =
                (self.made[&operator].0.clone(), self.work.extents[&operator].skipped);
            let place = place_in_lane(scan, &positions, position);
            assert!(place >= skipped, "a scan's checkpoint lies past a tile that is wanted");
            let at = |place| {
                let mut position = position.to_vec();
                position[scan.axis] = nth(&positions, scan.axis, scan.reverse, place);
                position
            };
            let is_made = |place: &u64| self.slot(operator, &at(*place)).is_some();
            let next = (skipped..place).rev().find(is_made).map_or(skipped, |place| place + 1);
            for place in next..place {
                self.make(operator, &at(place));
            }
        }
        self.make(operator, position)
    }

    fn make(&mut self, operator: usize, position: &[u64]) -> usize {
        let (this, extents) = (&self.work.formula.operators[operator], self.work.extents);
        let inputs = match &this.action {
            Action::Read(_) | Action::Gather(_) | Action::Reduce(_) | Action::Cascade(_) => {
                Vec::new()
            }
            Action::Map(_)
            | Action::Chain(_)
            | Action::Run(_)
            | Action::Scan(_)
            | Action::Recur(_) => {
                this.inputs.iter().map(|&input| self.pull(input, position)).collect()
            }
            Action::Lines(_) | Action::Blocks(_) | Action::Product(_) => {
                // An input that many lines share has one position on some axes, and any has one along the lines.
                let nearest = |input: usize| {
                    let own = extents[&input].tiling.positions();
                    let axes = position.iter().zip(&own.0);
                    Vec::from_iter(axes.map(|(&x, own)| x.clamp(own.start, own.end - 1)))
                };
                this.inputs.iter().map(|&input| self.pull(input, &nearest(input))).collect()
            }
            Action::Stencil(stencil) => {
                let (input, source) = (this.inputs[0], &extents[&this.inputs[0]].tiling);
                let mut cells = extents[&operator].tiling.tile(position);
                let mut is_first = true;
                // The first of a sheet's tiles reads for them all.
                if let Some(sheets) = &extents[&operator].sheets {
                    let position = sheets.touching(&cells).start();
                    cells = sheets.tile(&position);
                    is_first = self.sheets.insert((operator, position));
                }
                let (window, mut inputs) = (stencil.window(&this.domain, &cells), Vec::new());
                for (part, offset) in window.parts.iter().filter(|_| is_first) {
                    let own = part.intersect(&source.region);
                    for position in own.iter().flat_map(|own| source.touching(own).points()) {
                        if stencil.touches(&source.tile(&position).plus(offset), &window.inner) {
                            inputs.push(self.pull(input, &position));
                        }
                    }
                }
                inputs.sort_unstable();
                inputs.dedup();
                inputs
            }
        };
        let step = self.push(operator, position.to_vec(), inputs, StepKind::Make);
        *self.slot(operator, position) = Some(step);
        step
    }

    fn push(
        &mut self,
        operator: usize,
        position: Vec<u64>,
        inputs: Vec<usize>,
        kind: StepKind,
    ) -> usize {
        inputs.iter().for_each(|&input| self.steps[input].uses += 1);
        self.steps.push(Step { operator, position, inputs, uses: 0, kind });
        self.steps.len() - 1
    }
}
