//! Totals by bin, where other arrays say which bin each cell is in.

use halocline_core::{Binning, Closed, Fold};

/// `lines` has the values, and then each key. `results` gets each bin's total, and then its count.
pub(super) fn totals(fold: Fold, keys: &[Binning], lines: &[&[f64]], results: &mut [f64]) {
    let (totals, counts) = results.split_at_mut(results.len() / 2);
    counts.fill(0.0);
    totals.fill(if fold == Fold::Sum { 0.0 } else { f64::NAN });
    // Each key's last value and its bin. Neighbours are often in one region.
    let mut latest = vec![(f64::NAN, None); keys.len()];
    for (place, &value) in lines[0].iter().enumerate().filter(|(_, value)| !value.is_nan()) {
        let mut keys = keys.iter().zip(&lines[1..]).zip(&mut latest);
        let bin = keys.try_fold(0, |outer, ((binning, key), latest)| {
            if latest.0 != key[place] {
                *latest = (key[place], find(binning, key[place]));
            }
            Some(outer * binning.count() + latest.1?)
        });
        let Some(bin) = bin else { continue };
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
