//! Running totals, extremes and fills.

use halocline_core::{
    Action, DType, Function, Missing, Operand, Reach, Result, Scan, ScanKind, StencilKind, ensure,
    error, limits,
};

use super::Lowering;
use crate::{
    graph::{Frame, Id},
    groups::Groups,
    types,
    value::Value,
};

impl Frame<'_> {
    pub fn fill(
        &mut self,
        cells: Id,
        axis: usize,
        limit: Option<u64>,
        reverse: bool,
    ) -> Result<Id> {
        // A limit that no axis can reach is none, and kernels need not count so far.
        let limit = limit.filter(|&limit| limit < limits::AXIS_CELLS);
        let scan = Scan { kind: ScanKind::Fill { limit }, axis, reverse };
        self.add(Action::Scan(scan), &[cells], self.dtype(cells))
    }
}

impl Lowering<'_> {
    pub(super) fn scan(
        &mut self,
        value: Value,
        dim: &str,
        kind: ScanKind,
        reverse: bool,
    ) -> Result<Value> {
        let scan = Action::Scan(Scan { kind, axis: value.along(dim)?, reverse });
        let operator =
            value.frame(&mut self.graph).add(scan, &[value.operator], value.schema.dtype)?;
        Ok(value.with(&self.graph, operator))
    }

    pub(super) fn fill(
        &mut self,
        value: Value,
        dim: &str,
        limit: Option<u64>,
        reverse: bool,
    ) -> Result<Value> {
        ensure!(limit != Some(0), Invalid, "a fill's limit must be 1 or more");
        let axis = value.along(dim)?;
        if !value.schema.dtype.is_float() {
            return Ok(value);
        }
        let (before, after) = if reverse { (None, limit) } else { (limit, None) };
        let (before, after) = (before.unwrap_or(0), after.unwrap_or(0));
        let reach = Reach { axis, before, after, periodic: false };
        if limit.is_some() && self.is_near(&value, reach, 1) {
            return self.stencil(value, StencilKind::Fill, &[reach]);
        }
        let operator = value.frame(&mut self.graph).fill(value.operator, axis, limit, reverse)?;
        Ok(value.with(&self.graph, operator))
    }

    /// The cells at which a running total starts afresh, if there are any.
    pub(super) fn resets(
        &mut self,
        mut value: Value,
        dim: &str,
        reset: Option<&Operand>,
        by: &Option<String>,
        reverse: bool,
    ) -> Result<(Value, Option<Id>)> {
        let (axis, mut resets) = (value.along(dim)?, None);
        if let Some(reset) = reset {
            let (reset, dims) = (self.argument(reset)?, value.dims());
            let mut theirs = reset.array().map(Value::dims).into_iter().flatten();
            if let Some(dim) = theirs.find(|dim| !dims.contains(dim)) {
                return Err(error!(
                    Invalid,
                    "reset has a dimension {dim:?}, which the array lacks"
                ));
            }
            let (input, reset) = self.meet(value, &reset, None)?;
            resets = Some(input.frame(&mut self.graph).truth(reset)?);
            value = input;
        }
        if let Some(by) = by {
            let groups = Groups::new(&value, by)?;
            ensure!(groups.axis == axis, Invalid, "groups by {by:?} do not run along {dim:?}");
            let mut frame = value.frame(&mut self.graph);
            let starts = frame.line(axis, groups.starts(reverse)?.into(), DType::Bool)?;
            resets =
                Some(resets.map_or(Ok(starts), |own| frame.map(Function::Or, &[own, starts]))?);
        }
        Ok((value, resets))
    }

    pub(super) fn cumsum(
        &mut self,
        value: Value,
        dim: &str,
        (missing, asked): (Missing, Option<DType>),
        resets: Option<Id>,
        reverse: bool,
    ) -> Result<Value> {
        let input = value.schema.dtype;
        let (exact, output) = (types::total(input), asked.unwrap_or(types::total(input)));
        ensure!(
            output.is_float() || !input.is_float(),
            Invalid,
            "a sum of floats gives float32 or float64, not {output}"
        );
        ensure!(
            output == exact || input.is_float(),
            Invalid,
            "a sum of {input} is exact, and gives {exact}; leave out dtype"
        );
        let missing = if input.is_float() { missing } else { Missing::Skip };
        let kind = ScanKind::Sum { missing, output, resets: resets.is_some() };
        let scan = Action::Scan(Scan { kind, axis: value.along(dim)?, reverse });
        let inputs: Vec<_> = [value.operator].into_iter().chain(resets).collect();
        let operator = value.frame(&mut self.graph).add(scan, &inputs, output)?;
        Ok(value.with(&self.graph, operator))
    }
}
