//! Variances, weighted means, and regridding by weights.

use serde::Deserialize;
use serde_json::Value;

use crate::{
    Array, DType, Result,
    error::require,
    moves::Dim,
    number::Number::{self, Float},
    operands::Operand,
    reduce::Axes,
    sum::{Run, up_the_tree},
};

/// The arguments of `var`, `std` and `average`.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Weighted {
    dims: Vec<String>,
    by: Option<String>,
    pub weights: Option<Value>,
    ddof: Option<f64>,
}

#[derive(Clone, Copy)]
struct Moments {
    origin: f64,
    weight: f64,
    distances: f64,
    squares: f64,
}

impl Run for Option<Moments> {
    fn then(self, next: Self) -> Self {
        let (Some(a), Some(b)) = (self, next) else { return self.or(next) };
        let (a, b) = if b.weight.abs() > a.weight.abs() { (b, a) } else { (a, b) };
        let d = b.origin - a.origin;
        let t = b.distances + b.weight * d;
        Some(Moments {
            origin: a.origin,
            weight: a.weight + b.weight,
            distances: a.distances + t,
            squares: a.squares + (b.squares + d * (b.distances + t)),
        })
    }
}

impl Array {
    pub(crate) fn statistic(
        &self,
        op: &str,
        given: &Weighted,
        weights: Option<&Operand>,
    ) -> Result<Self> {
        let over = Axes::of(self, &given.dims, &given.by)?;
        let dtype = weights.map_or(self.dtype, |it| it.common(self.dtype)).or_float64();
        let each = weights.unwrap_or(&Operand::Truth(true)).over(self)?;
        let cells =
            Vec::from_iter(self.floats().into_iter().zip(each.into_iter().map(Number::float)));
        let (frame, results) = if op == "average" {
            require(weights.is_some() && given.ddof.is_none(), "it takes weights, and no ddof")?;
            self.averages(&over, &cells)?
        } else {
            self.variances(&over, &cells, given.ddof.unwrap_or(0.0))?
        };
        let results = results.into_iter().map(|it| if op == "std" { it.sqrt() } else { it });
        over.with_empty_periods(frame.with_cells(dtype, &Vec::from_iter(results)))
    }

    /// An array of the results' shape, and the results.
    fn averages(&self, over: &Axes, cells: &[(f64, f64)]) -> Result<(Self, Vec<f64>)> {
        let sum = |term: fn(&(f64, f64)) -> f64| {
            let terms = cells.iter().map(term).map(|it| if it.is_nan() { 0.0 } else { it });
            over.add(self.with_cells(DType::Float64, &Vec::from_iter(terms)), DType::Float64)
        };
        let (products, weights) =
            (sum(|(x, w)| x * w)?, sum(|&(x, w)| if x.is_nan() { x } else { w })?);
        let pairs = products.floats().into_iter().zip(weights.floats());
        Ok((products, pairs.map(|(sum, w)| if w == 0.0 { f64::NAN } else { sum / w }).collect()))
    }

    fn variances(&self, over: &Axes, cells: &[(f64, f64)], ddof: f64) -> Result<(Self, Vec<f64>)> {
        let mut totals = Vec::from_iter(cells.iter().map(|&(origin, weight)| {
            let counts = !origin.is_nan() && !weight.is_nan() && weight != 0.0;
            counts.then_some(Moments { origin, weight, distances: 0.0, squares: 0.0 })
        }));
        // A cell holds one number, so what is reduced is each total's place in that list.
        let places = Vec::from_iter((0..cells.len()).map(|place| place as f64));
        let places = self.with_cells(DType::Float64, &places);
        let places = over.each(places, DType::Float64, |origin, chunk, line| {
            let line = Vec::from_iter(line.iter().map(|&place| totals[place?.float() as usize]));
            totals.push(up_the_tree(origin, chunk, &line).1);
            Ok(Float((totals.len() - 1) as f64))
        })?;
        let variance = |place: f64| {
            let Moments { origin, weight, distances, squares } = totals[place as usize]?;
            let is_known = origin.is_finite() && weight != 0.0 && (ddof == 0.0 || weight > ddof);
            is_known.then(|| (squares - distances * (distances / weight)) / (weight - ddof))
        };
        let results = places.floats().into_iter().map(|it| variance(it).unwrap_or(f64::NAN));
        Ok((places, results.collect()))
    }

    /// `matrix` has a row, a column and a weight at each of this array's cells.
    pub(crate) fn regrid(
        &self,
        dims: &[String],
        matrix: &[Vec<f64>],
        to: &[(String, usize)],
    ) -> Result<Self> {
        let (axes, values, mut dims) = (self.axes(dims)?, self.floats(), self.all_dims());
        require(!to.is_empty() && to.iter().all(|it| self.axis(&it.0).is_err()), "give new names")?;
        axes.iter().rev().for_each(|&axis| drop(dims.remove(axis)));
        dims.splice(axes[0]..axes[0], to.iter().map(|(name, len)| Dim::new(name, *len)));
        Self::build(&dims, self.dtype.or_float64(), |mut index| {
            let new = index.drain(axes[0]..axes[0] + to.len()).zip(to);
            let row = new.fold(0, |row, (x, (_, len))| row * *len as u64 + x) as f64;
            let line = Vec::from_iter(self.line(&axes, &index).iter().map(|it| self.place(it)));
            let term = |&at: &usize| {
                let column = (0..line.len()).find(|&column| column as f64 == matrix[1][at]);
                matrix[2][at] * column.map_or(f64::NAN, |column| values[line[column]])
            };
            let entries = line.iter().filter(|&&at| matrix[0][at] == row && matrix[2][at] != 0.0);
            Float(
                entries.map(term).reduce(|sum, term| sum + term).map_or(f64::NAN, |sum| sum + 0.0),
            )
        })
    }
}
