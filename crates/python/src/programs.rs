//! Verifying and running a program in this process, as the nodes would.

use std::sync::Arc;

use halocline_core::{Result, ensure, error};
use halocline_kernels::Aligned;
use halocline_program::{Failure, Input, Interpreter, Program, Progress};
use pyo3::{prelude::*, pybacked::PyBackedBytes, types::PyBytes};

use crate::runtime::exception;

/// Refuses a program that the nodes would refuse.
#[pyfunction]
pub fn verify_program(program: &str) -> PyResult<()> {
    verify(program).map(drop).map_err(exception)
}

/// Each input has `lines` lines, or one that they all share. Each output has `lines`.
#[pyfunction]
pub fn run_program<'py>(
    py: Python<'py>,
    program: &str,
    sizes: Vec<u64>,
    lines: usize,
    inputs: Vec<PyBackedBytes>,
) -> PyResult<Vec<Bound<'py, PyBytes>>> {
    let mut run = Run::new(program, &sizes, lines, inputs).map_err(exception)?;
    while py.detach(|| run.advance()).map_err(exception)? == Progress::Paused {
        py.check_signals()?;
    }
    Ok(run.outputs.iter().map(|cells| PyBytes::new(py, cells)).collect())
}

fn verify(program: &str) -> Result<Program> {
    let json = serde_json::from_str(program);
    Program::verify(&json.map_err(|cause| error!(Invalid, "the program is not JSON: {cause}"))?)
}

struct Run {
    interpreter: Interpreter,
    lines: usize,
    /// Each input's cells, and whether all the lines share them.
    inputs: Vec<(PyBackedBytes, bool)>,
    zeros: Vec<usize>,
    outputs: Vec<Aligned<64>>,
}

impl Run {
    fn new(program: &str, sizes: &[u64], lines: usize, given: Vec<PyBackedBytes>) -> Result<Self> {
        let program = Arc::new(verify(program)?);
        let interpreter = Interpreter::new(program.clone(), sizes)?;
        let due = program.inputs.len();
        ensure!(given.len() == due, Invalid, "the program has {due} inputs, not {}", given.len());
        ensure!(u32::try_from(lines).is_ok(), Invalid, "{lines} lines are too many to run here");
        let parameters = program.inputs.iter().chain(&program.outputs).zip(interpreter.lengths());
        let line_bytes = Vec::from_iter(parameters.map(|(it, len)| len * it.kind.dtype().size()));
        let mut inputs = Vec::new();
        for (nth, (cells, &line)) in given.into_iter().zip(&line_bytes).enumerate() {
            let fits = [line, line * lines].contains(&cells.len());
            ensure!(fits, Invalid, "input {nth} has neither one line nor {lines}");
            let is_aligned = cells.as_ptr().cast::<u64>().is_aligned();
            ensure!(is_aligned, Invalid, "input {nth} is not aligned to eight bytes");
            let is_shared = cells.len() == line;
            inputs.push((cells, is_shared));
        }
        let outputs = line_bytes[due..].iter().map(|line| Aligned::new(line * lines)).collect();
        Ok(Self { interpreter, lines, inputs, zeros: vec![0; lines], outputs })
    }

    fn advance(&mut self) -> Result<Progress> {
        let inputs = self.inputs.iter();
        let inputs = Vec::from_iter(inputs.map(|(cells, is_shared)| match is_shared {
            true => Input::Listed { cells, lines: &self.zeros },
            false => Input::Lines(cells),
        }));
        let mut outputs = Vec::from_iter(self.outputs.iter_mut().map(|it| Some(&mut it[..])));
        let progress = self.interpreter.advance(self.lines, &inputs, &mut outputs);
        progress.map_err(|Failure { line, message }| error!(Invalid, "{message}, in line {line}"))
    }
}
