//! Quantiles, extremes, fits and crossings. Each result collects its own cells afresh.

use serde::Deserialize;

use crate::{
    Array, Calendar, Coordinate, DType, Error, Result,
    coordinate::Groups,
    dtype::Cell,
    error::require,
    moves::{Dim, on_line},
    number::Number::Float,
};

pub(crate) const METHODS: [&str; 8] =
    ["linear", "lower", "higher", "nearest", "midpoint", "hazen", "weibull", "median_unbiased"];

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Quantile {
    q: Vec<f64>,
    dims: Vec<String>,
    by: Option<String>,
    method: Option<String>,
    window: Option<u64>,
    center: bool,
}

impl Array {
    /// The axes of some dimensions in ascending order, or with none all of them.
    pub(crate) fn axes(&self, dims: &[String]) -> Result<Vec<usize>> {
        let dims = if dims.is_empty() { &self.dims } else { dims };
        let mut axes = dims.iter().map(|dim| self.axis(dim)).collect::<Result<Vec<_>>>()?;
        axes.sort_unstable();
        require(!axes.is_empty() && axes.is_sorted_by(|a, b| a < b), "give each dimension once")?;
        Ok(axes)
    }

    /// The index of each cell of a line, in C order. `across` is its index on the other axes.
    pub(crate) fn line(&self, axes: &[usize], across: &[u64]) -> Vec<Vec<u64>> {
        axes.iter().fold(vec![across.to_vec()], |indices, &axis| {
            let with = |index: &Vec<u64>, x| [&index[..axis], &[x], &index[axis..]].concat();
            indices.iter().flat_map(|it| (0..self.shape[axis]).map(move |x| with(it, x))).collect()
        })
    }

    /// Puts `first` first, and loses `axes` but for any groups. `result` is given a place on `first`,
    /// and the indices of one group's cells in one line.
    fn by_group(
        &self,
        first: Dim,
        (axes, groups): (&[usize], Option<&Groups>),
        result: impl Fn(usize, Vec<Vec<u64>>) -> f64,
    ) -> Result<Self> {
        require(groups.is_none_or(|it| axes.contains(&it.axis)), "the groups must be reduced")?;
        let (mut dims, mut at) = (vec![first], 0);
        for (axis, dim) in self.all_dims().into_iter().enumerate() {
            if let Some(Groups { name, labels, calendar, .. }) = groups.filter(|it| it.axis == axis)
            {
                let coordinate = Some(Coordinate { values: labels.clone(), calendar: *calendar });
                at = dims.len();
                dims.push(Dim { coordinate, ..Dim::new(name, labels.len()) });
            } else if !axes.contains(&axis) {
                dims.push(dim);
            }
        }
        Self::build(&dims, DType::Float64, |mut index| {
            let group = groups.map(|it| (it, it.labels[index.remove(at) as usize]));
            let mut line = self.line(axes, &index[1..]);
            line.retain(|cell| {
                group.is_none_or(|(it, label)| it.of_cell[cell[it.axis] as usize] == label)
            });
            Float(result(index[0] as usize, line))
        })
    }

    pub(crate) fn quantile(
        &self,
        Quantile { q, dims, by, method, window, center }: &Quantile,
    ) -> Result<Self> {
        let (method, window) = (method.as_deref().unwrap_or("linear"), window.unwrap_or(1));
        require(METHODS.contains(&method), "no such method")?;
        require(q.iter().all(|q| (0.0..=1.0).contains(q)), "a quantile is from 0 to 1")?;
        require(window == 1 || (window > 0 && by.is_some()), "a window needs groups")?;
        let groups = by.as_ref().map(|by| self.groups(by)).transpose()?;
        let grouped = groups.as_ref().map(|groups| groups.axis);
        let axes =
            grouped.filter(|_| dims.is_empty()).map_or(self.axes(dims), |axis| Ok(vec![axis]))?;
        let (cells, axis) = (self.floats(), grouped.unwrap_or(axes[0]));
        let ahead = if *center { (window - 1) / 2 } else { 0 };
        self.by_group(
            Dim::labelled("quantile", q.clone()),
            (&axes, groups.as_ref()),
            |nth, line| {
                let mut pool = Vec::new();
                for mut index in line {
                    let end = index[axis] + ahead + 1;
                    for x in end.saturating_sub(window)..end.min(self.shape[axis]) {
                        index[axis] = x;
                        pool.push(cells[self.place(&index)]);
                    }
                }
                pool.retain(|value| !value.is_nan());
                pool.sort_by(f64::total_cmp);
                if pool.is_empty() { f64::NAN } else { quantile(&pool, q[nth], method) }
            },
        )
    }

    /// `argmax`, `argmin`, `idxmax` or `idxmin`.
    pub(crate) fn extreme_at(&self, op: &str, dim: &str) -> Result<Self> {
        let axis = self.axis(dim)?;
        let labels = self.positions(axis, op.starts_with("idx"));
        let label = |place: Option<usize>| vec![place.map_or(f64::NAN, |x| labels[x])];
        let cells = if self.dtype.is_float() {
            self.remake_lines(axis, |line, _| label(first_best::<f64>(&op[3..], &line)))
        } else {
            self.remake_lines(axis, |line, _| label(first_best::<i128>(&op[3..], &line)))
        };
        let found = self.with_cells(DType::Float64, &cells).without(axis);
        found.astype(if op.starts_with("idx") { DType::Float64 } else { DType::Int64 })
    }

