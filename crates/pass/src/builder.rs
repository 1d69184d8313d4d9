//! Preparing a pass: which times each operator must make, working back from the goal.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bytes::Bytes;
use halocline_core::{Action, Formula, Gather, Layout, Region, Stored, Tiling};
use halocline_kernels::{BlockKernel, ChainKernel, LineKernel, ProductKernel};

use crate::{
    Halo, OnPause, Pass, ScanStart, Tile, TileSource,
    cascade::Slices,
    maker::TileMaker,
    recur::Stepper,
    run::Runner,
    scan::{Lanes, Scanning, scanner},
    schedule::{Extent, Work},
    sheets::sheets,
    stencil::Windows,
    table::Table,
};

/// What a pass is for. It concerns the pass's last operator.
#[derive(Clone, Debug)]
pub enum Goal {
    /// The operator is a scan, and only its total is wanted.
    Total,
    /// The pass delivers some of the operator's tiles.
    Tiles {
        /// Each tile that touches one of these boxes is delivered once.
        boxes: Vec<Region>,
        /// Delivered tiles are cropped to this.
        bounds: Region,
        /// An axis along which they must come in order.
        ascending: Option<usize>,
    },
    /// The same for a reduction's inputs. At each position it delivers a tile of each, in turn.
    Inputs {
        /// The inputs, of which one is the pass's last operator.
        operators: Vec<usize>,
        /// As for [`Goal::Tiles`].
        boxes: Vec<Region>,
        /// As for [`Goal::Tiles`].
        bounds: Region,
        /// The axis along which they come in order.
        axis: usize,
    },
}

impl Goal {
    /// Exactly these cells, in any order.
    pub fn cells(cells: &Region) -> Self {
        Self::Tiles { boxes: vec![cells.clone()], bounds: cells.clone(), ascending: None }
    }

    fn operators(&self, last: usize) -> Vec<usize> {
        match self {
            Self::Inputs { operators, .. } => operators.clone(),
            _ => vec![last],
        }
    }
}

/// What an operator needs besides the tiles of other operators.
pub enum Input {
    /// A read takes a stored brick.
    Stored(Box<dyn TileSource>),
    /// A gather of stored cells takes their layout, and the region that they fill.
    Table(Layout, Region),
    /// A function of cells, lines or blocks takes nothing, and nor does a gather of constants.
    Nothing,
    /// A scan takes what came before the brick.
    Scan(ScanStart),
    /// A stencil takes the cells of other bricks that its windows reach.
    Halos(Vec<Halo>),
    /// A reduction takes its results, which other passes have made, in boxes.
    Results(Vec<(Region, Bytes)>),
}

/// What the goal needs of one operator.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Demand {
    /// The cells that it must make. They are whole slabs.
    pub cells: Region,
    /// The times that the windows or the blocks of those cells reach. If it has neither, these are
    /// the times of the cells themselves.
    pub window_times: Range<u64>,
}

/// Collects the operators of a pass, from the last to the first.
pub struct Builder {
    formula: Arc<Formula>,
    layout: Arc<Layout>,
    goal: Goal,
    last: usize,
    /// For each operator, the times that the goal and the operators so far read of it.
    times: BTreeMap<usize, Range<u64>>,
    extents: BTreeMap<usize, Extent>,
    makers: BTreeMap<usize, TileMaker>,
    tables: BTreeMap<Stored, Table>,
    on_pause: OnPause,
}

impl Builder {
    /// Starts a pass that ends at the operator `last`, whose part of the brick is `cells`.
    pub fn new(
        formula: Arc<Formula>,
        layout: Arc<Layout>,
        last: usize,
        cells: &Region,
        goal: Goal,
    ) -> Self {
        let time = layout.time_axis;
        let times = match &goal {
            Goal::Total => cells.0[time].end - 1..cells.0[time].end,
            Goal::Tiles { boxes, .. } | Goal::Inputs { boxes, .. } => hull(boxes.iter(), time),
        };
        Self {
            formula,
            layout,
            times: goal.operators(last).into_iter().map(|it| (it, times.clone())).collect(),
            goal,
            last,
            extents: BTreeMap::new(),
            makers: BTreeMap::new(),
            tables: BTreeMap::new(),
            on_pause: Arc::new(|| {}),
        }
    }

    /// Has the users' programs that are added from now on tell of their work.
    pub fn on_pause(&mut self, on_pause: OnPause) {
        self.on_pause = on_pause;
    }

