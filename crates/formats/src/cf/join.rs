//! Coordinates of neighbouring files, made into one although their types and time units differ.

use halocline_core::{Coord, CoordValues, DType, Result, ensure, error};

use super::{
    Calendar, NOT_A_TIME, TimeUnits, counts, dates::calendar, is_time, text, without_gaps,
    written::write_date,
};
use crate::numbers::{cast, common_type};

/// The units that times fall back on, when they are not round numbers of the first file's.
const FINER_UNITS: [&str; 6] =
    ["hours", "minutes", "seconds", "milliseconds", "microseconds", "nanoseconds"];
/// Halves, quarters and the like of a unit are exact as floats.
const PARTS_OF_A_UNIT: i128 = 1 << 10;

/// A number's whole part and fraction, which keeps 64-bit integers exact.
pub type Position = (i128, f64);

fn units(coord: &Coord) -> (Option<&str>, Option<&str>) {
    (text(&coord.attrs, "units"), text(&coord.attrs, "calendar"))
}

/// Whether neither needs its times converted to be compared with the other.
pub fn is_alike(coord: &Coord, like: &Coord) -> bool {
    units(coord) == units(like) || !(counts_time(coord) || counts_time(like))
}

/// Whether it holds times or durations, whose units a writer chooses afresh for each file.
pub fn counts_time(coord: &Coord) -> bool {
    is_time(&coord.attrs) || time_units(coord).is_ok()
}

pub(super) fn time_units(coord: &Coord) -> Result<TimeUnits> {
    parse(units(coord).0.unwrap_or_default(), coord)
}

/// Units for a coordinate like this one. A duration is taken as a time since an arbitrary day.
fn parse(name: &str, like: &Coord) -> Result<TimeUnits> {
    let origin =
        if is_time(&like.attrs) || name.trim().is_empty() { "" } else { " since 2000-1-1" };
    TimeUnits::parse(&format!("{name}{origin}"), calendar(like)?)
}

/// A coordinate's own numbers.
fn numbers(coord: &Coord) -> Result<Vec<Position>> {
    let all: Option<_> = counts(coord)?.into_iter().collect();
    all.ok_or_else(|| error!(Invalid, "it has missing values"))
}

/// One of a coordinate's values as a user would write it: a date, or else a number and its units.
pub fn label(coord: &Coord, step: usize) -> Result<String> {
    let value = numbers(coord)?.get(step).copied();
    let (whole, part) = value.ok_or_else(|| error!(Invalid, "it has no step {step}"))?;
    let date = || {
        let units = time_units(coord).ok().filter(|_| is_time(&coord.attrs))?;
        write_date(units.instant(whole, part), calendar(coord).ok()?)
    };
    Ok(date().unwrap_or_else(|| {
        let value = whole as f64 + part;
        let value = match &coord.values {
            _ if part == 0.0 => whole.to_string(),
            CoordValues::Numbers(DType::Float32, _) => (value as f32).to_string(),
            _ => value.to_string(),
        };
        format!("{value} {}", units(coord).0.unwrap_or_default()).trim_end().to_owned()
    }))
}

/// Where a coordinate's values lie, on a scale that it shares with all that can be joined to `like`.
pub fn positions(coord: &Coord, like: &Coord) -> Result<Vec<Position>> {
    if is_alike(coord, like) && time_units(like).is_err() {
        return numbers(coord);
    }
    Ok(instants(coord, like)?.into_iter().map(|instant| (instant, 0.0)).collect())
}

