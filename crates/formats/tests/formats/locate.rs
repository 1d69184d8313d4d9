//! Selection by label.

use std::ops::Range;

use halocline_core::{
    CoordValues, DType, Label, LabelRange, Labels, Lookup, Method, Pick, Result, Schema,
};
use halocline_formats::locate;
use serde_json::{Value, json};

use crate::{assert_refused, coord, numbers, texts};

/// Selects on a coordinate by labels as they were typed. An empty one is an open end.
fn selector(values: CoordValues, attrs: Value) -> impl Fn(&str, &str) -> Result<Range<u64>> {
    let len = match &values {
        CoordValues::Numbers(dtype, bytes) => bytes.len() / dtype.size(),
        CoordValues::Text(names) => names.len(),
    };
    let schema = Schema::new(texts(&["x"]), DType::Bool, &[len as u64], vec![1]).unwrap();
    let labels = Labels { coords: vec![coord("x", &["x"], values, attrs)], ..Labels::default() };
    move |start, stop| {
        let label = |text: &str| (!text.is_empty()).then(|| Label::Text(text.into()));
        let pick = &Pick::Range(LabelRange { start: label(start), stop: label(stop) });
        match locate(&labels, &schema, "x", Lookup { pick, method: None, tolerance: None })? {
            Pick::Range(found) => Ok(found),
            Pick::One(index) => panic!("a range dropped the dimension, at {index}"),
        }
    }
}

fn steps(units: &str, calendar: &str) -> impl Fn(&str, &str) -> Result<Range<u64>> + use<> {
    let values: Vec<i32> = (0..2000).collect();
    selector(numbers(DType::Int32, &values), json!({"units": units, "calendar": calendar}))
}

#[test]
fn numbers_include_both_ends_at_the_precision_of_the_coordinate() {
    let sel = selector(numbers(DType::Float32, &[-0.7f32, -0.1, 0.1, 0.3, 0.7]), json!({}));
    assert_eq!(sel("-0.1", "0.3"), Ok(1..4));
    assert_eq!(sel("0.7", ""), Ok(4..5));
    assert_eq!(sel("-inf", "0.2999999"), Ok(0..3));
    assert_refused(sel("0.4", "0.5"), &["empty", "0.4", "0.5"]);
    assert_refused(sel("nan", ""), &["not a number"]);

    let big = 1i64 << 60;
    let sel = selector(numbers(DType::Int64, &[-2, 1, big, big + 1]), json!({}));
    assert_eq!(sel(&(big + 1).to_string(), ""), Ok(3..4));
    assert_eq!(sel("-1.5", "1.5"), Ok(1..2));
}

#[test]
fn a_descending_coordinate_is_selected_in_its_own_order() {
    let sel = selector(numbers(DType::Float64, &[60.0, 30.0, 0.0, -30.0]), json!({}));
    assert_eq!(sel("45", "0"), Ok(1..3));
    assert_refused(sel("0", "45"), &["descends", "swap the ends"]);
}

#[test]
fn a_coordinate_out_of_order_is_refused() {
    for values in [[0.0, 2.0, 1.0], [0.0, f64::NAN, 1.0]] {
        let sel = selector(numbers(DType::Float64, &values), json!({}));
        assert_refused(sel("0", "1"), &["\"x\"", "not in order"]);
    }
}

#[test]
fn names_mark_the_ends_wherever_they_stand() {
    let sel = selector(CoordValues::Text(texts(&["oslo", "007", "bergen", "tromsø"])), json!({}));
    assert_eq!(sel("007", "bergen"), Ok(1..3));
    assert_refused(sel("bergen", "oslo"), &["swap"]);
    assert_refused(sel("7", ""), &["no label \"7\""]);
    let sorted = selector(CoordValues::Text(texts(&["aa", "bb", "cc"])), json!({}));
    assert_eq!(sorted("b", "c"), Ok(1..2));
}

#[test]
fn partial_dates_cover_their_period_in_every_calendar() {
    for (calendar, february, year) in [
        ("standard", 31..59, 365..730),
        ("proleptic_gregorian", 31..59, 365..730),
        ("julian", 31..60, 366..731),
        ("noleap", 31..59, 365..730),
        ("366_day", 31..60, 366..732),
        ("360_day", 30..60, 360..720),
    ] {
        let sel = steps("days since 1900-01-01", calendar);
        assert_eq!(sel("1900-02", "1900-2"), Ok(february), "{calendar}");
        assert_eq!(sel("1901", "1901"), Ok(year), "{calendar}");
    }
    assert_refused(
        steps("days since 1900-1-1", "360_day")("", "1900-12-31"),
        &["360_day", "no date"],
    );
    assert_refused(steps("days since 1900-1-1", "lunar")("1900", ""), &["\"lunar\""]);
}

#[test]
fn a_refusal_gives_the_coordinates_ends_as_they_are_written() {
    for (units, calendar, ends) in [
        ("days since 1582-10-01", "standard", "(1582-10-01 to 1588-04-01)"),
        ("hours since 1900-02-30 12:00", "360_day", "(1900-02-30T12:00 to 1900-05-23T19:00)"),
        (
            "ms since 2000-12-31 23:59:59",
            "noleap",
            "(2000-12-31T23:59:59 to 2001-01-01T00:00:00.999)",
        ),
        ("days since 0000-01-01", "standard", "(0 days since 0000-01-01 to 1999 days since"),
    ] {
        assert_refused(steps(units, calendar)("2999-01", ""), &[ends]);
    }
}

