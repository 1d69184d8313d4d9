//! A time coordinate's dates, in a form that a client can show without reading any units.

use halocline_core::Coord;

use super::{Timeline, portable, text, time::MICROSECOND, timeline::NOT_A_TIME};

/// Dates as whole numbers since 1970-01-01.
pub struct Ticks {
    /// The CF name of their calendar.
    pub calendar: &'static str,
    /// `nanoseconds` for dates that NumPy's `datetime64` holds, and otherwise `microseconds`.
    pub unit: &'static str,
    /// How many of that unit each date is. A missing time is the least int64, as in NumPy.
    pub counts: Vec<i64>,
    /// The CF units that an export gives the coordinate.
    pub units: String,
}

impl Ticks {
    /// The dates of a coordinate, if it gives any.
    pub fn of(coord: &Coord) -> Option<Self> {
        let timeline = Timeline::read(coord).ok()?;
        let (unit, length) = match timeline.is_datetime64() {
            true => ("nanoseconds", 1),
            false => ("microseconds", MICROSECOND),
        };
        let epoch = timeline.new_year(1970);
        let count = |instant: &Option<i128>| {
            instant.map_or(NOT_A_TIME, |instant| (instant - epoch).div_euclid(length) as i64)
        };
        Some(Self {
            calendar: timeline.calendar.name(),
            unit,
            counts: timeline.instants.iter().map(count).collect(),
            units: text(&portable(coord.clone()).attrs, "units")?.into(),
        })
    }
}
