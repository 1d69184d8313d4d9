//! A whole request, run one step at a time with every result kept.

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
    mem::take,
};

use serde::Deserialize;
use serde_json::Value;

use crate::{
    Array, DType, Error, Result,
    analysis::Analysis,
    coordinate::nanoseconds,
    dot::Dot,
    error::require,
    moves::Dim,
    operands::Operand,
    program::Run,
    step::{Cumsum, Interpolate, Pick, Smooth, Step, written},
    windows::Rule,
};

/// The arrays that `open` finds, by name. The caller chooses their versions.
pub type Sources = BTreeMap<String, Array>;

impl Array {
    /// The output of a job that runs a JSON list of steps on this array. There is no `sel` here.
    pub fn apply(&self, steps: &Value) -> Result<Self> {
        self.apply_with(steps, &Sources::new())
    }

    /// As [`Array::apply`], for steps that may open other arrays.
    pub fn apply_with(&self, steps: &Value, sources: &Sources) -> Result<Self> {
        let steps = steps.as_array().ok_or_else(|| Error::Invalid("steps are a list".into()))?;
        let mut plan = Plan::new(self, sources);
        for step in steps {
            // A step that overflows fails only those that depend on it.
            match plan.evaluate(step) {
                Err(cause @ Error::Invalid(_)) => return Err(cause),
                result => plan.results.push(result),
            }
        }
        let last = plan.last()?;
        require(last.is_stored, "an output must come from a stored array")?;
        Ok(last.array.clone())
    }
}

/// The result of a step.
#[derive(Clone)]
pub(crate) struct Branch {
    pub array: Array,
    /// False if it came with the plan, and so has no chunk grid.
    pub is_stored: bool,
    /// The dimensions that selections have cut.
    pub cut: BTreeSet<String>,
}

impl Branch {
    /// Even a job that only selects writes NumPy's NaN.
    fn of(array: &Array, is_stored: bool) -> Self {
        let array = array.with_cells(array.dtype, &array.numbers());
        Self { array, is_stored, cut: BTreeSet::new() }
    }

    pub fn with(&self, array: Array) -> Self {
        Self { array, is_stored: self.is_stored, cut: self.cut.clone() }
    }

    fn select(mut self, dim: &str, pick: &Pick) -> Result<Self> {
        let axis = self.array.axis(dim)?;
        let len = self.array.shape[axis] as i64;
        let from_end = |i: i64| if i < 0 { i + len } else { i };
        let clip = |i: i64| from_end(i).clamp(0, len) as u64;
        self.array = match *pick {
            Pick::One(i) => {
                require((0..len).contains(&from_end(i)), "an index must lie inside the array")?;
                self.array.isel(dim, clip(i)..clip(i) + 1)?.without(axis)
            }
            Pick::Slice { start, stop } => {
                self.array.isel(dim, clip(start.unwrap_or(0))..clip(stop.unwrap_or(len)))?
            }
        };
        if self.array.axis(dim).is_ok_and(|axis| self.array.shape[axis] < len as u64) {
            self.cut.insert(dim.into());
        }
        Ok(self)
    }

    fn diff(&self, dim: &str, is_lower: bool) -> Result<Self> {
        let part = |start, stop| self.clone().select(dim, &Pick::Slice { start, stop });
        let (upper, lower) = (part(Some(1), None)?, part(None, Some(-1))?);
        let op = if self.array.dtype == DType::Bool { "not_equal" } else { "subtract" };
        let (frame, earlier) = (if is_lower { &lower } else { &upper }, lower.array.clone());
        Ok(frame.with(upper.array.binary(op, &Operand::Array(earlier), false, &frame.array)?))
    }

    fn rename(mut self, names: &BTreeMap<String, String>) -> Result<Self> {
        names.keys().try_for_each(|old| self.array.axis(old).map(drop))?;
        let renamed = |name: String| names.get(&name).cloned().unwrap_or(name);
        let Array { dims, coords, .. } = &mut self.array;
        *dims = take(dims).into_iter().map(renamed).collect();
        require(BTreeSet::from_iter(&*dims).len() == dims.len(), "names must differ")?;
        *coords = take(coords).into_iter().map(|(dim, it)| (renamed(dim), it)).collect();
        self.cut = self.cut.into_iter().map(renamed).collect();
        Ok(self)
    }

