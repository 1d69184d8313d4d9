//! Steps in which each cell depends on the same cell of each operand.

use std::{
    cmp::{self, Ordering},
    sync::Arc,
};

use halocline_core::{Binary, DType, Function, Operand, Result, ensure};
use halocline_formats::{Scale, Sense};

use super::{
    Lowering,
    broadcast::Term,
    functions::{BinaryOp, compares},
};
use crate::{
    labels::Described,
    types::{self, Weak},
    value::Value,
};

impl Lowering<'_> {
    pub(super) fn binary(&mut self, input: Value, op: BinaryOp, with: &Binary) -> Result<Value> {
        let argument = self.argument(&with.other)?;
        if matches!(op.function, Function::Add | Function::Subtract)
            && let Some(array) = argument.array()
        {
            input.labels.scale().check_added(&array.labels.attrs)?;
            array.labels.scale().check_added(&input.labels.attrs)?;
        }
        let (rank, own_labels) = (input.dims().len(), input.labels.clone());
        let (mut value, other) = self.meet(input, &argument, with.by.as_deref())?;
        let own = Term::Cells(value.operator);
        let (a, b) = if with.reflected == op.swaps { (own, other) } else { (other, own) };
        let operator = value.frame(&mut self.graph).binary(op.function, a, b)?;
        match argument.array() {
            // An operand that is broadcast, such as a weight, does not describe the result.
            Some(array) if op.sign.is_some() => match rank.cmp(&array.dims().len()) {
                Ordering::Equal => value.labels.merge_attrs(&array.labels),
                Ordering::Greater => value.labels.drop_disputed(&array.labels),
                Ordering::Less => {
                    value.labels.attrs = array.labels.attrs.clone();
                    value.labels.drop_disputed(&own_labels);
                }
            },
            Some(array) if with.reflected => value.labels.attrs = array.labels.attrs.clone(),
            _ => {}
        }
        if matches!(op.function, Function::Add | Function::Subtract) {
            let theirs = argument.array().map_or_else(Described::default, |it| it.labels.clone());
            let [left, right] =
                if with.reflected { [&theirs, &own_labels] } else { [&own_labels, &theirs] }
                    .map(Described::scale);
            left.check_same_step(&right)?;
            // A date plus or minus anything else is a date.
            let sign = if op.function == Function::Add { 1 } else { -1 };
            let [left, right] = [left, right].map(|it| i32::from(it.sense() >= Sense::Date));
            if (left, sign * right) == (1, -1) {
                own_labels.scale().mark_spans(Arc::make_mut(&mut value.labels.attrs));
            } else if left + sign * right != 1 {
                value.labels.keep_only(Sense::Duration);
            } else if argument.array().is_some() {
                let dates = cmp::max_by_key(own_labels.scale(), theirs.scale(), Scale::sense);
                dates.mark(Arc::make_mut(&mut value.labels.attrs));
            }
        }
        if matches!(op.function, Function::Multiply | Function::Divide) {
            // A multiple of a duration is one. Scaling nanoseconds is how they are converted.
            let theirs = argument.array().map_or_else(Described::default, |it| it.labels.clone());
            let [left, right] =
                if with.reflected { [&theirs, &own_labels] } else { [&own_labels, &theirs] };
            let multiple = |of: &Described, by: &Described| {
                let is_pure = by.scale().is_pure();
                Some(of.scale())
                    .filter(|it| is_pure && it.sense() == Sense::Duration && it.step() != Some(1))
            };
            let turned = || multiple(right, left).filter(|_| op.function == Function::Multiply);
            value.labels.keep_only(Sense::Quantity);
            if let Some(scale) = multiple(left, right).or_else(turned) {
                scale.mark(Arc::make_mut(&mut value.labels.attrs));
            }
            let frame = value.frame(&mut self.graph);
            match (op.function, frame.constant_of(a), frame.constant_of(b)) {
                (Function::Divide, _, Some(by)) => value.labels.note_scaling(1.0 / by),
                (Function::Multiply, _, Some(by)) | (Function::Multiply, Some(by), _) => {
                    value.labels.note_scaling(by);
                }
                _ => {}
            }
        }
        if compares(op.function) {
            value.labels.drop_units();
        }
        Ok(value.with(&self.graph, operator))
    }

    pub(super) fn unary(&mut self, mut value: Value, function: Function) -> Result<Value> {
        let (x, dtype) = (value.operator, value.schema.dtype);
        let mut frame = value.frame(&mut self.graph);
        let is_bool = dtype == DType::Bool;
        ensure!(
            function != Function::Negative || !is_bool,
            Invalid,
            "bools have no negative; use invert, or astype"
        );
        ensure!(
            function != Function::Invert || !dtype.is_float(),
            Invalid,
            "invert takes bools or integers, not {dtype}"
        );
        let operator = match function {
            Function::Cast(dtype) => frame.cast(x, dtype)?,
            Function::Abs if is_bool || dtype.is_unsigned() => x,
            Function::IsNull if !dtype.is_float() => {
                let never = frame.number(Weak::Bool(false), DType::Bool)?;
                frame.despite(Term::Cells(x), never)?
            }
            Function::Sqrt => {
                let x = frame.cast(x, types::inexact(dtype))?;
                frame.map(function, &[x])?
            }
            _ => frame.map(function, &[x])?,
        };
        if function == Function::IsNull {
            value.labels.drop_units();
        }
        Ok(value.with(&self.graph, operator))
    }

    pub(super) fn keep_where(
        &mut self,
        input: Value,
        cond: &Operand,
        other: Option<&Operand>,
    ) -> Result<Value> {
        let cond = self.argument(cond)?;
        let Some(other) = other else {
            let (value, [cond]) = self.broadcast(&input, [&cond])?;
            let mut frame = value.frame(&mut self.graph);
            let cond = frame.truth(cond)?;
            let operator = frame.mask(cond, value.operator)?;
            return Ok(value.with(&self.graph, operator));
        };
        let (value, [cond, other]) = self.broadcast(&input, [&cond, &self.argument(other)?])?;
        let mut frame = value.frame(&mut self.graph);
        let dtype = frame.common(Term::Cells(value.operator), other);
        let arguments =
            [frame.truth(cond)?, frame.cast(value.operator, dtype)?, frame.convert(other, dtype)?];
        let operator = frame.map(Function::Where, &arguments)?;
        Ok(value.with(&self.graph, operator))
    }

    pub(super) fn fillna(
        &mut self,
        input: Value,
        with: &Operand,
        by: Option<&str>,
    ) -> Result<Value> {
        let (value, with) = self.meet(input, &self.argument(with)?, by)?;
        let mut frame = value.frame(&mut self.graph);
        let dtype = frame.common(Term::Cells(value.operator), with);
        let arguments = [frame.cast(value.operator, dtype)?, frame.convert(with, dtype)?];
        let has_gaps = value.schema.dtype.is_float();
        let operator = match has_gaps {
            true => frame.map(Function::FillNa, &arguments)?,
            false => frame.despite(with, arguments[0])?,
        };
        Ok(value.with(&self.graph, operator))
    }

    pub(super) fn clip(
        &mut self,
        mut value: Value,
        min: Option<&Operand>,
        max: Option<&Operand>,
    ) -> Result<Value> {
        for (function, bound) in [(Function::Maximum, min), (Function::Minimum, max)] {
            let Some(bound) = bound else { continue };
            let (input, bound) = self.meet(value, &self.argument(bound)?, None)?;
            let own = Term::Cells(input.operator);
            let operator = input.frame(&mut self.graph).binary(function, own, bound)?;
            value = input.with(&self.graph, operator);
        }
        Ok(value)
    }
}
