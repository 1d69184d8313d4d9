//! The labels of one dimension, and the groups that its dates fall in.

use serde_json::{Value, json};

use crate::{Array, Error, Result, error::require, periods};

/// A number for each cell along a dimension.
#[derive(Clone, Debug, PartialEq)]
pub struct Coordinate {
    /// The numbers.
    pub values: Vec<f64>,
    /// If there is one, they are hours since the start of 2000, and not negative.
    pub calendar: Option<Calendar>,
}

/// The CF calendars that the reference knows.
#[allow(missing_docs)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Calendar {
    Standard,
    NoLeap,
    Days360,
}

impl Calendar {
    pub(crate) const ALL: [Self; 3] = [Self::Standard, Self::NoLeap, Self::Days360];

    pub(crate) fn days_in(self, year: u64, month: u64) -> u64 {
        let is_leap = year.is_multiple_of(if year.is_multiple_of(100) { 400 } else { 4 });
        match (self, month) {
            (Self::Days360, _) | (_, 4 | 6 | 9 | 11) => 30,
            (Self::Standard, 2) if is_leap => 29,
            (_, 2) => 28,
            _ => 31,
        }
    }

    /// One part of a date, found by counting off the months.
    fn part(self, name: &str, hours: u64) -> Result<u64> {
        let (mut year, mut month, mut earlier, mut days) = (2000, 1, 0, hours / 24);
        while days >= self.days_in(year, month) {
            days -= self.days_in(year, month);
            earlier += self.days_in(year, month);
            (year, month, earlier) =
                if month == 12 { (year + 1, 1, 0) } else { (year, month + 1, earlier) };
        }
        match name {
            "year" => Ok(year),
            "quarter" => Ok(month.div_ceil(3)),
            "month" => Ok(month),
            "day" => Ok(days + 1),
            "dayofyear" => Ok(earlier + days + 1),
            "hour" => Ok(hours % 24),
            _ => Err(Error::Invalid(format!("a date has no {name}"))),
        }
    }
}

impl Coordinate {
    /// The attributes that say what its numbers mean.
    pub fn attrs(&self) -> serde_json::Map<String, Value> {
        let calendar = match self.calendar {
            None => return serde_json::Map::new(),
            Some(Calendar::Standard) => "standard",
            Some(Calendar::NoLeap) => "noleap",
            Some(Calendar::Days360) => "360_day",
        };
        let attrs = [("units", "hours since 2000-01-01"), ("calendar", calendar)];
        attrs.into_iter().map(|(name, value)| (name.into(), json!(value))).collect()
    }
}

/// The nanoseconds in a unit of time.
pub(crate) fn nanoseconds(unit: &str) -> Result<f64> {
    let units = ["W", "D", "h", "m", "s", "ms", "us", "ns"];
    let lengths = [604_800e9, 86_400e9, 3600e9, 60e9, 1e9, 1e6, 1e3, 1.0];
    let found = units.into_iter().zip(lengths).find(|(name, _)| *name == unit);
    found.map(|(_, length)| length).ok_or_else(|| Error::Invalid(format!("no unit {unit}")))
}

/// The cells along an axis, sorted by a part of their dates.
pub(crate) struct Groups {
    pub axis: usize,
    /// The part, such as `month`, or for periods the dimension.
    pub name: String,
    /// The calendar of periods' labels.
    pub calendar: Option<Calendar>,
    /// Each cell's label.
    pub of_cell: Vec<f64>,
    /// The labels that occur, and those of the empty periods between them, in ascending order.
    pub labels: Vec<f64>,
}

impl Array {
    /// The groups that text such as `time.month` asks for.
    pub(crate) fn groups(&self, by: &str) -> Result<Groups> {
        let (dim, name) = by.split_once('.').unwrap_or((by, ""));
        let Some(Coordinate { values, calendar: Some(calendar) }) = self.coords.get(dim) else {
            return Err(Error::Invalid(format!("{dim} has no dates")));
        };
        let (name, calendar, of_cell, labels) = if calendar.part(name, 0).is_ok() {
            require(self.axis(name).is_err(), "the groups' name is taken")?;
            let parts = values.iter().map(|&hours| Ok(calendar.part(name, hours as u64)? as f64));
            let of_cell = parts.collect::<Result<Vec<_>>>()?;
            let mut labels = of_cell.clone();
            labels.sort_by(f64::total_cmp);
            labels.dedup();
            (name, None, of_cell, labels)
        } else {
            let periods = periods::labels(*calendar, name, values)?;
            (dim, Some(*calendar), periods.of_hours, periods.all)
        };
        Ok(Groups { axis: self.axis(dim)?, name: name.into(), calendar, of_cell, labels })
    }

    /// Where each cell lies along an axis: at its label, or else at its index.
    pub(crate) fn positions(&self, axis: usize, use_coordinate: bool) -> Vec<f64> {
        match self.coords.get(&self.dims[axis]).filter(|_| use_coordinate) {
            Some(coordinate) => coordinate.values.clone(),
            None => (0..self.shape[axis]).map(|x| x as f64).collect(),
        }
    }
}
