//! `apply` and `isin`.

use halocline_core::{Apply, DType, Function, Literal, Result, ensure, error};
use halocline_formats::Sense;
use halocline_kernels::{Named, Types};

use super::{Lowering, broadcast::Term};
use crate::{
    types::{self, Weak},
    value::Value,
};

impl Lowering<'_> {
    pub(super) fn apply(&mut self, input: &Value, apply: &Apply) -> Result<Value> {
        let Apply { function: name, others, position } = apply;
        let named = Named::find(name).ok_or_else(|| {
            let known = Vec::from_iter(Named::ALL.iter().map(|named| named.name)).join(", ");
            error!(Invalid, "the function {name:?} does not run on the cluster, which has {known}")
        })?;
        let (arity, given, position) = (named.arity, others.len() + 1, position.unwrap_or(0));
        ensure!(given == arity, Invalid, "{name} takes {arity} operands, not {given}");
        ensure!(position < arity, Invalid, "{name} has no position {position}");
        let others = others.iter().map(|it| self.argument(it)).collect::<Result<Vec<_>>>()?;
        let (mut value, mut terms) = self.broadcast_all(input, &Vec::from_iter(&others))?;
        terms.insert(position, Term::Cells(value.operator));

        let mut frame = value.frame(&mut self.graph);
        let common = || frame.common(terms[0], terms[arity - 1]);
        let output = match named.types {
            Types::Wide => DType::Float64,
            Types::Inexact => types::inexact(common()),
            Types::Kept(_) => common(),
        };
        ensure!(output != DType::Bool, Invalid, "{name} takes no bools; convert them with astype");
        let wide = match output {
            DType::Float32 if !named.takes_float32() => DType::Float64,
            _ => types::total(output),
        };
        let (mut arguments, last) = (Vec::new(), frame.constant_of(terms[arity - 1]));
        for term in terms {
            let rounded = frame.convert(term, output)?;
            arguments.push(frame.cast(rounded, wide)?);
        }
        let exact = frame.map(named.function(), &arguments)?;
        let operator = frame.cast(exact, output)?;
        // Only a duration over a number is one. Dividing is how spans and nanoseconds are converted.
        let is_part = position == 0
            && others.iter().filter_map(|it| it.array()).all(|it| it.labels.scale().is_pure())
            && value.labels.scale().step().is_some_and(|step| step != 1);
        if name == "floor_divide" && !is_part {
            value.labels.keep_only(Sense::Quantity);
        }
        if let Some(by) = last.filter(|_| name == "floor_divide") {
            value.labels.note_scaling(1.0 / by);
        }
        // TEOS-10 gives another quantity, which the salinity's name and units do not describe.
        if matches!(named.types, Types::Wide) {
            value.labels.attrs = Default::default();
        }
        Ok(value.with(&self.graph, operator))
    }

    pub(super) fn isin(&mut self, mut value: Value, numbers: &[Literal]) -> Result<Value> {
        let (own, mut frame) = (Term::Cells(value.operator), value.frame(&mut self.graph));
        let never = frame.number(Weak::Bool(false), DType::Bool)?;
        let mut any = frame.despite(own, never)?;
        for number in numbers {
            let equals = frame.binary(Function::Equal, own, Term::Number(number.into()))?;
            any = frame.map(Function::Or, &[any, equals])?;
        }
        value.labels.drop_units();
        Ok(value.with(&self.graph, any))
    }
}
