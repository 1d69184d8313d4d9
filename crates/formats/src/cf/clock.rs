//! Which coordinates say when an array's cells are.

use halocline_core::{Coord, CoordValues, Result};

use super::{
    Date, Position, UnsureDate, counts, counts_time, digits::has_digit_dates, is_time,
    join::time_units, positions, text,
};
use crate::series::gather;

/// Names that mean time even where no attribute says so.
const TIME_NAMES: [&str; 4] = ["time", "times", "date", "year"];

/// How surely a coordinate gives times, from the least.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Sign {
    Unsure,
    Named,
    Declared,
    Dated,
}

fn sign(coord: &Coord) -> Option<Sign> {
    if has_dates(coord) {
        Some(Sign::Dated)
    } else if is_declared_time(coord) || is_time(&coord.attrs) || has_digit_dates(coord) {
        Some(Sign::Declared)
    } else if is_called_time(coord) {
        Some(Sign::Named)
    } else {
        UnsureDate::all(coord).map(|_| Sign::Unsure)
    }
}

/// Whether a coordinate holds times or durations of any kind.
pub fn holds_times(coord: &Coord) -> bool {
    sign(coord).is_some() || counts_time(coord)
}

/// Whether a coordinate's attributes say that it is the cells' own time.
pub fn is_declared_time(coord: &Coord) -> bool {
    let attr = |name| text(&coord.attrs, name);
    attr("standard_name") == Some("time") || attr("axis") == Some("T")
}

/// Whether its attributes or its name say so.
pub fn is_called_time(coord: &Coord) -> bool {
    is_declared_time(coord) || TIME_NAMES.contains(&coord.name.to_lowercase().as_str())
}

/// Whether a coordinate holds dates, as counts from an origin or as text.
pub fn has_dates(coord: &Coord) -> bool {
    match &coord.values {
        CoordValues::Numbers(..) => is_time(&coord.attrs) && time_units(coord).is_ok(),
        CoordValues::Text(texts) => text_dates(texts).is_some(),
    }
}

/// Where each text lies in time, if all are dates or blank, as those of WRF's `Times` are.
pub fn text_dates(texts: &[String]) -> Option<Vec<Option<Position>>> {
    let read = |text: &String| match text.trim() {
        "" => Some(None),
        text => text_date(text).map(Some),
    };
    let dates: Vec<_> = texts.iter().map(read).collect::<Option<_>>()?;
    dates.iter().any(Option::is_some).then_some(dates)
}

/// Where one text lies in time. Its hour may follow its day with no mark between, as in `2020010106`.
pub fn text_date(text: &str) -> Option<Position> {
    let unmarked = || {
        let (day, time) = text.split_at_checked("YYYYMMDD".len())?;
        let is_such = time.len().is_multiple_of(2) && text.bytes().all(|it| it.is_ascii_digit());
        is_such.then(|| Date::parse(&format!("{day}T{time}")))?
    };
    Date::parse(text).or_else(unmarked)?.position()
}

/// As [`positions`], and for dates in text too. Only their order is of use.
pub fn ranks(coord: &Coord, like: &Coord) -> Result<Vec<Position>> {
    let written = match (&coord.values, &like.values) {
        (CoordValues::Text(texts), CoordValues::Text(_)) => text_dates(texts),
        _ => None,
    };
    written.and_then(|dates| dates.into_iter().collect()).map_or_else(|| positions(coord, like), Ok)
}

/// A dimension's own coordinate. In a file that holds one step, it may be a scalar.
pub fn index<'a>(coords: &'a [Coord], dim: &str) -> Option<&'a Coord> {
    coords.iter().find(|coord| coord.name == dim && coord.dims.len() <= 1)
}

/// The surest of the times along a dimension alone. Its own coordinate goes before its equals.
pub fn clocks<'a>(coords: &'a [Coord], dim: &str) -> Vec<&'a Coord> {
    let own = index(coords, dim);
    if let Some(own) = own.filter(|own| counts_time(own)) {
        return vec![own];
    }
    let others = coords.iter().filter(|coord| coord.dims == [dim] && coord.name != dim);
    let mut times = surest_times(own.into_iter().chain(others));
    if times.first().is_some_and(|first| first.name == dim) {
        times.truncate(1);
    } else if own.is_some() || coords.iter().any(|it| may_date(it, dim)) {
        times.retain(|it| sign(it) > Some(Sign::Unsure));
    }
    times
}

/// Whether a coordinate gives a dimension's steps a surer time than an [`UnsureDate`].
pub fn may_date(coord: &Coord, dim: &str) -> bool {
    let is_along = coord.dims.is_empty() || coord.dims.iter().any(|it| it == dim);
    is_along && sign(coord) > Some(Sign::Unsure)
}

/// Those of some coordinates that hold dates, or else those that hold other times.
pub fn surest_times<'a>(coords: impl Iterator<Item = &'a Coord>) -> Vec<&'a Coord> {
    let times = Vec::from_iter(coords.filter_map(|coord| Some((sign(coord)?, coord))));
    let best = times.iter().map(|&(sign, _)| sign).max();
    times.into_iter().filter(|&(sign, _)| Some(sign) == best).map(|(_, coord)| coord).collect()
}

/// The values that are not missing.
pub fn without_gaps(coord: &Coord) -> Result<Coord> {
    let counts = counts(coord)?;
    let there: Vec<_> = (0..counts.len()).filter(|&step| counts[step].is_some()).collect();
    Ok(Coord { values: gather(&coord.values, &there), ..coord.clone() })
}
