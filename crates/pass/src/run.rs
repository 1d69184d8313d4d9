//! Running a user's program over the cells or the whole lines of tiles.

use std::{sync::Arc, task::Poll};

use halocline_core::{
    Action, CoordValues, Operator, Region, Result, Ruler, Run, copy_cells, error,
};
use halocline_kernels::line_pairs;
use halocline_program::{Failure, Input, Interpreter, Program, Progress};

use crate::Tile;

/// Is told of each millisecond or so that a program has worked.
pub type OnPause = Box<dyn Fn() + Send>;

/// The state of one program during a pass.
pub struct Runner {
    run: Run,
    on_pause: OnPause,
    /// Both it and the count of its outputs wait for a computing thread, since verifying takes time.
    interpreter: Option<(Interpreter, usize)>,
    /// For each input that has fewer lines than the tile, the one that goes with each of those.
    shared: Vec<Option<Vec<usize>>>,
    is_paused: bool,
    /// All the results of some lines, which may fill many tiles.
    results: Tile,
    results_bytes: u64,
}

impl Runner {
    /// `results_bytes` is for all the results of a tile's lines, if those are cut into several tiles.
    pub fn new(run: &Run, on_pause: OnPause, results_bytes: u64) -> Self {
        let (run, shared, results) = (run.clone(), Vec::new(), Tile::default());
        Self { run, on_pause, interpreter: None, shared, is_paused: false, results, results_bytes }
    }

    pub fn memory_bytes(&self) -> u64 {
        self.run.memory_bytes + self.results_bytes
    }

    /// It is `Pending` when it has worked for long enough, and must then be given the same tiles again.
    pub fn make(
        &mut self,
        operator: &Operator,
        inputs: &[&Tile],
        output: &mut Tile,
    ) -> Poll<Result<()>> {
        let (all, line_rank) = match &operator.action {
            Action::Lines(lines) => (lines.makes(&output.region), lines.results.len()),
            _ => (output.region.clone(), 0),
        };
        if all == output.region {
            return self.advance(operator, (&all, line_rank), inputs, &mut output.cells);
        }
        if self.is_paused || self.results.region != all {
            let mut results = std::mem::take(&mut self.results);
            if !self.is_paused {
                results.reset(all.clone(), operator.dtype);
            }
            let progress = self.advance(operator, (&all, line_rank), inputs, &mut results.cells);
            self.results = results;
            std::task::ready!(progress)?;
        }
        let size = operator.dtype.size();
        copy_cells((&all, &self.results.cells), (&output.region, &mut output.cells), size);
        Poll::Ready(Ok(()))
    }

    /// Fills a box of whole lines, each of which spans its last `line_rank` axes.
    fn advance(
        &mut self,
        operator: &Operator,
        (cells, line_rank): (&Region, usize),
        inputs: &[&Tile],
        output: &mut [u8],
    ) -> Poll<Result<()>> {
        let across = cells.rank() - line_rank;
        let face = Region::from_iter(cells.0[..across].iter().cloned());
        if !self.is_paused {
            let lines_of = |input: &&Tile| {
                (input.region.0[..across] != face.0[..]).then(|| {
                    let mut pairs = line_pairs(cells, &input.region, line_rank);
                    pairs.sort_unstable_by_key(|&(_, line)| line);
                    pairs.into_iter().map(|(own, _)| own).collect()
                })
            };
            self.shared = inputs.iter().map(lines_of).collect();
        }
        let (interpreter, output_count) = match &mut self.interpreter {
            Some(ready) => ready,
            empty => empty.insert(interpreter(&self.run)?),
        };
        let inputs = inputs.iter().zip(&self.shared);
        let inputs =
            inputs.map(|(tile, lines)| Input { cells: &tile.cells, lines: lines.as_deref() });
        let mut outputs = Vec::from_iter((0..*output_count).map(|_| None));
        outputs[self.run.output] = Some(output);
        let progress =
            interpreter.advance(face.cells() as usize, &Vec::from_iter(inputs), &mut outputs);
        self.is_paused = progress == Ok(Progress::Paused);
        match progress {
            Ok(Progress::Finished) => Poll::Ready(Ok(())),
            Ok(Progress::Paused) => {
                (self.on_pause)();
                Poll::Pending
            }
            Err(Failure { line, message }) => {
                let index = operator.index_of(&face.point(line as u64));
                let labels = self.run.rulers.iter().map(|it| label(it, index[it.axis]));
                let labels = Vec::from_iter(labels).join(", ");
                let at = if labels.is_empty() { "" } else { ", at " };
                Poll::Ready(Err(error!(Invalid, "{message}{at}{labels}")))
            }
        }
    }
}

fn interpreter(run: &Run) -> Result<(Interpreter, usize)> {
    let json = serde_json::from_str(&run.program);
    let json = json.map_err(|cause| error!(Invalid, "the program is not JSON: {cause}"))?;
    let program = Program::verify(&json)?;
    let outputs = program.outputs.len();
    Ok((Interpreter::new(Arc::new(program), &run.sizes)?.with_most_lanes(run.lanes), outputs))
}

/// Such as `time=2003-01-04`, or without a label `x[5]`.
fn label(ruler: &Ruler, index: u64) -> String {
    let label = ruler.label(index).and_then(|coord| match &coord.values {
        CoordValues::Text(names) => names.first().map(|name| format!("{name:?}")),
        CoordValues::Numbers(..) => halocline_formats::label(&coord, 0).ok(),
    });
    let dim = &ruler.dim;
    label.map_or_else(|| format!("{dim}[{index}]"), |label| format!("{dim}={label}"))
}
