//! Where plans are cut, and how much they read.

use halocline_core::{Action, DType, Region};
use halocline_planner::{Source, describe};
use serde_json::{Value, json};

use crate::{DAYS, array, planned, sea, steps};

/// Each stage's operations, without their arguments.
fn stages(sources: &[Source], json: Value) -> Vec<String> {
    let stages = planned(sources, &json).unwrap().explain(sources, &steps(&json));
    let name = |text: &String| text.split('(').next().unwrap().to_owned();
    let names = |operations: &[String]| Vec::from_iter(operations.iter().map(name)).join(", ");
    stages.iter().map(|stage| names(&stage.operations)).collect()
}

fn smooth(passes: u32) -> Value {
    json!({"op": "smooth", "dims": ["lat", "lon"], "periodic": ["lon"], "passes": passes})
}

fn anomaly_total() -> Value {
    json!([
        {"op": "mean", "by": "time.dayofyear"},
        {"op": "open", "source": "sst", "version": 1},
        {"op": "subtract", "other": {"step": 0}, "by": "time.dayofyear"},
        {"op": "cumsum", "dim": "time"},
    ])
}

#[test]
fn the_usual_calculations_store_only_what_is_looked_up() {
    let (sea, ffill) = (sea(), json!({"op": "ffill", "dim": "time", "limit": 7}));
    assert_eq!(
        stages(&sea, anomaly_total()),
        ["fetch sst@1, mean", "read sst@1, fetch stage 1, subtract, cumsum"]
    );
    let mut in_columns = sea.clone();
    in_columns[0].layout = sea[0].layout.clone().in_columns(&sea[0].schema.region);
    assert_eq!(stages(&in_columns, anomaly_total())[0], "read sst@1, mean");
    let chain = json!([ffill, smooth(3), {"op": "cumsum", "dim": "time"}]);
    assert_eq!(stages(&sea, chain), ["read sst@1, ffill, smooth, cumsum"]);
    let fronts = json!([
        ffill, smooth(3), {"op": "differentiate", "coord": "lon"},
        {"op": "recall", "step": 1}, {"op": "differentiate", "coord": "lat"},
        {"op": "hypot", "other": {"step": 2}},
    ]);
    assert_eq!(
        stages(&sea, fronts),
        ["read sst@1, ffill, smooth, differentiate, differentiate, hypot"]
    );
    let gaps = json!([{"op": "interpolate_na", "dim": "time", "max_gap": "5D"}]);
    assert_eq!(stages(&sea, gaps), ["read sst@1, interpolate_na"]);
    let weeks = json!([
        {"op": "open", "source": "mmm"}, {"op": "add", "other": 1}, {"op": "open", "source": "sst"},
        {"op": "subtract", "other": {"step": 1}},
        {"op": "rolling", "dim": "time", "window": 84, "fold": "sum"},
    ]);
    assert_eq!(stages(&sea, weeks), ["read sst@1, fetch mmm@1, add, subtract, rolling"]);
}

#[test]
fn a_costly_operator_is_stored_only_where_that_saves_more_than_a_stage() {
    let cumsum = json!({"op": "cumsum", "dim": "time"});
    let costly = json!([smooth(16), smooth(16), cumsum, cumsum]);
    let cut = stages(&sea(), costly.clone());
    assert!(cut.len() > 1 && cut.last().unwrap().ends_with(", cumsum, cumsum"), "{cut:?}");
    assert!(!cut.last().unwrap().contains("smooth"), "{cut:?}");
    let small = [array("sst", DType::Float32, &[("time", 90), ("lat", 9), ("lon", 9)])];
    assert_eq!(stages(&small, costly).len(), 1);
    assert_eq!(stages(&small, json!(vec![cumsum; 20])).len(), 3, "a stage has at most 8");
}

#[test]
fn an_interpolation_is_stored_whole_or_not_at_all() {
    let along = |dim| json!({"op": "interpolate_na", "dim": dim});
    let cut = stages(&sea(), json!([along("time"), along("lat"), along("lon")]));
    assert!(cut.len() > 1, "{cut:?}");
    assert_eq!(cut.join(", ").matches("interpolate_na").count(), 3, "{cut:?}");
    let first = json!({"op": "isel", "ranges": {"time": 9}});
    let (sst, less) =
        (json!({"op": "open", "source": "sst"}), json!({"op": "less", "other": {"step": 1}}));
    assert_eq!(
        stages(&sea(), json!([along("time"), first, sst, less])),
        ["read sst@1, interpolate_na", "read sst@1, fetch stage 1, less"]
    );
}

#[test]
fn equal_work_is_done_once_and_unused_work_never() {
    let (sst, peak) =
        (json!({"op": "open", "source": "sst"}), json!({"op": "cummax", "dim": "lat"}));
    let twice = json!([peak, sst, smooth(1), sst, peak, {"op": "add", "other": {"step": 0}}]);
    let formulas = planned(&sea(), &twice).unwrap().formulas;
    let inputs =
        Vec::from_iter(formulas.iter().flat_map(|it| &it.operators).map(|it| &it.inputs[..]));
    assert_eq!(inputs, [&[][..], &[0], &[1, 1]]);
}

