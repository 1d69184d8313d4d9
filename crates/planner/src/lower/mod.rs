//! From steps to operators.

mod away;
mod bins;
mod broadcast;
mod cells;
mod coarsen;
mod columns;
mod coordinates;
mod dot;
mod expect;
mod functions;
mod integrals;
mod interpolate;
mod joined;
mod lines;
mod named;
mod ranks;
mod recur;
mod reductions;
mod regrid;
mod relabel;
mod run;
mod running;
mod runs;
mod scans;
mod seams;
mod select;
mod senses;
mod statistics;
mod take;
mod untranspose;
mod variance;
mod windows;

use std::collections::BTreeSet;

use halocline_core::{
    Action, Apply, Attrs, Error, Fold, Function, Operand, Result, ScanKind, Step, Stored, ensure,
    error, limits,
};

use self::broadcast::Argument;
pub use self::{expect::coord_hash, functions::BinaryOp, regrid::List, senses::kept_by};
use crate::{
    Source,
    graph::{Frame, Graph},
    grids::Site,
    guards::Sizes,
    inline,
    labels::Described,
    text,
    value::Value,
};

/// The graph of all the steps, the last one's result, and the sizes of each one's.
pub fn lower(
    sources: &[Source],
    steps: &[Step],
    is_wanted: &dyn Fn() -> bool,
) -> Result<(Graph, Value, Vec<Sizes>)> {
    let mut graph = Graph::default();
    let read = |(place, source): (usize, &Source)| {
        let (schema, grid) = (source.schema.clone(), Some(place));
        graph.sites.push(Site { home: place, layout: source.layout.clone() });
        let mut frame = Frame { graph: &mut graph, grid, region: schema.region.clone() };
        let operator = frame.add(Action::Read(Stored::Source(place)), &[], schema.dtype)?;
        let labels = Described::stored(source, &schema)?;
        Ok(Value { operator, grid, schema, uncut: frame.region, labels, home: None })
    };
    let opened: Vec<_> = sources.iter().enumerate().map(read).collect::<Result<_>>()?;
    let mut current = opened[0].clone();
    let mut lowering = Lowering {
        graph,
        sources,
        opened,
        results: Vec::new(),
        values_bytes: 0,
        may_stay_away: false,
    };
    let (used, mut counted) =
        (BTreeSet::from_iter(steps.iter().flat_map(used_by)), BTreeSet::new());
    lowering.opened.iter().for_each(|source| _ = source.labels.unshared_bytes(&mut counted));
    let (mut kept_bytes, mut moved_bytes, mut sizes) = (0, 0, Vec::new());
    for (place, step) in steps.iter().enumerate() {
        ensure!(is_wanted(), Unavailable, "the plan's caller has gone");
        lowering.graph.step = place;
        let earlier = moves_labels(step).then(|| current.labels.clone());
        current =
            lowering.step_anywhere(current, step).map_err(|it| name_if_limit(it, place, step))?;
        current.labels.keep_only(kept_by(step));
        if let Some(earlier) = earlier {
            let mut shared = BTreeSet::new();
            earlier.unshared_bytes(&mut shared);
            moved_bytes += current.labels.unshared_bytes(&mut shared);
        }
        let kept = used.contains(&place).then(|| current.clone());
        kept_bytes += kept.as_ref().map_or(0, |it| it.labels.unshared_bytes(&mut counted));
        ensure!(
            kept_bytes <= limits::KEPT_LABEL_BYTES,
            Invalid,
            "the steps keep over {} MiB of changed coordinates and attributes for later steps; drop the large ones first",
            limits::KEPT_LABEL_BYTES >> 20
        );
        ensure!(
            moved_bytes <= limits::KEPT_LABEL_BYTES,
            Invalid,
            "the steps move over {} MiB of coordinates; drop the large ones first",
            limits::KEPT_LABEL_BYTES >> 20
        );
        lowering.results.push(kept);
        sizes.push(current.sizes());
    }
    let result = lowering.at_home(current)?;
    Ok((lowering.graph, result, sizes))
}

/// Says which step has met a limit, since a plan may have thousands.
fn name_if_limit(refusal: Error, place: usize, step: &Step) -> Error {
    match refusal.message.contains("past the limit") {
        true => refusal.reworded(|why| format!("at step {place}, {}: {why}", text::name(step))),
        false => refusal,
    }
}

/// Whether a step makes coordinates anew, cell by cell, which takes time.
fn moves_labels(step: &Step) -> bool {
    use Step::*;
    matches!(
        step,
        Transpose { .. }
            | Concat { .. }
            | Take(_)
            | Stride { .. }
            | Roll { .. }
            | Pad(_)
            | Coarsen(_)
            | Interp(_)
    )
}