/// A coordinate's times, in nanoseconds of the calendar of `like`.
fn instants(coord: &Coord, like: &Coord) -> Result<Vec<i128>> {
    time_units(like)?;
    ensure!(is_time(&coord.attrs) == is_time(&like.attrs), Invalid, "only one has dates");
    let (own, from, to) = (time_units(coord)?, calendar(coord)?, calendar(like)?);
    let mut instants: Vec<_> =
        numbers(coord)?.into_iter().map(|(whole, part)| own.instant(whole, part)).collect();
    if from != to {
        // These two have had the same dates since the reform.
        let reform = |calendar| {
            matches!(calendar, Calendar::Standard | Calendar::Gregorian)
                .then(|| TimeUnits::parse("days since 1582-10-15", calendar).ok())?
                .map(|units| units.instant(0, 0.0))
        };
        let shift = reform(from).zip(reform(to));
        let shift = shift.filter(|(reform, _)| instants.iter().all(|instant| instant >= reform));
        let name = |coord| units(coord).1.unwrap_or("standard");
        let (from, to) = shift.ok_or_else(|| {
            error!(Invalid, "its calendar is {}, not {}", name(coord), name(like))
        })?;
        instants.iter_mut().for_each(|instant| *instant = instant.saturating_add(to - from));
    }
    Ok(instants)
}

/// The values of several coordinates, one after another, under the first's name and attributes.
/// An error comes with the index of the part that is at fault.
pub fn chain(parts: &[&Coord]) -> Result<Coord, (usize, halocline_core::Error)> {
    let first = parts[0];
    let each = parts.iter().enumerate();
    if !parts.iter().all(|part| is_alike(part, first)) {
        let gapped = |part: &Coord| -> Result<Vec<_>> {
            let mut present = instants(&without_gaps(part)?, first)?.into_iter();
            Ok(counts(part)?.into_iter().map(|it| it.and_then(|_| present.next())).collect())
        };
        let times = each.map(|(i, part)| gapped(part).map_err(|cause| (i, cause)));
        let times = times.collect::<Result<Vec<_>, _>>()?.concat();
        return express(&times, first).map(|it| marked(it, parts)).map_err(|cause| (0, cause));
    }
    let mut values = match &first.values {
        CoordValues::Numbers(dtype, _) => (Some(*dtype), Vec::new()),
        CoordValues::Text(_) => (None, Vec::new()),
    };
    for (i, part) in each {
        match (&mut values, &part.values) {
            ((None, names), CoordValues::Text(more)) => names.extend_from_slice(more),
            ((Some(dtype), _), CoordValues::Numbers(own, _)) => {
                *dtype = common_type(*dtype, *own).map_err(|cause| (i, cause))?;
            }
            _ => return Err((i, error!(Invalid, "it is text in one file and not in another"))),
        }
    }
    let values = match values {
        (None, names) => CoordValues::Text(names),
        (Some(dtype), _) => widened(parts, dtype)?,
    };
    Ok(marked(Coord { values, ..first.clone() }, parts))
}

/// The numbers of all parts in their common type, or in a 64-bit integer if that would round some.
fn widened(parts: &[&Coord], common: DType) -> Result<CoordValues, (usize, halocline_core::Error)> {
    let is_time = counts_time(parts[0]);
    let convert = |part: &Coord, dtype: DType| -> Option<Vec<u8>> {
        let CoordValues::Numbers(own, bytes) = &part.values else { return None };
        if *own == dtype || dtype == common && (own.size() < 8 || own.is_float()) {
            return Some(cast(bytes.to_vec(), *own, dtype));
        }
        let cell = |count: Option<Position>| match (dtype, count) {
            (DType::Float64, None) => Some(f64::NAN.to_le_bytes()),
            (DType::Int64, None) if is_time => Some(NOT_A_TIME.to_le_bytes()),
            (DType::Float64, Some((n, 0.0))) => {
                (n as f64 as i128 == n).then(|| (n as f64).to_le_bytes())
            }
            (DType::Int64, Some((n, 0.0))) => Some(i64::try_from(n).ok()?.to_le_bytes()),
            (DType::UInt64, Some((n, 0.0))) => Some(u64::try_from(n).ok()?.to_le_bytes()),
            _ => None,
        };
        Some(counts(part).ok()?.into_iter().map(cell).collect::<Option<Vec<_>>>()?.into_flattened())
    };
    let join = |dtype| {
        let bytes = parts.iter().map(|part| convert(part, dtype)).collect::<Option<Vec<_>>>()?;
        Some(CoordValues::Numbers(dtype, bytes.concat().into()))
    };
    let refusal = || error!(Invalid, "no one type holds its values and the others' exactly");
    [common, DType::Int64, DType::UInt64]
        .into_iter()
        .find_map(join)
        .ok_or_else(|| (parts.len() - 1, refusal()))
}

