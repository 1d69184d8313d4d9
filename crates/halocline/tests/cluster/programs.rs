//! Users' programs in jobs: long lines, failures, and reuse.

use halocline::client::committed;
use halocline_core::{DType, ErrorKind};
use halocline_reference::{Calendar, Coordinate};
use serde_json::{Value, json};

use crate::{
    cases::Cases,
    jobs::{SMALL_BRICKS, sea},
    lab::Lab,
};

/// Each line's excess over a second input's, added up along time. It fails at a value of `refused`.
fn excess(name: &str, refused: f64) -> Value {
    let (time, total) = (json!(["get", 0]), json!(["get", 1]));
    let [own, usual] = [0, 1].map(|nth| json!(["load", ["input", nth], time]));
    let line = json!({"name": name, "type": "float64", "dims": [0]});
    json!({
        "dims": ["time"],
        "inputs": [line, line],
        "outputs": [line],
        "variables": ["int64", "float64"],
        "places": [format!("{name}, line 4")],
        "body": [["at", 0], ["for", 0, 0, ["int64", 0], ["size", 0], ["int64", 1], [
            ["if", ["equal", own, ["float64", refused]], [["raise", "it met ", own]], []],
            ["if", ["greater", own, usual], [["set", 1, ["add", total, ["subtract", own, usual]]]], []],
            ["store", ["output", 0], time, total],
        ]]],
    })
}

/// Runs it on the source and its mean over the map.
fn over_the_mean(program: Value) -> Value {
    json!([
        {"op": "isel", "ranges": {}},
        {"op": "mean", "dims": ["lat", "lon"]},
        {"op": "recall", "step": 0},
        {"op": "run", "program": program, "others": [{"step": 1}]},
    ])
}

#[tokio::test]
async fn the_results_of_long_lines_fill_many_tiles_and_a_renamed_program_reuses_them() {
    let lab = Lab::start("--nodes 5").await;
    let source =
        lab.put("a", Cases::new(1).sea(DType::Float32, [70_000, 2, 3], [9000, 2, 3])).await;
    let first = lab.compute(&source, &over_the_mean(excess("f", 1e9)), "b").await;
    let renamed = lab.compute(&source, &over_the_mean(excess("g", 1e9)), "b").await;
    let changed = lab.compute(&source, &over_the_mean(excess("g", 2e9)), "b").await;
    let computed = [first, renamed, changed].map(|it| it.count("chunks_computed"));
    assert!(computed[0] > 0 && computed[1] == 0 && computed[2] > 0, "{computed:?}");
}

#[tokio::test]
async fn the_outputs_of_whole_lines_come_from_one_run_whatever_their_types() {
    let lab = Lab::start(&format!("--nodes 5 {SMALL_BRICKS}")).await;
    let source = lab.put("a", sea(2)).await;
    let (time, first) = (json!(["get", 0]), json!(["load", ["input", 0], ["int64", 0]]));
    let is_known = json!(["isfinite", first]);
    let mut program = json!({
        "dims": ["time"],
        "inputs": [{"type": "float64", "dims": [0]}],
        "outputs": [{"type": "bool"}, {"type": "float32", "dims": [0]}, {"type": "float64"}, {"type": "int64"}],
        "variables": ["int64"],
        "body": [
            ["store", ["output", 0], ["int64", 0], is_known],
            ["for", 0, 0, ["int64", 0], ["size", 0], ["int64", 1], [
                ["store", ["output", 1], time, ["cast", "float32", ["load", ["input", 0], time]]],
            ]],
            ["store", ["output", 2], ["int64", 0], ["negative", first]],
            ["store", ["output", 3], ["int64", 0], ["choose", is_known, ["int64", -7], ["int64", i64::MAX]]],
        ],
    });
    for count in [4, 3] {
        program["outputs"].as_array_mut().unwrap().truncate(count);
        program["body"].as_array_mut().unwrap().truncate(count);
        let mut written = Vec::new();
        for output in 0..count {
            let steps = json!([{"op": "run", "program": program, "output": output}]);
            let result = lab.compute(&source, &steps, &format!("b{output}")).await;
            written.push(result.count("bytes_written"));
        }
        assert!(written[2] * 4 < written[0], "only the first job makes the lines: {written:?}");
    }
}