    pub fn may_wrap<'a>(&self, dims: impl IntoIterator<Item = &'a String>) -> Result<()> {
        require(dims.into_iter().all(|dim| !self.cut.contains(dim)), "a cut dimension cannot wrap")
    }
}

pub(crate) struct Plan<'a> {
    source: Result<Branch>,
    sources: &'a Sources,
    pub results: Vec<Result<Branch>>,
    /// Whether some step has met operands of which none has all the dimensions.
    pub has_spread: Cell<bool>,
}

impl<'a> Plan<'a> {
    pub fn new(source: &Array, sources: &'a Sources) -> Self {
        Self {
            source: Ok(Branch::of(source, true)),
            sources,
            results: Vec::new(),
            has_spread: false.into(),
        }
    }

    pub fn last(&self) -> Result<&Branch> {
        self.results.last().unwrap_or(&self.source).as_ref().map_err(Error::clone)
    }

    pub fn result(&self, step: usize) -> Result<&Branch> {
        let result = self.results.get(step).ok_or_else(|| Error::Invalid("no such step".into()))?;
        result.as_ref().map_err(Error::clone)
    }

    /// What a step would give if it came next.
    pub fn evaluate(&self, step: &Value) -> Result<Branch> {
        if step["op"] == "run" {
            return self.run(&Run::deserialize(step).map_err(|it| Error::Invalid(it.to_string()))?);
        }
        if step["op"] == "dot" {
            return self.dot(&Dot::deserialize(step).map_err(|it| Error::Invalid(it.to_string()))?);
        }
        if !step["seams"].is_null() {
            return self.across(step);
        }
        if let Ok(analysis) = Analysis::deserialize(step) {
            return self.analyse(&analysis, step["op"].as_str().unwrap_or_default());
        }
        let (step, op) = Step::parse(step)?;
        let binary = |other, reflected, by: &Option<String>| {
            let (frame, operands) = self.line_up(&[other], by.as_deref())?;
            Ok(frame.with(self.last()?.array.binary(op, &operands[0], reflected, &frame.array)?))
        };
        match &step {
            Step::Open { source, .. } => match self.sources.get(source) {
                Some(array) => Ok(Branch::of(array, true)),
                None => Err(Error::Invalid(format!("no array {source}"))),
            },
            Step::Recall { step } => self.result(*step).cloned(),
            Step::Values(values) => Ok(Branch::of(&values.array()?, false)),
            Step::Isel { ranges } => {
                ranges.iter().try_fold(self.last()?.clone(), |it, (dim, pick)| it.select(dim, pick))
            }
            Step::Diff { dim, n, label } => {
                let is_lower = label.as_deref() == Some("lower");
                (0..n.unwrap_or(1)).try_fold(self.last()?.clone(), |it, _| it.diff(dim, is_lower))
            }
            Step::Rename { names } => self.last()?.clone().rename(names),
            Step::DropVars { names } => {
                let mut branch = self.last()?.clone();
                let coords = &mut branch.array.coords;
                require(names.iter().all(|name| coords.contains_key(name)), "no such coordinate")?;
                coords.retain(|name, _| !names.contains(name));
                Ok(branch)
            }
            Step::AssignAttrs { .. } | Step::DropAttrs {} => self.last().cloned(),
            Step::Binary { other, reflected, by } => binary(other, *reflected == Some(true), by),
            Step::Fillna { value, by } => binary(value, false, by),
            Step::Where { cond, other } => {
                let (frame, it) =
                    self.line_up(&Vec::from_iter([cond].into_iter().chain(other)), None)?;
                Ok(frame.with(self.last()?.array.only_where(&it[0], it.get(1), &frame.array)?))
            }
            Step::Clip { min, max } => {
                let (frame, bounds) = self.line_up(&Vec::from_iter(min.iter().chain(max)), None)?;
                let ops = min.iter().map(|_| "maximum").chain(["minimum"]);
                let clip = |it: Array, (op, bound)| it.binary(op, bound, false, &frame.array);
                Ok(frame.with(ops.zip(&bounds).try_fold(self.last()?.array.clone(), clip)?))
            }
            _ => Ok(self.last()?.with(self.on_one_grid(&step, op)?)),
        }
    }

