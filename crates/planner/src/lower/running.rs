//! `cumprod`, `rolling_exp`, and the places of running records.

use std::sync::Arc;

use halocline_core::{
    Action, DType, Fold, Function, Literal, Operand, Result, RollingExp, Scan, ScanKind, ensure,
};

use super::{
    Lowering,
    coordinates::{float_bytes, index_of},
};
use crate::{
    labels::{exact_floats, float_type},
    types::{self, Weak},
    value::Value,
};

const F64: DType = DType::Float64;

impl Lowering<'_> {
    pub(super) fn cumprod(&mut self, value: Value, dim: &str, skipna: bool) -> Result<Value> {
        let float = types::fractional(value.schema.dtype);
        let value = self.unary(value, Function::Cast(float))?;
        self.scan(value, dim, ScanKind::Product { skipna }, false)
    }

    pub(super) fn rolling_exp(&mut self, value: Value, given: &RollingExp) -> Result<Value> {
        let RollingExp { ref dim, alpha, fold, min_weight } = *given;
        ensure!(0.0 < alpha && alpha <= 1.0, Invalid, "alpha must be above 0, and at most 1");
        ensure!((0.0..=1.0).contains(&min_weight), Invalid, "min_weight must be from 0 to 1");
        ensure!(
            matches!(fold, Fold::Sum | Fold::Mean),
            Invalid,
            "rolling_exp gives a sum or a mean"
        );
        let (axis, output) = (value.along(dim)?, types::fractional(value.schema.dtype));
        let scan = |kind| Action::Scan(Scan { kind, axis, reverse: false });
        let decay = ScanKind::Decay { factor: (1.0 - alpha).to_bits() };

        let mut frame = value.frame(&mut self.graph);
        let cells = frame.cast(value.operator, F64)?;
        let is_null = frame.map(Function::IsNull, &[cells])?;
        let has_value = frame.map(Function::Invert, &[is_null])?;
        let ones = frame.cast(has_value, F64)?;
        let sum = frame.add(scan(decay), &[cells], F64)?;
        let weight = frame.add(scan(decay), &[ones], F64)?;
        let mut result = if fold == Fold::Mean {
            // A gap shrinks both alike, and a long one would leave too few of their digits.
            let mean = frame.map(Function::Divide, &[sum, weight])?;
            let mean = frame.cast(mean, output)?;
            let at_values = frame.mask(has_value, mean)?;
            let filled = frame.fill(at_values, axis, None, false)?;
            let is_sound = frame.map(Function::Equal, &[sum, sum])?;
            frame.mask(is_sound, filled)?
        } else {
            let has_begun = frame.add(scan(ScanKind::Max), &[has_value], DType::Bool)?;
            let sum = frame.cast(sum, output)?;
            frame.mask(has_begun, sum)?
        };
        if min_weight > 0.0 {
            let least = frame.number(Weak::Float(min_weight / alpha), F64)?;
            let is_enough = frame.map(Function::LessEqual, &[least, weight])?;
            result = frame.mask(is_enough, result)?;
        }
        self.graph.endings.insert(result);
        Ok(value.with(&self.graph, result))
    }

    /// The label at which the running extreme of this kind was first reached.
    pub(super) fn record(&mut self, value: Value, dim: &str, kind: ScanKind) -> Result<Value> {
        let (axis, coord) = (value.along(dim)?, index_of(&value, dim)?);
        let labels = exact_floats(&coord)?;
        let is_sound = labels.iter().all(|label| !label.is_nan());
        ensure!(is_sound, Invalid, "some labels of {dim:?} are missing; drop that coordinate");
        let mut best = self.scan(value, dim, kind, false)?;
        let any = Operand::Literal(Literal::Bool(false));
        let before = self.shift(best.clone(), dim, 1, Some(&any), None)?.operator;

        let (mut frame, now) = (best.frame(&mut self.graph), best.operator);
        let is_first = (0..labels.len()).map(|x| u8::from(x == 0)).collect();
        let causes = [
            frame.line(axis, is_first, DType::Bool)?,
            frame.map(Function::NotEqual, &[now, before])?,
        ];
        let needs = [frame.map(Function::Or, &causes)?, frame.map(Function::Equal, &[now, now])?];
        let is_record = frame.map(Function::And, &needs)?;
        let labels = frame.line(axis, float_bytes(labels), F64)?;
        let labels = frame.cast(labels, float_type(&coord))?;
        let at_records = frame.mask(is_record, labels)?;
        let operator = frame.fill(at_records, axis, None, false)?;
        best.labels.attrs = Arc::new(coord.attrs);
        Ok(best.with(&self.graph, operator))
    }
}
