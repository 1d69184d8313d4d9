//! Rolling windows, derivatives and weighted sums, each cell from scratch.

use serde::Deserialize;

use crate::{
    Array, Result,
    coordinate::nanoseconds,
    error::require,
    reduce::{FOLDS, best},
};

/// The arguments of `rolling`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Rolling {
    pub dim: String,
    window: i64,
    fold: String,
    #[serde(default)]
    center: bool,
    min_periods: Option<i64>,
    #[serde(default)]
    pub periodic: bool,
}

/// The arguments of `stencil`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Stencil {
    pub dims: Vec<String>,
    shape: Vec<i64>,
    weights: Vec<f64>,
    pub edges: Vec<Rule>,
    #[serde(default)]
    skipna: bool,
    missing: Option<String>,
}

/// What lies beyond an edge.
#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Rule {
    Missing,
    Zero,
    Nearest,
    MirrorAboutCell,
    MirrorAboutEdge,
    Periodic,
}

impl Rule {
    /// The cell that stands for index `x`, if one does.
    pub fn find(self, mut x: i64, len: i64) -> Option<u64> {
        while !(0..len).contains(&x) {
            x = match self {
                Self::Missing | Self::Zero => return None,
                Self::Nearest => x.clamp(0, len - 1),
                Self::Periodic => x.rem_euclid(len),
                Self::MirrorAboutCell if len == 1 => 0,
                Self::MirrorAboutCell if x < 0 => -x,
                Self::MirrorAboutCell => 2 * (len - 1) - x,
                Self::MirrorAboutEdge if x < 0 => -1 - x,
                Self::MirrorAboutEdge => 2 * len - 1 - x,
            };
        }
        Some(x as u64)
    }
}

impl Array {
    pub(crate) fn rolling(&self, rolling: &Rolling) -> Result<Self> {
        let (axis, n, fold) = (self.axis(&rolling.dim)?, rolling.window, rolling.fold.as_str());
        let least = rolling.min_periods.unwrap_or(n);
        require((1..=n).contains(&least) && FOLDS.contains(&fold), "the window is wrong")?;
        let before = if rolling.center { n / 2 } else { n - 1 };
        let edge = if rolling.periodic { Rule::Periodic } else { Rule::Missing };
        let cells = self.remake_lines(axis, |line: Vec<f64>, _| {
            let len = line.len() as i64;
            let value = |x| edge.find(x, len).map(|x| line[x as usize]).filter(|it| !it.is_nan());
            let window = |start: i64| {
                let (next_block, end) = ((start.div_euclid(n) + 1) * n, start + n);
                let head = (start..next_block).rev().filter_map(value).fold(0.0, |a, b| a + b);
                let tail = (next_block..end).filter_map(value).fold(0.0, |a, b| a + b);
                let count = (start..end).filter_map(value).count() as i64;
                match fold {
                    _ if count < least => f64::NAN,
                    "sum" => head + tail,
                    "mean" => (head + tail) / count as f64,
                    "count" => count as f64,
                    _ => best(fold, (start..end).filter_map(value)).expect("it has a value"),
                }
            };
            (0..len).map(|x| window(x - before)).collect()
        });
        Ok(self.with_cells(self.dtype.or_float64(), &cells))
    }

    pub(crate) fn differentiate(&self, dim: &str, order: u64, unit: Option<&str>) -> Result<Self> {
        let axis = self.axis(dim)?;
        require((1..=2).contains(&order) && self.shape[axis] > order, "too few cells")?;
        let mut x = self.positions(axis, true);
        if self.coords.get(dim).is_some_and(|coordinate| coordinate.calendar.is_some()) {
            let (first, a, b) = (x[0], nanoseconds("h")?, nanoseconds(unit.unwrap_or("s"))?);
            x.iter_mut().for_each(|t| *t = (*t - first) * a / b);
        } else {
            require(unit.is_none(), "only dates have a unit")?;
        }
        let cells = self.remake_lines(axis, |f: Vec<f64>, _| derivatives(&f, &x, order));
        Ok(self.with_cells(self.dtype.or_float64(), &cells))
    }

