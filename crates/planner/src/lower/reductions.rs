//! `sum`, `mean`, `min`, `max` and `count`, over any dimensions and by groups.

use std::{collections::BTreeMap, sync::Arc};

use halocline_core::{
    Action, DType, Fold, Function, Index, Layout, Reduce, Region, Result, Totals, ensure, limits,
};

use super::Lowering;
use crate::{
    graph::{Frame, Id},
    groups::Groups,
    types::{self, Weak},
    value::Value,
};

/// An axis to reduce, and the group of each of its cells.
pub struct Along {
    pub axis: usize,
    pub groups: Option<Arc<[u32]>>,
}

impl Lowering<'_> {
    pub(super) fn reduce(&mut self, value: Value, fold: Fold, totals: &Totals) -> Result<Value> {
        ensure!(
            fold == Fold::Sum || totals.min_count.is_none(),
            Invalid,
            "only a sum takes min_count"
        );
        if let Some(result) = self.reduce_untransposed(&value, fold, totals)? {
            return Ok(result);
        }
        let (cells, min_count) = (value.operator, totals.min_count.unwrap_or(1));
        let mut result =
            self.reduce_with(value, &totals.dims, totals.by.as_deref(), |frame, axes| {
                if !frame.dtype(cells).is_float() {
                    check_min_count(&frame.region, axes, min_count)?;
                }
                let size = match fold {
                    _ if !frame.dtype(cells).is_float() => 0,
                    Fold::Sum | Fold::Mean => DType::Float64.size(),
                    Fold::Min | Fold::Max => frame.dtype(cells).size(),
                    Fold::Count => 0,
                };
                frame.in_columns(vec![cells], axes, size, |frame, cells| {
                    frame.totals(cells[0], fold, axes, min_count)
                })
            })?;
        if fold == Fold::Count {
            result.labels.drop_units();
        }
        Ok(result)
    }

    /// Takes dimensions away. `totals` reduces each axis in turn, and shrinks the frame's box.
    pub(super) fn reduce_with(
        &mut self,
        mut value: Value,
        dims: &[String],
        by: Option<&str>,
        totals: impl FnOnce(&mut Frame, &[Along]) -> Result<Id>,
    ) -> Result<Value> {
        value.stored("be reduced")?;
        let groups = by.map(|by| Groups::new(&value, by)).transpose()?;
        let dims = match &groups {
            _ if !dims.is_empty() => dims.to_vec(),
            Some(groups) => vec![groups.dim.clone()],
            None => value.dims(),
        };
        let mut axes: Vec<Along> = Vec::new();
        for dim in &dims {
            let axis = value.schema.axis(dim)?;
            ensure!(axes.iter().all(|own| own.axis != axis), Invalid, "{dim:?} is given twice");
            axes.push(Along { axis, groups: None });
        }
        let mut frame = value.frame(&mut self.graph);
        for (dim, along) in dims.iter().zip(&axes) {
            value.labels.drop_along(dim);
            value.schema.dropped |= 1 << along.axis;
        }
        if let Some(groups) = &groups {
            let (dim, place) = (&groups.dim, axes.iter().position(|own| own.axis == groups.axis));
            ensure!(place.is_some(), Invalid, "a reduction by groups must include {dim:?}");
            axes[place.unwrap_or_default()].groups = Some(groups.numbered().into());
            rename(&mut value, groups.axis, &groups.name);
        }
        if axes.is_empty() {
            // An array with no dimensions left is one cell on any axis.
            axes.push(Along { axis: 0, groups: None });
        }
        axes.sort_by_key(|along| std::cmp::Reverse(along.axis));
        let mut operator = totals(&mut frame, &axes)?;
        if let Some(groups) = &groups {
            operator = frame.with_empty_periods(operator, groups.axis, &groups.results())?;
            check_room(frame.graph.layout_of(operator), &frame.region, groups)?;
            value.labels.insert(groups.of_results(), frame.region.len(groups.axis));
        }
        for Along { axis, .. } in axes {
            value.uncut.0[axis] = frame.region.0[axis].clone();
        }
        (value.grid, value.schema.region) = (frame.grid, frame.region);
        Ok(value.with(&self.graph, operator))
    }
}

/// A sum of integers cannot be missing, so each total must have the values that `min_count` asks for.
pub fn check_min_count(region: &Region, axes: &[Along], min_count: u64) -> Result<()> {
    let fewest_along = |along: &Along| {
        let Some(groups) = &along.groups else { return region.len(along.axis) };
        let mut sizes = BTreeMap::new();
        groups.iter().for_each(|group| *sizes.entry(group).or_default() += 1);
        sizes.into_values().min().unwrap_or_default()
    };
    let fewest: u64 = axes.iter().map(fewest_along).product();
    ensure!(
        min_count <= fewest,
        Invalid,
        "a total has {fewest} values, fewer than min_count, but a sum of integers cannot be \
         missing; convert the array to a float with astype"
    );
    Ok(())
}

/// With its empty periods, a result can be longer than its source.
fn check_room(layout: &Layout, region: &Region, groups: &Groups) -> Result<()> {
    let periods = region.len(groups.axis);
    let bricks = layout.positions(region).cells();
    ensure!(
        bricks <= limits::BRICKS,
        Invalid,
        "the result has {periods} periods with the empty ones, which is past the limit of {} \
         bricks; take longer periods, or select fewer times",
        limits::BRICKS
    );
    Ok(())
}

/// Shows an axis under a name that only a dropped one can have.
fn rename(value: &mut Value, axis: usize, name: &str) {
    let dims = &mut value.schema.dims;
    let old = std::mem::replace(&mut dims[axis], name.into());
    if let Some(other) = (0..dims.len()).find(|&other| other != axis && dims[other] == name) {
        dims[other] = old;
    }
    value.schema.dropped &= !(1 << axis);
}

