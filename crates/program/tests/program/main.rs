//! The verifier and the interpreter, through their public calls.

mod drawn;
mod limits;
mod refusals;

use std::sync::Arc;

use halocline_kernels::Aligned;
use halocline_program::{Failure, Input, Interpreter, Program, Progress};
use serde_json::Value;

/// An input's cells, and which of its lines each line takes.
type Given = (Vec<u8>, Option<Vec<usize>>);

fn interpreter(program: &Value, sizes: &[u64]) -> (Arc<Program>, Interpreter) {
    let program = Arc::new(Program::verify(program).unwrap_or_else(|it| panic!("{it}: {program}")));
    (program.clone(), Interpreter::new(program, sizes).unwrap())
}

/// Each output's bytes, and how often the interpreter paused.
fn run(
    (program, interpreter): &mut (Arc<Program>, Interpreter),
    lines: usize,
    inputs: &[Given],
) -> Result<(Vec<Vec<u8>>, usize), Failure> {
    let aligned = Vec::from_iter(inputs.iter().map(|(bytes, _)| {
        let mut cells = Aligned::<8>::new(bytes.len());
        cells.copy_from_slice(bytes);
        cells
    }));
    let inputs = aligned.iter().zip(inputs);
    let inputs = Vec::from_iter(inputs.map(|(cells, it)| match &it.1 {
        Some(lines) => Input::Listed { cells, lines },
        None => Input::Lines(cells),
    }));
    let outputs = program.outputs.iter().zip(&interpreter.lengths()[inputs.len()..]);
    let room =
        outputs.map(|(it, length)| Aligned::<8>::new(lines * length * it.kind.dtype().size()));
    let (mut room, mut pauses) = (Vec::from_iter(room), 0);
    let mut outputs = Vec::from_iter(room.iter_mut().map(|it| Some(&mut it[..])));
    while interpreter.advance(lines, &inputs, &mut outputs)? == Progress::Paused {
        pauses += 1;
    }
    Ok((room.iter().map(|it| it.to_vec()).collect(), pauses))
}
