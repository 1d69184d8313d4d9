//! The interpreter, which takes lines in batches of as many as it has lanes.

mod batch;
mod inputs;
mod mask;
mod own;
mod sorting;
mod turns;
mod words;

use std::sync::Arc;

use halocline_core::{Result, ensure};
use halocline_kernels::vectorised;

use self::{
    batch::{Batch, Stop},
    inputs::Reader,
    mask::{GROUP, Mask},
    own::{Rows, pitch_for},
    sorting::Keys,
    turns::Turns,
    words::Words,
};
pub use self::{inputs::Input, mask::LANES};
use crate::{
    code::{Instruction, Parameter, Program},
    limits,
};

/// The work after which it pauses. An instruction over all the lanes takes some 20 ns.
const WORK_BETWEEN_PAUSES: u64 = 40_000;
/// The most cells of inputs and outputs that a batch has, unless one line has more.
const BATCH_CELLS: usize = 1 << 22;

/// Runs one program, with given sizes, over any number of lines.
pub struct Interpreter {
    program: Arc<Program>,
    sizes: Vec<u64>,
    /// The cells of a line, for each input and then each output.
    lengths: Vec<usize>,
    most_lanes: usize,
    /// It has fewer while lines need much scratch.
    lanes: usize,
    /// The lines that have been delivered, and those that are being run.
    done: usize,
    running: usize,
    /// It is made on first use, so that its memory can be reserved first.
    batch: Option<Box<Batch>>,
}

/// How far a call has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    /// All the outputs are written. The next call starts on new lines.
    Finished,
    /// It must be called again, with the same arguments.
    Paused,
}

/// The first line that has failed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Failure {
    /// Its position among those that were given.
    pub line: usize,
    /// The place in the user's source, and what went wrong there.
    pub message: String,
}

impl Interpreter {
    /// `sizes` has one for each of the program's dimensions. It allocates next to nothing.
    pub fn new(program: Arc<Program>, sizes: &[u64]) -> Result<Self> {
        let (given, due) = (sizes.len(), program.dims.len());
        ensure!(given == due, Invalid, "the program has {due} dimensions, not {given}");
        let most = limits::LINE_CELLS;
        let length =
            |it: &Parameter| it.dims.iter().map(|&dim| sizes[dim]).fold(1, u64::saturating_mul);
        let lengths = Vec::from_iter(program.inputs.iter().chain(&program.outputs).map(length));
        let cells = lengths.iter().copied().fold(0, u64::saturating_add);
        ensure!(
            cells <= most && sizes.iter().all(|&size| size <= most),
            Invalid,
            "a line of the function's inputs and outputs is past the limit of {most} cells"
        );
        let lengths = lengths.into_iter().map(|it| it as usize).collect();
        let (sizes, most_lanes) = (sizes.to_vec(), LANES);
        let all = Self {
            program,
            sizes,
            lengths,
            most_lanes,
            lanes: 1,
            done: 0,
            running: 0,
            batch: None,
        };
        Ok(all.with_most_lanes(BATCH_CELLS / cells.max(1) as usize))
    }

    /// The same, for at most this many lines at once. That changes only its speed and its memory.
    #[must_use]
    pub fn with_most_lanes(self, lanes: usize) -> Self {
        let most_lanes = lanes.clamp(1, self.most_lanes);
        Self { most_lanes, lanes: most_lanes, ..self }
    }

    /// The cells of a line, for each input and then each output.
    pub fn lengths(&self) -> &[usize] {
        &self.lengths
    }

    fn cells(&self) -> u64 {
        self.lengths.iter().sum::<usize>() as u64
    }

    /// The most memory that it will allocate.
    pub fn memory_bytes(&self) -> u64 {
        let Program { words, flags, outputs, own_lengths, instructions, tables, .. } =
            &*self.program;
        let arrays = self.lengths.len() + own_lengths.len();
        let rows = self.cells() as usize * pitch_for(self.most_lanes);
        let mut cells = rows + rows / 8 + arrays * 2 * LANES;
        // Arrays have some spare room, and one that grows is there twice while it is copied.
        if own_lengths.len() > outputs.len() {
            cells += limits::scratch_cells(self.cells()) as usize / 2 * 5;
        }
        let sorts = |it: &Instruction| {
            matches!(
                it,
                Instruction::Sort { .. } | Instruction::Argsort { .. } | Instruction::Select { .. }
            )
        };
        let mut fixed = size_of::<Batch>() + 8 * LANES * size_of::<u64>();
        if instructions.iter().any(sorts) {
            let longest = tables.iter().map(Vec::len).chain(self.lengths.iter().copied()).max();
            (fixed, cells) = (fixed + Keys::BYTES, cells + 2 * longest.unwrap_or(0));
        }
        let registers = Words::memory_bytes(words) + flags.len() * size_of::<Mask>();
        (fixed + registers + cells * size_of::<u64>()) as u64
    }

