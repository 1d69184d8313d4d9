//! Exact quantiles, by selection among integers that are in the order of the floats.

use halocline_core::QuantileMethod::{self, *};

/// With more quantiles than this, sorting once costs less than selecting each.
const FEW: usize = 4;

/// Working memory.
#[derive(Default)]
pub(super) struct Ranker(Vec<i64>);

impl Ranker {
    pub fn quantiles(
        &mut self,
        values: &[f64],
        pools: Option<&[Vec<u32>]>,
        (q, method): (&[f64], QuantileMethod),
        results: &mut [f64],
    ) {
        for (nth, results) in results.chunks_exact_mut(q.len()).enumerate() {
            let keys = match pools {
                Some(pools) => self.keys(pools[nth].iter().map(|&place| values[place as usize])),
                None => self.keys(values.iter().copied()),
            };
            if keys.is_empty() {
                continue;
            }
            let is_sorted = q.len() > FEW;
            if is_sorted {
                keys.sort_unstable();
            }
            for (result, &q) in results.iter_mut().zip(q) {
                *result = at_rank(keys, rank(method, q, keys.len() as f64), is_sorted);
            }
        }
    }

    /// The keys of the values that are not missing.
    fn keys(&mut self, values: impl ExactSizeIterator<Item = f64>) -> &mut [i64] {
        self.0.resize(self.0.len().max(values.len()), 0);
        let mut count = 0;
        for value in values {
            self.0[count] = flip(value.to_bits() as i64);
            count += usize::from(!value.is_nan());
        }
        &mut self.0[..count]
    }
}

/// From a float's bits to its key, or back.
fn flip(bits: i64) -> i64 {
    bits ^ ((bits >> 63) as u64 >> 1) as i64
}

/// Where a quantile lies among `n` sorted values, counted from 0.
fn rank(method: QuantileMethod, q: f64, n: f64) -> f64 {
    let linear = (n - 1.0) * q;
    let plotted = |a: f64| (n * q + (a + q * (1.0 - a - a)) - 1.0).clamp(0.0, n - 1.0);
    match method {
        Linear => linear,
        Lower => linear.floor(),
        Higher => linear.ceil(),
        Nearest => linear.round_ties_even(),
        Midpoint => (linear.floor() + linear.ceil()) / 2.0,
        Hazen => plotted(0.5),
        Weibull => plotted(0.0),
        MedianUnbiased => plotted(1.0 / 3.0),
    }
}

fn at_rank(keys: &mut [i64], rank: f64, is_sorted: bool) -> f64 {
    let value = |key: i64| f64::from_bits(flip(key) as u64);
    let place = rank as usize;
    if !is_sorted {
        keys.select_nth_unstable(place);
    }
    let (low, part) = (value(keys[place]), rank - place as f64);
    if part == 0.0 {
        return low;
    }
    let above = if is_sorted { &keys[place + 1..][..1] } else { &keys[place + 1..] };
    let high = value(above.iter().copied().fold(i64::MAX, i64::min));
    match high - low {
        step if !step.is_finite() => low * (1.0 - part) + high * part,
        step if part < 0.5 => low + step * part,
        step => high - step * (1.0 - part),
    }
}
