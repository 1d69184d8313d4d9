//! The CF calendars, as counts of days.

use std::str::FromStr;

use halocline_core::{Error, error};

const MONTH_DAYS: [i64; 12] = [31, 28, 31, 30, 31, 30, 31, 31, 30, 31, 30, 31];
/// The last Julian day and the first Gregorian one, which followed it.
const REFORM: [(i64, i64, i64); 2] = [(1582, 10, 4), (1582, 10, 15)];

/// A rule for the lengths of months.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Calendar {
    /// Julian until October 1582, and Gregorian since.
    Standard,
    Gregorian,
    Julian,
    NoLeap,
    AllLeap,
    Days360,
}

impl FromStr for Calendar {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self, Error> {
        match name.trim().to_lowercase().as_str() {
            "standard" | "gregorian" => Ok(Self::Standard),
            "proleptic_gregorian" | "tai" => Ok(Self::Gregorian),
            "julian" => Ok(Self::Julian),
            "noleap" | "365_day" => Ok(Self::NoLeap),
            "all_leap" | "366_day" => Ok(Self::AllLeap),
            "360_day" => Ok(Self::Days360),
            _ => Err(error!(
                Invalid,
                "calendar {name:?} is not standard, proleptic_gregorian, julian, noleap, all_leap \
                 or 360_day"
            )),
        }
    }
}

impl Calendar {
    /// Its name in the CF conventions.
    pub fn name(self) -> &'static str {
        match self {
            Self::Standard => "standard",
            Self::Gregorian => "proleptic_gregorian",
            Self::Julian => "julian",
            Self::NoLeap => "noleap",
            Self::AllLeap => "all_leap",
            Self::Days360 => "360_day",
        }
    }

    /// The number of a day, counted from a fixed one, if the calendar has that date.
    pub fn day(self, year: i64, month: i64, day: i64) -> Option<i64> {
        let year = match self {
            Self::Standard if (year, month, day) >= REFORM[1] => {
                // The two counts are two days apart at the reform.
                return Some(Self::Gregorian.day(year, month, day)? + 2);
            }
            Self::Standard if (year, month, day) > REFORM[0] => return None,
            // These two go from 1 BC to AD 1.
            Self::Standard | Self::Julian if year == 0 => return None,
            Self::Standard | Self::Julian if year < 0 => year + 1,
            _ => year,
        };
        let leap_day = self.days_before(year + 1) - self.days_before(year) - 365;
        let length = |month: i64| match self {
            Self::Days360 => 30,
            _ => MONTH_DAYS[month as usize - 1] + if month == 2 { leap_day } else { 0 },
        };
        let exists = (1..=12).contains(&month) && (1..=length(month)).contains(&day);
        exists.then(|| self.days_before(year) + (1..month).map(length).sum::<i64>() + day - 1)
    }

    /// The year, month and day of a day's number, if the year has at most six digits.
    pub fn date(self, number: i64) -> Option<(i64, i64, i64)> {
        // The mean length of a year gives a guess that is only a few years out.
        let mean_year = (self.new_year(4000) - self.new_year(2000)) as f64 / 2000.0;
        let mut year = (number as f64 / mean_year) as i64;
        if year.abs() >= 999_900 {
            return None;
        }
        while self.new_year(year) > number {
            year -= 1;
        }
        while self.new_year(year + 1) <= number {
            year += 1;
        }
        let month = (1..=12).rfind(|&month| self.day(year, month, 1) <= Some(number))?;
        // The reform of 1582 left days out, so this is only the least that the day can be.
        let least = number - self.day(year, month, 1)? + 1;
        let day = (least..=31).find(|&day| self.day(year, month, day) == Some(number))?;
        Some((year, month, day))
    }

    /// The number of a year's first day. A year 0 that the calendar lacks has no days.
    pub fn new_year(self, year: i64) -> i64 {
        self.day(year, 1, 1).or_else(|| self.day(1, 1, 1)).expect("there is a year 1")
    }

    fn days_before(self, year: i64) -> i64 {
        let every = |years: i64| (year - 1).div_euclid(years);
        match self {
            Self::Standard | Self::Julian => 365 * year + every(4),
            Self::Gregorian => 365 * year + every(4) - every(100) + every(400),
            Self::NoLeap => 365 * year,
            Self::AllLeap => 366 * year,
            Self::Days360 => 360 * year,
        }
    }
}
