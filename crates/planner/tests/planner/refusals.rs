//! A refusal names its cause, or the limit.

use std::cell::Cell;

use halocline_core::{DType, ErrorKind, limits};
use halocline_planner::Source;
use serde_json::{Value, json};

use crate::{array, planned, sea};

fn refuses(sources: &[Source], cases: impl IntoIterator<Item = (Value, &'static str)>) {
    for (steps, cause) in cases {
        let steps = if steps.is_array() { steps } else { json!([steps]) };
        let refusal = planned(sources, &steps).map(drop).expect_err(cause);
        assert!(refusal.kind == ErrorKind::Invalid && refusal.message.contains(cause), "{refusal}");
    }
}

fn values(dim: &str, len: u64, data: Value) -> Value {
    json!({"op": "values", "dims": [dim], "shape": [len], "dtype": "int8", "data": data})
}

/// `sst`, combined with the result of some steps.
fn with(other: &[Value], by: Option<&str>) -> Value {
    let add = json!({"op": "add", "other": {"step": other.len() - 1}, "by": by});
    other.iter().cloned().chain([json!({"op": "open", "source": "sst"}), add]).collect()
}

#[test]
fn wrong_arguments() {
    let smooth = |name: &str, value| json!({"op": "smooth", "dims": ["lat", "lon"], name: value});
    let cut = json!({"op": "isel", "ranges": {"lon": {"start": 1}}});
    let bytes = json!({"op": "astype", "dtype": "uint8"});
    refuses(
        &sea(),
        [
            (json!({"op": "cummax", "dim": "depth"}), "depth"),
            (
                json!({"op": "isel", "ranges": {"lat": {"start": i64::MAX, "stop": i64::MIN}}}),
                "empty",
            ),
            (smooth("periodic", json!(["time"])), "periodic"),
            (json!([cut, smooth("periodic", json!(["lon"]))]), "periodic after a selection"),
            (smooth("center_weight", json!(-1)), "center_weight"),
            (smooth("passes", json!(0)), "passes"),
            (json!({"op": "recall", "step": 0}), "only earlier"),
            (json!({"op": "add", "other": {"step": u64::MAX}}), "only earlier"),
            (json!({"op": "and", "other": true}), "bools or integers"),
            (json!([bytes, {"op": "add", "other": 256}]), "256 does not fit in uint8"),
            (json!([bytes, {"op": "power", "other": -1}]), "exponent"),
            (json!({"op": "mean", "dims": ["lat", "lat"]}), "twice"),
            (json!({"op": "mean", "by": "time.week"}), "dayofyear"),
            (json!({"op": "mean", "by": "lat.month"}), "days since"),
            (json!({"op": "mean", "by": "time.month", "dims": ["lat"]}), "must include"),
            (json!({"op": "cumsum", "dim": "time", "by": "time.month"}), "one run"),
            (json!({"op": "interpolate_na", "dim": "time", "max_gap": 5}), "needs a unit"),
            (json!({"op": "interpolate_na", "dim": "lat", "max_gap": "5D"}), "dates"),
            (
                json!({"op": "interpolate_na", "dim": "time", "max_gap": "1 month"}),
                "not a duration",
            ),
            (values("z", 3, json!([1, 2])), "takes 3 bytes"),
            (values("z", 1, json!([1.5])), "1.5 does not fit"),
            (values("z", 1, json!("?")), "base64"),
            (values("z", 1, json!([1])), "`put`"),
        ],
    );
}

#[test]
fn operands_that_do_not_match() {
    let part = |dim: &str, start, stop| json!({"op": "isel", "ranges": {dim: {"start": start, "stop": stop}}});
    let (p90, by) = (json!({"op": "open", "source": "p90"}), Some("time.dayofyear"));
    let shifted = json!([
        part("lat", 0, 9), {"op": "open", "source": "mmm"}, part("lat", 1, 10),
        {"op": "add", "other": {"step": 0}},
    ]);
    refuses(
        &sea(),
        [
            (with(&[part("lat", 0, 9)], None), r#""lat" has length 720 in one array and 9"#),
            (shifted, r#"differ on "lat": index 0 is 1 in one and 2 in the other"#),
            (with(&[p90, part("dayofyear", 0, 365)], by), "no dayofyear 366"),
            (with(&[values("dayofyear", 1, json!([1]))], by), "with a coordinate"),
        ],
    );
}

#[test]
fn limits_are_named() {
    let rolling = |n: u64| json!({"op": "rolling", "dim": "time", "window": n, "fold": "sum"});
    let smooth = |passes| json!({"op": "smooth", "dims": ["lat", "lon"], "passes": passes});
    let stencil = |side: u64| {
        let (shape, edges) = ([side, side], ["zero", "zero"]);
        json!({"op": "stencil", "dims": ["lat", "lon"], "shape": shape, "weights": [], "edges": edges})
    };
    let half = values("z", 33 << 20, "A".repeat(44 << 20).into());
    refuses(
        &sea(),
        [
            (json!(vec![json!({"op": "abs"}); limits::STEPS + 1]), "at most 4096 steps"),
            (json!(vec![smooth(limits::PASSES); 65]), "1024 operations"),
            (json!({"op": "diff", "dim": "time", "n": 3000}), "1024 operations"),
            (smooth(limits::PASSES + 1), "1 to 1024"),
            (json!([half, half]), "64 MiB; store the largest with `put`"),
            (rolling(u64::MAX), "1 to 16384"),
            (stencil(33), "at most 1024 weights"),
            (stencil(u64::MAX), "at most 1024 weights"),
        ],
    );
    let long = array("long", DType::Float32, &[("time", limits::AXIS_CELLS)]);
    refuses(
        std::slice::from_ref(&long),
        [
            (
                json!({"op": "interpolate_na", "dim": "time"}),
                "at step 0, interpolate_na: this lists",
            ),
            (json!({"op": "differentiate", "coord": "time"}), "limit of 16777216; select"),
        ],
    );
    refuses(&vec![long; limits::SOURCES + 1], [(json!([]), "at most 256")]);
}

#[test]
fn planning_stops_at_the_step_after_its_caller_has_gone() {
    let (steps, asked) = (crate::steps(&vec![json!({"op": "abs"}); 9].into()), Cell::new(0));
    let is_wanted = || asked.replace(asked.get() + 1) < 3;
    assert!(
        halocline_planner::plan_while(
            &crate::sea(),
            &steps,
            &halocline_planner::Setting::with_copies(3),
            &[],
            &is_wanted
        )
        .is_err()
    );
    assert_eq!(asked.get(), 4);
}
