//! Totals by bin.

use serde::Deserialize;
use serde_json::Value;

use crate::{
    Array, DType, Error, Result,
    error::require,
    moves::Dim,
    number::Number::{Float, Integer},
    reduce::best,
};

pub(crate) const CLOSED: [&str; 4] = ["right", "left", "right_and_lowest", "left_and_highest"];

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Bins {
    fold: String,
    pub keys: Vec<Key>,
    dims: Vec<String>,
    min_count: Option<u64>,
    exact: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Key {
    pub of: Value,
    dim: String,
    labels: Option<Vec<f64>>,
    edges: Option<Vec<f64>>,
    closed: Option<String>,
}

impl Key {
    fn dim(&self) -> Result<Dim> {
        require(self.labels.is_some() != self.edges.is_some(), "give labels or edges")?;
        let numbers = self.labels.clone().or(self.edges.clone()).unwrap_or_default();
        require(numbers.is_sorted_by(|a, b| a < b), "labels and edges must rise")?;
        let middles = (1..numbers.len()).map(|i| (numbers[i - 1] + numbers[i]) / 2.0).collect();
        Ok(Dim::labelled(&self.dim, if self.edges.is_some() { middles } else { numbers }))
    }

    fn holds(&self, bin: usize, x: f64) -> bool {
        let Some(edges) = &self.edges else { return self.labels.iter().all(|it| it[bin] == x) };
        let (low, high) = (edges[bin], edges[bin + 1]);
        let (has_low, has_high) = match self.closed.as_deref() {
            Some("left") => (true, false),
            Some("left_and_highest") => (true, bin + 2 == edges.len()),
            Some("right_and_lowest") => (bin == 0, true),
            _ => (false, true),
        };
        (low < x && x < high) || (has_low && x == low) || (has_high && x == high)
    }
}

impl Array {
    /// `of_cells` has each key's value at each of this array's cells.
    pub(crate) fn bins(
        &self,
        Bins { fold, keys, dims, min_count, exact }: &Bins,
        of_cells: &[Vec<f64>],
    ) -> Result<Self> {
        require(fold == "sum" || min_count.is_none(), "only a sum has a min_count")?;
        require(keys.iter().all(|key| self.axis(&key.dim).is_err()), "a key's name is taken")?;
        let (axes, new) =
            (self.axes(dims)?, keys.iter().map(Key::dim).collect::<Result<Vec<_>>>()?);
        let cells =
            |from: usize| axes[from..].iter().map(|&axis| self.shape[axis]).product::<u64>();
        let (mut from, bins) = (axes.len() - 1, new.iter().map(|dim| dim.len).product::<u64>());
        require(bins <= 32_768, "too many bins")?;
        let longest = (1 << 22) / (keys.len() as u64 + 1);
        while from > 0 && cells(from) < longest.min(64 * bins) {
            from -= 1;
        }
        let mut run = (cells(from) > longest).then(|| longest / cells(from + 1));
        if run.take_if(|run| *run == 1 || self.shape.len() == 8).is_some() {
            from = (from + 1).min(axes.len() - 1);
        }
        let (mut dims, values) = (self.all_dims(), self.floats());
        let (cut, whole) = (axes[from], from + usize::from(run.is_some()));
        if let Some(run) = run {
            let runs = self.shape[cut].div_ceil(run) as usize;
            dims[cut] = Dim { chunk: 1, ..Dim::new(&dims[cut].name, runs) };
        }
        axes[whole..].iter().rev().for_each(|&axis| drop(dims.remove(axis)));
        dims.splice(axes[0]..axes[0], new);
        let rest = Vec::from_iter(axes[..whole].iter().map(|&axis| axis + keys.len()));
        let members = |mut index: Vec<u64>| {
            let bin = Vec::from_iter(index.drain(axes[0]..axes[0] + keys.len()));
            let rows = match run {
                Some(run) => {
                    let rows = index[cut] * run..self.shape[cut].min((index[cut] + 1) * run);
                    rows.map(|x| [&index[..cut], &[x], &index[cut + 1..]].concat()).collect()
                }
                None => vec![index],
            };
            let line = rows.iter().flat_map(|row| self.line(&axes[whole..], row));
            let line = line.map(|it| self.place(&it));
            let is_in = |&at: &usize| {
                (0..keys.len()).all(|k| keys[k].holds(bin[k] as usize, of_cells[k][at]))
            };
            Vec::from_iter(line.filter(is_in))
        };
        let of_lines = |total: &dyn Fn(Vec<f64>) -> f64| {
            Self::build(&dims, DType::Float64, |index| {
                let values = members(index).into_iter().map(|at| values[at]);
                Float(total(values.filter(|it| !it.is_nan()).collect()))
            })
        };
        if *exact {
            require(!self.dtype.is_float() && min_count.is_none(), "only integers are exact")?;
            return self.exact_bins(fold, (&dims, &rest), members);
        }
        let counts = of_lines(&|values| values.len() as f64)?.over_axes("sum", &rest)?;
        let totals = match &**fold {
            "count" => return counts.astype(DType::Int64),
            "sum" | "min" | "max" if !self.dtype.is_float() => {
                let totals = self.exact_bins(fold, (&dims, &rest), members)?;
                let is_held = totals.integers().into_iter().all(|it| it as f64 as i128 == it);
                is_held.then_some(totals).ok_or(Error::Unfit)?
            }
            "min" | "max" => of_lines(&|it| best(fold, it.into_iter()).unwrap_or(f64::NAN))?
                .over_axes(fold, &rest)?,
            _ => of_lines(&|it| it.iter().fold(0.0, |sum, x| sum + x))?.over_axes("sum", &rest)?,
        };
        let conclude = |(total, count): (f64, f64)| match &**fold {
            _ if count < min_count.unwrap_or(1) as f64 => f64::NAN,
            "mean" => total / count,
            _ => total,
        };
        let cells = Vec::from_iter(totals.floats().into_iter().zip(counts.floats()).map(conclude));
        Ok(totals.with_cells(self.dtype.or_float64(), &cells))
    }

    /// `members` gives the places in one bin of one line. Those totals then lose the axes `rest`.
    fn exact_bins(
        &self,
        fold: &str,
        (dims, rest): (&[Dim], &[usize]),
        members: impl Fn(Vec<u64>) -> Vec<usize>,
    ) -> Result<Self> {
        require(["sum", "min", "max"].contains(&fold), "only these are exact")?;
        let dtype = if fold == "sum" { self.dtype.of_sums() } else { self.dtype };
        let values = self.integers();
        let of_line = |index| members(index).into_iter().map(|at| values[at]);
        let lines = Self::build(dims, dtype, |_| Integer(0))?;
        if fold == "sum" {
            let sums = (0..lines.count()).map(|place| of_line(lines.index(place)).sum());
            let sums: Vec<i128> = sums.collect();
            sums.iter().all(|sum| dtype.range().contains(sum)).then_some(()).ok_or(Error::Unfit)?;
            return lines.with_cells(dtype, &sums).over_axes(fold, rest);
        }
        Self::build(&lines.over_axes(fold, rest)?.all_dims(), dtype, |index| {
            let all = lines.line(rest, &index).into_iter().flat_map(of_line);
            Integer(best(fold, all).unwrap_or(0))
        })
    }
}
