//! Running a pass: its schedule's steps in order, with each tile kept until its last reader has run.

use std::{
    collections::BTreeMap,
    mem,
    sync::Arc,
    task::{Context, Poll, ready},
};

use halocline_core::{Action, DType, Formula, Region, Result, Stored};

use crate::{
    FinishedScan, TableReads, TableSource, Tile,
    maker::TileMaker,
    run::Runner,
    schedule::{Extent, Schedule, Step, StepKind},
    table::Table,
};

/// The steps that count as one tile's work: enough to read it, compute it and deliver it.
const STEPS_A_TILE: usize = 3;

/// A pass that is ready to run, or under way.
pub struct Pass {
    formula: Arc<Formula>,
    /// By operator.
    makers: BTreeMap<usize, TileMaker>,
    extents: BTreeMap<usize, Extent>,
    tables: BTreeMap<Stored, Table>,
    schedule: Schedule,
    /// Delivered tiles are cropped to this.
    bounds: Region,
    next_step: usize,
    /// The tiles that later steps will read, by the step that made them.
    tiles: BTreeMap<usize, Tile>,
    spare: Vec<Tile>,
    /// The tile of a step that has stopped, because a stored tile was not at hand or a program paused.
    unfinished: Option<Tile>,
    /// Whether a program, a stencil or a product has used up the caller's turn on a core.
    is_paused: bool,
    finished: Vec<FinishedScan>,
}

/// About the most bytes that a pass holds at once.
#[derive(Clone, Copy, Debug)]
pub struct Memory {
    /// For its tiles, and the state of its scans.
    pub tiles: u64,
    /// For the decoded tiles of its tables.
    pub tables: u64,
    /// For stored tiles that are on their way to it.
    pub arriving: u64,
}

impl Pass {
    pub(crate) fn new(
        formula: Arc<Formula>,
        mut makers: BTreeMap<usize, TileMaker>,
        mut tables: BTreeMap<Stored, Table>,
        extents: BTreeMap<usize, Extent>,
        schedule: Schedule,
        bounds: Region,
    ) -> Self {
        for (&operator, maker) in &mut makers {
            if let TileMaker::Read(source) = maker {
                let is_read =
                    |step: &&Step| step.operator == operator && step.kind == StepKind::Make;
                let reads = schedule.steps.iter().filter(is_read);
                source.read_ahead(&mut reads.map(|step| step.position.clone()));
            }
        }
        let of_steps =
            schedule.steps.iter().filter(|it| it.kind == StepKind::Make).filter_map(|step| {
                let Action::Gather(gather) = &formula.operators[step.operator].action else {
                    return None;
                };
                Some((gather, extents[&step.operator].tiling.tile(&step.position)))
            });
        // A cascade gathers for itself, and is alone in its pass.
        let of_cascade = makers.values().filter_map(|maker| match maker {
            TileMaker::Cascade(slices) => Some(slices.fills()),
            _ => None,
        });
        let mut fills = BTreeMap::<_, Vec<_>>::new();
        for (gather, cells) in of_steps.chain(of_cascade.flatten()) {
            if let halocline_core::Table::Stored(stored) = gather.table {
                fills.entry(stored).or_default().push((gather, cells));
            }
        }
        for (stored, table) in &mut tables {
            table.plan(fills.remove(stored).into_iter().flatten(), formula.layout.is_none());
        }
        Self {
            formula,
            makers,
            tables,
            extents,
            schedule,
            bounds,
            next_step: 0,
            tiles: BTreeMap::new(),
            spare: Vec::new(),
            unfinished: None,
            is_paused: false,
            finished: Vec::new(),
        }
    }

    /// What it will read of each table.
    pub fn table_reads(&self) -> impl Iterator<Item = (Stored, &TableReads)> {
        self.tables.iter().map(|(&stored, table)| (stored, table.reads()))
    }

    /// Gives it the source of those reads, which it must have before it starts.
    pub fn supply(&mut self, table: Stored, source: Box<dyn TableSource>) {
        self.tables.get_mut(&table).expect("it gathers from that table").supply(source);
    }

    /// The memory that it will need.
    pub fn memory(&self) -> Memory {
        let mut memory = Memory { tiles: self.schedule.bytes, tables: 0, arriving: 0 };
        for (operator, maker) in &self.makers {
            memory.tiles += maker.runner().map_or(0, Runner::memory_bytes);
            match maker {
                TileMaker::Read(source) => memory.arriving += source.memory_bytes(),
                TileMaker::Lines { kernel, types, .. } => {
                    memory.tiles += kernel.memory_bytes(types.len())
                }
                TileMaker::Cascade(slices) => memory.tiles += slices.memory_bytes(),
                TileMaker::Stencil(windows) => {
                    memory.tiles += windows.scratch_bytes(&self.formula.operators[*operator])
                }
                TileMaker::Chain(kernel) => memory.tiles += kernel.memory_bytes(),
                TileMaker::Blocks(kernel) => {
                    memory.tiles +=
                        kernel.memory_bytes(self.extents[operator].tiling.largest_tile())
                }
                TileMaker::Product(kernel) => {
                    memory.tiles += kernel.memory_bytes(&self.extents[operator].tiling.widest())
                }
                _ => {}
            }
        }
        for [decoded, stored] in self.tables.values().map(Table::memory_bytes) {
            memory.tables += decoded;
            memory.arriving += stored;
        }
        memory
    }

    /// Whether [`advance`](Self::advance) last stopped at a stored tile that was not at hand, or at a pause.
    pub fn has_stopped(&self) -> bool {
        self.unfinished.is_some() || self.is_paused
    }

