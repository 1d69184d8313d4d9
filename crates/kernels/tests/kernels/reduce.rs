//! Reductions, cut at random into subtrees, pieces, tiles and sets of groups.

use std::{ops::Range, sync::Arc};

use fastrand::Rng;
use halocline_core::{DType, Fold, Reduce, ReduceKind, Region};
use halocline_kernels::{Overflow, Reducer, Width};

use crate::cells::{Cells, pick, random_dtype, random_part, random_region};

/// The total of a subtree of chunks, given the values with their chunks.
fn tree(values: &[(u64, f64)], chunks: Range<u64>) -> f64 {
    let middle = chunks.start.midpoint(chunks.end);
    if middle == chunks.start || values.is_empty() {
        return values.iter().fold(0.0, |sum, (_, value)| sum + value);
    }
    let (left, right) = values.split_at(values.partition_point(|&(chunk, _)| chunk < middle));
    tree(left, chunks.start..middle) + tree(right, middle..chunks.end)
}

/// The results as their definition reads, and every cell whose total does not fit.
fn model(reduce: &Reduce, chunk: u64, input: &Cells, results: &Region) -> (Cells, Vec<Vec<u64>>) {
    let (mut output, mut overflows) = (Cells::blank(reduce.output, results), Vec::new());
    let span = input.region.0[reduce.axis].clone();
    let group = |x: u64| reduce.groups.as_ref().map_or(0, |all| all[(x - span.start) as usize]);
    let less = |a, b| match input.dtype.is_float() {
        true => input.float(a) < input.float(b),
        false => input.integer(a) < input.integer(b),
    };
    for (to, result) in results.points().enumerate() {
        let mut point = result.clone();
        let members =
            span.clone().filter(|&x| span.start + u64::from(group(x)) == result[reduce.axis]);
        let locate = |x| {
            point[reduce.axis] = x;
            (x / chunk, input.region.place(&point) as usize)
        };
        let line: Vec<_> =
            members.map(locate).filter(|&(_, at)| !input.float(at).is_nan()).collect();
        let values: Vec<_> = line.iter().map(|&(chunk, at)| (chunk, input.float(at))).collect();
        let (sum, places) = (tree(&values, 0..1 << 20), line.iter().map(|&(_, at)| at));
        match reduce.fold {
            _ if reduce.output.is_float() && (line.len() as u64) < reduce.min_count => {
                output.set_float(to, f64::NAN);
            }
            ReduceKind::Count => output.set_bits(to, line.len() as u64),
            ReduceKind::Mean => output.set_float(to, sum / line.len() as f64),
            ReduceKind::Sum if reduce.output.is_float() => output.set_float(to, sum),
            ReduceKind::Sum => {
                let sum: i128 = places.map(|at| input.integer(at)).sum();
                output.set_bits(to, sum as u64);
                if output.integer(to) != sum {
                    overflows.push(result);
                }
            }
            fold => {
                let wins = |best, at| {
                    if fold == ReduceKind::Max { less(best, at) } else { less(at, best) }
                };
                match places.reduce(|best, at| if wins(best, at) { at } else { best }) {
                    Some(best) => output.set_bits(to, input.bits(best)),
                    None => output.set_float(to, f64::NAN),
                }
            }
        }
    }
    (output, overflows)
}

/// Drives tallies as the engine does.
struct Driver<'a> {
    rng: Rng,
    reducer: &'a Reducer,
    axis: usize,
    chunk: u64,
    groups: Range<u32>,
    input: &'a Cells,
}

impl Driver<'_> {
    /// Totals a subtree, whole or as two halves.
    fn subtree(&mut self, chunks: Range<u64>) -> Option<Vec<u8>> {
        let (region, span) =
            (&self.input.region, chunks.start * self.chunk..chunks.end * self.chunk);
        let cells = region.intersect(&region.with(self.axis, span))?;
        let middle = chunks.start.midpoint(chunks.end);
        if middle == chunks.start {
            let mut seed = None;
            for piece in self.cut(&cells) {
                seed = Some(self.lane(&piece, seed.as_deref()));
            }
            return seed;
        }
        if self.rng.u8(..3) == 0 {
            return Some(self.lane(&cells, None));
        }
        match (self.subtree(chunks.start..middle), self.subtree(middle..chunks.end)) {
            (Some(earlier), Some(later)) => Some(self.reducer.combine(&earlier, &later)),
            (earlier, later) => earlier.or(later),
        }
    }

    fn lane(&mut self, cells: &Region, seed: Option<&[u8]>) -> Vec<u8> {
        let mut tally = self.reducer.lane(cells, self.groups.clone(), seed);
        for tile in self.cut(cells) {
            if self.reducer.has_members(&tile.0[self.axis], &self.groups) || self.rng.bool() {
                tally.feed(&tile, self.input.crop(&tile).bytes());
            }
        }
        tally.finish()
    }

    fn cut(&mut self, cells: &Region) -> Vec<Region> {
        let Range { start, end } = cells.0[self.axis];
        let len = pick(&mut self.rng, &[1, 3, 16, 100, 1000]);
        let part = |at: u64| cells.with(self.axis, at..end.min(at + len));
        (start..end).step_by(len as usize).map(part).collect()
    }
}