    /// How an operator's part of the brick is cut.
    fn tiling(&self, operator: usize, cells: &Region) -> Tiling {
        if let Action::Lines(lines) = &self.formula.root().action
            && operator + 1 < self.formula.operators.len()
        {
            return self.layout.tiling(cells).whole_from(lines.first_axis(cells));
        }
        let Some((above, blocks)) = self.formula.blocks_above(operator) else {
            return self.layout.tiling(cells);
        };
        blocks.tiles_read(&self.formula.operators[operator].domain, &self.extents[&above].tiling)
    }

    /// What is needed of an operator whose part of the brick is `cells`. Every operator that reads
    /// it must have been added.
    pub fn demand(&self, operator: usize, cells: &Region) -> Demand {
        let (this, time) = (&self.formula.operators[operator], self.layout.time_axis);
        // One time of a product's input may stand for all.
        let times =
            if this.domain.len(time) == 1 { &cells.0[time] } else { &self.times[&operator] };
        let cells = whole_slabs(&self.tiling(operator, cells), time, times.clone());
        let window_times = match &this.action {
            Action::Stencil(stencil) => {
                hull(stencil.window(&this.domain, &cells).parts.iter().map(|(part, _)| part), time)
            }
            action => action.finer().map_or(cells.clone(), |it| it.reads(&this.domain, &cells)).0
                [time]
                .clone(),
        };
        Demand { cells, window_times }
    }

    /// Adds an operator whose part of the brick is `cells`. For a scan that is all that it reads.
    pub fn add(&mut self, operator: usize, cells: &Region, input: Input) {
        let is_in_order = self.makers.keys().all(|&added| operator < added);
        assert!(is_in_order, "operators are added from the last to the first");
        let (this, time) = (&self.formula.operators[operator], self.layout.time_axis);
        let mut reads = self.demand(operator, cells).window_times;
        let mut extent = Extent {
            tiling: self.tiling(operator, cells),
            sheets: None,
            skipped: 0,
            is_totalled: false,
        };
        for axis in shared_axes(&self.formula, operator) {
            extent.tiling.region.0[axis].end = cells.0[axis].start + 1;
        }
        let maker = match (&this.action, input) {
            (Action::Read(_), Input::Stored(source)) => TileMaker::Read(source),
            (
                &Action::Gather(Gather { table: halocline_core::Table::Stored(stored), .. }),
                Input::Table(layout, region),
            ) => {
                self.tables.insert(stored, Table::new(layout, region, this.dtype.size()));
                TileMaker::Gather
            }
            (Action::Gather(_), Input::Nothing) => TileMaker::Gather,
            (Action::Run(_) | Action::Lines(_), Input::Nothing) if this.run().is_some() => {
                TileMaker::Run(Runner::new(this, &extent.tiling, self.on_pause.clone()).into())
            }
            (Action::Lines(lines), Input::Nothing) => {
                let len = this.domain.cells_over(lines.first_axis(cells)..cells.rank());
                let types = this.inputs.iter().map(|&input| self.formula.operators[input].dtype);
                let kernel = LineKernel::new(lines, len as usize).into();
                TileMaker::Lines { kernel, types: types.collect(), results: Tile::default() }
            }
            (Action::Blocks(blocks), Input::Nothing) => {
                let input = self.formula.input_of(operator).dtype;
                TileMaker::Blocks(BlockKernel::new(blocks, input, &this.domain).into())
            }
            (Action::Product(product), Input::Nothing) => {
                let input = self.formula.input_of(operator).dtype;
                TileMaker::Product(ProductKernel::new(product, input).into())
            }
            (Action::Cascade(cascade), Input::Nothing) => {
                let on_pause = self.on_pause.clone();
                TileMaker::Cascade(
                    Slices::new(&self.formula, (this, cascade), cells, on_pause).into(),
                )
            }
            (Action::Map(map), Input::Nothing) => TileMaker::Map(map.clone()),
            (Action::Chain(links), Input::Nothing) => {
                TileMaker::Chain(ChainKernel::new(links, this.inputs.len()))
            }
            (Action::Scan(_) | Action::Recur(_), Input::Scan(start)) => {
                let scan = this.action.course().expect("it has one");
                let is_goal = operator == self.last && matches!(self.goal, Goal::Total);
                extent.is_totalled = is_goal || start.wants_total;
                extent.skipped = start.resume.tiles;
                let may_resume = scan.axis == time && !scan.reverse;
                assert!(
                    may_resume || extent.skipped == 0,
                    "only a forward scan along time resumes"
                );
                if extent.is_totalled || scan.axis == time {
                    let first = extent.tiling.positions().0[time].start + extent.skipped;
                    reads = extent.tiling.span(time, first).start..cells.0[time].end;
                }
                if let Action::Recur(recur) = &this.action {
                    let types = this.inputs.iter().map(|&it| self.formula.operators[it].dtype);
                    let runner = Runner::new(this, &extent.tiling, self.on_pause.clone());
                    let stepper = Stepper::new(recur, &Vec::from_iter(types), runner);
                    TileMaker::Recur(
                        Lanes::new(operator, scan, stepper, &extent.tiling, start).into(),
                    )
                } else {
                    let scanning = Scanning::new(scanner(&self.formula, &self.layout, operator));
                    TileMaker::Scan(
                        Lanes::new(operator, scan, scanning, &extent.tiling, start).into(),
                    )
                }
            }
            (Action::Stencil(stencil), Input::Halos(halos)) => {
                let input = self.formula.input_of(operator).dtype;
                let runner =
                    this.run().map(|_| Runner::new(this, &extent.tiling, self.on_pause.clone()));
                extent.sheets = sheets(this, stencil, &extent.tiling, time);
                let windows = Windows::new(stencil.clone(), input, halos, runner);
                TileMaker::Stencil(windows.in_sheets(extent.sheets.clone(), &self.on_pause).into())
            }
            (Action::Reduce(_), Input::Results(boxes)) => TileMaker::Results(boxes),
            _ => panic!("operator {operator} was given another kind of operator's input"),
        };
        for &input in &this.inputs {
            let times = self.times.entry(input).or_insert(reads.clone());
            *times = times.start.min(reads.start)..times.end.max(reads.end);
        }
        self.extents.insert(operator, extent);
        self.makers.insert(operator, maker);
    }

