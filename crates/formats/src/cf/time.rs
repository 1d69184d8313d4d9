//! Dates and `UNIT since DATE`, on one scale of nanoseconds.

use std::{ops::RangeInclusive, sync::LazyLock};

use halocline_core::{Result, error};
use regex::Regex;

use super::Calendar;

const SECOND: i128 = 1_000_000_000;
const MINUTE: i128 = 60 * SECOND;
const HOUR: i128 = 60 * MINUTE;
const DAY: i128 = 24 * HOUR;

/// ISO 8601 and the looser forms of UDUNITS, cut short anywhere.
static DATE: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?ix-u) ^ (?<year>[+-]?\d{1,6})
        (?: [-/] (?<month>\d\d?) (?: [-/] (?<day>\d\d?)
            (?: (?:T|\s+) (?<hour>\d\d?) (?: : (?<minute>\d\d?)
                (?: : (?<second>\d\d?) (?: \. (?<fraction>\d{0,9}) \d* )? )? )? )?
            \s* (?:Z|UTC|GMT)?
            (?: (?:\s* (?<sign>[+-]) | \s+) (?<zone_hour>\d\d?) :? (?<zone_minute>\d\d)? )?
        )? )? $";
    Regex::new(pattern).expect("the pattern is valid")
});

/// A date as it was written, which may name a whole year, month, day or less.
#[derive(Clone, Copy, Debug)]
pub struct Date {
    year: i64,
    month: Option<i64>,
    day: Option<i64>,
    /// Nanoseconds after midnight, UTC.
    time: i128,
    /// Nanoseconds that a date with a day lasts.
    length: i128,
}

impl Date {
    /// Reads `2007`, `2007-3`, `20070301`, `2007-03-01 12:00:0.0 -6:00` and the like.
    pub fn parse(text: &str) -> Option<Self> {
        let text = text.trim();
        if text.len() == 8 && text.bytes().all(|byte| byte.is_ascii_digit()) {
            return Self::parse(&format!("{}-{}-{}", &text[..4], &text[4..6], &text[6..]));
        }
        let found = DATE.captures(text)?;
        let field = |name| found.name(name).and_then(|digits| digits.as_str().parse::<i64>().ok());
        let (mut time, mut length) = (0, DAY);
        for (name, unit, limit) in
            [("hour", HOUR, 24), ("minute", MINUTE, 60), ("second", SECOND, 60)]
        {
            match field(name) {
                Some(count) if count >= limit => return None,
                Some(count) => (time, length) = (time + i128::from(count) * unit, unit),
                None => break,
            }
        }
        if let Some(fraction) = field("fraction") {
            length /= 10i128.pow(found["fraction"].len() as u32);
            time += i128::from(fraction) * length;
        }
        let zone = field("zone_hour").unwrap_or(0) * 60 + field("zone_minute").unwrap_or(0);
        let west = found.name("sign").is_some_and(|sign| sign.as_str() == "-");
        time += i128::from(if west { zone } else { -zone }) * MINUTE;
        Some(Self { year: field("year")?, month: field("month"), day: field("day"), time, length })
    }

    /// Its first and last instants, if the calendar has it.
    pub fn span(self, calendar: Calendar) -> Option<RangeInclusive<i128>> {
        let midnight = |month, day| Some(i128::from(calendar.day(self.year, month, day)?) * DAY);
        let first = midnight(self.month.unwrap_or(1), self.day.unwrap_or(1))? + self.time;
        let end = match self.day {
            Some(_) => first + self.length,
            None => (28..=31).rev().find_map(|day| midnight(self.month.unwrap_or(12), day))? + DAY,
        };
        Some(first..=end - 1)
    }
}

/// An instant in ISO 8601, leaving out a time of midnight and seconds that are zero.
pub fn write_date(instant: i128, calendar: Calendar) -> Option<String> {
    let (year, month, day) = calendar.date(instant.div_euclid(DAY).try_into().ok()?)?;
    let time = instant.rem_euclid(DAY);
    let (hour, minute, rest) = (time / HOUR, time % HOUR / MINUTE, time % MINUTE);
    let clock = match (time, rest) {
        (0, _) => String::new(),
        (_, 0) => format!("T{hour:02}:{minute:02}"),
        _ => {
            let seconds = format!("{:02}.{:09}", rest / SECOND, rest % SECOND);
            format!(
                "T{hour:02}:{minute:02}:{}",
                seconds.trim_end_matches('0').trim_end_matches('.')
            )
        }
    };
    Some(format!("{year:04}-{month:02}-{day:02}{clock}"))
}

