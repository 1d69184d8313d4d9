//! `interpolate_na`. Where gaps are short it is a stencil. Otherwise it is fills of the values and of
//! their positions, and the line between them.

use halocline_core::{Coord, DType, Function, Label, Reach, Result, StencilKind, ensure, error};
use halocline_formats::{duration, measurable, time_step};

use super::Lowering;
use crate::{graph, labels::numbers, types::Weak, value::Value};

/// If each tile must look across more than this many others, four fills cost less.
const STENCIL_TILES: u64 = 8;

/// A coordinate's values, or with none the indices of an axis.
pub fn positions(coord: Option<&Coord>, len: u64) -> Result<Vec<f64>> {
    graph::check_listed(len)?;
    let Some(coord) = coord else { return Ok((0..len).map(|index| index as f64).collect()) };
    if time_step(coord).is_ok_and(|step| step.is_some()) {
        halocline_formats::positions(coord, coord)
            .map_err(|cause| error!(Invalid, "cannot measure along {:?}: {cause}", coord.name))?;
    }
    let coord = &measurable(coord)?;
    // Integers that float64 would round, such as nanoseconds since 1970, count from the first.
    let is_large = |x| matches!(x, Weak::Integer(x) if x.abs() > 1 << f64::MANTISSA_DIGITS);
    let origin = match numbers(coord)?.next() {
        Some(Weak::Integer(first)) if numbers(coord)?.any(is_large) => first,
        _ => 0,
    };
    let position = |x| match x {
        Weak::Integer(x) => (x - origin) as f64,
        x => x.float(),
    };
    Ok(numbers(coord)?.map(position).collect())
}

impl Lowering<'_> {
    pub(super) fn interpolate(
        &mut self,
        value: Value,
        dim: &str,
        max_gap: Option<&Label>,
        limit: Option<u64>,
        use_coordinate: bool,
    ) -> Result<Value> {
        ensure!(limit != Some(0), Invalid, "an interpolation's limit must be 1 or more");
        let (axis, dtype) = (value.along(dim)?, value.schema.dtype);
        let coord = value.labels.index(dim).filter(|_| use_coordinate);
        let places = positions(coord.as_ref(), value.schema.region.len(axis))?;
        ensure!(
            places.is_sorted_by(|a, b| a < b),
            Invalid,
            "to interpolate along {dim:?}, its coordinate must strictly increase; or else set \
             use_coordinate to false"
        );
        let widest = max_gap.map(|gap| width(gap, coord.as_ref(), &places)).transpose()?;
        if !dtype.is_float() {
            return Ok(value);
        }
        let widest = widest.unwrap_or(f64::INFINITY);
        let after = longest_gap(&places, widest).max(1);
        let reach =
            Reach { axis, before: after.min(limit.unwrap_or(after)), after, periodic: false };
        if self.is_near(&value, reach, STENCIL_TILES) {
            let kind = StencilKind::Interpolate { coordinate: places.into(), widest };
            return self.stencil(value, kind, &[reach]);
        }
        // Narrow cells halve the work of the four fills, and change no bit if the positions fit.
        let is_narrow = dtype == DType::Float32 && places.iter().all(|&x| f64::from(x as f32) == x);
        let (work, places) = match is_narrow {
            true => (dtype, places.iter().flat_map(|&x| (x as f32).to_le_bytes()).collect()),
            false => (DType::Float64, places.iter().flat_map(|x| x.to_le_bytes()).collect()),
        };
        let (mut frame, v) = (value.frame(&mut self.graph), value.operator);
        let x = frame.line(axis, places, work)?;
        let arguments = [frame.map(Function::IsNull, &[v])?, frame.number(Weak::MISSING, work)?, x];
        let known = frame.map(Function::Where, &arguments)?;
        let mut nearest = |cells, limit, reverse| {
            let filled = frame.fill(cells, axis, limit, reverse)?;
            frame.cast(filled, work)
        };
        let (v0, v1) = (nearest(v, limit, false)?, nearest(v, None, true)?);
        let (x0, x1) = (nearest(known, None, false)?, nearest(known, None, true)?);
        let widest = widest.to_bits();
        let line = frame.map(Function::Interpolate { widest }, &[v0, v1, x0, x1, x])?;
        let operator = frame.cast(line, dtype)?;
        self.graph.endings.insert(operator);
        Ok(value.with(&self.graph, operator))
    }
}

/// The most cells that lie between two positions which are at most `widest` apart.
fn longest_gap(places: &[f64], widest: f64) -> u64 {
    let mut steps = 1;
    for (first, x0) in places.iter().enumerate() {
        while places.get(first + steps + 1).is_some_and(|x1| x1 - x0 <= widest) {
            steps += 1;
        }
    }
    steps as u64 - 1
}

/// `max_gap` in the units of the positions.
fn width(gap: &Label, coord: Option<&Coord>, places: &[f64]) -> Result<f64> {
    let number = match gap {
        Label::Number(width) => Some(*width),
        Label::Text(text) => text.parse().ok().filter(|width: &f64| !width.is_nan()),
    };
    let (text, unit) = match (number, gap, coord.map(time_step).transpose()?.flatten()) {
        (Some(width), _, None) => return Ok(width),
        (None, Label::Text(text), Some(unit)) => (text, unit),
        // Users never see the unit in which dates are stored.
        (.., Some(_)) => {
            return Err(error!(
                Invalid,
                "along dates or durations, max_gap needs a unit, such as 5D"
            ));
        }
        _ => {
            return Err(error!(
                Invalid,
                "max_gap must be a number, unless the positions are dates"
            ));
        }
    };
    let length = duration(text)
        .ok_or_else(|| error!(Invalid, "max_gap {text:?} is not a duration, such as 5D or 36h"))?;
    // An hour has no exact form in days, so a gap of just this length may seem a little longer.
    let fractions = places.iter().filter(|x| x.fract() != 0.0).map(|x| x.abs());
    let slack = fractions.reduce(f64::max).map_or(0.0, |x| 2.0 * (x.next_up() - x));
    Ok(length as f64 / unit as f64 + slack)
}
