//! Totals by bin, where other arrays say which bin each cell is in.

use halocline_core::{Binning, Closed, DType, Fold};

/// `lines` has the values, and then each key. `results` gets each bin's total, and then its count.
pub(super) fn totals(fold: Fold, keys: &[Binning], lines: &[&[f64]], results: &mut [f64]) {
    let (totals, counts) = results.split_at_mut(results.len() / 2);
    counts.fill(0.0);
    totals.fill(if fold == Fold::Sum { 0.0 } else { f64::NAN });
    let mut bin_of = finder(keys, &lines[1..]);
    for (place, &value) in lines[0].iter().enumerate().filter(|(_, value)| !value.is_nan()) {
        let Some(bin) = bin_of(place) else { continue };
        let total = &mut totals[bin];
        *total = match fold {
            Fold::Min if *total <= value => *total,
            Fold::Max if *total >= value => *total,
            Fold::Min | Fold::Max => value,
            _ => *total + value,
        };
        counts[bin] += 1.0;
    }
    // A later sum would leave out a NaN that infinities have made, so the count carries it on.
    for (_, count) in totals.iter().zip(counts).filter(|it| fold == Fold::Sum && it.0.is_nan()) {
        *count = f64::NEG_INFINITY;
    }
}

/// The same for values that are the bits of integers. Each total's remainder comes after the counts.
pub(super) fn exact_totals(
    fold: Fold,
    keys: &[Binning],
    (dtype, lines): (DType, &[&[f64]]),
    results: &mut [f64],
) {
    let (bins, mut bin_of) = (results.len() / 3, finder(keys, &lines[1..]));
    let mut totals = vec![(0i128, 0u32); bins];
    for (place, bits) in lines[0].iter().map(|value| value.to_bits()).enumerate() {
        let Some((total, count)) = bin_of(place).map(|bin| &mut totals[bin]) else { continue };
        let value = if dtype.is_unsigned() { bits.into() } else { i128::from(bits as i64) };
        *total = match fold {
            Fold::Min if *count > 0 => value.min(*total),
            Fold::Max if *count > 0 => value.max(*total),
            _ => *total + value,
        };
        *count += 1;
    }
    for (bin, (total, count)) in totals.into_iter().enumerate() {
        let rest = total.rem_euclid(1 << 40);
        results[bin] = (total - rest) as f64;
        results[bins + bin] = count.into();
        results[2 * bins + bin] = rest as f64;
    }
}

/// Finds the bin of the cell at a place, given a line of each key.
fn finder(keys: &[Binning], lines: &[&[f64]]) -> impl FnMut(usize) -> Option<usize> {
    // Each key's last value and its bin. Neighbours are often in one region.
    let mut latest = vec![(f64::NAN, None); keys.len()];
    #[inline(always)]
    move |place| {
        let mut keys = keys.iter().zip(lines).zip(&mut latest);
        keys.try_fold(0, |outer, ((binning, key), latest)| {
            if latest.0 != key[place] {
                *latest = (key[place], find(binning, key[place]));
            }
            Some(outer * binning.count() + latest.1?)
        })
    }
}

fn find(binning: &Binning, key: f64) -> Option<usize> {
    let (edges, closed) = match binning {
        Binning::Edges(edges, closed) => (edges, closed),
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