    /// An axis's labels or indices. Dates are in nanoseconds from 1970.
    pub(crate) fn since_epoch(&self, axis: usize) -> Vec<f64> {
        let mut labels = self.positions(axis, true);
        if let Some(calendar) = self.coords.get(&self.dims[axis]).and_then(|it| it.calendar) {
            let months = (1970..2000).flat_map(|year| (1..=12).map(move |month| (year, month)));
            let days: u64 =
                months.map(|(year, month)| Calendar::days_in(calendar, year, month)).sum();
            labels.iter_mut().for_each(|hours| *hours = (*hours + 24.0 * days as f64) * 3600e9);
        }
        labels
    }

    pub(crate) fn polyfit(&self, dim: &str, degree: usize, by: Option<&str>) -> Result<Self> {
        let (axis, cells) = (self.axis(dim)?, self.floats());
        let (x, groups) = (self.since_epoch(axis), by.map(|by| self.groups(by)).transpose()?);
        require(degree <= 6, "the degree is too high")?;
        require((0..x.len()).all(|i| !x[..i].contains(&x[i])), "the labels must differ")?;
        let powers = Dim::labelled("degree", (0..=degree).rev().map(|it| it as f64).collect());
        self.by_group(powers, (&[axis], groups.as_ref()), |nth, line| {
            let points = line.iter().map(|it| (x[it[axis] as usize], cells[self.place(it)]));
            let (x, y): (Vec<_>, Vec<_>) = points.filter(|point| !point.1.is_nan()).unzip();
            if x.len() > degree { fit(&x, y, degree)[degree - nth] } else { f64::NAN }
        })
    }

    /// Its value where `along`, which has a number for each of its cells, first reaches each level.
    pub(crate) fn transform(&self, dim: &str, along: &[f64], target: Dim) -> Result<Self> {
        let levels = target.coordinate.clone().ok_or(Error::Invalid("no levels".into()))?.values;
        let (axis, cells, mut dims) = (self.axis(dim)?, self.floats(), self.all_dims());
        dims[axis] = target;
        Self::build(&dims, self.dtype.or_float64(), |mut index| {
            let (level, mut last) = (levels[index.remove(axis) as usize], None::<(f64, f64)>);
            let line = self.line(&[axis], &index).into_iter().map(|it| self.place(&it));
            let points = line.map(|place| (along[place], cells[place]));
            for point in points.filter(|(x, value)| x.is_finite() && !value.is_nan()) {
                if point.0 == level {
                    return Float(point.1);
                }
                if let Some(last) =
                    last.replace(point).filter(|it| (it.0 < level) != (point.0 < level))
                {
                    return Float(on_line(last, point, level));
                }
            }
            Float(f64::NAN)
        })
    }
}

fn quantile(sorted: &[f64], q: f64, method: &str) -> f64 {
    let (n, last) = (sorted.len() as f64, sorted.len() as f64 - 1.0);
    let with = |a: f64| (n * q + (a + q * (1.0 - a - a)) - 1.0).clamp(0.0, last);
    let h = match (method, last * q) {
        ("lower", h) => h.floor(),
        ("higher", h) => h.ceil(),
        ("nearest", h) => h.round_ties_even(),
        ("midpoint", h) if h.fract() > 0.0 => h.floor() + 0.5,
        ("hazen", _) => with(0.5),
        ("weibull", _) => with(0.0),
        ("median_unbiased", _) => with(1.0 / 3.0),
        (_, h) => h,
    };
    let (a, b, t) = (sorted[h.floor() as usize], sorted[h.ceil() as usize], h.fract());
    match t {
        0.0 => a,
        _ if !(b - a).is_finite() => a * (1.0 - t) + b * t,
        ..0.5 => a + (b - a) * t,
        _ => b - (b - a) * (1.0 - t),
    }
}

/// A polynomial's value at each point, and its coefficients from the lowest power.
#[derive(Clone)]
struct Polynomial {
    at: Vec<f64>,
    coefficients: Vec<f64>,
}

fn fit(x: &[f64], mut y: Vec<f64>, degree: usize) -> Vec<f64> {
    let sum = |term: &dyn Fn(usize) -> f64| {
        let part = |first| (first..x.len()).step_by(8).fold(0.0, |sum, i| sum + term(i));
        (0..8).fold(0.0, |sum, first| sum + part(first))
    };
    let mut older = Polynomial { at: vec![0.0; x.len()], coefficients: vec![0.0; degree + 2] };
    let (mut p, mut total, mut last_norm) = (older.clone(), vec![0.0; degree + 1], None);
    (p.at, p.coefficients[0]) = (vec![1.0; x.len()], 1.0);
    for order in 0..=degree {
        let norm = sum(&|i| p.at[i] * p.at[i]);
        let weight = sum(&|i| y[i] * p.at[i]) / norm;
        let a = sum(&|i| x[i] * (p.at[i] * p.at[i])) / norm;
        let b = last_norm.replace(norm).map_or(0.0, |last| norm / last);
        (0..=order).for_each(|k| total[k] += weight * p.coefficients[k]);
        (0..x.len()).for_each(|i| y[i] -= weight * p.at[i]);
        let times_x = [&[0.0], &p.coefficients[..]].concat();
        let coefficient = |k: usize| times_x[k] - a * p.coefficients[k] - b * older.coefficients[k];
        let at = (0..x.len()).map(|i| (x[i] - a) * p.at[i] - b * older.at[i]).collect();
        let next = Polynomial { at, coefficients: (0..degree + 2).map(coefficient).collect() };
        older = std::mem::replace(&mut p, next);
    }
    total
}

fn first_best<T: Cell>(fold: &str, line: &[T]) -> Option<usize> {
    let best = crate::reduce::best(fold, line.iter().copied());
    line.iter().position(|&it| Some(it) == best)
}
