//! The trapezoidal rule, as sums of weighted cells.

use base64::{Engine, prelude::BASE64_STANDARD};
use halocline_core::{
    Attrs, Binary, Cells, DType, Integral, Missing, Operand, Result, Step, Totals, Values, error,
};
use halocline_formats::time_step;

use super::{Lowering, windows::nanoseconds};
use crate::{graph, inline, labels::numbers, types::Weak, value::Value};

impl Lowering<'_> {
    pub(super) fn integrate(&mut self, input: Value, integral: &Integral) -> Result<Value> {
        let (dim, steps) = steps(&input, integral)?;
        let around = (0..=steps.len()).map(|i| {
            (steps.get(i).unwrap_or(&0.0) + i.checked_sub(1).map_or(0.0, |i| steps[i])) / 2.0
        });
        self.composed(|plan| {
            let weights = plan.floats(&dim, around)?;
            let areas = plan.step(input, &Step::Multiply(with(weights)))?;
            let totals = Totals { dims: vec![dim], by: None, min_count: Some(1) };
            let is_there = plan.step(areas.clone(), &Step::Notnull {})?;
            let whole = Totals { min_count: None, ..totals.clone() };
            let is_whole = plan.step(is_there, &Step::Min(whole))?;
            let (total, cond) = (plan.step(areas, &Step::Sum(totals))?, plan.operand(is_whole));
            plan.step(total, &Step::Where { cond, other: None })
        })
    }

    pub(super) fn cumulative_integrate(
        &mut self,
        input: Value,
        integral: &Integral,
    ) -> Result<Value> {
        let (dim, steps) = steps(&input, integral)?;
        self.composed(|plan| {
            let wide = plan.step(input, &Step::Astype { dtype: DType::Float64 })?;
            let shift = Step::Shift { dim: dim.clone(), by: 1, fill_value: None, seams: None };
            let before = plan.step(wide.clone(), &shift)?;
            let before = plan.operand(before);
            let sums = plan.step(wide, &Step::Add(with(before)))?;
            let halves = [0.0].into_iter().chain(steps.iter().map(|step| step / 2.0));
            let halves = plan.floats(&dim, halves)?;
            let areas = plan.step(sums, &Step::Multiply(with(halves)))?;
            // The first cell has no area.
            let is_later = (0..=steps.len()).map(|x| u8::from(x > 0)).collect();
            let cond = plan.constant(vec![dim.clone()], DType::Bool, is_later)?;
            let zero = plan.constant(Vec::new(), DType::Float64, vec![0; 8])?;
            let areas = plan.step(areas, &Step::Where { cond, other: Some(zero) })?;
            plan.cumsum(areas, &dim, (Missing::Propagate, None), None, false)
        })
    }

    /// Lowers steps that no later one can refer to, and drops the result's attributes.
    fn composed(&mut self, steps: impl FnOnce(&mut Self) -> Result<Value>) -> Result<Value> {
        let count = self.results.len();
        let value = steps(self)?;
        self.results.truncate(count);
        self.step(value, &Step::DropAttrs {})
    }

    pub(super) fn operand(&mut self, value: Value) -> Operand {
        self.results.push(Some(value));
        Operand::Step { step: self.results.len() - 1 }
    }

    fn floats(&mut self, dim: &str, cells: impl Iterator<Item = f64>) -> Result<Operand> {
        self.constant(vec![dim.into()], DType::Float64, cells.flat_map(f64::to_le_bytes).collect())
    }

    fn constant(&mut self, dims: Vec<String>, dtype: DType, cells: Vec<u8>) -> Result<Operand> {
        let shape = vec![(cells.len() / dtype.size()) as u64; dims.len()];
        let data = Cells::Base64(BASE64_STANDARD.encode(cells));
        let values = Values { dims, shape, dtype, data, coords: Vec::new(), attrs: Attrs::new() };
        let value = inline::derived(&mut self.graph, &values)?;
        Ok(self.operand(value))
    }
}

fn with(other: Operand) -> Binary {
    Binary { other, reflected: false, by: None }
}

/// The dimension of an integral, and the distance from each of its cells to the next.
fn steps(value: &Value, integral: &Integral) -> Result<(String, Vec<f64>)> {
    let (name, unit) = (&integral.coord, integral.datetime_unit.as_deref());
    let coord = value.labels.coord(name);
    let dim = match coord.as_ref().map(|coord| &coord.dims[..]) {
        None => name,
        Some([dim]) => dim,
        Some(_) => {
            return Err(error!(Invalid, "{name:?} must be numbers or times along one dimension"));
        }
    };
    let len = value.schema.region.len(value.along(dim)?);
    graph::check_listed(len)?;
    let steps = match &coord {
        Some(coord) if time_step(coord).is_ok_and(|step| step.is_some()) => {
            let per = nanoseconds(unit.unwrap_or("s"))?;
            let times = halocline_formats::positions(coord, coord)
                .map_err(|cause| error!(Invalid, "cannot measure along {name:?}: {cause}"))?;
            times.windows(2).map(|pair| (pair[1].0 - pair[0].0) as f64 / per as f64).collect()
        }
        _ if unit.is_some() => {
            return Err(error!(Invalid, "{name:?} does not hold times; leave out datetime_unit"));
        }
        Some(coord) => {
            let places: Vec<_> = numbers(&halocline_formats::measurable(coord)?)?.collect();
            let distance = |pair: &[Weak]| match *pair {
                [Weak::Integer(a), Weak::Integer(b)] => (b - a) as f64,
                _ => pair[1].float() - pair[0].float(),
            };
            places.windows(2).map(distance).collect()
        }
        None => vec![1.0; len as usize - 1],
    };
    Ok((dim.clone(), steps))
}
