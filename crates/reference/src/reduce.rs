//! Totals along dimensions, whole or by group.

use std::{cmp::Ordering, collections::BTreeMap};

use serde::Deserialize;

use crate::{
    Array, Coordinate, DType, Error, Result,
    coordinate::Groups,
    dtype::Cell,
    error::require,
    number::Number::{self, Float, Integer},
    sum::tree_sum,
};

pub(crate) const FOLDS: [&str; 5] = ["sum", "mean", "min", "max", "count"];

/// The arguments of a reduction.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Totals {
    dims: Vec<String>,
    by: Option<String>,
    min_count: Option<u64>,
}

/// The arguments of `coarsen`.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Coarsen {
    pub windows: BTreeMap<String, u64>,
    fold: String,
    pad: bool,
    trim: bool,
    min_count: Option<u64>,
}

/// The first of the least (or greatest) values, or a missing one if there are none.
pub(crate) fn best<T: Cell>(fold: &str, values: impl Iterator<Item = T>) -> Option<T> {
    let wins = Some(if fold == "min" { Ordering::Less } else { Ordering::Greater });
    values.reduce(|a, b| if a.is_missing() || b.partial_cmp(&a) == wins { b } else { a })
}

/// The axes that go, from the last to the first, and the groups along some of them.
pub(crate) struct Axes {
    axes: Vec<usize>,
    groups: Vec<Groups>,
}

impl Array {
    /// One of [`FOLDS`].
    pub(crate) fn reduce(&self, fold: &str, totals: &Totals) -> Result<Self> {
        require(fold == "sum" || totals.min_count.is_none(), "only a sum has a min_count")?;
        let over = Axes::of(self, &totals.dims, &totals.by)?;
        let reduced = self.fold(fold, &over, totals.min_count.unwrap_or(1))?;
        over.with_empty_periods(reduced)
    }

    /// Loses some axes of floats, which are in ascending order. A sum leaves nothing out.
    pub(crate) fn over_axes(&self, fold: &str, axes: &[usize]) -> Result<Self> {
        let over = Axes { axes: axes.iter().rev().copied().collect(), groups: Vec::new() };
        if fold == "sum" { over.add(self.clone(), self.dtype) } else { self.fold(fold, &over, 1) }
    }

    pub(crate) fn coarsen(
        &self,
        Coarsen { windows, fold, pad, trim, min_count }: &Coarsen,
    ) -> Result<Self> {
        let (mut array, mut over) = (self.clone(), Axes { axes: Vec::new(), groups: Vec::new() });
        for (dim, &window) in windows {
            let (axis, len) = (self.axis(dim)?, self.shape[self.axis(dim)?]);
            require(window > 0 && (*pad || *trim || len % window == 0), "the blocks must fit")?;
            array = array.isel(dim, 0..if *trim { len / window * window } else { len })?;
            let of_cell = Vec::from_iter((0..array.shape[axis]).map(|x| (x / window) as f64));
            let mut labels = of_cell.clone();
            labels.dedup();
            over.axes.push(axis);
            over.groups.push(Groups { axis, name: dim.clone(), calendar: None, of_cell, labels });
            if let Some(Coordinate { values, .. }) = array.coords.get_mut(dim) {
                let blocks = values.chunks(window as usize);
                *values = blocks.map(|it| it.iter().sum::<f64>() / it.len() as f64).collect();
            }
        }
        over.axes.sort_by(|a, b| b.cmp(a));
        Ok(Self {
            coords: array.coords.clone(),
            ..array.fold(fold, &over, min_count.unwrap_or(1))?
        })
    }

    /// Puts a missing cell in each line for each period that had no cells.
    fn with_empty_periods(self, groups: &Groups) -> Result<Self> {
        let present = self.coords[&groups.name].values.clone();
        if present == groups.labels {
            return Ok(self);
        }
        let axis = self.axis(&groups.name)?;
        let floats = self.astype(self.dtype.with_gaps())?;
        let cells = floats.remake_lines(axis, |line: Vec<Number>, _| {
            let place = |label: &f64| present.iter().position(|own| own == label);
            groups.labels.iter().map(|it| place(it).map_or(Float(f64::NAN), |x| line[x])).collect()
        });
        let mut all = floats.with_cells(floats.dtype, &cells);
        all.shape[axis] = groups.labels.len() as u64;
        let coordinate = Coordinate { values: groups.labels.clone(), calendar: groups.calendar };
        all.coords.insert(groups.name.clone(), coordinate);
        Ok(all)
    }

