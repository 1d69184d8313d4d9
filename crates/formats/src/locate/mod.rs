//! Selection by label, as xarray's `sel` does it.

mod bound;
mod lists;
mod longitude;
mod scale;

use std::{cmp::Ordering, ops::Range};

use halocline_core::{
    Coord, CoordValues, Error, Label, LabelRange, Labels, Lookup, Method, Pick, Result, Schema,
    ensure, error,
};

pub use self::lists::locate_all;
use self::{
    bound::{Bound, Number},
    longitude::{ACROSS_THE_ENDS, Longitudes},
    scale::Scale,
};
use crate::cf;

type Found = Pick<usize, Range<usize>>;

/// The indices on `dim` that some labels name. `labels` are `schema`'s.
pub fn locate(
    labels: &Labels,
    schema: &Schema,
    dim: &str,
    lookup: Lookup,
) -> Result<Pick<u64, Range<u64>>> {
    let axis = schema.axis(dim)?;
    let coord = labels.coords.iter().find(|coord| coord.name == dim && coord.dims == [dim]);
    let coord = coord
        .ok_or_else(|| error!(Invalid, "dimension {dim:?} has no coordinate; select by index"))?;
    match find(coord, lookup) {
        Ok(Pick::One(index)) => Ok(Pick::One(index as u64)),
        Ok(Pick::Range(found)) => Ok(Pick::Range(found.start as u64..found.end as u64)),
        Err(cause) => {
            let last = schema.region.len(axis) as usize - 1;
            let extent = match [0, last].map(|step| cf::label(coord, step)) {
                [Ok(first), Ok(last)] => format!(" ({first} to {last})"),
                _ => String::new(),
            };
            Err(error!(Invalid, "cannot select on {dim:?}{extent}: {cause}"))
        }
    }
}

fn find(coord: &Coord, Lookup { pick, method, tolerance }: Lookup) -> Result<Found> {
    ensure!(method.is_some() || tolerance.is_none(), Invalid, "a tolerance needs a method");
    let (dtype, bytes) = match (&coord.values, pick) {
        (CoordValues::Numbers(dtype, bytes), _) => (*dtype, bytes),
        (CoordValues::Text(names), Pick::Range(range)) => {
            return among_names(names, range).map(Pick::Range);
        }
        (CoordValues::Text(names), Pick::One(label)) => {
            let advice = if method.is_some() { "; names must match exactly" } else { "" };
            return exactly(names, &text(label), label, advice);
        }
    };
    let scale = Scale::new(coord, dtype, bytes)?;
    let (values, longitudes) = (&scale.values, Longitudes::of(coord, &scale.values));
    let label = match pick {
        Pick::Range(range) => return among_numbers(&scale, longitudes, range).map(Pick::Range),
        Pick::One(label) => label,
    };
    let bound = one_place(&scale, longitudes.as_ref(), label)?;
    let Some(method) = method else {
        return match exactly(values, &bound, label, "; method nearest takes the closest")? {
            Pick::One(only) if scale.is_period(&bound) => Ok(Pick::Range(only..only + 1)),
            found => Ok(found),
        };
    };
    settle((values, direction(values)?), (&bound.start(), label), method, tolerance).map(Pick::One)
}

/// Where a label lies that is no end of a range.
fn one_place(scale: &Scale, longitudes: Option<&Longitudes>, label: &Label) -> Result<Bound> {
    scale.check_not_dates(&[label])?;
    let bound = scale.bound(label)?;
    if let Some((longitudes, degrees)) = longitudes.zip(bound.float()) {
        longitudes.check_label(degrees)?;
    }
    Ok(bound)
}

/// The index that a method takes for a label.
fn settle(
    (values, descends): (&[Number], bool),
    (bound, label): (&Bound, &Label),
    method: Method,
    tolerance: Option<&Label>,
) -> Result<usize> {
    let index = approach(values, descends, bound, method)
        .ok_or_else(|| error!(Invalid, "{} lies past the coordinate's end", text(label)))?;
    if let Some(tolerance) = tolerance {
        let is_close = bound.distance(&values[index]) <= bound.tolerance(tolerance)?;
        ensure!(is_close, Invalid, "no label is within {} of {}", text(tolerance), text(label));
    }
    Ok(index)
}

/// Something that a coordinate's values come before, within or after.
trait End<T> {
    fn place(&self, value: &T) -> Ordering;
}

/// The value that matches, or the run of those that do.
fn exactly<T>(values: &[T], end: &impl End<T>, label: &Label, advice: &str) -> Result<Found> {
    let (matches, label) = (|value: &T| end.place(value).is_eq(), text(label));
    let (Some(first), Some(last)) =
        (values.iter().position(matches), values.iter().rposition(matches))
    else {
        return Err(error!(Invalid, "there is no label {label:?}{advice}"));
    };
    let is_run = values[first..last].iter().all(matches);
    ensure!(is_run, Invalid, "label {label:?} is in several places; select by index");
    Ok(if first == last { Pick::One(first) } else { Pick::Range(first..last + 1) })
}

/// Whether a coordinate descends. It must do that or ascend, and repeat no label.
fn direction(values: &[Number]) -> Result<bool> {
    let descends = descends(values)?;
    let is_repeated = values.windows(2).any(|pair| pair[0] == pair[1]);
    ensure!(!is_repeated, Invalid, "the coordinate repeats a label; select by index");
    Ok(descends)
}

