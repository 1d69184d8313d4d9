//! Users' programs. One that the verifier accepts is run, and must not depend on the number of lanes.

use std::sync::Arc;

use fastrand::Rng;
use halocline_kernels::Aligned;
use halocline_program::{Failure, Input, Interpreter, Program, Progress};
use halocline_reference::draw;

const LINES: usize = 37;
/// A program that pauses more often than this would only slow the search.
const PAUSES: usize = 5;

pub fn program(json: &[u8]) -> bool {
    let Ok(json) = serde_json::from_slice(json) else { return false };
    let Ok(program) = Program::verify(&json).map(Arc::new) else { return false };
    if let [Some(narrow), Some(wide)] = [3, LINES].map(|lanes| run(&program, lanes)) {
        assert!(narrow == wide, "the number of lanes shows");
    }
    true
}

fn run(program: &Arc<Program>, lanes: usize) -> Option<Result<Vec<Vec<u8>>, Failure>> {
    let sizes =
        Vec::from_iter((0..program.dims.len()).map(|nth| *[18, 2, 0].get(nth).unwrap_or(&1)));
    let mut interpreter = Interpreter::new(program.clone(), &sizes).ok()?.with_most_lanes(lanes);
    let (rng, parameters) = (&mut Rng::with_seed(0), program.inputs.iter().chain(&program.outputs));
    let mut arrays = Vec::from_iter(parameters.zip(interpreter.lengths()).map(|(it, length)| {
        let bytes = draw::program_cells(rng, &it.kind.to_string(), LINES * length);
        let mut cells = Aligned::<8>::new(bytes.len());
        cells.copy_from_slice(&bytes);
        cells
    }));
    let (inputs, room) = arrays.split_at_mut(program.inputs.len());
    let inputs = Vec::from_iter(inputs.iter().map(|cells| Input::Lines(cells)));
    let mut outputs = Vec::from_iter(room.iter_mut().map(|it| Some(&mut it[..])));
    let mut calls = (0..PAUSES).map(|_| interpreter.advance(LINES, &inputs, &mut outputs));
    let ended = calls.find(|it| *it != Ok(Progress::Paused))?;
    Some(ended.map(|_| room.iter().map(|it| it.to_vec()).collect()))
}

pub fn program_seeds(rng: &mut Rng) -> Vec<Vec<u8>> {
    let dims = ["time", "depth"].map(String::from);
    let inputs = [("float32", vec![0]), ("int64", vec![]), ("bool", vec![1, 0])];
    (0..40).map(|_| draw::program(rng, &dims, &inputs).to_string().into()).collect()
}
