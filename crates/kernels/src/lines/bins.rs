//! Totals by bin, where other arrays say which bin each cell is in.

use std::ops::Range;

use halocline_core::{Binning, Closed, DType, Fold};

/// A bin, and the places of some neighbouring cells that are in it.
pub(super) type Run = (u32, Range<u32>);

/// Each run's bin and values. Neighbours are often in one region, whose total then stays in a register.
fn each<'a>(runs: &[Run], values: &'a [f64]) -> impl Iterator<Item = (usize, &'a [f64])> {
    runs.iter().map(|(bin, at)| (*bin as usize, &values[at.start as usize..at.end as usize]))
}

/// `results` gets each bin's total, and then its count.
pub(super) fn totals(fold: Fold, runs: &[Run], values: &[f64], results: &mut [f64]) {
    let (totals, counts) = results.split_at_mut(results.len() / 2);
    counts.fill(0.0);
    totals.fill(if fold == Fold::Sum { 0.0 } else { f64::NAN });
    let (runs, to) = (each(runs, values), (&mut *totals, &mut *counts));
    match fold {
        Fold::Min => add(runs, to, |total, value| if total <= value { total } else { value }),
        Fold::Max => add(runs, to, |total, value| if total >= value { total } else { value }),
        _ => add(runs, to, |total, value| total + value),
    }
    // A later sum would leave out a NaN that infinities have made, so the count carries it on.
    for (_, count) in totals.iter().zip(counts).filter(|it| fold == Fold::Sum && it.0.is_nan()) {
        *count = f64::NEG_INFINITY;
    }
}

fn add<'a>(
    runs: impl Iterator<Item = (usize, &'a [f64])>,
    (totals, counts): (&mut [f64], &mut [f64]),
    join: impl Fn(f64, f64) -> f64,
) {
    for (bin, values) in runs {
        let known = values.iter().filter(|value| !value.is_nan());
        let (total, count) =
            known.fold((totals[bin], 0u32), |(total, count), &it| (join(total, it), count + 1));
        totals[bin] = total;
        counts[bin] += f64::from(count);
    }
}

/// As [`totals`], for values that are the bits of integers. Each total's remainder comes last, in
/// place of its count if there is no room for both.
pub(super) fn exact_totals(
    fold: Fold,
    keys: &[Binning],
    runs: &[Run],
    (dtype, values): (DType, &[f64]),
    results: &mut [f64],
) {
    let bins: usize = keys.iter().map(Binning::count).product();
    let rests = results.len() - bins;
    let mut totals = vec![(0i128, 0u32); bins];
    for (bin, values) in each(runs, values) {
        let (total, count) = &mut totals[bin];
        for bits in values.iter().map(|value| value.to_bits()) {
            let value = if dtype.is_unsigned() { bits.into() } else { i128::from(bits as i64) };
            *total = match fold {
                Fold::Min if *count > 0 => value.min(*total),
                Fold::Max if *count > 0 => value.max(*total),
                _ => *total + value,
            };
            *count += 1;
        }
    }
    for (bin, (total, count)) in totals.into_iter().enumerate() {
        let rest = total.rem_euclid(1 << 40);
        results[bin] = (total - rest) as f64;
        results[bins + bin] = count.into();
        results[rests + bin] = rest as f64;
    }
}

/// Lists the runs of cells whose keys are the same, in order. `lines` has each key.
pub(super) fn find_runs(keys: &[Binning], lines: &[&[f64]], found: &mut Vec<Run>) {
    found.clear();
    // Where each key next changes, and its bin until then.
    let (mut runs, mut start) = (vec![(0, None); keys.len()], 0);
    while start < lines[0].len() {
        let (mut end, mut bin) = (usize::MAX, Some(0));
        for (nth, run) in runs.iter_mut().enumerate() {
            if run.0 == start {
                let (line, key) = (lines[nth], lines[nth][start]);
                *run = (start + 1, find(&keys[nth], key));
                while run.0 < line.len() && line[run.0].to_bits() == key.to_bits() {
                    run.0 += 1;
                }
            }
            end = end.min(run.0);
            bin = bin.zip(run.1).map(|(outer, own)| outer * keys[nth].count() + own);
        }
        if let Some(bin) = bin {
            found.push((bin as u32, start as u32..end as u32));
        }
        start = end;
    }
}

fn find(binning: &Binning, key: f64) -> Option<usize> {
    let (edges, closed) = match binning {
        Binning::Edges(edges, closed) => (edges, closed),
        // Regions and digits are mostly numbered from 0.
        Binning::Labels(labels) if labels.get(key as usize) == Some(&key) => {
            return Some(key as usize);
        }
        Binning::Labels(_) if key.is_nan() => return None,
        Binning::Labels(labels) => {
            let place = labels.partition_point(|&label| label < key);
            return (labels.get(place) == Some(&key)).then_some(place);
        }
    };
    let last = edges.len() - 1;
    let upper = match closed {
        Closed::RightAndLowest if key == edges[0] => 1,
        Closed::LeftAndHighest if key == edges[last] => last,
        Closed::Right | Closed::RightAndLowest => edges.partition_point(|&edge| edge < key),
        Closed::Left | Closed::LeftAndHighest => edges.partition_point(|&edge| edge <= key),
    };
    (1..=last).contains(&upper).then(|| upper - 1)
}