/// The steps whose results a step names.
pub fn used_by(step: &Step) -> Vec<usize> {
    let operands = match step {
        Step::Recall { step } => return vec![*step],
        Step::Cumsum { reset: other, .. } | Step::Shift { fill_value: other, .. } => {
            [other.as_ref(), None]
        }
        Step::Where { cond, other } => [Some(cond), other.as_ref()],
        Step::Fillna { value, .. } | Step::KeepAttrs { of: value } => [Some(value), None],
        Step::Clip { min, max } => [min.as_ref(), max.as_ref()],
        _ => [BinaryOp::of(step).map(|(_, with)| &with.other), None],
    };
    let listed = match step {
        Step::Apply(Apply { others, .. }) | Step::Concat { others, .. } => others.iter().collect(),
        Step::Dot(dot) => vec![&dot.other],
        Step::Run(run) => run.others.iter().collect(),
        Step::Bins(bins) => bins.keys.iter().map(|key| &key.of).collect(),
        Step::Transform(transform) => vec![&transform.target_data],
        Step::Var(it) | Step::Std(it) | Step::Average(it) => it.weights.iter().collect(),
        Step::Regrid(it) => vec![&it.rows, &it.columns, &it.weights],
        _ => Vec::new(),
    };
    let place = |operand: &Operand| match operand {
        Operand::Step { step } => Some(*step),
        Operand::Literal(_) => None,
    };
    let component = step.seams().and_then(|seams| seams.other.as_ref());
    operands.into_iter().flatten().chain(listed).chain(component).filter_map(place).collect()
}

struct Lowering<'a> {
    graph: Graph,
    sources: &'a [Source],
    /// Each source, as a value.
    opened: Vec<Value>,
    /// Each step's so far, if another step uses it. Each may have its own copy of the labels.
    results: Vec<Option<Value>>,
    values_bytes: usize,
    /// Whether this step may leave its result [away] from its own grid.
    may_stay_away: bool,
}

