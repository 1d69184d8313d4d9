//! `run` with states: a program of cells that is a step along one dimension.

use halocline_core::{Action, Recur, Recurrence, Result, ensure};

use super::{Lowering, run::Call};
use crate::value::Value;

impl Lowering<'_> {
    pub(super) fn run_along(
        &mut self,
        call: &Call,
        Recurrence { dim, states }: &Recurrence,
    ) -> Result<Value> {
        let (inputs, outputs, states) = (&call.program.inputs, &call.program.outputs, *states);
        ensure!(
            call.program.dims.is_empty() && call.step.edges.is_empty(),
            Invalid,
            "a step with states has no core dimensions and no window"
        );
        ensure!(
            (1..inputs.len()).contains(&states) && states <= outputs.len(),
            Invalid,
            "a step takes some cells and then its states, and gives the states first"
        );
        let first = inputs.len() - states;
        for ((input, output), argument) in
            inputs[first..].iter().zip(outputs).zip(&call.arguments[first..])
        {
            let (name, own, given) = (&input.name, input.kind, output.kind);
            ensure!(
                own == given,
                Invalid,
                "the state {name:?} is taken as {own}, and given as {given}"
            );
            let is_along = argument.array().is_some_and(|it| it.schema.axis(dim).is_ok());
            ensure!(
                !is_along,
                Invalid,
                "the first state {name:?} may not have the dimension {dim:?}"
            );
        }
        let state_bytes = inputs[first..].iter().map(|it| it.kind.dtype().size() as u64).sum();
        self.run_on_cells(call, |value, run| {
            Ok(Action::Recur(Recur { run, axis: value.along(dim)?, states, state_bytes }))
        })
    }
}
