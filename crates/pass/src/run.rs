//! Running a user's program over the cells, the windows or the whole lines of tiles.

use std::{
    mem,
    sync::Arc,
    task::{Poll, ready},
};

use halocline_core::{
    Action, CoordValues, Operator, Region, Result, Ruler, Run, Tiling, copy_cells, error,
};
use halocline_kernels::{Neighbourhoods, line_pairs};
use halocline_program::{Failure, Input, Interpreter, Program, Progress};

use crate::{Buffer, Tile, joining};

/// Is told of each millisecond or so that a program has worked.
pub type OnPause = Arc<dyn Fn() + Send + Sync>;

/// The state of one program during a pass. A call that is `Pending` has worked for long enough, and
/// must be made again with the same tiles.
pub struct Runner {
    driver: Driver,
    memory_bytes: u64,
    /// For each input that has fewer lines than the tile, the one that goes with each of those.
    shared: Vec<Option<Vec<usize>>>,
    /// All the results of some lines, if they fill several tiles.
    results: Tile,
    pub windows: Neighbourhoods,
}

struct Driver {
    run: Run,
    on_pause: OnPause,
    /// It waits for a computing thread, since verifying takes time.
    interpreter: Option<(Interpreter, Arc<Program>)>,
    /// Each output by itself, if the operator gives several.
    parts: Vec<Buffer>,
    is_paused: bool,
}

impl Runner {
    pub fn new(operator: &Operator, tiling: &Tiling, on_pause: OnPause) -> Self {
        let run = operator.run().expect("the operator runs a program").clone();
        let own_bytes = match &operator.action {
            Action::Lines(lines) => {
                let whole = tiling.whole_from(lines.first_axis(&tiling.region));
                whole.largest_tile()
                    * operator.dtype.size() as u64
                    * run.outputs.len().min(2) as u64
            }
            Action::Recur(_) => {
                (operator.inputs.len() * size_of::<f64>()) as u64 * tiling.largest_tile()
            }
            Action::Stencil(stencil) => {
                let sides = tiling.grid().iter().zip(tiling.region.shape());
                let tile = Vec::from_iter(sides.map(|(&(_, side), len)| side.min(len)));
                Neighbourhoods::memory_bytes(&tile, &stencil.reaches)
            }
            _ => 0,
        };
        let (memory_bytes, (shared, results, windows)) =
            (run.memory_bytes + own_bytes, Default::default());
        let driver =
            Driver { run, on_pause, interpreter: None, parts: Vec::new(), is_paused: false };
        Self { driver, memory_bytes, shared, results, windows }
    }

    pub fn memory_bytes(&self) -> u64 {
        self.memory_bytes
    }

    pub fn is_paused(&self) -> bool {
        self.driver.is_paused
    }

    /// The [`windows`](Self::windows) have been filled for this output.
    pub fn make_from_windows(
        &mut self,
        operator: &Operator,
        output: &mut Tile,
    ) -> Poll<Result<()>> {
        let (cells, Neighbourhoods { starts, places, .. }) = (self.windows.cells(), &self.windows);
        let input = Input::Windows { cells, starts, places };
        self.driver.fill(operator, &output.region, &[input], &mut output.cells)
    }

    /// Runs it once for each cell of `face`. Each output that is wanted comes with its place.
    pub fn advance<'a>(
        &mut self,
        operator: &Operator,
        face: &Region,
        inputs: &[Input],
        wanted: impl Iterator<Item = (usize, &'a mut [u8])>,
    ) -> Poll<Result<()>> {
        self.driver.advance(operator, face, inputs, wanted)
    }