    /// The one of its `cells` that is at some offsets from a place, given the rules for some axes.
    pub(crate) fn neighbour(
        &self,
        cells: &[f64],
        place: usize,
        (axes, edges): (&[usize], &[Rule]),
        offsets: &[i64],
    ) -> f64 {
        let mut index = self.index(place);
        let mut beyond = None;
        for (&axis, &edge) in axes.iter().zip(edges) {
            match edge.find(index[axis] as i64 + offsets[axis], self.shape[axis] as i64) {
                Some(x) => index[axis] = x,
                None if edge == Rule::Missing => return f64::NAN,
                None => beyond = Some(0.0),
            }
        }
        beyond.unwrap_or(cells[self.place(&index)])
    }

    pub(crate) fn stencil(&self, stencil: &Stencil) -> Result<Self> {
        let Stencil { dims, shape, weights, edges, skipna, missing } = stencil;
        let rule = missing.as_deref().unwrap_or(if *skipna { "rescale" } else { "propagate" });
        let has_one_sign =
            weights.iter().all(|it| *it >= 0.0) || weights.iter().all(|it| *it <= 0.0);
        let is_allowed = match rule {
            "propagate" => !skipna,
            "rescale" => has_one_sign,
            _ => rule == "center" || rule == "zero",
        };
        require(is_allowed, "that rule for missing taps does not apply")?;
        let is_whole = shape.len() == dims.len() && edges.len() == dims.len() && !dims.is_empty();
        require(is_whole && shape.iter().all(|len| len % 2 == 1), "an odd length for each dim")?;
        require(shape.iter().product::<i64>() == weights.len() as i64, "a weight for each tap")?;
        require((1..dims.len()).all(|k| !dims[..k].contains(&dims[k])), "a dim is given twice")?;
        let axes = dims.iter().map(|dim| self.axis(dim)).collect::<Result<Vec<_>>>()?;
        let mut taps = Vec::new();
        for (place, &weight) in (0..).zip(weights).filter(|(_, weight)| **weight != 0.0) {
            let (mut offsets, mut rest) = (vec![0; self.dims.len()], place);
            for (&axis, len) in axes.iter().zip(shape).rev() {
                (offsets[axis], rest) = (rest % len - len / 2, rest / len);
            }
            taps.push((offsets, weight));
        }
        taps.sort_by(|a, b| a.0.cmp(&b.0));

        let cells = self.floats();
        let sum = |place: usize| {
            let (mut sum, mut present, mut total) = (0.0, 0.0, 0.0);
            for (at, weight) in &taps {
                let tap = self.neighbour(&cells, place, (&axes, edges), at);
                total += weight;
                if !tap.is_nan() || rule == "propagate" {
                    sum += weight * tap;
                    present += weight;
                } else if rule == "center" {
                    sum += weight * cells[place];
                }
            }
            match rule {
                "propagate" => sum,
                _ if cells[place].is_nan() => f64::NAN,
                "rescale" if present != total => sum / present * total,
                _ => sum,
            }
        };
        Ok(self.with_cells(self.dtype.or_float64(), &Vec::from_iter((0..cells.len()).map(sum))))
    }
}

/// Of a line whose cells lie at `x`.
pub(crate) fn derivatives(f: &[f64], x: &[f64], order: u64) -> Vec<f64> {
    let steps: Vec<f64> = x.windows(2).map(|pair| pair[1] - pair[0]).collect();
    let is_even = steps.iter().all(|step| *step == steps[0]);
    (0..f.len()).map(|i| derivative(f, &steps, is_even, order, i)).collect()
}

fn derivative(f: &[f64], steps: &[f64], is_even: bool, order: u64, i: usize) -> f64 {
    let (is_first, is_last) = (i == 0, i == f.len() - 1);
    if order == 1 && (is_first || is_last) {
        let at = i.saturating_sub(1);
        return (f[at + 1] - f[at]) / steps[at];
    }
    let at = i.saturating_sub(1).min(f.len() - 3);
    let (p, q) = (steps[at], steps[at + 1]);
    let [a, b, c] = match (is_even, is_first, is_last) {
        (true, true, _) => [-1.5 / p, 2.0 / p, -0.5 / p],
        (true, _, true) => [0.5 / p, -2.0 / p, 1.5 / p],
        (true, ..) => return (f[at + 2] - f[at]) / (2.0 * p),
        (_, true, _) => [-(2.0 * p + q) / (p * (p + q)), (p + q) / (p * q), -p / (q * (p + q))],
        (_, _, true) => [q / (p * (p + q)), -(q + p) / (p * q), (2.0 * q + p) / (q * (p + q))],
        _ => [-q / (p * (p + q)), (q - p) / (p * q), p / (q * (p + q))],
    };
    a * f[at] + b * f[at + 1] + c * f[at + 2]
}
