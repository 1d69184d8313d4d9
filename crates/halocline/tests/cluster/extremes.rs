//! Plans at the edge of what is allowed, and plans that look alike and are not.

use std::time::Duration;

use halocline::client::committed;
use halocline_core::{DType, ErrorKind};
use halocline_reference::Array;
use serde_json::{Value, json};

use crate::{cases::Cases, jobs::cumsum, lab::Lab};

const ONE_NODE: &str = "--nodes 1 --copies 1";

fn noise(dims: &[&str], dtype: DType, shape: &[u64], chunks: &[u64]) -> Array {
    let mut bytes = vec![0; shape.iter().product::<u64>() as usize * dtype.size()];
    fastrand::Rng::with_seed(1).fill(&mut bytes);
    Array::from_bytes(dims, &dtype.to_string(), shape, chunks, bytes).unwrap()
}

fn time(start: u64, stop: u64) -> Value {
    json!({"op": "isel", "ranges": {"time": {"start": start, "stop": stop}}})
}

#[tokio::test]
async fn the_same_bytes_under_another_type_share_no_checkpoint() {
    let lab = Lab::start(ONE_NODE).await;
    let rolling = json!({"op": "rolling", "dim": "x", "window": 2, "fold": "sum"});
    let array = |dtype| noise(&["time", "x"], dtype, &[1000, 4], &[10, 4]);
    let signed = lab.put("signed", array(DType::Int8)).await;
    lab.compute(&signed, &json!([rolling, cumsum()[0]]), "first").await;
    let unsigned = lab.put("unsigned", array(DType::UInt8)).await;
    lab.compute(&unsigned, &json!([rolling, cumsum()[0], time(999, 1000)]), "second").await;
}

#[tokio::test]
async fn the_same_scans_in_another_order_do_not_disagree() {
    let lab = Lab::start("--nodes 1 --copies 1 --brick-bytes 8KiB").await;
    let sea = lab.put("sea", crate::jobs::sea(1)).await;
    for (first, second, [left, right]) in [("lat", "lon", [1, 3]), ("lon", "lat", [3, 1])] {
        let steps = json!([
            time(0, 128), {"op": "cumsum", "dim": first},
            {"op": "recall", "step": 0}, {"op": "cumsum", "dim": second},
            {"op": "recall", "step": left}, {"op": "subtract", "other": {"step": right}},
        ]);
        assert_eq!(lab.compute(&sea, &steps, first).await.count("disagreements"), 0);
    }
}

#[tokio::test]
async fn a_bad_cell_at_the_start_of_a_long_chunk_fails_the_job() {
    let lab = Lab::start("--nodes 5 --brick-bytes 1KiB").await;
    let mut cells = vec![1.0_f64; 128 * 40];
    cells[0] = f64::NAN;
    let (shape, bytes) = ([cells.len() as u64], cells.iter().flat_map(|it| it.to_le_bytes()));
    let line = Array::from_bytes(&["time"], "float64", &shape, &shape, bytes.collect()).unwrap();
    let line = lab.put("line", line).await;
    let steps = json!([{"op": "astype", "dtype": "int16"}, {"op": "sum"}]);
    let cause = committed(&lab.run(&line.request(&steps, "out")).await).unwrap_err();
    assert_eq!(cause.kind, ErrorKind::Invalid, "{cause}");
}

#[tokio::test]
async fn a_halo_may_be_larger_than_a_message() {
    let lab = Lab::start("--nodes 2 --copies 1 --brick-bytes 16MiB --no-compress").await;
    let bytes = noise(&["time", "y", "x"], DType::UInt8, &[1025, 128, 128], &[1, 128, 128]);
    let bytes = lab.put("bytes", bytes).await;
    let shift = json!({"op": "shift", "dim": "time", "by": 900});
    let steps = json!([{"op": "astype", "dtype": "float64"}, shift, time(1024, 1025)]);
    let output = lab.run(&bytes.request(&steps, "out")).await;
    let same = json!([time(124, 125), {"op": "astype", "dtype": "float64"}]);
    let cells = lab.client.read_all(committed(&output).unwrap()).await.unwrap();
    assert_eq!(bytes.cells.apply(&same).unwrap().difference(&cells), None);
}

#[tokio::test]
async fn the_longest_plan_fits_a_thread_s_stack() {
    let lab = Lab::start(ONE_NODE).await;
    let sea = lab.put("sea", Cases::new(1).sea(DType::Float32, [8, 4, 4], [4, 2, 2])).await;
    let step = json!({"op": "clip", "min": -1000, "max": 1000});
    lab.compute(&sea, &vec![step; 256].into(), "out").await;
}

#[tokio::test]
async fn a_window_that_goes_round_a_short_axis_too_often_is_refused() {
    let (lab, shape) = (Lab::start(ONE_NODE).await, [64, 2, 32, 128]);
    let sea = lab.put("sea", noise(&["time", "z", "y", "x"], DType::UInt8, &shape, &shape)).await;
    let rolling = |window| json!([{"op": "rolling", "dim": "z", "window": window, "fold": "sum", "periodic": true}]);
    lab.compute(&sea, &rolling(5), "out").await;
    let refusal = lab.client.submit(&sea.request(&rolling(2048), "out"), Duration::ZERO).await;
    assert!(refusal.unwrap_err().message.contains("too wide"));
}

#[tokio::test]
async fn a_scan_runs_although_its_carry_is_larger_than_a_message() {
    let lab = Lab::start("--nodes 2 --copies 1 --brick-bytes 32MiB --no-compress").await;
    let (dims, shape) = (["member", "time", "z", "y", "x"], [4, 256, 64, 32, 32]);
    let ensemble = lab.put("ensemble", noise(&dims, DType::UInt8, &shape, &shape)).await;
    assert_eq!(ensemble.info.brick_shape, [2, 256, 64, 32, 32]);
    let steps = json!([{"op": "cumsum", "dim": "member"}, {"op": "isel", "ranges": {"member": 2}}]);
    lab.compute(&ensemble, &steps, "out").await;
    lab.settle().await;
}
