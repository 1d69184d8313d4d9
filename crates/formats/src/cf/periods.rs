//! Consecutive periods of time, such as each month of each year, named as pandas names them.

use halocline_core::{Attrs, Coord, Result, drop_ranges, ensure, error, limits};

use super::{Calendar, DateParts, Timeline, time::DAY, written::write_date};

const MONTHS: [&str; 12] =
    ["JAN", "FEB", "MAR", "APR", "MAY", "JUN", "JUL", "AUG", "SEP", "OCT", "NOV", "DEC"];
const WEEKDAYS: [&str; 7] = ["MON", "TUE", "WED", "THU", "FRI", "SAT", "SUN"];
const WEEK_HOURS: i64 = 7 * 24;

/// The length of a period, and where one begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Frequency {
    /// So many hours, from midnight of the earliest date.
    Hours(i64),
    /// Weeks, which end on the day so long after Monday, and are labelled by it.
    Weeks(i64),
    /// Whole months.
    Months {
        /// The months in a year, a quarter or a month.
        unit: i64,
        /// The units in a period. The first period begins with the unit of the earliest date.
        count: i64,
        /// A month that begins a unit, counted from 0.
        anchor: i64,
        /// Whether a period's label is its last day, rather than its first.
        is_labelled_at_end: bool,
    },
}

impl Frequency {
    /// Reads `MS`, `QS-DEC`, `YE`, `W`, `5D`, `6h` and the like.
    pub fn parse(text: &str) -> Option<Self> {
        let (name, month) = text.split_once('-').map_or((text, None), |(a, b)| (a, Some(b)));
        let (count, name) = name.split_at(name.find(|it: char| !it.is_ascii_digit())?);
        let count: u16 = if count.is_empty() { 1 } else { count.parse().ok()? };
        let count = i64::from(count);
        let (unit, is_labelled_at_end) = match (name, month) {
            _ if count == 0 => return None,
            ("h", None) => return Some(Self::Hours(count)),
            ("D", None) => return Some(Self::Hours(24 * count)),
            ("W", day) if count == 1 => {
                let day = WEEKDAYS.iter().position(|it| *it == day.unwrap_or("SUN"))?;
                return Some(Self::Weeks(day as i64));
            }
            ("MS", None) => (1, false),
            ("QS", _) => (3, false),
            ("YS", _) => (12, false),
            ("ME", None) if count == 1 => (1, true),
            ("QE", _) if count == 1 => (3, true),
            ("YE", _) if count == 1 => (12, true),
            _ => return None,
        };
        let anchor = match month {
            Some(month) => {
                MONTHS.iter().position(|it| *it == month)? as i64 + i64::from(is_labelled_at_end)
            }
            None => 0,
        };
        Some(Self::Months { unit, count, anchor, is_labelled_at_end })
    }

    /// The periods from that of a coordinate's earliest date to that of its latest.
    pub fn periods(self, coord: &Coord) -> Result<Periods> {
        let timeline = Timeline::read(coord)?;
        let (dates, calendar) = (timeline.dates()?, timeline.calendar);
        let has_weeks = matches!(calendar, Calendar::Standard | Calendar::Gregorian);
        ensure!(
            has_weeks || !matches!(self, Self::Weeks(_)),
            Invalid,
            "its calendar has no days of the week; use 7D"
        );
        let first = dates.iter().min_by_key(|date| (date.year, date.dayofyear, date.hour));
        let first = first.ok_or_else(|| error!(Invalid, "it is empty"))?;
        let own_origin = calendar.date(timeline.units.origin.div_euclid(DAY) as i64);
        let origin = calendar.new_year(own_origin.map_or(first.year, |(year, ..)| year));

        let start = self.start(first, calendar);
        let number = |date| (self.place(date, calendar) - start).div_euclid(self.length());
        let label = |number| self.label(start + number * self.length(), calendar) - 24 * origin;
        let numbers: Vec<_> = dates.iter().map(number).collect();
        let count = numbers.iter().max().map_or(0, |last| last + 1);
        let most = limits::LISTED_CELLS as i64;
        ensure!(count <= most, Invalid, "its dates span {count} periods, past the limit of {most}");
        let labels: Vec<_> = (0..count).map(label).collect();

        let mut attrs = coord.attrs.clone();
        drop_ranges(&mut attrs);
        attrs.retain(|name, _| name != "bounds" && name != "climatology");
        let origin = write_date(i128::from(origin) * DAY, calendar).expect("it is in the calendar");
        attrs.insert("units".into(), format!("hours since {origin}").into());
        let of_dates = numbers.into_iter().map(|number| labels[number as usize]).collect();
        Ok(Periods { labels, of_dates, attrs })
    }

    /// The hours or months in a period.
    fn length(self) -> i64 {
        match self {
            Self::Hours(hours) => hours,
            Self::Weeks(_) => WEEK_HOURS,
            Self::Months { unit, count, .. } => unit * count,
        }
    }

    /// The hour or month of the calendar that a date is in.
    fn place(self, date: &DateParts, calendar: Calendar) -> i64 {
        match self {
            Self::Hours(_) | Self::Weeks(_) => {
                24 * (calendar.new_year(date.year) + date.dayofyear - 1) + date.hour
            }
            Self::Months { .. } => 12 * (date.year + skipped(date.year, calendar)) + date.month - 1,
        }
    }

    /// The hour or month at which the period of the earliest date begins.
    fn start(self, first: &DateParts, calendar: Calendar) -> i64 {
        let place = self.place(first, calendar);
        match self {
            Self::Hours(hours) => place - first.hour % hours,
            Self::Weeks(last_day) => {
                // The year 2002 began on a Tuesday.
                place - (place - 24 * (calendar.new_year(2002) + last_day)).rem_euclid(WEEK_HOURS)
            }
            Self::Months { unit, anchor, .. } => place - (place - anchor).rem_euclid(unit),
        }
    }

    /// The hour of the calendar that labels the period which begins at an hour or month.
    fn label(self, start: i64, calendar: Calendar) -> i64 {
        let (unit, is_labelled_at_end) = match self {
            Self::Hours(_) => return start,
            Self::Weeks(_) => return start + WEEK_HOURS - 24,
            Self::Months { unit, is_labelled_at_end, .. } => (unit, is_labelled_at_end),
        };
        let (month, days) = if is_labelled_at_end { (start + unit, -1) } else { (start, 0) };
        let year = month.div_euclid(12);
        let year = year - skipped(year - 1, calendar);
        24 * (calendar.day(year, month.rem_euclid(12) + 1, 1).expect("a month has a first day")
            + days)
    }
}

/// Consecutive periods. Their labels are whole hours.
pub struct Periods {
    /// The label of each period, whether or not a date is in it.
    pub labels: Vec<i64>,
    /// The label of each date's period.
    pub of_dates: Vec<i64>,
    /// The attributes that make the labels dates.
    pub attrs: Attrs,
}

/// What to add to a year so that years count on evenly, in a calendar that has no year 0.
fn skipped(year: i64, calendar: Calendar) -> i64 {
    i64::from(year < 0 && calendar.day(0, 1, 1).is_none())
}