    /// One result for each group that has cells.
    fn fold(&self, fold: &str, over: &Axes, min_count: u64) -> Result<Self> {
        let counts = || over.add(self.unary("notnull")?, DType::Int64);
        match fold {
            "min" | "max" => over.each(self.clone(), self.dtype, |_, _, line| {
                Ok(best(fold, line.iter().flatten().copied()).expect("a group has a cell"))
            }),
            "count" => counts(),
            "sum" if !self.dtype.is_float() => {
                let has_enough = counts()?.floats().iter().all(|&count| count >= min_count as f64);
                require(has_enough, "a sum of integers cannot be missing")?;
                over.add(self.clone(), self.dtype.of_sums())
            }
            _ => {
                let values = self.floats().into_iter().map(|x| if x.is_nan() { 0.0 } else { x });
                let values = self.with_cells(DType::Float64, &Vec::from_iter(values));
                let sums = over.add(values, DType::Float64)?;
                let conclude = |(sum, count): (f64, f64)| match fold {
                    "mean" => sum / count,
                    _ if count < min_count as f64 => f64::NAN,
                    _ => sum,
                };
                let cells = sums.floats().into_iter().zip(counts()?.floats()).map(conclude);
                Ok(sums.with_cells(self.dtype.or_float64(), &Vec::from_iter(cells)))
            }
        }
    }
}

impl Axes {
    pub fn with_empty_periods(&self, reduced: Array) -> Result<Array> {
        match self.groups.first() {
            Some(groups) => reduced.with_empty_periods(groups),
            None => Ok(reduced),
        }
    }

    pub fn of(array: &Array, dims: &[String], by: &Option<String>) -> Result<Self> {
        let groups = by.as_ref().map(|by| array.groups(by)).transpose()?;
        let mut axes = match &groups {
            Some(groups) if dims.is_empty() => vec![groups.axis],
            None if dims.is_empty() => (0..array.dims.len()).collect(),
            _ => dims.iter().map(|dim| array.axis(dim)).collect::<Result<_>>()?,
        };
        axes.sort_by(|a, b| b.cmp(a));
        require(axes.is_sorted_by(|a, b| a > b), "a dimension is given twice")?;
        let has_groups = groups.as_ref().is_none_or(|groups| axes.contains(&groups.axis));
        require(has_groups, "the grouped dimension must be reduced")?;
        Ok(Self { axes, groups: Vec::from_iter(groups) })
    }

    /// Adds every cell, even a NaN: in float64 up the tree, or else exactly.
    pub fn add(&self, array: Array, dtype: DType) -> Result<Array> {
        self.each(array.astype(dtype)?, dtype, |origin, chunk, line| {
            if dtype.is_float() {
                let cells = line.iter().map(|cell| cell.map_or(0.0, Number::float));
                return Ok(Float(tree_sum(origin, chunk, cells)));
            }
            let exact = |cell: &Number| if let Integer(value) = *cell { value } else { 0 };
            let sum: i128 = line.iter().flatten().map(exact).sum();
            dtype.range().contains(&sum).then_some(Integer(sum)).ok_or(Error::Unfit)
        })
    }

    /// Reduces each axis in turn. `total` is given the axis's origin and chunk length, and a line
    /// in which the cells of other groups are `None`.
    pub fn each(
        &self,
        mut array: Array,
        dtype: DType,
        mut total: impl FnMut(u64, u64, &[Option<Number>]) -> Result<Number>,
    ) -> Result<Array> {
        for &axis in &self.axes {
            let groups = self.groups.iter().find(|groups| groups.axis == axis);
            let mut labels = groups.map_or(vec![0.0], |groups| groups.labels.clone());
            labels.retain(|label| groups.is_none_or(|groups| groups.of_cell.contains(label)));
            let totals = array.remake_lines(axis, |line: Vec<Number>, _| {
                let of = |label: &f64| {
                    let is_in = |x: usize| groups.is_none_or(|it| it.of_cell[x] == *label);
                    let members = (0..line.len()).map(|x| is_in(x).then_some(line[x]));
                    total(array.grid_origin[axis], array.chunks[axis], &Vec::from_iter(members))
                        .ok()
                };
                labels.iter().map(of).collect()
            });
            let totals: Option<Vec<_>> = totals.into_iter().collect();
            array = array.with_cells(dtype, &totals.ok_or(Error::Unfit)?);
            array.shape[axis] = labels.len() as u64;
            if let Some(Groups { name, calendar, .. }) = groups {
                array.coords.remove(&array.dims[axis]);
                array
                    .coords
                    .insert(name.clone(), Coordinate { values: labels, calendar: *calendar });
                array.dims[axis] = name.clone();
            } else {
                array = array.without(axis);
            }
        }
        Ok(array)
    }
}
