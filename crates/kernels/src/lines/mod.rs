//! Functions of whole lines, whose cells lie side by side.

mod bins;
mod fit;
mod quantiles;

use bytemuck::{cast_slice, cast_slice_mut};
use halocline_core::{DType, LineKind, Lines, Pools};

use crate::float::Float;

/// Applies one function to the lines of any number of tiles.
pub struct LineKernel {
    kind: LineKind,
    /// The cells of a line, and its results.
    len: usize,
    results: usize,
    /// The places in a line of each pool's cells, unless the whole line is the only pool.
    pools: Option<Vec<Vec<u32>>>,
}

impl LineKernel {
    /// For lines of `len` cells.
    pub fn new(lines: &Lines, len: usize) -> Self {
        let pools = match &lines.kind {
            LineKind::Quantiles { pools, .. } | LineKind::Fit { pools, .. } => pools.as_ref(),
            _ => None,
        };
        let results = lines.results.iter().product::<u64>() as usize;
        Self { kind: lines.kind.clone(), len, results, pools: pools.map(|it| members(it, len)) }
    }

    /// About the most working memory that it takes for this many inputs.
    pub fn memory_bytes(&self, inputs: usize) -> u64 {
        let copies = inputs + if matches!(self.kind, LineKind::Fit { .. }) { 4 } else { 1 };
        let pooled: usize = self.pools.iter().flatten().map(Vec::len).sum();
        (copies * self.len * size_of::<f64>() + pooled * size_of::<(u32, f64)>()) as u64
    }

    /// Fills `output` with the results of each line of the `inputs`.
    pub fn run(&self, inputs: &[(DType, &[u8])], output: &mut [u8]) {
        let output: &mut [f64] = cast_slice_mut(output);
        let mut widened = vec![Vec::new(); inputs.len()];
        let (mut ranker, mut fitter) = (quantiles::Ranker::default(), fit::Fitter::default());
        let pools = self.pools.as_deref();
        for (nth, results) in output.chunks_exact_mut(self.results).enumerate() {
            let lines = inputs.iter().zip(&mut widened);
            let lines: Vec<_> = lines.map(|(&input, room)| self.line(input, nth, room)).collect();
            let values = lines[0];
            results.fill(f64::NAN);
            match &self.kind {
                LineKind::Bins { fold, keys } => bins::totals(*fold, keys, &lines, results),
                LineKind::IntegerBins { fold, keys } => {
                    bins::exact_totals(*fold, keys, (inputs[0].0, &lines), results);
                }
                _ if values.iter().all(|value| value.is_nan()) => {}
                LineKind::Quantiles { q, method, .. } => {
                    ranker.quantiles(values, pools, (q, *method), results);
                }
                LineKind::Extreme { greatest, labels } => {
                    let index = extreme(values, if *greatest { 1.0 } else { -1.0 });
                    results[0] = labels.as_ref().map_or(index as f64, |labels| labels[index]);
                }
                LineKind::Fit { x, .. } => fitter.fit(x, values, pools, results),
                LineKind::Crossings { levels } => crossings(values, lines[1], levels, results),
                LineKind::Sparse => sparse_product(&lines, results),
            }
        }
        output.iter_mut().for_each(|cell| *cell = cell.canonical());
    }

    /// 64-bit integers keep their bits.
    fn line<'a>(&self, input: (DType, &'a [u8]), nth: usize, room: &'a mut Vec<f64>) -> &'a [f64] {
        let cells = nth * self.len..(nth + 1) * self.len;
        if input.0.size() == size_of::<f64>() {
            return &cast_slice(input.1)[cells];
        }
        room.clear();
        room.extend(cast_slice::<_, f32>(input.1)[cells].iter().copied().map(f64::from));
        room
    }
}

fn members(Pools { groups, before, after }: &Pools, len: usize) -> Vec<Vec<u32>> {
    let mut pools = vec![Vec::new(); groups.iter().max().map_or(0, |&last| last as usize + 1)];
    for row in (0..len).step_by(groups.len()) {
        for (x, &group) in groups.iter().enumerate() {
            let window =
                x.saturating_sub(*before as usize)..groups.len().min(x + 1 + *after as usize);
            pools[group as usize].extend(window.map(|x| (row + x) as u32));
        }
    }
    pools
}

/// The place of the first value that is greatest when multiplied by `sign`.
fn extreme(values: &[f64], sign: f64) -> usize {
    let higher = |most: f64, value: f64| if value > most { value } else { most };
    let (rows, rest) = values.as_chunks::<8>();
    let lanes = rows.iter().fold([f64::NEG_INFINITY; 8], |most, row| {
        std::array::from_fn(|lane| higher(most[lane], row[lane] * sign))
    });
    let most = rest.iter().map(|value| value * sign).chain(lanes).fold(f64::NEG_INFINITY, higher);
    values.iter().position(|&value| value == most * sign).expect("the line has a value")
}

fn crossings(values: &[f64], along: &[f64], levels: &[f64], results: &mut [f64]) {
    let is_known = |(x, value): &(f64, f64)| x.is_finite() && !value.is_nan();
    let mut points = along.iter().copied().zip(values.iter().copied()).filter(is_known).peekable();
    let Some(mut last) = points.peek().copied() else { return };
    // The line has no breaks, so the levels that it has reached are one run, which only grows.
    let mut low = levels.partition_point(|&level| level < last.0);
    let mut high = low;
    for (x1, v1) in points {
        let (x0, v0) = std::mem::replace(&mut last, (x1, v1));
        let at = |x: f64| if x == x1 { v1 } else { crate::map::on_line([v0, v1, x0, x1, x]) };
        while let Some(&level) = levels.get(high).filter(|&&level| level <= x1) {
            results[high] = at(level);
            high += 1;
        }
        while low > 0 && levels[low - 1] >= x1 {
            low -= 1;
            results[low] = at(levels[low]);
        }
    }
}

/// `lines` has the values, and then each entry's row, column and weight.
fn sparse_product(lines: &[&[f64]], results: &mut [f64]) {
    let index = |number: f64| (f64::from(number as u32) == number).then_some(number as usize);
    let mut is_begun = vec![false; results.len()];
    for ((&row, &column), &weight) in lines[1].iter().zip(lines[2]).zip(lines[3]) {
        let row = index(row).filter(|&row| row < results.len() && weight != 0.0);
        let Some(row) = row else { continue };
        let value = index(column).and_then(|column| lines[0].get(column)).unwrap_or(&f64::NAN);
        let sum = if std::mem::replace(&mut is_begun[row], true) { results[row] } else { 0.0 };
        results[row] = sum + weight * value;
    }
}