    /// For a program of cells or of lines.
    pub fn make(
        &mut self,
        operator: &Operator,
        inputs: &[&Tile],
        output: &mut Tile,
    ) -> Poll<Result<()>> {
        let Self { driver, shared, results, .. } = self;
        let (all, line_rank) = match &operator.action {
            Action::Lines(lines) => (lines.makes(&output.region), lines.results.len()),
            _ => (output.region.clone(), 0),
        };
        if driver.is_paused || results.region != all {
            let face = Region::from_iter(all.0[..all.rank() - line_rank].iter().cloned());
            let lines_of = |input: &&Tile| {
                (!input.region.0.starts_with(&face.0)).then(|| {
                    let mut pairs = line_pairs(&all, &input.region, line_rank);
                    pairs.sort_unstable_by_key(|&(_, line)| line);
                    pairs.into_iter().map(|(own, _)| own).collect()
                })
            };
            if !driver.is_paused {
                *shared = inputs.iter().map(lines_of).collect();
            }
            let inputs =
                Vec::from_iter(inputs.iter().zip(&*shared).map(|(tile, lines)| match lines {
                    Some(lines) => Input::Listed { cells: &tile.cells, lines },
                    None => Input::Lines(&tile.cells),
                }));
            if all == output.region {
                return driver.fill(operator, &face, &inputs, &mut output.cells);
            }
            if !driver.is_paused {
                results.reset(all.clone(), operator.dtype);
            }
            ready!(driver.fill(operator, &face, &inputs, &mut results.cells))?;
        }
        copy_cells(
            (&all, &results.cells),
            (&output.region, &mut output.cells),
            operator.dtype.size(),
        );
        Poll::Ready(Ok(()))
    }
}

impl Driver {
    fn ready(&mut self) -> Result<&mut (Interpreter, Arc<Program>)> {
        Ok(match &mut self.interpreter {
            Some(ready) => ready,
            empty => empty.insert(interpreter(&self.run)?),
        })
    }

    /// Fills `output` with the operator's results for each cell of `face`.
    fn fill(
        &mut self,
        operator: &Operator,
        face: &Region,
        inputs: &[Input],
        output: &mut [u8],
    ) -> Poll<Result<()>> {
        if let [only] = self.run.outputs[..] {
            return self.advance(operator, face, inputs, [(only, output)].into_iter());
        }
        let (places, mut parts) = (self.run.outputs.clone(), mem::take(&mut self.parts));
        let (interpreter, program) = self.ready()?;
        let lengths = &interpreter.lengths()[program.inputs.len()..];
        let own = Vec::from_iter(
            places.iter().map(|&it| (program.outputs[it].kind.dtype(), lengths[it])),
        );
        parts.resize_with(own.len(), Buffer::default);
        let rooms = parts.iter_mut().zip(&own);
        let rooms = rooms
            .map(|(part, (dtype, len))| part.reset(face.cells() as usize * len * dtype.size()));
        let progress = self.advance(operator, face, inputs, places.into_iter().zip(rooms));
        self.parts = parts;
        ready!(progress)?;
        let width = operator.wanted.len(operator.wanted.rank() - 1) as usize;
        let parts = own.iter().zip(&self.parts).map(|(&(dtype, _), cells)| (dtype, &cells[..]));
        joining::join(parts, (operator.dtype, width), output);
        Poll::Ready(Ok(()))
    }

    fn advance<'a>(
        &mut self,
        operator: &Operator,
        face: &Region,
        inputs: &[Input],
        wanted: impl Iterator<Item = (usize, &'a mut [u8])>,
    ) -> Poll<Result<()>> {
        let (interpreter, program) = self.ready()?;
        let mut outputs = Vec::from_iter(program.outputs.iter().map(|_| None));
        wanted.for_each(|(place, cells)| outputs[place] = Some(cells));
        let progress = interpreter.advance(face.cells() as usize, inputs, &mut outputs);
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

fn interpreter(run: &Run) -> Result<(Interpreter, Arc<Program>)> {
    let json = serde_json::from_str(&run.program);
    let json = json.map_err(|cause| error!(Invalid, "the program is not JSON: {cause}"))?;
    let program = Arc::new(Program::verify(&json)?);
    Ok((Interpreter::new(program.clone(), &run.sizes)?.with_most_lanes(run.lanes), program))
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