/// The value that a method settles for, if there is one on the side where it looks.
fn approach(values: &[Number], descends: bool, bound: &Bound, method: Method) -> Option<usize> {
    let count = |passed| passed_by(values, bound, descends, passed);
    let before = count(Ordering::is_le).checked_sub(1);
    let after = Some(count(Ordering::is_lt)).filter(|&index| index < values.len());
    let distance = |index: &usize| bound.distance(&values[*index]);
    match method {
        Method::Pad => before,
        Method::Backfill => after,
        Method::Nearest => {
            let greater_first = if descends { [before, after] } else { [after, before] };
            greater_first.into_iter().flatten().min_by(|a, b| distance(a).total_cmp(&distance(b)))
        }
    }
}

/// Refuses a coordinate that neither ascends nor descends.
fn descends<T: PartialOrd>(values: &[T]) -> Result<bool> {
    let descends = !values.is_sorted();
    let has_gaps = values.iter().any(|value| value.partial_cmp(value).is_none());
    ensure!(
        !has_gaps && (!descends || values.iter().rev().is_sorted()),
        Invalid,
        "the coordinate is not in order, or has missing values; select by index"
    );
    Ok(descends)
}

/// How many values from the coordinate's start stand to `end` as `passed` says, in its own order.
fn passed_by<T>(
    values: &[T],
    end: &impl End<T>,
    descends: bool,
    passed: fn(Ordering) -> bool,
) -> usize {
    let along = |order: Ordering| if descends { order.reverse() } else { order };
    values.partition_point(|value| passed(along(end.place(value))))
}

/// The numbers, dates or durations between two ends.
fn among_numbers(
    scale: &Scale,
    longitudes: Option<Longitudes>,
    range: &LabelRange,
) -> Result<Range<usize>> {
    let ends = Vec::from_iter(range.start.iter().chain(&range.stop));
    scale.check_not_dates(&ends)?;
    if let (Some(longitudes), [start, stop]) = (longitudes, &ends[..])
        && let Some((start, stop)) = scale.bound(start)?.float().zip(scale.bound(stop)?.float())
    {
        let descends = descends(&scale.values)?;
        let (west, east) = if descends { (stop, start) } else { (start, stop) };
        ensure!(
            west <= east || !longitudes.is_circle(),
            Invalid,
            "the selection is empty, as a range runs from {} and stops at the coordinate's end; \
             to go from {start} round to {stop}, write both as the coordinate does, and if that \
             crosses its ends, {ACROSS_THE_ENDS}",
            if descends { "east to west here" } else { "west to east" }
        );
        longitudes.check_range(west, east)?;
    }
    between(&scale.values, range, |label| scale.end(label))
}

/// The values between two ends, in a coordinate that ascends or descends.
fn between<T: PartialOrd, E: End<T>>(
    values: &[T],
    range: &LabelRange,
    end: impl Fn(&Label) -> Result<E>,
) -> Result<Range<usize>> {
    let descends = descends(values)?;
    let find = |start: &Option<Label>, stop: &Option<Label>| -> Result<Range<usize>> {
        let count = |label: &Option<Label>, passed: fn(Ordering) -> bool| -> Result<_> {
            let end = label.as_ref().map(&end).transpose()?;
            Ok(end.map(|end| passed_by(values, &end, descends, passed)))
        };
        let first = count(start, Ordering::is_lt)?.unwrap_or(0);
        Ok(first..count(stop, Ordering::is_le)?.unwrap_or(values.len()))
    };
    let found = find(&range.start, &range.stop)?;
    if !found.is_empty() {
        return Ok(found);
    }
    let hint = match (descends, find(&range.stop, &range.start)?.is_empty()) {
        (true, false) => "; the coordinate descends, so swap the ends",
        (true, true) => "; the coordinate descends",
        (false, false) if range.start.is_some() && range.stop.is_some() => {
            "; the coordinate ascends, so swap the ends"
        }
        (false, _) => "",
    };
    let show = |label: &Option<Label>, or: &str| label.as_ref().map_or(or.to_owned(), text);
    let (start, stop) = (show(&range.start, "the start"), show(&range.stop, "the end"));
    Err(error!(Invalid, "the selection is empty, as no label lies from {start} to {stop}{hint}"))
}

/// Names that are there mark the ends wherever they stand. Others need a coordinate in order.
fn among_names(names: &[String], range: &LabelRange) -> Result<Range<usize>> {
    if names.is_sorted() || names.iter().rev().is_sorted() {
        return between(names, range, |label| Ok(text(label)));
    }
    let position = |label: &Label| match exactly(names, &text(label), label, "")? {
        Pick::One(index) => Ok(index..index + 1),
        Pick::Range(run) => Ok::<_, Error>(run),
    };
    let first = range.start.as_ref().map(position).transpose()?.map_or(0, |run| run.start);
    let last =
        range.stop.as_ref().map(position).transpose()?.map_or(names.len(), |run| run.end) - 1;
    ensure!(
        first <= last,
        Invalid,
        "{:?} comes after {:?}; swap the ends",
        names[first],
        names[last]
    );
    Ok(first..last + 1)
}

impl End<String> for String {
    fn place(&self, value: &String) -> Ordering {
        value.cmp(self)
    }
}

fn text(label: &Label) -> String {
    match label {
        Label::Number(number) => number.to_string(),
        Label::Text(text) => text.clone(),
    }
}
