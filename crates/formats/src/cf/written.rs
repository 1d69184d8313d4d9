//! Dates as people and files write them.

use std::{ops::RangeInclusive, sync::LazyLock};

use regex::{Captures, Regex};

use super::{
    Calendar, Position,
    time::{DAY, HOUR, MINUTE, SECOND},
};

const MONTHS: [&str; 12] = [
    "january",
    "february",
    "march",
    "april",
    "may",
    "june",
    "july",
    "august",
    "september",
    "october",
    "november",
    "december",
];

/// The ways to write a day, which a time may follow. A year that does not come first needs four
/// digits and a month's name, since `01/02/03` means different days in different countries.
const DAYS: [&str; 5] = [
    r"(?<year>[+-]?\d{1,6}) [-/.] (?<month>\d\d?) [-/.] (?<day>\d\d?)",
    r"(?<year>\d{4}) (?<month>\d\d) (?<day>\d\d)",
    r"(?<year>\d{4}) [-/\s] (?<month>[a-z]{3,9}) [-/\s] (?<day>\d\d?)",
    r"(?<day>\d\d?) [-/\s]? (?<month>[a-z]{3,9}) [-/\s]? (?<year>\d{4})",
    r"(?<month>[a-z]{3,9}) [-/\s] (?<day>\d\d?) ,? [-/\s] (?<year>\d{4})",
];

/// The ways to write a whole month or year.
const PERIODS: [&str; 4] = [
    r"(?<year>[+-]?\d{1,6}) [-/] (?<month>\d\d?)",
    r"(?<year>\d{4}) [-/\s] (?<month>[a-z]{3,9})",
    r"(?<month>[a-z]{3,9}) [-/\s] (?<year>\d{4})",
    r"(?<year>-?\d{1,4})",
];

/// A time of day, cut short anywhere, and a zone. The zone is ahead of UTC unless it has a minus.
/// A minus straight after a day is not taken for a zone, because others read an hour there.
const TIME: &str = r"
    (?: (?:[T_]|\s+) (?: (?<hour>\d\d?) (?: : (?<minute>\d\d?) (?: : (?<second>\d\d?) )? )?
                       | (?<packed>\d{4} (?:\d\d)?) )
        (?: \. (?<fraction>\d{0,9}) \d* )? )?
    (?<zone> \s* (?:Z|UTC|GMT)?
        (?: (?:\s* (?<sign>[+-]) | \s+) (?<zone_hour>\d\d?) :? (?<zone_minute>\d\d)? )? )";

static FORMS: LazyLock<Vec<Regex>> = LazyLock::new(|| {
    let forms =
        DAYS.map(|day| format!("{day} {TIME}")).into_iter().chain(PERIODS.map(String::from));
    forms.map(|form| Regex::new(&format!("(?ix-u) ^ {form} $")).expect("it is valid")).collect()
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
    /// Reads `2007`, `2007-3`, `20070301`, `01-MAR-2007`, `2007-03-01 12:00:0.0 -6:00` and the like.
    /// The year must have four digits or more, so that `07-03-01` is not taken for the year 7.
    pub fn parse(text: &str) -> Option<Self> {
        let found = Self::find(text)?;
        let digits = found["year"].trim_start_matches(['+', '-']).len();
        (digits >= 4).then(|| Self::read(&found))?
    }

    /// Reads the origin of time units, where `1-1-1` is the first day of the year 1.
    pub fn parse_origin(text: &str) -> Option<Self> {
        Self::read(&Self::find(text)?)
    }

    fn find(text: &str) -> Option<Captures<'_>> {
        FORMS.iter().find_map(|form| form.captures(text.trim()))
    }

    fn read(found: &Captures) -> Option<Self> {
        let text = |name| found.name(name).map(|field| field.as_str());
        let number = |name| text(name).and_then(|digits| digits.parse::<i64>().ok());
        let packed = |at: usize| text("packed")?.get(at..at + 2)?.parse().ok();
        let clock = [
            (number("hour").or(packed(0)), HOUR, 24),
            (number("minute").or(packed(2)), MINUTE, 60),
            (number("second").or(packed(4)), SECOND, 60),
        ];
        let (mut time, mut length) = (0, DAY);
        for (count, unit, limit) in clock {
            match count {
                Some(count) if count >= limit => return None,
                Some(count) => (time, length) = (time + i128::from(count) * unit, unit),
                None => break,
            }
        }
        if let Some(fraction) = number("fraction") {
            if length != SECOND {
                return None;
            }
            length /= 10i128.pow(found["fraction"].len() as u32);
            time += i128::from(fraction) * length;
        }

        let hours = number("zone_hour").unwrap_or(0);
        let minutes = number("zone_minute").unwrap_or(0);
        let may_be_an_hour = length == DAY && text("zone").is_some_and(|it| it.starts_with('-'));
        if hours >= 24 || minutes >= 60 || may_be_an_hour {
            return None;
        }
        let ahead = i128::from(hours * 60 + minutes) * MINUTE;
        time += if text("sign") == Some("-") { ahead } else { -ahead };

        let month = match text("month") {
            Some(name) => Some(number("month").or_else(|| month_named(name))?),
            None => None,
        };
        Some(Self { year: number("year")?, month, day: number("day"), time, length })
    }

    /// Where it starts among other dates, whose calendar is not known. A bare year may be any number.
    pub fn position(self) -> Option<Position> {
        let start = |date: Self| Some(*date.span(Calendar::Gregorian)?.start());
        match (self.month?, self.day, start(self)) {
            (.., Some(start)) => Some((start, 0.0)),
            // Other calendars have these days, which then lie within February's last nanosecond.
            (2, Some(day @ (29 | 30)), None) => {
                let march = start(Self { month: Some(3), day: Some(1), time: 0, ..self })?;
                let within = i128::from(day) * DAY + self.time;
                Some((march - 1, within as f64 / (32 * DAY) as f64))
            }
            _ => None,
        }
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

/// The month, from 1, whose English name starts with these letters.
pub(super) fn month_named(letters: &str) -> Option<i64> {
    let letters = letters.to_lowercase();
    (1..).zip(MONTHS).find(|(_, name)| name.starts_with(&letters)).map(|(month, _)| month)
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
    let sign = if year < 0 { "-" } else { "" };
    Some(format!("{sign}{:04}-{month:02}-{day:02}{clock}", year.abs()))
}

/// An instant with all its digits, so that it is not read as a period.
pub fn write_instant(instant: i128, calendar: Calendar) -> Option<String> {
    let (time, fraction) = (instant.rem_euclid(DAY) / SECOND, instant.rem_euclid(SECOND));
    let date = write_date(instant - instant.rem_euclid(DAY), calendar)?;
    Some(format!("{date}T{:02}:{:02}:{:02}.{fraction:09}", time / 3600, time / 60 % 60, time % 60))
}