/// Keeps xarray's mark of a duration's resolution true for all its parts, since xarray rounds to it.
fn marked(mut joined: Coord, parts: &[&Coord]) -> Coord {
    let mark = |coord: &Coord| text(&coord.attrs, "dtype").map(str::to_owned);
    let own = mark(&joined).filter(|mark| mark.starts_with("timedelta64"));
    if own.is_some() && parts.iter().any(|part| mark(part) != own) {
        let finest = ["ns", "us", "ms"].map(|unit| format!("timedelta64[{unit}]")).into_iter();
        let is_needed =
            |it: &String| parts.iter().any(|part| mark(part).is_none_or(|own| own == *it));
        joined.attrs.extend(finest.filter(is_needed).take(1).map(|it| ("dtype".into(), it.into())));
    }
    joined
}

/// Instants as a coordinate: in the units of `like` if they are exact there, or else in finer ones.
pub(super) fn express(instants: &[Option<i128>], like: &Coord) -> Result<Coord> {
    let given = units(like).0.unwrap_or_default();
    let since = given.to_ascii_lowercase().find(" since ").map_or("", |at| &given[at..]);
    let finer = FINER_UNITS.map(|unit| (format!("{unit}{since}"), 1));
    // An int64 holds the nanoseconds of only 292 years.
    let nearer = is_time(&like.attrs).then(|| ("nanoseconds since 1970-01-01".to_owned(), 1));
    for (name, parts) in
        [(given.to_owned(), PARTS_OF_A_UNIT)].into_iter().chain(finer).chain(nearer)
    {
        let units = parse(&name, like)?;
        let (origin, step) = (units.instant(0, 0.0), units.instant(1, 0.0) - units.instant(0, 0.0));
        let count = |instant: &Option<i128>| {
            let Some(instant) = instant else { return Some(None) };
            let scaled = instant.checked_sub(origin)?.checked_mul(parts)?;
            (scaled % step == 0).then_some(Some(scaled / step))
        };
        let Some(counts) = instants.iter().map(count).collect::<Option<Vec<_>>>() else { continue };
        let whole = |count: &Option<i128>| {
            count.map_or(Some(NOT_A_TIME), |count| {
                i64::try_from(count / parts).ok().filter(|_| count % parts == 0)
            })
        };
        let float = |count: &Option<i128>| {
            count.map_or(Some(f64::NAN), |count| {
                (count.abs() < 1 << 53).then(|| count as f64 / parts as f64)
            })
        };
        let numbers = |dtype, bytes: &[u8]| CoordValues::Numbers(dtype, bytes.to_vec().into());
        let wholes = counts.iter().map(whole).collect::<Option<Vec<_>>>();
        let wholes = wholes.map(|xs| numbers(DType::Int64, bytemuck::cast_slice(&xs)));
        let floats = counts.iter().map(float).collect::<Option<Vec<_>>>();
        let floats = floats.map(|xs| numbers(DType::Float64, bytemuck::cast_slice(&xs)));
        let is_float = matches!(like.values, CoordValues::Numbers(dtype, _) if dtype.is_float());
        if let Some(values) = if is_float { floats.or(wholes) } else { wholes.or(floats) } {
            let mut coord = Coord { values, ..like.clone() };
            coord.attrs.insert("units".into(), name.into());
            return Ok(coord);
        }
    }
    Err(error!(Invalid, "no one unit holds the times of all the files exactly"))
}