    /// The steps that keep their input's chunk grid.
    fn on_one_grid(&self, step: &Step, op: &str) -> Result<Array> {
        let input @ Branch { array, is_stored, .. } = self.last()?;
        let is_elementwise = matches!(step, Step::Astype { .. } | Step::Unary {});
        require(*is_stored || is_elementwise, "values alone are not scanned or reduced")?;
        match step {
            Step::Cumsum(cumsum) => self.cumsum(array, cumsum),
            Step::Cummax { dim } => array.cummax(dim),
            Step::Cummin { dim } => array.cummin(dim),
            Step::Ffill { dim, limit } => array.ffill(dim, *limit),
            Step::Bfill { dim, limit } => array.bfill(dim, *limit),
            Step::InterpolateNa(arguments) => interpolate(array, arguments),
            Step::Smooth(Smooth { dims: [a, b], passes, periodic, center_weight }) => {
                input.may_wrap(periodic)?;
                let periodic: Vec<&str> = periodic.iter().map(String::as_str).collect();
                array.smooth([a, b], passes.unwrap_or(1), &periodic, center_weight.unwrap_or(1.0))
            }
            Step::Rolling(rolling) => {
                input.may_wrap(rolling.periodic.then_some(&rolling.dim))?;
                array.rolling(rolling)
            }
            Step::RollingVar(variance) | Step::RollingStd(variance) => {
                input
                    .may_wrap(variance.windows.iter().filter(|it| it.periodic).map(|it| &it.dim))?;
                array.rolling_variance(variance, op == "rolling_std")
            }
            Step::Stencil(stencil) => {
                let edges = stencil.dims.iter().zip(&stencil.edges);
                input
                    .may_wrap(edges.filter(|(_, edge)| **edge == Rule::Periodic).map(|it| it.0))?;
                array.stencil(stencil)
            }
            Step::Shift { dim, by, fill_value } => {
                let fill = fill_value.as_ref().map(written).transpose()?;
                array.shift(array.axis(dim)?, *by, fill.as_ref())
            }
            Step::Differentiate { coord, edge_order, datetime_unit } => {
                array.differentiate(coord, edge_order.unwrap_or(1), datetime_unit.as_deref())
            }
            Step::Astype { dtype } => array.astype(*dtype),
            Step::Reduce(totals) => array.reduce(op, totals),
            _ => array.unary(op),
        }
    }

    /// A step's operands, and the branch whose dimensions and chunk grid the result has.
    pub fn line_up(
        &self,
        arguments: &[&Value],
        by: Option<&str>,
    ) -> Result<(Branch, Vec<Operand>)> {
        let (input, mut operands) = (self.last()?, Vec::new());
        let mut branches = vec![input.clone()];
        for argument in arguments {
            let Some(step) = argument["step"].as_u64() else {
                require(by.is_none(), "only an array is looked up by group")?;
                operands.push(written(argument)?);
                continue;
            };
            let mut branch = self.result(step as usize)?.clone();
            if let Some(by) = by {
                let groups = input.array.groups(by)?;
                branch.array = branch.array.look_up(&groups, &input.array.dims[groups.axis])?;
                branch.is_stored = false;
            }
            operands.push(Operand::Array(branch.array.clone()));
            branches.push(branch);
        }
        let dims = branches.iter().flat_map(|branch| &branch.array.dims);
        let has_all = |it: &&Branch| dims.clone().all(|dim| it.array.dims.contains(dim));
        let is_any_stored = branches.iter().any(|it| it.is_stored);
        let frame = branches.iter().filter(|it| it.is_stored == is_any_stored).find(has_all);
        self.has_spread.set(self.has_spread.get() || frame.is_none());
        let mut frame = frame.cloned().map_or_else(|| spread(&branches, is_any_stored), Ok)?;
        branches.iter().try_for_each(|branch| frame.array.adopt_coords(&branch.array))?;
        Ok((frame, operands))
    }

