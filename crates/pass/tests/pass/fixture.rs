//! An array in memory, and passes over its bricks.

use std::collections::VecDeque;
use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};
use std::task::{Context, Poll, Waker};

use halocline_core::{
    Action, DType, Formula, Layout, Missing, Operator, Reach, Region, Result, Scan, ScanKind,
    Schema, Stencil, StencilKind, Stored, copy_cells,
};
use halocline_kernels::Generator;
use halocline_pass::{Buffer, Builder, FinishedScan, Goal, Input, TableSource, TileSource, cut};
use halocline_reference::Array;
use serde_json::Value;

const DIMS: [&str; 3] = ["time", "y", "x"];
const SHAPE: [u64; 3] = [256, 21, 40];
const CHUNKS: [u64; 3] = [8, 21, 40];

/// Sea temperatures with missing cells, which count how many of their tiles are read. No tile is at
/// hand when it is first asked for, so a pass stops at every one.
#[derive(Clone)]
pub struct Source {
    pub region: Region,
    pub layout: Arc<Layout>,
    cells: Arc<Buffer>,
    reads: Arc<AtomicU64>,
    awaited: Option<Region>,
}

/// All that a pass gave.
pub struct Outcome {
    /// The cells of the whole array, with zeros where nothing was delivered.
    pub cells: Vec<u8>,
    pub delivered: Vec<Region>,
    pub scans: Vec<FinishedScan>,
    /// The copies of the source that the pass still held when it had ended.
    pub left_open: usize,
}

impl Source {
    pub fn new(brick_bytes: u64) -> Self {
        let dims = DIMS.map(String::from).into();
        let schema = Schema::new(dims, DType::Float32, &SHAPE, CHUNKS.into()).unwrap();
        let mut cells = Buffer::new(schema.bytes() as usize);
        Generator::new(7, &SHAPE, 0).fill(&schema.region, &mut cells);
        let layout = Arc::new(Layout::choose(&schema, brick_bytes, 1));
        Self {
            region: schema.region,
            layout,
            cells: Arc::new(cells),
            reads: Arc::default(),
            awaited: None,
        }
    }

    pub fn bricks(&self) -> Vec<Region> {
        let bricks = self.layout.bricks(&self.region);
        bricks.map(|brick| self.layout.clip(brick, &self.region).unwrap()).collect()
    }

    pub fn part(&self, part: &Region) -> Buffer {
        cut(&self.region, &self.cells, part, DType::Float32)
    }

    /// The tiles that were read since this was last called.
    pub fn take_reads(&self) -> u64 {
        self.reads.swap(0, Relaxed)
    }

    /// Checks `part` of an outcome against what the reference gives for some steps.
    pub fn assert_matches(&self, steps: Value, outcome: &Outcome, part: &Region) {
        let array = Array::from_bytes(&DIMS, "float32", &SHAPE, &CHUNKS, self.cells.to_vec());
        let expected = array.unwrap().apply(&steps).unwrap().bytes;
        let within = |cells| cut(&self.region, cells, part, DType::Float32);
        assert!(*within(&expected) == *within(&outcome.cells), "{steps} differs in {part:?}");
        assert_eq!(outcome.delivered.iter().map(Region::cells).sum::<u64>(), part.cells());
    }

    /// Runs a chain of operators over one brick of this array.
    pub fn run(&self, brick: &Region, chain: Vec<(Action, Input)>, goal: Goal) -> Outcome {
        let read = (Action::Read(Stored::Source(0)), Input::Stored(Box::new(self.clone())));
        self.run_alone(brick, [read].into_iter().chain(chain).collect(), goal)
    }

    /// As [`Source::run`], for a chain whose first operator has no input.
    pub fn run_alone(&self, brick: &Region, chain: Vec<(Action, Input)>, goal: Goal) -> Outcome {
        let (actions, inputs): (Vec<_>, Vec<_>) = chain.into_iter().unzip();
        let operators = actions.into_iter().enumerate().map(|(place, action)| Operator {
            action,
            inputs: place.checked_sub(1).into_iter().collect(),
            dtype: DType::Float32,
            domain: self.region.clone(),
            wanted: self.region.clone(),
        });
        let formula = Arc::new(Formula { grid: 0, layout: None, operators: operators.collect() });
        let mut builder = Builder::new(formula, self.layout.clone(), inputs.len() - 1, brick, goal);
        for (operator, input) in inputs.into_iter().enumerate().rev() {
            builder.add(operator, brick, input);
        }
        let mut pass = builder.build();
        let reads = pass.table_reads().map(|(table, all)| {
            (table, all.order.iter().map(|&it| all.tiles[it].region.clone()).collect())
        });
        for (table, regions) in Vec::from_iter(reads) {
            pass.supply(table, Box::new(InOrder(self.clone(), regions)));
        }
        let (mut cells, mut delivered) = (vec![0; self.cells.len()], Vec::new());
        let mut has_more = true;
        while has_more {
            let step = pass.advance(|_, tile| {
                copy_cells((&tile.region, &tile.cells), (&self.region, &mut cells), 4);
                delivered.push(tile.region.clone());
            });
            has_more = step.unwrap();
            assert!(pass.poll_ready(&mut Context::from_waker(Waker::noop())).is_ready());
        }
        assert_eq!(pass.memory().tables, 0, "a pass frees its tables' tiles as it ends");
        let left_open = Arc::strong_count(&self.reads) - 1;
        Outcome { cells, delivered, scans: pass.take_finished_scans(), left_open }
    }
}

impl TileSource for Source {
    fn read(&mut self, _: &[u64], part: &Region, cells: &mut Buffer) -> Poll<Result<()>> {
        let Some(awaited) = self.awaited.take() else {
            self.awaited = Some(part.clone());
            return Poll::Pending;
        };
        assert_eq!(awaited, *part);
        self.reads.fetch_add(1, Relaxed);
        *cells = self.part(part);
        Poll::Ready(Ok(()))
    }
}

/// A source as a table, with the tiles that are still to be read.
struct InOrder(Source, VecDeque<Region>);

impl TableSource for InOrder {
    fn read_next(&mut self, cells: &mut Buffer) -> Poll<Result<()>> {
        self.0.read(&[], &self.1[0], cells).map_ok(|()| drop(self.1.pop_front()))
    }

    fn poll_ready(&mut self, _: &mut Context) -> Poll<Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn memory_bytes(&self) -> u64 {
        0
    }
}

pub fn cumsum(axis: usize, reverse: bool) -> Scan {
    let kind = ScanKind::Sum { missing: Missing::Skip, output: DType::Float32, resets: false };
    Scan { kind, axis, reverse }
}

/// One pass of smoothing over `y` and `x`.
pub fn smooth() -> Stencil {
    let reaches = [1, 2].map(|axis| Reach { axis, before: 1, after: 1, periodic: false });
    Stencil { kind: StencilKind::Smooth { center_weight: 1.0 }, reaches: reaches.into() }
}