/// A store that leaks, and the steps since it was last empty. Its third output is what it has lost.
fn leaky_store(dim: &str, output: usize) -> Value {
    let [cell, store, steps] = [0, 1, 2].map(|nth| json!(["load", ["input", nth], ["int64", 0]]));
    let kept = json!([
        "choose",
        ["isnan", cell],
        ["float64", 0],
        ["add", ["multiply", store, ["float64", 0.9]], cell]
    ]);
    let store_to =
        |nth: usize, value: Value| json!(["store", ["output", nth], ["int64", 0], value]);
    let program = json!({
        "inputs": [{"type": "float64"}, {"type": "float64"}, {"type": "int64"}],
        "outputs": [{"type": "float64"}, {"type": "int64"}, {"type": "float32"}],
        "body": [
            store_to(0, kept),
            store_to(1, json!(["choose", ["isnan", cell], ["int64", 0], ["add", steps, ["int64", 1]]])),
            store_to(2, json!(["cast", "float32", ["divide", store, ["float64", 10]]])),
        ],
    });
    let recur = json!({"dim": dim, "states": 2});
    json!({"op": "run", "program": program, "output": output, "others": [{"step": 2}, 5], "recur": recur})
}

#[tokio::test]
async fn a_step_with_states_equals_the_plain_loop_along_any_axis_and_beside_other_exchanges() {
    let lab = Lab::start(&format!("--nodes 5 {SMALL_BRICKS}")).await;
    let source = lab.put("a", Cases::new(3).sea(DType::Float32, [150, 10, 24], [1, 3, 9])).await;
    let crop =
        json!({"op": "isel", "ranges": {"time": {"start": 67, "stop": 130}, "lon": {"start": 19}}});
    let smooth = json!({"op": "smooth", "dims": ["time", "lat"]});
    let same = json!({"op": "isel", "ranges": {}});
    let cases = [
        ("time", 0, &same, &same),
        ("time", 2, &crop, &smooth),
        ("time", 1, &json!({"op": "cumsum", "dim": "time"}), &crop),
        ("lat", 2, &same, &json!({"op": "mean", "dims": ["time"]})),
        ("lon", 0, &smooth, &crop),
    ];
    for (dim, output, before, after) in cases {
        let steps = json!([
            before,
            {"op": "count", "dims": [dim]},
            {"op": "astype", "dtype": "float32"},
            {"op": "recall", "step": 0},
            leaky_store(dim, output),
            after,
        ]);
        lab.compute(&source, &steps, "b").await;
    }
}

#[tokio::test]
async fn a_failure_names_the_place_and_the_labels_and_commits_nothing() {
    let (lab, mut array) = (Lab::start(&format!("--nodes 5 {SMALL_BRICKS}")).await, sea(1));
    let hours = (0..128).map(|day| f64::from(24 * day)).collect();
    let lat = (0..16).map(|row| f64::from(row * row) / 2.0).collect();
    array
        .coords
        .insert("time".into(), Coordinate { values: hours, calendar: Some(Calendar::Standard) });
    array.coords.insert("lat".into(), Coordinate { values: lat, calendar: None });
    array.bytes[8 * (100 * 256 + 5 * 16 + 9)..][..8].copy_from_slice(&777f64.to_le_bytes());
    let source = lab.put("a", array).await;

    let cell = json!(["load", ["input", 0], ["int64", 0]]);
    let endless = json!([{"op": "isel", "ranges": {"time": {"start": 7}, "lon": {"start": 2}}}, {"op": "run", "program": {
        "inputs": [{"type": "float64"}],
        "outputs": [{"type": "bool"}],
        "places": ["spin, line 2"],
        "body": [["at", 0], ["while", 0, ["equal", cell, ["float64", 777]], []]],
    }}, {"op": "sum"}]);
    let spun = "spin, line 2: it has not ended after 4227072 turns of its loops, at time=2000-04-10, lat=12.5, lon[7]";
    let raised = "f, line 4: it met 777.0, at lat=12.5, lon[9]";
    for (steps, message) in [(over_the_mean(excess("f", 777.0)), raised), (endless, spun)] {
        let job = lab.run(&source.request(&steps, "b")).await;
        let error = committed(&job).unwrap_err();
        assert!(error.kind == ErrorKind::Invalid && error.message.contains(message), "{error:?}");
        assert_eq!(lab.current("b").await.unwrap_err().kind, ErrorKind::NotFound);
    }
}
