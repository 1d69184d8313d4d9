//! The rounding bounds that `docs/operations.md` states for a float sum, over 20,000 chunks.
//!
//! Cells are whole numbers, so that an `i128` holds each exact sum. Scaling them by a power of two
//! would change no rounding.

use halocline_reference::{Array, DType, Missing};
use proptest::{
    prelude::{Rng, RngExt},
    test_runner::{RngAlgorithm, TestRng},
};

const CHUNKS: u64 = 20_000;
const CHUNK: u64 = 8;
const CELLS: u64 = CHUNKS * CHUNK;

/// The most relative error that `additions` float64 additions in a row can make.
fn gamma(additions: u64) -> f64 {
    let first_order = additions as f64 * f64::EPSILON / 2.0;
    first_order / (1.0 - first_order)
}

/// Values that a float32 holds, of widely mixed sizes.
fn cells(rng: &mut impl Rng, least: i128) -> Vec<i128> {
    (0..CELLS).map(|_| rng.random_range(least..1 << 24) << rng.random_range(0..60)).collect()
}

fn check_bounds(cells: &[i128], origin: u64, reverse: bool) {
    let bytes = cells.iter().flat_map(|&cell| (cell as f32).to_le_bytes()).collect();
    let array = Array::from_bytes(&["t"], "float32", &[CELLS], &[CHUNK], bytes).unwrap();
    let array = array.at_origin(&[origin]);
    let sums = |dtype| array.cumsum("t", Missing::Skip, Some(dtype), reverse).unwrap().floats();
    let (wide, narrow) = (sums(DType::Float64), sums(DType::Float32));
    let levels = (origin + CELLS).div_ceil(CHUNK).next_power_of_two().ilog2();
    let ours = gamma(CHUNK + 2 * u64::from(levels));

    let (mut exact, mut magnitude, mut sequential, mut differences) = (0, 0, 0.0, 0);
    for step in 0..cells.len() {
        let x = if reverse { cells.len() - 1 - step } else { step };
        exact += cells[x];
        magnitude += cells[x].abs();
        sequential += cells[x] as f64;
        let (magnitude, error) = (magnitude as f64, (wide[x] as i128 - exact).abs() as f64);
        assert!(error <= ours * magnitude, "cell {x} is too far from the exact sum");
        let gap = (wide[x] - sequential).abs();
        assert!(
            gap <= (ours + gamma(step as u64)) * magnitude,
            "cell {x} is too far from the loop"
        );
        assert_eq!(narrow[x], f64::from(wide[x] as f32), "cell {x} is rounded once");
        differences += usize::from(gap > 0.0);
    }
    assert!(differences > cells.len() / 2, "the cells must provoke rounding");
}

#[test]
fn a_float_sum_stays_within_its_bounds() {
    let mut rng = TestRng::from_seed(RngAlgorithm::ChaCha, &[7; 32]);
    // Values of one sign let errors pile up, and mixed signs cancel.
    for least in [0, -(1 << 24)] {
        for (origin, reverse) in [(0, false), (0, true), (100_003, false), (100_003, true)] {
            check_bounds(&cells(&mut rng, least), origin, reverse);
        }
    }
}

#[test]
fn appending_changes_no_earlier_bits() {
    let cells = cells(&mut TestRng::from_seed(RngAlgorithm::ChaCha, &[9; 32]), 0);
    let bytes = cells.iter().flat_map(|&cell| (cell as f64).to_le_bytes()).collect();
    let array = Array::from_bytes(&["t"], "float64", &[CELLS], &[CHUNK], bytes).unwrap();
    let sums = |array: &Array| array.cumsum("t", Missing::Skip, None, false).unwrap();
    let whole = sums(&array);
    for len in [1, 8 * 4096, 8 * 4096 + 1, CELLS - 3] {
        let earlier = sums(&array.isel("t", 0..len).unwrap());
        assert_eq!(earlier.difference(&whole.isel("t", 0..len).unwrap().bytes), None);
    }
}
