//! Answers that were worked out from the definitions, and faults that other systems have had.

use halocline_reference::{Array, DType, Error};
use serde_json::{Value, json};

const N: f64 = f64::NAN;
const INF: f64 = f64::INFINITY;
/// The first float64 that swallows an added 1.
const BIG: f64 = (1u64 << 53) as f64;

fn grid(cells: &[f64], shape: &[u64], chunks: &[u64]) -> Array {
    let bytes = cells.iter().flat_map(|cell| cell.to_le_bytes()).collect();
    Array::from_bytes(&["t", "x", "y"][..shape.len()], "float64", shape, chunks, bytes).unwrap()
}

fn line(cells: &[f64], chunk: u64) -> Array {
    grid(cells, &[cells.len() as u64], &[chunk])
}

fn singles(cells: &[f32], chunk: u64) -> Array {
    let bytes = cells.iter().flat_map(|cell| cell.to_le_bytes()).collect();
    Array::from_bytes(&["t"], "float32", &[cells.len() as u64], &[chunk], bytes).unwrap()
}

fn integers(dtype: &str, cells: &[i128]) -> Array {
    let size = DType::named(dtype).unwrap().size();
    let bytes = cells.iter().flat_map(|cell| cell.to_le_bytes().into_iter().take(size)).collect();
    Array::from_bytes(&["t", "x"], dtype, &[cells.len() as u64, 1], &[2, 1], bytes).unwrap()
}

fn run(array: &Array, step: Value) -> Array {
    array.apply(&json!([step])).unwrap()
}

#[track_caller]
fn check(array: &Array, step: Value, expected: &[f64]) {
    assert_eq!(line(expected, 1).difference(&run(array, step).bytes), None);
}

fn cumsum() -> Value {
    json!({"op": "cumsum", "dim": "t"})
}

#[test]
fn each_rule_for_missing_cells_gives_its_row() {
    for (missing, sea, land) in [
        ("skip", [N, 2., 2., 5., 6.], [N; 3]),
        ("keep", [N, 2., N, 5., 6.], [N; 3]),
        ("zero", [0., 2., 2., 5., 6.], [0.; 3]),
        ("propagate", [N; 5], [N; 3]),
    ] {
        let step = json!({"op": "cumsum", "dim": "t", "missing": missing});
        for chunk in 1..=6 {
            check(&line(&[N, 2., N, 3., 1.], chunk), step.clone(), &sea);
            check(&line(&[N; 3], chunk), step.clone(), &land);
        }
    }
}

#[test]
fn a_total_of_zero_is_not_missing() {
    check(&line(&[1., -1., N, N], 2), cumsum(), &[1., 0., 0., 0.]);
    let reverse = json!({"op": "cumsum", "dim": "t", "reverse": true});
    check(&line(&[N, 1., -1., N], 2), reverse, &[0., 0., -1., N]);
}

#[test]
fn a_nan_made_by_the_sum_stays_and_has_numpys_bits() {
    let sums = run(&line(&[INF, -INF, 1.], 1), cumsum()).floats();
    let bits: Vec<u64> = sums.into_iter().map(f64::to_bits).collect();
    assert_eq!(bits, [INF.to_bits(), 0x7ff8 << 48, 0x7ff8 << 48]);
    let odd = singles(&[f32::from_bits(0xff80_0123)], 1);
    assert_eq!(odd.apply(&json!([])).unwrap().bytes, [0, 0, 0xc0, 0x7f]);
}

#[test]
fn a_sum_starts_from_positive_zero() {
    check(&line(&[-0., -0.], 1), cumsum(), &[0., 0.]);
}

#[test]
fn float32_is_added_in_float64_and_rounded_once() {
    let (b, array) = (16_777_216., singles(&[16_777_216., 1., 1., 1.], 2));
    assert_eq!(run(&array, cumsum()).floats(), [b, b, b + 2., b + 4.]);
    let wide = json!({"op": "cumsum", "dim": "t", "dtype": "float64"});
    check(&array, wide, &[b, b + 1., b + 2., b + 3.]);
}

