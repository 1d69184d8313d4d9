//! What a label means on a coordinate of numbers, which may stand for dates or durations.

use std::cell::OnceCell;

use halocline_core::{Coord, DType, Error, Label, Result, ensure, error};

use super::{
    bound::{Bound, Number},
    text,
};
use crate::cf::{self, Date, TimeUnits, Timeline};

/// Other programs put a float's date up to a microsecond from ours, and cftime has nothing finer.
const MICROSECOND: f64 = 1e3;

/// A coordinate's values, and the means to read labels on it.
pub struct Scale<'a> {
    pub values: Vec<Number>,
    coord: &'a Coord,
    dtype: DType,
    /// Its dates, or why it has none.
    timeline: Result<Timeline>,
    /// If its times are rounded on their way to a user, those in order, each with its place and rounding.
    rounded: OnceCell<Vec<(i128, usize, f64)>>,
}

impl<'a> Scale<'a> {
    pub fn new(coord: &'a Coord, dtype: DType, bytes: &[u8]) -> Result<Self> {
        let values = if cf::counts_time(coord) {
            cf::counts(coord)?.into_iter().map(Number::of_count).collect()
        } else {
            Number::all(dtype, bytes)
        };
        Ok(Self { values, coord, dtype, timeline: Timeline::read(coord), rounded: OnceCell::new() })
    }

    /// Refuses dates on a time axis that gives none, where `1991` could pass for a number. If one
    /// end of a range can only be a number, as in `366:1096`, then both are numbers.
    pub fn check_not_dates(&self, labels: &[&Label]) -> Result<()> {
        let Err(cause) = &self.timeline else { return Ok(()) };
        let is_date = |label: &Label| matches!(label, Label::Text(it) if Date::parse(it).is_some());
        let is_number = |label: &Label| self.number(label).is_some();
        let Some(date) = labels.iter().find(|label| is_date(label)) else { return Ok(()) };
        let are_numbers = labels.iter().all(|label| is_number(label))
            && !(self.looks_like_time() && labels.iter().all(|label| is_date(label)));
        ensure!(
            are_numbers,
            Invalid,
            "{:?} is a date, but {cause}; correct the coordinate's attributes, or select by number: \
             with no quotes in Python, and with a decimal point on the command line, as in 1991.0",
            text(date)
        );
        Ok(())
    }

    /// Where a label lies.
    pub fn bound(&self, label: &Label) -> Result<Bound> {
        let typed = text(label);
        ensure!(
            typed != "NaT",
            Invalid,
            "a time that is missing is no position; select that cell by index"
        );
        if let Ok(timeline) = &self.timeline {
            return self.date(label, timeline);
        }
        let elapsed = cf::text(&self.coord.attrs, "units").and_then(TimeUnits::elapsed);
        if let (Some(units), Some(length)) = (elapsed, cf::duration(&typed)) {
            let first = self.settle(units, length);
            return Ok(Bound::Time { units, first, last: first });
        }
        ensure!(
            elapsed.is_none() || cf::time_step(self.coord)?.is_none(),
            Invalid,
            "{typed} is not a duration such as \"36h\"; for a position, use isel"
        );
        let number = self.number(label).map(Bound::Number);
        number.ok_or_else(|| error!(Invalid, "{typed:?} is not a number"))
    }

    /// Where an end of a range lies. As a date does, `2D` covers all of its last unit.
    pub fn end(&self, label: &Label) -> Result<Bound> {
        let (mut bound, typed) = (self.bound(label)?, text(label));
        let unit = typed.trim_start_matches(|it: char| it.is_ascii_digit() || "+- ".contains(it));
        if let (Err(_), Bound::Time { last, .. }) = (&self.timeline, &mut bound)
            && unit.trim_end().chars().all(char::is_alphabetic)
        {
            *last += cf::duration(&format!("1{unit}")).map_or(0, |length| length - 1);
        }
        Ok(bound)
    }