#[test]
fn a_small_selection_of_a_huge_array_plans_little_work() {
    let huge = [array("sst", DType::Float32, &[("time", 1 << 24), ("lat", 4096), ("lon", 4096)])];
    let point = json!({"op": "isel", "ranges": {"time": 100, "lat": 100, "lon": 100}});
    let chain = json!([smooth(2), {"op": "cumsum", "dim": "time"}, point]);
    let first = &planned(&huge, &chain).unwrap().formulas[0];
    assert_eq!(first.extent(), Region::from_iter([0..101, 98..103, 98..103]));
    let copy = &planned(&huge, &json!([point])).unwrap().formulas[0];
    assert!(
        matches!(&copy.operators[..], [operator] if matches!(operator.action, Action::Read(_)))
    );
}

#[test]
fn a_sum_that_can_overflow_is_computed_whole() {
    let first = json!([{"op": "cumsum", "dim": "x"}, {"op": "isel", "ranges": {"x": 0}}]);
    for (dtype, cells) in [(DType::Int64, vec![99, 1]), (DType::Int32, vec![1])] {
        let formulas = planned(&[array("n", dtype, &[("x", 99)])], &first).unwrap().formulas;
        assert_eq!(Vec::from_iter(formulas.iter().map(|it| it.root().wanted.cells())), cells);
    }
}

#[test]
fn a_sum_that_can_overflow_is_computed_although_the_answer_is_known() {
    let (sources, sum) =
        ([array("n", DType::Int64, &[("x", 99)])], json!({"op": "cumsum", "dim": "x"}));
    let endings = [
        json!({"op": "isnull"}),
        json!({"op": "power", "other": 0}),
        json!({"op": "less", "other": u64::MAX}),
        json!({"op": "greater", "other": u64::MAX}),
    ];
    let fills = json!([sum, {"op": "open", "source": "n"}, {"op": "fillna", "value": {"step": 0}}]);
    for plan in endings.map(|ending| json!([sum, ending])).into_iter().chain([fills]) {
        let stages = stages(&sources, plan.clone());
        assert!(stages[0].contains("cumsum"), "{stages:?} for {plan}");
    }
}

#[test]
fn an_explanation_counts_the_bytes() {
    let (sea, json, map) = (sea(), anomaly_total(), 720 * 1440 * 4);
    let stages = planned(&sea, &json).unwrap().explain(&sea, &steps(&json));
    let disk =
        Vec::from_iter(stages.iter().map(|it| (it.bytes_read / map, it.bytes_written / map)));
    assert_eq!(disk, [(DAYS, 366), (DAYS + 366, DAYS)]);
    let sent = |json| planned(&sea, &json).unwrap().explain(&sea, &steps(&json))[0].bytes_sent;
    assert_eq!(sent(json!([{"op": "sqrt"}])), 0);
    let bricks = DAYS.div_ceil(sea[0].layout.cuts[0].brick);
    assert_eq!(sent(json!([{"op": "cumsum", "dim": "time"}])), (bricks - 1) * 4 * map);
}

#[test]
fn a_plan_reads_as_one_expression() {
    assert_eq!(
        describe("sst", 1, &steps(&anomaly_total())),
        r#"(sst@1.groupby("time.dayofyear") - sst@1.mean(by="time.dayofyear")).cumsum(dim="time", missing="skip")"#
    );
    let heat = json!([
        {"op": "values", "dims": ["z"], "shape": [2], "dtype": "int8", "data": [5, 9]},
        {"op": "open", "source": "t", "version": 2},
        {"op": "where", "cond": {"step": 0}, "other": false},
        {"op": "divide", "other": 1.0, "reflected": true},
    ]);
    assert_eq!(describe("t", 2, &steps(&heat)), "(1.0 / t@2.where(cond=values(z=2), other=false))");
}

#[test]
fn an_iterated_stencil_repeats_no_earlier_stage() {
    let laplacian = json!({
        "op": "stencil", "dims": ["lat", "lon"], "shape": [3, 3], "missing": "center",
        "weights": [0, 1, 0, 1, -4, 1, 0, 1, 0], "edges": ["nearest", "periodic"],
    });
    let mut plan = vec![json!({"op": "open", "source": "sst", "version": 1})];
    for _ in 0..80 {
        let add = json!({"op": "add", "other": {"step": plan.len() - 1}});
        plan.extend([laplacian.clone(), json!({"op": "multiply", "other": 0.1}), add]);
    }
    assert_eq!(stages(&sea(), plan.clone().into()).len(), 1);

    // These are no layers of a cascade.
    let mean = json!({"op": "rolling", "dim": "lat", "window": 3, "fold": "mean", "center": true});
    plan.iter_mut().filter(|step| **step == laplacian).for_each(|step| *step = mean.clone());
    let stages = stages(&sea(), plan.into());
    assert_eq!(stages.concat().matches("add").count(), 80, "{stages:#?}");
}

#[test]
fn programs_share_a_stage_unless_their_arrays_could_need_too_much_memory_together() {
    let run = |scratch: Value| {
        let cell = json!([{"type": "float32"}]);
        let body =
            json!([["store", ["output", 0], ["int64", 0], ["load", ["input", 0], ["int64", 0]]]]);
        json!({"op": "run", "program": {"inputs": cell, "outputs": cell, "scratch": scratch, "body": body}})
    };
    let (plain, large) = (run(json!([])), run(json!([{"type": "bool"}])));
    assert_eq!(stages(&sea(), json!([plain, large, plain])), ["read sst@1, run, run, run"]);
    assert_eq!(stages(&sea(), json!([large, large])), ["read sst@1, run", "read stage 1, run"]);
}
