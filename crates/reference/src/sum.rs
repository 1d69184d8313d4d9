//! The running total, with the tree of chunk totals written out as it is defined.

use serde::Deserialize;

use crate::{Array, DType, Error, Result, error::require};

/// What a running total does with missing cells.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Missing {
    /// They add nothing, and the output is missing until the first value.
    #[default]
    Skip,
    /// They add nothing, and stay missing.
    Keep,
    /// They count as zero.
    Zero,
    /// Everything from the first one on is missing.
    Propagate,
}

impl Array {
    /// The running total.
    pub fn cumsum(
        &self,
        dim: &str,
        missing: Missing,
        dtype: Option<DType>,
        reverse: bool,
    ) -> Result<Self> {
        let axis = self.axis(dim)?;
        if !self.dtype.is_float() {
            return self.exact_sum(axis, dtype, reverse);
        }
        let dtype = dtype.unwrap_or(self.dtype);
        require(dtype.is_float(), "a sum of floats gives floats")?;
        let (origin, chunk) = (self.grid_origin[axis], self.chunks[axis]);
        let sum = FloatSum { origin, chunk, missing, reverse };
        Ok(self.with_cells(dtype, &self.map_lines(axis, |line| sum.scan(line))))
    }

    fn exact_sum(&self, axis: usize, asked: Option<DType>, reverse: bool) -> Result<Self> {
        let (dtype, fits) = if self.dtype.is_unsigned() {
            (DType::UInt64, 0..=i128::from(u64::MAX))
        } else {
            (DType::Int64, i128::from(i64::MIN)..=i128::from(i64::MAX))
        };
        require(asked.is_none_or(|asked| asked == dtype), "a sum of integers has one type")?;
        let sums = self.map_lines(axis, |line: &mut [i128]| {
            let mut sum = 0;
            for x in in_scan_order(line.len(), reverse) {
                sum += line[x];
                line[x] = sum;
            }
        });
        match sums.iter().position(|sum| !fits.contains(sum)) {
            Some(place) => Err(Error::Overflow { cell: self.index(place) }),
            None => Ok(self.with_cells(dtype, &sums)),
        }
    }
}

fn in_scan_order(len: usize, reverse: bool) -> impl Iterator<Item = usize> {
    (0..len).map(move |step| if reverse { len - 1 - step } else { step })
}

struct FloatSum {
    origin: u64,
    chunk: u64,
    missing: Missing,
    reverse: bool,
}

impl FloatSum {
    fn scan(&self, line: &mut [f64]) {
        let len = line.len();
        let chunk_of = |x: usize| (self.origin + x as u64) / self.chunk;
        let (first, last) = (chunk_of(0), chunk_of(len - 1));
        let slot = |x: usize| (chunk_of(x) - first) as usize;

        let mut local = vec![0.0; len];
        let mut totals = vec![0.0; slot(len - 1) + 1];
        for x in in_scan_order(len, self.reverse) {
            if self.missing == Missing::Propagate || !line[x].is_nan() {
                totals[slot(x)] += line[x];
            }
            local[x] = totals[slot(x)];
        }

        let tree = Tree { first, totals, reverse: self.reverse };
        let mut carries = Vec::new();
        tree.descend((last + 1).next_power_of_two().ilog2(), 0, 0.0, &mut carries);

        let mut has_seen_value = false;
        for x in in_scan_order(len, self.reverse) {
            has_seen_value |= !line[x].is_nan();
            let is_missing = match self.missing {
                Missing::Skip => !has_seen_value,
                Missing::Keep => line[x].is_nan(),
                Missing::Zero | Missing::Propagate => false,
            };
            line[x] = if is_missing { f64::NAN } else { carries[slot(x)] + local[x] };
        }
    }
}

/// Node `j` of level `l` covers chunks `j * 2^l` up to `(j + 1) * 2^l` of the grid.
struct Tree {
    /// The first chunk with selected cells.
    first: u64,
    /// The totals of that chunk and of those that follow.
    totals: Vec<f64>,
    reverse: bool,
}

impl Tree {
    fn is_empty(&self, level: u32, j: u64) -> bool {
        (j + 1) << level <= self.first || j << level >= self.first + self.totals.len() as u64
    }

    fn total(&self, level: u32, j: u64) -> f64 {
        if self.is_empty(level, j) {
            0.0
        } else if level == 0 {
            self.totals[(j - self.first) as usize]
        } else {
            self.total(level - 1, 2 * j) + self.total(level - 1, 2 * j + 1)
        }
    }

    /// Appends the carry of each selected chunk under a node, from left to right.
    fn descend(&self, level: u32, j: u64, carry: f64, carries: &mut Vec<f64>) {
        if self.is_empty(level, j) {
            return;
        }
        if level == 0 {
            return carries.push(carry);
        }
        let (below, left, right) = (level - 1, 2 * j, 2 * j + 1);
        if self.reverse {
            self.descend(below, left, carry + self.total(below, right), carries);
            self.descend(below, right, carry, carries);
        } else {
            self.descend(below, left, carry, carries);
            self.descend(below, right, carry + self.total(below, left), carries);
        }
    }
}
