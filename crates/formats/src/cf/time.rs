//! `UNIT since DATE` and durations, on one scale of nanoseconds.

use halocline_core::{Result, error};

use super::{Calendar, Date};

pub const MICROSECOND: i128 = 1_000;
pub const SECOND: i128 = 1_000_000_000;
pub const MINUTE: i128 = 60 * SECOND;
pub const HOUR: i128 = 60 * MINUTE;
pub const DAY: i128 = 24 * HOUR;

/// The units that every reader of CF times knows, from the longest, with their nanoseconds.
pub const COMMON_UNITS: [(&str, i128); 7] = [
    ("days", DAY),
    ("hours", HOUR),
    ("minutes", MINUTE),
    ("seconds", SECOND),
    ("milliseconds", 1_000_000),
    ("microseconds", MICROSECOND),
    ("nanoseconds", 1),
];

/// What the numbers of a time coordinate mean.
#[derive(Clone, Copy, Debug)]
pub struct TimeUnits {
    /// The nanoseconds in one unit.
    pub step: i128,
    /// The instant that the number 0 stands for.
    pub origin: i128,
}

impl TimeUnits {
    /// Reads `days since 1850-1-1` and the like.
    pub fn parse(units: &str, calendar: Calendar) -> Result<Self> {
        let refuse = |why: &str| error!(Invalid, "units {units:?} give no dates, as {why}");
        let lower = Vec::from_iter(units.split_whitespace()).join(" ").to_lowercase();
        let (unit, origin) = lower
            .split_once(" since ")
            .ok_or_else(|| refuse("they are not like \"days since 2000-01-01\""))?;
        let step = match (unit.trim_end_matches('s'), calendar) {
            ("month", Calendar::Days360) => Some(30 * DAY),
            ("common_year", Calendar::NoLeap) => Some(365 * DAY),
            _ => length(unit),
        };
        let step = step.ok_or_else(|| refuse("the unit has no fixed length"))?;
        let origin = Date::parse_origin(origin)
            .ok_or_else(|| refuse("the origin is not written like 2000-01-31 12:00:00 +08:00"))?;
        let origin =
            origin.span(calendar).ok_or_else(|| refuse("the origin is not in the calendar"))?;
        Ok(Self { step, origin: *origin.start() })
    }

    /// Reads the units of a duration, such as `hours`.
    pub fn elapsed(units: &str) -> Option<Self> {
        Some(Self { step: length(units)?, origin: 0 })
    }

    /// The instant `whole + fraction` steps after the origin.
    ///
    /// A float cannot hold an hour as days exactly, so it stands for the round time that it is
    /// within its own precision of. Fractions of a minute or more are kept to the microsecond.
    pub fn instant(self, whole: i128, fraction: f64) -> i128 {
        let exact = fraction * self.step as f64;
        let nearest = |grain: i128| (exact / grain as f64).round() as i128 * grain;
        let distance = |grain: i128| (nearest(grain) as f64 - exact).abs();
        let precision = self.precision(whole as f64 + fraction);
        let grain = match self.step {
            MINUTE.. if distance(SECOND) <= precision => SECOND,
            MINUTE.. => MICROSECOND,
            MICROSECOND.. if distance(MICROSECOND) <= precision / 2.0 => MICROSECOND,
            _ => 1,
        };
        whole.saturating_mul(self.step).saturating_add(self.origin).saturating_add(nearest(grain))
    }

    /// The nanoseconds between a float64 count and the next one.
    pub fn precision(self, count: f64) -> f64 {
        (count.abs().next_up() - count.abs()) * self.step as f64
    }
}

/// The nanoseconds in a unit whose length is the same in every calendar.
fn length(unit: &str) -> Option<i128> {
    let unit = unit.trim().to_lowercase();
    Some(match unit.trim_end_matches('s') {
        _ if ["", "m", "n", "u"].contains(&&*unit) => return None,
        "nanosecond" | "nanosec" | "nsec" | "n" => 1,
        "microsecond" | "microsec" | "usec" | "u" => MICROSECOND,
        "millisecond" | "millisec" | "msec" | "m" => 1_000_000,
        "second" | "sec" | "" => SECOND,
        "minute" | "min" => MINUTE,
        "hour" | "hr" | "h" => HOUR,
        "day" | "d" => DAY,
        "week" => 7 * DAY,
        _ => return None,
    })
}

/// Reads `36h`, `1.5 days`, pandas' `1 days 12:00:00` and the like, as nanoseconds.
pub fn duration(text: &str) -> Option<i128> {
    let (days, clock) = text.rsplit_once(' ').unwrap_or(("0d", text));
    if let [hours, minutes, seconds] = Vec::from_iter(clock.split(':'))[..] {
        let parts =
            [days.into(), format!("{hours}h"), format!("{minutes}min"), format!("{seconds}s")];
        return parts.iter().try_fold(0, |sum: i128, part| sum.checked_add(in_one_unit(part)?));
    }
    in_one_unit(text)
}

fn in_one_unit(text: &str) -> Option<i128> {
    let (count, unit) = text.split_at(text.find(char::is_alphabetic)?);
    let (count, unit) = (count.trim(), length(unit)?);
    let exact = count.parse::<i64>().map(|count| i128::from(count) * unit);
    exact.or_else(|_| count.parse().map(|count: f64| (count * unit as f64).round() as i128)).ok()
}