/// What the numbers of a time coordinate mean.
#[derive(Clone, Copy, Debug)]
pub struct TimeUnits {
    step: i128,
    origin: i128,
}

impl TimeUnits {
    /// Reads `days since 1850-1-1` and the like.
    pub fn parse(units: &str, calendar: Calendar) -> Result<Self> {
        let refuse = |why: &str| error!(Invalid, "units {units:?} give no dates, as {why}");
        let lower = units.to_lowercase();
        let (unit, origin) =
            lower.split_once(" since ").ok_or_else(|| refuse("they have no origin"))?;
        let step = match (unit.trim().trim_end_matches('s'), calendar) {
            ("month", Calendar::Days360) => Some(30 * DAY),
            ("common_year", Calendar::NoLeap) => Some(365 * DAY),
            _ => length(unit),
        };
        let step = step.ok_or_else(|| refuse("the unit has no fixed length"))?;
        let origin = Date::parse(origin).and_then(|date| date.span(calendar));
        let origin = origin.ok_or_else(|| refuse("the origin is not in the calendar"))?;
        Ok(Self { step, origin: *origin.start() })
    }

    /// Reads the units of a duration, such as `hours`.
    pub fn elapsed(units: &str) -> Option<Self> {
        Some(Self { step: length(units)?, origin: 0 })
    }

    /// The instant `whole + fraction` steps after the origin.
    pub fn instant(self, whole: i128, fraction: f64) -> i128 {
        // An hour has no exact form in days, so fractions are kept to the microsecond.
        let grain = self.step.min(1_000);
        let fraction = (fraction * (self.step / grain) as f64).round() as i128 * grain;
        whole.saturating_mul(self.step).saturating_add(self.origin).saturating_add(fraction)
    }
}

/// The nanoseconds in a unit whose length is the same in every calendar.
fn length(unit: &str) -> Option<i128> {
    let unit = unit.trim().to_lowercase();
    Some(match unit.trim_end_matches('s') {
        _ if ["", "m", "n", "u"].contains(&&*unit) => return None,
        "nanosecond" | "nanosec" | "nsec" | "n" => 1,
        "microsecond" | "microsec" | "usec" | "u" => 1_000,
        "millisecond" | "millisec" | "msec" | "m" => 1_000_000,
        "second" | "sec" | "" => SECOND,
        "minute" | "min" => MINUTE,
        "hour" | "hr" | "h" => HOUR,
        "day" | "d" => DAY,
        "week" => 7 * DAY,
        _ => return None,
    })
}

/// Reads `36h`, `1.5 days` and the like, as nanoseconds.
pub fn duration(text: &str) -> Option<i128> {
    let (count, unit) = text.split_at(text.find(char::is_alphabetic)?);
    let (count, unit) = (count.trim(), length(unit)?);
    let exact = count.parse::<i64>().map(|count| i128::from(count) * unit);
    exact.or_else(|_| count.parse().map(|count: f64| (count * unit as f64).round() as i128)).ok()
}

/// The longest period that a date can name and still stand, in xarray, for one of these instants.
///
/// pandas holds Gregorian times of recent centuries, and takes the unit that they are all whole
/// numbers of. cftime holds the others, and takes every written date for a period.
pub fn resolution(instants: impl Iterator<Item = i128> + Clone, calendar: Calendar) -> i128 {
    let midnight = |(year, month, day)| calendar.day(year, month, day).map(|n| i128::from(n) * DAY);
    let is_in_pandas = match (calendar, [(1677, 9, 22), (2262, 4, 12)].map(midnight)) {
        (Calendar::Standard | Calendar::Gregorian, [Some(first), Some(end)]) => {
            instants.clone().all(|instant| (first..end).contains(&instant))
        }
        _ => false,
    };
    let divides = |unit: &i128| is_in_pandas && instants.clone().all(|instant| instant % unit == 0);
    [DAY, HOUR, MINUTE, SECOND, 1_000_000, 1_000].into_iter().find(divides).unwrap_or(1)
}
