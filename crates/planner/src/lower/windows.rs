//! Steps in which each cell depends on those near it.

use std::sync::Arc;

use halocline_core::{
    Action, Compensation, DType, Edge, Fold, Function, MissingTaps, Operand, Pick, Reach, Region,
    Result, Rolling, RollingWindow, Scalar, Seams, Side, Stencil, StencilKind, Weights, ensure,
    error, limits,
};
use halocline_formats::{Sense, duration, time_step};

use super::{
    Lowering,
    broadcast::Argument,
    interpolate::positions,
    seams::{SeamKind, seam_kind},
};
use crate::{
    stages::has_thin_halo,
    types::{self, Weak},
    value::Value,
};

/// The most passes in one stencil are a quarter of a plane's side, within these bounds. More would
/// spare an exchange, but compute too wide a margin.
const STENCIL_PASSES: [u64; 2] = [16, 64];
/// A tile counts as at least this long, when a stencil is weighed against a scan.
const SHORT_TILE: u64 = 8;

impl Lowering<'_> {
    pub(super) fn stencil(
        &mut self,
        value: Value,
        kind: StencilKind,
        reaches: &[Reach],
    ) -> Result<Value> {
        for reach in reaches.iter().filter(|reach| reach.periodic) {
            value.check_whole(reach.axis)?;
        }
        self.add_stencil(value, Stencil { kind, reaches: reaches.to_vec() })
    }

    pub(super) fn add_stencil(&mut self, value: Value, stencil: Stencil) -> Result<Value> {
        let dtype = stencil.output(value.schema.dtype);
        let operator =
            value.frame(&mut self.graph).add(Action::Stencil(stencil), &[value.operator], dtype)?;
        Ok(value.with(&self.graph, operator))
    }

    /// Whether a stencil would cost less than the scans that can fill gaps of any length, given how
    /// many tiles it may reach across.
    pub(super) fn is_near(&self, value: &Value, reach: Reach, tiles: u64) -> bool {
        value.grid.map(|grid| self.graph.layout(grid)).is_some_and(|layout| {
            let tile = layout.cuts[reach.axis].tile.max(SHORT_TILE);
            reach.before.max(reach.after) <= tiles * tile
                && has_thin_halo(reach, &value.schema.region, layout)
        })
    }

    pub(super) fn smooth(
        &mut self,
        mut value: Value,
        dims: &[String],
        passes: u32,
        (wrapped, seams): (&[String], Option<&Seams>),
        center_weight: f64,
    ) -> Result<Value> {
        ensure!(
            dims.len() == 2 && dims[0] != dims[1],
            Invalid,
            "smooth takes two different dimensions, not {dims:?}"
        );
        let most = limits::PASSES;
        ensure!((1..=most).contains(&passes), Invalid, "passes must be 1 to {most}, not {passes}");
        ensure!(
            center_weight.is_finite() && center_weight > 0.0,
            Invalid,
            "center_weight must be finite and above 0, not {center_weight}"
        );
        let mut axes = [value.along(&dims[0])?, value.along(&dims[1])?];
        axes.sort_unstable();
        for dim in wrapped {
            value.schema.axis(dim)?;
            ensure!(
                dims.contains(dim),
                Invalid,
                "periodic dimension {dim:?} is not one of those smoothed, {dims:?}"
            );
        }
        let side = value.schema.region.len(axes[0]).min(value.schema.region.len(axes[1]));
        let (passes, [least, most]) = (u64::from(passes), STENCIL_PASSES);
        let count = passes.div_ceil((side / 4).clamp(least, most));
        for width in (0..count).map(|nth| (passes + nth) / count) {
            let reaches =
                axes.map(|axis| around(axis, width, wrapped.contains(&value.schema.dims[axis])));
            value = self.across(value, StencilKind::Smooth { center_weight }, &reaches, seams)?;
        }
        Ok(value)
    }

    pub(super) fn rolling(&mut self, mut value: Value, rolling: &Rolling) -> Result<Value> {
        let Rolling { ref dim, window, fold, center, min_periods, periodic, ref seams } = *rolling;
        let along = RollingWindow { dim: dim.clone(), window, center, periodic };
        let reach = window_reach(&value, &along)?;
        let min_periods = least_values(min_periods, window)?;
        if fold == Fold::Count {
            value.labels.drop_units();
        }
        self.across(value, StencilKind::Rolling { fold, min_periods }, &[reach], seams.as_deref())
    }

    pub(super) fn shift(
        &mut self,
        value: Value,
        dim: &str,
        by: i64,
        fill: Option<&Operand>,
        seams: Option<&Seams>,
    ) -> Result<Value> {
        let axis = value.along(dim)?;
        let (fill, own) = (fill.map(|fill| self.argument(fill)).transpose()?, value.schema.dtype);
        let mut frame = value.frame(&mut self.graph);
        let (fill, dtype) = match fill {
            None => (Weak::MISSING, types::with_missing(own)),
            Some(Argument::Number(number)) => (number, own),
            Some(Argument::Array(array)) => {
                let cell = frame.scalar(array.operator).filter(|_| array.dims().is_empty());
                let cell = cell.ok_or_else(|| error!(Invalid, "fill_value must be one number"))?;
                (Weak::of_cell(array.schema.dtype, &cell), own)
            }
        };
        let fill = if fill.float().is_nan() { Weak::MISSING } else { fill };
        let (operator, fill) = (frame.cast(value.operator, dtype)?, frame.number(fill, dtype)?);
        let fill = frame.scalar(fill).expect("a number is a scalar");
        self.moved(value.with(&self.graph, operator), axis, by, fill, seams)
    }

    fn moved(
        &mut self,
        value: Value,
        axis: usize,
        by: i64,
        fill: Scalar,
        seams: Option<&Seams>,
    ) -> Result<Value> {
        let len = value.schema.region.len(axis);
        let width = match seams.map(|it| seam_kind(&value, it, axis)).transpose()?.flatten() {
            Some(SeamKind::Round) => by.unsigned_abs() % len,
            Some(SeamKind::Turned) => by.unsigned_abs(),
            None => by.unsigned_abs().min(len),
        };
        if width == 0 {
            return Ok(value);
        }
        let (before, after) = if by > 0 { (width, 0) } else { (0, width) };
        let reach = Reach { axis, before, after, periodic: false };
        self.across(value, StencilKind::Shift { fill }, &[reach], seams)
    }

    pub(super) fn diff(
        &mut self,
        mut value: Value,
        dim: &str,
        n: u32,
        label: Side,
        seams: Option<&Seams>,
    ) -> Result<Value> {
        let axis = value.along(dim)?;
        let len = value.schema.region.len(axis);
        let kind = seams.map(|it| seam_kind(&value, it, axis)).transpose()?.flatten();
        ensure!(
            n <= 1 || kind != Some(SeamKind::Turned),
            Invalid,
            "a difference lies elsewhere on its cells than the array does, so take one at a time \
             across these seams"
        );
        ensure!(
            u64::from(n) < len,
            Invalid,
            "{dim:?} has too few cells, {len}, for {n} differences"
        );
        let scale = value.labels.scale();
        if n > 0 && scale.sense() == Sense::Date {
            scale.mark_spans(Arc::make_mut(&mut value.labels.attrs));
        }
        if n > 0 && kind == Some(SeamKind::Turned) {
            let dtype = types::with_missing(value.schema.dtype);
            let floats = value.frame(&mut self.graph).cast(value.operator, dtype)?;
            value = value.with(&self.graph, floats);
        }
        let fill = match (kind, value.schema.dtype) {
            (Some(SeamKind::Turned), dtype) => Weak::MISSING.cell(dtype).expect("it is a float"),
            _ => [0; 8],
        };
        let seams = seams.filter(|_| kind.is_some());
        let is_bool = value.schema.dtype == DType::Bool;
        let function = if is_bool { Function::NotEqual } else { Function::Subtract };
        for done in 0..u64::from(n) {
            let is_lower = label == Side::Lower;
            let by = if is_lower { -1 } else { 1 };
            let (own, next) =
                (value.operator, self.moved(value.clone(), axis, by, fill, seams)?.operator);
            let (arguments, kept) = if is_lower {
                ([next, own], 0..len - 1 - done)
            } else {
                ([own, next], 1..len - done)
            };
            if kind.is_none() {
                value.select(dim, Pick::Range(kept))?;
            }
            value.operator = value.frame(&mut self.graph).map(function, &arguments)?;
            self.graph.endings.insert(value.operator);
        }
        Ok(value)
    }

    pub(super) fn differentiate(
        &mut self,
        mut value: Value,
        name: &str,
        edge_order: u8,
        unit: Option<&str>,
        seams: Option<&Seams>,
    ) -> Result<Value> {
        ensure!(matches!(edge_order, 1 | 2), Invalid, "edge_order is 1 or 2, not {edge_order}");
        let per = nanoseconds(unit.unwrap_or("s"))?;
        let coord = value.labels.coord(name);
        let axis = match coord.as_ref().map(|coord| &coord.dims[..]) {
            None => value.along(name)?,
            Some([dim]) => value.along(dim)?,
            Some(_) => return Err(error!(Invalid, "coordinate {name:?} must have one dimension")),
        };
        let len = value.schema.region.len(axis);
        ensure!(
            len > edge_order.into(),
            Invalid,
            "{name:?} has too few cells, {len}, for a derivative with edge_order {edge_order}"
        );
        let mut places = positions(coord.as_ref(), len)?;
        if let Some(step) = coord.as_ref().map(time_step).transpose()?.flatten() {
            let first = places[0];
            places.iter_mut().for_each(|x| *x = (*x - first) * step as f64 / per as f64);
        } else {
            ensure!(
                unit.is_none(),
                Invalid,
                "{name:?} does not hold dates; leave out datetime_unit"
            );
        }
        value.labels.attrs = Default::default();
        let kind = StencilKind::Gradient { coordinate: places.into(), edge_order };
        self.across(value, kind, &[around(axis, edge_order.into(), false)], seams)
    }

    pub(super) fn weights(&mut self, value: Value, step: &Weights) -> Result<Value> {
        let Weights { dims, shape, weights, edges, .. } = step;
        ensure!(
            !dims.is_empty() && shape.len() == dims.len() && edges.len() == dims.len(),
            Invalid,
            "a stencil takes a length and an edge rule for each of its dimensions, {dims:?}"
        );
        let mut order = Vec::new();
        for (place, dim) in dims.iter().enumerate() {
            ensure!(!dims[..place].contains(dim), Invalid, "{dim:?} is given twice");
            let len = shape[place];
            ensure!(len % 2 == 1, Invalid, "weights need an odd length on {dim:?}, not {len}");
            order.push((value.along(dim)?, place));
        }
        let (written, most) = (Region::of_shape(shape), limits::WEIGHTS);
        let (count, given) = (written.cells(), weights.len() as u64);
        ensure!(count <= most, Invalid, "a stencil has at most {most} weights, not {shape:?}");
        ensure!(count == given, Invalid, "shape {shape:?} takes {count} weights, not {given}");
        ensure!(weights.iter().all(|weight| weight.is_finite()), Invalid, "weights must be finite");
        order.sort_unstable();
        let mut taps: Vec<_> = written.points().zip(weights).collect();
        taps.sort_by_cached_key(|(at, _)| order.iter().map(|&(_, i)| at[i]).collect::<Vec<_>>());
        let weights = taps.into_iter().map(|(_, weight)| *weight).collect();
        let reach =
            |&(axis, i): &(_, usize)| around(axis, shape[i] / 2, edges[i] == Edge::Periodic);
        let reaches: Vec<_> = order.iter().map(reach).collect();
        let edges = order.iter().map(|&(_, i)| edges[i]).collect();
        let kind = match missing_taps(step)? {
            MissingTaps::Propagate => StencilKind::Weights { weights, edges, skipna: false },
            MissingTaps::Zero => StencilKind::Weights { weights, edges, skipna: true },
            MissingTaps::Rescale => {
                StencilKind::CompensatedWeights { weights, edges, rule: Compensation::Rescale }
            }
            MissingTaps::Center => {
                StencilKind::CompensatedWeights { weights, edges, rule: Compensation::Center }
            }
        };
        self.across(value, kind, &reaches, step.seams.as_deref())
    }
}