    /// The tiles of all its operators. The cost of [`build`](Self::build) grows with this.
    pub fn tiles(&self) -> u64 {
        self.extents.values().map(|extent| extent.tiling.positions().cells()).sum()
    }

    /// Orders the work.
    pub fn build(self) -> Pass {
        let Self { formula, layout, goal, last, extents, makers, tables, .. } = self;
        let delivered = goal.operators(last);
        let is_whole = formula.in_pass(&delivered).iter().eq(makers.keys());
        assert!(is_whole, "a pass has its last operator and all that this reads, and no other");
        let (boxes, bounds, ascending) = match goal {
            Goal::Total => (Vec::new(), Region::default(), None),
            Goal::Tiles { boxes, bounds, ascending } => (boxes, bounds, ascending),
            Goal::Inputs { boxes, bounds, axis, .. } => (boxes, bounds, Some(axis)),
        };
        let work = Work {
            formula: &formula,
            time_axis: layout.time_axis,
            extents: &extents,
            delivered: &delivered,
            boxes: &boxes,
            ascending,
        };
        let schedule = work.schedule();
        Pass::new(formula, makers, tables, extents, schedule, bounds)
    }
}

/// The axes along which one cell of an operator can stand for all. That is so if it only guides a
/// function of lines, as a map of regions or a matrix does, and no such guide varies along them.
/// Each input of a program is a guide by itself.
fn shared_axes(formula: &Formula, operator: usize) -> Vec<usize> {
    let root = formula.root();
    let Action::Lines(lines) = &root.action else { return Vec::new() };
    let (guiding, others): (Vec<_>, Vec<_>) = match root.run() {
        Some(_) => {
            let own = root.inputs.iter().find(|&&it| formula.in_pass(&[it]).contains(&operator));
            root.inputs.iter().partition(|&input| Some(input) == own)
        }
        None => (root.inputs[1..].into(), root.inputs[..1].into()),
    };
    let guides = formula.in_pass(&guiding);
    if !guides.contains(&operator) || !guides.is_disjoint(&formula.in_pass(&others)) {
        return Vec::new();
    }
    let is_shared = |&axis: &usize| {
        guides.iter().all(|&guide| match &formula.operators[guide].action {
            Action::Gather(gather) => gather.axes().all(|followed| followed != Some(axis)),
            action => matches!(action, Action::Map(_) | Action::Chain(_)),
        })
    };
    (0..lines.first_axis(&root.domain)).filter(is_shared).collect()
}

/// The shortest range on an axis that holds all of some boxes.
fn hull<'a>(boxes: impl Iterator<Item = &'a Region>, axis: usize) -> Range<u64> {
    let spans = boxes.map(|cells| cells.0[axis].clone());
    spans.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).expect("there is a box")
}

/// The cells of the slabs that some times touch.
fn whole_slabs(tiling: &Tiling, time: usize, times: Range<u64>) -> Region {
    let cells = tiling.region.intersect(&tiling.region.with(time, times));
    let slabs = tiling.touching(&cells.expect("some of each operator is read")).0[time].clone();
    let span = tiling.span(time, slabs.start).start..tiling.span(time, slabs.end - 1).end;
    tiling.region.with(time, span)
}