    /// Has its first stored tiles brought, though it is not yet to start.
    pub fn begin(&mut self, context: &mut Context) {
        // No read has stopped, so there is nothing to wait for or to go wrong.
        self.tables.values_mut().for_each(|table| drop(table.poll_ready(context)));
        for maker in self.makers.values_mut() {
            if let TileMaker::Read(source) = maker {
                source.begin();
            }
        }
    }

    /// Waits for any stored tile that [`advance`](Self::advance) has found not to be at hand.
    pub fn poll_ready(&mut self, context: &mut Context) -> Poll<Result<()>> {
        self.is_paused = false;
        // Every table asks for its next tiles, whichever is awaited.
        let mut tables = Poll::Ready(());
        for table in self.tables.values_mut() {
            if table.poll_ready(context)?.is_pending() {
                tables = Poll::Pending;
            }
        }
        for maker in self.makers.values_mut() {
            if let TileMaker::Read(source) = maker {
                ready!(source.poll_ready(context))?;
            }
        }
        ready!(tables);
        Poll::Ready(Ok(()))
    }

    /// The scans whose last lane has ended since this was last called, in the order that they ended.
    pub fn take_finished_scans(&mut self) -> Vec<FinishedScan> {
        mem::take(&mut self.finished)
    }

    /// Does about one tile's work, and says whether any is left. It calls `deliver` at most once,
    /// with a tile and its position. Unless the goal is several inputs, it never reads that tile again.
    pub fn advance(&mut self, mut deliver: impl FnMut(&[u64], &mut Tile)) -> Result<bool> {
        if self.is_paused {
            return Ok(true);
        }
        for _ in 0..STEPS_A_TILE {
            let Some(step) = self.schedule.steps.get_mut(self.next_step) else { break };
            let step = Step {
                position: mem::take(&mut step.position),
                inputs: mem::take(&mut step.inputs),
                ..*step
            };
            match step.kind {
                StepKind::Make => {
                    if self.make(&step)?.is_pending() {
                        self.schedule.steps[self.next_step] = step;
                        break;
                    }
                }
                StepKind::Deliver => self.deliver(&step, &mut deliver),
            }
            for input in step.inputs {
                self.schedule.steps[input].uses -= 1;
                if self.schedule.steps[input].uses == 0 {
                    self.spare.extend(self.tiles.remove(&input));
                }
            }
            self.next_step += 1;
            if step.uses == 0 {
                break;
            }
        }
        let has_more = self.next_step < self.schedule.steps.len();
        assert!(has_more || self.tiles.is_empty(), "every tile that was kept has been read");
        // Freeing hundreds of megabytes takes long, and a pass is dropped where messages are passed.
        if !has_more {
            self.tables.clear();
        }
        Ok(has_more)
    }

    fn deliver(&mut self, step: &Step, deliver: &mut impl FnMut(&[u64], &mut Tile)) {
        let made_by = step.inputs[0];
        let dtype = self.formula.operators[step.operator].dtype;
        let tile = self.tiles.get_mut(&made_by).expect("a tile is made before it is delivered");
        let mut cropped = tile.crop(&self.bounds, dtype, &mut self.spare);
        deliver(&step.position, cropped.as_mut().unwrap_or(tile));
        self.spare.extend(cropped);
    }

    fn make(&mut self, step: &Step) -> Poll<Result<()>> {
        let Self { formula, makers, extents, schedule, tiles, spare, tables, .. } = self;
        let operator = &formula.operators[step.operator];
        let region = extents[&step.operator].tiling.tile(&step.position);
        let bounds = match operator.action {
            Action::Stencil(_) | Action::Lines(_) | Action::Blocks(_) | Action::Product(_) => {
                &operator.domain
            }
            _ => &region,
        };
        let dtype_of =
            |made_by: usize| -> DType { formula.operators[schedule.steps[made_by].operator].dtype };
        let crop = |&made_by: &usize| tiles[&made_by].crop(bounds, dtype_of(made_by), spare);
        let cropped: Vec<_> = step.inputs.iter().map(crop).collect();
        let inputs = step.inputs.iter().zip(&cropped);
        let inputs: Vec<_> = inputs.map(|(it, copy)| copy.as_ref().unwrap_or(&tiles[it])).collect();

        // A scan also goes through tiles that nothing reads, for its state and its total.
        let mut output = self.unfinished.take();
        if step.uses > 0 && output.is_none() {
            output.insert(spare.pop().unwrap_or_default()).reset(region, operator.dtype);
        }
        let maker = makers.get_mut(&step.operator).expect("the operator is in the pass");
        let made = maker.make(operator, &step.position, &inputs, output.as_mut(), tables)?;
        let Poll::Ready(finished) = made else {
            (self.unfinished, self.is_paused) = (
                output,
                matches!(maker, TileMaker::Run(_) | TileMaker::Stencil(_) | TileMaker::Cascade(_)),
            );
            return Poll::Pending;
        };
        self.finished.extend(finished);
        // One tile of a product is a whole turn's work.
        self.is_paused |= matches!(maker, TileMaker::Product(_));

        if let Some(mut output) = output {
            // Kernels write NaNs in one form. Cells that are stored without meeting one may have others.
            let is_root = step.operator + 1 == formula.operators.len();
            if is_root && matches!(operator.action, Action::Read(_) | Action::Gather(_)) {
                halocline_kernels::canonicalise(operator.dtype, &mut output.cells);
            }
            tiles.insert(self.next_step, output);
        }
        spare.extend(cropped.into_iter().flatten());
        Poll::Ready(Ok(()))
    }
}
