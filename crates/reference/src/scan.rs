//! The scans that involve no rounding, and so are plain loops.

use std::cmp::Ordering;

use crate::{Array, Result, dtype::Cell, error::require};

impl Array {
    /// The greatest value so far.
    pub fn cummax(&self, dim: &str) -> Result<Self> {
        self.extreme(dim, Ordering::Greater)
    }

    /// The least value so far.
    pub fn cummin(&self, dim: &str) -> Result<Self> {
        self.extreme(dim, Ordering::Less)
    }

    /// Gives each missing cell the nearest earlier value that is at most `limit` cells away.
    pub fn ffill(&self, dim: &str, limit: Option<u64>) -> Result<Self> {
        self.fill(dim, limit, |line| fill_forward(line.iter_mut(), limit))
    }

    /// Gives each missing cell the nearest later value that is at most `limit` cells away.
    pub fn bfill(&self, dim: &str, limit: Option<u64>) -> Result<Self> {
        self.fill(dim, limit, |line| fill_forward(line.iter_mut().rev(), limit))
    }

    /// Fills each gap along the straight line between the values at its ends.
    pub(crate) fn interpolate(&self, axis: usize, x: &[f64], max_gap: f64, limit: u64) -> Self {
        if !self.dtype.is_float() {
            return self.clone();
        }
        let cells = self.map_lines(axis, |line: &mut [f64]| {
            let known: Vec<usize> = (0..line.len()).filter(|&i| !line[i].is_nan()).collect();
            for (&a, &b) in known.iter().zip(known.iter().skip(1)) {
                let slope = (line[b] - line[a]) / (x[b] - x[a]);
                for i in (a + 1..b).filter(|i| x[b] - x[a] <= max_gap && (i - a) as u64 <= limit) {
                    line[i] = match line[a].is_infinite() {
                        true => line[a] + line[b],
                        false => slope * (x[i] - x[a]) + line[a],
                    };
                }
            }
        });
        self.with_cells(self.dtype, &cells)
    }

    fn extreme(&self, dim: &str, wins: Ordering) -> Result<Self> {
        let axis = self.axis(dim)?;
        Ok(if self.dtype.is_float() {
            self.with_cells(self.dtype, &self.map_lines::<f64>(axis, |line| keep_best(line, wins)))
        } else {
            self.with_cells(self.dtype, &self.map_lines::<i128>(axis, |line| keep_best(line, wins)))
        })
    }

    fn fill(&self, dim: &str, limit: Option<u64>, fill: impl Fn(&mut [f64])) -> Result<Self> {
        let axis = self.axis(dim)?;
        require(limit != Some(0), "a limit must be 1 or more")?;
        if !self.dtype.is_float() {
            return Ok(self.clone());
        }
        Ok(self.with_cells(self.dtype, &self.map_lines(axis, fill)))
    }
}

fn keep_best<T: Cell>(line: &mut [T], wins: Ordering) {
    let mut best = line[0];
    for cell in line {
        if best.is_missing() || (*cell).partial_cmp(&best) == Some(wins) {
            best = *cell;
        }
        *cell = best;
    }
}

fn fill_forward<'a>(line: impl Iterator<Item = &'a mut f64>, limit: Option<u64>) {
    let (mut value, mut distance) = (f64::NAN, 0);
    for cell in line {
        distance += 1;
        if !cell.is_nan() {
            (value, distance) = (*cell, 0);
        } else if limit.is_none_or(|limit| distance <= limit) {
            *cell = value;
        }
    }
}