#[test]
fn the_standard_calendar_skips_ten_days_in_1582() {
    let sel = steps("days since 1582-10-01", "Gregorian");
    assert_eq!(sel("1582-10-04", "1582-10-15"), Ok(3..5));
    assert_refused(sel("1582-10-10", ""), &["no date"]);
    // NCEP's reanalysis gives this number for the start of 1948.
    let units = json!({"units": "hours since 1-1-1 00:00:0.0"});
    let sel = selector(numbers(DType::Float64, &[17_067_066.0, 17_067_072.0]), units);
    assert_eq!(sel("1948-01-01T00:00", "1948-01-01T00:00"), Ok(1..2));
}

#[test]
fn units_are_read_as_real_files_write_them() {
    for units in [
        "hours since 2007-01-01",
        "Hour since 2007-1-1 0:0:0.0",
        "hrs since 2007-01-01T00:00:00Z",
        "hours since 2007-01-01 00:00:00 UTC",
        "hours since 2007-01-01 00:00:00.0 0:00",
        "hours since 2006-12-31 18:00 -6:00",
        "hours since 2007-01-01T05:30:00+0530",
        "h since 20070101",
    ] {
        assert_eq!(steps(units, "standard")("2007-01-02", "20070102"), Ok(24..48), "{units}");
    }
    assert_eq!(steps("months since 1960-01-01", "360_day")("1961", "1961"), Ok(12..24));
}

#[test]
fn times_are_exact_to_the_nanosecond_and_forgive_a_rounded_hour() {
    let noon = 1_167_652_800_000_000_000i64;
    let units = json!({"units": "nanoseconds since 1970-01-01"});
    let sel = selector(numbers(DType::Int64, &[noon - 1, noon, noon + 1]), units);
    assert_eq!(sel("2007-01-01 12", "2007-01-01T12:00:00.000000000"), Ok(1..2));
    let hours: Vec<f64> = (0..24).map(|hour| 100.0 + f64::from(hour) / 24.0).collect();
    let sel = selector(numbers(DType::Float64, &hours), json!({"units": "days since 2007-1-1"}));
    for hour in 0..24 {
        let label = format!("2007-04-11T{hour}:00:00");
        assert_eq!(sel(&label, &label), Ok(hour..hour + 1));
    }
}

#[test]
fn time_that_gives_no_dates_is_selected_by_number() {
    let sel = steps("hour since 0000-01-01 00:00:00", "standard");
    assert_eq!(sel("366", "1096"), Ok(366..1097));
    assert_refused(sel("0001-01", ""), &["0000-01-01", "select by number"]);
}

/// Selects on longitudes that are 10 degrees apart.
fn on_longitudes(
    first: i32,
    count: i32,
    pick: Pick<Label, LabelRange>,
) -> Result<Pick<u64, Range<u64>>> {
    let values = Vec::from_iter((0..count).map(|k| first + 10 * k));
    let lon = coord("x", &["x"], numbers(DType::Int32, &values), json!({"units": "degrees_east"}));
    let schema = Schema::new(texts(&["x"]), DType::Bool, &[count as u64], vec![1]).unwrap();
    let lookup = Lookup { pick: &pick, method: Some(Method::Nearest), tolerance: None };
    locate(&Labels { coords: vec![lon], ..Labels::default() }, &schema, "x", lookup)
}

fn from_to(start: f64, stop: f64) -> Pick<Label, LabelRange> {
    Pick::Range(LabelRange { start: Some(Label::Number(start)), stop: Some(Label::Number(stop)) })
}

#[test]
fn nobody_is_told_to_swap_the_ends_on_a_circle() {
    for first in [-180, 0] {
        let refusal = on_longitudes(first, 36, from_to(160.0, -150.0)).unwrap_err().message;
        assert!(refusal.contains("each side") && !refusal.contains("swap"), "{refusal}");
    }
    assert_refused(on_longitudes(0, 6, from_to(40.0, 20.0)), &["swap the ends"]);
}

#[test]
fn a_longitude_that_is_numbered_otherwise_is_not_passed_over() {
    assert_refused(on_longitudes(0, 36, Pick::One(Label::Number(-150.0))), &["written 210"]);
    assert_refused(on_longitudes(-180, 36, Pick::One(Label::Number(330.0))), &["written -30"]);
    assert_refused(on_longitudes(0, 36, from_to(-30.0, 30.0)), &["leave out", "340"]);
    assert_refused(on_longitudes(-180, 36, from_to(160.0, 210.0)), &["leave out", "-180"]);
    assert_eq!(on_longitudes(0, 36, Pick::One(Label::Number(-2.0))), Ok(Pick::One(0)));
    assert_eq!(on_longitudes(0, 36, from_to(-5.0, 30.0)), Ok(Pick::Range(0..4)));
    assert_eq!(on_longitudes(0, 36, from_to(300.0, 360.0)), Ok(Pick::Range(30..36)));
    assert_eq!(on_longitudes(0, 36, from_to(-400.0, 400.0)), Ok(Pick::Range(0..36)));
    assert_eq!(on_longitudes(0, 6, from_to(-30.0, 30.0)), Ok(Pick::Range(0..4)));
}

#[test]
fn years_before_the_first_are_written_and_read() {
    let sel = steps("days since -0002-01-01", "julian");
    assert_eq!(sel("-0001", "0001"), Ok(365..1096));
    assert_refused(sel("2999", ""), &["(-0002-01-01 to 0004-06-22)"]);
}