    /// Whether xarray takes a date for a period, and so keeps the dimension even for one match.
    pub fn is_period(&self, bound: &Bound) -> bool {
        match (&self.timeline, bound) {
            (Ok(timeline), Bound::Time { first, last, .. }) => {
                last - first >= timeline.resolution()
            }
            _ => false,
        }
    }

    fn date(&self, label: &Label, timeline: &Timeline) -> Result<Bound> {
        let date = match label {
            Label::Text(typed) => Date::parse(typed),
            Label::Number(_) => None,
        };
        let date = date.ok_or_else(|| self.not_a_date(label))?;
        let name = cf::text(&self.coord.attrs, "calendar").unwrap_or("standard");
        let lacks = || error!(Invalid, "the {name} calendar has no date {}", text(label));
        let (first, last) = date.span(timeline.calendar).ok_or_else(lacks)?.into_inner();
        let units = timeline.units;
        if first < last {
            return Ok(Bound::Time { units, first, last });
        }
        let first = self.settle(units, first);
        Ok(Bound::Time { units, first, last: first })
    }

    fn not_a_date(&self, label: &Label) -> Error {
        let typed = text(label);
        if self.number(label).is_none() {
            return error!(Invalid, "{typed:?} is not a date such as 2007-03-01");
        }
        error!(
            Invalid,
            "{typed} is a number, and this coordinate holds dates; write a date such as \"2007\" \
             or \"2007-03-01\", in quotes in Python, or for a position use isel"
        )
    }

    /// The time in the coordinate that an instant stands for. Where times are rounded on their
    /// way to a user, that is the one that is shown so, or else the nearest within the rounding.
    fn settle(&self, units: TimeUnits, instant: i128) -> i128 {
        let times = self.rounded.get_or_init(|| self.rounded_times(units));
        let is_within = |roundings: f64| {
            move |&&(own, _, rounding): &&(i128, usize, f64)| {
                own.abs_diff(instant) as f64 <= roundings * rounding
            }
        };
        // The next float may have twice the rounding.
        let (earlier, later) = times.split_at(times.partition_point(|time| time.0 < instant));
        let earlier = earlier.iter().rev().take_while(is_within(2.0));
        let close = earlier.chain(later.iter().take_while(is_within(2.0))).filter(is_within(1.0));
        let shown = |own: i128| own - own.rem_euclid(MICROSECOND as i128);
        let best = close.min_by_key(|it| (shown(it.0) != instant, it.0.abs_diff(instant), it.1));
        best.map_or(instant, |time| time.0)
    }

    fn rounded_times(&self, units: TimeUnits) -> Vec<(i128, usize, f64)> {
        let is_float = self.dtype.is_float();
        if !is_float && self.timeline.as_ref().map_or(true, Timeline::is_datetime64) {
            return Vec::new();
        }
        let time = |(place, value): (usize, &Number)| {
            let precision = if is_float { units.precision(value.float()) } else { 0.0 };
            Some((value.instant(units)?, place, MICROSECOND + precision))
        };
        let mut times = Vec::from_iter(self.values.iter().enumerate().filter_map(time));
        times.sort_by_key(|time| time.0);
        times
    }

    fn number(&self, label: &Label) -> Option<Number> {
        Number::parse(text(label).trim(), self.dtype)
    }

    /// Whether a user could take it for a coordinate of dates.
    fn looks_like_time(&self) -> bool {
        let Coord { name, attrs, .. } = self.coord;
        let units = cf::text(attrs, "units").unwrap_or_default().to_lowercase();
        let counts_from_something =
            units.split_once(char::is_whitespace).is_some_and(|(unit, _)| {
                TimeUnits::elapsed(unit).is_some()
                    || unit.starts_with("year")
                    || unit.starts_with("month")
            });
        cf::is_time(attrs)
            || counts_from_something
            || attrs.contains_key("calendar")
            || cf::text(attrs, "axis") == Some("T")
            || cf::text(attrs, "standard_name") == Some("time")
            || ["t", "time", "date"].contains(&name.to_lowercase().as_str())
    }
}
