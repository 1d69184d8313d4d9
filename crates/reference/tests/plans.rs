//! Answers for arithmetic, reductions and windows, from the docs' examples and from NumPy and xarray.

use std::collections::BTreeSet;

use halocline_reference::{Array, Calendar, Coordinate, Error, Sources, draw};
use serde_json::{Value, json};

const N: f64 = f64::NAN;
const INF: f64 = f64::INFINITY;
const BIG: f64 = (1u64 << 53) as f64;

fn grid(cells: &[f64], shape: &[u64]) -> Array {
    let bytes = cells.iter().flat_map(|cell| cell.to_le_bytes()).collect();
    let (dims, chunks) = (&["time", "x"][..shape.len()], &[2, 2][..shape.len()]);
    Array::from_bytes(dims, "float64", shape, chunks, bytes).unwrap()
}

fn line(cells: &[f64]) -> Array {
    grid(cells, &[cells.len() as u64])
}

fn typed(dtype: &str, cells: &[f64]) -> Array {
    line(cells).apply(&json!([{"op": "astype", "dtype": dtype}])).unwrap()
}

fn dated(mut array: Array, calendar: Calendar, days: &[f64]) -> Array {
    let values = days.iter().map(|day| day * 24.0).collect();
    array.coords.insert("time".into(), Coordinate { values, calendar: Some(calendar) });
    array
}

#[track_caller]
fn check(array: &Array, step: Value, expected: &[f64]) {
    let steps = if step.is_array() { step } else { json!([step]) };
    assert_eq!(line(&array.apply(&steps).unwrap().floats()).bytes, line(expected).bytes);
}

#[test]
fn types_are_numpy_s() {
    let with = |a: &str, op: &str, b: &str| {
        let steps = json!([{"op": "astype", "dtype": b}, {"op": "astype", "dtype": a}, {"op": op, "other": {"step": 0}}]);
        line(&[1.]).apply(&steps).map(|it| it.dtype.name()).ok()
    };
    for (a, op, b, common) in [
        ("int8", "add", "uint8", Some("int16")),
        ("uint32", "add", "int8", Some("int64")),
        ("int64", "add", "uint64", Some("float64")),
        ("uint16", "add", "float32", Some("float32")),
        ("int32", "add", "float32", Some("float64")),
        ("bool", "add", "uint8", Some("uint8")),
        ("int8", "divide", "int8", Some("float64")),
        ("int16", "hypot", "int16", Some("float32")),
        ("bool", "subtract", "bool", None),
        ("int64", "and", "uint64", None),
    ] {
        assert_eq!(with(a, op, b).as_deref(), common, "{a} {op} {b}");
    }
}

#[test]
fn written_numbers_take_the_array_s_type() {
    let small = typed("int8", &[100., -128.]);
    check(&small, json!({"op": "add", "other": 100}), &[-56., -28.]);
    check(&small, json!({"op": "add", "other": 100.0}), &[200., -28.]);
    check(&small, json!({"op": "less", "other": 300}), &[1., 1.]);
    check(&small, json!({"op": "power", "other": 3}), &[64., 0.]);
    check(&small, json!({"op": "abs"}), &[100., -128.]);
    assert!(small.apply(&json!([{"op": "add", "other": 300}])).is_err());
    check(&typed("float32", &[0.1]), json!({"op": "equal", "other": 0.1}), &[1.]);
}

#[test]
fn cells_at_the_ends_of_their_range() {
    let huge = BIG.powi(18);
    check(&line(&[3. * huge, INF]), json!({"op": "hypot", "other": 4. * huge}), &[5. * huge, INF]);
    check(&line(&[N, 1.]), json!({"op": "hypot", "other": "-inf"}), &[INF, INF]);
    check(&line(&[-0., N, 5.]), json!({"op": "clip", "min": 0, "max": 2}), &[-0., N, 2.]);
    check(&line(&[-0.9, 255.9]), json!({"op": "astype", "dtype": "uint8"}), &[0., 255.]);
    for cell in [-1., 256., N] {
        let cast = line(&[cell]).apply(&json!([{"op": "astype", "dtype": "uint8"}]));
        assert_eq!(cast, Err(Error::Unfit));
    }
}

#[test]
fn a_reset_starts_the_sum_and_its_missing_rule_afresh() {
    let sum = |reverse| {
        json!([
            {"op": "isel", "ranges": {}},
            {"op": "isnull"},
            {"op": "recall", "step": 0},
            {"op": "cumsum", "dim": "time", "reset": {"step": 1}, "reverse": reverse},
        ])
    };
    check(&line(&[1., 2., 3., N, 5., 6.]), sum(false), &[1., 3., 6., N, 5., 11.]);
    check(&line(&[1., 2., 3., N, 5., INF]), sum(true), &[6., 5., 3., N, INF, INF]);
}