#[test]
fn chunk_13_is_bracketed_as_defined() {
    let c: Vec<f64> = (0..14).map(|i| 1.7f64.powi(i * 5 % 11) / 3.).collect();
    let four = |i: usize| (c[i] + c[i + 1]) + (c[i + 2] + c[i + 3]);
    let expected = (((four(0) + four(4)) + four(8)) + c[12]) + c[13];
    assert_eq!(run(&line(&c, 1), cumsum()).floats()[13], expected);
}

#[test]
fn the_tree_is_aligned_at_chunk_zero_of_the_grid() {
    let last =
        |origin| run(&line(&[BIG, 1., 1., 0.], 1).at_origin(&[origin]), cumsum()).floats()[3];
    // The ones survive only where they are siblings.
    assert_eq!([0, 1, 4, (1 << 39) + 1].map(last), [BIG, BIG + 2., BIG, BIG + 2.]);
}

#[test]
fn reverse_uses_the_same_tree() {
    let reverse = json!({"op": "cumsum", "dim": "t", "reverse": true});
    check(&line(&[0., 0., 1., 1., BIG], 1), reverse, &[BIG + 2., BIG + 2., BIG, BIG, BIG]);
}

#[test]
fn a_selection_keeps_the_grid_and_starts_the_scan() {
    let isel = json!({"op": "isel", "ranges": {"t": {"start": -4, "stop": 99}}});
    let sums = line(&[7., BIG, 1., 1., 0.], 2).apply(&json!([isel, cumsum()])).unwrap();
    assert_eq!(sums, line(&[BIG, BIG, BIG + 2., BIG + 2.], 2).at_origin(&[1]));
}

#[test]
fn scans_follow_any_axis() {
    let array = grid(&[1., 2., 3., 4., 5., 6., 7., 8.], &[2, 2, 2], &[1, 1, 1]);
    check(&array, cumsum(), &[1., 2., 3., 4., 6., 8., 10., 12.]);
    check(&array, json!({"op": "cumsum", "dim": "x"}), &[1., 2., 4., 6., 5., 6., 12., 14.]);
    check(&array, json!({"op": "cumsum", "dim": "y"}), &[1., 3., 3., 7., 5., 11., 7., 15.]);
}

#[test]
fn integer_sums_widen() {
    assert_eq!(run(&integers("int8", &[-128, -128]), cumsum()), integers("int64", &[-128, -256]));
    assert_eq!(run(&integers("uint8", &[255, 255]), cumsum()), integers("uint64", &[255, 510]));
    assert_eq!(run(&integers("bool", &[1, 0, 1]), cumsum()), integers("int64", &[1, 1, 2]));
}

#[test]
fn an_integer_sum_fails_only_if_a_prefix_does_not_fit() {
    let (min, max) = (i128::from(i64::MIN), i128::from(i64::MAX));
    let wide_subtree = integers("int64", &[min, 0, max, max]);
    assert_eq!(run(&wide_subtree, cumsum()).integers(), [min, min, -1, max - 1]);
    let overflow = Err(Error::Overflow { cell: vec![1, 0] });
    assert_eq!(integers("int64", &[max, 1, -1]).apply(&json!([cumsum()])), overflow);
    assert_eq!(integers("uint64", &[u64::MAX.into(), 1]).apply(&json!([cumsum()])), overflow);
}

#[test]
fn extremes_skip_missing_cells_and_keep_the_first_zero() {
    let (max, min) = (json!({"op": "cummax", "dim": "t"}), json!({"op": "cummin", "dim": "t"}));
    check(&line(&[N, -INF, N, -0., 0., 3.], 2), max.clone(), &[N, -INF, -INF, -0., -0., 3.]);
    check(&line(&[N, 0., -0., N, -1.], 2), min, &[N, 0., 0., 0., -1.]);
    let large = i128::from(u64::MAX);
    assert_eq!(run(&integers("uint64", &[large - 1, large, 0]), max).integers()[2], large);
}

