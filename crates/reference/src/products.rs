//! Running products, sums that decay, and the places of running records.

use crate::{
    Array, DType, Result,
    dtype::Cell,
    error::require,
    number::Number,
    sum::{Run, up_the_tree},
};

/// A number times 2 to a power.
#[derive(Clone, Copy)]
struct Product(f64, i32);

impl Product {
    /// Halving and doubling lose nothing, so they keep the number far from float64's limits.
    fn new(mut number: f64, mut power: i32) -> Self {
        while number.is_finite() && number.abs() >= 2.0 {
            (number, power) = (number / 2.0, power + 1);
        }
        while number != 0.0 && number.abs() < 1.0 {
            (number, power) = (number * 2.0, power - 1);
        }
        Self(number, power)
    }
}

impl Default for Product {
    fn default() -> Self {
        Self(1.0, 0)
    }
}

impl Run for Product {
    fn then(self, next: Self) -> Self {
        Self::new(self.0 * next.0, self.1 + next.1)
    }
}

#[derive(Clone, Copy)]
struct Decayed {
    sum: f64,
    factor: f64,
}

impl Default for Decayed {
    fn default() -> Self {
        Self { sum: 0.0, factor: 1.0 }
    }
}

impl Run for Decayed {
    fn then(self, next: Self) -> Self {
        let earlier = if self.sum.is_infinite() { self.sum } else { self.sum * next.factor };
        let factor = self.factor * next.factor;
        Self { sum: earlier + next.sum, factor: if factor.is_normal() { factor } else { 0.0 } }
    }
}

impl Array {
    fn so_far<T: Run>(&self, axis: usize, line: &[f64], run: impl Fn(f64) -> T) -> Vec<T> {
        let cells = Vec::from_iter(line.iter().copied().map(run));
        up_the_tree(self.grid_origin[axis], self.chunks[axis], &cells).0
    }

    pub(crate) fn cumprod(&self, dim: &str, skipna: bool) -> Result<Self> {
        let axis = self.axis(dim)?;
        let cells = self.map_lines(axis, |line: &mut [f64]| {
            let factor = |x: f64| Product::new(if skipna && x.is_nan() { 1.0 } else { x }, 0);
            let products = self.so_far(axis, line, factor);
            for (cell, product) in line.iter_mut().zip(products).skip_while(|it| it.0.is_nan()) {
                *cell = libm::scalbn(product.0, product.1);
            }
        });
        Ok(self.with_cells(self.dtype.or_float64(), &cells))
    }

    pub(crate) fn rolling_exp(
        &self,
        dim: &str,
        alpha: f64,
        fold: &str,
        least: f64,
    ) -> Result<Self> {
        require(0.0 < alpha && alpha <= 1.0 && (0.0..=1.0).contains(&least), "out of range")?;
        require(["sum", "mean"].contains(&fold), "it gives a sum or a mean")?;
        let axis = self.axis(dim)?;
        let run =
            |x: f64, sum| Decayed { sum: if x.is_nan() { 0.0 } else { sum }, factor: 1.0 - alpha };
        let cells = self.map_lines(axis, |line: &mut [f64]| {
            let sums = self.so_far(axis, line, |x| run(x, x + 0.0));
            let (weights, mut mean) = (self.so_far(axis, line, |x| run(x, 1.0)), f64::NAN);
            for (x, cell) in line.iter_mut().enumerate().skip_while(|it| it.1.is_nan()) {
                let (sum, weight) = (sums[x].sum, weights[x].sum);
                if !cell.is_nan() && !sum.is_nan() {
                    mean = sum / weight;
                }
                *cell = match fold {
                    _ if weight < least / alpha || sum.is_nan() => f64::NAN,
                    "mean" => mean,
                    _ => sum,
                };
            }
        });
        Ok(self.with_cells(self.dtype.or_float64(), &cells))
    }

    /// `cumidxmax`, or unless `greatest`, `cumidxmin`.
    pub(crate) fn record(&self, dim: &str, greatest: bool) -> Result<Self> {
        let axis = self.axis(dim)?;
        let labels = self.positions(axis, true);
        let cells = self.remake_lines(axis, |line: Vec<Number>, _| {
            let mut best = 0;
            let label = |x: usize| {
                let wins = if greatest { line[x] > line[best] } else { line[x] < line[best] };
                if wins || line[best].is_missing() {
                    best = x;
                }
                if line[best].is_missing() { f64::NAN } else { labels[best] }
            };
            (0..line.len()).map(label).collect()
        });
        Ok(self.with_cells(DType::Float64, &cells))
    }
}