#[test]
fn groups_follow_the_calendar() {
    let days = [58., 59., 60., 365.];
    for (calendar, sums, to_date) in [
        (Calendar::Standard, &[3., 4., 8.][..], [1., 3., 7., 15.]),
        (Calendar::NoLeap, &[8., 1., 6.], [1., 3., 7., 8.]),
        (Calendar::Days360, &[8., 3., 4.], [1., 3., 7., 8.]),
    ] {
        let array = dated(line(&[1., 2., 4., 8.]), calendar, &days);
        check(&array, json!({"op": "sum", "by": "time.month"}), sums);
        check(&array, json!({"op": "cumsum", "dim": "time", "by": "time.year"}), &to_date);
    }
    let array = dated(line(&[1., 2., 4., 8.]), Calendar::Standard, &days);
    let anomaly = json!([
        {"op": "mean", "by": "time.month"},
        {"op": "open", "source": "sea"},
        {"op": "subtract", "other": {"step": 0}, "by": "time.month"},
    ]);
    let anomaly = array.apply_with(&anomaly, &Sources::from([("sea".into(), array.clone())]));
    assert_eq!(anomaly.unwrap().floats(), [-0.5, 0.5, 0., 0.]);
}

#[test]
fn reductions_add_up_the_tree_and_keep_land_missing() {
    check(&line(&[BIG, 1., 1., 1.]), json!({"op": "sum"}), &[BIG + 2.]);
    let coast = grid(&[N, 1., N, 2.], &[2, 2]);
    check(&coast, json!({"op": "sum", "dims": ["time"]}), &[N, 3.]);
    check(&coast, json!({"op": "sum", "dims": ["time"], "min_count": 0}), &[0., 3.]);
    check(&grid(&[N, 1., 2., 6.], &[2, 2]), json!({"op": "mean"}), &[3.]);
    check(&grid(&[INF, -INF, 2., 6.], &[2, 2]), json!({"op": "sum"}), &[N]);
}

#[test]
fn windows_and_gaps_match_xarray() {
    let rolling = |window, center, least| json!({"op": "rolling", "dim": "time", "fold": "sum", "window": window, "center": center, "min_periods": least});
    check(&line(&[1., 2., N, 8., 16.]), rolling(3, false, 2), &[N, 3., 3., 10., 24.]);
    check(&line(&[1., 2., 4., 8., 16.]), rolling(4, true, 1), &[3., 7., 15., 30., 28.]);
    check(&line(&[BIG, 1., 1., BIG]), rolling(3, false, 3), &[N, N, BIG + 2., BIG + 2.]);
    check(&line(&[1., 2., 3.]), json!({"op": "shift", "dim": "time", "by": -1}), &[2., 3., N]);
    check(&typed("uint8", &[1., 0., 3.]), json!({"op": "diff", "dim": "time"}), &[255., 3.]);

    let gaps = line(&[N, 1., N, N, 4., N, 6., N]);
    let fill = |name: &str, value| json!({"op": "interpolate_na", "dim": "time", name: value});
    check(&gaps, fill("max_gap", 2), &[N, 1., N, N, 4., 5., 6., N]);
    check(&gaps, fill("limit", 1), &[N, 1., 2., N, 4., 5., 6., N]);
}

#[test]
fn second_order_derivatives_of_a_parabola_are_exact() {
    let step =
        json!({"op": "differentiate", "coord": "time", "edge_order": 2, "datetime_unit": "D"});
    for days in [[0., 2., 4., 6.], [0., 3., 4., 7.]] {
        let array = dated(line(&days.map(|day| day * day)), Calendar::NoLeap, &days);
        let slopes = array.apply(&json!([step])).unwrap().floats();
        assert!(slopes.iter().zip(days).all(|(slope, day)| (slope - 2. * day).abs() < 1e-12));
    }
}

#[test]
fn each_edge_rule_gives_its_row() {
    for (edge, before) in [
        ("missing", [N, N]),
        ("zero", [0., 0.]),
        ("nearest", [1., 1.]),
        ("mirror_about_cell", [3., 2.]),
        ("mirror_about_edge", [2., 1.]),
        ("periodic", [2., 3.]),
    ] {
        let step = json!({"op": "stencil", "dims": ["time"], "shape": [5], "weights": [1, 0, 0, 0, 0], "edges": [edge]});
        check(&line(&[1., 2., 3.]), step, &[before[0], before[1], 1.]);
    }
}

#[test]
fn random_plans_use_every_step_and_are_seldom_trivial() {
    let (mut ops, mut trivial) = (BTreeSet::new(), 0);
    for seed in 0..400 {
        let rng = &mut fastrand::Rng::with_seed(seed);
        let cells = Vec::from_iter((0..120).map(|_| if rng.u8(..9) == 0 { N } else { rng.f64() }));
        let source = draw::labelled(rng, grid(&cells, &[20, 6]));
        let sources = draw::companions(rng, &source, "");
        let steps = draw::plan(rng, &source, &sources, 4).steps;
        let output = source.apply_with(&steps, &sources).unwrap();
        trivial += u32::from(output.floats().iter().all(|it| it.is_nan() || *it == 0.));
        ops.extend(steps.as_array().unwrap().iter().map(|step| step["op"].to_string()));
    }
    assert_eq!(ops.len(), 50, "{ops:?}");
    assert!(trivial < 40, "{trivial}");
}
