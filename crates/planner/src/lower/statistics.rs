//! `var`, `std` and `average`, each of which reads its input once.

use halocline_core::{
    Action, DType, Function, Gives, Joint, Reduce, ReduceKind, Result, Statistic, Weighted, ensure,
};

use super::{Lowering, broadcast::Term, reductions::Along};
use crate::{
    graph::{Frame, Id},
    types,
    value::Value,
};

impl Lowering<'_> {
    pub(super) fn average(&mut self, input: &Value, given: &Weighted) -> Result<Value> {
        ensure!(given.ddof.is_none(), Invalid, "only var and std take ddof");
        ensure!(given.weights.is_some(), Invalid, "average needs weights; without any, use mean");
        self.statistic(input, given, Statistic::Average, false)
    }

    /// With `root`, the standard deviation.
    pub(super) fn variance(
        &mut self,
        input: &Value,
        given: &Weighted,
        root: bool,
    ) -> Result<Value> {
        let ddof = given.ddof.unwrap_or(0.0).to_bits();
        self.statistic(input, given, Statistic::Variance { ddof }, root)
    }

    fn statistic(
        &mut self,
        input: &Value,
        Weighted { dims, by, weights, .. }: &Weighted,
        statistic: Statistic,
        root: bool,
    ) -> Result<Value> {
        let weights = weights.as_ref().map(|it| self.argument(it)).transpose()?;
        let (mut value, weights) = self.broadcast_all(input, &Vec::from_iter(&weights))?;
        if root {
            value.labels.mark_spread();
        }
        let cells = value.operator;
        self.reduce_with(value, dims, by.as_deref(), |frame, axes| {
            let (mut inputs, mut common) = (vec![cells], frame.dtype(cells));
            for term in weights {
                common = frame.common(Term::Cells(cells), term);
                inputs.push(frame.cells(term)?);
            }
            let float =
                inputs.iter().map(|&it| frame.dtype(it)).fold(DType::Float32, types::common);
            let inputs =
                inputs.into_iter().map(|it| frame.cast(it, float)).collect::<Result<_>>()?;
            let size = usize::from(statistic.parts()) * DType::Float64.size();
            let joint = |frame: &mut Frame, inputs| frame.joint(inputs, statistic, axes);
            let result = frame.in_columns(inputs, axes, size, joint)?;
            let result = if root { frame.map(Function::Sqrt, &[result])? } else { result };
            frame.cast(result, types::fractional(common))
        })
    }
}

impl Frame<'_> {
    /// Reduces one axis after another, and shrinks the box to the result's.
    fn joint(&mut self, mut inputs: Vec<Id>, statistic: Statistic, axes: &[Along]) -> Result<Id> {
        for (nth, &Along { axis, ref groups }) in axes.iter().enumerate() {
            let has_room = groups.is_none() && self.region.len(axis) > statistic.parts().into();
            let mut reduce = |gives| {
                let fold = ReduceKind::Joint(Joint { statistic, takes_parts: nth > 0, gives });
                let (output, groups) = (DType::Float64, groups.clone());
                let reduce = Reduce { fold, output, axis, min_count: 0, groups };
                self.add(Action::Reduce(reduce), &inputs, output)
            };
            let (parts, is_last) = (0..statistic.parts(), nth + 1 == axes.len());
            inputs = match is_last || has_room {
                true => vec![reduce(Gives::Statistic)?],
                false => parts.clone().map(|it| reduce(Gives::Part(it))).collect::<Result<_>>()?,
            };
            self.region = self.graph.operators[inputs[0]].wanted.clone();
            if has_room && !is_last {
                let parts = parts.map(|part| self.beside(inputs[0], axis, u64::from(part) + 1));
                inputs = parts.collect::<Result<_>>()?;
            }
        }
        Ok(inputs[0])
    }
}
