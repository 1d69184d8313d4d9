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
        self.cumsum_from(dim, missing, dtype, reverse, |_| false)
    }

    /// The running total, started afresh at the places in C order that `resets` picks.
    pub(crate) fn cumsum_from(
        &self,
        dim: &str,
        missing: Missing,
        asked: Option<DType>,
        reverse: bool,
        resets: impl Fn(usize) -> bool,
    ) -> Result<Self> {
        let axis = self.axis(dim)?;
        let (len, stride) = (self.shape[axis] as usize, self.stride(axis));
        let resets = |first| Vec::from_iter((0..len).map(|x| resets(first + x * stride)));
        if self.dtype.is_float() {
            let dtype = asked.unwrap_or(self.dtype);
            require(dtype.is_float(), "a sum of floats gives floats")?;
            let (origin, chunk) = (self.grid_origin[axis], self.chunks[axis]);
            let sum = FloatSum { origin, chunk, missing, reverse };
            let sums = self.remake_lines(axis, |line, first| sum.scan(line, &resets(first)));
            return Ok(self.with_cells(dtype, &sums));
        }
        let dtype = self.dtype.of_sums();
        require(asked.is_none_or(|asked| asked == dtype), "a sum of integers has one type")?;
        let sums = self.remake_lines(axis, |mut line: Vec<i128>, first| {
            let (mut sum, resets) = (0, resets(first));
            for x in in_scan_order(len, reverse) {
                sum = if resets[x] { line[x] } else { sum + line[x] };
                line[x] = sum;
            }
            line
        });
        match sums.iter().position(|sum| !dtype.range().contains(sum)) {
            Some(place) => Err(Error::Overflow { cell: self.index(place) }),
            None => Ok(self.with_cells(dtype, &sums)),
        }
    }
}

fn in_scan_order(len: usize, reverse: bool) -> impl Iterator<Item = usize> {
    (0..len).map(move |step| if reverse { len - 1 - step } else { step })
}

/// The sum of a run of cells, from its last reset if it has one.
#[derive(Clone, Copy, Default)]
struct Total {
    has_reset: bool,
    sum: f64,
}

/// What is known of a run of cells. The default is that of none.
pub(crate) trait Run: Copy + Default {
    /// This run, followed by the next.
    fn then(self, next: Self) -> Self;
}

/// For a line that starts at `origin`: the run up to each cell, and the one at the tree's root.
pub(crate) fn up_the_tree<T: Run>(origin: u64, chunk: u64, cells: &[T]) -> (Vec<T>, T) {
    let mut tree = Tree { first: origin / chunk, totals: Vec::new(), reverse: false };
    let (mut locals, mut carries) = (Vec::new(), Vec::new());
    for (x, &cell) in (origin..).zip(cells) {
        let slot = (x / chunk - tree.first) as usize;
        tree.totals.resize(slot + 1, T::default());
        tree.totals[slot] = tree.totals[slot].then(cell);
        locals.push((slot, tree.totals[slot]));
    }
    tree.descend(tree.height(), 0, T::default(), &mut carries);
    let so_far = locals.into_iter().map(|(slot, local)| carries[slot].then(local));
    (so_far.collect(), tree.total(tree.height(), 0))
}

impl Run for Total {
    fn then(self, next: Self) -> Self {
        if next.has_reset { next } else { Self { sum: self.sum + next.sum, ..self } }
    }
}

/// The sum at the root of the tree, for a line that starts at `origin`. NaNs are not left out.
pub(crate) fn tree_sum(origin: u64, chunk: u64, cells: impl Iterator<Item = f64>) -> f64 {
    let mut tree = Tree { first: origin / chunk, totals: Vec::new(), reverse: false };
    for (x, cell) in (origin..).zip(cells) {
        let slot = (x / chunk - tree.first) as usize;
        tree.totals.resize(slot + 1, Total::default());
        tree.totals[slot].sum += cell;
    }
    tree.total(tree.height(), 0).sum
}

struct FloatSum {
    origin: u64,
    chunk: u64,
    missing: Missing,
    reverse: bool,
}

impl FloatSum {
    fn scan(&self, mut line: Vec<f64>, resets: &[bool]) -> Vec<f64> {
        let (len, first) = (line.len(), self.origin / self.chunk);
        let slot = |x: usize| ((self.origin + x as u64) / self.chunk - first) as usize;

        let mut local = vec![Total::default(); len];
        let mut totals = vec![Total::default(); slot(len - 1) + 1];
        for x in in_scan_order(len, self.reverse) {
            if resets[x] {
                totals[slot(x)] = Total { has_reset: true, sum: 0.0 };
            }
            if self.missing == Missing::Propagate || !line[x].is_nan() {
                totals[slot(x)].sum += line[x];
            }
            local[x] = totals[slot(x)];
        }

        let tree = Tree { first, totals, reverse: self.reverse };
        let mut carries = Vec::new();
        tree.descend(tree.height(), 0, Total::default(), &mut carries);

        let mut has_seen_value = false;
        for x in in_scan_order(len, self.reverse) {
            has_seen_value = has_seen_value && !resets[x] || !line[x].is_nan();
            let is_missing = match self.missing {
                Missing::Skip => !has_seen_value,
                Missing::Keep => line[x].is_nan(),
                Missing::Zero | Missing::Propagate => false,
            };
            line[x] = if is_missing { f64::NAN } else { carries[slot(x)].then(local[x]).sum };
        }
        line
    }
}

/// Node `j` of level `l` covers chunks `j * 2^l` up to `(j + 1) * 2^l` of the grid.
struct Tree<T> {
    /// The first chunk with selected cells.
    first: u64,
    /// The totals of that chunk and of those that follow.
    totals: Vec<T>,
    reverse: bool,
}

impl<T: Run> Tree<T> {
    fn height(&self) -> u32 {
        (self.first + self.totals.len() as u64).next_power_of_two().ilog2()
    }

    fn is_empty(&self, level: u32, j: u64) -> bool {
        (j + 1) << level <= self.first || j << level >= self.first + self.totals.len() as u64
    }

    fn total(&self, level: u32, j: u64) -> T {
        if self.is_empty(level, j) {
            return T::default();
        }
        if level == 0 {
            return self.totals[(j - self.first) as usize];
        }
        let (left, right) = (self.total(level - 1, 2 * j), self.total(level - 1, 2 * j + 1));
        if self.reverse { right.then(left) } else { left.then(right) }
    }

    /// Appends the carry of each selected chunk under a node, from left to right.
    fn descend(&self, level: u32, j: u64, carry: T, carries: &mut Vec<T>) {
        if self.is_empty(level, j) {
            return;
        }
        if level == 0 {
            return carries.push(carry);
        }
        let (below, left, right) = (level - 1, 2 * j, 2 * j + 1);
        if self.reverse {
            self.descend(below, left, carry.then(self.total(below, right)), carries);
            self.descend(below, right, carry, carries);
        } else {
            self.descend(below, left, carry, carries);
            self.descend(below, right, carry.then(self.total(below, left)), carries);
        }
    }
}
