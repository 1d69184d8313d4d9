//! A label on a coordinate of numbers, which may be times or durations.

use std::cmp::Ordering;

use halocline_core::{DType, Label, Result, error};
use num_traits::AsPrimitive;

use super::{End, text};
use crate::{
    cf::{self, Position, TimeUnits},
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

    /// A count of time units, which is NaN if it is missing.
    pub fn of_count(count: Option<Position>) -> Self {
        let (whole, fraction) = count.unwrap_or((0, f64::NAN));
        Self { whole, fraction }
    }

    /// Reads a number, at the precision of a coordinate of this type.
    pub fn parse(text: &str, dtype: DType) -> Option<Self> {
        if let (Ok(whole), false) = (text.parse(), dtype.is_float()) {
            return Some(Self { whole, fraction: 0.0 });
        }
        let x = text.parse().ok().filter(|x: &f64| !x.is_nan())?;
        let x = if dtype == DType::Float32 { f64::from(x as f32) } else { x };
        Some(Self { whole: x as i128, fraction: x % 1.0 })
    }

    pub fn float(&self) -> f64 {
        self.whole as f64 + self.fraction
    }

    /// It as a label, which is text if a float would round it.
    pub fn label(&self) -> Label {
        match self.float() {
            float if self.fraction != 0.0 || float as i128 == self.whole => Label::Number(float),
            _ => Label::Text(self.whole.to_string()),
        }
    }

    /// The time that it counts, unless it is missing.
    pub fn instant(&self, units: TimeUnits) -> Option<i128> {
        self.fraction.is_finite().then(|| units.instant(self.whole, self.fraction))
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
    /// From one instant to another, in nanoseconds.
    Time {
        units: TimeUnits,
        first: i128,
        last: i128,
    },
}

impl Bound {
    /// The first instant of a date that names a period.
    pub fn start(mut self) -> Self {
        if let Self::Time { first, last, .. } = &mut self {
            *last = *first;
        }
        self
    }

    /// Its value, if it is a number.
    pub fn float(&self) -> Option<f64> {
        match self {
            Self::Number(number) => Some(number.float()),
            Self::Time { .. } => None,
        }
    }

    /// How far a value is from a number or an instant.
    pub fn distance(&self, value: &Number) -> f64 {
        let distance = match *self {
            Self::Number(number) => {
                value.whole.saturating_sub(number.whole) as f64 + (value.fraction - number.fraction)
            }
            Self::Time { units, first, .. } => {
                value.instant(units).map_or(f64::INFINITY, |own| own.abs_diff(first) as f64)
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
}

impl End<Number> for Bound {
    /// A missing value matches nothing.
    fn place(&self, value: &Number) -> Ordering {
        let order = match *self {
            Self::Number(number) => value.partial_cmp(&number),
            Self::Time { units, first, last } => {
                value.instant(units).map(|instant| instant.cmp(&instant.clamp(first, last)))
            }
        };
        order.unwrap_or(Ordering::Greater)
    }
}
