//! Selection by label, as with xarray's slices.

use std::{cmp::Ordering, ops::Range};

use halocline_core::{
    Attrs, CoordValues, DType, Label, LabelRange, Labels, Result, Schema, ensure, error,
};
use num_traits::AsPrimitive;

use crate::{
    cf::{self, Calendar, Date, TimeUnits},
    numbers::{cells, with_type},
};

/// The indices on `dim` whose labels lie in `range`, both ends included. `labels` are `schema`'s.
pub fn locate(
    labels: &Labels,
    schema: &Schema,
    dim: &str,
    range: &LabelRange,
) -> Result<Range<u64>> {
    schema.axis(dim)?;
    let coord = labels.coords.iter().find(|coord| coord.name == dim && coord.dims == [dim]);
    let coord = coord
        .ok_or_else(|| error!(Invalid, "dimension {dim:?} has no coordinate; select by index"))?;
    let found = match &coord.values {
        CoordValues::Text(names) => among_names(names, range),
        CoordValues::Numbers(dtype, bytes) => {
            let values = with_type!(*dtype, T => cells::<T>(bytes)
                .map(|x| Number { whole: x as i128, fraction: AsPrimitive::<f64>::as_(x) % 1.0 })
                .collect::<Vec<_>>());
            between(&values, range, |label| Bound::new(label, *dtype, &coord.attrs))
        }
    };
    let found = found.map_err(|cause| error!(Invalid, "cannot select on {dim:?}: {cause}"))?;
    Ok(found.start as u64..found.end as u64)
}

/// Something that a coordinate's values come before, within or after.
trait End<T> {
    fn place(&self, value: &T) -> Ordering;
}

/// The values between two ends, in a coordinate that ascends or descends.
fn between<T: PartialOrd, E: End<T>>(
    values: &[T],
    range: &LabelRange,
    end: impl Fn(&Label) -> Result<E>,
) -> Result<Range<usize>> {
    let descends = !values.is_sorted();
    ensure!(
        !descends || values.iter().rev().is_sorted(),
        Invalid,
        "the coordinate is not in order, or has missing values; select by index"
    );
    let find = |start: &Option<Label>, stop: &Option<Label>| -> Result<Range<usize>> {
        let count = |label: &Option<Label>, passed: fn(Ordering) -> bool| -> Result<_> {
            let Some(end) = label.as_ref().map(&end).transpose()? else { return Ok(None) };
            let along = |order: Ordering| if descends { order.reverse() } else { order };
            Ok(Some(values.partition_point(|value| passed(along(end.place(value))))))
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
    let position = |label: &Label| {
        let wanted = text(label);
        let mut places = (0..names.len()).filter(|&i| names[i] == wanted);
        let first = places.next().ok_or_else(|| error!(Invalid, "there is no label {wanted:?}"))?;
        ensure!(places.next().is_none(), Invalid, "label {wanted:?} is repeated; select by index");
        Ok::<_, halocline_core::Error>(first)
    };
    let first = range.start.as_ref().map_or(Ok(0), position)?;
    let last = range.stop.as_ref().map_or(Ok(names.len() - 1), position)?;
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

/// A number in a form that keeps 64-bit integers exact. NaN has no order.
#[derive(Clone, Copy, PartialEq)]
struct Number {
    whole: i128,
    fraction: f64,
}

impl PartialOrd for Number {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        // An infinity has no fraction either, but is told from NaN by its saturated whole part.
        let is_nan = |x: &Self| x.fraction.is_nan() && x.whole == 0;
        let fractions = self.fraction.partial_cmp(&other.fraction).unwrap_or(Ordering::Equal);
        (!is_nan(self) && !is_nan(other)).then(|| self.whole.cmp(&other.whole).then(fractions))
    }
}

/// A label on a coordinate of numbers.
enum Bound {
    Number(Number),
    Date { units: TimeUnits, first: i128, last: i128 },
}

impl Bound {
    fn new(label: &Label, dtype: DType, attrs: &Attrs) -> Result<Self> {
        let typed = text(label);
        let number = Self::number(typed.trim(), dtype);
        // Among bare numbers, only those that look like 2007 and 20070301 are dates.
        let may_be_date = matches!(label, Label::Text(_))
            && (number.is_none() || [4, 8].contains(&typed.len()) && !typed.starts_with('-'));
        let Some(date) = Date::parse(&typed).filter(|_| may_be_date && cf::is_time(attrs)) else {
            let wanted = if cf::is_time(attrs) { "a date such as 2007-03-01" } else { "a number" };
            return number.ok_or_else(|| error!(Invalid, "{typed:?} is not {wanted}"));
        };
        let name = cf::text(attrs, "calendar").unwrap_or("standard");
        let calendar: Calendar = name.parse()?;
        let units = match TimeUnits::parse(cf::text(attrs, "units").unwrap_or_default(), calendar) {
            Ok(units) => units,
            Err(cause) => {
                return number.ok_or_else(|| error!(Invalid, "{cause}; select by number"));
            }
        };
        let span = date.span(calendar).map(|span| span.into_inner());
        let date = span.map(|(first, last)| Self::Date { units, first, last });
        date.or(number).ok_or_else(|| error!(Invalid, "the {name} calendar has no date {typed}"))
    }

    fn number(text: &str, dtype: DType) -> Option<Self> {
        if let (Ok(whole), false) = (text.parse(), dtype.is_float()) {
            return Some(Self::Number(Number { whole, fraction: 0.0 }));
        }
        let x = text.parse().ok().filter(|x: &f64| !x.is_nan())?;
        let x = if dtype == DType::Float32 { f64::from(x as f32) } else { x };
        Some(Self::Number(Number { whole: x as i128, fraction: x % 1.0 }))
    }
}

impl End<Number> for Bound {
    fn place(&self, value: &Number) -> Ordering {
        match *self {
            Self::Number(number) => value.partial_cmp(&number).unwrap_or(Ordering::Greater),
            Self::Date { units, first, last } => {
                let instant = units.instant(value.whole, value.fraction);
                instant.cmp(&instant.clamp(first, last))
            }
        }
    }
}
