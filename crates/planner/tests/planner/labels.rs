//! The coordinates and attributes of outputs, and the groups that dates fall in.

use halocline_core::{Action, Coord, CoordValues, DType, Labels};
use serde_json::{Value, json};

use crate::{DAYS, array, coord, counting, planned, sea};

fn labels(steps: Value) -> Option<Labels> {
    planned(&sea(), &steps).unwrap().labels
}

fn outline(labels: &Labels) -> Vec<String> {
    labels.coords.iter().map(|it| format!("{}({})", it.name, it.dims.join(","))).collect()
}

/// A series with this time coordinate.
fn series(name: &str, time: Coord) -> halocline_planner::Source {
    let CoordValues::Numbers(_, bytes) = &time.values else { panic!("times are numbers") };
    let mut source = array(name, DType::Float32, &[("time", bytes.len() as u64 / 8)]);
    source.labels.as_mut().unwrap().0 = Labels { coords: vec![time], ..Labels::default() }.into();
    source
}

#[test]
fn labels_that_do_not_change_are_shared() {
    let year = json!({"op": "sel", "ranges": {"time": "2003", "lat": 5}});
    let resets = json!({"op": "cumsum", "dim": "time", "reset": {"step": 1}, "by": "time.month"});
    assert_eq!(labels(json!([year, {"op": "isnull"}, {"op": "recall", "step": 0}, resets])), None);
    let masked = json!([
        {"op": "open", "source": "mmm"}, {"op": "open", "source": "sst"},
        {"op": "where", "cond": {"step": 0}},
    ]);
    assert_eq!(labels(masked), None);
}

#[test]
fn a_reduction_swaps_its_dimension_for_the_groups() {
    let steps = json!([{"op": "count", "dims": ["lon", "time"], "by": "time.season"}]);
    let calculation = planned(&sea(), &steps).unwrap();
    assert_eq!(calculation.output.shown().dims, ["season", "lat"]);
    let labels = calculation.labels.unwrap();
    assert_eq!(outline(&labels), ["lat(lat)", "season(season)"]);
    let seasons = ["DJF", "JJA", "MAM", "SON"].map(String::from).to_vec();
    assert_eq!(labels.coords[1].values, CoordValues::Text(seasons));
    assert_eq!(json!(labels.attrs), json!({"long_name": "sst"}));
}

#[test]
fn operands_merge_their_labels_as_in_xarray() {
    let with = |other: Value, step: Value| {
        labels(json!([other, {"op": "open", "source": "sst"}, step])).unwrap()
    };
    let mmm = json!({"op": "open", "source": "mmm"});
    let excess = with(mmm, json!({"op": "subtract", "other": {"step": 0}}));
    assert_eq!(json!(excess.attrs), json!({"units": "K"}));
    let p90 = json!({"op": "open", "source": "p90"});
    let hot = with(p90, json!({"op": "greater", "other": {"step": 0}, "by": "time.dayofyear"}));
    assert_eq!(outline(&hot), ["time(time)", "lat(lat)", "lon(lon)", "dayofyear(time)"]);
    assert!(hot.attrs.is_empty());
    let day = |day| json!({"op": "isel", "ranges": {"time": day}});
    let sst = json!({"op": "open", "source": "sst"});
    let change = labels(json!([day(0), sst, day(9), {"op": "subtract", "other": {"step": 0}}]));
    assert_eq!(outline(&change.unwrap()), ["lat(lat)", "lon(lon)"]);
}

#[test]
fn times_are_compared_as_instants() {
    let days = coord("time", counting(9), json!({"units": "days since 2000-01-02"}));
    let add = json!([
        {"op": "open", "source": "b"}, {"op": "open", "source": "a"},
        {"op": "add", "other": {"step": 0}},
    ]);
    let with = |values: Vec<f64>, units: &str| {
        let other = series("b", coord("time", values, json!({"units": units})));
        planned(&[series("a", days.clone()), other], &add).map(drop).map_err(|it| it.message)
    };
    let hours = counting(9).map(|day| 24.0 * day + 24.0).collect();
    assert_eq!(with(hours, "hours since 2000-01-01"), Ok(()));
    let refusal = with(counting(9).collect(), "days since 2000-01-01").unwrap_err();
    assert!(
        refusal.contains(r#""time": index 0 is 2000-01-02 in one and 2000-01-01"#),
        "{refusal}"
    );
}

#[test]
fn groups_follow_the_calendar() {
    let sizes = |calendar: &str, origin: &str, len: u64, part: &str| {
        let attrs = json!({"units": format!("days since {origin}"), "calendar": calendar});
        let source = series("a", coord("time", counting(len).map(|day| day + 0.5), attrs));
        let steps = json!([{"op": "max", "by": format!("time.{part}")}]);
        let calculation = planned(&[source], &steps).unwrap();
        let Action::Reduce(reduce) = &calculation.formulas[0].root().action else { panic!() };
        let groups = reduce.groups.as_ref().unwrap();
        let size = |group| groups.iter().filter(|&&own| u64::from(own) == group).count();
        Vec::from_iter((0..calculation.output.region.len(0)).map(size))
    };
    assert_eq!(sizes("standard", "1900-01-01", 70, "month"), [31, 28, 11]);
    assert_eq!(sizes("julian", "1900-01-01", 70, "month"), [31, 29, 10]);
    assert_eq!(sizes("360_day", "0000-12-01", 70, "month"), [30, 10, 30]);
    assert_eq!(sizes("noleap", "-0001-12-31", 367, "year"), [1, 365, 1]);
    assert_eq!(sizes("julian", "-0001-12-31", 367, "year"), [1, 365, 1]);
    assert_eq!(sizes("standard", "1582-01-01", 356, "year"), [355, 1]);
    assert_eq!(sizes("standard", "2000-01-01", DAYS, "dayofyear")[364..], [10, 3]);
    assert_eq!(sizes("all_leap", "2001-01-01", 366, "day")[28..], [12, 11, 7]);
}

#[test]
fn only_the_labels_that_later_steps_use_are_kept_and_they_are_limited() {
    let table = json!({"op": "assign_attrs", "attrs": {"table": vec![0; 60_000]}});
    let note = |number: usize| json!({"op": "assign_attrs", "attrs": {"note": number}});
    let notes = || [table.clone()].into_iter().chain((1..100).map(note));
    assert_eq!(labels(notes().collect()).unwrap().attrs["note"], 99);

    let recalls = (0..100).map(|step| json!({"op": "recall", "step": step}));
    let refusal = planned(&sea(), &notes().chain(recalls).collect()).unwrap_err();
    assert!(refusal.message.contains("128 MiB of changed"), "{refusal}");
}