/// The rule that a stencil's `skipna` and `missing` ask for, if it suits the weights.
fn missing_taps(step: &Weights) -> Result<MissingTaps> {
    let rule = match step.missing {
        Some(rule) => rule,
        None if step.skipna => MissingTaps::Rescale,
        None => MissingTaps::Propagate,
    };
    ensure!(
        !(step.skipna && rule == MissingTaps::Propagate),
        Invalid,
        "skipna and missing=\"propagate\" disagree; give one"
    );
    let has_both_signs =
        step.weights.iter().any(|&it| it > 0.0) && step.weights.iter().any(|&it| it < 0.0);
    ensure!(
        !(has_both_signs && rule == MissingTaps::Rescale),
        Invalid,
        "weights of both signs cannot be rescaled where a neighbour is missing; choose \
         missing=\"center\" to give it the cell's own value, so that nothing flows through a coast, \
         or missing=\"zero\" to count it as 0"
    );
    Ok(rule)
}

/// How far a rolling window looks.
pub(super) fn window_reach(value: &Value, along: &RollingWindow) -> Result<Reach> {
    let RollingWindow { ref dim, window, center, periodic } = *along;
    let axis = value.along(dim)?;
    let most = value.schema.region.len(axis).clamp(limits::WINDOW, limits::LONG_WINDOW);
    ensure!((1..=most).contains(&window), Invalid, "a window has 1 to {most} cells, not {window}");
    let after = if center { (window - 1) / 2 } else { 0 };
    Ok(Reach { axis, before: window - 1 - after, after, periodic })
}

/// The fewest values that give a result, in a window of so many cells.
pub(super) fn least_values(min_periods: Option<u64>, cells: u64) -> Result<u64> {
    let least = min_periods.unwrap_or(cells);
    ensure!(
        (1..=cells).contains(&least),
        Invalid,
        "min_periods must be from 1 to the window's {cells}, not {least}"
    );
    Ok(least)
}

fn around(axis: usize, width: u64, periodic: bool) -> Reach {
    Reach { axis, before: width, after: width, periodic }
}

/// The length of a unit, by NumPy's name for it.
pub(super) fn nanoseconds(unit: &str) -> Result<i128> {
    let name = match unit {
        "W" => "week",
        "m" => "minute",
        "D" | "h" | "s" | "ms" | "us" | "ns" => unit,
        _ => "",
    };
    duration(&format!("1{name}")).ok_or_else(|| {
        error!(Invalid, "datetime_unit is W, D, h, m, s, ms, us or ns, not {unit:?}")
    })
}