    fn cumsum(&self, array: &Array, cumsum: &Cumsum) -> Result<Array> {
        let Cumsum { dim, missing, dtype, reverse, reset, by } = cumsum;
        let (mut frame, mut resets) = (array.clone(), vec![false; array.count()]);
        if let Some(reset) = reset {
            let (lined_up, operands) = self.line_up(&[reset], None)?;
            frame.coords = lined_up.array.coords;
            resets = operands[0].over(array)?.into_iter().map(|it| it.is_true()).collect();
        }
        if let Some(by) = by {
            let groups = array.groups(by)?;
            let (axis, of_cell) = (groups.axis, &groups.of_cell);
            require(axis == array.axis(dim)?, "the groups must lie along the sum")?;
            let runs = of_cell.chunk_by(|a, b| a == b).count();
            let with_cells = groups.labels.iter().filter(|label| of_cell.contains(label)).count();
            require(runs == with_cells, "each group must be one run")?;
            for (place, reset) in resets.iter_mut().enumerate() {
                let x = array.index(place)[axis] as usize;
                let earlier = if *reverse { x + 1 } else { x.wrapping_sub(1) };
                *reset |= of_cell.get(earlier) != Some(&of_cell[x]);
            }
        }
        frame.cumsum_from(dim, *missing, *dtype, *reverse, |place| resets[place])
    }
}

/// The first branch that is `stored` or not, repeated along the dimensions of all the others.
fn spread(branches: &[Branch], stored: bool) -> Result<Branch> {
    let hosts = Vec::from_iter(branches.iter().filter(|it| it.is_stored == stored));
    let mut dims: Vec<Dim> = Vec::new();
    for dim in branches.iter().flat_map(|branch| branch.array.all_dims()) {
        if dims.iter().all(|own| own.name != dim.name) {
            let mut of_hosts = hosts.iter().flat_map(|host| host.array.all_dims());
            dims.push(of_hosts.find(|own| own.name == dim.name).unwrap_or(dim));
        }
    }
    let mut frame = hosts[0].with(hosts[0].array.spread(&dims)?);
    frame.cut.retain(|dim| hosts[0].array.dims.contains(dim));
    Ok(frame)
}

fn interpolate(array: &Array, arguments: &Interpolate) -> Result<Array> {
    let Interpolate { dim, max_gap, limit, use_coordinate } = arguments;
    let (axis, use_coordinate) = (array.axis(dim)?, use_coordinate.unwrap_or(true));
    let x = array.positions(axis, use_coordinate);
    require(x.is_sorted_by(|a, b| a < b), "the coordinate must increase")?;
    require(*limit != Some(0), "a limit must be 1 or more")?;
    let has_dates = array.coords.get(dim).is_some_and(|it| it.calendar.is_some());
    let is_number = max_gap.as_ref().is_some_and(Value::is_number);
    require(!(is_number && has_dates && use_coordinate), "dates need a duration")?;
    let max_gap = match max_gap {
        Some(Value::String(duration)) => {
            require(has_dates && use_coordinate, "a duration needs dates")?;
            let unit = duration.trim_start_matches(|letter: char| letter.is_ascii_digit());
            let count: f64 = duration.trim_end_matches(unit).parse().unwrap_or(1.0);
            count * nanoseconds(unit)? / nanoseconds("h")?
        }
        gap => gap.as_ref().and_then(Value::as_f64).unwrap_or(f64::INFINITY),
    };
    Ok(array.interpolate(axis, &x, max_gap, limit.unwrap_or(u64::MAX)))
}
