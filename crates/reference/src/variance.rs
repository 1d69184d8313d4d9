//! `rolling_var` and `rolling_std`, each cell from scratch.

use serde::Deserialize;

use crate::{Array, Result, error::require, windows::Rule};

/// The arguments of both steps.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Variance {
    pub windows: Vec<Window>,
    min_periods: Option<i64>,
    #[serde(default)]
    ddof: f64,
}

/// The window along one dimension.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Window {
    pub dim: String,
    window: i64,
    #[serde(default)]
    center: bool,
    #[serde(default)]
    pub periodic: bool,
}

/// Some values: their number, the first, and the sums of their distances from it and of the squares.
#[derive(Clone, Copy, Default)]
struct Run {
    n: f64,
    p: f64,
    s: f64,
    q: f64,
}

impl Run {
    fn of(x: f64) -> Self {
        match x {
            _ if x.is_nan() => Self::default(),
            _ if x.is_infinite() => Self { n: 1.0, p: x, s: f64::NAN, q: f64::NAN },
            _ => Self { n: 1.0, p: x, s: 0.0, q: 0.0 },
        }
    }

    fn join(a: Self, b: Self) -> Self {
        let p = if a.n > 0.0 { a.p } else { b.p };
        let d = if b.n > 0.0 { b.p - p } else { 0.0 };
        let m = b.s + b.n * d;
        Self { n: a.n + b.n, p, s: a.s + m, q: a.q + (b.q + d * (b.s + m)) }
    }

    fn all(runs: impl Iterator<Item = Self>) -> Self {
        runs.fold(Self::default(), Self::join)
    }
}

impl Array {
    pub(crate) fn rolling_variance(&self, variance: &Variance, root: bool) -> Result<Self> {
        let mut windows = Vec::new();
        for window in &variance.windows {
            require(window.window > 0, "a window has no cells")?;
            windows.push((self.axis(&window.dim)?, window));
        }
        windows.sort_by_key(|(axis, _)| *axis);
        require(windows.is_sorted_by(|a, b| a.0 < b.0), "a dim is given twice")?;
        let size: i64 = windows.iter().map(|(_, it)| it.window).product();
        let least = variance.min_periods.unwrap_or(size);
        require(!windows.is_empty() && (1..=size).contains(&least), "the window is wrong")?;

        let cells = self.floats();
        let result = |place: usize| {
            let Run { n, s, q, .. } = self.window_run(&cells, &windows, self.index(place));
            let spread = q - s * (s / n);
            let result = if spread < 0.0 { 0.0 } else { spread } / (n - variance.ddof);
            match root {
                _ if n < least as f64 || n <= variance.ddof => f64::NAN,
                true => result.sqrt(),
                false => result,
            }
        };
        Ok(self.with_cells(self.dtype.or_float64(), &Vec::from_iter((0..cells.len()).map(result))))
    }

    /// The values in the window of the cell at `index`.
    fn window_run(&self, cells: &[f64], windows: &[(usize, &Window)], index: Vec<u64>) -> Run {
        // Each cell of the window in C order, or `None` beyond an edge.
        let (mut taps, mut start) = (vec![Some(index.clone())], 0);
        for &(axis, &Window { window: n, center, periodic, .. }) in windows {
            start = index[axis] as i64 - if center { n / 2 } else { n - 1 };
            let edge = if periodic { Rule::Periodic } else { Rule::Missing };
            let moved = |tap: &Option<Vec<u64>>, x| {
                let mut tap = tap.clone()?;
                tap[axis] = edge.find(x, self.shape[axis] as i64)?;
                Some(tap)
            };
            let line = |tap| Vec::from_iter((start..start + n).map(|x| moved(tap, x)));
            taps = taps.iter().flat_map(line).collect();
        }
        let value =
            |tap: &Option<Vec<u64>>| tap.as_ref().map_or(f64::NAN, |it| cells[self.place(it)]);
        let runs = Vec::from_iter(taps.iter().map(value).map(Run::of));
        let n = windows[windows.len() - 1].1.window;
        if windows.len() > 1 {
            let column = |first| Run::all(runs.iter().copied().skip(first).step_by(n as usize));
            return Run::all((0..n as usize).map(column));
        }
        let (early, late) = runs.split_at((n - start.rem_euclid(n)) as usize);
        let early = early.iter().rev().fold(Run::default(), |rest, &run| Run::join(run, rest));
        Run::join(early, Run::all(late.iter().copied()))
    }
}