    /// Works for about a millisecond on some lines. Each output that is wanted has room for them all.
    pub fn advance(
        &mut self,
        lines: usize,
        inputs: &[Input],
        outputs: &mut [Option<&mut [u8]>],
    ) -> Result<Progress, Failure> {
        let mut batch = self.batch.take().unwrap_or_else(|| self.new_batch());
        let progress = vectorised!(|_| self.run(&mut batch, lines, inputs, outputs));
        // Work is counted across calls, so that many short ones end in a pause too.
        if progress == Ok(Progress::Paused) {
            batch.work = 0;
        } else {
            (self.done, self.running) = (0, 0);
        }
        self.batch = Some(batch);
        progress
    }

    #[inline(always)]
    fn run(
        &mut self,
        batch: &mut Batch,
        lines: usize,
        inputs: &[Input],
        outputs: &mut [Option<&mut [u8]>],
    ) -> Result<Progress, Failure> {
        while self.done < lines {
            if self.running == 0 {
                self.running = self.lanes.min(lines - self.done);
                self.start(batch, inputs);
            }
            match batch.run(inputs, WORK_BETWEEN_PAUSES) {
                Stop::Paused => return Ok(Progress::Paused),
                Stop::Crowded(rows) => self.fit_lanes(rows, batch.scratch_limit, self.running - 1),
                Stop::Ended => {
                    if let Some((lane, message)) = batch.failure.take() {
                        return Err(Failure { line: self.done + lane, message });
                    }
                    self.deliver(batch, outputs);
                    self.done += self.running;
                    if self.lanes < self.most_lanes {
                        let lanes = self.lanes;
                        self.fit_lanes(2 * batch.scratch_rows, batch.scratch_limit, 2 * lanes);
                        self.lanes = self.lanes.max(lanes);
                    }
                }
            }
            self.running = 0;
        }
        Ok(Progress::Finished)
    }

    /// Takes the most lanes, up to `most`, in which this many rows of scratch fit. It is a power of two.
    fn fit_lanes(&mut self, rows: usize, limit: usize, most: usize) {
        self.lanes = 1 << most.clamp(1, self.most_lanes).ilog2();
        while self.lanes > 1 && rows * pitch_for(self.lanes) > limit {
            self.lanes /= 2;
        }
    }

    fn new_batch(&self) -> Box<Batch> {
        let (program, mut words) = (self.program.clone(), Words::new(&self.program.words));
        let lengths = self.lengths.iter().map(|&length| length as u64);
        let registers =
            program.sizes.iter().chain(&program.input_lengths).chain(&program.own_lengths);
        for (&word, size) in registers.zip(self.sizes.iter().copied().chain(lengths)) {
            words.share(word, size, Mask::ALL);
        }
        let readers = program.inputs.iter().zip(&self.lengths);
        Box::new(Batch {
            words,
            flags: vec![Mask::NONE; program.flags.len()],
            readers: readers.map(|(input, &length)| Reader::new(input.kind, length)).collect(),
            own: program.own_lengths.iter().map(|_| Rows::default()).collect(),
            turns: Turns::new(limits::turns(self.cells())),
            keys: Keys::default(),
            room: Box::new((Default::default(), [[0; _]; _], [0; _])),
            scratch_limit: limits::scratch_cells(self.cells()) as usize,
            scratch_rows: 0,
            pitch: 0,
            next: 0,
            active: Mask::NONE,
            alive: Mask::NONE,
            unsorted: None,
            failure: None,
            work: 0,
            program,
        })
    }

    #[inline(always)]
    fn start(&self, batch: &mut Batch, inputs: &[Input]) {
        let (program, lanes) = (&*self.program, Mask::below(self.running));
        (batch.active, batch.alive, batch.next, batch.failure) = (lanes, lanes, 0, None);
        (batch.pitch, batch.scratch_rows) = (pitch_for(self.running), 0);
        batch.words.clear_variables();
        batch.turns.clear();
        for (flag, &start) in batch.flags.iter_mut().zip(&program.flags) {
            *flag = if start { Mask::ALL } else { Mask::NONE };
        }
        for (reader, &input) in batch.readers.iter_mut().zip(inputs) {
            reader.start(input, self.done, self.running);
        }
        batch.own.iter_mut().for_each(|rows| rows.clear(batch.pitch));
        let outputs = program.outputs.iter().zip(&self.lengths[program.inputs.len()..]);
        for (rows, (output, &length)) in batch.own.iter_mut().zip(outputs) {
            rows.start_output(length, output.kind);
        }
        let registers = program.words.len() + program.flags.len();
        batch.work +=
            (registers / 16) as u64 + self.cells() * self.running.div_ceil(GROUP) as u64 / 2;
    }

    #[inline(always)]
    fn deliver(&self, batch: &Batch, outputs: &mut [Option<&mut [u8]>]) {
        for ((output, cells), rows) in self.program.outputs.iter().zip(outputs).zip(&batch.own) {
            if let Some(cells) = cells {
                let first = self.done * rows.count() * output.kind.dtype().size();
                rows.deliver(output.kind, self.running, &mut cells[first..]);
            }
        }
    }
}