/// A reduction of an axis of this length, and its number of groups. Every group has a member.
fn random_reduce(rng: &mut Rng, dtype: DType, axis: usize, len: u32) -> (Reduce, u32) {
    let fold = pick(
        rng,
        &[Fold::Sum, Fold::Sum, Fold::Mean, Fold::Mean, Fold::Min, Fold::Max, Fold::Count],
    );
    let output = match fold {
        Fold::Count => DType::Int64,
        Fold::Min | Fold::Max => dtype,
        _ if dtype.is_float() => pick(rng, &[dtype, DType::Float64]),
        _ if fold == Fold::Mean || rng.u8(..4) == 0 => DType::Float64,
        _ if dtype.is_unsigned() => DType::UInt64,
        _ => DType::Int64,
    };
    let run = pick(rng, &[1, 1, 2, 30]);
    let count = pick(rng, &[1, 1, 2, 12, 90]).min(len.div_ceil(run));
    let mut groups: Vec<u32> = (0..len).map(|x| x / run % count).collect();
    if rng.u8(..3) == 0 {
        rng.shuffle(&mut groups);
    }
    let groups = (count > 1 || rng.bool()).then(|| groups.into());
    (Reduce { fold: fold.into(), output, axis, min_count: pick(rng, &[0, 1, 1, 3]), groups }, count)
}

#[test]
fn any_cutting_gives_the_model_s_results_and_one_total() {
    let mut overflowed = 0;
    for seed in 0..2000 {
        let rng = &mut Rng::with_seed(seed);
        let (rank, dtype) = (rng.usize(1..=4), random_dtype(rng));
        let (region, axis) = (random_region(rng, rank, 8000), rng.usize(..rank));
        let (input, span) = (&Cells::random(rng, dtype, &region), region.0[axis].clone());
        let (reduce, count) = random_reduce(rng, dtype, axis, region.len(axis) as u32);
        let chunk = pick(rng, &[1, 1, 2, 3, 4, 7, 32, 500]);
        let wanted = random_part(rng, &Region::of_shape(&[count.into()])).0[0].clone();
        let groups = wanted.start as u32..wanted.end as u32;
        let results = region.with(axis, span.start + wanted.start..span.start + wanted.end);
        let (expected, overflows) = model(&reduce, chunk, input, &results);

        let reducer = &Reducer::new(&reduce, dtype, chunk, span.start);
        let mut whole = reducer.lane(&region, groups.clone(), None);
        whole.feed(&region, input.bytes());
        let total = whole.finish();
        assert!(total.len().is_multiple_of(8));
        overflowed += usize::from(!overflows.is_empty());
        Width::each(|width| {
            let mut driver =
                Driver { rng: rng.fork(), reducer, axis, chunk, groups: groups.clone(), input };
            let cut = driver.subtree(0..span.end.div_ceil(chunk).next_power_of_two()).unwrap();
            assert!(cut == total, "seed {seed}, {width:?}");
            // A total may lie at any address.
            let (moved, mut output) =
                ([&[0], &cut[..]].concat(), Cells::blank(reduce.output, &results));
            match reducer.conclude(&moved[1..], &results, output.bytes_mut()) {
                Ok(()) => {
                    assert!(overflows.is_empty() && output == expected, "seed {seed}, {width:?}")
                }
                Err(Overflow { cell }) => assert!(overflows.contains(&cell), "seed {seed}"),
            }
        });
    }
    assert!(overflowed > 0);
}

#[test]
fn a_total_has_counts_only_for_gaps_that_its_sums_do_not_show() {
    let (region, groups) =
        (Region::of_shape(&[30, 10_000]), (0..30).map(|x| x % 10).collect::<Arc<_>>());
    let bits_for_each_column = |fold: Fold, cells: &[f32]| {
        let groups = Some(groups.clone());
        let reduce =
            Reduce { fold: fold.into(), output: DType::Float32, axis: 0, min_count: 1, groups };
        let mut tally = Reducer::new(&reduce, DType::Float32, 1, 0).lane(&region, 0..366, None);
        tally.feed(&region, bytemuck::cast_slice(cells));
        // The list of parts takes less than a bit for each column.
        8 * tally.finish().len() / 10_000
    };
    let mut cells: Vec<f32> =
        (0..300_000).map(|at| if at % 10_000 < 300 { f32::NAN } else { 1.0 }).collect();
    assert_eq!(bits_for_each_column(Fold::Mean, &cells), 640);
    cells[500] = f32::NAN;
    assert_eq!(bits_for_each_column(Fold::Mean, &cells), 642);
    assert_eq!(bits_for_each_column(Fold::Sum, &cells), 640);
    assert_eq!(bits_for_each_column(Fold::Max, &cells), 320);
}

#[test]
fn counts_widen_as_totals_are_joined() {
    let reduce = Reduce {
        fold: Fold::Count.into(),
        output: DType::Int64,
        axis: 0,
        min_count: 0,
        groups: None,
    };
    let (reducer, region) =
        (Reducer::new(&reduce, DType::Float32, 3, 0), Region::of_shape(&[3, 2]));
    let mut tally = reducer.lane(&region, 0..1, None);
    tally.feed(&region, bytemuck::bytes_of(&[1.0, 1.0, 1.0, f32::NAN, 1.0, f32::NAN]));
    let (mut total, mut counts) = (tally.finish(), [0i64; 2]);
    for doublings in 1..=38 {
        total = reducer.combine(&total, &total);
        reducer
            .conclude(&total, &region.with(0, 0..1), bytemuck::bytes_of_mut(&mut counts))
            .unwrap();
        assert_eq!(counts, [3 << doublings, 1 << doublings]);
    }
}