#[test]
fn fills_cross_empty_chunks_up_to_their_limit() {
    let fill = |op: &str, limit: Option<u64>| json!({"op": op, "dim": "t", "limit": limit});
    check(&line(&[1., N, N, N, N, N], 2), fill("ffill", None), &[1.; 6]);
    check(&line(&[1., N, N, 4.], 1), fill("bfill", None), &[1., 4., 4., 4.]);
    check(&line(&[N, 1., N, N, N, 2., N], 2), fill("ffill", Some(2)), &[N, 1., 1., 1., N, 2., 2.]);
    check(&line(&[N, N, -0., N], 2), fill("bfill", Some(1)), &[N, -0., -0., N]);
    assert_eq!(run(&integers("int16", &[-3, 0]), fill("ffill", None)), integers("int16", &[-3, 0]));
}

#[test]
fn smoothing_leaves_out_missing_neighbours_and_keeps_coasts() {
    let array = grid(&[1., 2., N, 4., 8., 16.], &[2, 3], &[1, 1]);
    let step = json!({"op": "smooth", "dims": ["t", "x"]});
    check(&array, step, &[7. / 3., 11. / 3., N, 13. / 3., 30. / 4., 24. / 2.]);
    let step = json!({"op": "smooth", "dims": ["t", "x"], "periodic": ["x"], "center_weight": 2});
    check(&array, step, &[8. / 4., 13. / 4., N, 33. / 5., 38. / 5., 44. / 4.]);
}

#[test]
fn wrapped_taps_count_separately_on_short_axes() {
    let step = json!({"op": "smooth", "dims": ["t", "x"], "periodic": ["t", "x"]});
    check(&grid(&[5., 10.], &[1, 2], &[1, 1]), step, &[7., 8.]);
}

#[test]
fn taps_are_added_in_the_arrays_own_order() {
    let array = grid(&[N, BIG, N, 1., 0., 1., N, -BIG, N], &[3, 3], &[2, 2]);
    for dims in [["t", "x"], ["x", "t"]] {
        assert_eq!(run(&array, json!({"op": "smooth", "dims": dims})).floats()[4], 0.);
    }
}

#[test]
fn each_pass_rounds_and_integers_become_float64() {
    let smooth = |passes: u32| json!({"op": "smooth", "dims": ["t", "x"], "passes": passes});
    let bytes = [0.1f32, 0.7, 1.9, 3.3, 0.3, 9.1].map(f32::to_le_bytes).concat();
    let array = Array::from_bytes(&["t", "x"], "float32", &[2, 3], &[2, 2], bytes).unwrap();
    assert_eq!(run(&array, smooth(2)), run(&run(&array, smooth(1)), smooth(1)));
    check(&integers("int8", &[1, 2]), smooth(1), &[1.5, 1.5]);
}

#[test]
fn wrong_requests_are_refused() {
    let cut = json!({"op": "isel", "ranges": {"x": {"start": 1}}});
    for steps in [
        json!([{"op": "cumsum", "dim": "depth"}]),
        json!([{"op": "cumsum", "dim": "t", "dtype": "int64"}]),
        json!([{"op": "ffill", "dim": "t", "limit": 0}]),
        json!([{"op": "isel", "ranges": {"t": {"start": 1, "stop": 1}}}]),
        json!([{"op": "isel", "ranges": {"t": {"step": 2}}}]),
        json!([{"op": "smooth", "dims": ["t", "t"]}]),
        json!([{"op": "smooth", "dims": ["t", "x"], "passes": 0}]),
        json!([{"op": "smooth", "dims": ["t", "x"], "center_weight": 0}]),
        json!([cut, {"op": "smooth", "dims": ["t", "x"], "periodic": ["x"]}]),
    ] {
        let outcome = grid(&[0.; 4], &[2, 2], &[1, 1]).apply(&steps);
        assert!(matches!(outcome, Err(Error::Invalid(_))), "{steps}");
    }
}