impl Lowering<'_> {
    fn step(&mut self, input: Value, step: &Step) -> Result<Value> {
        if let Some((op, with)) = BinaryOp::of(step) {
            return self.binary(input, op, with);
        }
        match step {
            Step::Open { source, version } => self.open(source, *version),
            Step::Recall { step } => self.result(*step),
            Step::Values(values) => inline::value(&mut self.graph, values, &mut self.values_bytes),
            Step::Isel { ranges } => select::by_index(input, ranges),
            Step::Sel { ranges, method, tolerance } => {
                select::by_label(input, ranges, *method, tolerance.as_ref())
            }
            Step::Cumsum { dim, missing, dtype, reverse, reset, by } => {
                let (input, resets) = self.resets(input, dim, reset.as_ref(), by, *reverse)?;
                self.cumsum(input, dim, (*missing, *dtype), resets, *reverse)
            }
            Step::Cummax { dim } => self.scan(input, dim, ScanKind::Max, false),
            Step::Cummin { dim } => self.scan(input, dim, ScanKind::Min, false),
            Step::Ffill { dim, limit } => self.fill(input, dim, *limit, false),
            Step::Bfill { dim, limit } => self.fill(input, dim, *limit, true),
            Step::InterpolateNa { dim, max_gap, limit, use_coordinate } => {
                self.interpolate(input, dim, max_gap.as_ref(), *limit, *use_coordinate)
            }
            Step::Smooth { dims, passes, periodic, center_weight, seams } => {
                self.smooth(input, dims, *passes, (periodic, seams.as_deref()), *center_weight)
            }
            Step::Rolling(rolling) => self.rolling(input, rolling),
            Step::RollingVar(given) => self.rolling_variance(input, given, false),
            Step::RollingStd(given) => self.rolling_variance(input, given, true),
            Step::Shift { dim, by, fill_value, seams } => {
                self.shift(input, dim, *by, fill_value.as_ref(), seams.as_deref())
            }
            Step::Diff { dim, n, label, seams } => {
                self.diff(input, dim, *n, *label, seams.as_deref())
            }
            Step::Differentiate { coord, edge_order, datetime_unit, seams } => self.differentiate(
                input,
                coord,
                *edge_order,
                datetime_unit.as_deref(),
                seams.as_deref(),
            ),
            Step::Integrate(integral) => self.integrate(input, integral),
            Step::CumulativeIntegrate(integral) => self.cumulative_integrate(input, integral),
            Step::Expect { dtype, dims, sizes, coords, hashes, attrs, last } => {
                expect::coords(&input, coords.as_ref(), hashes, last)?;
                expect::schema(&input, *dtype, dims.as_deref(), sizes)?;
                expect::attrs(&input, attrs.as_ref()).map(|()| input)
            }
            Step::Stencil(weights) => self.weights(input, weights),
            Step::Sum(totals) => self.reduce(input, Fold::Sum, totals),
            Step::Mean(totals) => self.reduce(input, Fold::Mean, totals),
            Step::Min(totals) => self.reduce(input, Fold::Min, totals),
            Step::Max(totals) => self.reduce(input, Fold::Max, totals),
            Step::Count(totals) => self.reduce(input, Fold::Count, totals),
            Step::Negative {} => self.unary(input, Function::Negative),
            Step::Abs {} => self.unary(input, Function::Abs),
            Step::Sqrt {} => self.unary(input, Function::Sqrt),
            Step::Invert {} => self.unary(input, Function::Invert),
            Step::Isnull {} => self.unary(input, Function::IsNull),
            Step::Notnull {} => {
                let is_null = self.unary(input, Function::IsNull)?;
                self.unary(is_null, Function::Invert)
            }
            Step::Astype { dtype } => self.unary(input, Function::Cast(*dtype)),
            Step::Where { cond, other } => self.keep_where(input, cond, other.as_ref()),
            Step::Fillna { value, by } => self.fillna(input, value, by.as_deref()),
            Step::Clip { min, max } => self.clip(input, min.as_ref(), max.as_ref()),
            Step::Rename { names } => relabel::rename(input, names),
            Step::DropVars { names } => relabel::drop_vars(input, names),
            Step::AssignAttrs { attrs } => Ok(relabel::assign_attrs(input, attrs)),
            Step::DropAttrs {} => Ok(relabel::with_attrs(input, Attrs::clear)),
            Step::KeepAttrs { of } => match self.argument(of)? {
                Argument::Array(earlier) => Ok(relabel::keep_attrs(input, &earlier)),
                Argument::Number(_) => {
                    Err(error!(Invalid, "keep_attrs takes an earlier step, as in {{\"step\": 0}}"))
                }
            },
            _ => self.analysis(input, step),
        }
    }

    /// The steps that call functions by name, move cells, need whole lines, or give statistics.
    fn analysis(&mut self, input: Value, step: &Step) -> Result<Value> {
        match step {
            Step::Apply(apply) => self.apply(&input, apply),
            Step::Run(run) => self.run(input, run),
            Step::Dot(dot) => self.dot(&input, dot),
            Step::Isin { values } => self.isin(input, values),
            Step::Coordinate { name } => self.coordinate(&input, name),
            Step::Positions {} => self.positions(input),
            Step::Size { dim } => self.size(&input, dim),
            Step::Transpose { dims } => self.transpose(input, dims),
            Step::Chunk { chunks } => self.chunk(&input, chunks),
            Step::ExpandDims { dim, size } => self.expand_dims(&input, dim, *size),
            Step::Concat { others, dim } => self.concat(input, others, dim),
            Step::Take(take) => self.take(input, take),
            Step::Stride { dim, by } => self.stride(&input, dim, *by),
            Step::Roll { dim, by, roll_coords } => self.roll(&input, dim, *by, *roll_coords),
            Step::Pad(pad) => self.pad(&input, pad),
            Step::Interp(interp) => self.interp(&input, interp),
            Step::Coarsen(coarsen) => self.coarsen(input, coarsen),
            Step::Quantile(quantile) => self.quantile(&input, quantile),
            Step::Argmax { dim } => self.extreme(&input, dim, true, false),
            Step::Argmin { dim } => self.extreme(&input, dim, false, false),
            Step::Idxmax { dim } => self.extreme(&input, dim, true, true),
            Step::Idxmin { dim } => self.extreme(&input, dim, false, true),
            Step::Polyfit(polyfit) => self.polyfit(&input, polyfit),
            Step::Transform(transform) => self.transform(&input, transform),
            Step::Bins(bins) => self.bins(&input, bins),
            Step::Cumprod { dim, skipna } => self.cumprod(input, dim, *skipna),
            Step::RollingExp(given) => self.rolling_exp(input, given),
            Step::Cumidxmax { dim } => self.record(input, dim, ScanKind::Max),
            Step::Cumidxmin { dim } => self.record(input, dim, ScanKind::Min),
            Step::Var(given) => self.variance(&input, given, false),
            Step::Std(given) => self.variance(&input, given, true),
            Step::Average(given) => self.average(&input, given),
            Step::Regrid(given) => self.by_weights(&input, given),
            _ => unreachable!("any other step is binary"),
        }
    }

    fn open(&self, name: &str, version: Option<u64>) -> Result<Value> {
        let is_meant = |source: &Source| {
            source.name == name && version.is_none_or(|own| own == source.version)
        };
        let place = self.sources.iter().position(is_meant);
        let place = place.ok_or_else(|| error!(NotFound, "no array {name:?}"))?;
        Ok(self.opened[place].clone())
    }

    fn result(&self, step: usize) -> Result<Value> {
        self.results.get(step).cloned().flatten().ok_or_else(|| {
            let own = self.results.len();
            error!(Invalid, "step {own} uses step {step}, but can use only earlier ones")
        })
    }

    fn argument(&self, operand: &Operand) -> Result<Argument> {
        Ok(match operand {
            Operand::Literal(literal) => Argument::Number(literal.into()),
            Operand::Step { step } => Argument::Array(Box::new(self.result(*step)?)),
        })
    }
}