impl Frame<'_> {
    /// Reduces one axis after another, and shrinks the box to the result's.
    pub fn totals(&mut self, cells: Id, fold: Fold, axes: &[Along], min_count: u64) -> Result<Id> {
        let input = self.dtype(cells);
        let output = match fold {
            Fold::Sum => types::total(input),
            Fold::Mean => types::fractional(input),
            Fold::Min | Fold::Max => input,
            Fold::Count => DType::Int64,
        };
        if axes.len() > 1 && output.is_float() && matches!(fold, Fold::Sum | Fold::Mean) {
            let total = self.float_total(cells, fold, axes, min_count)?;
            return self.cast(total, output);
        }
        let min_count = if output.is_float() { min_count } else { 0 };
        let (mut operator, mut fold) = (cells, fold);
        for along in axes {
            operator = self.reduce(operator, fold, along, output, min_count)?;
            self.region = self.graph.operators[operator].wanted.clone();
            fold = if fold == Fold::Count { Fold::Sum } else { fold };
        }
        Ok(operator)
    }

    /// Moves each group's total to its place among all the results, and grows the box to theirs.
    /// A result with no group is missing, so integers become floats if there is one.
    fn with_empty_periods(
        &mut self,
        totals: Id,
        axis: usize,
        results: &[Option<u64>],
    ) -> Result<Id> {
        if results.iter().all(Option::is_some) {
            return Ok(totals);
        }
        let start = self.region.0[axis].start;
        self.region.0[axis].end = start + results.len() as u64;
        let grid = self.grid.expect("only stored cells are reduced");
        let layout = self.graph.layout(grid);
        if !layout.numbers(&self.region) {
            let (cuts, time) = (layout.cuts.clone(), layout.time_axis);
            self.grid = Some(self.graph.add_cuts(grid, cuts, &self.region, time));
        }
        // An empty period looks up the total before it, which is near at hand, and is then masked.
        let places = results.iter().scan(0, |latest, group| {
            *latest = group.unwrap_or(*latest);
            Some(start + *latest)
        });
        let mut indices =
            Vec::from_iter((0..self.region.rank()).map(|axis| Index::Along { axis, offset: 0 }));
        indices[axis] = Index::Lookup { axis, start, places: places.collect() };
        let spread = self.spread(totals, &indices)?;
        let has_cells = results.iter().map(|group| u8::from(group.is_some())).collect();
        let has_cells = self.line(axis, has_cells, DType::Bool)?;
        self.mask(has_cells, spread)
    }

    /// A sum or a mean over several axes. A sum that is NaN, from infinities of both signs, would
    /// be left out of the next. So it makes the count, which goes along beside it, -inf.
    fn float_total(&mut self, cells: Id, fold: Fold, axes: &[Along], min_count: u64) -> Result<Id> {
        const F64: DType = DType::Float64;
        let mut sum = if self.dtype(cells).is_float() { cells } else { self.cast(cells, F64)? };
        let mut count = None;
        for along in axes {
            let counted;
            (sum, counted) = self.sum_and_count(sum, count, along)?;
            let arguments = [
                self.map(Function::IsNull, &[sum])?,
                self.number(Weak::Float(f64::NEG_INFINITY), F64)?,
                self.cast(counted, F64)?,
            ];
            count = Some(self.map(Function::Where, &arguments)?);
        }
        let count = count.expect("there are axes");
        let least = self.number(Weak::Integer(min_count.into()), F64)?;
        let is_enough = self.map(Function::LessEqual, &[least, count])?;
        let total =
            if fold == Fold::Mean { self.map(Function::Divide, &[sum, count])? } else { sum };
        self.mask(is_enough, total)
    }

    /// Adds up floats, and their counts so far or else their number, and shrinks the box.
    fn sum_and_count(&mut self, cells: Id, count: Option<Id>, along: &Along) -> Result<(Id, Id)> {
        const F64: DType = DType::Float64;
        let has_room = along.groups.is_none() && self.region.len(along.axis) > Reduce::COUNT;
        if count.is_none() && has_room {
            let mean = self.reduce(cells, Fold::Mean, along, F64, 0)?;
            self.region = self.graph.operators[mean].wanted.clone();
            let mut beside = |distance| self.beside(mean, along.axis, distance);
            return Ok((beside(Reduce::SUM)?, beside(Reduce::COUNT)?));
        }
        let sum = self.reduce(cells, Fold::Sum, along, F64, 0)?;
        let count = match count {
            None => self.reduce(cells, Fold::Count, along, DType::Int64, 0)?,
            Some(count) => self.reduce(count, Fold::Sum, along, F64, 0)?,
        };
        self.region = self.graph.operators[sum].wanted.clone();
        Ok((sum, count))
    }

    /// The further results of a reduction that lie some way past its own.
    pub(super) fn beside(&mut self, reduction: Id, axis: usize, distance: u64) -> Result<Id> {
        let in_place = (0..self.region.rank()).map(|axis| Index::Along { axis, offset: 0 });
        let mut indices: Vec<_> = in_place.collect();
        indices[axis] = Index::Fixed(self.region.0[axis].start + distance);
        self.spread(reduction, &indices)
    }

    fn reduce(
        &mut self,
        cells: Id,
        fold: Fold,
        Along { axis, groups }: &Along,
        output: DType,
        min_count: u64,
    ) -> Result<Id> {
        let reduce =
            Reduce { fold: fold.into(), output, axis: *axis, min_count, groups: groups.clone() };
        self.add(Action::Reduce(reduce), &[cells], output)
    }
}
