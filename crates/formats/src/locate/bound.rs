//! A label on a coordinate of numbers, which may be times or durations.

use std::cmp::Ordering;

use halocline_core::{Attrs, DType, Label, Result, error};
use num_traits::AsPrimitive;

use super::{End, text};
use crate::{
    cf::{self, Calendar, Date, TimeUnits},
    numbers::{cells, with_type},
};

/// A number in a form that keeps 64-bit integers exact. NaN has no order.
#[derive(Clone, Copy, PartialEq)]
pub struct Number {
    whole: i128,
    fraction: f64,
}

impl Number {
    pub fn all(dtype: DType, bytes: &[u8]) -> Vec<Self> {
        with_type!(dtype, T => cells::<T>(bytes)
            .map(|x| Self { whole: x as i128, fraction: AsPrimitive::<f64>::as_(x) % 1.0 })
            .collect())
    }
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
pub enum Bound {
    Number(Number),
    /// From one instant to another, in nanoseconds. A duration has no calendar.
    Time {
        units: TimeUnits,
        calendar: Option<Calendar>,
        first: i128,
        last: i128,
    },
}

impl Bound {
    pub fn new(label: &Label, dtype: DType, attrs: &Attrs) -> Result<Self> {
        let typed = text(label);
        let number = Self::number(typed.trim(), dtype);
        let elapsed = cf::text(attrs, "units").and_then(TimeUnits::elapsed);
        if let (Some(units), Some(first)) = (elapsed, cf::duration(&typed)) {
            return Ok(Self::Time { units, calendar: None, first, last: first });
        }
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
        let date =
            span.map(|(first, last)| Self::Time { units, calendar: Some(calendar), first, last });
        date.or(number).ok_or_else(|| error!(Invalid, "the {name} calendar has no date {typed}"))
    }

    /// The first instant of a date that names a period.
    pub fn start(mut self) -> Self {
        if let Self::Time { first, last, .. } = &mut self {
            *last = *first;
        }
        self
    }

    /// Whether xarray takes this date for a period, and so keeps the dimension even for one match.
    pub fn is_period(&self, values: &[Number]) -> bool {
        let Self::Time { units, calendar: Some(calendar), first, last } = *self else {
            return false;
        };
        let instants = values.iter().map(|value| units.instant(value.whole, value.fraction));
        last - first >= cf::resolution(instants, calendar)
    }

    /// How far a value is from a number or an instant.
    pub fn distance(&self, value: &Number) -> f64 {
        let distance = match *self {
            Self::Number(number) => {
                value.whole.saturating_sub(number.whole) as f64 + (value.fraction - number.fraction)
            }
            Self::Time { units, first, .. } => {
                units.instant(value.whole, value.fraction).saturating_sub(first) as f64
            }
        };
        distance.abs()
    }

    /// A tolerance, on the scale of [`Self::distance`].
    pub fn tolerance(&self, tolerance: &Label) -> Result<f64> {
        let typed = text(tolerance);
        let (read, wanted) = match self {
            Self::Number(_) => (typed.trim().parse().ok(), "a number"),
            Self::Time { .. } => (cf::duration(&typed).map(|ns| ns as f64), "a time such as 36h"),
        };
        read.ok_or_else(|| error!(Invalid, "tolerance {typed:?} is not {wanted}"))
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
            Self::Time { units, first, last, .. } => {
                let instant = units.instant(value.whole, value.fraction);
                instant.cmp(&instant.clamp(first, last))
            }
        }
    }
}
