//! The years, months, days and hours that a time coordinate stands for.

use halocline_core::{Attrs, Coord, Result, ensure, error};

use super::{Calendar, TimeUnits, Timeline, is_time, text, time::HOUR};

/// The parts of a date, which all count from 1 but for the hour.
#[allow(missing_docs)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DateParts {
    pub year: i64,
    pub month: i64,
    pub day: i64,
    pub dayofyear: i64,
    pub hour: i64,
    pub days_in_month: i64,
}

/// Each of a coordinate's dates, in its own calendar.
pub fn dates(coord: &Coord) -> Result<Vec<DateParts>> {
    Timeline::read(coord)?.dates()
}

impl Timeline {
    /// The parts of each date. None may be missing.
    pub(super) fn dates(&self) -> Result<Vec<DateParts>> {
        let mut last = None;
        let parts = |(index, instant): (usize, &Option<i128>)| {
            let instant = instant.ok_or_else(|| {
                error!(Invalid, "it has missing values, as at index {index}; select the others")
            })?;
            let hours = instant.div_euclid(HOUR) as i64;
            let (number, hour) = (hours.div_euclid(24), hours.rem_euclid(24));
            if let Some((_, date)) = last.filter(|&(day, _)| day == number) {
                return Ok(DateParts { hour, ..date });
            }
            let (year, month, day) = self.calendar.date(number).expect("a timeline has dates");
            let dayofyear = number - self.calendar.new_year(year) + 1;
            let later = (number..).map_while(|number| self.calendar.date(number));
            let days_in_month = later.take_while(|it| it.1 == month).last().map_or(day, |it| it.2);
            Ok(last
                .insert((number, DateParts { year, month, day, dayofyear, hour, days_in_month }))
                .1)
        };
        self.instants.iter().enumerate().map(parts).collect()
    }
}

/// The calendar that a coordinate names.
pub(super) fn calendar(coord: &Coord) -> Result<Calendar> {
    calendar_in(&coord.attrs)
}

/// The calendar that a variable's attributes name.
pub(super) fn calendar_in(attrs: &Attrs) -> Result<Calendar> {
    ensure!(
        attrs.contains_key("calendar") || !attrs.contains_key("month_lengths"),
        Invalid,
        "a calendar that is defined by month_lengths is not supported"
    );
    text(attrs, "calendar").unwrap_or("standard").parse()
}

/// The nanoseconds in one unit of a coordinate, if clients show it as dates or durations.
pub fn time_step(coord: &Coord) -> Result<Option<i128>> {
    let units = text(&coord.attrs, "units").unwrap_or_default();
    if is_time(&coord.attrs) {
        return Ok(Some(TimeUnits::parse(units, calendar(coord)?)?.step));
    }
    // xarray marks what it shows as durations. The unit behind them was its own choice.
    let is_marked = text(&coord.attrs, "dtype").is_some_and(|it| it.starts_with("timedelta64"));
    Ok(TimeUnits::elapsed(units).filter(|_| is_marked).map(|units| units.step))
}
