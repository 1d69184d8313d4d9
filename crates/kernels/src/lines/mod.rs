//! Functions of whole lines, whose cells lie side by side.

mod bins;
mod fit;
mod quantiles;
mod sparse;

use std::{ops::Range, sync::Arc};

use bytemuck::{cast_slice, cast_slice_mut};
use halocline_core::{DType, LineKind, Lines, Pools, Region};

use crate::{float::Float, simd::vectorised};

/// The type, the box and the cells of some whole lines.
type Input<'a> = (DType, &'a Region, &'a [u8]);

/// Applies one function to the lines of any number of tiles.
pub struct LineKernel {
    kind: LineKind,
    /// How many axes a line spans.
    rank: usize,
    /// The cells of a line, and its results.
    len: usize,
    results: usize,
    /// The places in a line of each pool's cells, unless the whole line is the only pool.
    pools: Option<Vec<Vec<u32>>>,
    /// The part of a line that counts, for each place on the axis before the lines', unless all does.
    spans: Option<Arc<[Range<u64>]>>,
    /// The cells in each of the rows that those count.
    row: usize,
    guide: Guide,
}

/// What has been made of one line of the inputs after the first. Many lines of the first may share it.
#[derive(Default)]
struct Guide {
    /// The box that it came from, and its place among that box's lines.
    tile: Region,
    line: Option<usize>,
    runs: Vec<bins::Run>,
    matrix: sparse::Matrix,
    along: Vec<f64>,
}

impl LineKernel {
    /// For lines of `len` cells.
    pub fn new(lines: &Lines, len: usize) -> Self {
        let pools = match &lines.kind {
            LineKind::Quantiles { pools, .. } | LineKind::Fit { pools, .. } => pools.as_ref(),
            _ => None,
        };
        let results = lines.results.iter().product::<u64>() as usize;
        let (pools, rank) = (pools.map(|it| members(it, len)), lines.results.len());
        let (kind, spans, row) = match &lines.kind {
            LineKind::InRuns { spans, width, kind } => {
                (&**kind, Some(spans.clone()), len / *width as usize)
            }
            kind => (kind, None, len),
        };
        Self { kind: kind.clone(), rank, len, results, pools, spans, row, guide: Guide::default() }
    }

    /// About the most working memory that it takes for this many inputs.
    pub fn memory_bytes(&self, inputs: usize) -> u64 {
        let copies =
            inputs + if matches!(self.kind, LineKind::Fit { .. }) { 4 } else { inputs.min(2) };
        let pooled: usize = self.pools.iter().flatten().map(Vec::len).sum();
        ((copies * self.len + 2 * self.results) * size_of::<f64>()
            + pooled * size_of::<(u32, f64)>()) as u64
    }

    /// Fills `output`, which has floats of this type, with the results of each line of the first input.
    ///
    /// The others have one box. Where that has a single cell on an axis, they are the same all along it.
    pub fn run(&mut self, inputs: &[Input], dtype: DType, output: &mut [u8]) {
        let (first, others) = inputs.split_first().expect("there is an input");
        let (mut room, mut rooms) = (Vec::new(), vec![Vec::new(); others.len()]);
        let (mut ranker, mut fitter) = (quantiles::Ranker::default(), fit::Fitter::default());
        let results = &mut vec![0.0; self.results][..];
        for (shared, nth) in line_pairs(first.1, others.first().unwrap_or(first).1, self.rank) {
            self.prepare(others, shared, &mut rooms);
            let (values, pools) = (self.line(first, nth, &mut room), self.pools.as_deref());
            let Guide { runs, matrix, along, .. } = &self.guide;
            results.fill(f64::NAN);
            match &self.kind {
                LineKind::Bins { fold, .. } => bins::totals(*fold, runs, values, results),
                LineKind::IntegerBins { fold, keys } => {
                    bins::exact_totals(*fold, keys, runs, (first.0, values), results);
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
                LineKind::Crossings { levels } => crossings(values, along, levels, results),
                LineKind::Sparse => matrix.times(values, results),
                LineKind::InRuns { .. } => unreachable!("runs are not cut again"),
                LineKind::Run(_) => unreachable!("a program is interpreted"),
            }
            let output = &mut output[nth * self.results * dtype.size()..];
            match dtype {
                DType::Float32 => round::<f32>(results, cast_slice_mut(output)),
                _ => round::<f64>(results, cast_slice_mut(output)),
            }
        }
    }

    /// Makes the guide from one line of the inputs after the first, unless it is made already.
    fn prepare(&mut self, inputs: &[Input], nth: usize, rooms: &mut [Vec<f64>]) {
        let Some(&(_, tile, _)) = inputs.first() else { return };
        if self.guide.line.replace(nth) == Some(nth) && self.guide.tile == *tile {
            return;
        }
        self.guide.tile.0.clone_from(&tile.0);
        let lines = inputs.iter().zip(rooms).map(|(input, room)| self.line(input, nth, room));
        let lines = Vec::from_iter(lines);
        match &self.kind {
            LineKind::Bins { keys, .. } | LineKind::IntegerBins { keys, .. } => {
                bins::find_runs(keys, &lines, &mut self.guide.runs);
            }
            LineKind::Sparse => self.guide.matrix = sparse::Matrix::new(&lines, self.results),
            _ => lines[0].clone_into(&mut self.guide.along),
        }
    }

    /// 64-bit integers keep their bits.
    fn line<'a>(&self, input: &Input<'a>, nth: usize, room: &'a mut Vec<f64>) -> &'a [f64] {
        let run = || input.1.0[input.1.rank() - self.rank - 1].start as usize;
        let rows = self.spans.as_ref().map_or(0..1, |spans| spans[run()].clone());
        let [start, end] = [rows.start, rows.end].map(|it| nth * self.len + it as usize * self.row);
        let cells = start..end;
        if input.0.size() == size_of::<f64>() {
            return &cast_slice(input.2)[cells];
        }
        room.resize(cells.len(), 0.0);
        let narrow: &[f32] = &cast_slice(input.2)[cells];
        vectorised!(|_| for (wide, &narrow) in room.iter_mut().zip(narrow) {
            *wide = narrow.into();
        });
        room
    }
}

/// For each line of `all`, the place of the line of `shared` that goes with it, and its own place.
/// They come in order. A line spans `rank` axes.
pub fn line_pairs(all: &Region, shared: &Region, rank: usize) -> Vec<(usize, usize)> {
    let mut pairs = vec![(0, 0)];
    for axis in 0..all.rank() - rank {
        let [few, len] = [shared, all].map(|it| it.len(axis) as usize);
        assert!(few == 1 || shared.0[axis] == all.0[axis], "the inputs have other lines");
        let within = |(a, b)| (0..len).map(move |x| (a * few + x.min(few - 1), b * len + x));
        pairs = pairs.into_iter().flat_map(within).collect();
    }
    pairs.sort_unstable();
    pairs
}

fn round<F: Float>(results: &[f64], output: &mut [F]) {
    output.iter_mut().zip(results).for_each(|(cell, &it)| *cell = F::round(it).canonical());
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
